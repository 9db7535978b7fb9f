# Design notes: the base ledger and its follower

As built at `0f7965b`. [The manual](../docs/base-ledger.md) has the rules and routes, and
[block-selection.md](block-selection.md) the options that were tried.

## Blocks

Each coinbase holds a salt from a secret seed, so nobody can predict a block hash. A new chain starts with
5 blocks after block 0, which is therefore final at once.
The faucet and the traffic spend one output of block 0, under a key derived from the finality key.

## Standby and overflow

- The loser of a conflict stays on **standby** for 3 blocks after it was last sent or replaced.
- A block is selected from the mempool and standby together, so any version that was sent may confirm.
  A package is left out only if the block spends one of its inputs, or if rates at least as high leave it
  too few slots.
- Both together hold 512 MiB of memory, counting 4 KiB for each transaction, 512 bytes for each input and 128 for
  each ancestor besides its size. When they are full, the next block's packages stay. So do packages
  that share no input or ancestor, by rate for each byte, up to half the capacity. Conflicting and
  dependent ones, which one transaction could withdraw together, get the rest in a secret random order.
- An evicted package, or one that got `MempoolFull`, is still a candidate for the next block. After an
  overflow, that block is selected from a **spill file** with everything admitted since the last block.

## Clients

The tests drive the Esplora routes with the unmodified `esplora-client` 0.13. Estimates cover the targets 1 to 25, 144, 504 and 1,008.
`BaseClient` times out after 10 s of silence, and lets an upload run as slowly as 2 KiB/s. It ignores
proxy variables.

## Storage

| In the data directory | Holds | If it is corrupt |
|---|---|---|
| `blocks.redb` | The blocks. Every checksum, header, Merkle root and witness commitment is verified at start-up. | The node refuses to start. Restore a copy that has every finalized block. |
| `index-v1/` | Outputs, spends, script histories, and the blocks in 16 KiB pages | It is rebuilt at start-up. A failed read stops a running node. |
| An unlinked spill file | The mempool, from an overflow until the next block. At most 64 GiB, with 128 MiB of cache. | The node logs an error, and selects from memory. |

## Follower

Each node keeps its own copy of the chain in `base-blocks/`. It checks every finality signature,
Merkle root and witness commitment. Lookups of transactions and spends read only that copy, so an
outage of the base ledger stops the heights and is never mistaken for an empty answer.
[Fees](../docs/disputes.md#bidding-for-block-space) describes how a node gets its own transactions confirmed.

| Event | What the follower does |
|---|---|
| It is disconnected or 5 blocks behind, or its requests for the tip have had no answer for 10 s | It reports that it is not synced. It requests the tip each second, beside the stream. |
| A lookup, or the scrub at start-up and once a day, finds corruption | It downloads a new copy and swaps it in. Meanwhile it keeps following, and lookups of the corrupt rows fail. |
| The finality key has signed another block at a finalized height | It writes both signatures to `base-finality-violation`, and the node exits and refuses to start. Restore the base ledger's original chain, then delete that file. |
