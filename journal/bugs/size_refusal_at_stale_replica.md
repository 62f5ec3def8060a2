# A replica that lacked a session's deletes refused a range permanently for its size

- **Found by:** a model, from reading.
- **How it showed:** in a scripted simulation, a cut-off replica answered `FRAME_TOO_LARGE` to a session whose delete it had not received.
- **Cause:** the size was checked between the pages of the store, before the check for missing writes.
- **Fix:** such a replica answers `REPLICA_BEHIND`, so the client asks another.
- **Cost:** a range that really is too large gets that answer too, at that replica.
- **Test:** `ScanBoundsTest.refusesNoRangeForItsSizeWhileItLacksAWriteOfTheSession`.
