# The Python package could not send for longer than 2 s

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** A value of 4 MiB failed on a link of 1 MB/s, whatever the timeout.
- **Cause:** The socket's timeout limited one `sendall` of the whole value.
- **Fix:** It sends 64 KiB at a time, and checks the deadline and the node in between.
- **Cost:** None measured.
- **Test:** `test_sends_value_for_longer_than_socket_timeout`.
