# A wallet could not exit after its watcher was replaced

Found by a model that did not write the code.

- **Showed:** the only cosigning watcher was replaced, and most operators vanished. `exit` failed with the network file of genesis, and `refresh`
  had too few nodes.
- **Cause:** exits asked only the watchers of the file, and only `f + 1` equal answers could add one.
- **Fix:** the registry names the watchers, and TLS authenticates their keys, so any one node can supply a URL. The wallet stores what it finds,
  before each exit and hourly otherwise. The Python SDK looks when a `Client` is created. A Rust program calls `Client::find_new_watchers`.
- **Cost:** one more read of the registry in each command but `balance` and a plain `send`.
- **Test:** the end of `watchers_join_and_leave_through_the_registry`.
