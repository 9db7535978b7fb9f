# Faulty peers and strangers could stall or exhaust a replica

A model that did not write the code found these by reading. None was shown on separate processes.

| Symptom and cause | Fix and cost | Test |
|---|---|---|
| A stalled replica tried a checkpoint's certificate once. If the shards or the consensus task came later, the block was never committed. | It retries the 16 lowest every 2 s. | `watcher_commits_a_checkpointed_block_whose_shards_arrive_after_its_scan` |
| One client could hold all 1,024 payment streams. | A stream is charged to the port's byte budget, which disconnects the source that holds the most. | `one_source_cannot_hold_every_payment_stream` |
| The broadcast cache counted messages, so 13 operators could fill it with over 1 GB. | Each peer has a byte limit: 32 MiB with 40 operators. | `each_of_40_operators_can_cache_four_full_blocks` |
| A candidate's report of a missing batch counted as an operator's. | The broadcaster ignores peers outside the committee. | None |
| A certified snapshot without a configuration panicked an operator. | It is refused. A faulty quorum can still certify other malformed records. | `a_snapshot_needs_the_configuration_of_this_network` |
| Over 32 full blocks that became final at once formed a commit that no follower could download. | A voter notarizes no operations over 128 MiB above its head, so each block has honest voters with a certificate that near. | `no_operator_votes_for_a_block_whose_commit_no_follower_could_download` |
| A flood took all 1,024 submissions of the base ledger, which refused the next. | Submissions and queries wait, and their sources take turns. Clients with the flood's address wait behind it. | `a_flood_of_submissions_keeps_no_other_out` |
| The base ledger built a script's whole coin list under its lock. | It streams 4,096 outputs at a time. A longer list is no snapshot. | `a_long_coin_list_is_streamed_and_has_each_coin_once_although_a_block_is_mined` |
| Strangers could hold all 64 snapshot downloads. | A download is charged to the port's byte budget. | `one_source_cannot_hold_every_snapshot_download` |
| A faulty leader's manifests and shards expanded to blocks that the byte limit did not count. | The cache keeps 128 MiB of blocks, those of the current view first, and rebuilds four at a time. | `blocks_of_other_views_are_bounded_and_evict_none_of_the_current_view` |
| A leader dropped a forwarded operation whose nonce a failing one held, so its owners objected to that leader. | A verified operation evicts one of its nonce that fails on the finalized state. One that still waits for an earlier nonce stays. | `a_forwarded_transfer_replaces_a_failing_one_with_its_nonce`, `a_failing_operation_keeps_no_forwarded_one_from_the_leader` |
| Only a leader limited a block's execution time. | A voter notarizes no block above its own `max_block_operations`, so operators must raise that together. Costly operations can still make one slow block, and its leader is then [excluded](slow-voters.md). | `a_faulty_leader_causes_no_more_execution_than_an_honest_one`, `a_block_that_takes_far_longer_than_the_others_penalizes_its_leader` |

These remain. Each test is marked as expected to fail.

| Fault | Why it is open | Test |
|---|---|---|
| A faulty quorum's commit above 256 MiB cannot be downloaded. | A commit is executed and stored whole. With paging alone, that quorum could make a watcher buffer 48 GB. Storing pages early would race with the commits of consensus, and the quorum could still withhold them. | `a_watcher_downloads_a_commit_of_over_256_mib` |
| If the base ledger's spill file fails, an evicted package can miss its block. | No eviction order is safe, because bids can be withdrawn. | `every_evicted_package_confirms_if_the_spill_file_fails` |
