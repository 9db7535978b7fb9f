# Named deposits took each other's coins, and could not raise their fees

**Found by** a model that did not write the code, on real processes.

**How it showed.** While no vault could be certified, two open deposits paid a new base fee at every retry. One deposit's fee bump made another `failed`, as cancelled. After base fees rose, a named deposit and its
cancellation stayed unconfirmed.

**Cause.** No record reserved a funding's coin, any spend of it into one output counted as a cancellation, and nothing raised the funding's own fee.

**Fix.** [The record reserves the coin](final-key-coin.md#what-the-wait-brought-with-it), a cancellation spends no other coin of the wallet, and the wallet replaces a stuck funding.

**Cost.** Half of a deposit's allowance for higher fees may go to its funding.

**Tests.** `concurrent_names_take_no_coin_from_each_other`, `deposit_raises_the_fee_of_its_funding_within_its_limit`.
