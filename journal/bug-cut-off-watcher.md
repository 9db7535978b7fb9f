# A watcher reported accounts although it had proof of later blocks

- **Found by** a model that did not write the code, with a partition that left the watcher its base ledger.
- **Symptom.** After a receipt, the watcher answered with the earlier balance and nonce.
- **Cause.** A watcher answers from an old head, because exits need that without a quorum. Refusing on a longer checkpoint had been undone:
  a quorum that withholds its blocks could then block every exit.
- **Fix.** It answers `unavailable` once a posted certificate or a pending checkpoint proves a longer log, except in forced progress. The Rust
  client overrides that with `Tovana-Accept-Stale`, and reports such an account with `is_proved` false.
- **Cost.** While a quorum withholds a certified block, a wallet of an earlier release cannot read the account for its exit.
- **Remains.** With neither proof, the watcher receives exactly what it would if all operators had stopped, and must then answer. No fix keeps
  both properties. A certificate of a later committee is no proof, because the watcher cannot verify it.
- **Undone.** Refusing at every old head passed the last test below. But released wallets send no header, so they could not exit with all operators down.
- **Tests.** `a_cut_off_watcher_reports_no_account_from_before_a_posted_certificate`, `a_cut_off_watcher_reports_no_account_from_before_a_checkpoint`.
  Expected to fail: `a_cut_off_watcher_that_gets_no_certificate_reports_no_old_account`.
