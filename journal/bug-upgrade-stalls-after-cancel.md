# No upgrade started after a watcher had cancelled one

Found by a model that did not write the code, on real processes.

- **How it showed.** A watcher cancelled a signed upgrade, and restarted. After the next consent, it reported for good
  that it had no channel.
- **Cause.** The prefetcher ended for a channel that was not live, as those of the next era are while no consent is
  given. The opener could also open a second set of them as the abort became final.
- **Fix.** The prefetcher waits until the root is spent. The opener skips a program that has just stopped being the next
  one.
- **Cost.** None.
- **Test.** `upgrade_goes_on_after_the_watcher_cancels_restarts_and_consents_again`.
