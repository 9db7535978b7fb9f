# How faults are injected on one machine

## Problem

The promises must be checked while nodes crash, lose disks, are cut off and lie. The nodes' code must
have no test branches, and the scenario must run without root.

## Choices

| Fault | Considered | Chosen, and why |
|---|---|---|
| Partition | Network namespaces; a hook in the p2p layer | A TCP proxy for each link. It needs no privileges, and also cuts peer HTTP and the base ledger. It delays bytes and never drops them. |
| Full disk | A small tmpfs mount | `RLIMIT_FSIZE` on the running process. It needs no mount, and can be lifted while the node runs, which is how the first bug below showed. |
| Equivocation | An interceptor that signs two blocks | Two unmodified processes under one key, each linked to half of the committee |

Byzantine operators first lied from their start. The devnet's bootstrap then hung, because it asks one
operator with no timeout. They now turn bad at a restart after the bootstrap.

## What the first runs found

1. **A node that was up and blind.** After 0.4 s of full disk, an operator reported itself synced and
   never saw another base block. The logging library panics when it cannot report a failed write, and
   that had ended the base follower's task. It showed in both of the first two runs, as a stalled
   chain once a second operator lost its disk. Failed log writes are now dropped, and a panic in the
   follower or the broadcaster aborts the process.
2. **A withdrawal locked by a reorg.** See [client-trust.md](client-trust.md).
3. **Deposits and withdrawals failed during a base ledger restart**, 8 of 41 in one run. No money had
   moved, but a fault should cost only time. The wallet now retries.

Later faults, on one machine and on many, are in [fault-check.md](fault-check.md).

## The short run lost its Byzantine operator, and got it back

`chaos-short` has 4 operators in the test suite. One Byzantine operator and one lost disk are one fault
more than consensus tolerates, and one such run stalled for 43 s, although it passed. Commit `d565987` therefore
used one Byzantine operator fewer than the tolerated number. At that size this is none, so no test in CI combined
faults with a liar. The review rejected the change as weaker than the test it replaced, and it was reverted. In 16
runs on two cores each, with the Byzantine operator, the longest gap in receipts was 16 s.

Six of those 16 failed all the same, at seeds that CI does not use, and none on a promise. The short run ends
right after its last fault. The scenario then read from a node that did not listen yet, or that was still catching
up or downloading the log behind its snapshot, and took the documented `unavailable` for an error. The full scenario
had hidden this, because it waits for its dispute. Every honest node must now catch up within 120 s of the last fault, and the
audit waits as long for each node's history.

## The schedule bounds the p99

A p99 under 3 s was a goal for the full size, and CPU time alone cannot reach it. The load lasts 180 s, so 1% of it is 1.8 s. Each round kills every operator for 0.4 to 6 s, and four other faults of that length each stop over a third of the operators about half of the time.
With two rounds inside the load, those outages delay more than 1% of the transfers by 3 s on nine seeds in ten, even if every node recovers at once. That is computed from the schedule, and not measured.

CPU time is still the larger cause. One run of `chaos --accounts 200000 --seed 38116` at `41dcdfa5` used 28 of 32 cores of an EPYC without AVX-512, at 2 to 4 blocks a second, and its median was 10 to 29 s in each period of 39 s.
The scenario's own process also logged "accept error: Too many open files", which was not investigated. The run was stopped after 195 s, so the checker did not judge it.
One later run with five nodes showed no leak in that process: it held at most 410 files, and about as many at the end of the faults as at their start.
It has a proxy for each ordered pair of nodes, with two listeners, and two sockets for each connection. About 12 files for each pair make 20,000 with 41 nodes, the limit that a later run reached. That is an extrapolation.
