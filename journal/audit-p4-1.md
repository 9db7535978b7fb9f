# First audit of P4 after the rewrite of payouts and fees

P4: a valid withdrawal is fronted within 10 blocks or paid as a forced exit within 2,880. It is never lost or paid
twice, and an honest payer gets its capital back. A model that had not written the code audited it under era 1.
Each finding's test failed with the old logic.

## Findings

| What happened | Fix | Test |
|---|---|---|
| A payer with its capital out never got it back in full blocks. The block's fee allowance was divided among all Claims, so at a rate of 50,000 none of 600 confirmed. Nothing was reported. | The oldest bid the market rate. Repays rank above Claims. The coins kept for them follow the rate. An overdue Repay fails a duty. | `payer_without_liquidity_…` |
| A post publishes its signed Redeems, and their fallbacks included dust. A stranger executed those first, and the watcher redeemed 4,000 of 4,000,000,000. | A fallback is worth half of its group's largest vault. | `stranger_that_executes_…` |
| The fronting cap forgot a Payout at its import, credited or not. So each fork could take half of the rest. | A loss counts for a week, and is reported. | `offers_that_settle_without_a_credit_…` |
| Credit that no vault could repay counted as incoming, so one exit held back all later ones, silently. | It counts only while a vault can be selected. | `credit_is_incoming_only_…` |
| One failed lookup among up to 8,192 ended the payer's round. | It delays only its connector. | `failed_lookup_delays_…` |
| Once the base fee passed a withdrawal's fee, it waited for a second one. In a small `challenge-flood`, 7 of 50 became forced exits, the slowest after 71 blocks. | A subsidy of `challenge_reward` / 1,440 a block. Then all 50 were fronted within 4 blocks. A higher quote alone would not help programs that pay the minimum fee. | `lone_withdrawal_at_the_minimum_fee_…` |
| With the watchers down, a wallet asked an operator to relay only after 9 blocks. | It asks in the same attempt. | `operator_relays_an_exit_…` |
| Watchers used up the ledger's limit with the same proofs. | Each starts with its own share. | `watchers_start_with_different_proofs` |

## A mass exit

`cargo test -p tovana-guard --lib 65_536 -- --ignored --nocapture` runs the proof planner, the payer and the redeemer
against the real ledger. It assumes that each transaction confirms in the next block, and has no follower or relay.

| 65,536 exits | 1 live watcher of 4 | 2 | 4 |
|---|---|---|---|
| Blocks to prove, before | 64 | 92 | 101 |
| After | 64 | 81 | 81 |

One payer then paid them in 8 blocks of 8,192. With coins for a quarter of 4,096 exits, all were paid in at most 4
repayment cycles. Capital also limits repayment: a payer with no liquidity confirmed 600 Claims in 14 blocks at a rate
of 1,000, and 32 at 50,000.

## What held

- A guess that Claims stall at a rate of 1,000 was wrong.
- The process tests of forks, races, free requests and posted data pass, as do the fee simulation's tests of 40 posters
  and of 2,000 coins. The lease's report works, and now has a test.
- By reading: an unreadable graph delays only its own Claims. A directory from `fd3505e` starts with an empty fronting
  cap, and submitting its stored Repays again raises their class. No upgraded node was run.
- A small `chaos-short` had 23 forced exits of 100, against 29 on `fd3505e`. Most had no receipt, because no quorum was up.

## Changed tests

| Change | Verdict |
|---|---|
| The fee checker reads the market from slot 292, unless the node has it | Strict. Every miss that it excused on the default seeds was in a block with at least 277 slots of others. One followed a full block whose rate it could not read. The others at least doubled the rate, or followed a block with room. |
| Posted data takes fewer than 292 slots | Loose, since the peak is 266 and other duties need slots. It is now 270. |
| `exits_beyond_the_capital_…` has a quarter of `challenge_reward` more | As strict: liquidity is still 2.5 exits, and the third must wait for `claim_timeout`. |

## Still broken

- A quorum's fork can take half of an operator's capital each week. A restart before the import hides that loss from the
  cap, and era 2 does not count losses at all.
- A rival who redeems every named vault stalls a posted Redeem. It needs their value in side balance for each post.
- Watchers post no demanded data. With every replica down, one paid demand voids an honest checkpoint, and with it the
  credit for what was fronted in it. A watcher cannot tell that log from a fork, and era 1 repays no poster.
- By reading: double-spending one connector in eight reduces a payer to one exit a Payout, or 270 a block.
- By reading: a posted proof or Redeem that is priced out, or a failed read in the proof service, fails no duty.
