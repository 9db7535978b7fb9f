# An operator used over 1,024 MiB in the remittance scenario

Found by a model that did not write the code.

- **Showed as:** the scenario's memory goal failed in era 2. The replica grew throughout the load, and never shrank.
- **Cause:** in part, freed memory that the allocator kept, in huge pages and for its purge delay.
- **Fix:** both processes run without transparent huge pages, and the replica purges at once, as the guard did.
- **Test:** the scenario's goal, which its rerun met with 862 MiB. No smaller test shows it.

One release cluster of 7 operators, 2,000,000 accounts and 3,000 transfers a second for 60 s, with each setting on one operator:

| Setting | Guard's and replica's peak, MiB | Replica's CPU, s | The same with a load average over 200: MiB | CPU, s |
|---|---|---|---|---|
| Before | 365 + 607 | 41 | 358 + 1,162 | 22 |
| No purge delay | 357 + 468 | 49 | 353 + 904 | 27 |
| No huge pages either (a delay of 10 ms in the second run) | 285 + 386 | 51 | 279 + 839 | 27 |

So it costs the replica about a quarter more CPU at that rate. Higher rates were not measured.

## A replica that is starved of CPU

- **Showed as:** a replica that fell 43 s behind grew from 236 to 504 MiB of anonymous memory, and from 48 to 240 threads.
- **Cause:** each proposal started a task to execute it, which kept every state from the head at its start until it finished.
- **Fix:** only a block within 32 of the head executes ahead of its verdict.
- **Test:** `an_operator_whose_execution_lags_keeps_no_state_for_each_new_block`. Without the fix, 197 references keep the head after 200 blocks.

One release run each, of 4 operators with the same accounts and rate. One replica at niceness 10 shared a core with a busy loop for 60 s:

| | Starved replica, MiB | The others, MiB | Load average at the end |
|---|---|---|---|
| Before | 214 to 392 | at most 318 | 310 |
| After | 216 to 296 | at most 295 | 143 |

The loads differ, and neither run repeated the growth in threads or past 1 GiB, so another cause may remain.

## The blocks of an operator that lags

- **Showed as:** an operator whose execution was 400 blocks behind held 442 blocks. A model that did not write the code found it by reading.
- **Cause:** it stored each proposal, and removed only those below its own head. Executing them keeps a state for each too.
- **Fix:** while it holds 64 final blocks or 64 MiB that it has not committed, it takes no block above the last finalization.
  Blocks that are not final do not count, because every operator may need a long chain of them.
- **A second path:** its own proposals fetched all their ancestors regardless. The test failed in two of nine runs on a busy machine, with 253 and 314 blocks.
  I found that path by reading. Proposals and verdicts now wait for the same limit.
- **Cost:** such an operator casts no notarize vote, and downloads the missed blocks afterwards.
- **Test:** `lagging_operator_caches_a_bounded_number_of_blocks_and_votes_again`.

## Slow growth

One release devnet of `56b20a6`, with 4 operators and 100 transfers a second. The anonymous memory of the first operator, in MiB:

| Minute | 1 | 4 | 8 | 13 |
|---|---|---|---|---|
| Guard | 53 | 69 | 80 | 85 |
| Replica | 58 | 85 | 107 | 110 |

The growth slows, as it would while bounded caches and memtables fill. The run is too short to exclude a leak.
