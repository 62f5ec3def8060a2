# Commands failed after a reboot of the node's host

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** While all nodes were ready, commands failed until every old connection had been used once.
- **Cause:** The one repetition at a healthy node took the next old connection.
- **Fix:** A broken connection closes the node's idle ones.
- **Cost:** They are opened again on demand.
- **Test:** `test_replaces_all_connections_after_reboot_of_host`, and its counterpart in `client.test.js`.
