# Second audit of the rewritten guard

A model that wrote none of the code audited the promise of the [first audit](audit-p3-1.md), in 25 minutes. It asked
what each party can make a node do for free. Each finding has a process test that failed before its fix. The tests
show the free resource. None fills a disk or plays through to a lost game.

## Findings

| | What anyone could do | Before the fix | State |
|---|---|---|---|
| 1 | Fill every node's disk | The watcher stored an applicant's backup and labels | Fixed |
| 2 | Collect channels, and start all their games at once | The watcher offered an applicant a channel, and accepted its offer | Fixed for applicants, **not for turnover** |
| 3 | Occupy the threads on which moves and settlement run | 600 requests gave the watcher 567 threads; another had 51 | Fixed for the routes below |

### 1 and 2: an application counted as membership

In era 1, anyone can apply as an operator, leave the queue, and release the stake after 2,880 blocks. The address
stays a peer for good, and each peer could store 1 GiB of backups and 128 MiB of labels on every node. Nothing
removed them. A node with a full disk cannot settle, and so judges no Claim.

Only watchers now store labels, and any request removes all expired ones. The quota for backups follows the role,
and former owners share one. Concurrent requests can no longer pass a quota together.

Each applicant also got 2 channels against every claimant, and each cosigning watcher opened 4 against it. They
outlast the stake. A Challenge or a false Claim then starts a game, whose moves compete with those of a real one.
An operator now needs a seat to get a channel, and a seat or a live vault to be guarded against. That has two costs.
A newcomer is left out of vaults until the watcher's channel is open, which takes at least 7 blocks. And an operator
that has left replaces none of its channels.

Tests: `an_applicant_stores_nothing_and_an_operator_only_its_quota`, `former_owners_share_one_quota`,
`an_applicant_gets_no_channel_in_either_direction`.

### 3: a thread for each request

A stranger's request for 1,024 Reject signatures took one of the 512 blocking threads, with no limit. The routes
for Reject signatures, loans, backups and labels now each run one job for peers and one for strangers, in turn by sender.

Test: `a_flood_from_strangers_leaves_the_blocking_threads_to_moves`.

## What held, by reading only

- A void checkpoint's index is never reused, so no finished demand stands in for a new one.
- A root gets one Challenge, and a channel is deleted only after a final spend has ended it.
- A loan is stored before its seed leaves, and a lender never plays a spare.
- A record that was unreadable is indexed again once the scrubber can read it.
- The migration of channels removes a source only after its record is stored.
- A forged head cannot hide a settled member or vault, or end a lease's renewal.

Not examined: the prover's caches, the link's implementation, and the broadcaster beyond its classes and budget.

## What remains, by reading

- **Nothing bounds the number of simultaneous games.** 16 standing watchers can get their bonds back every 2,880
  blocks and keep 2 channels each against every claimant, which still signs their Rejects. A colluding quorum can
  rotate seats, also on a fork, and the watcher plays against each guilty claimant even if no vault names it.
  A fix needs a bond that lasts as long as its channel, and a Challenge only where a vault is exposed.
- Unused channels against former members are never closed. Each takes 3.7 MB in each copy.
- Each current watcher can still store 1 GiB on every node, so 16 standing watchers can store 16 GiB.
- The prefetcher follows the head's highest vault index, with no limit of its own.
- At a start, one peer can delay the opener and the exchange of backups for hours: it lists a retired channel
  many times, and lets each deletion time out.
- Strangers share one queue on each route, so a flood can delay a borrower.
