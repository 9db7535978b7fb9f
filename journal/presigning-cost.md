# What presigning computes, and what it skips

## Problem

A vault with 41 signers has 41 Repay transactions, and each needs a partial signature from all 41:
1,681 nonces and partial signatures. The goal is 5,000 vaults in 120 s with all signers on one
32-core machine, which allows 0.77 core-seconds a vault. Anything that every signer does for every
other signer's message would not fit.

## The count

Costs are the design's figures for one idle core, so this table is arithmetic, not measurement.

| Work a vault | Count | Time | Done? |
|---|---|---|---|
| Nonce and partial signature | 1,681 | 168 ms | yes |
| Nonce aggregation, by the coordinator | 41 | 14 ms | yes |
| Nonce aggregation, by every signer | 1,681 | 574 ms | No. BIP 327 does not need a trusted aggregator. |
| Verifying every partial signature | 1,681 | 97 ms | Only where an aggregate signature is invalid |
| Every signer verifies every Repay signature | 1,681 | 59 ms | No. Each verifies its own, and the coordinator all: 82, or 3 ms. |
| Every signer verifies every Reject | 1,640 | 57 ms | No. The channel's watcher and the coordinator do: 80, or 3 ms. Standing watchers' channels do need it. |
| Every node verifies 41 certificate signatures | 1,681 | 76 ms | Once a batch. The ledger remembers the statement. |

Verifying only one's own signatures had a catch: a coordinator could give each signer a different
copy, valid only in that signer's part, and recovery from peers would then fail. The certificate
therefore commits to the digest of the graph.

Two memos remove costs that do not show in a full batch, but dominate a single deposit: the txids of
claim tree nodes (130 kB of hashing each), and the last key aggregation.

## Measured

On a machine with a load average near 50, 640 vaults took 260 s of CPU in one process: 0.41 s a
vault, against the 0.19 s above. In `perf`, over 90% of the time is in libsecp256k1, and the sighashes
are under 1%. The guess was that other work on the cores explained the gap. It was mostly wrong: an idle
32-core machine takes 0.36 s. So 5,000 vaults cannot take less than 57 s there with this code.

The `secp256k1` crate blinds its context again after each nonce and each partial signature. That is
two of the four generator multiplications, which with their hashing are over half of the profile.
Calling the C functions directly should save about a quarter. It was not built: it needs `unsafe`
around secret nonces, and gives up a side-channel defence.

## Batch size

The first coordinator doubled its batch after every success, up to 64. With 40 coordinators on about
9 cores, rounds took tens of seconds. The timeout for a straggler is a multiple of the round's time,
so each stalled signer then cost as much, and wasted a full batch. That run was stopped at about
2,000 vault indexes after 140 s.

The limit now halves when a batch takes over 2 s, and is 4 when an operator returns from an
exclusion. The next full run completed, but it had about twice the cores, so the gain of this change
alone is not known.

## A hole in "constant rounds"

The signer's checks ran before the partial signatures, as the design says, but the Reject signatures
reach the disk only in the last round. A review found the gap: a coordinator could hold the last
round back, file a Claim, let it age past `claim_timeout` while the watcher had no Reject, and then
finish. The last round now checks the leaves again.

## Two ways in which load fed itself

Both showed when 40 operators first ran a burst on 8 cores.

**Wallets repeated large deposits.** A wallet asked a second coordinator after 3 s, then two more, and so on.
A deposit of 64 vaults takes 26 core-seconds, so 13 of them became hundreds of batches, every round
reached its timeout, and none was certified in 120 s. A delay of 25 ms for each vault in flight collapsed
in the same way. With 250 ms, and 16 vaults a core in flight, 5,000 vaults passed with no failed round.
Admission control at the watcher was considered and not built: on separate machines the same burst takes
seconds, and 13 faulty coordinators could hold all of its permits.

**Coordinators gave up on busy signers.** A signer's backlog can be full while most others are empty, so the
majority's time said little about it. A burst of 1,200 deposits had 279 `silent` faults with no faulty
operator, each of which wasted a round and left a correct claimant out of the vault. The timeout is now 4 s
in place of 1 s whenever the batch has several deposits or more are queued. A lone deposit keeps 1 s.

| 40 operators on 8 cores, one run each | Time a deposit | Signers a vault |
|---|---|---|
| 1 s, 1,000 deposits | 105 ms | 40.5 |
| 1 s, 1,200 deposits | over 100 ms: requests timed out at 120 s | |
| 4 s, 1,200 deposits | 73 ms | 41.0 |

Before that change, libsecp256k1's MuSig2 was 55% of all CPU time in a burst, and Ed25519 7%.

## On an idle machine

Both commits ran alternately on 32 idle cores, three times each, with 40 operator processes.

| | 406ba18 | 03d1e57 |
|---|---|---|
| 5,000 deposits (goal: 120 s) | 133.8, 122.1, 124.0 s | 83.9, 74.0, 85.7 s |
| Signers a vault | 40.9, 41.0, 40.9 | 41.0 in each |
| User CPU time of the whole benchmark | 2,901 to 3,129 s | 2,357 to 2,665 s |
| System CPU time of the whole benchmark | 569 to 659 s | 176 to 216 s |
| One deposit, median | 92 to 96 ms | 81 to 82 ms |
| The protocol alone, 257 vaults, CPU time | 97 to 99 s | 93 to 94 s |

The earlier commit missed the goal in every run, although its CPU time in the protocol alone had predicted
about half of the limit. That cost hardly changed, so the gain is in the node. The longer straggler
timeout is one of many changes between the two commits, and their separate gains were not measured.
The median is now 1.5 times the 57 s of the protocol alone.

## 50,000 deposits

The first attempt, at 254b549, ran all 41 nodes on one machine with 8 cores, 32 GiB and 24 GB of free disk. It took
73.5 ms a deposit for 500, and 74.2 ms for 5,000. It was stopped about 12,500 deposits into the burst of 50,000,
because the disk would have been full at about 18,000: each deposit wrote 1 MB, summed over the nodes.

The estimate had used the 5.5 kB of a vault in a full batch, but `graphs.redb` grows by 16 kB a vault. The likely cause,
which was not checked: a saturated coordinator stays at batches of 4, whose graph has about 35 kB, and redb
rounds a large value up to a power of two, here 64 KiB. Storing a graph in several values might halve the file.
That was not built, because it changes a stored format for about 40 MB a day at 5,000 deposits.

The benchmark then got `--network`, and the second attempt ran 355e642 on three such machines. It took 127.6 s
for 5,000 and 1,427.6 s for 50,000, with 3 `silent` faults in all. Each 5,000 of the large burst:

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Seconds | 136 | 142 | 138 | 139 | 146 | 138 | 147 | 157 | 154 | 131 |
| CPU time a deposit, all machines, in ms | 554 | 592 | 578 | 582 | 611 | 603 | 631 | 669 | 646 | 571 |

The last column includes the drain of the open requests, so it is low. Without it the cost rises by 15 to 20% from
the first column to the highest ones. One run on shared hosts cannot tell growth with the vault count from
other tenants' load, and no profile was taken. With 4 operators, where signing hides less of the other costs, 50,000
deposits showed no trend: 10.6 s for the first 5,000 and 4.4 to 8.9 s for each later one, on a machine whose other
load was falling.
