# Unfunded withdrawals, long polls and an absent quorum stalled the gateway

- **Found by** a model that did not write the code.
- **Symptom.** With 100 unfunded withdrawals open, every transfer was told that the balance was 0. Twenty long polls of
  large batches cut payouts by 15 times. Without a quorum a `PUT` took 35 s, where the manual says 10.
- **Cause.** Each retry of a withdrawal reserved its whole debit, funded or not. A poll parsed all rows every 100 ms on
  the only read connection. The timeout covered only the wait after the checks.
- **Fix.** A withdrawal reserves its debit only if the known balance covers it. A poll reads only the summary. One
  deadline covers the whole request, whose task goes on after the 503, so that a slow check still ends.
- **Tried.** Reserving nothing only for a withdrawal above the known balance changed nothing: a gateway that has sent no
  transfer knows no balance.
- **Cost.** A transfer beside a withdrawal with an unknown balance is refused by the ledger, and not at once.
- **Tests.** `unfunded_withdrawals_leave_the_balance_to_transfers`,
  `request_is_answered_before_its_reads_of_the_nodes_time_out`, `long_poll_of_a_batch_reads_no_rows_while_it_waits`.
