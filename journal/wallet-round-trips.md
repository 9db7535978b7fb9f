# The wallet's round trips

## The problem

Across regions, a `send` whose copy of the watcher registry was an hour old took 2.6 s, and `balance` opened 15 connections with 40 operators.

## Method

A proxy on loopback delayed every connection of the wallet by 100 ms each way, and logged each write. A request counts one round trip more than the deepest answer that had arrived before it, and a new
connection one more. The devnet had 4 operators, a watcher and no TLS, which adds one round trip to each column. Each figure is from four runs of a debug build, alternating between the versions.

| Command | Round trips before | After | Connections to nodes and the base ledger, before | After | The change |
|---|---|---|---|---|---|
| `send` | 4 | 3 | 1 + 0 | 1 + 0 | It reads the account and the recipient together. |
| `send`, old registry | 12 to 13 | 5 | 1 + 2 to 3 | 1 + 2 | It reads the registry once, not twice, in 3 round trips, not 4, and connects to its operator meanwhile. |
| `send --name` | 8 | 3 | 1 + 1 | 1 + 1 | It reads the registry hourly, not every time. The base connection now [checks the name](base-ledger-keys.md). |
| `send` to a new account | 11 to 12 | 4 | 3 to 4 + 0 | 1 + 0 | One proved balance shows the fee, in place of a statement on which `f + 1` nodes agree. |
| `balance` | 4 | 4 | 2 + 1 | 1 + 1 | It believes one node that lists no unpaid withdrawal. The round trips are the base ledger's. |
| `balance`, old registry | 12 | 6 | 2 + 3 | 1 + 3 to 4 | Both of those |

Three is the least for a command that shows its fee before it signs: connect, read, submit. The connection now opens while the key is derived from the passphrase.

## What was not done

- **Reading the base tip beside the histories or the coins** would save one more round trip. A tip that is read later can count a block as final that the other answer has not seen.
- **Keeping SQLite's write-ahead log between commands** would save three syncs. A user who then restores only the database file, beside a newer log, would corrupt it. The two writes of a paid outcome are no longer synced,
  because the ledger shows it again, and closing the database syncs it anyway. So a `send` makes 7 syncs in place of 9: three before it submits, two for the receipt, and two at the close.
