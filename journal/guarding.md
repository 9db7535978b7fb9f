# Guarding a claimant

Audits of `fd3505e` left the game intact, and took vaults through the code around it. The scenarios
could not see a wrong Select either: their liar lied again after one, and lost anyway. It now asserts
the truth from a true call on, and wins.

## One Challenge for each root

A watcher stored a plan, and repeated it after a restart. The claimant answered with other labels,
which gave the same root a second Challenge, and the watcher overwrote the first.

| Option | Result |
|---|---|
| Keep the first record | Not enough. After a restored backup, the second answer can arrive before a peer returns the first. |
| Store no plan | A crash after the confirmation wastes one of the 2 or 4 channels that a claimant grants. |
| Store the plan with its acceptance, before the confirmation | Chosen. A restart wastes only unanswered roots, and one base transaction replaces them all. |

## Which Claims to reject

21,000 free Claims on empty indexes once filled the broadcaster. Rejecting whatever has a prefetched
signature would bound that, but each skipped index would still cost a fee. So a Reject needs a vault:
from the node's own graphs, from the settled ledger, or from the head as a hint. A failed read counts
as a vault. Claims with no vault are reviewed until any certificate has expired or settled.

## Turns

All 39 operators sending 800 conflicting Rejects would bid against one another, and each would pay
for its own tree nodes. Fixed turns of 30 blocks would start the last one 1,200 blocks after the
Forfeit, past `reject_window`. Turns therefore divide half of the slack that the backlog leaves.

## Spares

A seed can be lent once, and a guilty claimant opens no more channels. So no lending rule can stop
accomplices from taking every spare. Lending one at a time only makes them race for each, and a
lottery only makes them post bonds that are refunded. What remains is the price: three spares, and a
bond that is lost unless the borrower wins and the Claim is rejected.

Requiring all three before any vault would quadruple the setups before a network's first deposit, and
would stop deposits for good once a watcher's lost spares had filled the limit. So only a claimant's
lasting refusal excludes it.

## Background setups

40 members need 1,640 channels at about 1 s of CPU each. One queue with a pause after each setup
would let 13 stalling claimants hold it for 13 minutes a round. Each setup has its own start time instead.
