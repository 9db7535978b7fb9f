# A failed write discarded or disabled a store

Found by a model that did not write the code, on real processes.

| Store | Symptom and cause | Fix | Test |
|---|---|---|---|
| History index | A full disk for 1 s deleted it, because every error counted as damage. | Only corruption does. A poisoned database does not say why, so the replica first reads every row. | `a_failed_write_of_the_index_is_no_damage` |
| Base blocks | `EIO` during a restart deleted it before any download. | The start deletes only a store that is corrupt in two attempts. A running node still replaces one whose reads give `EIO`, after the download. | `no_failed_call_at_the_start_of_a_watcher_loses_a_block` |
| Broadcasts | One failed write left the node unready, and stored no later broadcast. The library needs the file opened again. | The next round opens it, and writes the broadcasts that failed. | `a_broadcast_whose_write_has_failed_is_stored_by_a_retry` |

**Cost.** A failed write of the index restarts the replica. A bad sector that a start reads needs the node's owner to move
the index or the base blocks away.
