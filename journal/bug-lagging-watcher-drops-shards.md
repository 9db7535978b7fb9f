# A lagging watcher dropped the shards of receipted blocks

Found by a model that did not write the code, by reading.

- **How it showed.** A connected watcher that was over 1,024 blocks behind, about 30 s under load, could commit none of the
  blocks that it had received. If the operators then vanished, their receipts were lost.
- **Cause.** The pool dropped an operator's oldest frames. The newest certificate was only in memory, and its commit would
  have needed the whole backlog in memory too.
- **Fix.** The oldest half of a full queue moves to a file. The queue also holds that operator's last certificate, and one
  for every 32 blocks, 2 MiB or epoch. If the follower stalls, the watcher commits from one certificate to the next.
- **Faulty operators.** Each has its own files and its own share of 16 GiB. Nothing is spilled until enough queues to rebuild
  a block are filling. A full share keeps its oldest frames, because later ones are useless without them.
- **Options.** One file for all operators needs fewer syncs, but one false height would pin it for ever. A share for the
  whole limit of unsettled data would be 3 GB, with which 13 operators could fill 39 GB.
- **Wrong guess.** I stopped at the first certificate whose block could not be rebuilt. The stream of certificates can begin
  before that of shards, and no later block needs a missing empty one.
- **Cost.** Up to 16 GiB of a lagging watcher's disk, and two syncs for each file. A watcher within 8 blocks of the
  certificates stores nothing, and operators are unchanged. Blocks that are committed this way share their step's header.
- **What remains.** By calculation, a share lasts 2.5 hours at 3,000 transfers a second with 40 operators. A watcher that is
  paused, cut off or short of bandwidth never receives the shards. One that lags across a change of the committee reads only
  the operators that it knows.
- **Tests.** `a_watcher_that_lags_beyond_its_memory_keeps_every_block_through_a_restart`,
  `each_operator_has_its_own_quota_and_faulty_ones_alone_spill_nothing`.
