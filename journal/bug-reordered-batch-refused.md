# The SDK refused a paid batch whose rows had another order

**Found by** a model that did not write the code, on real processes.

**How it showed.** `withdraw_batch` raised `IdempotencyKeyReusedError` for a repeat with sorted rows. The manual then advises a new key.

**Cause.** The state directory stored a digest of the rows in their given order.

**Fix.** The digest is of the sorted rows, and the payouts follow the order of each call.

**Cost.** A batch that an older release stored still needs its first order, or sorted rows if it had them.

**Test.** `test_repeated_batch_may_change_its_order_and_no_destination`.
