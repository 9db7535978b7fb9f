# Where statement entries come from

**Problem.** History lists operations. Deposits, exits, refunds, fees and rewards are not operations, and nodes
discarded the ledger's events.

| Option | Result |
|---|---|
| Derive entries from events | Several rules emit none, and era 1's pinned digests cover its events |
| Collect them while consensus executes | Needs a hook in proposal, speculation and catch-up, and a replay for old directories anyway |
| Report each write of a balance, and replay the finalized log | Chosen. One mechanism, off the path of receipts. It executes each segment twice. |

A transfer stores 27 bytes before compression, and the index of operations finds it. The replay continues from the
head's tree, so it holds no second state once it has caught up.

A resumption or takeover replaces the state with settlement's. Rewriting entries would break cursors, so each
account whose balance differs gets an `adjustment`. State keys are hashes, so the accounts to compare are those that
the unsettled segments and their base blocks name. If that misses one, the client fails on its running balance.

1,000,000 entries exported in 40 s with 84 MB, in a debug build at a load average of 200 on 32 cores.

Not measured: what the second execution costs at peak load, and a replay across a resumption whose settled ledger
the guard can no longer rebuild. That replay would wait, and the node would serve no statements.
