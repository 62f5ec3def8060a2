# Agreement on transactions

**Problem.** Transactions need one leader for each shard, and must cost nothing while none runs.

## Decisions

- **The log record is the acceptor.** `Register.applyChange` checks the ballot when the record is applied, and the answer is the durable state. No staged state exists.
- **A register is copied at once after a reboot or a lost disk.** A copy at the first transaction would fail if another member were down by then. The status of a peer
  with an unused register counts as its answer, so such a shard sends no message.
- **An unfinished copy delays the drop of a member,** and not the member's own stream, which plain writes need.

## What failed

Checkpoints omitted the register, so a restart forgot promises and open decisions. In seeds 0 to 299 of `TRANSACTIONS`, 8 lost a decrement, and one published a
transaction that was reported as not applied. With the register in the checkpoint none does, in 5,866 elections and 73,497 applied transactions.

## Not tested

No rule has been removed to see whether a test fails. The time to resume after a leader's crash was not measured here.
