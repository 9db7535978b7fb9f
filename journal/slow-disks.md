# Receipts on slow disks

## Problem

With syncs of 1 s on every operator, an audit measured a median receipt of over 20 s. Every term timed
out before its three syncs were done. The backoff needed 6 failed terms for each doubling, and halved
every 5 s whatever happened.

## Options

A preloaded library slept 1 s in each `fsync` and `fdatasync`, from the moment the load began. The load was
20 transfers a second for 30 or 40 s, on a debug build and a busy 32-core machine. Each figure is one run,
and each row adds to the ones above it, but for the one that was dropped.

| Change | Median, 4 operators | 7 operators |
|---|---|---|
| Timeouts follow the node's own syncs, and halve only after a term that allows it. The log syncs less often. | 6.5 s | |
| After a sync of over 100 ms, the journal pauses for a sixteenth of it | 4.7 s | 4.7 s |
| Dropped: the block interval is half a sync | 4.9 s | 4.9 s |
| A finalization waits only for the own vote in it | 4.2 s | 4.1 s |

The first row ran as separate processes, and the others in one process.

- **The pause.** A busy journal starts its next sync at once. The votes that answer the ones just sent arrive
  a few milliseconds later, and so waited for two syncs.
- **The longer interval** was meant to keep a leader from using up its term in one sync. It cost more in waiting for
  a block than it saved at the change of leader.
- **Finalizations** queued behind later votes, because the journal releases everything in order.

The floor is 3 s. Overlapping syncs could approach it, and were not built: they make the order of errors
and releases harder to reason about, for a case that should be rare.
