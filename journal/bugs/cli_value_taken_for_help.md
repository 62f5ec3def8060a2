# `put` exited with 0 and saved nothing if the value started with `-h` or `-V`

- **Found by** an independent tester (a model).
- **How it showed:** `put listings/42 '-half price'` printed the usage and exited with 0.
- **Cause:** the parser took the value for clustered short options, and ignored the rest once help was requested.
- **Fix:** short options do not cluster, and a data command refuses a help option beside a key. Such a value needs `--`.
- **Cost:** `get KEY --help` exits with 2 and points to `get --help`.
- **Test:** `CausalKvCommandTest.neverTakesAValueForARequestOfHelp`.
