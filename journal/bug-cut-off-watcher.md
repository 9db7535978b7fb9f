# A watcher that was cut off reported old accounts

- **Found by** a model that did not write the code, with a partition that left the watcher its base ledger.
- **Symptom.** After a receipt, the watcher answered with the earlier balance and nonce.
- **Cause.** A watcher answered from an old head, because exits need that without a quorum.
- **Fix.** With no recent block it answers `unavailable`, except in forced progress. The Rust client overrides that with `Tovana-Accept-Stale`, and
  reports such an account with `is_proved` false. Refusing only once a certificate or a checkpoint proved a longer log had left a gap until then.
- **Cost.** Without a quorum, other HTTP clients need that header. A wallet of an earlier release cannot read the account for its exit until forced progress.
- **Remains.** A wallet that reaches only such a watcher receives exactly what it would if all operators had stopped, and must then be able to exit.
  No fix keeps both properties.
- **Tests.** `a_cut_off_watcher_that_gets_no_certificate_reports_no_old_account`, `a_cut_off_watcher_reports_no_account_from_before_a_posted_certificate`,
  `a_cut_off_watcher_reports_no_account_from_before_a_checkpoint`. Expected to fail: `a_client_that_reaches_only_a_cut_off_watcher_reports_no_old_account`.
