# The command line's exit status for `DATA_LOST` differs from the documented one (open)

- **Found by:** an independent tester (a model), on node processes. Its script and report were lost.
- **Status:** No fix is finished, and there is no test.
