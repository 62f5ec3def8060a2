# An unpaired surrogate in a key became "?"

- **Found by:** an independent tester (a model).
- **How it showed:** An import of two keys that ended in half an emoji exited 0, and both overwrote the existing key
  `searches/bicycle?`.
- **Cause:** `String.getBytes` substitutes `?`. `Key.of` and `Session.putText` did the same, and `KeyText` turned a keyspace or
  home name with escapes that are not UTF-8 into U+FFFD.
- **Fix:** All of them convert through `Utf8`, which refuses such text with `INVALID_REQUEST`.
- **Cost:** The speed of the strict encoder was not measured.
- **Test:** `KeyTest.refusesAnUnpairedSurrogateInEachField`, `KeyTextTest.refusesMalformedText`,
  `JsonLinesTest.namesTheInvalidLine`, `ImportTest.refusesTextWithAnUnpairedSurrogateFromASession`.
