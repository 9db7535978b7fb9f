# Failures that other bridges had

Each row is a failure from a public audit, fix or incident report of another bridge. It names
Tovana's defence, and the tests that fail without it. Run one with `cargo test -p tovana-CRATE NAME`.

| Failure | Defence | Tests (crate: name) |
|---|---|---|
| A disproof was sent once, too early, and never retried | A move follows from the chain, and is rebroadcast in every block until it or a conflict is final. | dispute: `move_order`, `an_honest_watcher_rejects_every_false_claim`; chain: `transaction_returns_after_eviction_reorg_and_restart` |
| One bad state machine halted all the others | A malformed transaction is a no-op. A claim with no valid Reject is set aside. Each game is a task of its own. | dispute: `challenge_flood`; ledger: `forged_claim_among_many`; node: `a_task_that_fails_or_panics` |
| An operator moved its stake to avoid slashing | A leaver's stake is locked for `certificate_lifetime` and until its claims resolve. Half stays while a live vault lists it. | ledger: `stake_is_released_only_after`, `leaving_before_or_after_a_false_claim`, `stake_cannot_be_moved_out` |
| A slashed operator blocked new deposits | Slashing removes the seat, and a vault needs only a quorum of the seated operators. | ledger: `slashed_operator_neither_blocks`; cli: `signers_exclude_a_claimant` |
| An RPC error was read as the end of a list | Only the base ledger's explicit tip frame ends a scan. A failed read is an error, never an unspent output. | chain: `a_broken_stream_is_never_taken_for_the_tip`; dispute: `failed_read` |
| The node used `>=` where the chain used `>` | One function turns a timeout into a deadline. Tests try each timeout at T − 1, T and T + 1. | dispute: `timeout_boundary`, `schedules`; base: `timelocks_open_at_exactly_their_height`; bridge: `repaid_exactly_at_claim_timeout`; settlement: `settlement_and_the_ledger_agree` |
| The start-up scan missed events | A node stores no game state. It reads the whole game from the chain at each move. | dispute: `restart`, `schedules`; cli: `a_watcher_wins_through_crashes`, `watcher_disk_loss` |
| A validator whose move was front-run got stuck | Each watcher has its own channel. A claim that another has rejected is skipped. | dispute: `racing_watchers`; chain: `conflicted_and_invalid_parents` |
| A signing nonce was not bound to its message | Secret nonces are random, hold their messages, live in memory, and are consumed by signing. | bridge: `a_signer_restarted_in_mid_round`, `a_nonce_signs_once`, `every_schedule_is_safe` |
| A reorg redirected an honest move | A challenger keeps the labels of every fork, and reveals no selection for labels that it could lose. A claimant answers only a final Select. | dispute: `reorg`, `schedules` |
| A rotation transfer was minted as a deposit | A credit needs both a certificate and an output under a Deposit tag. A rollover is a real deposit and a real repayment. | ledger: `moving_a_vault_mints_nothing`, `rollover_pays_its_fee`; cli: `replacing_every_operator` |
| A reorg minted a deposit twice | The ledger imports only blocks with a finality signature, each once. An outpoint has one record. | cli: `a_deposit_is_credited_once`; chain: `transaction_is_final_at_six_confirmations`; ledger: `deposit_is_credited_once` |
| One burn could exit many times | An operation has one encoding and one nonce on both routes. The same terms under a new nonce are refused. All Payouts of a withdrawal spend one connector. | ledger: `no_other_encoding_of_a_withdrawal`, `replayed_withdrawal` |
| A node both paid and refunded after a restart | The final spend of the connector decides between payment and refund, and no node's memory does. | cli: `races_never_pay_twice`; ledger: `paid_withdrawal_is_never_refunded` |
| A timed transaction was evicted in every block | Its anchor is under its sender's key. The base ledger admits an evicted package again when the conflict disappears. | dispute: `fee_child`; base: `replacement_cycling`; the `challenge-flood-scattered` [scenario](../docs/testing.md) |

## Do the tests catch them?

Each of these bugs was planted in the product's code, one at a time, and the named test failed.
[Simulation](design-tests.md#planted-bugs-in-the-other-simulations) lists more.

| Planted bug | Test |
|---|---|
| A transaction is broadcast only once | `transaction_returns_after_eviction_reorg_and_restart` |
| A claim with a bad signature ends the plan of Rejects | `challenge_flood` |
| A member that has left cannot be slashed | `leaving_before_or_after_a_false_claim` |
| A slashed operator keeps its seat | `slashed_operator_neither_blocks` |
| A broken stream counts as the tip; a failed read counts as unspent | `a_broken_stream_is_never_taken_for_the_tip`; `failed_read` |
| The node's deadline, or the chain's timelock, is one block late | `timeout_boundary`; `timelocks_open_at_exactly_their_height` |
| A restart reads only the last Assert | `restart` |
| A claim that is already rejected ends the plan | `racing_watchers` |
| A restart derives the same nonces | `a_signer_restarted_in_mid_round` |
| A Select answers labels that a reorg could take away | `reorg` |
| Any output can be credited, with or without a Deposit tag | `moving_a_vault_mints_nothing` |
| A block is final at 5 confirmations | `transaction_is_final_at_six_confirmations` |
| Another connector signature makes another withdrawal | `no_other_encoding_of_a_withdrawal` |
| A paid withdrawal is refunded | `paid_withdrawal_is_never_refunded` |
| Anyone can spend an anchor; an evicted package is forgotten | `fee_child`; `replacement_cycling` |
