# Holding certificates back

## Problem

Simplex has every operator broadcast each vote and each certificate. With 40 operators a block is
4 messages to each of 39 peers. The two certificates are half of those messages and, at 1,777 bytes
each, nearly all of their bytes. They are almost always redundant: votes go to everyone, so each
operator assembles the certificate at about the same moment. Where operators share processors, this
traffic competes with execution.

## Options

1. Send no certificates. Faulty operators could then send their votes to only some peers, and leave the
   others behind until they request the certificate. Not built.
2. Send votes to the leader, which broadcasts the certificate. That is linear in the number of operators,
   but adds a hop to each of the two rounds: up to 200 ms across regions. Not built.
3. BLS certificates of 96 bytes. The formats that settlement verifies are fixed by the dispute image, and the
   number of messages would stay. Not built.
4. Hold each certificate for 150 ms, and drop it if a later finalization makes it useless. Send each
   finalization to two random peers at once, and each nullification to all. Chosen: it wraps the engine's
   sender, and the engine is unchanged.

## Measured

40 operators on four 8-core machines, 3,000 transfers a second for 20 s, one development run each shortly after
`b264107`. The percentiles leave out the first 5 s.

| Certificates | Processor use | p50 ms | p99 ms |
|---|---|---|---|
| Broadcast at once | 72% | 89 | 206 |
| Held | 57% | 78 | 135 |

A third run, with held certificates and an unrelated change, used 66% and had a p99 of 174 ms. So the noise
between runs is over half of this difference.

## What it costs

An operator that misses a vote waits 150 ms longer. With all 40 up that takes 14 missing votes. With exactly
27 up it takes one: a trace showed a leader learn of its own notarization 150 ms after its neighbours.

## What failed

A certificate went out once. If a partition dropped it, only the engine's retry repeated it, and that slows
down with the timeouts. The relay now repeats its last certificate each second while no new one forms.
