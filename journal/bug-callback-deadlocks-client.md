# A Python callback that called the SDK never returned

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** `on_progress` of a large `withdraw_batch`, or of several at once, blocked in its own call.
- **Cause:** The operation's future was not polled during the callback, and held the client's locks and permits.
- **Fix:** Another thread polls it meanwhile.
- **Cost:** A thread for each group of events. The operation no longer pauses during a callback.
- **Test:** `test_progress_callback_can_call_the_wallet`.
