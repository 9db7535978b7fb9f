# Simulating games, settlement and the pacemaker

## The problem

Only presigning and the ledger ran under random schedules. Every game test was a script that its
author had thought of, and nothing tested the rollback after forced progress above the pure crates.

## Choices

| Question | Options | Choice |
|---|---|---|
| What does the miner promise? | A fixed delay, or the deadline that each move states | The stated deadline. The fee policy relies on it, and no test had. Both faults in games came from this choice. |
| Which base ledger? | The real one, or a model without scripts | The model, with one game in 20 replayed on the real one. |
| Which stages? | A small table, or the real 42 | The real ones: a game takes 115 to 146 ms when 85% of the adversaries stop within 5 rounds. |
| A whole replica on the consensus library's deterministic runtime? | | No. Execution, storage, sync and the guard use Tokio, threads and HTTP directly. |
| How many schedules? | Fixed, or by core count | By core count, between two bounds. A failure on a large machine repeats on a small one from its seed. |

## Faults found

**Dismiss was due too late** (5 of the first 100 schedules). Its deadline was `game_timeout`. But a
Select stays valid until Dismiss confirms, so a challenger could wait while Dismiss bid low, select at
the last moment, and leave no time for the other stages. An innocent claimant lost. Dismiss now
leaves time for the longest rest of the game, as Assert already did.

**An early Disprove was due too late** (2 of 1,000). It counted from the block in which the Assert was
seen. A reorg of 5 blocks can put that Assert 4 blocks earlier, and a guilty claimant won.

Neither changed when a move is first sent, only when its fee becomes urgent.

**A correct leader could be suspended forever** (9 of the first 500). Nodes agree on a trial every 16
turns. One that had evicted the leader's entry recorded the next failure anew, and a new suspension
lasts at least one turn, so it could cover the common trial. With a third of the votes withheld, that
one node failed the trial, and the others did the same in their turn. A suspension now never passes
a common trial, and 20,000 schedules recover.

**A snapshot just before a resumption hung a joining operator.** This came from reading the rollback
for its test. The block after a peer's snapshot executes before the log has its gap, and a rollback
waits for the log. Such a snapshot is now refused. No test produces one.

**A follower hung at the end of forced progress.** It executed the last block of a response apart from
the others. If that block rolled back, it waited for its ancestors to reach the log, which only the
same call could do. The process test passed, because that block is rarely the last.
`a_watcher_rolls_back_at_the_last_block_of_a_response` times out without the fix.

Settlement passed at once. Its check of receipts is one block stricter than the documentation was: by
the rules, data that is posted in the last allowed block settles in the next, so the checkpoint must
come in fewer than `W/4` blocks.

Longer runs found nothing more: 6,000 schedules of each game, and 4,000 of settlement.

## What planted bugs showed

Of 31 planted bugs, 27 failed every test that was aimed at them.

| Bug | Missed by | Why | Now |
|---|---|---|---|
| A failed read counts as unspent | `failed_read` | Every later read failed too, so some error still came out. | One read fails. |
| A rejected claim ends the plan | `racing_watchers`, the only test | Both plans were made before any Reject confirmed. | A plan has spent claims before an open one. |
| The finalized height is one too high | `transaction_is_final_at_six_confirmations`, the only test run | It checked each transaction's flag, but not the height that games read. | It checks both. |
| A Select before its labels are stored | The simulation | To lose, it needs a crash and a replaced witness within 5 blocks. | A direct check at each Select. |

## Wrong guesses

- The first rollback test posted no checkpoint at all. The genesis deposits had then never settled, so
  the forced transfer failed on a closed ledger, and nothing was rolled back.
- The first pacemaker check allowed a third of the leaders to be suspended. The limit is under half.
