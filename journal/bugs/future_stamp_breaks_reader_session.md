# An invented stamp made the requests of a write's readers malformed

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** a write had an operand with a future time origin and 508 caps. The requests of a session that read it then failed to decode.
- **Cause:** neither the time nor the size of a provenance was bounded.
- **Fix:** a future provenance gets `TOKEN_FROM_FUTURE`. Operands with over 256 caps or 256 KiB of caps together become one with `Stamp.OLDEST` and no cap.
- **Cost:** such a union is refused every shard with an open gap.
- **Tests:** `ReusedTimeTest.refusesTokenWithAFutureClockEpoch`, `ProvenanceTest.keepsAUnionDecodableIfAnOperandHasManyOrLargeCaps`.
