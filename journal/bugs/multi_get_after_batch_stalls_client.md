# A large multi-get after a batch can stall the Java client (open)

- **Found by:** an independent tester (a model), on node processes. Its script and report were lost.
- **Status:** No fix is finished, and there is no test.
