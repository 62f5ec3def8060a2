# `explain --token` missed the refusal of a session whose write an image had lost

- **Found by:** a reviewer (a model), by reading.
- **Symptom:** after one undeclared image and one lost disk, the writer's get has `DATA_LOST`, but `explain` shows no refusal.
- **Cause:** only the token shows that loss, and `LostWriteCheck` ran only on replies.
- **Fix:** a node's explanation includes the result of that check, in the field that the command line already applies to the key's newest version.
- **Cost:** none for requests.
- **Test:** `ImageAndLostDiskTest.explainsTheRefusalOfTheWriterUntilTheKeyIsRewritten`, of the node's diagnostics, which lacked the result. The command line was not run on such a cluster.
