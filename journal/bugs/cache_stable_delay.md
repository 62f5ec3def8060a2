# One large multi-get made the cache delay a key's writes by the frontier's lag

- **Found by** an independent tester (a model).
- **How it showed:** sessions saw writes of a hot key 227 to 353 ms later than without the cache, where a refresh took 100 ms.
- **Cause:** after one stable read, all refreshes of the key took no version above the frontier, and served every session.
- **Fix:** a stable reply serves only stable reads, and refreshes are stable only after 3 s without another kind of read.
- **Cost:** while both kinds read a key, stable reads miss the cache until the frontier covers its newest write. Not measured.
- **Test:** `CacheAdmissionTest.refreshesWithStableReadsOnlyWhileNoOtherSessionReads`.
