# An aborted TypeScript call kept a lock for ever

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** After an abort at the `stored` event, every later transfer of the account waited, in each process that shared the directory.
- **Cause:** The abort dropped the Rust future while it awaited `tryLock`. JavaScript had taken the lock, and no Rust value owned it yet.
- **Fix:** A task that cannot be dropped awaits `tryLock`, and sends the owning value through a channel. With no receiver, the value is dropped.
- **Cost:** One task for each attempt at a lock.
- **Tests:** `an abort after any number of steps leaves no lock held`.
