# One stalled upload hung a backup, and all later ones

- **Found by:** an independent tester (a model).
- **How it showed:** A store stopped reading a 17 MB upload. `backup create` still ran after 90 s, and a later backup to a local directory hung too.
- **Cause:** A write to a socket has no timeout, and ignores the interruption of a platform thread. The cancelled task waited for it with the node's only writer permit. The command checked its retry timeout only while no task ran.
- **Fix:** `TimeLimitedStore` runs every call, chunk and page of S3 and of a directory on its own thread, and abandons it after 30 s or 60 s without progress, or when its caller is interrupted.
  S3 uses virtual threads, whose interruption closes the socket. After 64 calls that have not returned, that one store is refused. Past its retry timeout, a backup starts no further task.
- **Cost:** A thread for each call and for each MiB that is read. Speed was not measured.
- **Test:** `TimeLimitedStoreTest`. No test in CI covers the last rule, or a hung mount.
