# `HDEL` of many fields of a hash with a long key stopped a node

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** Six connections repeated `HDEL` of 30,000 fields under a key of 1,000 bytes, beside puts of 4 MB. A node with the defaults of a 1 GiB host ran out of heap.
- **Cause:** The key of each field has its own copy of the hash's key, which was charged only once.
- **Fix:** `HDEL`, `HMGET`, `HSET` and `HMSET` are charged that key for each field, also inside `SESSION RUN`.
- **Cost:** Such commands get `OVERLOADED` earlier.
- **Test:** `CommandRunnerTest`, which does not cover `SESSION RUN`.
