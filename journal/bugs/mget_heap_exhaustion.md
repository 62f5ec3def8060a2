# Concurrent multi-gets exhausted the heap

- **Found by:** an independent tester (a model).
- **Symptom:** 32 `MGET`s of 60 MiB, or pipelined `GET`s of those values, stopped a node.
- **Cause:** A multi-get's values were charged only once all had arrived.
- **Fix:** `MultiGet` reports each result as it arrives, with its context, and the Redis port charges it. A refusal cancels
  the other reads and drops the results. The estimate for each argument of a command was doubled to 256 bytes. So that a
  valid request always completes when it is alone, the oldest command of a connection may exceed `client_buffer_bytes`, up to
  96 MiB or three eighths of the heap, while all other connections hold at most half of the buffers. That also lets a lone
  `MSET` of 12 MiB run on a small heap.
- **Cost:** While such a command holds its memory, other clients have only their guaranteed shares. Speed was not measured.
- **Test:** `MultiGetMemoryTest`, `MemoryAccountTest`, and in `RespAdmissionTest`
  `survivesConcurrentMultiGetsAndCompletesALoneOneBeyondTheBuffers` and `completesALoneWriteBeyondTheBuffers`.
