# SESSION RUN was refused for the memory of values that it had already dropped

- **Found by:** an independent tester (a model), on node processes with the heap of a 1 GiB host.
- **How it showed:** One `SESSION RUN` of 30 `HEXISTS` on fields of 4 MiB always stopped at the 24th with `OVERLOADED`.
- **Cause:** A read was charged for the whole value until the reply was sent, also if the reply kept only its length. The commands of a run have one reply, so their charges added up.
- **Fix:** A command that ends keeps at most the size of its reply charged.
- **Cost:** None was measured.
- **Test:** `RespAdmissionTest.chargesARunOnlyForTheValuesThatItsRepliesKeep`.
