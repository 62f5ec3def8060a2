# `get` altered a value that was not UTF-8

- **Found by** an independent tester (a model).
- **How it showed:** `76 e9 6c 6f` was printed as `76 ef bf bd 6c 6f`, with exit status 0.
- **Cause:** the value was decoded as text for printing.
- **Fix:** `get` writes the bytes of such a value to standard output.
- **Cost:** none.
- **Test:** `SessionCommandsTest.keepsTheBytesOfArgumentsAndValuesInThePosixLocale`.
