# EXPIRE fails for a hash whose key has over 1,016 bytes (open)

- **Found by:** an independent tester (a model).
- **Symptom:** `EXPIRE` gets `KEY_TOO_LARGE`, although `HSET` works. `DEL` of such a hash has no partition tombstone, and keeps the limits of level 5. Above 1,000 bytes, a [receipt](hash_expiry_ends_receipt.md) ends with its hash.
- **Cause:** The reserved sort keys have 8 bytes, which count toward the limit of 1,024.
- **Considered:** Exempting them. Scan pages and feed cursors can end at a reserved key, which clients of 0.4.0 could then not decode. A descending page cannot end anywhere else. Transactions would also have to keep such keys from nodes of 0.4.0. It was not attempted.
- **Test:** `testing/known-bugs/run expire_refused_for_long_hash_key`, which is expected to fail.
