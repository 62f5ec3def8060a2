# The guards of one busy hash stalled its nodes

- **Found by:** an independent tester (a model).
- **How it showed:** beside six `HSET`s of 1,000 fields a second, transactions on that hash fell from 530 to about 50 a second, and unrelated `SET`s took up to 1.6 s.
- **Cause:** a [guard](../guards.md) lasts 42 s, so the partition had thousands. Each digested every key of each write.
- **Fix:** a guard compares no key of a write that is above its highest timestamp. In one run of the same load, unrelated `SET`s then took at most 31 ms after the first 10 s.
- **Cost:** none. A write still visits each guard of its partition once.
- **Test:** `GuardRetentionTest.comparesNoKeyOfAWriteAboveARetainedGuard`.
