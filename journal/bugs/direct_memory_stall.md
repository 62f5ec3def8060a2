# A lack of direct memory blocked the client's I/O thread

- **Found by** an independent tester (a model).
- **How it showed:** with 3 MiB of direct memory left and 16 puts of 4 MiB, a put of one byte took 13 s, and sometimes failed.
- **Cause:** each request and reply was buffered whole in direct memory. The JDK sleeps for half a second before it fails an allocation, and
  each attempt at each replica allocated again. A failed allocation for a reply closed the connection.
- **Fix:** `RequestWriter` keeps requests on the heap until the socket has less than 256 KiB unsent, and copies a large one in chunks.
  A large reply is assembled on the heap. Large values therefore succeed without direct memory of their size.
- **Cost:** one more copy of each request of 64 KiB or more; not measured. A JVM without direct memory for a chunk still sleeps.
- **Test:** `ClientTest.transfersValuesThatExceedItsDirectMemory`. `RequestWriterTest` covers the refusal of a request that cannot be allocated.
