# With the watcher down, the Python SDK paid one key twice

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** After an upgrade, a second host with the network file of genesis repeated a keyed payment while the
  only watcher was down. It was paid again.
- **Cause:** The client asked only watchers for the era, and took no answer for era 1, which ignores the ledger's keys.
- **Fix:** If a watcher is silent, all nodes are asked; the base ledger authenticates the commit. Without an answer from
  a watcher or `f + 1` nodes, the era is unknown, which is an error.
- **Cost:** With a network file of era 1 and no reachable node, Python's `Client()` raises `UnavailableError`, where its
  first call did.
- **Test:** `eras::era_is_unknown_until_the_watchers_or_enough_nodes_answer`.
