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

## Across three regions

A proxy on loopback gave 13 idle operators round trips of 80, 140 and 200 ms between three regions, with no TLS. The watcher and the base ledger were in the central region, 140 ms from the far one. The wallets were
release builds with a passphrase, whose key derivation took about 60 ms. The machine was shared, with a load average of 85 to 180. Times are of the whole process, in ms. A stale cache is a registry that is two hours old.

| `send`: median and range of nine alternating runs | Outer region | Central region | Far region |
|---|---|---|---|
| `a92db785` | 366 (292 to 488) | 348 (241 to 441) | 373 (332 to 510) |
| Now | 358 (281 to 423) | 324 (225 to 356) | 357 (326 to 494) |
| `a92db785`, stale cache | 472 (406 to 665) | 289 (193 to 387) | 718 (693 to 927) |
| Now, stale cache | 391 (376 to 513) | 324 (205 to 371) | 577 (549 to 659) |

The limit is the receipt, about 280 ms, after the key derivation or, with a stale cache, after two round trips to the base ledger. The changes were not timed alone, but most rows below show only one of them:

- **A.** The base ledger sends its tip in a header of each answer, and reads it before the query. That keeps the order which the option above would have broken.
- **B.** A client with one preferred operator asks the same other nodes in each read that needs `f + 1`. It had drawn new ones each time, and paid a handshake.
- **C.** The fee of a repeat is read from its segment, without opening a statement.

| From the far region: median of three alternating runs | `a92db785` | Now | Connections | Change |
|---|---|---|---|---|
| `send`, first command of a directory | 948 | 628 | 11, now 10 | A |
| `send` to a new account | 614 | 630 | 1 | |
| `send --name` | 756 | 747 | 2 | |
| `send --name`, repeated | 1,885 | 995 | 12, now 7 | B, C |
| `balance` | 595 | 308 | 2, now 3 | A |
| `balance`, stale cache | 870 | 312 | 4, now 5 | A |
| `balance ADDRESS` | 21 | 22 | 1 | |
| `statement`, short | 1,924 | 1,238 | 14, now 5 | B, and two reads at once |
| `lookup` in a new directory | 487 | 318 | 10 | A |
| `cancel` | 1,517 | 1,461 | 7, now 6 | B |
| `resume`, idle | 1,433 | 1,286 | 9 | A |
| `refresh` | 1,154 | 1,000 | 8 | A |
| `withdraw --dry-run` | 814 | 672 | 4 | A |

| From the far region, only now | ms |
|---|---|
| `address`, `request create`, `verify`, `receipt` (medians of three, as in the next rows) | 17, 19, 27, 35 |
| `backup`, `send --dry-run`, `descriptor`, `lookup`, `lookup` of an unused name | 78, 81, 86, 132, 412 |
| `send` of a request, `request lookup`, `history`, `new` | 439, 437, 436, 675 |
| `send --file` of 10 rows, and its repeat | 737, 382 |
| `link show`, `cancel`, `create`, `collect`, `list` | 278, 509, 515, 588, 723 |
| `send --file` of 20,000 rows, and its `lookup` in a new directory (one run, as in the next rows) | 3,469, 10,441 |
| After 40,000 transfers: `history --limit 20000`, `statement`, `link list` | 10,096, 5,441, 18,326 |
| With 1 s base blocks, at a load average of 290 and without priority: `faucet`, `send-base`, `withdraw`, `deposit --name`, `deposit`, `exit` | 1,046, 9,746, 16,430, 17,023, 18,129, 25,319 |
| The same: `withdraw --file` of 200 rows, and `send --file` of 20,000 | 38,674, 25,595 |

`watch`, `link exit` and a deposit's certificate were not timed. An operator of the client's own region answered each `GET` route that is no stream in under 1 ms, except for these: a page of 500 history entries
in 4 ms, a receipt in 2, a full statement page in 22 to 38 and its digest in 6, and an account's posted exits in 146, which is one round trip to the base ledger. Four routes were asked only for something absent. A list of 1,024
accounts took 3 ms. The other `POST` routes were timed only as part of the commands.

The long commands take one round trip to another region for each page of 500 operations, because four near operators are fewer than `f + 1`. A digest for each page, as statements have, would not change that; larger pages would.

Two ideas were dropped. Opening the base ledger's connection during the key derivation gained nothing for `send --name`, because its request was still open when the check of the name began, which then took a second
connection; the 747 ms above include that attempt. Submitting beside the read of a stale registry would save up to 220 ms more, but would send a payment whose receipt the wallet may be unable to verify.
