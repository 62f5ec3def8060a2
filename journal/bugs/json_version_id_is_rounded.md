# Parsers rounded the version id of `--json`

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** After jq 1.6 or JavaScript had read a version, `transact --if-version` always reported a false condition.
- **Cause:** The id was a 64-bit number.
- **Fix:** It is a string. Joining the three fields with colons works as before.
- **Cost:** The field's JSON type has changed.
- **Test:** `SessionCommandsTest.appliesATransactionOnlyIfItsConditionsHold`.
