# Invalid input files gave exit status 1, or no cause

- **Found by:** an independent tester (a model).
- **Symptom:** A hosts file in UTF-16 or Windows-1252 gave "Input length = 1", as did a password or token file. A node exited 1, so that systemd restarted it without end,
  for a `data_directory` that is a file, a missing `security_directory`, and a `listen_address` with a port. The first and the last named no cause.
- **Cause:** These were found only by the first I/O call that failed.
- **Fix:** `TextFile.readText` reads those files, names the encoding and drops a byte order mark. A node checks the three settings before it starts, and exits 2 with the line.
- **Cost:** systemd no longer restarts a node until its `security_directory` appears.
- **Tests:** `NodeConfigFileTest`, `DeploymentTest.namesTheEncodingOfAHostsFileAsTheCause`, `CausalKvCommandTest.namesTheEncodingOfAFileAsTheCause`.
