# Pauses at a change of committee, after a partition, and across long distances

The figures are from the simulation of [leader-exclusions.md](leader-exclusions.md), in virtual time.

## A change of committee

Operators enter an epoch up to a round trip apart, and dropped its messages until then. So the first leader slept for 300 ms. Under load that nearly used up its deadline, and its term often failed.

An operator now opens the next epoch's channels in advance, and keeps up to 512 KiB for each peer and channel. The library's queue alone would do that too, but it is bounded only in messages, so a faulty peer could park
gigabytes in it. An operator that was offline in the old epoch, or is new, counts as offline until its first heartbeat, because a new epoch starts without exclusions.

| Eight operators, one dead and one leaving | The slowest receipt, in ms, for three seeds |
|---|---|
| With the sleep | 583, 1,782, 1,408 |
| Without | 419, 739, 446 |

A usual receipt takes up to about 400 ms there.

## A region that returns

TCP's retransmissions back off, so a connection that survives a partition can stay silent for as long again. The library's sockets have one timeout for a whole message, which was 10 s. Lowering it would cut slow links that carry
large blocks, and at 10 s it already cut those under 7 Mbit/s. A shorter timeout on silence would also fire whenever a busy process stalls.

So the replica has its own sockets. The kernel ends a connection whose data is not acknowledged for 3 s, which a stalled process does not cause until its buffers are full. The 10 s now limit only the time without progress. A dial gives up
after 1.5 s, so a request leaves at least once a second. A stalled node repeats its vote to nullify every 400 ms.

With three of seven operators cut off for 12 s, the waiting transfers had their receipts 1.2 to 2.4 s after the return, in 14 seeds. The simulation models those timeouts, and has no real TCP. No partition of real machines was timed.

## Distant peers

A new HTTPS connection takes three round trips, and three limits were 1 s.

| Limit | Result | Now |
|---|---|---|
| A vote report | A restarted operator needed 72 s at round trips of 360 ms, and never voted at 520 | It doubles after each round without a quorum, which is logged |
| A connection | None completed above 500 ms | 2 s, and 3 s for the first read |
| A watcher's turn with one operator | It cancelled the upload, so a large batch started again at each operator | An upload goes on after the turn, for up to 10 s |

Requests for a missing block now back off to 1.3 s, because each answer is the whole block. `a_watcher_forwards_to_distant_operators_and_a_restarted_one_votes_again` delays reports by 1.3 s,
and fails without the doubling. `a_watcher_completes_uploads_that_outlast_their_turn` fails without the change to uploads.
