# `exit` skipped a withdrawal after a late `cancel`

**Found by** a model that did not write the code, on real processes.

**How it showed.** The ledger had debited a withdrawal, the operators stopped, and the user tried `cancel`. `exit` then failed with "balance 0".

**Cause.** `cancel` marked the record although no row could be cancelled, and `exit` skipped every marked record.

**Fix.** `cancel` marks only a record with a row that is due, and `exit` forces every record with a debited row.

**Cost.** None.

**Test.** `late_cancellation_leaves_a_debited_withdrawal_to_an_exit`.
