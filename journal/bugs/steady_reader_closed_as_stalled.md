# A slow, steady reader was closed as stalled

- **Found by:** an independent tester (a model).
- **Symptom:** A client that read 50 replies of 1,000 bytes a second was closed after 4,157 of 12,000.
- **Cause:** The node saw progress only when the socket accepted bytes, and Linux reports that only after a third of a send
  buffer of up to 4 MiB has drained.
- **Fix:** Before it closes a Redis or native connection, the node asks the kernel when it last sent data.
- **Cost:** None known.
- **Test:** `RespAdmissionTest.keepsAClientThatReadsSlowlyForLongerThanTheStallTimeout`,
  `ClientFrontendTest.closesABlockedConnectionOnlyIfTheKernelSendsNothing`.
