# A named payment stayed unconfirmed after a rise of base fees

**Found by** a model that did not write the code, on real processes. Most cases were regressions of the [final key coin](final-key-coin.md).

| Symptom | Cause | Fix |
|---|---|---|
| `resume --fee` did nothing for a payment that `cec27684` had left in the mempool. | The stored replacement was broadcast only once the funding was final. | It is broadcast at once. It conflicts with the visible payment, so at most one confirms. |
| `cancel` of such a payment never confirmed. | It paid one base fee for a package of two. | It pays for both. |
| No command moved a funding whose change another payment had spent. | The wallet only replaced fundings, which would invalidate that payment. | A child of the last change output pays the missing fee. A deposit counts it toward `max_fee`. |
| No command moved a funding of all coins. | The replacement had no coin for its fee. | A cancellation and `--all` take it from the key's coin. |
| With default options, a base payment was signed with a fee that was 6 blocks old. | The fee was quoted once. | Without `--fee`, it is quoted again at signing, up to a deposit's default limit. The prompt shows that limit. |

**Still open.** A payment of all coins has nothing for a higher fee once its funding has confirmed. It waits for lower fees or another coin, or is cancelled
(`whole_base_balance_is_paid_after_a_fee_rise`, an expected failure).

**Cost.** A named base payment without `--fee` may pay up to 4 times the first quote, or 1% of its amount. `resume --fee` lowers the amount of a named `--all`.
A named deposit follows up to 24 change outputs to sum its fees.

**Tests.** `crates/wallet/tests/simulation/funding_coins.rs`. The simulated miner now selects packages by their mean fee, as the base ledger does.
