# Rows that were paid as exits were missing, or had a wrong nonce

**Found by** a model that did not write the code, on real processes.

**How it showed.** On a second device, a paid file of withdrawals stayed `open`, with rows missing. On the first, a row could have a nonce that the statement does not show for it.

**Cause.** The lookup searched only the log, which lacks exits. If the operators returned, the log accepted a copy of the exit, and the wallet took that copy's nonce.

**Fix.** An incomplete lookup also reads the posts that the statement names. A row's nonce comes from the record of its key or its connector.

**Cost.** The account's whole statement for such a lookup, and one more read for each paid row.

**Tests.** `rows_that_were_paid_as_exits_are_paid_on_another_device_with_their_own_nonces`, `receipt_for_the_logged_copy_of_an_exit_does_not_give_the_row_its_nonce`.
