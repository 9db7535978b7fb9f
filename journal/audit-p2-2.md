# Audit of P2 and P4 under era 2

A model that did not write the code read the schedule, metering, takeovers, evictions, slashing for double votes,
posted withdrawals and the client's verifier. Both promises were broken. Each test below failed before its fix,
except the two that are marked.

## Findings that needed new rules

| Promise | Fault | Fix | Test |
|---|---|---|---|
| P4 | No deadline applied during a resumption, which waits for a whole checkpoint. With full blocks and an overstated header, a quorum delayed an exit's import to 3,374 blocks. | An overdue operation restarts forced progress: 2,640 blocks. | `slow_resumption_does_not_delay_a_posted_operation` |
| P4 | An exit failed if a pending withdrawal had its nonce, and a quorum gets such signatures by reporting nonces as used. A second post has a second `inclusion_timeout`. A closed withdrawal's record was overwritten. | An exit without the account's next nonce gets a unique one. The wallet's fallback is gone. | `withdrawals_with_one_nonce_neither_block_nor_overwrite_each_other` |
| Payments | No nonce cancels a withdrawal, and a Payout overrode its deadline. So its recipient could execute it at any time after the wallet had reported it as expired, and be paid twice. | For a posted withdrawal, only a Payout up to the deadline counts. | `recipient_cannot_execute_an_expired_withdrawal_by_paying_itself` |
| P2 | After one exit, any number of logged copies succeeded with no fee, so unsettled data was free again. | One copy. | `exit_has_only_one_free_copy_in_the_log` |
| P2 | After a long outage, the first 21 operators to return evicted the others at the next boundary. With 13 liars among them, that committee can fork. | Silence counts from the last boundary of an outage. Posted heartbeats overlap. | `silence_counts_only_from_the_end_of_an_outage` |
| Stakes | Leavers' double votes counted against the smaller committee, so tolerated liars could slash an operator with a restored disk. | They count against all seats. | `faulty_operators_do_not_lower_the_threshold_by_leaving` |

## Findings in nodes and clients

| Promise | Fault | Fix | Test |
|---|---|---|---|
| P2, both eras | Operators measured their lag against their own view of the base chain. Cut off from it, they issued receipts for balances that forced exits may have taken. | The lag includes the blocks that they cannot have seen. | `operators_that_restart_without_the_base_ledger_issue_no_receipt` |
| P2, both eras | When a quorum vanishes, a user can checkpoint the last certificate, which no survivor has. No node committed its block. By reasoning, repeating that after each voiding keeps stored receipts unsettled, and prevents a takeover. | A stalled replica commits with the certificates in checkpoints. | `survivors_commit_a_block_whose_certificate_is_only_in_a_checkpoint`, and one for a watcher |
| P2, both eras | The verifier inserted committee changes at any height. 14 retired operators replaced known committees, and passed the registry's check with no watcher. | The changes are always one chain, and none enters below the newest height. | `retired_operators_cannot_*` |
| P2, era 1 | Clients accepted takeovers, so 14 operators could forge a receipt in place of 27. | Only clients of era 2 do. | `network_of_era_1_has_no_takeover` |
| P2 | An operator voted for a takeover after 24 blocks even if the checkpoint of its own log had not confirmed. | It does not vote while that checkpoint is admissible. | Found by reading. `unsettled_log_withholds_the_vote_unless_only_slashed_operators_certified_it` tests only the condition. |
| Capital | Because records were overwritten, era 2 did not count uncredited Payouts. So each fork could take the whole fronting cap. | They count, as in era 1. | Found by reading. `only_an_uncredited_offer_is_a_loss_and_it_counts_for_four_inclusion_timeouts` |

## Open

- A wallet extends the deadline of a withdrawal that it resumes late. A quorum can log the first version, so that the
  exit is a duplicate and the withdrawal expires. A ledger test showed the refund. If the duplicate extended the deadline,
  a fork could still expire the first version earlier. Accepting it after a refund would revive what the wallet reported as failed.
- A client of era 2 does not check that the base ledger admitted a takeover, so 14 operators can forge one.
- A stalled replica's scan repeats only when its head changes, and no process test covers a withheld last block.

## What held, by reading

- Stale, racing and same-block checkpoints cannot keep a longer one out, and the receipt margin covers their minimum cost.
- The costliest block takes half a height, so forced imports gain on the tip.
- A connector executes once for each sender, with any nonce, action or fee. A withdrawal's key depends on no earlier payment.
- Neither a takeover's header nor an abandoned epoch is admissible as a checkpoint, and takeover votes slash nobody.
