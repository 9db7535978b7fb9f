# `send-base` failed, and its payment confirmed later

**Found by** a model that did not write the code, on real processes.

**How it showed.** A payment spent an unconfirmed coin, and the base ledger lost its mempool. After 6 blocks the command said that it
"cannot confirm", and deleted it. The user paid again. The coin's sender came back, and the first payment confirmed too.

**Cause.** A parent that was unknown for 6 blocks counted as a final conflict.

**Fix.** The record holds the payment's ancestors that are not final. The wallet broadcasts them again, and fails only if an input of
one of them is finally spent. A record without the missing parent stays unfinished.

**Cost.** A larger record. An older wallet's record whose parent was replaced stays unfinished for good. A deposit still ends on a
missing parent; if it confirms later, it credits the user's own account.

**Test.** `base_payment_with_a_missing_parent_fails_only_after_a_final_conflict`.
