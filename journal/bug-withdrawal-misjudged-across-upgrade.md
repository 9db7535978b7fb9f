# A wallet misjudged withdrawals of era 1 after the upgrade

Found by a model that did not write the code.

- **Showed:** a pending withdrawal was reported as expired or unfunded, and was then paid. An exit above `max_vault_amount` was posted without end.
- **Cause:** the wallet read only era 2's record by connector, which era 1 does not write. It did not know the limit on the amount.
- **Fix:** the connector route also finds pending withdrawals of era 1, and a confirmed spend of the connector overrides any refusal.
  Wallets and relays refuse an unexecuted withdrawal above the limit.
- **Cost:** the user repeats such an exit, which is then split.
- **Tests:** `pending_withdrawal_of_era_1_is_found_by_its_connector_and_not_repeated`, `unexecuted_exit_above_the_limit_of_era_2_is_refused`
  and `era_2_relays_only_withdrawals_that_it_executes`.

Such an exit later stayed open again, with an error about an overflow. The error now names the limit, and says to cancel the exit.
It does not end by itself, because an exit reads only watchers, whose unproved answer may lack its execution in era 1.
`unexecuted_exit_above_the_limit_of_era_2_ends_without_a_cancellation` is expected to fail.
