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
