# A Redis write that the network delays overwrites a later one (open)

- **Found by:** the author of the earlier fix (a model), from reading, and then shown on real processes.
- **Symptom:** A proxy held a `SET` for 8 s. Its client had given up and written the key again, and the old value won.
- **Cause:** The node assigns the version when the command arrives, and the Redis protocol carries no time of sending.
- **Fix:** None. The bytes and their timing are the same as those of a new client that sends a `SET` and closes its socket,
  so a refusal would end every such write. It would not help either if the end of the input arrives after the write. The Java
  client assigns its own versions, and is not affected.
- **Cost:** None.
- **Test:** `testing/known-bugs/run delayed_write_overwrites_later_write`, which is expected to fail.
