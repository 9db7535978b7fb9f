# A submission above 2 MiB was never acknowledged

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** `withdraw_batch` with 3,500 long references got no receipt, and became 3,500 forced exits.
- **Cause:** Each attempt sent all unresolved operations in one request, and took the refusal for a node's failure.
- **Fix:** An attempt sends the prefix that fits, by the function with which nodes split their own batches.
- **Cost:** None.
- **Test:** `limits::submission_above_the_byte_limit_takes_several_requests`.
