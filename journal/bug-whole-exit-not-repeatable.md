# The repeat of an exit of the whole balance was refused as another payment

**Found by** a model that did not write the code, on real processes.

**How it showed.** `link exit` of a link above `max_vault_amount` was interrupted after its first part, and no command then reached the other half. With the operators gone, the repeat of a paid `link exit` or
`exit --name` said that the name belongs to another payment.

**Cause.** A device without the record took the sum of the parts that it found for the whole amount. It looked for a paid exit only in the statement, which ends with the log.

**Fix.** One part gives the amount: the parts differ by at most 1, and the lock's owner is a digest of all of them. During forced progress the wallet searches the base blocks that the log has not imported. If it
finds no part, it says that it does not know.

**Cost.** Such a repeat downloads up to 5,280 base blocks, after the statement has timed out. An older exit is not found until the operators return.

**Test.** `another_device_finishes_the_exit_of_a_whole_balance_that_has_several_parts`, and `key_of_an_exit_is_read_while_no_operator_is_left` for a repeat with the amount.
