# `resume` paid a payroll again after its key had expired

**Found by** a model that did not write the code, on real processes.

**How it showed.** A named payroll was killed while all its rows executed. 91 days of blocks later, `resume` paid every row again.

**Cause.** The wallet read "the key has no record" as "nothing is paid", although stored work has no time limit.

**Fix.** Stored work has the nonce at which it began. A payment under its key in the history since then counts as its row, with or
without a record. The same holds for a keyed transfer, and for a stored withdrawal.

**Cost.** A keyed payroll that an older wallet stored reads the account's whole history once.

**Test.** `check_expired_key` in `each_payroll_row_is_paid_once_whatever_options_and_devices_finish_it`.
