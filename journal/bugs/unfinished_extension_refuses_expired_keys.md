# An unfinished extension of an expiry refuses other expired keys of its shard (open)

- **Found by:** the simulator (`ROLLING_OUTAGE`, seed 700007 at 354e3515).
- **Symptom:** the leader failed with an open extension while another member was down. That one rebooted, and then refused every key of the shard that expired after the extended one: "lacks an unfinished transaction that may have extended an expiry". The third member served them.
- **Cause:** a status names only the earliest expiry that an open decision extends, and not its key. The decision stays open until an election, which [a reboot beside a dead node](reboot_beside_dead_node_stops_transactions.md) prevents.
- **Not attempted:** using the decisions of an incomplete copy of the register to narrow the refusal to their keys.
- **Test:** `TransactionExpiryTest.isExpectedToFailToShowTheExpiryOfAnotherKeyBesideAnUnfinishedExtension`.
