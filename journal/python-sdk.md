# The Python SDK

**Problem.** The pure Python client signed one transfer at a time for one node: 5,000 took 9.6 s. It had no deposits,
withdrawals, statements or failover, and could not check a member's TLS key.

| Decision | Alternative, not built | Reason |
|---|---|---|
| Bind the Rust SDK with PyO3 | Port it | A second copy of the vault checks and the exit logic would need its own audit. The pure client stays as the check of the formats. |
| JSON text across the boundary, dataclasses in Python | A PyO3 class for each type | 5,000 transfers take 0.79, 0.79 and 0.92 s in era 1, and 0.87, 0.75 and 0.94 s in era 2 (debug build, load average 180 on 32 cores). The goal was 2 s. |
| A required idempotency key and state directory | Return the prepared operation for the caller to store | A caller that forgets to store it pays twice after a crash. The ledger has no key for a deposit, or for anything in era 1. |
| Poll the future in slices of 50 ms | Call Python from inside the future | A signal handler or progress callback that calls the SDK would nest `block_on`, which panics. |
| `e2e/run` links the workspace's debug library | `pip install` | maturin selects other features and the release profile, so it compiles every dependency again. |

**A mistake in the first version.** It reported every refusal of a withdrawal as final, and the manual said to use a new
key. When two devices withdraw under one key, the ledger refuses the second because the first was paid, so a new key
would pay twice. After a refusal, the SDK now reads the key's record and follows the withdrawal that executed.

**Why failures are stored.** Resuming a withdrawal renews its deadline. An expired one that was reported as failed could
otherwise execute after the caller had replaced it.

## Speed

With a debug build and a local devnet on 32 busy cores, `send_batch` pays 5,000 new accounts in 1.4 to 1.8 s (`e2e/time_python_batch.py`).
One thread makes 3 separate payments a second, 32 make 900, and 256 make 3,400 (`e2e/time_python_threads.py`).
