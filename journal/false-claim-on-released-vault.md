# The checker required a Reject for a released vault

## Who found it

A run of `tovana scenario chaos --seed 90401` with 40 operators in era 2.

## How it showed

The watcher won its game, but sent no Reject. The scenario timed out, and the checker reported
"P3: false claim … outlived its timeout".

## Cause

No money was at risk. The false Claim confirmed at height 90. A payer redeemed the same vault, of
5,000,000, and its Release confirmed at height 309. The Forfeit confirmed at height 1,897. A watcher
does not reject a Claim whose vault is spent, because no Repay can confirm.

The checker exempted only Claims on indexes that never had a vault. The scenario assumed that the
disputed vault stays unspent.

## Fix

The checker also exempts a faulty member's Claim if the vault was spent before the first height at
which its Repay could confirm. The spend itself is checked as before.

The scenario still requires a Reject. It now disputes a vault of `max_vault_amount`, which no payer
can redeem with its credit from the load.

## Test

`vault_is_exposed_unless_it_was_spent_before_the_claim_timeout` in
`crates/harness/src/check/claims.rs`.
