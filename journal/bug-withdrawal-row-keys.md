# Rows of a withdrawal file paid twice

**Found by** models that did not write the code, on real processes.

**How it showed.** `withdraw --file --from-nonce` paid once on each device, and paid rows again that had become forced exits.
Removing a row from a keyed file paid another row twice. One key paid a changed destination, and paid both `withdraw AMOUNT` and a
file of that row. A large withdrawal that was open across the upgrade was paid again in parts. A keyed repeat exited 0 before
the payment, and the SDK reported a low balance for a key that another host had just used.

**Cause.** `--from-nonce` removed the keys, although a withdrawal of era 2 outlives its nonce. A row's key depended on its rank.
The history search skipped nonces that exits had used. Split requests were compared with unsplit withdrawals.

**Fix.** `--from-nonce N` gives the key. `withdrawal_keys.rs`, which Python shares, matches rows to the records of their
destination's keys by their terms, and refuses new rows while a paid one is missing. The keys are those of earlier releases. The
statement supplies the exits. Before a run is resumed or takes new nonces, rows that another device has withdrawn or corrected are dropped.
A review of the first fix found eight more such cases, which the same tests now cover.
Both sides of a comparison are split.

**Cost.** A keyed batch with a new row reads 91 days of history. A file without a key also reads the statement. Each row of
`--from-nonce` pays `record_fee`. [Locks](bug-commands-pay-one-row-twice.md) decide between different commands that run at once.

**Tests.** `withdrawn_row_keeps_its_key_when_other_rows_change`,
`each_base_payment_is_made_once_whatever_options_and_devices_finish_it`,
`test_repeated_batch_may_change_its_order_and_no_destination`, `test_key_that_is_used_during_the_wait_for_a_connector_is_no_refusal`.
