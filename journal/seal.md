# The seal: forced progress that reorders no receipt

No era has the seal yet. This entry records its design, which `crates/models/tests/seal` checks.
A model wrote both. Heights are base blocks at the default parameters: `W` = 720, `D` = 480, and `T` = `inclusion_timeout` = 2,640.
`h` is the height of the oldest posted operation that the settled log does not import.

## Problem

In era 2, forced progress starts at `h + T` whatever else has happened. If every node is down meanwhile, the posted exits overtake the
last receipts, and the ledger must merge two histories. No merge is complete: deferral, netting and skipped nonces each fixed one case, and seven known
issues remain. [An earlier entry](bug-deferred-actions-single-pass.md#an-exit-of-funds-that-the-log-had-spent) calls this unfixable, because it assumes that the exit
must be paid during the outage. But nobody can pay it while every node is down. So the timeout can wait for a watcher.

## Options

| Option | Result in the model |
|---|---|
| The timeout alone | A total outage reorders a block in the watchers' custody. |
| A conditional seal, as first designed | Four counterexamples, below. With their repairs it holds against a fork. |
| **A seal that the watcher withholds until its custody log has settled** | The modelled properties hold, with less state and fewer rules. Selected, with [repairs that are not modelled yet](#review). |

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
2. Forced progress starts at the first height from `h + T` on at which `h` is sealed. The idle deadline needs a seal of the first uncovered height in the same way.
3. Every height up to the commit of era 3 counts as sealed.
4. A seated operator may seal a height that is 43,200 blocks old, which is 30 days, so that funds do not freeze if every watcher is gone. Leases do not matter.
5. **The prefix rule.** For a demanded checkpoint, each seated member and registered watcher may name one shorter certified header with the same start, and post its data. At the void, the longest that is fully posted settles.
6. A checkpoint may settle early while `h` is unsealed, whatever the margin, so receipts resume within minutes of an outage's end.

An honest watcher:

1. Signs custody only while receipts are allowed, and every pending checkpoint is a header of its own log. The same holds for a receipt that it serves unsigned while no quorum is up. It needs no other state, and never has to stop signing because of a seal.
2. Checkpoints its log, demands what it lacks, and names its longest prefix, as for any checkpoint.
3. Seals `h` once three things hold:
   - `h` is at least `T − challenge_window − 60` blocks old. Any age past the end of receipts is safe, and this one leaves room for an absence.
   - The settled log is as long as the longest one for which it signed custody or served a receipt, or it has proof of a faulty quorum. Proof is an admitted header that differs in any field from what its own segments give, as [the fronting audit](bug-fork-takes-fronted-coins.md) computes it, or a refusal of its own checkpoint although that is longer than the admitted log.
   - Its lease has been live for `T` blocks, so that operators which return a day after it still checkpoint and settle. A lost disk counts as a lapse.

An honest operator applies the same three conditions to its own log and its uptime.

## What the model checks

It scales the windows to `W` = 3, a void at age 5, and `T` = 10. The adversary orders the transactions of each block, checkpoints any certified header, demands, withholds, names prefixes, and replays seals.
It can keep every honest transaction out of every second block. A crash stands for longer outbidding. `cargo test -p tovana-models --test seal -- --nocapture` prints the counts and each counterexample.

| Faults | Property that holds | States |
|---|---|---|
| Every node crashes at any time; also with two exits, two watchers, or the upgrade | A block in every watcher's custody settles before forced progress | 156,285 to 867,576 |
| Watchers crash, and operators return within a day of one or by the cutoff; also with a faulty watcher, or two honest ones and no outbidding | Every receipt settles first | 970,296 to 1,109,554 |
| Operators vanish, beside a faulty watcher; one or two exits | Custody, and each exit is imported or forced by `h + T` | 44,542; 221,994 |
| A quorum forks and censors; also with a faulty watcher, or the upgrade | The same, for the blocks below the first conflicting header | 75,169 to 1,150,528 |

Logs have one or two blocks, and forks one more. With two blocks, the last row's faulty watcher and upgrade also held once, in 2,249,137 and 3,504,380 states. Two watchers with two blocks did not finish in four minutes.
Each of nine weaker variants of the selected design has a counterexample.

Wrong guesses on the way:

- I first let the watcher sign custody of any log as long as the admitted one. The model found a fork of equal length that is voided before the watcher reads the chain again. The rule now compares headers.
- I expected a return delay of 1,439 blocks to be enough, as it is for the conditional seal. With no protected checkpoints, it must cover the settlement too.

## Review

A model that did not write the design attacked it by reading. The repairs below are argued, and must be modelled before the seal is built.

| Find | Repair |
|---|---|
| A quorum gives the watcher custody of more data than it can post in `D` blocks, and demands each of its checkpoints late. Each is void with no proof of a fault, so the watcher never seals. | The watcher signs custody only while the unsettled data is within what it can post alone in `D` blocks. Above that, receipts take the operators' custody. |
| The watcher signs custody at `h` + 1,260, and is then away for the 480 blocks that it may be. A withheld checkpoint at its return becomes void at `h` + 2,940, which is past two days. | It stops signing custody at `h` + 900, so that its log settles by `h` + 2,590. An operation is normally covered by `h` + 740. |
| A lost disk restarts the wait of `T`, even with a mirror. | None yet. The mirror does not hold the custody length, so this delays exits and loses nothing. |
| One watcher's lease lapses, and the other signs custody alone. Every node crashes, and only the first returns. It seals after `T`, and the receipt is reordered. | None: that watcher cannot tell this from the loss of every other node. The model promises only blocks that every honest watcher signed, or whose operators return in time. |

The review also named what the model does not show. The exit's bound is checked only with one honest watcher that stays up. Custody is not promised against an exit from before the upgrade.
The first row of the table above runs with no return delay, which only helps the adversary. Data volume and refused checkpoints are not modelled.

## Costs and limits

- Exits need a watcher's transaction. An attacker who outbids it for its slack of over 500 blocks, or its data posts for a whole window, delays them. In era 2 those bids would void receipts.
- After a total outage that only a watcher survives, exits wait `T` from its return, against 1,439 blocks with the conditional seal.
- A faulty watcher can seal at once, which gives era 2's timeout. So can a faulty operator after 30 days. Era 2's deferral stays for those cases.
- The model omits reorgs, execution over several heights, committee changes, the idle deadline, early settlement (rule 6), the operator's seal at 30 days, and all that follows the start of forced progress.
  A takeover must reset the watcher's custody length, or it would wait for a log that can no longer settle.
- The fronting audit assumes that a final checkpoint never changes under its index, which the prefix rule ends.
