# The seal: forced progress that reorders no receipt

Era 3 has the seal. This entry records its design, which `crates/models/tests/seal` checks.
A model wrote both. Heights are base blocks at the default parameters: `W` = 720, `D` = 480, and `T` = `inclusion_timeout` = 2,640.
`h` is the height of the oldest posted operation that the settled log does not import.

## Problem

In era 2, forced progress starts at `h + T` whatever else has happened. If every node is down meanwhile, the posted exits overtake the
last receipts, and the ledger must merge two histories. No merge is complete: deferral, netting and skipped nonces each fixed one case, and seven known
issues remained. [An earlier entry](bug-deferred-actions-single-pass.md#an-exit-of-funds-that-the-log-had-spent) calls this unfixable, because it assumes that the exit
must be paid during the outage. But nobody can pay it while every node is down. So the timeout can wait for a watcher.

## Options

| Option | Result in the model |
|---|---|
| The timeout alone | A total outage reorders a block in the watchers' custody. |
| A conditional seal, as first designed | Four counterexamples, below. With their repairs it holds against a fork. |
| **A seal that the watcher withholds until its custody log has settled** | The modelled properties hold, with less state and fewer rules. Selected, with the [review's repairs](#review). |

### The conditional seal, and how it failed

The watcher seals `h` at age 600, names the length of the log in its custody as `min_segment_count`, stores the seal, and stops signing custody.
The ledger keeps a slot for each watcher, and deletes a seal when a void takes the admitted log below that length. A checkpoint that is admitted while `h` is unsealed
is *protected*, and forced progress waits for it. A watcher that has seen a fork names the length 0. The model confirms that this last rule is needed, but it is not enough:

1. **A replay blocks exits for ever.** After the watcher has replaced its seal by one of length 0, the quorum posts the old seal again, just before a void. The void deletes it, and the quorum's
   next withheld checkpoint is protected. Each round costs one base slot more than the checkpoint, and gains 1,201 blocks. Repair: order seals strictly.
2. **A quorum outgrows the prefix.** It withholds a long checkpoint, lets the watcher name its one prefix, and then gives it another block to sign. The void deletes the seal,
   and exits wait 1,201 blocks more. Repair: no custody beside a checkpoint that the watcher lacks.
3. **One faulty operator reorders receipts after a total outage.** An operator's seal was to be valid once no watcher has a live lease, and the operator has been up for 1,439 blocks.
   The ledger can check only the first half. Repair: an age that the ledger checks.
4. **The upgrade delays an exit.** Nobody can seal before the commit, so an exit that is nearly due then waits for a seal, and for any checkpoint that confirms before it.
   Repair: heights before the commit need no seal.

Two more faults follow by reading. A watcher that lags ten hours, which is ordinary, seals although the operators are healthy, so it stops signing custody and removes the protection.
And a checkpoint that is admitted just before the seal can take 1,201 blocks to become available and 750 to execute, which passes `T` if the watcher seals late after an absence.

### The selected seal

The length in the seal, its deletion and the protected checkpoints all make the *ledger* wait for the watcher's log. The watcher can wait itself, because it has time:
receipts already stop 1,380 blocks before `h + T`, and its log settles within 1,201 blocks of its checkpoint.

Ledger rules:

1. `Seal { watcher, sealed_height, signature }` comes from a cosigning or retired watcher, and names a height below its own block's. The schedule keeps one number, the highest sealed height. A replay changes nothing.
2. Forced progress starts at the first height from `h + T` on at which `h` is sealed. The idle deadline counts as that of an operation posted `T` blocks before it.
3. Every height up to the commit of era 3 counts as sealed. Its tags count from [`W` blocks later](numbered-eras.md#a-challenge-that-confirms-after-the-commit).
4. A seated operator may seal a height that is 43,200 blocks old, which is 30 days, so that funds do not freeze if every watcher is gone. Leases do not matter.
5. **The prefix rule.** For a demanded checkpoint, anyone may name shorter certified headers with the same start, and post their data. At the void, the longest that is fully posted settles, under a new index.
6. A checkpoint may settle early while `h` is unsealed, whatever the margin, so receipts resume within minutes of an outage's end.

An honest watcher:

1. Signs custody only until `h` + 900, while it could post the unsettled data alone, and while every pending checkpoint is a header of its own log. The same holds for a receipt that it serves unsigned while no quorum is up. It needs no other state, and never has to stop signing because of a seal.
2. Checkpoints its log, demands what it lacks, and names its custody log as a prefix of a checkpoint that it lacks or cannot post in time.
3. Seals `h` once three things hold:
   - `h` is at least `T − challenge_window − 60` blocks old. Any age past the end of receipts is safe, and this one leaves room for an absence.
   - The executed log is as long as the longest one for which it signed custody or served a receipt, or it has proof of a faulty quorum. Proof is an admitted header that differs in any field from what its own segments give, as [the fronting audit](bug-fork-takes-fronted-coins.md) computes it, or a refusal of its own checkpoint although that is longer than the admitted log.
   - Its lease has been live for `T` blocks, so that operators which return a day after it still checkpoint and settle. A lost disk counts as a lapse.

An honest operator applies the same three conditions to its own log and its uptime.

## What the model checks

It scales the windows to `W` = 3, a void at age 5, and `T` = 10. The adversary orders the transactions of each block, checkpoints any certified header, demands, withholds, names prefixes, and replays seals.
It can keep every honest transaction out of every second block. A crash stands for longer outbidding. `cargo test -p tovana-models --test seal -- --nocapture` prints the counts and each counterexample.

| Faults | Property that holds | States |
|---|---|---|
| Every node crashes at any time; also with two exits, two watchers, or the upgrade | A block in every watcher's custody settles before forced progress | 191,221 to 959,561 |
| Watchers crash, and operators return within a day of one or by the cutoff; also with a faulty watcher, or two honest ones and no outbidding | Every receipt settles first | 941,184 to 1,072,418 |
| Operators vanish, beside a faulty watcher; one or two exits | Custody, and each exit is imported or forced by `h + T` | 40,926; 208,992 |
| A quorum forks and censors; also with a faulty watcher, or the upgrade | The same, for the blocks below the first conflicting header | 72,301 to 1,060,032 |
| The watcher can post only one block, or is away for one | Custody, and the exit's bound | 40,152; 82,318 |
| A takeover drops the log in custody, and its committee vanishes | The next exit's bound | 15,497 |
| Checkpoints settle early past an unsealed deadline, in an outage or beside a fork | Those of the first and fourth rows | 12,833; 43,350 |

Logs have one or two blocks, and forks one more. With two blocks, the fourth row's faulty watcher and upgrade also held once before the review's repairs, in 2,249,137 and 3,504,380 states. Two watchers with two blocks did not finish in four minutes.
Each of 14 weaker variants of the selected design has a counterexample.

Wrong guesses on the way:

- I first let the watcher sign custody of any log as long as the admitted one. The model found a fork of equal length that is voided before the watcher reads the chain again. The rule now compares headers.
- I expected a return delay of 1,439 blocks to be enough, as it is for the conditional seal. With no protected checkpoints, it must cover the settlement too.

## Review

A model that did not write the design attacked it by reading. The model now has the first two repairs, and a counterexample without each.

| Find | Repair |
|---|---|
| A quorum gives the watcher custody of more data than it can post in `D` blocks, and demands each of its checkpoints late. Each is void with no proof of a fault, so the watcher never seals. | The watcher signs custody only while the unsettled data is within what it can post alone in `D` blocks. Above that, receipts take the operators' custody. |
| The watcher signs custody at `h` + 1,260, and is then away for the 480 blocks that it may be. A withheld checkpoint at its return becomes void at `h` + 2,940, which is past two days. | It stops signing custody at `h` + 900, so that its log settles by `h` + 2,590. An operation is normally covered by `h` + 740. |
| A lost disk restarts the wait of `T`, even with a mirror. | None yet. The mirror does not hold the custody length, so this delays exits and loses nothing. |
| One watcher's lease lapses, and the other signs custody alone. Every node crashes, and only the first returns. It seals after `T`, and the receipt is reordered. | None: that watcher cannot tell this from the loss of every other node. The model promises only blocks that every honest watcher signed, or whose operators return in time. |

Modelling the first repair showed that it is not enough. The watcher downloads more than it signs, so the quorum can checkpoint a log that the watcher holds but cannot post.
The watcher must then name its custody log as a prefix of that checkpoint too.

The review also named what the model does not show. The exit's bound is checked only with one honest watcher, which is away for one block at most. Custody is not promised against an exit from before the upgrade.
The first row of the table above runs with no return delay, which only helps the adversary. Refused checkpoints are not modelled.

## What changed when it was built

| First design | As built | Why |
|---|---|---|
| Each member may name one prefix. | Anyone may name any number. | The schedule keeps only the longest complete prefix, so the work of a step does not depend on their number. The slots needed a signer and the seats, and let a quorum outgrow the watcher's one prefix. Each of their tags removes the records of two earlier tags whose checkpoint is no longer pending, so at most about 360,000 tags have records. |
| The void cuts the checkpoint short. | The prefix takes a new index. | Attestations and the fronting audit assume that an index never changes its log. |
| A prefix is smaller than its checkpoint. | Only its segment count must be lower. | A quorum can understate the checkpoint's bytes and imports. |
| The idle deadline needs a seal of the first uncovered height. | It needs a seal of the height `T` before it. | Otherwise a seal of any height but a posted one can serve a later outage: the log covers `h`, receipts resume, and the next uncovered height is already sealed. Now a seal at age `a` permits only deadlines within `T − a`, for which receipts have stopped. So the watcher seals one height, and never searches for posted ones. |
| The watcher waits for the settled log. | It waits for the executed segments. | A quorum can append 48 GB to the custody log, and that checkpoint settles 750 heights after its first segment has executed. |

`total_outage` in the settlement tests runs 12 seeded outages of 5 `T`, with conflicting exits, transfers, keys and a Redeem. Settlement ends with other accounts than
the log's own order gives in all 12 in era 2, and in none in era 3.

[Another entry](sealing-nodes.md) records what changed in the nodes.

## Costs and limits

- Exits need a watcher's transaction. An attacker who outbids it for its slack of over 500 blocks, or its data posts for a whole window, delays them. In era 2 those bids would void receipts.
- After a total outage that only a watcher survives, exits wait `T` from its return, against 1,439 blocks with the conditional seal.
- A faulty watcher can seal at once, which gives era 2's timeout. So can a faulty operator after 30 days. Era 2's deferral stays for those cases.
- An absence of the watcher that covers most of the `D` blocks after a late demand voids its checkpoint, and delays exits by up to 1,201 blocks more. This is argued, and not modelled.
- Imports pile up while a deadline is unsealed. A checkpoint executes 86 of them a height, and forced progress 64.
- A faulty operator that posts its withheld checkpoint again after each void competes with a takeover, which needs no pending checkpoint. Exits and earlier receipts are not affected. This is argued, and was so in era 2.
- The model omits reorgs, execution over several heights, committee changes, the idle deadline, the operator's seal at 30 days, and forced progress itself.
