# Deferred exits and payments got one retry

Found by a model that did not write the code, on real processes.

- **Showed:** after an outage of all nodes for `inclusion_timeout`, a user kept both a paid exit and its balance. In a second case a receipt was void.
  No account had overdrawn. A second model showed that an outage past its deadline dropped an unpaid exit.
- **Cause:** the log's first import made one pass over the queue, so it dropped each action that a later entry funded. The same kind, by reading:
  no order executes a payment and its refund once an exit has taken the first funds; a retry expired a withdrawal that had a receipt;
  and strangers' unfunded or expired exits delayed every payment's retry without limit.
- **Fix (era 2):** passes repeat until one completes nothing, for `inclusion_timeout` and [one more pass](bug-deferred-exit-forgotten.md). Payments go first, and transfers are netted.
  An expired exit is not queued, and a queued action does not expire. `forced_import_count` covers the retries, so no wallet reports an expiry before they end.
  A paid withdrawal executes even if an exit has taken its idempotency key or lock. Its destination has both payments by then.
- **Rejected:** overdrafts, which let a quorum log a second spend of every exit. Partial payments, which take one round for each unit that a cycle has left.
- **Cost:** the records of void actions stay in the state. While the retries go on, wallets leave an expired withdrawal unfinished,
  for up to `inclusion_timeout`.
- **Tests:** the ledger's `eras/deferred_actions.rs`. `outage_changes_no_account_of_a_history_with_no_overdraft` compares 200 random histories with their reordered copies.

## An exit of funds that the log had spent

No rule can fix this. A user with 100 sends it, and has a receipt. Every node that holds that block crashes before a checkpoint. The user exits 100.
The base ledger now equals that of a history with no transfer, in which the exit must be paid within two days. So it is paid in both. When the log returns,
the vaults hold 100 for claims of 200, and the ledger cannot tell that block from one that a quorum has signed since.
Honouring it would let a quorum and any user drain the vaults.

Only another promise avoids the choice: no receipt before its checkpoint is final, which takes minutes, or no exit without a quorum.
A watcher that holds the block refuses to report such an account, so an honest wallet does not sign that exit.
`receipt_survives_an_exit_of_the_same_funds` is expected to fail.

## What a rule could still fix

An account that never overdrew still loses an action in these cases. Each test is expected to fail.

| Case | Test | Why it is open |
|---|---|---|
| Its cycle spans two batches of 64 deferred payments | `netting_executes_a_cycle_that_spans_two_batches` | Netting must be atomic, and a step is bounded. A longer batch only moves the limit. |
| Its cycle passes through the credit of a withdrawal's payer | `netting_executes_a_cycle_through_the_payer_of_a_withdrawal` | Not attempted. |
| Its own new operation spends the funds before the retry | `new_transfer_cannot_spend_the_refund_that_funds_a_deferred_one` | Not attempted. A hold needs a lookup at every debit, and must not block an overdrawn account's exit. |
| Its own exit in the block of the first retry does so | `exit_in_the_block_of_the_first_retry_cannot_spend_the_funds_of_a_deferred_transfer` | The same. |

Reordering can also save a sender the `record_fee` of an account that a forced import has created.
