# What the bridge costs its operators

Four costs were too high, or were not charged to anyone. All runs are of the development build on a shared machine, at a load of 80 to 300 on 32 cores.

## Spare connectors took a base slot each

A wallet asks a random node for its next connector, and each node posted within 2 s. By calculation, 250,000 withdrawals a day then take 45 to 58% of all base slots.

| Option | Verdict |
|---|---|
| Wallets pick the node by the base height, so that their requests meet | Released wallets would not, and one faulty node would drop a whole block's spares. |
| A node replaces its unconfirmed post with a longer one | It costs no time, but each replacement pays a higher fee and changes every outpoint. |
| **Spares wait until 10 blocks after the node's last post** | 40 nodes post at most 4 in a block. A spare is final after 6 to 16 blocks, in place of 6. |

A signed request takes all waiting spares with it, also if it names one of them. So a withdrawal is never slower than with no spare.
A wallet with no spare still takes about one slot. If no wallet had one, 174 withdrawals a block would take over half of the slots. That is the case for replacing posts, which was not built.

## Draining locked 150 times what was fronted

In a trial, one of five operators was away for 19.5 hours. The others began to drain its vaults after 30 blocks, and locked 6.06 × 10^9 in Claims, having fronted 4 × 10^7.
Its return freed nothing, because a Claim cannot be taken back.

Draining now starts after `silence_timeout`, the parameter after which the ledger itself takes an operator for gone. A constant of 1,440 would have made each process test mine a day.
Reading the code showed a second fault: once one signer's absence had started the drain, it took the vaults of *every* unavailable signer, so a restart of a second one drained the new vaults too.

The default limit was a quarter of the spare capital, which is 2.2 × 10^10 with the default `--capital`. It is now at most `max_vault_amount`. A lower default would never move the largest vaults.

A signer that answers one probe a day is never drained. Its vaults are then claimed only when no others are left, as they are in the first day.

## The quoted fee paid for one transaction of three

The quote was 1.5 base fees, for the Payout. But the Payout and its checkpoint each bid twice the base fee, and the connector bids it once.
Ten withdrawals, one after another, with the market at 4,402 and four operators:

| Paid by the operators | Total |
|---|---|
| 10 Payouts | 102,400 |
| 11 expedited checkpoints | 112,640 |
| 22 posts at the market rate: connectors, and the regular checkpoints that an idle network posts too | 112,640 |

The old quote would have earned 66,030. The new one, six base fees and 0.01% of the amount, earned 265,044. That covers each withdrawal's own three transactions, which cost 25,600, and not the regular checkpoints.
We expected the sixth base fee to be left for the repayment, but the nodes' bids were 16% above the wallet's estimate, and took most of it.
An earlier run with blocks of 300 ms cost 317,000 and earned 265,000.

A true *share* of the checkpoint and the Payout depends on how many strangers withdraw in the same block. A wallet could learn that only from a node that gains by understating it, or by downloading base blocks.
So it shares them only among its own rows. On a busy and congested network it therefore pays more than its share, and `--fee` lets it offer less.
Operators still front at any fee that covers the Payout, because released wallets offer no more.

## The flood with every operator challenging

`challenge-flood --operators-challenge` had run out of 64 GiB with 40 operators. We expected memory that grows with the number of games. With 8 operators and 8 games, we sampled each process every 2 s:

| One honest operator, MiB | Before | After |
|---|---|---|
| Guard's anonymous memory, at its peak | 180 | 205 |
| Replica's | 153 | 125 |
| Guard's base chain, on disk | 252 | 200 |
| Replica's base chain | 252 | 90 |
| Whole data directory | 588 | 387 |

The guess was wrong. The cheater, which plays all 8 games, needs only 60 MiB more than a challenger. What grows is the data directory, and that run most likely had it on tmpfs.
A node stored each Assert's witnesses four times: in the block's record and in a row of its own, in the guard and again in the replica. That is 28 MiB a game on each node, or 44 GiB for 39 games on 41 nodes.

Now a large block's record has no witnesses, and the replica, which reads none, drops them after checking the block. One copy remains, or 11 GiB by the same calculation. The run with 40 operators was not repeated.

The first version made the replica's scrub fail, and download the chain again and again. We had assumed that the library accepts a block with no witnesses at all, but it does not if the coinbase commits to them.
The scenario passed, and only the 224 CPU seconds of one replica showed it.

The table's second column is from that version. With the fix, on a later commit and at a load of 600 to 950, the directory had 382 MiB and a replica 191. That run defeated every claim, but **failed** the scenario,
with a margin of 16 blocks of 200 ms. The two earlier runs had 22.

## The surge

`bridge-surge --operators 4 --accounts 10000 --scale 0.1 --slowdown 2` credited 833 deposits within 7 blocks, and fronted 4,167 withdrawals within 10. It used 3.2% of the base slots:

| Deposits | Connector posts | Payouts | Checkpoints | Releases | Tree nodes | Fee children and others |
|---|---|---|---|---|---|---|
| 833 | 409 | 257 | 254 | 262 | 12 | 263 |

## With 40 operators

In era 1, `challenge-flood --accounts 200000 --transfer-rate 300 --operators-challenge` ran out of 64 GiB at stage 3, with a margin of 17 blocks by then. With 16 operators it passed, with a margin of 23.
In era 3, with each witness stored once, [it passes with 40](results-of-a92db785.md#era-3). That run had its data in memory, and shared the machine with a build and the test suite.
