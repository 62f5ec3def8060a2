# An import silently ended the expiry of a hash that was emptied after its start

- **Found by:** an independent tester (a model).
- **Trigger:** In an import's first minute, a session deletes the last stored field of a hash with an expiry. A field of the file then arrives.
- **Effect:** The command succeeded, and the hash was permanent. It should have shared the expiry, or have been listed.
- **Cause:** V4 refused the transaction that marks the header as emptied, so the origin assumed that the hash had been empty before the import.
- **Fix:** The origin searches such a hash for a field that was deleted, or has expired, since the start (`FieldRemovalFinder`). If there is one, it marks the header itself, and the import
  [lists the hash](../../docs/import.md#hashes). Sharing the expiry would be a guess, since an `HDEL` of an absent field leaves the same tombstone.
  A field that loses to a tombstone leaves the header alone. A first version marked it then too, so a put needed no transaction while another origin replaced the stored expiry: 1 of 1,500 hashes in the tester's model check.
- **Tests:** `ImportedHashTest.refusesFieldOfExpiringHashThatWasEmptiedSoonAfterStart` and `supersededFieldLeavesExpiryOfEmptiedHash`. The tester's script on node processes no longer reproduces it (one run).
- **Cost:** A second scan of an empty hash that still has an expiry. Not measured.
