# Two devices reported one payment as their own

**Found by** a model that did not write the code, on real processes.

**How it showed.** Two equal `send-base` commands made one payment, and both succeeded. Two devices that sent one keyed file each
reported every row in `paid_count`, and a repeated file had no `is_repeat`.

**Cause.** Both devices signed the same bytes, and results counted the plan.

**Fix.** A base payment has a random input sequence, and a keyed transfer a hedged signature. Results count this process's receipts.

**Cost.** The losing `send-base` fails once the other is final. A keyed transfer that a killed process had submitted is reported
as a repeat.

**Tests.** `equal_base_payments_have_distinct_txids`, and `check_concurrent_reports` in
`each_payroll_row_is_paid_once_whatever_options_and_devices_finish_it`.
