# One journal for votes and blocks

## Problem

The first release used Commonware's marshal to store blocks, and the engine's own journal for votes. Together they
made about 20 syncs a block, over a dozen files. At 1.4 ms each that is 28 ms, so blocks could not come faster than every
60 ms, and the engine waited for the disk between steps. For forty operators on one disk that is 13,000 syncs a second. The
library's runtime also synced the whole file system at start-up, which took minutes beside a busy writer.

The marshal also stored every finalized block a second time, and fetched missing ones. The replica already has a log of
segments and an HTTP follower for both.

## What safety needs

Less than the library provides. A vote must be durable before any peer sees it, and a block before the vote that
finalizes it. Certificates need no sync, because peers can repeat them. The minimum is one sync for each vote: 2 a block.

## Options

1. Keep the marshal, and pace blocks more slowly. That was the first release, and it missed the 100 ms target.
2. Turn syncs off. A power loss could then make an honest operator vote twice. Rejected.
3. Store votes and blocks in the log's database. Each vote's sync would also flush whatever the log had written, and wait
   behind its compactions. Not built.
4. Fork the library. Its API changes quickly, and the voting rules are the part that we least want to own. Not built.
5. Keep the engine, and give it another storage. Chosen.

The engine reaches its disk through a trait. Our implementation keeps each view's blob in memory, and treats a sync as an
append to one write-ahead log that returns at once. The engine's *senders* wait instead: a vote is transmitted by the
journal's thread, after the sync that covers it. A crash thus takes the engine back to one of its own earlier syncs, and
it has sent no vote since. Blocks go into the same log, ahead of the votes for them.

This departs from the rule to use libraries for storage. The library's journals cannot share a sync among files, and
sharing it is the whole gain. The replacement is about 900 lines with tests. It has no index and no compaction: a file is
overwritten in place once the log of segments is durable beyond it, which also spares the file system's metadata sync.

## Measured

| | First release | Now |
|---|---|---|
| Syncs of consensus for each block | about 20 | 1.96 (median of 40 operators, `journal_sync_seconds_count` over blocks) |
| The same on a machine whose syncs took 5.5 ms | | 1.34, because waiting votes share a sync |
| From receiving a block to its finalization, one region | not traced | 11.5 ms, of which 5.5 to the notarization |

The journal landed together with a shorter block interval (`f2ec79b`), and its gain in latency was not measured by itself.
[past-results.md](past-results.md) compares today's code with the `baseline` tag, which uses the marshal.

## Risks, and what checks them

- **Stale records.** A reused file still holds its old records after the new ones. Checksums start from a random salt in
  the file's header, so the old ones do not verify. Seeded schedules cut the power at random points.
- **A killed process leaves unsynced records in the page cache.** The next start would act on them, and a power loss could
  then remove them. So opening the journal syncs every file.
- **A certificate can reveal an unsynced vote of its sender.** Certificates, and the reports that restarting peers ask
  for, therefore queue behind the votes.
- **The upgrade.** The first start copies the library's partitions into the journal. A test opens a directory that the
  first release wrote.

## What failed

The block store's first version encoded a block again for each request, and a peer that did not read could queue 1,024
copies: 8 GiB. A review found it. All requests now share one encoded response.
