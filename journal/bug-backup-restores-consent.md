# A backup restored a withdrawn consent to an upgrade

Found by a model that did not write the code, by reading it.

- **How it showed.** A node that was restored from a backup between `tovana upgrade` and `--cancel` consented again.
- **Cause.** Only the local database knew of the withdrawal.
- **Fix.** Each consent has a random identifier. Its withdrawal creates an empty base coin of a key that derives from
  it, and a node looks for that coin before it offers its input of the commit. The file's inode was rejected as the
  evidence, because a volume's snapshot keeps it.
- **Cost.** One small base transaction for each withdrawn or repeated consent, and one query a block while a consent
  lasts. A disk that is lost before that transaction is sent can still be restored with the consent.
- **Tests.** `a_backup_does_not_restore_a_consent_that_was_withdrawn`.
