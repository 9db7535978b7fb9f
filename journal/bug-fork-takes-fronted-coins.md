# A quorum's fork takes what an operator fronts (open)

Found by a model, by reading.

- **Shows as:** a quorum certifies an accomplice's withdrawals on a fork, and an operator pays them. The log that settles has moved those funds, so nothing credits the operator.
- **No fix is possible while operators front.** Until a checkpoint is final, the operator sees the same messages as under an honest quorum. If it pays in one case, it pays in both.
  The settled ledger then has no debit to match, so a credit would come out of other users' vaults, and a quorum could pay itself that way.
- **What would lessen it:**

  | Change | Why it is no fix |
  |---|---|
  | Pay only once the withdrawal has settled | That takes at least 26 blocks after a checkpoint, and the promise is 10 minutes. |
  | Pay only once its checkpoint is final | That takes up to 16 blocks. |
  | Repay from the quorum's stakes | Only conflicting votes in one view slash anyone, and a fork needs none. The stakes of 27 operators are also worth less than three full vaults. |
  | A lower cap, or none left after the first loss | It bounds the loss. Each withdrawal above the cap then waits for settlement. |

- **Test:** `operator_is_credited_for_a_withdrawal_that_only_a_fork_holds`, expected to fail.
