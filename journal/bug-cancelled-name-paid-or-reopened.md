# A cancelled name paid, or became `open` again

**Found by** a model that did not write the code, on real processes.

**How it showed.** With one operator cut off, `send-base` paid under a name that `cancel` had just reported as failed. So it did with the operators gone, if the watcher had missed the cancellation. And if a funding appeared after the cancellation, every lookup said `open`.

**Cause.** The payer accepted a proof that was up to 5 s old, or else a watcher's word. A marker counted only while the name had no funding, because nothing said which of the two came first.

**Fix.** The marker's record has the imported base height, and [the marker counts if that is below the funding's block](final-key-coin.md#the-rule). The payer reads a proved state that has imported that block.

**Cost.** Two or more proofs for each named deposit or base payment, which [therefore needs the operators](final-key-coin.md#a-name-needs-the-operators). A lookup of an unpaid one reads the side ledger.

**Tests.** `only_a_name_makes_a_base_payment_wait_for_the_operators`, `funding_after_a_cancellation_leaves_the_name_failed`, `each_name_pays_base_coins_once_and_has_one_final_state`.
