# A restored wallet repeated a posted exit

**Found by** a model that did not write the code, on real processes.

**How it showed.** With no operator left, an exit was final on the base ledger. A restored wallet repeated it, and both were paid.

**Cause.** No query showed an exit between its post and forced progress, and in era 2 it holds no nonce.

**Fix.** Guards index the withdrawals in unsettled blocks by sender, at `/v1/accounts/{address}/exits`. The wallet asks every watcher,
reads each transaction from the base ledger, and checks its own signature. It follows such an exit, and never signs it again.
It searches the mempool itself, and the unimported blocks too if no watcher answers. A watcher that is behind the base ledger does not answer.

**Cost.** A guard reads each base block once more. A withdrawal waits up to 10 s for a silent watcher.
No query shows an exit that only a relay holds; [a lock](bug-relay-held-withdrawal.md) stops that one.

**Test.** `check_posted_exit` in `each_base_payment_is_made_once_whatever_options_and_devices_finish_it`, and
`restored_wallet_finds_an_unimported_exit_and_signs_files_without_a_quorum`.
