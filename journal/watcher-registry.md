# The watcher registry and early settlement

## Problem

A wallet learned of new watchers from the nodes. If all of them hid one, it funded a vault that only the older
watchers had signed, and a retired committee could forge its receipts. Early settlement needs the same list
inside the schedule, which reads only base transactions.

## The registry

| Question | Options | Choice |
|---|---|---|
| What controls it | An output with a timelock path, or with a cancel path | Neither. Earlier models lost a vault or all progress with each, because a script cannot check that a renewal was posted. Every reader applies rules to tags. |
| How a wallet finds tags | Whole blocks; one marker script; a marker for each watcher | The last. One marker would list 17,520 renewals for each watcher and year, which is 700 pages. |
| Who signs an announcement | A watcher or a quorum; nobody | Nobody, but it names only lapsed leases. The models already let the adversary announce at any time. Recovery takes `cosigner_lease` longer. |
| A leaver | Stays cosigning; becomes standing; becomes retired | Retired. Wallets would require a cosigning one on new vaults for ever, and the standing slots can be full. |
| Whose committee a wallet believes | Every live watcher's; any one's | Any one's, together with the chain of changes. With every one's, a single liar stops all payments, and cannot be passed over while it renews. Deposits rely on no receipt. [An audit](audit-p1-3.md) found what a sole watcher could do. |

Skipping renewals constrains the rules: an entry must depend only on its newest lease. A first draft removed an
entry at a terminated lease. A retired watcher could then have made wallets count one more slot than the ledger,
and so refuse an admission. Termination is now a field of the lease. A seeded test compares the wallet with a
reader of every tag.

## Early settlement

- One attestation covers all earlier checkpoints, so a watcher needs at most one base slot a block.
- The schedule keeps the lowest attested index of each of the last `early_window` heights. A watcher that enters
  or returns restarts the window, with no record for each checkpoint.
- A watcher attests once the data is durable, its signatures are verified, and settlement is current. It does not
  execute the checkpoint first. That would double the work and prove nothing: every log executes, at a metered cost.

## Models

`cargo test -p tovana-models` checks both with `stateright`.

| Model | States | Weaker designs, each with a counterexample |
|---|---|---|
| Registry | 10,270 | 7 |
| Early settlement, for four roles of the honest node | 705,579 | 10 |

The first version of the second model stored a checkpoint all at once, and found no counterexample for an
entrant that signs at once. That needs a checkpoint that has started to execute from a partial download.
The counterexamples are tests in `protocol/tests/formats/registry.rs`, `ledger/src/schedule/tests/early.rs`,
`guard/src/registry/tests.rs`, `client/tests/lying_nodes/registry.rs` and `cli/tests/cluster/watcher_registry.rs`.
Neither model has fees, slot limits, or the two mechanisms together.
