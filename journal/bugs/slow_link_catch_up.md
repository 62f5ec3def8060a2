# A catch-up over a slow link filled it with duplicates

- **Found by:** an independent tester (a model).
- **How it showed:** At 1 MB/s, a node that had missed 10 values of 4 MB was sent 317 MB and never caught up.
- **Cause:** The source answered each repeated acknowledgment with its last chunk, and the receiver counted only whole chunks
  as progress.
- **Fix:** The source answers with a small chunk, which reveals a loss just as well. The transport tells the receiver that
  part of a message is arriving, and that counts as progress.
- **Cost:** The loss of a large last chunk takes one more round trip to repair. No message has changed.
- **Test:** `LargeTransferTest.sendsEachValueOnceOverALinkThatTakesLongerForOneThanAnyTimeout`.
