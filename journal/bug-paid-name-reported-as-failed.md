# A paid name became `failed`

**Found by** a model that did not write the code, on real processes.

**How it showed.** A deposit without a name spent the coin of a surplus funding, and a backup then took that deposit for the name's payment. And `send --all --name` failed on one device after another had paid it
with a larger balance.

**Cause.** The fundings were read in no particular order, and any deposit counted. The store kept the computed amount, and not that the user had asked for the whole balance.

**Fix.** The fundings are read in the order of the chain. A deposit or a cancellation counts only if it spends no other coin of the wallet, and a deposit without a name never selects only such coins.
A record for the whole balance takes the amount of the payment that has executed under its name, if that has its payee. This holds for transfers, withdrawals, exits and base payments.

**Cost.** A deposit without a name pays for a merge if only an abandoned funding covers it. A record of an earlier release learns that it is for the whole balance at its next repeat.

**Tests.** `deposit_of_a_surplus_funding_does_not_change_a_paid_name`, `whole_balance_is_paid_once_and_reported_as_paid_on_every_device`,
`whole_base_balance_is_paid_on_every_device_after_more_coins_have_come`.
