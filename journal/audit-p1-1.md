# Audit of P1 and the wallet's word

**The promise.** A deposit is credited once, after 6 confirmations. The wallet never funds a vault that the
honest watcher did not sign, never pays twice, never reports what did not happen, and never locks or loses
money. The audit covers era 1, and was done by a model that had not written the code.

**Method.** For each reply, write and other party in `client`, `keys` and the wallet commands, ask what one lie
or one failure does. Each suspicion became a test, in `client/tests/lying_nodes` or
`cli/tests/cluster/wallet_recovery.rs`. The Python client's request code was read, and not tested.

## Findings

| What happened | Fix | Test |
|---|---|---|
| The honest watcher had joined later, and missed one request for the roster. The wallet accepted a vault without it, although its network file listed it. | A listed watcher with a live lease is required. Listing gives no trust, and only genesis watchers have a lease from height 0. | `listed_watcher_is_required_although_it_does_not_answer` |
| `f + 1` operators removed that watcher from the file at `refresh`. | It stays until it signs a `Leave` or its lease lapses. | `operators_cannot_remove_a_live_watcher_from_the_node_list` |
| `withdraw --file --from-nonce` paid a row again that a forced exit had paid. Censoring operators can turn any row into one. | The search stops at a forced exit. | `row_that_a_forced_exit_paid_is_not_withdrawn_again` |
| One lying watcher made the wallet report a live withdrawal as refunded, and stop forcing it. | Every watcher is asked, and all must report failure. | `lying_watcher_cannot_end_an_exit_although_the_honest_one_misses_a_request` |
| One watcher invented an unpaid withdrawal. `exit` stored it, and it held the next nonce. | Recovered withdrawals are not stored. An unsigned one needs all watchers that answer. | `withdrawal_that_a_watcher_invented_does_not_lock_the_wallet` |
| A file's unfunded row held its nonce, and the later rows waited for their deadline. | An unfunded row holds nothing. Later rows end as unfinished. | `unfunded_row_of_a_file_does_not_lock_the_wallet`, `exit_after_an_unfunded_one_ends_without_a_refusal` |
| A relay refused a pending withdrawal whose deadline the wallet had renewed. | It ignores the deadline. | `pending_withdrawal_is_relayed_with_any_deadline` |
| A bare `exit` needed a watcher's answer to force stored withdrawals. `fd3505e` did not. | That failure is a warning. | `stored_withdrawal_is_forced_while_no_node_answers` |
| Lying nodes had a credit reported at 1 confirmation. | The wallet counts to 6 itself. | `credit_is_not_reported_before_the_last_confirmation` |
| An expired deposit was dropped without cancellation unless a write *after* its broadcast had succeeded. No record of `fd3505e` has that flag. A second report lacked `is_repeat`. | Every stored deposit counts as broadcast. One function reports all base transactions. | `stored_deposit_is_reported_once_or_else_cancelled` |
| `send-base` forgot a payment at its broadcast, so a reorg lost it. Two payments could take one coin. | It ends at 6 confirmations, and reserves its inputs. | `base_payment_that_a_reorg_drops_is_broadcast_again`, `base_payments_do_not_replace_each_other` |
| A stranger's large unconfirmed coin was selected first, so replacing it undid the payment. | Confirmed coins come first. | `coin_that_its_sender_can_replace_is_selected_last` |
| Default fees had no limit. | A fee above the amount needs `--fee`. | `default_fee_never_exceeds_the_amount` |
| A restored wallet could not deposit a whole coin of its older address, because it paid for a merge. | Either key funds a deposit directly. | `restored_wallet_deposits_a_whole_coin_of_its_older_address` |

## What held

- The order of reads under a reorg, expiry and reposting of a running exit, the posting order of a file's
  exits, and the congested withdrawal fee. Each now has a test. The first test of the posting order
  passed with the ordering removed, because the posts competed for one coin. It now checks when each post starts.
- A directory that the `fd3505e` binary left with an unfinished deposit and withdrawal resumed against old and
  upgraded nodes, and kept its address. Two equal withdrawals in a row were both paid, its receipt verified, and
  its payroll continued under its file's name. A restore from its mnemonic saw and spent every base coin.
- `spare_connector` still fails if a copy reuses the spare, and `watcher_answers_when_every_operator_is_gone` still
  takes the unproved path (both by reading). `payroll_pays_each_row_once` had stopped covering an interrupted payroll
  with no `--name`. `interrupted_payroll_without_a_name_is_finished_by_its_rows` restores that.

## What remains

All of these are by reading.

- `exit` reads the account from any one watcher. A liar among several can refuse it, or have it signed with a
  future nonce, which may execute after the user has repeated the exit. A halted ledger has no certified root to
  prove against, and requiring agreement would let the liar stop every exit.
- A lying watcher can keep a failed withdrawal unfinished. If the honest one is silent for 30 blocks, the others decide.
- A refusal or an expiry does not revoke a signature. Until another operation takes the nonce, a refused
  operation can execute once it is funded, and an expired withdrawal once somebody pays it.
- A newly seated watcher is required only from its first renewal, up to 30 blocks later. `f + 1` operators can
  still change a watcher's URL at `refresh`.
- With every operator gone, a relay takes nonces only 64 ahead of the account's. Later rows of a file need the
  wallet's own coins, or wait for an import.
- A deposit's fee bump or cancellation evicts a payment that spends its unconfirmed change. That payment ends with an error.
- `balance` takes its list of other devices' withdrawals from one node.
- `fd3505e` did not record single transfers. For 62 days, a payroll under a new `--name` stops if a row equals one.
