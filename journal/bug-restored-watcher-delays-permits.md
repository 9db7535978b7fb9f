# A restored watcher can issue its permits one block late

Found by a model that did not write the code, with a stricter form of `a_signer_with_only_its_seed_recovers_its_graphs_and_repeats_no_index`.

- **Shows as:** with mining stopped, a watcher that started on an empty disk posted no permits for over 90 s. That was 1 run of 6.
- **Cause, by reading:** `issue_permits` reads the ledgers once for each base block. Its first read can precede the replay of settlement, and finds no coordinator.
- **Fix:** it also reads them when the replay ends.
- **Test:** `restored_watcher_posts_permits_before_the_next_block`.
