# A backup of a running node restored a node that was never ready

Found by a model that did not write the code, on real processes.

- **How it showed.** The backup copied `archive/` first, and the node archived a chunk before the copy reached its
  databases. Two duties then failed for good, and old receipts were unavailable.
- **Cause.** Both processes named chunks that the copied archive lacked, and repaired a file only from another copy.
- **Fix.** Each process downloads a chunk that no location has, verifies it against the roots that it keeps, and
  archives it again. The guard gets the same files. The replica's headers may have other certificates, so it builds a
  new list, and replaces the old one only when that is complete. Discarding the log was rejected, because the node may
  have the last copy of the rest.
- **Cost.** A repair checks every chunk once. It does not start in a listed location that lacks the first chunk, which
  may be an empty mount point. By reading, the replica cannot repair a chunk in which a takeover ends, because no peer
  serves that header.
- **Tests.** `chunks_that_the_archive_lacks_are_downloaded_again`.
