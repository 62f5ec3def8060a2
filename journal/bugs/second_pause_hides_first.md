# A second pause hid the first from an abandoned Redis write

- **Found by:** an independent tester (a model), on node processes.
- **Symptom:** A node was paused for 1.5 s, ran for 2 to 50 ms, and was paused for 2 s. Of 100 `SET`s that were abandoned in the first pause, 46 to 100 overwrote their clients' later writes.
- **Cause:** `PauseDetector` kept only the longest recent pause, so input from the first was dated at the start of the second. Conversely, a shorter
  second pause got only the rest of the first one's second for its input to be read.
- **Fix:** Each pause counts until the loop has run for a second after it. A disconnection counts from the start of the earliest.
- **Cost:** While pauses of 250 ms or more recur within a second of running, a disconnection may always be hidden, so Redis writes wait or get `TIMEOUT` for all that time.
- **Test:** `ClientPresenceTest.datesAnEndOfInputAtTheEarliestUndrainedPause`, `drainsAShorterSecondPauseForAsLongAsTheFirst`.
