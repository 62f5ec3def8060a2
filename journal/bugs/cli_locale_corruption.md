# `put` saved a corrupted key and value in the POSIX locale

- **Found by** an independent tester (a model).
- **How it showed:** with `LC_ALL=C`, `put` printed `OK` and saved U+FFFD for each non-ASCII byte, so `carts/zoé` overwrote `carts/zoë`.
- **Cause:** the JVM decodes its arguments in the character set of the locale, and replaces what it cannot decode.
- **Fix:** the launcher always sets `LC_ALL=C.UTF-8`, and every command refuses an argument with U+FFFD.
- **Cost:** non-ASCII arguments in another character set, such as Latin-1, are refused, and so is a literal U+FFFD.
- **Test:** `SessionCommandsTest.keepsTheBytesOfArgumentsAndValuesInThePosixLocale` in `cli`.
