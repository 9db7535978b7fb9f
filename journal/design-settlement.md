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

## The rules as built at `a92db785`

### Checkpoints

A checkpoint is a certified header, its committee, and the Merkle peaks of the header's log.
Anyone may post one. It is admitted if:

- fewer than 4,096 are pending. It replaces a checkpoint of the same base block;
- its committee is the one that the previous checkpoint named, and a quorum of it signed;
- its log is longer, has no fewer imports, and imports no base block at or after its own;
- its voters are more than a third of the settled ledger's committee, if the last settled checkpoint names another. So a slashed quorum causes forced progress;
- unsettled data stays within `max_availability_delay` × 100 MB. A segment counts as its length
  plus 380 bytes.

A log with another prefix cannot be posted, so a demand voids it. Segments past the header's `byte_count`, and imports past its `base_height`, are no-ops.

Operators take turns to post one every 10 blocks by default, and raise their fee up to `challenge_reward`. While a withdrawal
[waits for a checkpoint](../docs/bridge.md#fronting), they post one in every block.

For a checkpoint at height `c`, with `W` = `availability_window` and `D` = `max_availability_delay`:

| Event | Heights | Default |
|---|---|---|
| A cosigning watcher demands data that it cannot download | from `c + 7W/8 − challenge_window − select_timeout`, or `c + W/2` if that is before `c` or later | `c + 120` |
| Any other node does, and pays | from `c + 3W/4`, in turns until `c + 7W/8` | `c + 540` |
| A demand is accepted | from `c + 1` to `c + W − 1` | `c + 719` |
| The checkpoint settles, unless demanded data is missing | from `c + W` | `c + 720` |
| Demanded data is accepted | up to `c + W + D` | `c + 1,200` |
| It and its successors are void, its longest posted [prefix](#prefixes) settles, and the rest can be checkpointed again | `c + W + D + 1` | `c + 1,201` |

`genesis assemble` requires 7/8 × `W` ≥ `challenge_window` + `select_timeout` + `confirmations`, which covers a watcher's absence.

### Work of one height

One height executes 64,000,000 cost units, plus one import. From era 3 on, a byte of the log is 0.4 units and a segment 850 more, whether or not its operations succeed.
That is about 10,000 keyed payments a second. A [quota](design-ledger.md#quotas) bounds the slower kinds of operation. No checkpoint costs more than in era 2, where a byte is one unit.
A larger checkpoint executes over several heights, and its assignments back Claims only from the last. Up to 16 smaller ones settle at one height.
After an upgrade, the lower price starts once the settled imports have reached the rules of era 3.

### Demands and posts

| Tag | Content | Cost |
|---|---|---|
| `WatcherDemand` | A signed range of up to 256 checkpoint indexes | The base fee |
| `PaidDemand` | One checkpoint index | A burn of at most 100 × `demand_price`, by size. The fee account repays up to half of that to the members that post the data. |
| `PostedSegments` | Up to 1,024 consecutive segments and 8,192 operations, with a range proof | The base fee |
| `Prefix` | A demanded checkpoint's index, and a shorter checkpoint with the same start | The base fee |
| `PrefixSegments` | The same as `PostedSegments`, with the digest of a prefix's header and a proof against its root | The base fee |

Posts may confirm in any order and may overlap. Operators share the posting, and a watcher's turn comes last.
Once half of `D` is left, every node posts what its custody or its Payouts depend on.

### Prefixes

A node that lacks the last block of a checkpoint can prove none of its segments. So from era 3 on, anyone may name any number of
shorter certified headers while a checkpoint's data is missing, and then post their data. Each header must be admissible at that checkpoint's start.

When the checkpoint becomes void, the longest prefix whose data is complete takes a new checkpoint index, and is due at once. It is
metered by its own header. So a withheld block delays the earlier ones by `D` + 1 blocks at most, and cannot keep them from settling.

### Early settlement

A watcher posts an `Attestation` of a final checkpoint's index and log root, which covers the earlier
checkpoints too. It does so once it has stored and verified their data, and only while its settlement is current.

A checkpoint is due once every active watcher in [the registry](../docs/membership.md#the-watcher-registry) has attested to it for
`early_window` (20) consecutive heights. With one watcher that is at best `c + 26`.

- A watcher that lags attests nothing, and keeps its `W` blocks. If no watcher is active, nothing settles early.
- A node that lacks the data demands it once the last attestation is final and its download has failed or timed out. The checkpoint then waits for the posts.
- Once a part of a checkpoint has executed, it stays due and cannot be demanded.
- Nothing starts early during forced progress, or while a [sealed](../docs/settlement.md#seals) deadline is within `1.25 W + D` blocks. In era 2, every deadline counts as sealed.

### Forced progress

The *inclusion deadline* passes when an operation posted on the base ledger has waited `inclusion_timeout`
blocks and no settled checkpoint has imported it. It also passes when any block has waited four
times as long, which bounds the backlog in front of a later operation. Forced progress starts once that deadline has passed and is
[sealed](../docs/settlement.md#seals). Settlement then imports up to 64 blocks a height until it is one block behind the finalized tip, and stays there.

A checkpoint whose header imports the height at which forced progress began is a resumption. Forced
imports continue up to that checkpoint's block. Replicas then adopt the settled ledger and execute
the unsettled part of the log on it again. If that takes until a later operation is overdue and sealed, forced progress starts again.

Operators issue no receipts:

- during forced progress;
- while the inclusion deadline has passed or is within `1.25 W + D` blocks, whether or not it is sealed;
- while unsettled data is above 7/8 of its limit.

So an acknowledged transfer settles before any forced import, provided that some node checkpoints
it in fewer than `W/4` blocks, or that nobody seals until it has settled. Otherwise the transfer
executes [after the forced imports](../docs/ledger.md#outages), and fails where a forced exit took the same funds.

### Seals

From era 3 on, forced progress needs a `Seal`: a signed base height below that of its own block. Settlement keeps the highest one, and
a deadline is sealed if it is at most `inclusion_timeout` after that height. So the seal of a posted operation's height covers it and all earlier ones.

| Signer | May seal |
|---|---|
| A cosigning or retired watcher, whatever its lease | Any past height |
| An operator with a seat in the settled ledger | A height that is 180/11 × `inclusion_timeout` old: 43,200 blocks, or 30 days |
| The commit of era 3 | Every height up to its own, so an upgrade delays no exit |

An honest node [seals only once the log in its custody has settled](../docs/settlement.md#seals). So an outage of every node reorders no such receipt, however long it is.
A faulty watcher can seal at once, which gives the plain timeout of era 2.

While a deadline is unsealed, the operators can still end the outage with an ordinary checkpoint, which may settle early. It executes 86 empty imports a height.

### When a watcher seals

In era 3, [forced progress](../docs/settlement.md#forced-progress) needs a `Seal`, because its imports overtake every receipt that has not settled. A cosigning or retired watcher posts
one, with the bids of a move, once all of these hold:

| Condition | Default | Purpose |
|---|---|---|
| The oldest unimported operation is within `challenge_window` + 2 × `select_timeout` of its deadline. | It is 2,100 blocks old. | Receipts have stopped, and the watcher can still be away for `challenge_window`. |
| The log for which the watcher signed [custody](../docs/consensus.md#custody) has settled. | | No exit overtakes those receipts. |
| No absence of the watcher has outlasted `cosigner_lease` in the last `inclusion_timeout` blocks. A lost `node.redb` counts as one. | 540 in 2,640 blocks | Operators that return within a day of it settle their logs too. |

If the replica does not answer by then, the guard settles that log from a copy of the replica's files. A faulty quorum must not block exits, so the watcher stops waiting in three cases:

- It has proof of a fault: a certified header misstates the root or the size of that log, or settlement refuses one.
- Neither the replica nor its files were readable for `challenge_window` blocks.
- It has been up for 30 days since the operation was posted.

A seated operator applies the same conditions to an operation that is 30 days old.

If a demanded checkpoint is longer than the log in custody, the watcher posts that log as a [prefix](#prefixes). While no quorum is up, it then posts the rest of its log, and operators do both in turns.

### Takeovers

If 14 to 19 of 40 operators vanish, or a quorum is slashed, the others resume by themselves. The default heights
count from the last checkpoint:

| Blocks | Event |
|---|---|
| 330 | An operator posts an empty list of operations, which starts `inclusion_timeout`. |
| 720 | The live operators post heartbeats on the base ledger. |
| 2,430 | A watcher seals that operation. |
| 2,970 | Forced progress starts, and its imports evict the silent operators. |
| About 3,050 | With no checkpoint pending, a quorum of the ledger's committee posts a `Takeover` of the settled log. |
| About 3,080 | That committee's first checkpoint has ended forced progress, and receipts resume. |

Every node checkpoints the longest certified log that it holds, and an operator votes for a takeover only
after its replica has committed the final blocks of its consensus journal, and run for 24 blocks with no admissible checkpoint left to post.
A block whose certificate vanished with its operators cannot settle. The new leaders collect its actions from a quorum's journals, and
propose them before any others. They get a new position, and fail if an operation posted on the base ledger took their nonce or
funds meanwhile. That affects a receipt only if no honest signer of its [custody](../docs/consensus.md#custody) has survived. A `SkipAction` then uses the
nonce of each that failed, so its sender's later actions execute.

A quorum that returns while a takeover is due finalizes blocks that the takeover may drop. Until a checkpoint or the takeover is final,
nodes serve only the settled log: other requests get `unavailable`, streams pause, and operators front nothing. So does a node that cannot rule out
a takeover, because the base ledger has not answered since its start, or because its settlement lags while forced progress is possible.

The new epoch is the
height of the last epoch boundary plus 1, and side heights continue from 2^24 times that height.

A takeover is an entry of `/v1/committees` whose certificate has view 0 and is that of its `next_committee`. A client
(in `tovana_client`, with `accepts_takeovers=True`) accepts it if those voters are more than a third of the previous committee, and [every live cosigning watcher confirms it](watcher-registry.md#wallets). Otherwise the user must name the new one, with
`--trust-committee` or `Verifier::trust_committee`.

After an outage of 30 days, the first checkpoint's imports take about 500 heights to execute. `inclusion_timeout` is at most
4,096, which keeps one height under 2^32 steps.
