# An unpaired surrogate in a UTF-16 import file became U+FFFD

- **Found by:** a developer (a model), from reading.
- **Symptom:** The file was accepted, with a changed key or value.
- **Cause:** Jackson detects UTF-16 and UTF-32, and reads the former with a decoder that replaces malformed text. The search for the
  boundaries of blocks assumes UTF-8 too.
- **Fix:** Such a file is refused before anything is written, with a message that names the encoding.
- **Cost:** Valid UTF-16 files, which were accepted up to 32 MiB, must be converted.
- **Test:** `JsonLinesTest.refusesAnotherEncodingInsteadOfReplacingItsUnpairedSurrogate`.
