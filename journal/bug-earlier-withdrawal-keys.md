# An earlier release's withdrawals were paid again, or after `cancel`

**Found by** a model that did not write the code, on real processes.

**How it showed.** A file that `2ed60bf` had paid under a key was paid again under that key. `cancel` with the key of an unfinished file of `2ed60bf`, or of a later version of a file of `c4f46e39`, reported
the end, and `resume` then paid it. A single withdrawal of `2ed60bf` counted as another payment under its own key.

**Cause.** Those rows have other keys or locks than this release derives. Both releases stored only digests, so the import gave them an identifier of their own.

**Fix.** Each form of a single withdrawal recognizes the other's record. A new withdrawal reads the key that `2ed60bf` derived for each row, and a row takes that key if the ledger or an imported record has it. `cancel` and `lookup` find the imported records whose rows
derive from the name, and `cancel` ends those first. On a device without them, it searches the last 4,000 operations for rows that `2ed60bf` has paid, and then does not report `failed`.

**What stays.** A device without the old directory cannot end its unexecuted rows. Their keys depend on destinations that it does not know, and they take no lock that it could mark.

**Cost.** One proof for each row of a new named withdrawal, 16 at a time. Up to 8 pages of history for the cancellation of an unknown name.

**Tests.** `single_withdrawal_is_paid_for_both_releases_whichever_makes_it`, `file_of_an_earlier_release_is_paid_once_in_any_order`, `cancellation_ends_the_imported_rows_of_its_key_for_every_backup`, `cancellation_lists_the_rows_that_an_earlier_release_has_paid`.
`cancellation_on_another_device_ends_the_rows_of_an_earlier_release` is expected to fail.
