# The packages abandoned their transactions at a stopping node

- **Found by:** an independent tester (a model).
- **Symptom:** during `rolling-restart` of four sites with one node each, 12 of 3,195 commands of the Python package failed as indeterminate. All were transactions.
- **Cause:** a stopping node fails the package's probe, but still answers its running calls. The package closed their connections after 0.3 to 0.8 s, and no other node repeats a transaction.
- **Fix:** the package still moves at once, but awaits the reply of a transaction until it could report it as indeterminate, 2.5 s after it was sent.
- **Cost:** each package has a list of the plain writes. A command that is missing from it would only fail over later.
- **Tests:** `test_awaits_transaction_at_node_that_fails_its_probes`, and its counterpart in `client.test.js`. Both fail without the fix.
