# The Python package lost a write's token if its reply could not be decoded

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** With `decode_responses`, `getset` raised `UnicodeDecodeError`, and the session then missed that write.
- **Cause:** The connection decoded the token and the result together. Both packages also forgot the token of a failed attempt if the next attempt got no reply.
- **Fix:** The session decodes a result after it has stored the token. A failed call keeps the tokens of all its attempts.
- **Cost:** None measured.
- **Test:** `test_keeps_token_of_write_whose_reply_cannot_be_decoded`.
