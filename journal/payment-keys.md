# A payment's identity in era 2

**Problem.** The first `Pay` stored a key for every payment. 91 days at 3,000 a second is 23.6 billion records.

| Option | Result |
|---|---|
| A record for each payment, with a fee | A 100,000-row payroll takes 200,000 state entries for 91 days |
| A random salt and no record | Chosen for a plain `send`. Equal payments differ, and the stored nonce covers a crash. |
| One record with a row counter | Two devices with one file in different orders pay a row twice |
| One record with a hash chain | Chosen for keys. One proof fixes which rows are paid, in any order of the file. |

Withdrawals take a key each, because a chain would make an exit depend on which earlier rows have settled. A posted
transfer still needs its nonce: anyone could otherwise post it again once its key has expired.

The chain has a cost. A row that loses its nonce to another device fails the rest of its submission. The mempool
evicts those rows, and the wallet starts again from one row. 12,000 rows beside 40 sends from another device took 26 s.

The first version read two proofs after each lost nonce, and a proof of a changed account waits for the next block.
Four devices made about 2.5 payments a second. Taking the next nonce at once made it about 6.

## Runs

`cargo bench -p tovana-cli --bench payments`, but in a debug build, on 32 shared cores with a load average of 110 to
510. Each is one run with 4 operators, so the times are only upper bounds.

| Case | Result |
|---|---|
| 10,000 plain sends | 10,053 reported and received, with 2,055 kills of wallets and 244 of nodes, in 1,237 s. A send is repeated after `resume` has reported a killed one. |
| 10,000 keyed sends | 10,000 reported and received, with 2,123 kills of wallets and 351 of nodes, in 1,785 s |
| 200 plain sends in era 1 | Fails: two payments share a receipt |
| 100,000-row payroll | 27.0 s and 14.0 s; 15.7 s in era 1. Recognizing it on another device took 13.1 s and 10.4 s. |
| 1,000 withdrawals | All paid 8 blocks after the command started |
