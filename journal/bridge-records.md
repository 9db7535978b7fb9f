# Bridge records that follow the live vaults

## The problem

A vault cost an operator 32 kB for ever, and a watcher 79 kB, in files that each start lists. A new channel fetched a Reject signature for every index from 0, which takes 73 minutes after a year,
and peers' backups held the lowest 16,384 pages, which were the ones that no vault needed. An upgrade sweeps at most 516,096 vaults, and nothing kept the count below that.

## Graphs

A graph goes once the final base chain has spent each vault of its batch, or conflicted its deposit. Expiry is no reason: a certified deposit can confirm at any time.

| Also needed | Otherwise |
|---|---|
| The spend and the certificate are older than `certificate_lifetime`, and the settled ledger lists no such vault as live | Anyone could register the conflicted vault after its graph was gone. The watcher would miss a graph, and stop signing. |
| A conflicted sweep stays, and so does a conflicted deposit of an earlier era | A later upgrade could not prove that an unconfirmed sweep can never confirm. |

We first meant to store the index ranges of deleted graphs, to tell them from lost ones. A node with an empty disk has no such list, and replays through ledgers in which those vaults are live.
So recovery asks the base chain whether the vault is spent, and needs no list. The highest reservation already keeps an index from being signed twice.

## Reject signatures

A page has 256 indexes, and nearly every page has some that no vault ever used. No base transaction proves that, so the rule for graphs would delete no page. A page is kept while it has a live vault,
a stored graph, or is recent. The graphs cover what a signer has certified and nobody has registered. For a standing watcher, which has none, a page is recent until a vault of a later page has been funded for as long as a registration can take to settle.
A page that gains a vault is fetched again. That depends on the claimant, so a standing watcher deletes no page that it has stored: operators could register a certified vault late and then refuse its page
(found in review). It only skips dead pages when it fetches, and its pages go with their channels.

## Merging

A rollover alone merges nothing, because the redeemer takes the largest vault that it can afford, which is the one that it has just deposited. Above half the limit, it therefore takes its share of the smallest first.

- The shares are by index, since forty operators would otherwise name the same vaults, and all but one Redeem would fail.
- An operator holds 256 assignments at most, which is one Release. Without that bound, the repayment of its fronted coins would wait behind thousands of signatures.
- It is automatic, because an era renews itself each year with nobody's command.

The test lowers the threshold to 200 vaults. Two runs with temporary changes went further, once each.

| Run | Result |
|---|---|
| In one process, with the real rules, selection and plan: 520,009 vaults and 4 operators | The plan was refused with 8,255 sweeps. After 4 rounds, 515,929 vaults gave 8,190 sweeps and a plan of 74.8 MB, whose limit is 83.9. It was stopped there, and no sweep was signed. |
| On processes, with a limit of 8 sweeps and a threshold of 252 vaults: 700 real deposits and 4 operators | `tovana upgrade` was refused with 12 sweeps. The operators merged 704 vaults within 110 blocks, and the repeated command renewed the era. An audit followed. |

A node also read a request of 75 MB on the plan's route. The full count on processes needs 520,000 presigned deposits, and was not run.
