# A put into a hash with an expiry is refused to a session with an unreachable write (open)

- **Found by:** an independent tester (a model).
- **How it shows:** A hash of four replicas has fields and an expiry. Two replicas fail with the only copies of the session's last `HMSET`, or the session crosses between two live halves. Its puts into that hash get `REPLICA_BEHIND` until the heal, which breaks P4.
- **Cause:** The origin must know whether the session sees a live field (`HashExpiryCheck`), and that read is refused.
- **Why it stays:** The origin sees the same if the unreachable batch deleted the last field. A put that it accepted then would get the old expiry, and be deleted by it, where Redis starts a permanent hash. Ending the expiry instead is wrong in the first execution.
  A dot that tells whether its batch deletes anything would end the first case, but changes the format of tokens. Nothing was built.
- **Test:** `testing/known-bugs/run expiring_hash_refuses_put`, which is expected to fail.

**Checked** by an independent tester (a model): this is no proof, since the executions look alike only with the present dots.
