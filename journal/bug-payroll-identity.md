# Payrolls paid twice, lost or blocked

**Found by** a model that did not write the code, on real processes.

**How it showed.** In era 2, `resume` paid a payroll that the user had corrected and paid, or that another device had finished.
`--name` with `--from-nonce` dropped the key, so a restored wallet paid again. A stored payroll was overwritten by one with other
references, or deleted by a `resume` with a low balance. An interrupted keyed transfer was unknown to `resume`. One unfunded payroll
stopped all later ones, and a forced exit stopped named payrolls on an upgraded network. In era 1, `resume` gave equal rows of two
payrolls one nonce. In both eras, an error advised a `--from-nonce` that paid a row again.

**Cause.** Keyed and unkeyed payrolls had separate identification paths, selected by the options. The keyed one trusted its key
alone, and checked neither other stored payrolls nor the history.

**Fix.** One path, `identify_payroll`. In era 2 every file has a key: the user's name, or a generated one. The history is searched
up to the nonce that is signed next, and the key's hash chain stops the rest of a batch once it loses a nonce. Generated keys have
a prefix, so a named payroll can tell another named one from an unnamed completion of itself. A payroll is stored after its balance
check, and is never deleted. Advice names a first nonce only if no row has an older match.

**Cost.** A resumed payroll reads the history since its start. An unnamed payroll makes no progress while another device uses every
nonce. A keyed transfer writes one more file.

**Tests.** `each_payroll_row_is_paid_once_whatever_options_and_devices_finish_it`,
`resume_gives_equal_rows_of_two_payrolls_their_own_nonces`, `every_schedule_pays_what_it_reports_and_no_row_twice`.
