# A repeat during `resume` paid twice, and parallel deposits failed

**Found by** a model that did not write the code, on real processes.

**How it showed.** A killed `withdraw` or `send-base` was repeated while `resume` waited for confirmations, and both paid. Three
of four parallel deposits from one coin failed for lack of coins.

**Cause.** "Interrupted" meant that the record's lock was free, and `resume` held it. A deposit released the directory's lock before
its change existed.

**Fix.** The command that creates a record holds a second lock, which no later process takes. A single `send` has one too. A deposit
or base payment holds the directory's lock until its first broadcast.

**Cost.** Other commands of the directory wait for that broadcast, up to `--timeout`.

**Tests.** `check_repeat_during_resume` and `check_parallel_deposits` in
`each_base_payment_is_made_once_whatever_options_and_devices_finish_it`.
