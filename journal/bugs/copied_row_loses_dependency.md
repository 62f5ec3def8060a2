# A copied row lost its dependency on an image's lost period

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** a node rebooted from an image, opened its gap and failed again, while the other holder of a message was down. The third replica copied a later edit. A new session read the edit there, and then the old message.
- **Cause:** a settled row depends on the frontier of the node that serves it. The receiver lowered the sender's frontier to below the gap, and stored the row.
- **Fix:** a rolled-back gap lowers no frontier (`UnverifiedLimits`). The receiver marks the gap itself, since the sender may not know it yet (`GapExchange.stageRows`).
- **Cost:** readers of the copied rows are refused the shard of the gap until its holder returns.
- **Tests:** `LostPeriodRowTest.refusesTheMessageToAReaderOfACopiedEdit`, `GapRollbackTest`.
