# Getting presigned transactions into full blocks

A watcher must confirm 800 to 8,000 zero-fee Rejects, and every move of a game, through full blocks,
evictions, reorgs and its own restarts.

## State

| Option | Verdict |
|---|---|
| Keep each package (parents, child, coins) as a durable object | Rejected on paper. Every eviction, reorg, cancellation and restart needs its own repair. |
| Store only the presigned transactions, and plan again after each block | Chosen. Everything in flight is meant for the next block, so whatever is left needs a higher fee anyway. |

A forgotten child is harmless: the new one conflicts with it and either replaces it or loses to a
better offer. The scan stops at 240 ready transactions, and a timelocked one is looked at every 16
blocks, so the work for a block does not grow with the backlog.

## Coins

Spending unconfirmed change chains unrelated packages: replacing one child destroys the others. So
only confirmed coins are spent, and change is split while coins are scarce. From 16 coins, the test's
1,000 leaves confirm within 8 blocks and 1,150 slots.

## Fees

The market rate excludes the node's own slots. Otherwise a flood outbids itself in every block. Large
margins apply only near a deadline, because two honest nodes that each add 20% to the other's offer
escalate exponentially.

## What failed

- **A post confirmed twice.** The round first asked the follower whether the post had confirmed, and
  later whether its coins were unspent. A block between the two reads made the coins look stolen, so
  the post was funded again. The reorg test failed in 5 of 25 runs. The second read now recognizes the
  post's own versions: 0 of 150.
- **Replacement cycling.** The first mempool only allowed an evicted transaction to return, and relied
  on the rebroadcast after each block. A cheater can evict all Rejects with one transaction, replace
  that with one that no longer conflicts, and repeat after each rebroadcast for one slot's fee. Now the
  ledger keeps losers on standby and retries them just before a block. Retrying single transactions is
  not enough, since a zero-fee parent loses to any cheap conflict. Keeping only evicted ones is not
  enough either, since the cheater can go first. So whole packages return, refused ones included.

## Second design: classes, and estimates from confirmed blocks

Audits broke the first design in five ways. 21,000 Rejects with earlier deadlines kept a Select out of
the 240 slots. Bids that were withdrawn before the block cut a watcher's 80 billion to under 200,000, for
1.3 billion. Outbidding a conflict cost 40% of the coins for one Reject. Millions of dust outputs made the
coin listing time out. And 40 posters spent 98% of their capital on outbidding each other. In each case
the broadcaster acted on something that was free to the attacker. [Fees](../docs/disputes.md#bidding-for-block-space) has the result.

| Question | Option | Verdict |
|---|---|---|
| Where do a block's fees come from? | Look up every input locally | Rejected on paper: up to 300,000 lookups a block |
| | Sample a few positions | Rejected on paper: a late child can pay 128 times its neighbours, so one slot moves the estimate |
| | Ask the base node, and average each fee with the cheaper ones before it | Chosen. The base node can already censor. |
| How do honest nodes not escalate? | A margin over the estimate | Rejected: it compounds once they fill half a block |
| | Round up to a grid, and raise only when a full block outbids | Chosen. With outside traffic at 1,000, 40 nodes paid 1,024 a post over 30 blocks, with 240 posts pending and with 600. |
| How are coins reserved? | Separate coins for each class | Rejected: a wallet of one coin could not pay its stake |
| | Reserve value, and let a higher class double-spend a lower one | Chosen |
| What does a restart read? | A stored coin list | Rejected: one wrong amount invalidates every signature |
| | The heights of the blocks that hold coins | Chosen |

A move that starts at 1 and doubles could be kept out of 23 empty blocks for less than a vault. So its
first bid is at least 1,024.

### What the simulation found

The new machine passed 14 process tests, and then failed 11 of the simulation's first 64 seeds and two
scripted attacks.

- **A spike never ended.** A block that the node dominated gave no sample, so the last estimate stayed.
  The node paid 16.2 billion against the attacker's 1.4. The estimate now falls by up to half in such a block.
- **Shared ancestors dilute a package.** The base ledger ranks a package with all its unconfirmed
  ancestors. Only 1 to 8 of 30 packages confirmed in each block. Each child now pays for them too.
- **A restart halved the reserve,** because it was limited to half of the highest balance since the start.
- **A second move found no coin** in a wallet of one. It now joins the first one's child.
- **Capped Rejects held every coin** while the market priced them out. They now yield to any other offer.

The checker was wrong twice, on 2 seeds and then on 5 of 500. Both times it misread the market rate of a
block that the node had nearly filled, and blamed a move for missing a block that others had really bought.

### Posting demanded data

Operators share 250 slots. With a fixed 6 each and the old doubling of duty, an estimate on paper gave
over 500 blocks for 51,500 posts with 13 operators absent. So the quota follows the slots that the last
block used, each round shuffles the stripes, and duty doubles every other round. In a model of those rules
without fees, 40, 27, 14, 5 and 1 live operators take 216, 277, 361, 430 and 599 blocks. The peak is 266
posts in a block, not 250, because an operator that starts a round adds its slots first.
