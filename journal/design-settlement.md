# Design notes: settlement in a node

As built at `0f7965b`. [The manual](../docs/settlement.md) has the rules.

The schedule (`tovana_ledger::schedule`) says what settles at each height. It reads only base
transactions. The side ledger runs a second instance as it imports, so it knows the height at which
each assignment settled and reaches the same verdicts.

## Checkpoints and their data

One is due when the oldest side block outside a checkpoint is `availability_window` / 72 base blocks old (10 by
default, at least 6). Operators take turns of 2 blocks, and after a full round every node posts. Only the first
checkpoint of a block is admitted, so the operator on duty doubles its fee for each block that admits a shorter
one, up to `challenge_reward`. A stranger who outbids that in every block for about 500 blocks suspends
receipts, and after about 1,900 starts forced progress.

`W` is `availability_window`, and `c` the checkpoint's height.
A node that sees a checkpoint late first tries to download it for `W/8` blocks, but a cosigning
watcher demands by `c + 7W/8` at the latest. A download stops at the size that the header states.

A node [stores](../docs/storage.md) the data of each checkpoint before it executes it, apart from its replica's log.
It asks its own replica first, then its peers' replicas and stores (`GET /v1/sync/segments` and
`/v1/sync/checkpoint-segments`). It verifies each response against the checkpoint's root, and each
signature once. Execution, replays and posts read only that copy.

Posts may confirm in any order and may overlap. Operators split each checkpoint into stripes of
about 6 MB, each with its own operator on duty, and share 250 slots of each block. A watcher's turn comes
last. It pays at most `demand_price` for a post, and keeps `max_vault_amount` of its coins. No node posts a
fork of its synced replica's log, and a node whose replica is down posts all that it holds. A node that lacks the data stores it from the posts.

## State and digests

The ledger and settlement's records are two compact sparse Merkle trees with 32-byte keys. An empty
subtree has the zero digest, and a subtree with one entry has that entry's leaf digest. Every node
is one SHA-256 compression under a chaining value that names its kind:

| Kind | Block |
|---|---|
| Branch | left digest, right digest |
| Inline leaf, for a value of up to 30 bytes | key, length, value, zeros |
| Hashed leaf | key, SHA-256 of the value |

The state digest is the SHA-256 of both roots and the cursor. The guest has no other input: it
reads accounts, base transactions and segments by opening digests that it already holds.

## Storage and replay

Under `settlement/` in its data directory, a node keeps:

| File | Content | Written |
|---|---|---|
| `results/PAGE` | The digest and step count of 1,024 heights, which moves read from memory | With each snapshot and scrub |
| `snapshots/HEIGHT-STEPS.*` | Both trees, 52 bytes an account | Every 524,288 steps, or half the number of accounts if that is more, and after 30 s of execution |
| `answers/*` | The step digests and preimages that games asked for, for 2,048 blocks | After each replay for a move |

A transfer is one step. A height that is longer than the interval also gets a snapshot at its end. The
newest 32 to 39 snapshots are kept, and one in 8 of the older ones. Games add up to 9, so that a restart
neither catches up to their verdicts nor replays steps that are no longer disputed. That bounds the directory:

| Part | Bound | 2,000,000 accounts | 20,000,000 |
|---|---|---|---|
| Recent snapshots, with the one being written | 49 × 52 bytes an account | 5.1 GB | 51 GB |
| Older snapshots | 26 bytes a step, and 13 if no height is longer than the interval | at most 6.7 GB a day at 3,000 transfers a second | the same |

The replica keeps one more snapshot, and a second while it replaces that one. Any `*.archived` file may
be deleted, which only lengthens replays. So may the whole directory of a stopped node: it then executes
again from genesis, with the blocks and segments that it stores. Every file is verified when it is read,
and results and snapshots also in the background. A bad one is recomputed.

A dispute replays from the nearest snapshot, so a move about older history may take 8 times as long.
At most four replays run at once. All games share one cache of replayed states, which holds 512 MiB, or
one state if that is larger.

## Memory

A node's replica process holds the head of the side ledger, and its guard process the settled state.
These share no memory. While a checkpoint settles, the guard also holds the next settled state, which
shares with the last one all that is equal, and the accounts' keys.

## The ledger library

```rust
let config = write_genesis_state(&mut tree, &genesis, &balances)?;
let failures = Ledger::new(&config, &mut tree, &mut host).execute_segment(index, &segment);
let oldest = tree.list_pending_withdrawals().next(); // from the `Queries` trait
```

The `Host` supplies finalized base transactions, verifies signatures and receives `Event`s. The
state tree is keyed by digests, so everything that a service enumerates is also a linked list in the
state. The `testkit` feature adds `TestNetwork`, a whole network in memory.

## One base height

| Order | Steps | Work |
|---|---|---|
| 1 | 1 | Check the finality signature and the height, record the block hash, advance the schedule |
| 2 | per slice of a transaction | Import the base blocks that the schedule forces, at most 64 |
| 3 | 1 per operation, or per slice of an imported transaction | Execute the segments that settle, at most 65,536 of one checkpoint |
| 4 | 1 per transaction | Read the block's tags: update the schedule, judge Claims, record Challenges |

A failed operation and a refused or malformed tag are no-ops. Headers' state roots are ignored. So
a colluding quorum can reorder or censor, but cannot forge a balance. A block with a wrong signature
or height makes the guest trap, and no trace continues past a trap.

A Claim is true if the settled ledger has assigned that vault to that claimant when step 4 reads
it. A Challenge records `Innocent` or `Guilty` under (the outpoint that it spends, the claim root
that it names), according to whether that claimant has made any false Claim so far.
