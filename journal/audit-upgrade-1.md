# Audit of the upgrade

By a model that did not write the code. It asked what the upgrade's code lets anyone do to a network that stays in
era 1, and then what a coordinator, a participant or a quorum can do during an upgrade.

## Findings

Each test failed before its fix.

| Who | Could do what | Fix | Test |
|---|---|---|---|
| A quorum, once the honest watcher's lease had lapsed, or together with the cosigning watchers | End era 1 on every node with a program of its choice and no consent. A node then stores that era and refuses to start, and no channel fits its settlement. | A ledger rule: a commit needs every seated member of its roster. Honest nodes already waited for all of them. | `commit_needs_each_operator_and_a_watcher_whose_lease_has_lapsed` |
| The coordinator, or one participant through its report | Add a "vault" to the plan that is the output of a future or expired deposit. All signed its sweep, which credits the plan's recipient unless the vault is credited first. In the simulation the attacker got 1,000,000 and the depositor 0. | Each old vault is in the settled ledger or follows from its deposit's terms, and has an index of the old era. | `no_sweep_redirects_an_unknown_deposit_or_spends_one_of_the_new_era` |
| The earlier members together | Name a roster from before a consenting newcomer's seat. It then signed sweeps of its vaults to a key without it. | A participant that has not left must be a signer. | `newcomer_joins_no_plan_whose_roster_precedes_its_seat` |
| Nobody | A second upgrade deleted the first one's sweeps, so a deposit that was funded afterwards was never credited. The simulation missed it, because its mempool keeps a sweep whose vault is unfunded. | A decision stays until none of its sweeps can confirm. | `resumed_devnet_upgrades_then_renews_and_a_node_without_its_disk_follows` |
| Anyone with one unfunded vault of era 1 | A node that lost its disk after the upgrade verified that graph with era 2's `claim_timeout`, and never became ready. A watcher in that state signs no vault. | Recovery accepts the Repays of either era. | The same |
| The coordinator, soon after a commit | Date the pause in the previous era. A restart discards such a decision, with its sweeps and its abort. | The pause must follow the last commit. | `attempt_cannot_be_dated_in_the_previous_era` |

Clients of era 1 also accepted a takeover, for which 14 operators suffice. The audit of P2 found that too, and has its fix.

The first rule's cost is that an era 1 watcher that has lost its key blocks the upgrade for good. Nodes already refused
to start an attempt then. A bound on how long a lease has lapsed was rejected: only rosters are the same in settlement
and in the importing ledger, and they reach back just `certificate_lifetime`.

## What held

By reading, and by the existing tests that compare settlement with the frozen image:

- Each ledger and schedule change that came with the rest of era 2 is behind `Rules`, a later era's variant or a valid commit.
  An invalid commit adds no step and writes nothing.
- Without consent no upgrade call pauses a node or gets a signature. In era 1 no guard signs a permit, a Release, a takeover,
  a sweep or a channel with another program.
- A vault that is funded before, in or after the commit's block is credited once.
- A quorum cannot invalidate a signed commit, and the sweeps of an abandoned attempt have no connector.
- The watcher plays every channel against a guilty claimant, so a false Claim around the commit meets one with the new program.

## Left, from reading alone

- For `certificate_lifetime` after a member is seated, all earlier members together can commit without it.
- A standing watcher or a former member has no veto in the ledger.
- An unfunded registered vault needs a sweep in every later upgrade, and counts toward the 8,192.
- After the commit, Rejects for an old vault get fee deadlines from era 2's `claim_timeout`. Its sweep is due long before either.
- An era 1 claimant accepts an offer with a root bond of zero, which adds an empty output to Dismiss and Forfeit.
