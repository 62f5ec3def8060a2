# Unfinished inline commands blocked the event loop

- **Found by:** an independent tester (a model).
- **Symptom:** 5,500 connections that each sent 65,000 bytes without a line end exhausted the direct memory, and the node
  answered nothing for up to a minute.
- **Cause:** The parser asked for memory only in arrays of bulk strings.
- **Fix:** It asks for every inline line, complete or not. A refused line gets its error and ends the connection, because its
  name, which may be `MULTI` or `SESSION IMPORT`, decides what the later commands may do.
- **Cost:** While the buffers are full, an inline command above the connection's share closes the connection.
- **Test:** `RespParserTest.asksForMemoryBeforeAnInlineCommandIsComplete`.
