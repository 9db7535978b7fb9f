# A named base payment or deposit paid twice, or after its cancellation

**Found by** a model that did not write the code, on real processes.

**How it showed.** The base ledger restarted while `send-base --name` waited for its first block. A second device repeated the command, or cancelled the name. The first one broadcast again, and its payment
confirmed as well. So did the `resume` of another payment that had spent its change.

**Cause.** The payment was signed while its funding, the name's only record, could still vanish.

**Fix.** [A name pays only from a final coin](final-key-coin.md), which every payment and cancellation under it spends.

**Cost.** 12 blocks in place of 6.

**Tests.** `each_name_pays_base_coins_once_and_has_one_final_state`, `deposit_with_a_permit_is_the_payment_under_its_name`, `concurrent_names_take_no_coin_from_each_other`,
`higher_fee_replaces_a_stuck_funding_or_payment`, `deposit_raises_the_fee_of_its_funding_within_its_limit`.
