# A bad sector in the history index was neither repaired nor reported

- **Found by** a model that did not write the code, in the fix that stopped taking `EIO` for corruption.
- **Symptom.** Old receipts got 503 for ever, while the node was ready and logged nothing.
- **Cause.** A client's failed read went back to the client, and nothing recorded it.
- **Fix.** After `EIO` the replica reads the whole index. If that fails too, it rebuilds the index, which is derived from
  the log. Otherwise it exits, and opens the intact index again.
- **Cost.** One transient error costs a scan of the index and a restart of the replica.
- **Remains.** By reading, a client's failed read of the log is still not reported.
- **Test.** `failed_read_of_an_intact_index_ends_the_replica_and_keeps_the_index`. The rebuild was shown only by the
  finder's script.
