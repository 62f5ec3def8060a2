# The Python package failed commands beyond 100 at once

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** On redis-py 8, 466 of 2,000 writes from 200 threads failed as `UNREACHABLE`.
- **Cause:** That release limits a pool to 100 connections by default.
- **Fix:** The package sets no limit unless the application does. Its tests also run on redis-py 8.1.
- **Cost:** None.
- **Test:** `test_runs_over_100_commands_at_once`.
