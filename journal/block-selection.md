# Selecting base blocks from the mempool and standby together

## Problem

Standby was replayed through the replacement rules just before each block. One standby package could evict
a transaction and a second could evict the first, so a block with free slots held neither the transaction
nor a conflict. An audit kept a Reject out for 1,428 blocks that way. Each refused conflict also walked all
descendants of its target, and free transactions made one block take 39 s.

## Options

| Option | Outcome |
|---|---|
| BIP 125's absolute fee rule | Not built: it lets a claimant pin a Reject under cheap descendants. |
| A limit on descendants | Not built. Whoever can spend one output of a parent could use up its limit. Each entry caches the best rate of its packages instead, so a refused conflict visits no descendant, and a replacement only undoes earlier admissions. |
| One pool that allows conflicts, with greedy selection by rate | Chosen. 25,000 descendants, 25,000 conflicts, a replacement and a block take 0.65 s together (debug build). |
| At overflow, let the next block's packages win all later conflicts | Built and removed; see below. |

## What a bounded pool does not guarantee

Dropping the lowest rates first is not enough. Bids that conflict with each other cost one slot in all, so
they can outrank everything. So the next block's packages are never dropped.

An attacker can still replace a package, overflow the pool, and withdraw the replacement. Making the
replacement irrevocable at the overflow passed 200 seeds of the property test, but by analysis it is worse.
A conflict that pays 1 becomes irrevocable, the honest package is dropped because of it, and ordinary traffic
then pushes the conflict out of the block. That attack costs the same whatever the honest bid. Without the
mechanism, the highest rate in the pool always confirms, so the attacker pays more than the honest bid in
every block, and that bid doubles. The property test therefore stayed within the capacity.

## Spilling to disk

An [audit](audit-p3-1.md) showed that this gap is cheap to use.

| Option | Outcome |
|---|---|
| Independent packages first, the others in a secret random order | 10 of 24 packages confirmed. It remains the order in memory, which decides inclusion only if the spill file fails. |
| Commit to the block template at each eviction | Not built. A committed conflict that pays 1 excludes a later package that pays 100, which is evicted. Traffic that pays 2 then displaces the conflict. |
| The same, but a committed entry inherits the rate of what it excludes | Not built. 300 entries that pay 1 then take a block at any rate. |
| Write every entry to a temporary file before an eviction, and select the block from it | Chosen: 24 of 24. The same function selects from the same set as with unbounded memory. |

We found no rule that discards packages and keeps the guarantee, and no proof that none exists. The file moves
the bound from memory, which 10 MB of uploads fill, to 64 GiB of disk in one block interval.

Floods in process at the default capacity, each withdrawn by one transaction (debug build, one run each, 32
shared and overloaded cores). They measure cost only: the honest transaction confirmed in all three, but also
with the file disabled, where admission was no faster.

| Flood | Duration | Submissions | File | Block selection | Peak memory |
|---|---|---|---|---|---|
| Small children of one ancestor | 61 s | 522,823 | 130 MiB | 1.4 s | 278 MiB |
| Small children of 126 ancestors | 62 s | 33,353 | 13 MiB | 0.5 s | 150 MiB |
| Children of 399 kB | 10 s | 2,803 | 1,339 MiB | 0.1 s | 588 MiB |

Admission also omitted a parent that was in the mempool before it verified scripts without the lock. An eviction
in between left the child with a missing input. The whole unconfirmed package is now verified.

Tests: `inclusion_holds_at_any_mempool_capacity` (1,200 seeds at 0, 32 KiB and 2 MiB; fails at seed 6 without the
file), `evicted_package_confirms_after_its_conflict_is_withdrawn`,
`evicted_parent_that_is_submitted_again_confirms_with_both_children`,
`package_is_admitted_if_its_parent_is_evicted_during_verification`.
