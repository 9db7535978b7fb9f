# Deposit permits, and the size of the Reject window

## Problem

In era 1 a certified deposit can be funded at any later time. A former operator can fund one after its watcher
has left, repay it in the same block, and keep the credit. A certificate that is valid only on a quorum's fork
leaves a funded vault uncredited. Unfunded vaults are free, and each needs Rejects for good.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the watcher's input goes | At the end of `terms.inputs` | A new field changes the stored graphs. The existing test of exposure already ends Rejects at another spend of any input. |
| Its key | The claim key, which the certificate commits to | With a key in the response, a coordinator could return a valid signature by a key of its own, and stall the deposit. |
| When to post a registration | Once funded and censored, or near expiry | Posting each one costs a slot for every 6 free requests. |
| What is stored | Issuances, and one record for each signed batch | Storing assignments adds a sync to each batch. A forgotten one is unsigned, so it is safe to assign again. |
| When vaults count toward the cap | At Certify | At Propose, an honest coordinator that retries during an outage would fill its own cap. |
| A small last vault | Refused; nodes round their own deposits up | Another split would change the txids that are derived from era 1's stored graphs. |
| An open ledger | Not needed to register | The settled ledger opens up to `availability_window` after the head. |

## The Reject window

Era 2's first inequality gave Rejects all 300 slots, with eight to a fee child. Its test repeated that assumption.
The test now measures the real fee machine for 70 blocks, with one tree node for each Reject.

| Case | Claims that end in a block | `claim_timeout` for 828,000 Claims |
|---|---|---|
| Assumed | 133 | 6,524 |
| Measured: Rejects get 270 slots | 119 | about 7,300 |
| Measured: the claimant also invalidates shared fee children | 64 | 13,685, chosen |

That is 9.5 days for a repayment with no Release. Two ways to shorten it were not built. One fee child for a
Reject and its node would give about 88 a block, and 9,900 blocks. A cap on the groups of 1,024 indexes that hold
live vaults would give about 7,000, but strangers could fill it with a few thousand small vaults, and so end deposits.

## Gaps

All of these are by reading.

- A request is priced in aged coins, not in money. A new user has no side balance, a base payment takes a block, and
  a presigned penalty can be double-spent. Strangers who use up every node's budget keep out deposits whose weight is
  under about 1% of their own coins. Era 1 refills 14 times as fast. The limit here is the ledger's quota for cancellations.
- The watcher needs base coins for the Rejects: 3.5 million slots in the worst case.
- A watcher that vanishes for good revokes nothing. One that loses its disk and its mirror forgets its permits.
  Deposits that they had signed in the last 180 blocks stay fundable, and keep locking stakes.
- A restart forgets the vaults of unsigned permits, so a faulty coordinator gets one more cap of vaults that need Rejects.
- A new watcher stops deposits from its registration until its seat has settled. A dead one does until its lapse has settled.
- A cancelled vault can be registered again until its certificate expires. It is then cancelled again.
