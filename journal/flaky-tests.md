# Process tests that failed once in many runs

## Problem

CI failed on a test that had always passed locally. With 130 process tests, a rate of 1 in 500 for each fails a quarter of all runs.

## Method

Rerunning a failed test on the development machine found nothing: it was too loaded to have CI's timing. Running every test in
rotation on some 30 idle machines gave 600 to 1,100 runs in a quarter of an hour. A suspect then ran alone, with debug logs.

| Test | Rate | Cause |
|---|---|---|
| `races_never_pay_twice…` | Once in CI; 3 of 3 with the guard paused | **Product.** The replica saw a connector's block before the guard did, and the guard dropped the offer. The withdrawal waited for the next turn. |
| `guard_that_lags_behind…`, `…from_its_mirror_alone` | 2 in 33; 6 in 180 | **Product.** A cancelled post stays in the mempool. A Payout or a Forfeit reused its coin at no higher rate, and lost a block. Coin selection now avoids or outbids such coins. |
| `replacing_every_operator…` | 4 in 10 | **Product**, from an audit's fix. A client ignored committee changes below its newest header. But a header after a change also verifies under the old committee, if its voters kept their indexes. The client then refused other receipts for good. |
| `a_watcher_waits_for_its_settlement…` | 5 in about 10 | Test. It mined 1,440 blocks before the erased watcher knew the vault, and none afterwards. |
| `a_watcher_that_cannot_recover…` | About 1 in 5 | Test. It deleted a channel that an operator had just accepted. That such a loss is permanent is an [open fault](../docs/known-issues.md). |
| `resumed_devnet_upgrades…` | 2 in 7 | Test. It restarted the base ledger before a faucet coin had confirmed. |
| `records_without_a_good_copy…` | 2 in 391 | Test, by reading. It mined past the Challenge of a second channel. |
| `a_signer_with_only_its_seed…` | Once | Test. It mined 6 blocks, sometimes before the erased watcher had posted its new permits, and none afterwards. |

The first two faults cost only blocks, so no scenario with a running clock noticed them. A test that stops the clock does.

## A test that needs idle cores

`a_flood_from_strangers…` timed out in four runs on 32 cores with a load average above 200. By reading, each of its requests looked up
2,048 absent records, and each read of the mirror starts a thread and waits for it. Its 100 answers thus needed 204,800 thread starts in a row,
so a scheduling delay of 1 ms exceeded its 180 s. A peer's request now reads the mirror only for a record that the primary copy has, or while
either copy is known to be incomplete. A page that the primary copy lost unnoticed is thus served again only after the scrubber's pass.

## Failures on an overloaded machine

| Test | Cause |
|---|---|
| `a_watcher_restored_from_before_a_setup…` | Test. It stopped all peers until the restored watcher had opened a second channel, which now needs their log. They now withhold only the backups. |
| `replica_ends_with_its_guard…`, once | Test, by reading. Linux had 32,768 process identifiers, and threads used them up within a minute. The check that the old replica had exited also accepted a thread with its identifier. |
| `cancel_during_a_replay…`, once | Test. It read the era through a route that needs the replica, which had not started yet. |
| `exits_beyond_the_capital…`, twice; `data_withholding_passes`, once | Not established. Each missed a deadline in blocks at a load average of about 1,000. In the one log that was kept, the watcher missed up to 9 blocks at a time. |

## Tests that had become weaker

A model that did not write the code found both by reading.

- In `a_watcher_restored_from_before_a_setup…`, the second channel stays pending until peers store it, and so races the first one's recovery.
  The test now asserts that their identifiers differ, and no longer counts a page's backup as a channel's.
- `records_without_a_good_copy…` restarted the watcher for its permit records before the game, which hid an incomplete repair.
  That step is now `corrupt_permit_records_are_reported_until_they_are_deleted`.

## A rollover that never ended

CI failed once on `operator_takes_everything_out…`, after a wait of 180 s. The test mines in lockstep, and the kept output had neither its error
nor the watcher's log. The base height of 11,653 showed which wait it was: only one mines 10 blocks a poll at that point.

38 runs on a loaded machine passed. My wrong guesses, each refuted by reading: a cached priority that outlived the leaver's seat, a deposit that
reserved the watcher's last coin, a fee estimate that the node's own bids had raised, and a signer that counted as unavailable.

| Fault | Cause | Evidence |
|---|---|---|
| The leaver's stake stayed locked for good. **Product.** | A watcher's deposit stays in its head or settled balance for over 200 blocks, and a vault's turn comes every 150. The rollover counted that balance toward the one vault of twice the usual size, and deposited half. The redeemer spent each half on a new, small vault. | It depends on the height at which the rollover starts, which load hardly changes. With that height shifted by 30 to 120 blocks, 2 of 8 runs failed, each with 17 equal deposits in a row. After the fix, none of 8 did, apart from the next fault. |
| `send-base --all` refused its own amount. **Product.** | The node queued a checkpoint between the quote and the signature, which took 9 from its spare coins. | Once in those later runs. `--all` now leaves a margin. |

Repeating a lockstep test varies little. Shifting its phase against the periods of the protocol found in 8 runs what 38 repeats had not.
A failed test now prints its error after the logs, and the devnet stops its base ledger last, whose connection errors had filled every log's tail.

## Two faults among four operators

The test of all eras kills its cheater, and later erases another operator's disk. An erased operator [counts as a fault](double-vote-guard.md) until a later view is final, and four operators tolerate one.
So it passed only if no peer held an open vote of that operator, which then resumed from an empty journal.

| Option | Verdict |
|---|---|
| Restart the cheater first | Done first. A review refused it, because it removes a fault. |
| Let the operator adopt the votes that peers show it | It would then vote although it has proof of a lost journal, which may have held other votes. |
| **Seven operators** | Both faults stay, and the other five are exactly a quorum. |

## A watcher that replayed too slowly

`exits_beyond_the_capital…_in_era_1` failed now and then under load, and was put down to starvation without proof. It restarts the
watcher, and mines a block every 10 ms as soon as a deposit is broadcast. The last exit is paid after about 2,515 blocks, of a limit of 2,880.

My wrong guess was a race that cost a second `inclusion_timeout`, because one old failure was 488 blocks above the usual delay.
A failing run's chain refuted it. The lease renewals, which follow the tip, were all on time. Only the posts that follow settlement were late: the
first Claim by 660 blocks, and the Payout after the first Repay by none.

In another loaded run, I sampled the restarted watcher's height and its threads' `schedstat`. It replayed from height 0, at 50 to 250 heights a
second, against 100 from the miner. Each thread of its settlement pool had 0.2 s of CPU time, and had waited 40 s in the run queue. So the work was
small, and the cost was in the scheduler. Each height passed between threads several times, and idle `rayon` workers spin in `sched_yield`, where
a new job cannot wake them. That is a fault of the product, which any replay on a busy machine has. A backlog now settles on one thread.

I then ran the test three times on a build without that change and on a later one, side by side, at load averages of 490, 910 and 1,100.
The old build paid after 2,634 and 2,543 blocks, and failed the third run by thousands. The new one paid after 2,563, 2,566 and 2,656.
The builds differ in other changes too.

In a run in which eight devnets and six simulations had 1.4 cores together, five scenarios and a test of damaged files missed their deadlines or timeouts.
All six passed in that run of CI, with about 1.3 cores for each devnet.
