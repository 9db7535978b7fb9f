# The Node.js store lost committed payments, hung, and crashed its process

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** An open in one process undid another's commits. An open during another's close broke the store for all. `process.exit` during a
  write hung with the write lock held. A full disk, or `close` during a payment, ended the process with an exception that nothing could catch.
- **Cause:** All five were in lmdb-js: its open and close race with other processes, and its writes run on another thread that waits for the event
  loop.
- **Fix:** SQLite, with each transaction inside one turn of the event loop. [node-store.md](node-store.md) has the options and the import.
- **Cost:** A commit blocks the event loop for one sync. The package installs 29 MB more, and needs x64 or arm64. An earlier release cannot open an
  imported directory.
- **Tests:** `clients/tests/node-store.spec.ts`, and `closing a wallet during a payment leaves it to the next one`.
