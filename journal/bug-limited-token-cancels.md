# A token with no allowance cancelled the payments of others

- **Found by** a model that did not write the code.
- **Symptom.** A token with `daily_limit=0` cancelled 20 withdrawals of another token, each for a fee of 110.
- **Cause.** Only the cancellation of an unused identifier was charged to the token. For a stored payment nothing was
  checked.
- **Fix.** `Token::controls_payment` decides both who sees a link's secret and who cancels: a token with a limit, only
  for its own payments, whose cost it was charged already. Charging the fee instead would still have let a token with
  `max_amount=10` end every payout. `max_amount` now also counts the fee once for each part of a split withdrawal.
- **Broken once.** Another model started the cancellation of a joint payment with two rejections that it had made up.
  Both routes now go through `start_cancellation`.
- **Cost.** After a limited token is replaced, its open payments need an unlimited token to be cancelled.
- **Remains.** Each database counts `daily_limit` alone, because the ledger does not know tokens.
- **Tests.** `token_with_a_limit_cancels_only_its_own_payments`. Expected to fail:
  `daily_limit_holds_across_two_copies_of_a_gateway`.
