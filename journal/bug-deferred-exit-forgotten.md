# A deferred exit was forgotten, and its payer never credited

A model that did not write the code showed the first case on real processes. The others were found by reading, and shown by the ledger's tests.

| Cause | Fix (era 2) | Test in `eras/deferred_actions.rs` |
|---|---|---|
| The retries ended if only unpaid exits remained, though a refund or a Payout could follow. | Every failing action keeps them going. | `unpaid_exit_of_a_refund_executes_after_the_proof_of_its_connector`, `payout_between_the_resumption_and_a_refund_debits_its_exit` |
| Strangers' unfunded exits made a pass outlast `inclusion_timeout`, which cut it off. | The last pass completes. | `paid_exit_executes_after_more_unfunded_exits_than_inclusion_timeout_retries` |
| They also delayed a payment that awaited a refund. | Each import repeats the payments first. | `unfunded_exits_delay_no_transfer_of_a_refund` |
| A logged action skipped the nonce of a posted `Withdraw`. | The ledger records skipped nonces, and a retry uses each once. | `posted_withdraw_executes_once_if_its_nonce_was_skipped_and_never_if_it_was_used` |
| A deferred transfer's `record_fee` fell to the next sender. | It creates the account when it is deferred, and owes the fee. | `deferred_transfer_pays_the_record_fee_of_the_account_that_it_created_in_the_log` |

- **Cost:** one unfunded exit keeps wallets from reporting any expiry for `inclusion_timeout`, and each 200 add up to two blocks. It executes if any credit
  of that time funds it. A void transfer leaves an empty account.
- **Rejected:** debiting a Payout that follows the last pass and the exit's deadline. The wallet has reported that exit as expired, and its user may have withdrawn again.
