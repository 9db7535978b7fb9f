# Metered settlement

## Problem

In era 1 a height executes up to 65,536 segments, whatever they cost. Failing certificates made that 3,247 s,
against a move's 1,800 s. One step could remove 3,840 records. A user could also keep every honest checkpoint
out, by checkpointing the next old header before it.

## Declaring the cost

| Option | Result |
|---|---|
| A cost field behind an existing header field | Changes the replica and the header. A cost that depends on the state also changes when the log executes again after forced progress, which would turn receipts into no-ops. |
| A fixed allowance for each segment | Honest segments often hold one operation. About 2,300 a height would fit, which is too few. |
| **`byte_count` is the declaration** | Chosen. Work is linear in bytes, except for imports and for proofs. The schedule prices an import from its block, and the import prepays a quota of proofs. |

The price is capacity. Transfers are verified in parallel and are charged like certificates, which are not. So
era 2 sustains at most about 6,700 transfers a second. Verifying certificates in parallel, and making a failed
Redeem cheaper, would allow a higher `MAX_HEIGHT_COST`. Era 3 has [a quota and a lower price](cost-by-kind.md) instead.

## Splitting a checkpoint

The schedule cannot know where in a checkpoint its cost lies. Limiting a checkpoint to one height's cost would
refuse ten minutes of peak traffic. So execution follows cumulative grants, and the whole checkpoint settles
with the last one. Two things follow. A claimant must check `VaultStatus::is_claimable`. And forced progress ends
only between checkpoints, because replicas then adopt the settled ledger.

A height can exceed its budget by its last import, which the next height makes up. Scanning the current block
is not in the budget. A successful Redeem costs more than its bytes, but only once for each vault.
Snapshots follow measured time as well as steps, which also covers such errors of the model, and era 1.

## Posted operations

A limit for each block lets four transactions use it up. A quota for each transaction cannot be taken by
another, and the fee market allocates the slots. The costliest block is 32 million units, so 3,000 transfers a
second (29 million) still fit beside it. 800 exits with their proofs take under 40 slots.

## Racing checkpoints

The plan was to accept an extension proof from any pending position. Such a proof does not show that the
admitted log is a prefix, because the poster cannot know which log that will be. Letting the checkpoint cover
the overlap would allow anyone to multiply the data that a demand requires. So the proof starts from the empty
log, which needs no search, and the post of the first segment proves the prefix. A log with another prefix is
then a log whose data is unavailable. Replacement within one block restarts no window.

The first version admitted any longer log. `data-withholding` failed under it: an honest checkpoint that was in
flight was admitted behind the forged one and voided with it, and the scenario expects the next index to settle.
That showed the reverse case too, in which anyone replays an abandoned fork behind honest checkpoints. So a
checkpoint may not import less than its predecessor. The scenario still failed whenever both imported the same height, so
it now posts the real log behind the forged one on purpose, and expects the first checkpoint after the void ones to settle.

## Measurements

Native time, scaled to a full height. `RAYON_NUM_THREADS=4 cargo test -p tovana-prover --test settlement
height_cost -- --ignored --nocapture`, in the test profile, on a shared 32-core machine:

| Input | Logged, s | Posted, s |
|---|---|---|
| Failing certificates | 38, 42 | 19, 20 |
| Failing Redeems | 33, 40 | 19, 26 |
| Failing transfers | 4, 5 | 6, 7 |
| Failing proofs of a 400,000-byte transaction | 4, 6 | 9, 14 |
| Empty operations | 8, 14 | 0.1, 0.2 |
| Transactions with 40,000 outputs | | 20, 29 |

Two runs, at load averages of 60 and 15. The goal is 30 s, and the test profile misses it. A release build is
not measured. The inequality for a watcher's catch-up assumes that goal, so measure it before era 2 is the
default, and lower `MAX_HEIGHT_COST` if needed.

With every key at depth 96, the step that starts forced progress and voids 1,200 checkpoints traps after 638
million instructions in era 1. It takes 26 million in era 2, which leaves those records in the store. The
costliest steps there are a certificate of 80 signers (352 million) and a demand for 256 checkpoints (219).
