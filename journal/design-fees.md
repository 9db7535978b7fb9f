# Design notes: bids and coins

As built at `0f7965b`, in `crates/broadcaster`. [The manual](../docs/disputes.md#bidding-for-block-space) has a summary, and
[fee-bumping.md](fee-bumping.md) the options that were tried.

Presigned transactions pay no fee, so one child pays for up to 8 of them. Other transactions, called posts, are signed
again at each higher fee.

Within a class the earliest deadline goes first, and no class takes more than 270 slots. A transaction
whose cap is below the market rate stays offered, but only with the slots and coins that are left over.

## Bids

Estimates come from confirmed blocks only, because a bid in the mempool can be withdrawn for the price
of one slot. The **market rate** is what the 150th slot of others paid in the last block, or 0 if it was
less than half full. After a block that the node itself dominates, the rate can only fall, by at most half.

Bids are rounded up to three significant bits. So nodes that do one job make the same bid, and a block
of such bids leads to the same bid again.

| Class | First bid | After a missed block | Most in one block |
|---|---|---|---|
| Move | Above twice the market rate, and at least 1,024 | Doubles | Half of all coins |
| Reject | The market rate | Doubles, if outbid | Half of its share, divided among all pending Rejects [by chain length and by amount](padded-claims.md#bidding-by-value) |
| Exit | The market rate | Up to 25% more if outbid; after a tie, only every 4th block | Half of its share |
| Routine | The market rate | As Exit | 1/64 of its share |

- **Outbid** means that 292 slots of the block paid at least as much. The bid then also rises to the
  market rate. Failed uploads raise nothing, and no bid follows a conflict in the mempool.
- More than 64 blocks from its deadline, plus one for each 30 slots of backlog, a first bid below Move is
  at most twice the lowest market rate of the last 64 blocks. One expensive block thus sets no price.
- Exit and Routine give a block's fees to their first transactions, so a node that is short of coins
  confirms a few at the market rate.
- A caller may cap a transaction's fee by what it protects.

## Coins

The wallet tracks its 1,024 largest confirmed coins from the follower's blocks, so outputs that strangers
send to it displace nothing of value. It splits change while it has too few coins for its packages, and
above 400 it merges the small ones, if they are worth 1/4,096 of its balance and 256 fees.

When the free coins do not suffice, a transaction takes those of a lower class and outbids their
spender. A move with no coin at all joins the fee child of another move.

## Disk

Presigned transactions are kept in `broadcasts/` until they or a conflict are final. That directory holds
anchor keys, and is private to its owner. It also lists the blocks that hold the wallet's coins; without
that list, a start searches the whole chain, newest block first. Sending never waits for a write.

## Limits

- Near their deadlines, Rejects follow the last block at once. After one expensive block, an attacker can
  hold that rate by buying the other 30 slots, and then pays a ninth of what the node does.
- A claimant that spends one connector in eight invalidates the fee child of the other seven. Each Reject
  then has its own child for 64 blocks, which slows them from 240 to 135 a block, less their tree nodes.
- A restart forgets unconfirmed posts, which may still confirm. Until the next block they are missing from
  the reserve's arithmetic, and a move may conflict with one.
- A node cannot tell other honest nodes' bids from outside demand. While theirs fill half of each block,
  the market rate does not rise, but it does not fall either.

## The rules as built at `a92db785`

### Classes

| Class | Holds | Slots in a block, with the classes above | Must leave |
|---|---|---|---|
| Move | Game moves, demands, leases, channel roots, bonds | 270 | Nothing |
| Reject | Rejects and the nodes of their trees | 270 | The moves' reserve |
| Exit | Payouts and their checkpoints, an operator's posts of demanded data, connector proofs, Redeems, the node's own Repays | 280 | The whole reserve |
| Routine | Claims, peers' Repays, other checkpoints, a watcher's posts of data, connectors | 285 | The whole reserve |

The **fee reserve** is `challenge_reward`, half for moves and half for Rejects, plus four times the
current cost of the pending and forecast ones. A node that has not held `challenge_reward` since its
start keeps half of its coins in place of it. A stake, a bond or a deposit that the node makes on purpose
may use the fixed part.

### Expedited posts

Two kinds of Exit post bid more:

| Post | First bid | After it is outbid | Cap |
|---|---|---|---|
| **Expedited:** a fronted Payout, and the checkpoint for which it waits. These take the first slots of their class, so no backlog of the node delays them. | Above twice the market rate | Doubles, from at least 1,024 | [The withdrawals' fees and a subsidy](../docs/bridge.md#fronting) |
| An operator's demanded data | The market rate, because these posts fill most of a block | The same | `challenge_reward` |
