# The packages never discarded the token `REPEATED`

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** Every command of a browser with that cookie value failed.
- **Cause:** The node took the token for its keyword.
- **Fix:** The packages treat a keyword as an invalid token, without sending it.
- **Cost:** None.
- **Test:** `test_discards_token_that_is_a_keyword`, and its counterpart in `client.test.js`.
