# Upgrading a live network

The options were compared by reasoning. The first and the last were also modelled.

## Problem

A channel names the guest image, and can reject the Claims on a vault for ever. After a change of rules, its holder
wins against innocent claimants, and loses against guilty ones.

## Options

| Option | Why not, or why |
|---|---|
| A final header, a converted starting state, new claim trees, and the old guard beside the new one | The first design. It stops receipts and exits during an attempt, runs two settlements, and splits the log. Five of its model's counterexamples were about that pause and split alone. |
| Keep the vaults, and close every old channel | One holder that keeps its channel blocks it, and need not be a signer. |
| Put the commit's txid in the program or its start state | Replicas and new nodes would need another way to authenticate it. |
| **A commit that the ledger authenticates, and sweeps** | Chosen. One ledger and one settlement run through it, and the new image has the old rules too. |

- **A sweep is a deposit** whose inputs are vaults, so presigning, graphs and recovery are unchanged.
- **An index floor replaces new claim trees.** No old channel has a Reject above it. A signer must therefore store the
  indexes of a proposal before it answers, because the answer has Rejects.
- **New channels open before the commit**, and cover the old vaults. That replaces the old guard.
- **Nodes restart at the commit**, so every other service sees one era.
- **The commit has the digest of its cosigning watchers.** A wallet needs it to start the registry from the base ledger alone.

The cost is that each image must keep the previous era's rules, and that the conversion of the state is part of the
ledger (`rules/upgrade.rs`, `schedule/upgrade.rs`) and must be bounded.

## What the tests found

- Random commits in settlement found that `Usage.first_segment` was not initialized.
- The simulation first missed a planted bug in the index floor, because no schedule left a gap in the indexes.

## Measured

Debug builds with 4 operators, on a shared machine. Nothing has run with 40.

| Run | Result |
|---|---|
| `tovana devnet --era-2` on a killed directory of `fd3505e` | Ready after 25 s. A devnet younger than `availability_window` first waits for its genesis to settle. |
| `upgrade --small`, with 106 vaults and 1 s blocks | Signing took 0.5 s. The commit came 11 blocks after the consent. The longest gap between receipts was 3.0 s. |
| The same with 5,000 vaults, in 1,003 sweeps | Signing took 4.8 s, and the commit 14 to 15 blocks. The longest gap was 3.6 to 3.8 s. |

After an upgrade, the Python client of `fd3505e` paid and verified, and its wallet paid and withdrew. That wallet's deposit
was never certified. No automated test covers these clients.

## Not built

- **A start from the era's state, and deleting the earlier log**, which needs it. A watcher would judge Claims from a state
  that it has not computed, so the commit's signers must certify settlement's digest. That needs no new rule. But the prover,
  the checkpoint data, statements and a watcher's replica all assume a log from genesis, and the new channels start before the commit.

## The rules as built at `a92db785`

### The commit and the sweeps

| Transaction | Inputs | Outputs |
|---|---|---|
| Commit | One zero-value coin of each participant | An anchor; one connector for each sweep, under the new vaults' key; the `Commit` tag |
| Sweep | Its connector, one block later; old vaults | New vaults; an anchor; the `Sweep` tag |

The `Commit` tag has the new program and fees, a `roster_height` with the digest of its cosigning watchers, a
`first_vault_index`, and signatures over those and the inputs. Every era ignores it unless:

- Every member with a seat at `roster_height` has signed, also a watcher whose lease has lapsed.
- That height has those watchers, has settled, is above the previous commit's, and is at most `certificate_lifetime` old.
  From era 2 on it may be older, if every cosigning watcher and a quorum of the operators of `certificate_lifetime` blocks ago have signed, or those of the settled height if that is earlier.
- From era 2 on, the [admission delay](watcher-registry.md#the-admission-delay) of no later cosigning watcher has ended.

The rules change after the commit's block: in the schedule at once, and in a ledger when it imports that block.
The commit's block changes the state exactly as the old image does, so nothing in it depends on the new era.

The rules of era 3 start `availability_window` blocks later. Until then its tags are ignored, and the image of era 2 stays true, so an honest
Challenge in an old channel can confirm late and still win. An operation that was posted by the commit's block keeps its deadline, and needs no seal.

At the end of era 1, the parameters rise to the minimums of era 2. Checkpoints that era 1 admitted stay pending, and cost their data.
Posted operations keep their deadlines. Pending withdrawals no longer expire. A wallet refuses an unexecuted one above
`max_vault_amount` with `invalid_amount`, and splits the next.

| After the commit | Effect |
|---|---|
| A sweep | Each old vault becomes `swept`, and an assignee gets its amount back. The new vaults are free, have the commit's signers, and take the indexes from the tag's on. Nobody is slashed. |
| A sweep whose only old vault was never credited | Also credits the tag's recipient. |
| A certificate below `first_vault_index` | Is refused with `vault_of_earlier_era`. |
| The deposit of such a registered vault | Credits nothing. Its sweep does. |
| A Claim, Repay or Release of an old vault | As before. A Claim that a sweep overtakes stays true, and is closed. |

### Signing

The first live cosigning watcher coordinates, and is not trusted. Before it starts, every cosigning watcher has a
channel with the new program against each member, with Rejects for all old vaults. That program runs the old
rules too, so those channels work before the commit and after it.

After a commit that changes the program, challengers close the old channels and recover their [bonds](../docs/disputes.md#bonds). A game over a bond that
began by the commit's block is played to its end, because the old program is true up to there. A claimant ignores any later Challenge in an old channel.

From era 2 on, each deposit whose credit has not settled needs a sweep too. If all members are ready, and those deposits take over half of the spare
sweeps, the coordinator refuses new ones until they fit. That takes a permit's lifetime and one settlement, and a block for each 128 revoked vaults.

| Step | Each participant |
|---|---|
| Pause | Stops signing vaults and Releases. Lists the settled vaults, and those that it certified and that are funded or can still be registered. |
| Join | Checks that the plan sweeps each of them or shows a conflict of its deposit, that only free vaults share a sweep, and that `first_vault_index` is above every Reject that it has signed. Each old vault must be in its settled ledger, or follow from the terms of a deposit. It must be a signer of the new vaults, unless it has left. |
| Prepare | Checks that settlement will accept the commit. |
| Presign, Sweep | Certifies the new vaults, signs the sweeps, and verifies every signature. |
| Decide | Checks for false Claims and for a cosigning watcher that has joined since, stores the signed sweeps, and only then signs its coin. |

A participant that crashes before it decides has forgotten the attempt, and the coordinator starts another. One that
has decided stays paused until the commit or an abort has settled. A commit that settlement ignores counts as an abort. A participant aborts by spending its coin, a quarter of
`game_timeout` after the pause. No free vault can be repaid within a Claim's timeout of the pause, so a member that is
away for `challenge_window` and then loses the race against the commit still sweeps in time.
