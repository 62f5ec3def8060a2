# A late DEL revived an expired field

- **Found by:** an independent tester (a model), who checked the [partition mask](../partition-mask.md).
- **Symptom:** A `DEL` under `AT` arrived after the hash's expiry. A field that had been written after its time, and had expired, returned for ever.
- **Cause:** The partition tombstone cancels an older header's expiry, and spares newer fields.
- **Fix:** The origin refuses it with `VERSION_EXPIRED` if the expiry lies between its timestamp and the present.
- **Test:** `EmptiedHashTest.lateDeletionRevivesNoExpiredField`.
- **Cost:** One lookup for each `DEL`.
- **Second fix:** An origin whose frontier hid the header, or which lacked it, still admitted such a `DEL`. It now also checks the newest header that it holds, and refuses a `DEL` that is over a second old while it lags the frontier
  (`refusesLateDeletionAtOriginWhoseFrontierHidesTheExpiry`, `lateDeletionAtOriginWithoutHeaderRevivesNoField`).
- **Still open:** A `DEL` that was admitted in time can [become visible late](del_in_other_half_revives_expired_field.md).
