# One watcher's answer kept a client in era 1

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** After an upgrade, a restored watcher reported no upgrade while it replayed. A second host then paid an idempotency key again.
- **Cause:** The client asked no operator if the watchers answered. The wallet also went on in era 1 if no node answered.
- **Fix:** Every node is asked, and one authenticated commit decides. Era 1 needs `f + 1` nodes, or every watcher with a live lease.
  `withdraw`, `cancel` and any `send` but a plain transfer fail while the era is unknown.
- **Cost:** With a network file of era 1, such a command connects to every node. It waits up to 2 s until every watcher and `f + 1` operators have answered.
- **Test:** `check_unknown_era` in `large_withdrawal_of_era_1_is_paid_once_and_an_exit_blocks_no_payroll`.
