# A watcher's rollover locked its capital for exits

Found by a model that did not write the code, on real processes.

- **How it showed.** A watcher with eight vaults deposited seven to roll vaults over. The operators vanished, and an exit of one vault missed its two days.
- **Cause.** A rollover left one vault on every node. On a watcher that is the bid reserve, which no exit may take. The departed signer signs no Release, so the deposit returns only after a Claim's timeout.
- **Fix.** A watcher takes a turn only if no operator among the signers has a seat, or if its owner asks. Every node deposits only the spare coins that `send-base` would send.
- **Cost.** If the surviving operators have no spare coins, a rollover waits for them, or for `tovana upgrade --roll-over` on a watcher.
- **Test.** `watcher_leaves_a_rollover_to_the_surviving_operators`.
