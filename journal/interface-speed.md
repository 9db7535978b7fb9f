# The wallet and the API at large sizes

## Problem

Every command was quick on a new devnet. `e2e/time_interfaces.py 2000000 100000` showed four that were
not, after a few payrolls of 100,000 rows. The number of accounts made no difference to any of them.

## Changes

Two runs of each build on a shared machine, so small differences are noise. Each change affects its own rows.

| Command | Cause | Change | 0.1.0 | After |
|---|---|---|---|---|
| `watch --after 0` | The node read and hashed a segment again for each receipt. | Once for each page of 64 | 40, 45 s | 4.0, 4.7 s |
| `send --file` | The wallet rewrote all rows after each 2,048, so the cost was quadratic. | It saves every 3 s, and signs batches of 4,096 on all cores. | 15.6, 17.2 s | 4.8, 5.9 s |
| `balance` | It parsed every payroll ever paid, to find unfinished ones. | A small mark for each paid payroll | 690, 717 ms | 21, 28 ms |
| `resume` | The same, and it decrypted the key first. | The mark; it looks before it decrypts. | 816, 940 ms | 14, 17 ms |
| `history`, all rows | The node read a segment again for each entry. | Once for each run of entries | 6.6, 7.0 s | 4.8, 5.2 s |

Saving less often is safe because only the nonces must be on disk before a transfer is sent. A payroll of
200,000 rows that was killed four times paid each row once.

## What did not work

- I expected the node to dominate `history`. A page of 500 went from 8–10 ms to 4 ms, but the command
  gained only a quarter. The rest is outside the node, and was not profiled.
- Moving paid payrolls to another directory is simpler than a mark. But 0.1.0 would not find them
  there, and would pay them again.
- Argon2's four lanes now run in parallel. `send` took 0.28 to 0.33 s before, and 0.19 to 0.27 s after.
  One run at a higher load took 0.37 s, so the gain is small and needs free cores.
