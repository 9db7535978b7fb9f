# A credited deposit was lost after a long outage

Found by a model that did not write the code.

- **Showed:** all nodes crashed between a deposit's credit and the next checkpoint, for over 4 × `inclusion_timeout`. The balance was then 0.
- **Cause:** forced imports overtook the unsettled log and expired the certificate, so the logged `RegisterVault` failed. The watcher gave up too.
  A logged withdrawal, a watcher's application and an idempotency key expired in the same way.
- **Fix (era 2):** a logged operation expires by the last import in the log. A deposit that confirmed in time can be registered at any height, and
  the watcher posts it. That ends when a watcher of its roster loses its seat, or the keys of former members could mint a vault from an old output.
- **Era 1:** its rules are frozen, so the deposit stays uncredited there. An upgrade now sweeps and credits it,
  and the wallet recognizes that sweep as the credit.
- **Cost:** one roster record for each base block is kept for good.
- **Tests:** `eras/outages.rs` in the ledger, and `sweep_credits_a_funded_deposit_whose_certificate_expired_unregistered`.
