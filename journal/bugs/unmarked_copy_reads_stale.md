# A copied edit was read without its message if its sender never learned of the gap

- **Found by:** reading, and then shown in the simulator by a model. It was not reproduced on node processes.
- **Symptom:** the [edit without its message](edit_without_message_after_image.md), at a node that had copied the edit's row. Its sender got no frontier message, and failed after the copy.
- **Cause:** the receiver compared the rows' frontier with its own gap table. It knew the gap, so a limit past it exposed nothing. Only the sender would have marked the gap.
- **Fix:** `GapExchange.checkRowFrontier` compares that frontier with the sender's table, which every message with rows already carries. It also keeps the frontier for gaps that arrive before the rows are in the log.
- **Cost:** none in bytes. The receiver sets the marks that the sender would set, including a [false one](intact_disk_marked_as_rolled_back.md).
- **Test:** `UnmarkedCopyTest`.
