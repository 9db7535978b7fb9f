# Which user mistakes to refuse

## Problem

The tests followed the documented commands, so they showed only that correct input works. I ran each role
by hand with the release binary of 254b549, and made the mistakes that a first user makes. Typing errors
already got messages that name the field. The harmful mistakes were the ones that parse.

| Mistake | What happened | Now |
|---|---|---|
| `genesis new-member --output` names a key file | The public file replaced the seed, with exit status 0. | It creates both files or neither, and replaces none. |
| A key file among the member files | The TOML error printed the seed. | "it is a secret key file" |
| `--capital 5` | A genesis whose ledger can never open | Refused |
| Two members publish one URL | Accepted | Refused |
| `tovana operator` with a watcher's key | It started. Such a node does not renew its lease. | Refused, if the network file lists the key |
| `tovana key show FILE \| head` | A panic. `tovana challenge` printed the same way, where a panic loses the bond. | Progress ignores write errors; a result exits quietly. |
| `wallet --json`, any error | A JSON line, then the same error as text | JSON only |

## A correct payroll that looked wrong

I killed a payroll of 100,000 rows four times, within 2 s each, and then let it finish. The balance was exact.
But each rerun said "Paying … 100000 of the 100000 rows", and the last said that an earlier run had paid 0,
although about 24,000 rows had been paid. Receipts are saved only every 3 s ([why](interface-speed.md)), so the wallet
does not know. A user who reads that would cancel, or fear a double payment.

Reading the account's nonce would give a better count, but a lower nonce proves only that *some* operation
used it, and `--dry-run` would need the network. The quote now says how many rows an interrupted run
signed, and the summary claims only what is known: that each row is paid once.

## Alerts

Prometheus loaded the rules and scraped two nodes. When I stopped one, no rule could fire for it, because every
rule read the node's own metrics. `TovanaNodeDown` reads `up`. `TovanaBaseStalled` had no `for`, so by its
expression it would fire on the first sample after each start of Prometheus.

## Left as it is

- The base ledger starts with any finality key, because block 0 does not name one. Nodes then log that the
  finality signature of block 0 is invalid.
- Of 68 saved forms of one payroll, 52 gave the same rows and none was misread. The other 16 were refused with the
  cause. `1.50000E+05` stays among them, because a spreadsheet that writes it has often dropped digits.

## Settings and files of a node

A second pass tried wrong values for a node's options with `--check`, and its files as other systems leave them.

| Input | What happened | Now |
|---|---|---|
| A listen address of another machine, a disk reserve above the volume's size, another node's `data_dir`, or `~` in that path | `--check` passed. | Refused |
| A passphrase file with a byte order mark | The mark became part of the passphrase, so typing it never opened the key. | It is removed, and still tried for older key files. |
| A PEM file with a byte order mark | The library takes the first line for a comment. | Read |
| A key file with mode 660, as a container platform leaves it on a shared volume | Refused | Accepted. A file that all users can read is still refused. |
| `member join` in a script, with no seat vacant | It warned, and locked the stake at once. | It needs `--yes`. |
| `.DS_Store` and `._*` in every directory, and `lost+found` in the data directories | The nodes restarted. | Unchanged |

Of 53 saved forms of `node.toml` and `network.toml`, 30 gave the same result, and the others were refused with the cause. UTF-16 is refused as invalid UTF-8.
