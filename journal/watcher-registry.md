# The watcher registry and early settlement

## Problem

A wallet learned of new watchers from the nodes. If all of them hid one, it funded a vault that only the older
watchers had signed, and a retired committee could forge its receipts. Early settlement needs the same list
inside the schedule, which reads only base transactions.

## The registry

| Question | Options | Choice |
|---|---|---|
| What controls it | An output with a timelock path, or with a cancel path | Neither. Earlier models lost a vault or all progress with each, because a script cannot check that a renewal was posted. Every reader applies rules to tags. |
| How a wallet finds tags | Whole blocks; one marker script; a marker for each watcher | The last. One marker would list 17,520 renewals for each watcher and year, which is 700 pages. |
| Who signs an announcement | A watcher or a quorum; nobody | Nobody, but it names only lapsed leases. The models already let the adversary announce at any time. Recovery takes `cosigner_lease` longer. |
| A leaver | Stays cosigning; becomes standing; becomes retired | Retired. Wallets would require a cosigning one on new vaults for ever, and the standing slots can be full. |
| Whose committee a wallet believes | Every live watcher's; any one's | Any one's, together with the chain of changes. With every one's, a single liar stops all payments, and cannot be passed over while it renews. Deposits rely on no receipt. [An audit](audit-p1-3.md) found what a sole watcher could do. |

Skipping renewals constrains the rules: an entry must depend only on its newest lease. A first draft removed an
entry at a terminated lease. A retired watcher could then have made wallets count one more slot than the ledger,
and so refuse an admission. Termination is now a field of the lease. A seeded test compares the wallet with a
reader of every tag.

## Early settlement

- One attestation covers all earlier checkpoints, so a watcher needs at most one base slot a block.
- The schedule keeps the lowest attested index of each of the last `early_window` heights. A watcher that enters
  or returns restarts the window, with no record for each checkpoint.
- A watcher attests once the data is durable, its signatures are verified, and settlement is current. It does not
  execute the checkpoint first. That would double the work and prove nothing: every log executes, at a metered cost.

## Models

`cargo test -p tovana-models` checks both with `stateright`.

| Model | States | Weaker designs, each with a counterexample |
|---|---|---|
| Registry | 10,270 | 7 |
| Early settlement, for four roles of the honest node | 705,579 | 10 |

The first version of the second model stored a checkpoint all at once, and found no counterexample for an
entrant that signs at once. That needs a checkpoint that has started to execute from a partial download.
The counterexamples are tests in `protocol/tests/formats/registry.rs`, `ledger/src/schedule/tests/early.rs`,
`guard/src/registry/tests.rs`, `client/tests/lying_nodes/registry.rs` and `cli/tests/cluster/watcher_registry.rs`.
Neither model has fees, slot limits, or the two mechanisms together.

## The rules as built at `a92db785`

### Entries

| Kind | Signs vaults | Demands data | [Attests](../docs/settlement.md#early-settlement) | Slots |
|---|---|---|---|---|
| Cosigning | Yes | At no price | Yes | 16 with the retired ones |
| Retired | No | At no price | Yes | |
| Standing | No | Pays | Yes | 16 |

A lease is **live** for `cosigner_lease` (540) blocks from the height that it names. Its watcher is **active**
for `availability_window` (720) more. A retired or standing watcher can end both at once with a terminated
lease. When it is not active, the next entrant frees its slot.

### Tags

| Tag | Signed by | Effect |
|---|---|---|
| `Renewal` | The watcher | Replaces an older lease, and names the settled committee. An unregistered signer becomes a standing watcher. |
| `Announcement` | Nobody | Starts the pass-over delay of cosigning watchers whose leases have lapsed. Only a lease that names a later height cancels it. |
| `Admit` | The entrant, and every remaining cosigning watcher. If none remains, a quorum of the committee in the newest lease. | The entrant cosigns. |
| `Retire` | The leaver. Another cosigning watcher must have a live lease. | The leaver is retired. |
| `PassOver` | Any remaining cosigning watcher | Only the removal below. |

The last three are *changes*. Each names the number of earlier changes, so it conflicts only with another
change. Each first removes the watchers whose delay has ended. The delay is `availability_window` plus the larger
of `inclusion_timeout` and `cosigner_lease`: 3,360 blocks, which is longer than a forced exit. From era 3 on, that exit needs another watcher's [seal](../docs/settlement.md#seals), or an operator's after 30 days.

A standing watcher's renewal burns `standing_fee_per_block` (1,000) for each block that it adds to the lease:
540,000 to enter, and 1,440,000 a day.

### Seats and commands

The [`member` commands](../docs/membership.md) act on both the registry and the ledger.

| Command or event | Registry | Ledger |
|---|---|---|
| `approve` | Signs an `Admit`. Any change makes that approval void. | |
| `join` | Checks that the ledger would accept the node, and that its coins cover its channel bonds. A standing watcher needs a new key. Then posts the `Admit`, and renews from then on, even with no seat. If a silent watcher's approval is missing, announces it, and names the height at which to repeat. | Takes the stake from a registered watcher, and seats it at the next import. |
| `bond` | Buys a lease, or names the base coins that the node lacks. | Takes the bond from a registered watcher. |
| `leave` | Once the notice and another watcher's seat have settled, a cosigning watcher retires. It renews until its vaults have moved, and for `certificate_lifetime` at least. A standing watcher terminates its lease. A watcher whose `join` ended after the `Admit` retires at once. | A seat ends with the import of the change. |
| A lease lapses | The other cosigning watchers announce a cosigning one, and pass it over after the delay. So does a leaver that has no successor. | A standing watcher that is not active gives notice. |

Operators' approvals count only if no cosigning watcher remains. A new watcher signs nothing until it holds the
data of every checkpoint before its entry. After an upgrade, standing watchers have `cosigner_lease` to register.

### The admission delay

**Deposits pause from an `Admit` until 1,002 blocks after the new seat have settled**, which is about 17 hours. That delay is
`game_timeout` / 4 + `challenge_window` + 2 × (`select_timeout` + `confirmations`). Transfers and withdrawals continue.

| Period | Rosters without the new watcher | Watchers |
|---|---|---|
| During the delay | Still register vaults and commit upgrades, so those that were signed earlier complete. | Sign no permit, and post each funded vault's registration at once. |
| After it, while the watcher has its seat | Do neither: a certificate fails with `certificate_expired`. | Sign permits. |

### Wallets

Output 0 of each tagged transaction pays nothing to a *marker* script. One marks announcements and changes, and
one each watcher's renewals. `Client::read_registry` reads their Esplora histories, and no block. It applies only
each watcher's newest lease before a membership tag and at the end. That takes about one request for each
watcher and tag, whatever the network's age. A later read starts where the last one ended.

- A wallet funds a vault only if every cosigning watcher whose lease is live at the tip signed it, and at least
  one. It reads the registry again before each broadcast.
- It accepts a header only if the chain of committee changes gives it the committee that a cosigning watcher
  signed, and the header is not older than that statement. The client reads the registry by itself, hourly. Without a
  copy that recent it sends no operation, and verifies no proof. The command-line wallet stores its copy.
- It accepts a header after a [takeover](../docs/settlement.md#takeovers) only if every cosigning watcher with a live lease lists that takeover,
  or has signed a later statement. So `wallet verify` needs the network for such a receipt. The pure Python `tovana_client` asks each
  of its `watcher_urls`, and refuses a takeover if it has none.
