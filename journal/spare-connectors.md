# Removing the wait for a connector

## Problem

A wallet [signs only against a final connector](client-trust.md#connectors-are-final-first). It asked for
one when the user withdrew, so the Payout came 7 base blocks after the command. The goal is 3, and the
ledger's rules are frozen.

## Options

The first three were rejected on paper.

1. **Nodes keep a stock of final connectors, and hand out their keys.** This was the first plan, and
   it helps even a wallet that has never run before. But the supplier keeps the key:
   - It can spend the connector without paying, at any time before the Payout. The user is refunded,
     but a forced exit that can be cancelled after 2,640 blocks breaks P4.
   - It can give one connector to two users who withdraw the same amount to the same address, such as
     an exchange's. One Payout [resolves both](withdrawal-matching.md), so both are debited, one
     payment is made, and the payer is credited twice. That is theft, and no wallet can detect it.
2. **A connector with a fixed txid, under a final parent.** An honest supplier's connector then
   survives a reorg. A lying one double-spends the parent during the reorg, and the withdrawal is
   locked for 5,280 blocks.
3. **One of the user's own coins.** A remittance's recipient has none.
4. **The wallet requests a spare in advance, under its own key.** Nobody else can spend or reuse it,
   so no assumption changes.

## Choice

Option 4. A recipient creates a wallet, passes on the address and waits for the payment, which
usually takes longer than 6 blocks. So `wallet new` makes the first request.

That account has no balance, which the route for urgent connectors requires. Dropping the requirement
there would let anyone make each node pay for 30 transactions a block. Spares have their own route,
which sends one transaction and waits for its confirmation. A flood then costs a node one slot a block.
It can fill the queue, and wallets fall back to 7 blocks.

A stored spare can be copied with the wallet's directory, and option 1's double debit returns: two
copies withdraw the same amount with different fees. So a spare is usable at one account nonce only.
The wallet moves that nonce past its own transfers, and any other operation of the account makes the
spare stale. Copies that sign at the same nonce exclude each other on the ledger. The loser learns
that by comparing the Payout with its own payment; before, any spend counted as the payment.

The test `only_a_final_spare_of_this_wallet_saves_the_wait` mines each block itself. With a final
spare the Payout is in the mempool before any block. It also removes a spare by a reorg at 5
confirmations, removes the Payout, and withdraws from a copied wallet.

## What it does not help

A wallet that withdraws within 6 blocks of its creation or of its last withdrawal waits for the rest
of those blocks. The load generator keeps no spares. Each wallet leaves one unspent output of value 0.
