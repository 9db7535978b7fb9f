# Padded Claims

## The problem

A vault with an absent signer can only be claimed, and in era 2 a Claim locks its capital for 13,685 blocks (9.5 days). That timeout is long for one
reason. A false Claim takes one slot, and its Reject takes up to 6.4 with its tree nodes and fee children. So the Claims that fill the 2,760 blocks
before a Forfeit take 10,925 more blocks to reject.

## The design

In era 3 a Claim's timeout starts only after a chain of 8 transactions.

```text
leaf ─► Claim ─┬─ claim connector ──────────────────────────┬─► Reject (unchanged)
               └─ link ─► Padding 1 ─► … ─► Padding 7 ─┐    │
                                                       └────┴─► Repay (+ the vault), 4,320 blocks after Padding 7
```

| Part | Rule |
|---|---|
| Graph | The Claim, its verdict, Reject, the channels and Release do not change. Output 1 of the Claim is its link, so the Claim gets no fee child of its own. A Padding spends a link, and has an anchor and the next link, both under the claim key. Nobody presigns it. |
| Repay | It spends the vault, the claim connector with a final sequence, and the link of Padding 7 with the timelock. The signers presign the same 41 messages for each vault, and compute 7 more txids for each. |
| Timeout | 4/3 × (3 `challenge_window` + `game_timeout`), which is 4,320. It is also above `availability_window`. The stored `claim_timeout` stays that of era 2. |
| Ledger | A vault of the current era has the form of the active era. A vault of an earlier era may have either form, with any timelock, as it could have any timelock before. |
| Presigning | The form is that of the node's era. For a sweep it is that of the era in the plan that the signer has joined. |
| Deadline of a Reject | The earliest height at which any Repay of that index could be valid: 4,320 blocks after Padding 7, or, for an index of an earlier era whose vault is still exposed, 13,685 after the Claim. Otherwise there is none yet. |
| Order of Rejects | By deadline, and then longest chain first. A Claim with no deadline is rejected too. The watcher reads each chain again every 30 blocks, and submits the Reject again when the chain has grown. |
| Fees | Half of the Rejects' share is divided among all pending and forecast Rejects, in proportion to their confirmed chain lengths. |
| Claimant | It waits at most 120 blocks after its Redeem for a signer that has a lasting fault. |
| Broken chain | Only the claim key can spend a link. The claimant then spends its connector, and the ledger refunds it as it does after a Reject. |

## Why it holds

All 40 operators collude and fill every slot. The watcher is away for 480 blocks, replays for 480, plays for 1,800, and is away for 480 more. So its first
Reject comes at most 3,240 blocks after the claimant's first Claim, and 1,080 before the first deadline.

1. Chains that start and end in an interval complete at 37.5 a block at most. Rejects confirm at 42.4 or more, with a private fee child and two private tree nodes each.
2. While the watcher has Rejects to send, it takes 270 slots and ends at least 42 Claims in a block. The others add at most 30 transactions. So all pending chains
   together never have more than the 972,000 transactions of those 3,240 blocks.
3. Those are at most 139,000 chains of 7. If all complete at once, their Rejects take 3,275 blocks, and the timeout is 4,320. That is the factor 4/3.

## No table of index ranges

The first design stored each era's range of vault indexes with its form. It turned out that nobody needs the exact form of an old vault.

- A claimant claims only vaults of the current era, because the sweep of an older one refunds it.
- The ledger only has to recognize a Repay, and only all signers together can make one.
- A signer that restores a graph tries each era's form against the signatures.
- A challenger takes the earlier of the two possible deadlines. That is never late. It could be too early for many Claims, which would then delay real ones. So the
  deadline of era 2 applies only while the old vault is exposed, and the sweeps end that long before a Forfeit.

A table would also have to be written at a renewal's commit, which may come while the image of era 2 must still be true.

## What outbidding costs

An attacker wins a vault if it buys every block until one deadline. The watcher's best policy is an equal bid for each Reject, since the attacker can let the
expensive ones through. So the attack costs about (blocks of margin) × 300 × (the watcher's coins) / (pending Rejects).

**For an equal number of complete Claims, era 3 is therefore up to ten times cheaper to outbid, and no fee policy can change that.** The margin is 1,080 blocks in place of 10,445.
But the attacker chooses that number, and it can create vaults of its own. What limits it is slots, and its cheapest attack fills them all, to dilute the bids.
There the weights help. With `k` = (half of the coins) / (slots for each Reject):

| Era | The attacker fills every slot with Claims, and buys | Cost, computed |
|---|---|---|
| 2 | blocks 3,240 to 10,950, after which the backlog is too long | 1.22 `k` |
| 3 | blocks 3,240 to 4,320, at 8 times the bid | 2.30 `k` |
| 3 | 27,000 blocks at the bid for a bare Claim, and then 4,320 at 8 times that | 3.3 `k` |
