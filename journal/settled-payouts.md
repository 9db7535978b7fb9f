# Paying and redeeming from the settled ledger

## Problem

`fd3505e` paid, proved and redeemed from whichever ledger had imported more, which is nearly always the quorum's.
A fork on which the watcher was slashed stopped its forced exits. Each service also scanned every pending
withdrawal or free vault whenever that ledger changed.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| May a watcher redeem on its replica's word? | Always; within a window of nonces; never | Never. A quorum can fund the watcher on a fork, collect a signed Redeem for each nonce, and execute one ahead of each posted Redeem. The price is 720 more blocks in a cycle of 3,960, only while a quorum is up. |
| How does a posted Redeem survive a rival? | One vault a Redeem; alternatives for each nonce | Alternatives. With one vault each, the first failure leaves a nonce gap that voids the rest. In the test, a rival that sees each post and can buy 300 vaults stalls at most three. |
| How do indexes learn of changes? | Ledger events; a diff of trees; the ends of the ledger's lists | The lists. Nodes discard events, and tree keys are hashes. The ledger's total of free vaults is a checksum, and a mismatch rebuilds the index. With 200,000 vaults, a block costs 26 reads and 0.09 ms, against 400,000 reads and 830 ms for a scan. |
| Which vault first? | Oldest; largest that the balance covers | Largest. It is one range lookup, and needs the fewest Claims. Vaults of former members go first, which was the use of taking the oldest. |
| How are free requests shared? | A limit for each account; a price that rises as the budget drains | The price. Usage halves every 60 blocks, since forgetting it would let a flood raise the price at once. A coin's weight grows with its age, since moving it clears its usage. In the test, a flood with 100 times a user's balance never has that user refused. |
