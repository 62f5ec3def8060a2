# Finished feed pages kept their values while their other gets waited

- **Found by:** `WorstRequestTest`.
- **How it showed:** 48 connections that repeated `FEED READ` over values of 4 MiB stopped a node with a heap of 192 MiB.
- **Cause:** A page that is full after its first value has up to three gets in the disk's queue, whose callbacks referred to its changes.
- **Fix:** The reader and the client's call drop their changes when they deliver them.
- **Cost:** One copy of a list for each page.
- **Test:** `WorstRequestTest`, which sends the most expensive form of every command of both ports.
