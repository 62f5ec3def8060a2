# Some invalid paths gave no cause

- **Found by:** an independent tester (a model).
- **Symptom:** A directory as `cluster_map_file`, `--hosts`, `--token-file` or `--value-file` printed only "Is a directory", and exited with 1. A `data_directory` that is a dangling link printed only
  its path, and an unresolvable `listen_address` gave "null".
- **Cause:** The first I/O call that failed reported them.
- **Fix:** Each names its cause, and a directory exits with 2. The dangling link keeps status 1, so that systemd restarts the node until its volume is mounted.
  Before any command runs, `PathArguments` refuses a directory as a file, and a file as a directory, and names the option and the path.
- **Cost:** None.
- **Tests:** `NodeConfigFileTest`, `CausalKvCommandTest.refusesADirectoryAsAnInputFile`, `refusesAFileAsADirectory`, `checksTheFileTypeOfEveryPathArgument`. The message for the address has no test.
