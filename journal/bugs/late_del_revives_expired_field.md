# A late DEL revived an expired field

- **Found by:** an independent tester (a model), who checked the [partition mask](../partition-mask.md).
- **Symptom:** A `DEL` under `AT` arrived after the hash's expiry. A field that had been written after its time, and had expired, returned for ever.
- **Cause:** The partition tombstone cancels an older header's expiry, and spares newer fields.
- **Fix:** The origin refuses it with `VERSION_EXPIRED` if the expiry lies between its timestamp and the present.
- **Test:** `EmptiedHashTest.lateDeletionRevivesNoExpiredField`.
- **Cost:** One lookup for each `DEL`.
- **Still open, by reading:** An origin that lacks the header, or a resubmission after a failure, can admit such a `DEL`.
