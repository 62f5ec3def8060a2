# 100 concurrent MGETs stopped a node with the largest default heap

- **Found by:** an independent tester (a model).
- **Symptom:** 100 connections that each read 40 values of 1 MiB ended the node with `OutOfMemoryError`.
- **Cause:** That of [mget_heap_exhaustion](mget_heap_exhaustion.md).
- **Fix:** The same.
- **Cost:** The same.
- **Test:** `RespAdmissionTest.survivesConcurrentMultiGetsAndCompletesALoneOneBeyondTheBuffers`.
