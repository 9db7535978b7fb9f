# A restored index named files that merges had deleted

Found by a model that did not write the code, on real processes.

- **How it showed.** A node that started from a backup, or with a truncated journal of its index, was never ready again
  and served no old receipt.
- **Cause.** Merges delete their inputs from the archive. The older index still named them, and the replica retried them
  for ever.
- **Fix.** The replica rebuilds the index if a pass finds one of its files absent from every location, while every file
  of the log is present. So neither an I/O error nor a volume that is not mounted starts a rebuild. S3 answers 403 for
  an absent key unless the credentials may list the bucket, so that counts as absent too.
- **Cost.** The rebuild starts at genesis, and the node serves no history meanwhile. The files of the old index stay in
  the archive. Keeping merged inputs instead would store the index once for each level, and would still not cover an
  arbitrarily old backup.
- **Tests.** `an_index_that_is_older_than_the_archive_is_rebuilt`.
