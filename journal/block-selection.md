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
every block, and that bid doubles. The property test therefore stays within the capacity.
