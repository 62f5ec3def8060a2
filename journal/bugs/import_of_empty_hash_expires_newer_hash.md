# The imported expiry of an empty hash deleted a newer hash

- **Found by:** an independent tester (a model).
- **Trigger:** A hash with a pending expiry has no field, because its last one expired by itself or a script deleted it. It is exported, created again as a permanent hash, and imported.
- **Cause:** The export had its header, and the origin took the stored field for a witness.
- **Fix:** An export omits the header and the timer of a hash without fields (`ExportWriter`). An import skips them if its file has no field of that hash that was live at its start (`EmptyHashes`), which covers exports of 0.4.0, and fields that have expired since the export.
- **Tests:** `ExportWriterTest.omitsExpiryOfHashWithoutFields`, `ExpiredHashesTest.omitsExpiryOfHashWithoutLiveField` and `keepsExpiryOfHashWhoseFieldsMayBeElsewhere`.
- **Cost:** The command reads the file once more if a header does not follow a live field of its hash.

## What remains

A part cannot tell such a hash from one whose fields are in another part, if it begins inside that hash or its lines are shuffled. It then sets the expiry
(`ExpiredHashesTest.isExpectedToFailToOmitExpiryOfEmptyHashThatBeginsAPart`). Skipping the header would make split hashes permanent. On paper, the origin could demand an imported field as the witness,
but a header could then no longer precede the part with its fields, and parts may run in any order.

**Checked by an independent reviewer (a model):** a part alone cannot tell. But to refuse and list the header in both cases would break no promise of the brief, and was not tried.
The test shows only that the header is sent, not that a stored hash is deleted.
