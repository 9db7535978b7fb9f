# Ready means that every copy is complete

## The problem

The manual tells owners to wait for `/ready` before they erase the next node, the old mirror or an old archive. Readiness was the absence of a
reported failure, and each recovery reported only once it had failed. So a node was ready while it restored, and four bugs had that one cause.

## The decision

`guard/src/completeness.rs` lists each kind of data. A kind is incomplete from the start of the process until its task says otherwise, and those on
the mirror again after each refill. The replica reports one flag for its log and archive. Nothing but readiness reads this, so disputes go on.

| Question | Chosen | Rejected |
|---|---|---|
| How to know that an archive copy is whole | A pass over every file, whose result is a marker file in each copy | Sampling, which found the last files only after weeks. A pass at each start, which is a million files for each year of history. |
| What the marker is | An immutable file, named by the list of copies, a random number and the count of verified parts. It is replaced as the archive grows. | A file with a fixed name, which a copy restored from an older state still has. The newest chunk as the witness, which the other process or another operator can write first. |
| What a pass reads | Each file's table and length | Whole files. The scrubber still finds corrupt blocks. |
| A file that no copy has | The pass stops there, and the duty names it. Snapshots and the index are recomputed instead. | Skipping it, after which a restart would report the copy as whole |
| Peers that are down or slow | A peer is retried while backups arrive, and left out after a failure with no progress. The whole wait ends after 30 minutes. | Waiting for every peer, with which one dead member keeps all others unready |
| A graph that no peer has | The duty `cosigning` fails, as before. | Readiness after a timeout. A peer that was only slow may have the last copy, and would be erased next. |

## Cost

- A start waits up to 2 s more for each refused connection, 10 s for a silent peer, and 30 minutes for one that keeps sending new backups. Peers are asked in parallel.
- A member that starts from a snapshot is unready until it has replayed from genesis, which takes days on an old network.
- The first start of this release makes one pass over the archive. No pass was timed on a large one.
- Each of four verifiers makes one request to each copy every 2 s, and writes one marker for each new chunk. None keeps a list of files in memory.
