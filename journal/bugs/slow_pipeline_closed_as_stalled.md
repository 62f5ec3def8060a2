# A client was closed as stalled while the node blocked its send

- **Found by:** an independent tester (a model).
- **Symptom:** A pipeline of one `GET` of 700 kB and 24 MB of `SET`s was closed after 10 s.
- **Cause:** The first fix of [steady_reader_closed_as_stalled](steady_reader_closed_as_stalled.md) set `TCP_NOTSENT_LOWAT`,
  so the reply waited in the node, whose timeout ran although the client could not finish sending. Replies above the kernel's
  buffer always had that effect.
- **Fix:** That option is gone. While the node has paused reading and has memory, each command that starts restarts the
  timeout.
- **Cost:** None known.
- **Test:** `PipelineOrderTest.keepsAClientWhoseSendItBlocksForLongerThanTheStallTimeout`.
