# The Release, and the posted Redeem of era 2

## Problem

A payer waited 3,960 blocks for its coins, so a run on the bridge drained the operators. A posted Redeem failed if
a quorum used its nonce, or a rival took the vaults that it named. [The manual](../docs/bridge.md#repayment) has the
result.

## What the ledger checks

| Option | Why not, or why |
|---|---|
| The whole template, as for a Repay | Deriving one leaf hashes 130 kB, and a Release has 256. A verdict that reads other vaults slashes honest signers in the model. |
| **The vault's own output** | Chosen. Only signers need the leaf, and each builds the transaction itself. |

The ledger therefore cannot tell that the leaf is spent. If it removed the right to a true Claim, colluders could omit
the leaf, and file a Claim that settlement judges true and the ledger false. So that record stays. The model in
`crates/models` has this, and each of its counterexamples is a test of the ledger or of the guard.

## Nonces

Storing secret nonces would let a session survive a crash, and a restored backup sign twice. A session is cheap to
repeat, so they stay in memory. The first public nonce names a session, and a replayed request gets the same answer.

## When to claim

| Option | Why not, or why |
|---|---|
| At the first failed session | One restart would cost each assignee `claim_timeout`. |
| A fixed time after settlement | Later than era 1 whenever nothing settles early. |
| **`availability_window` after the Redeem** | Chosen. It spends only the time that early settlement saved. |

## Knowing who signs

Heartbeats are 360 blocks apart, and leavers send none. A failed Release shows an absence only after the capital is
committed. So guards probe. Draining with all spare capital, as a rollover does, would have left each operator one vault's
worth for `claim_timeout` after any half-hour outage. The quarter is a judgement, and was not measured.

## Which vaults the ledger substitutes

| Option | Why not, or why |
|---|---|
| The oldest free ones | Claimants take large vaults first, so the oldest are dust, or predate the claimant. |
| A cursor for each claimant | A rival resets it by redeeming one vault. |
| **Lists by size class, newest first** | Chosen. It costs one record for each free vault. |

Redeems through the operators keep the account's nonce. If they shared the counter, a quorum could collect them on a
fork and use it up.

## Mass exits

No limit had to change. In full blocks, a wallet of one coin catches up with 128 Payouts a block within 15 blocks; the
guess of 9 was wrong. At one round of the payer in a block, 2,000,000 exits would by arithmetic end 11 blocks late. The
measurement assumes two, and the driver allows at least eight.

## The rules as built at `a92db785`

| Who | Rule |
|---|---|
| The ledger | A vault is repaid if the output at its input's index pays its whole amount to its assignee. Any other spend but a Repay slashes all of its signers. |
| A signer, seated or not | Builds the transaction itself, and signs if its settled ledger would judge a Claim on each vault true. It refuses during or near forced progress, during an upgrade, and for a vault of an earlier era. |
| The assignee | Asks once a block. It files the Claim `availability_window` after its Redeem. A vault that settles later than that gets one attempt. It does not wait for a refusing signer, or near forced progress. |

Signing is two MuSig2 round trips between guards, each with a timeout of 20 s. Secret nonces are never stored, so a
crash loses only a session. A signer keeps 4 sessions and serves 3 calls at once for each member.

### Unavailable signers

Each guard probes every signer every 20 s, and trusts only its own probes.

| A signer is | If it | Until |
|---|---|---|
| Absent | Does not answer, or its settlement is over `select_timeout` behind | It answers. It is probed every second. |
| Refusing | Answers probes, but fails 3 sessions in a row; or 40, if it also fails the probe that follows each | 1,440 blocks later |

- Redeems take that signer's vaults last. After 30 blocks of absence, an assignee claims them 120 blocks after its Redeem.
- Once an operator refuses, or has been absent for 30 blocks and 30 probes, new vaults leave it out, as far as a quorum remains.
- After `silence_timeout` (a day), and until it returns, the other operators **drain** its vaults through Claims: they redeem those first, and deposit to do so.
  They pause while new vaults would also need an unavailable signer.

An operator locks at most `drain_limit` in them, and 0 turns draining off. The default is a quarter of its capital above `max_vault_amount`, up to that amount.
A restart begins the day again, and `tovana upgrade --roll-over` skips it.

A rollover is a deposit, a Redeem and a Release, for up to 1,024 vaults per operator in 30 blocks. So **a leaver should
keep its node running until its stake is released**. Otherwise each of its vaults needs a Claim.
