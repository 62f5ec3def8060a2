# Pipelined reads were answered twice

- **Found by:** an independent tester (a model).
- **Symptom:** 28 pipelined `GET`s got 56 replies, and the connection then returned other keys' values for as long as it
  lasted.
- **Cause:** The multi-get of a group of reads failed for lack of memory, so the reads returned to the input. The site's
  session then refused the group's result, and that refusal was also sent once for each read.
- **Fix:** A group that has been split answers nothing. `ReplyQueue` also compares the number of replies with the number of
  commands before it sends each reply, and closes the connection on a mismatch or a second reply.
- **Cost:** None known; not measured.
- **Test:** `ReplyQueueTest`.
