# A restored operator paid for data that its peers served

Found by a model that did not write the code, in a run with 40 operators.

- **How it showed.** 8 of 13 operators that returned with empty disks started a paid demand.
- **Cause.** [The demand for an attested checkpoint](bug-needless-paid-demand.md) was due after one failed attempt, or after
  1 s near its early settlement. A node that returns has all pending checkpoints to download at once.
- **Fix.** Until a node first has all pending data, a current settlement and a synced replica, it pays early only if the
  download has failed, and has made no progress for 60 s. After that the strict rule applies, so a peer that serves slowly on
  purpose gains nothing against a running node.
- **Cost.** A node that is catching up can miss the early settlement of withheld data, as it would if it returned a few blocks
  later. That needs every watcher to attest falsely.
- **Not measured.** The run with 40 operators was not repeated.
- **Tests.** `operator_that_returns_to_an_attested_checkpoint_downloads_it_without_a_demand`,
  `node_that_is_catching_up_pays_only_for_data_that_no_peer_serves`.
