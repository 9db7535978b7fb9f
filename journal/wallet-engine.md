# One wallet engine

## The problem

The wallet guessed a payment's identity from the account's history, and reported outcomes that no ledger had
recorded. Three front ends each had their own orchestration and store. After three releases of fixes, case by case,
plain use still gave these results:

- A `send` timed out and executed. The next equal `send` exited 0 with the old receipt, and paid nothing.
- A withdrawal was reported as expired. A backup then renewed it, so a retry under a new key paid twice.
- A refused transfer was forgotten, and executed when a node submitted it again after a top-up.

Each fix had added a rule about which earlier payment an equal one might be. The rules never ended, because equal
terms do not say whether the user means one payment or two.

## The decision

A payment has an identifier, which is stored before anything is signed. Only a record on a ledger ends it. A refusal,
a timeout and an expiry leave it open. `crates/wallet` has all of this, and needs no new era.

| Payment | What the ledgers know it by | What ends it |
|---|---|---|
| A transfer without a key | Its salt, in one of 16 nonces | Its receipt, a cancellation with its salt, or 16 other operations |
| Transfers under a key | The key's hash chain | Its link, or a marker at the chain's end |
| Withdrawals and exits | A key for each row, and the payment's key as a lock | The row's record, or a marker on the lock |
| A withdrawal of era 1 | Its one nonce | The use of that nonce |
| A deposit | Its transaction, and for a key a marker output | The credit, or a final conflict |
| A base payment | Its inputs and a random sequence number | A final spend of those inputs |

No payment's safety depends on the store. It lets `resume` find the work, and lets an equal command without a key be
refused. So a backup, a second device and a full disk need no rules of their own.

## Options

**A record for every transfer** would make all transfers keyed. At peak load that adds 259 million records a day to
the state. A single transfer keeps its nonce instead, and signs the next one only after it has seen which operation
used the last.

**Cancelling a file of withdrawals row by row** costs 110 a row, and takes one operation each. One marker on the lock
stops every row for 10 or 110, because each row requires the lock's digest to be its owner.

**Making a payroll immutable on the ledger** needs a commitment to the whole file. An extra transfer would cost a fee
and a statement row, and a half-paid payroll of a released wallet would lack it. So only the store refuses a file that
has gained rows. A device that lacks the payment pays the added rows, and no row twice. For the same reason its `lookup` cannot
tell a finished payroll from a partly paid one. The first version called both paid. Now both are open, except after exactly one row,
which is the same operation as a single transfer. [Marks in the signatures](payroll-marks.md) have since resolved that.

**A deposit's key.** A depositor may have no side balance, so it cannot write a key record.

| Option | Why not |
|---|---|
| Fund a base key that the idempotency key selects, and deposit from there | After a crash in between, the mnemonic alone would not find that coin |
| Select the entropy of the deposit's signature by the key | Each keyed deposit would read the wallet's whole base history |
| A marker output, and wait until the oldest marker is final | It doubles the 6 blocks of a deposit |
| **A marker output, and spend the funding coin of every visible marker** | Chosen. It costs one more base fee. |

Each device broadcasts its funding before it lists the markers, so at least one of two sees the other, and their
deposits conflict. A cancellation spends the funding coin into a single output, which ends the key on every device. A key
without a funding is cancelled on the side ledger, so a device reads that key after its funding, and a cancellation reads the
base ledger after its marker. The first version lacked both, and a model that did not write it made a cancelled deposit
execute. One case stays: if a keyed deposit is never certified, and a deposit of the same amount without a key
then spends its funding coin, the key reports that deposit.

**Pipelining.** Submitting the waiting payments in rounds is the simplest design, but adds up to one receipt's latency
to each. Filling the nonce of a refused payment with a transfer to the wallet itself costs a fee, and fails when the
balance is the reason. The engine instead lets [another payment take that nonce](payout-pipeline.md). Their keys make
that safe. A transfer without a key cannot move, so it takes the nonce lock for itself.

**Locks.** Byte ranges of one file need no removal, but the only safe wrapper, `nix`, turns on a feature of `libc` and so
rebuilt the whole workspace. Each lock is a POSIX record lock on a file of its own. `flock` was rejected because a forked
Python child would keep the lock of a dead parent.

## The simulation

`crates/wallet/tests/simulation` runs the engine against the real ledger, with a paused clock. A schedule has 80 events on
up to five devices: commands, repeats, edited files, cancellations, backups, kills before and after any write or request,
failed writes, stale reads, false refusals, lost answers, replays of old signatures on both routes, censorship, outages with
forced progress, takeovers and upgrades. At its end every signature that can still execute does, and every payment must end.

It led to five faults in the first version of the engine, which had passed its 15 single histories.

| Fault | Fix |
|---|---|
| The identifier of an era 1 withdrawal, used as a key on another device after an upgrade, paid again | Such an identifier has its own prefix, and is refused as a key |
| `cancel` on a device without the payment could not list an executed exit, and reported it as cancelled | Rows that cannot be listed stay open |
| Two calls each reported one withdrawal, or one transfer of era 1, as their own | Only the call that signed the paid attempt does |
| A stale key record reopened rows that had receipts | Only a proved record may be older than the rows |
| A file that had lost its lock reported its rows as failed, which the other version could still pay | Only a marker ends a file. This one was found while the checker was written. |

The client's tests against lying nodes found one more: a lying watcher could fail the read that allowed a repost.

The simulation does not cover the client's own verification, which those tests do, nor deposits and base payments, which
need the real base ledger. Its outages begin with a settled log, so they void no receipt. In era 2 an outage can still
reorder a cancellation and a posted exit, and no wallet can prevent that.

`crates/wallet/tests/planted-bugs/run` plants each of these bugs, and the random schedules must report it.

| Patch | Bug | Schedules that report it, of 200 |
|---|---|---|
| `equal-terms-unchecked` | A command without a key ignores an equal unreported payment | 2 |
| `expiry-is-failure` | An expired attempt is reported as failed | 4 |
| `foreign-salt` | A transfer takes another's receipt for its own | 14 |
| `lost-lock-is-failure` | A file that has lost its lock is reported as failed | 1 |
| `refusal-is-failure` | A refusal is reported as a failure | 37 |
| `row-key-by-position` | A row's key depends on its position in the file | 61 |
| `skipped-nonce` | A transfer signs the next nonce without reading the last | 12 |
| `unsynced-record` | A transfer is sent before it is stored | 69 |

No schedule found `lost-lock-is-failure` while a simulated submission executed at once. It now executes in parts.

## The scripts that reproduced the old faults

Nine scripts of the old wallet's faults exit 0 on `a92db785`. Two more cause a takeover that drops a block which a payee has read, while the watcher is down. In era 2, the payment stream then yields each payment once,
and the statement fails with `dropped_by_takeover` and names the cursor to resume from. In era 3 their takeover did not happen within 300 s, presumably because it needs the seal of the watcher that they stop. Their helper
module was not kept, and was rewritten for these runs.

## What it cost

The aim was half of the old 8,200 lines, and it was missed. That figure counted selected files. These are all lines of the same directories, without test modules:

| Part | `c4f46e39` | `a92db785` |
|---|---|---|
| The engine | 0 | 7,996 |
| `client/src/wallet` | 4,813 | 2,002 |
| `tovana wallet` | 5,445 | 3,739 |
| The Python SDK | 1,862 | 1,869 |
| `member send` | 598 | 539 |
| Total | 12,718 | 16,145 |

The front ends lost 4,569 lines, and the engine is larger than that. Files for features that `c4f46e39` lacked hold 2,741 lines: links, requests, pipelining, the services' hooks and the import of three released
formats. Without them the total is 13,404, which is 5% more than before. It includes lookup and cancellation of every kind from any device, and keyed deposits. A search for repeated runs of five lines, and for public
functions without a caller, found signatures of trait methods and one fee formula, but no second orchestration.

A withdrawal pays 100 more, for its key. A keyed deposit pays one more base fee.
