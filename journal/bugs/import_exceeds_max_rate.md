# `import --max-rate 10` wrote 3,000 items in 4 s

- **Found by:** an independent tester (a model).
- **How it showed:** A small file was written at once, and a large one in bursts.
- **Cause:** The limit paced whole blocks of 128 KiB.
- **Fix:** Under a limit, a block is sent in slices of a tenth of a second's items.
- **Cost:** None.
- **Test:** `ImportInputTest.obeysALowRateAndStopsWhenItIsCancelled`.
