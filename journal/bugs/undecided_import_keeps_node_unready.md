# An undecided imported field keeps a restarted node unready (open)

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** `/ready` stays 503 while another replica is down. No request was refused.
- **Cause:** `UndecidedImports` keeps the stream suspended until all members answer. It is a cost of [restarted_origin_undoes_del](restarted_origin_undoes_del.md), a wrong answer.
- **Test:** `FencedImportReadinessTest`, expected to fail.
