# `backup verify` accepted a damaged manifest

- **Found by:** an independent tester (a model).
- **How it showed:** With one flipped bit in the cluster id, the cut, a home or the name `regions_by_keyspace`, `verify` exited 0.
  With the last, a restore ignored the recorded regions.
- **Cause:** The manifest had no checksum, and unknown fields were ignored.
- **Fix:** It has a SHA-256 of its other fields. In every manifest, unknown and repeated fields are refused, and the homes are
  compared with the items. A changed digit in the cluster id, the cut or a region of an older backup cannot be detected.
- **Cost:** One more field in `manifest.json`; `format_version` stays 1.
- **Test:** `BackupDirectoryTest.detectsEveryFlippedBitOfTheManifest` and `refusesAnEditedOrMissingManifestAndAUsedDirectory`.
