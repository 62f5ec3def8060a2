# A transaction with a permanent receipt takes effect twice after its partition's hash has expired

**Open.** Found by an independent tester (a model). No fix has been tried. The test is `testing/known-bugs/run hash_expiry_ends_receipt`, which is expected to fail.

**Kind** wrong answer, or a gap in the manual. An earlier tester judged it as documented by reading; no page says that a hash's expiry ends receipts.

**Trigger** No fault. A Java transaction adds to the counter at the empty sort key, with a receipt that has `Expiration.NEVER`. A Redis client runs `EXPIRE` on the key, and then `SET`, which makes the counter permanent again. After the expiry the transaction is repeated.

**Expected / Got** Expected the first outcome, 1. It runs again, and returns 2.

**Runs** 2 of 2.

**Control** An expiry of one hour: not reproduced, 1 of 1.

**Cause** A receipt is a field, so `EXPIRE` of what a Redis client sees as a string also sets a header, which `SET` leaves and which clears the receipt (`PartitionBuffer.isCleared`).

**Fix to try** Exempt values with the receipt's magic number from the header and the sweeper, or document it.
