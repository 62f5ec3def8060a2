# Readers of a cached key kept a dot for every write of their site

- **Found by:** an independent tester (a model).
- **Symptom:** 400 idle readers filled the client buffers within a minute, and a `SET` of 100 KiB got `OVERLOADED`.
- **Cause:** Each command united the site's past into the connection's state, and only a replica's reply removed dots from
  it.
- **Fix:** A command starts from the site's past alone, unless an earlier result of its connection has yet to become part of
  that past. A failed write leaves only a floor for the next version.
- **Cost:** None known; not measured.
- **Test:** `RespAdmissionTest.keepsNoDotsForCommandsThatReachNoReplica`.
