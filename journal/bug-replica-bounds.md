# Faulty peers and strangers could stall or exhaust a replica

A model that did not write the code found these by reading. None was shown on separate processes.

| Symptom and cause | Fix and cost | Test |
|---|---|---|
| A stalled replica tried a checkpoint's certificate once. If the shards or the consensus task came later, the block was never committed. | It retries the 16 lowest every 2 s. | `watcher_commits_a_checkpointed_block_whose_shards_arrive_after_its_scan` |
| One client could hold all 1,024 payment streams. | A stream is charged to the port's byte budget, which disconnects the source that holds the most. | `one_source_cannot_hold_every_payment_stream` |
| The broadcast cache counted messages, so 13 operators could fill it with over 1 GB. | Each peer has a byte limit: 32 MiB with 40 operators. | `each_of_40_operators_can_cache_four_full_blocks` |
| A candidate's report of a missing batch counted as an operator's. | The broadcaster ignores peers outside the committee. | None |
| A certified snapshot without a configuration panicked an operator. | It is refused. A faulty quorum can still certify other malformed records. | `a_snapshot_needs_the_configuration_of_this_network` |

These remain. A named test is marked as expected to fail.

| Fault | Why it is open | Test |
|---|---|---|
| A commit above 256 MiB cannot be downloaded. | It needs paging within a commit, with proofs against its header. | `a_watcher_downloads_a_commit_of_over_256_mib` |
| A flood makes the base ledger refuse a submission. | With one queue in place of the refusal, a client would time out before its turn. It needs a queue for each source. | `a_flood_of_submissions_keeps_no_other_out` |
| A script's coin list has no limit. | A truncated list would let strangers hide a connector or a claim root. It needs paging. | `a_coin_list_stays_small_however_many_outputs_strangers_create` |
| A faulty leader's manifests expand to blocks that the byte limit does not count. A valid block has no limit on its execution time. One sender can make operators object to honest leaders. | Not attempted | None |
| Strangers can hold all 64 snapshot downloads. | An operator that gets no snapshot executes the log, which only takes longer. | None |
