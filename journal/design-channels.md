# Design notes: dispute channels

As built at `0f7965b`. [The manual](../docs/disputes.md) has the transactions, bonds and limits, and
[the decision](../journal/dispute-channels.md) the options that were tried.

## Moves

The claimant wins only by Dismiss, which spends the select, verdict and disprove outputs together.
A Select takes away the first, Forfeit the second and Disprove the third. So a challenger that answers
every Assert wins, whether the claimant lies to the end or stops.

A move is a function of the channel, the party's seed and the moves before it, so a node repeats
the same moves after a restart. A claimant answers only a final Select.

A challenger answers an Assert at its first confirmation, once the Assert's labels are on its own
disk, in its `mirror_dir` and with a quorum of operators. If a reorg then replaces the Assert's
witness, some wire has both values, and the challenger disproves that. Otherwise it waits for finality.

| The challenger answers | Blocks to spare, of 30 | When |
|---|---|---|
| In the block after the Assert | 28 | Normally. Always for a Disprove, which needs no stored labels. |
| In the block after the Assert is final | 23 | Over a third of the operators refuse the labels, or the challenger is an operator or a stranger |
| In the block after the Challenge is final | 23 to 28 | The first Assert confirms before the Challenge is final |

A challenger sends the Challenge only when its settlement is within 15 blocks of the last final block,
since its first Select needs the state at the Challenge's height.

No move waits for a peer or for the quorum's log. That log can only add a member or a vault to guard.

## Rejects

A Claim is free on any index, so a challenger rejects only those that could release a vault: one
that is registered and unspent, or that the node signed and that can still be funded. It looks at
the others again every `select_timeout` blocks. Any final spend of the connector voids a Claim.

| Challenger | Sends a Reject |
|---|---|
| Watcher or stranger | as soon as its Forfeit and the Claim are final |
| Operator | in its turn, unless the connector's spend is final. A turn lasts up to `select_timeout` blocks, and 17 with 40 operators. Turns shrink with the time left and the backlog. |

A Reject's fee is capped at its vault's amount or `reject_reward`, whichever is more. A move's is
capped at all settled vaults plus `max_vault_amount`.

## Setup

The challenger first creates channel roots, many in one base transaction. Once
they are final, each channel takes two calls.

| Message | From | Holds | The receiver checks |
|---|---|---|---|
| Offer | challenger | statement, channel key, bond signature, timeouts, selection hashes | program, start state and claim root against its own; the challenger is a watcher, or an operator with a seat and a stake |
| Acceptance | claimant | label hashes; Select and Forfeit signatures | each signature, against the graph that it compiled |
| Confirmation | challenger | Dismiss signatures | the same |
| Receipt | claimant | the channel's root and reject tree, signed by both | both signatures |

The claimant signs Reject only for a channel whose confirmation it has verified and stored, and
only while its view of the base chain is current and shows the root unspent. It serves senders in
turn, and watchers apart from operators.

A claimant is identified by its claim tree. A root gets one Challenge: the challenger stores nothing
about it until the acceptance has fixed that Challenge, and never offers a root of an earlier process.
Both parties delete a channel in which they can never move again.

## Coverage

Members hold channels against each other.
Here a member has a seat, is named by a live vault, or is an approved watcher. An application alone gets
no channel in either direction, and no storage.

A Reject depends on a vault's index and not on the vault. Each holder therefore also prefetches
signatures, in pages of 256, from index 0 to 128 past the newest registered vault. That covers the vaults that
are older than the channel. `GET /v1/channels` shows whether a channel's coverage is complete.

Channels between operators, and the second and third spares, open in the background once the ledger
is open. Each node opens one every 3 s in a small network, and every 20 s with 40 operators.
Setups between operators also [yield to other work](channel-setup-priority.md).

### As a standing watcher

The watcher opens its channels and announces the receipts to every signer. If a claimant does not
answer, the watcher repeats the call through the signers. A signer that gets no valid answer to a
valid call leaves that claimant out of new vaults, and retries until it gets one. A relayed confirmation
carries the claimant's signed acceptance, so giving the signers other labels gains nothing. A cosigning watcher
gets `availability_window` blocks to answer, because it may lag and no vault is signed without it.

## Recovery

Channels, Reject signatures and loans are in the data directory and in the mirror.

| Data | Copies on peers |
|---|---|
| A claimant's record of a channel (15 kB) | every member |
| A watcher's record of a primary channel (3.7 MB) | 3 members other than the claimant, watchers first |
| Reject signatures | the vault's signers, which serve them to anyone |
| The labels of an Assert that is not final (up to 123 kB) | a quorum of operators, for `claim_timeout` blocks |
| An operator's record of a channel, without the claimant's label hashes | the claimant. It is enough to close the lost channel, which is replaced. |
| Spare channels, loans | none: a lost channel is replaced |

Records hold no secret and are signed by their owner. At start, and every 5 minutes, a node compares
its records with each peer's copies, and fetches or sends what is missing. A node with only its seed
can therefore resume a game on either side.

## Observing

| Route | Returns |
|---|---|
| `GET /v1/disputes` | The newest 100 games, stage by stage, read from finalized blocks |
| `GET /v1/disputes/{challenge_txid}` | One game |
| `GET /v1/channels` | The channels that this node holds |

| Metric | Meaning |
|---|---|
| `tovana_dispute_uncovered_claimants` | Claimants against which the node should have a channel and has none |
| `tovana_dispute_channels_in_use` | Channels in which it is playing or rejecting |
| `tovana_min_deadline_margin_blocks` | The fewest blocks that an unconfirmed move or Reject has left |
| `tovana_required_fee_reserve`, `tovana_base_balance` | Its [fee reserve](../docs/treasury.md#the-fee-reserve), and what it has |

A node is unready while it cannot create channel roots (`channels`), cannot compute a move (`game`),
or has a delayed Challenge or a false Claim that it cannot reject (`rejects`).

## Limits

- Counting those in play, a claimant grants a cosigning watcher 4 primary and 12 spare channels, and a
  standing watcher or an operator 2. A channel whose record is lost with every copy counts until it is
  2^20 blocks old. A peer stores 1 GiB of records for a watcher, 32 MiB for an operator and 1 GiB for all
  former members together. It stores the labels of 8 Asserts in each of 128 channels of a watcher.
- A game covers 2^21 base blocks (4 years) from the channel's start. Challengers replace a channel
  after 2^19 blocks, and claimants stop signing Reject for it after 2^20. A vault that stays unspent
  for over 2^20 blocks can outlive a channel that covers it. That channel's holder can then reject true
  claims on it, and the ledger restores the claimant's balance. An era [renews itself](../docs/upgrades.md#renewals) before that.
- A watcher that loses its disk and its mirror while the claimant and all 3 holders collude loses that channel.
  It can also lose a game if it loses both between an answer and that Assert's finality, a reorg
  replaces the Assert, and a whole quorum withholds the labels that it stored.
- Prefetched signatures last as long as their channel: 64 bytes for each vault index.
- Rejects cost 1.125 block slots each, plus 1.125 for each group of 1,024 vault indexes that they
  touch. The bound of 1.3 holds when a cheater's claims average 7 to a group.

## The rules as built at `a92db785`

| Subject | Rule |
|---|---|
| Coins needed, with 40 operators | 1.6 × 10^9 for a cosigning watcher, and 4 × 10^8 for anyone else, above the fee reserve |
| A challenger funds roots against | Members of its settled ledger, once settlement has caught up, primary channels first. Only a watcher's primary channels may use the coins of a genesis stake that it has yet to deposit. |
| It closes a root, and recovers the bond | Once either party has left and no vault can name it. Also a lost or expired spare, and such a primary once its replacement covers every vault. Never a primary channel that it holds against a guilty claimant. After a lost disk, it finds its roots on the base ledger. |
| A claimant refuses a channel at this total, which bounds its simultaneous games | 512 for an operator or an unsettled challenger, 1,280 for a standing watcher, 1,536 for a cosigning one |

| Outcome | The bond |
|---|---|
| Forfeit, and the Claim is rejected in time | is returned |
| A false Claim, and the lender lends nothing: it has no spare left or a failing mirror, too little time remains, or an upgrade came between | is returned |
| No Challenge within `challenge_window` blocks | stays with the lender, which closes the channel |
| A true Claim, a Dismiss, or any other spend of the channel root | stays with the lender |
