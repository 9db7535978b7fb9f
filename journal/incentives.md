# Root bonds, and a search for profitable cheats

## Problem

In era 1 a frivolous Challenge is charged to the challenger's stake, down to a floor. A challenger that first
moves that part to an accomplice challenges for free. Channels also outlast seats, so turnover could collect
any number of them against one claimant.

## Where the bond lives

| Option | Result |
|---|---|
| `LockBond` and `ReleaseBond` in the side ledger | Built in the ledger, then deleted. The first channels open before any account has a balance. A claimant that trusts the head accepts a forged lock. One that waits for settlement lets a quorum delay each new channel by 2,640 blocks. The nonces also race with Redeems. |
| Reserve bonds from the stake | A watcher's 160 channels need 1.6 stakes. |
| **The channel root holds it** | Chosen. The Challenge's txid fixes the amount, so a Challenge without the bond is invalid. Dismiss and Forfeit already name the winner. No ledger rule is left. |

The costs: a cosigning watcher locks 1.6 × 10^9 in base coins, and an operator 4 × 10^8. A root's random key
must now be stored before it is funded, and a root that no setup finished must be closed. A borrower gets the
root's key, so its loan bond doubles; otherwise using up a spare would be free again.

`Offer` began with a version byte of 0. That is also Borsh's `None`, so `root_bond` took its position, and stored
channels keep their encoding and identifiers.

## Bounding simultaneous games

| Option | Result |
|---|---|
| Defend only the 64 newest channels of former members | Rejected on paper. 65 bonds would then defeat an honest watcher, whose exits only Claims repay. |
| Let the claimant close a former member's root | A guilty claimant would do the same. |
| **Accept no channel past a total, and defend all** | Chosen, with a higher total for each role. |

Filling the standing watchers' share is an attack on deposits: signers exclude a claimant that refuses one. By
arithmetic it takes 24 rounds of 16 watchers at least, 2,880 blocks each, and locks 7.7 × 10^9 for each claimant.
**Nobody has measured 1,536 simultaneous games**, and the base ledger has slots for about 7,000 over all claimants.

## An operator that was away for a game

The winner holds Rejects only for the indexes that were signed before its Challenge. A new claim tree would not
help, because the old vaults' Repays name the old one. A Release needs no Claim. Otherwise the ledger records the
next vault index when a true Claim is rejected, and the claimant prefers vaults from there on.

## Premiums

The ledger cannot tell who stalled, so any premium from stakes takes from honest ones. Paying only watchers, and
capping it at 0.01%, left a gain for stallers with a watcher. Burning it would still let them drain honest stakes.
Era 2 pays none. The payer keeps the withdrawal's fee, which is also what operators lose by being late.

## The search

Each history has 120 random actions by a random coalition, with honest turnover.

- The first version had a rollover in 2 of 48 histories, because members were slashed early. Delaying the first
  false Claim raised that to a fifth.
- It found nothing in era 2 until it had an action for a newcomer that leaves and waits up to 4,096 blocks. Then 3 of
  1,000 histories had a free false Claim, on a vault whose assignment had stopped locking stakes.
- Locking up to the value of such vaults would price it, but one vanished assignee would then keep every leaver's stake
  for good. [A later audit](audit-p3-3.md) found that it also allowed a theft, and fixed both.

It has no Releases, upgrades, demands, double votes or base fees.

`TOVANA_COALITION_SEEDS=1000 cargo test -p tovana-ledger --test rules coalitions -- --nocapture` gave these counts:

| Histories of 1,000 in which | Era 1 | Era 2 |
|---|---|---|
| A false Claim costs less than half a stake | 37 | 0 |
| An honest seated member loses stake | 958 | 0 |
| Honest leavers pay more than 0.01% of what rolled over | 44 | 0 |
| A coalition gains more than those fees | 337 | 0 |
