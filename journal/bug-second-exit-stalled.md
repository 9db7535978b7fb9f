# A lying watcher stalled a second exit

Found by a model that did not write the code, by reading.

- **Showed:** after a forced exit, one watcher reports the previous nonce with a balance of 0. The wallet then refuses the next exit as unfunded.
- **Cause:** the wallet used only the answers with the lowest nonce, and no receipt proves that a forced exit used one.
- **Fix (era 2):** an exit needs no particular nonce, so the balance is the highest of all answers that no receipt shows to be stale.
- **Cost:** a liar can still make `exit` ask for an amount. In era 1 the exit needs the right nonce, so the fault remains there.
- **Test:** `watcher_that_reports_an_earlier_nonce_cannot_hide_the_balance_in_era_2`.
