# Other payments misjudged the coins of fundings

**Found by** a model that did not write the code, on real processes. Both were regressions of the [final key coin](final-key-coin.md).

| Symptom | Cause | Fix |
|---|---|---|
| A coin from another wallet's named base payment could not be deposited whole, and a part paid a merge fee. | It has a funding's output layout, so deposits avoided it. | A funding's first input must be the wallet's. |
| Cancelling an unnamed base payment on a second device cancelled an unrelated name. | It had selected that name's coin, and a spend of that coin into one output is the name's cancellation. | It selects such a coin last. Its cancellation then has an empty anchor as a second output, so the name is funded again. |

**Cost.** An unnamed base payment lists its coins once more, and reads the parents of the largest. A copy of the store under an earlier release reports a cancellation
with an anchor as a rejected payment.

**Tests.** `coin_from_a_named_payment_of_another_wallet_needs_no_merge` and `cancellation_of_an_unnamed_payment_leaves_a_name_payable`.
