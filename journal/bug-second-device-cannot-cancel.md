# A second device could not cancel an unconfirmed base payment

**Found by** a model that did not write the code, on real processes.

**How it showed.** `cancel` in another directory sent nothing, and the named payment confirmed.

**Cause.** Only an unspent coin was spent back, and a spend in the mempool counted as spent.

**Fix.** A cancellation replaces any unconfirmed payment under the name, with a higher fee. `--timeout` no longer ends it while it waits for base blocks.

**Cost.** None.

**Test.** `another_device_cancels_an_unconfirmed_payment`.
