# The checker replays the log

## Problem

The checker rebuilt users' balances from the history, and took everything else from one node. An audit edited a
passing record, and it still passed with zeroed Redeem signatures, an operator that held 10^12, a stake of 10^13, no
accounts, or no history. A check whose input was absent was skipped, and nothing said so.

## Options

| Option | Verdict |
|---|---|
| Replay with the nodes' `ledger` crate | Not built. It would repeat any error in that crate. |
| Verify each reading's proof against a certified state root | Not built. It shows that a quorum agrees, not that the quorum is right, and without a quorum no root is certified. |
| A second model of the rules and of the settlement schedule | Chosen. It must be extended for each era. |

The model was written by a language model that had read the ledger's source. It shares no code and has other data
structures, but a rule that is wrong by design is wrong in both. So the checks that state a promise directly stay
beside it: requests add up to balances, vaults cover what is owed, and only a false Claim costs a stake.

## What had to be decided

- **Two replays.** A Claim's truth follows settlement's order, which forced progress and a forged checkpoint make
  different from the log's. Nodes answer from the head, unless they have no quorum. The `base_height` of the reported
  totals tells which of the two an audit has read.
- **No snapshot.** `tovana audit` cannot stop the base clock. So a reading must equal the model at some point from the
  audit's start on, and the log is copied after the readings.
- **Double votes.** Certificates alone do not show them, because the losing vote is in none. Nodes now keep the signed pair.
- **Failed scripts.** Waiting for a dropped load could take its timeout of an hour. Each request in flight now writes its
  record when it is dropped, and the log says whether it executed.
- **Base scripts.** Only transactions that touch the bridge are verified. Full blocks are mostly unrelated payments.
- **Era 2's schedule** depends on the settled ledger's committee, so it can no longer be computed before the replay. The
  model owns it, and they advance together. The audit needs it to know which forked logs to fetch, so it runs the same
  settlement with a callback that downloads them, but only if some checkpoint is not a prefix of the certified log.

## Measured

One run each of `tovana check`, in a debug build whose harness is unoptimized, on a shared 32-core machine with a load
average of 100 to 200. No release build was timed.

| Record | Wall time | CPU time | Peak memory |
|---|---|---|---|
| 2,000,000 accounts, 1,000,000 transfers, 1,113,503 accounts read | 52 s | 150 s | 1,206 MiB |
| A small `challenge-flood`: 1,532 base blocks, nearly all full | 8.9 s | 6.4 s | 521 MiB |

The log is streamed, and only 32 bytes of each operation stay in memory. The history and the base chain are held whole.
The audit of the first record took 273 s, including a state proof for each transfer and the check.

The replay found no fault in the nodes, in the process tests or in 24 random histories of 400 steps.
