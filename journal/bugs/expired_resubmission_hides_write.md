# An acknowledged write stayed hidden if its shard was unwritable for 30 s

- **Found by:** an independent tester (a model).
- **How it showed:** An origin failed before its peer had the decision of a write, and the third replica returned after 40 s. New
  sessions read the older value for as long as the origin was down.
- **Cause:** `Resubmitter` gave up at `VERSION_EXPIRED`. The maximum version age is what makes purging tombstones safe.
- **Fix:** A resubmission is exempt from the age if no known purge horizon has reached its version and a responsive peer in
  another failure group lacks the decision too. While it is undecided, the original holds the horizons. `ResubmissionBarrier` then
  holds them until every replica has durably settled all positions that a resubmission can have. A resubmission that was itself
  older than the age is not exempt again; the original is.
- **Cost:** The purge horizon trails by about 3 s more, and after a start by up to one more checkpoint. The exemption needs
  feature level 3.
- **Test:** `OldResubmissionTest`.
