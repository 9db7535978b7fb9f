# Design notes: presigning and permits

As built at `0f7965b`. [The manual](../docs/bridge.md#deposits) has the formats and limits. The options that were tried
are in [presigning-cost.md](presigning-cost.md) and [deposit-permits.md](deposit-permits.md).

| Transaction | Presigned by | Signatures a vault, with 41 signers |
|---|---|---|
| Claim | nobody: it needs only the claimant's key | 0 |
| Repay | all signers, with MuSig2, over all inputs and outputs | 41 |
| Reject | the claimant alone, with `SIGHASH_NONE`, for each [channel](../docs/disputes.md) against it | 40 for each watcher |

## Presigning

Every node coordinates the requests that it receives, one batch at a time. A batch takes four round
trips, whatever its size. A batch has at most 4 vaults at first. That limit doubles, up to 64,
while batches take under 2 s, and falls again when they take longer or fail.

| Round | To | The answer | On disk first |
|---|---|---|---|
| Reserve | the first live cosigning watcher | A signed range of vault indexes | The range |
| Propose | all signers | A nonce for each Repay, and the signer's Reject signatures | |
| Sign | all signers | A partial signature for each Repay | The range |
| Certify | all signers | A signature of the batch statement | The graph |

A coordinator is not trusted. Each signer builds every transaction itself, and gives no partial
signature unless:

- it has never signed any of the vault indexes, and they are reserved for this coordinator;
- it follows the base ledger's tip, and no other claimant's leaf is spent there;
- no claimant has lost a game;
- each channel that it requires has a valid Reject from its claimant. A cosigning watcher requires
  its own unused channel with every other claimant. Every signer requires the standing watchers'.

It signs the statement only if the leaves are still unspent and its own Repay signatures are valid. The statement commits to the
digest of the whole graph, so a certificate shows that all signers store the same graph, and that
each has verified its part. None of these checks needs the latest side block, so a lagging watcher
signs.

Secret nonces are in memory only. Their type cannot be copied or serialized, it holds the messages
that they were made for, and signing consumes it. A restarted signer has no nonce, and refuses.

### Dropouts

A failed round names its faulty signers. The coordinator starts again without them, with fresh
nonces and a new vault key.

| Fault code | How the coordinator finds it | Left out for |
|---|---|---|
| `invalid_nonce`, `invalid_reject`, `invalid_partial_signature`, `invalid_certificate_signature`, `malformed_response` | The signer's own signed response is wrong | 5 minutes |
| `silent` | The connection fails. Or a majority and all watchers answered in time *t*, and the signer did not in another 1 s + 2*t* (4 s + 2*t* while deposits queue). | 2 s, times 4 at each repeat, up to 5 minutes |
| `refused` | The signer is starting, has restarted in mid-round, or objects alone | the same |
| `objected` | A cosigning watcher, or 14 operators, refuse to share a vault with it | the same |

If more than 13 signers fail in one round, only those with a wrong response are left out, because the
likely cause is the coordinator. If fewer than 27 operators remain, the coordinator takes back those whose exclusion ends first. A
cosigning watcher cannot be left out while its lease is live, so one that does not sign stops
deposits, and nothing else. `GET /v1/signer-faults` and the metric `tovana_presign_faults_total`
list what a node has seen as coordinator.

### Recovery

A stale disk looks like a current one, so every start is a recovery.

1. The node asks its peers for their highest reservation, and waits for a quorum of operators and,
   on an operator, one cosigning watcher. It never signs an index below the highest one.
2. For each live vault that lists it and that it has no graph of, it fetches the graph from any
   peer. It accepts only a graph that carries its own signature and valid Repay signatures for it.

This needs one honest peer that has the data, or the node's own `mirror_dir`, which it reads first. A
cosigning watcher does not rely on an honest peer to be safe:

- With no reservation on disk, it first executes settlement up to the last final block. It then skips
  every index that the settled ledger or its replica has registered.
- It signs nothing while it lacks the graph of a live vault that it signed. `tovana status` shows
  `missing_graph_count`.

One gap remains without a mirror. Colluding operators can hide a vault that has not settled, or that is
newer than a stale disk, and so have its index signed again.

### Genesis

Each genesis member deposits its own stake through the same protocol. Coordinators first wait up
to 120 s for all members to be ready, because a member that misses a vault can never claim it.

## Permits in era 2

| Step | The watcher's guard |
|---|---|
| `assign-permits`, before Reserve | Gives permits to a coordinator that is seated in its settled ledger. The coordinator appends them to each deposit's inputs, and names a height that every watcher has settled. |
| Certify | Requires exactly one of that coordinator's unsigned permits in each deposit, and counts the vaults toward its cap. |
| `sign-permits`, after Certify | Rebuilds the certificates, executes them on a copy of its settled ledger, stores their signatures, and only then signs its inputs. |
| The deposit confirms | Submits the registrations. It posts them on the base ledger if the settled log omits them, or 2 × `challenge_window` before they expire. |
| No deposit 180 blocks after signing | Spends the permit itself. Once that is final, the vault needs no Reject, and leaves the cap. It then submits `CancelRegistration`, and posts it if the settled log omits it. |

| Limit | Value |
|---|---|
| Permits in one base transaction | 4,096 issued, or 384 revoked |
| Base slots that unfunded requests cost a watcher, with 41 coordinators (computed) | On average under 1.5 a block from strangers, and under 2 if every coordinator is faulty and censors |

The number of vaults does not bound false Claims; block space does. `reject_window` has room for Claims that fill every
block until the Forfeit (828,000), each with its own tree node, at the fee machine's slowest rate of 64 a block:
`cargo test -p tovana-broadcaster --test schedules reject_capacity -- --nocapture`.

## Vault indexes

Indexes are consecutive, except for those of attempts that failed after the Propose round, and of
certificates that no wallet used. Graphs of repaid vaults are not deleted.

## Tests

| Command | Covers |
|---|---|
| `cargo test -p tovana-bridge` | Every spend on the real base ledger; each fault of a signer or a coordinator; mutated messages; 2,000 seeded schedules with lost and replayed messages, crashes and old disks |
| `cargo test -p tovana-cli --test cluster deposits::` | On real processes: no credit at 5 confirmations and one at 6, across reorgs of depth 1 to 5 with the deposit mined again or double-spent, and on nodes that start again with an empty disk; recovery of graphs; API errors |
| `cargo test -p tovana-cli --test cluster deposit_permits` | Era 2: a credit with every operator dead, revocation and cancellation, and a deposit after floods |

## Limits as built at `a92db785`

| Limit | Value |
|---|---|
| Inputs of a deposit | 64 |
| Vaults of a deposit, and of a batch | 64 |
| Signers | 80 |
| Channels for which a claimant signs Reject in a batch | 112 |
| Vaults that users may request, at each node | A burst of 512, and 2 a base block |
| Unfunded vaults of one coordinator, at each watcher | 1,024 |
| Vault indexes that one coordinator may reserve | A burst of 16,384, and 32 a base block (46,080 a day), while it has a seat |
| Highest vault index | 1,310,720 + 512 × base height, and 2^30. For a former watcher's reservations it stops growing `certificate_lifetime` after its last lease. |

A request costs its sender nothing, so half of a node's vaults are first come, first served, and half
are [shared by balance](design-payouts.md#the-budget-for-free-requests). Here the balance is the value of
the inputs, each counted in proportion to its confirmations, up to 60.
