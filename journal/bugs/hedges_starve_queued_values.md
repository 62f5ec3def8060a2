# Hedges make concurrent values time out on a slow link (open)

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** On a shared link of 1 MB/s, one of four concurrent operations of 1 MB timed out.
- **Cause and test:** It is a variant of [hedges_starve_large_value](hedges_starve_large_value.md).
