# An import revived expired fields that its file did not have

- **Found by:** an independent tester (a model).
- **Symptom:** A hash was imported within minutes after its stored expiry. An expired one-time code returned, for the file's time to live. Release 0.4.0 did so too.
- **Cause:** The imported header replaced the stored one, whose passed expiry was all that masked the field.
- **Fix:** [The origin](../imported-hashes.md) merges the stored mask into the header.
- **Tests:** `ImportedHashTest.revivesNoExpiredFieldAndKeepsItsSweepDue`, `revivesNoFieldThatWasWrittenAndExpiredDuringImport` and `refusesHeaderWhileStoredExpiryIsPassing`.
- **Cost:** Two lookups for each imported header, which is refused from 300 ms before the stored expiry until the frontier has passed that.
