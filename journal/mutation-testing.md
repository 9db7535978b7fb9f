# Mutation testing

An audit of release 0.1.0 removed or weakened 337 checks on money, and 104 of those changes failed no
test. Its list covered only the checks that it thought of, so this round generated the mutants with
cargo-mutants 27. [The manual](../docs/testing.md#other-tests) has the command, and [design-tests.md](design-tests.md#mutation-testing) what the
selection leaves out.

## Options

| Option | Result |
|---|---|
| Every function of the seven crates | Not run. Most of the guard is I/O that only process tests reach, and those need about 6 cores for each mutant. |
| The workspace's tests for each mutant | Not run, for the same reason. |
| Selected functions, with the tests of their own crate | Chosen. 1,783 mutants took 7 minutes on 352 cores, with 2 cores each and dependencies built. It is stricter: a mutant that only another crate's tests catch counts as a survivor. |

## The audit's list

Outside `ledger` and `protocol` ([era-2.md](era-2.md#mutants)) it has 22 changes in `bridge` and 25 in
`client`. With new tests, each change was applied again, and 46 fail a test. The other is equivalent:
`ChannelRejects::verify` compares a length that its only caller has checked with `is_well_formed`.

## Counts

The first run already had those tests and seven of the payer. The second ran every mutant again, on
`8481ef4` with tests for the first run's survivors.

| Crate | Survived the first run | Mutants of the second | Did not compile | Failed a test | Timed out | Survived | Remain |
|---|---|---|---|---|---|---|---|
| `protocol` | 47 | 177 | 35 | 142 | 0 | 0 | 0 |
| `ledger` | 33 | 671 | 67 | 569 | 26 | 9 | 9 |
| `bridge` | 6 | 247 | 56 | 191 | 0 | 0 | 0 |
| `client` | 51 | 273 | 43 | 206 | 2 | 22 | 16 |
| `dispute` | 9 | 81 | 14 | 67 | 0 | 0 | 0 |
| `guard` | 27 | 255 | 23 | 231 | 0 | 1 | 1 |
| `broadcaster` | 21 | 79 | 1 | 78 | 0 | 0 | 0 |
| Total | 194 | 1,783 | 239 | 1,484 | 28 | 32 | 26 |

- Six more of `client` got tests after the second run, and each was then seen to fail one.
- Two of the first run's survivors changed a constant of era 2, and were dropped from the selection.
- A timeout counts as detected. The limit was 50 s for `ledger`, whose tests take 6 s on 8 cores, and 150 s
  for the others.
- Code that changed after `8481ef4` has not been run again.

No survivor was a bug in the product. The most serious gaps were these:

- A move's or a Reject's bid could stop doubling, and the fee simulations still passed.
- The digests of a batch statement, a signer set and a committee could be constant within `protocol`.
- `Totals::is_balanced`, on which every test of the ledger relies, could always return `true`.
- A client for exits could ask and believe the operators.
- A posted operation could lose its deadline when an earlier one was covered.

## Survivors

Four are equivalent:

| Function | Change | Reason |
|---|---|---|
| `Account::to_bytes` | OR to XOR | The nonce and the balance have no bit in common. |
| `mark_posted` | OR to XOR | Each bit of the mask is set once. |
| `list_successors` | `<` to `<=` | It moves only `address`, which the next step removes. |
| `Client::check_vault` | `<` to `<=` | It differs only if two clock reads are equal, and then repeats one request. |

Seven were in era 2's branches of shared functions. Each has a test now, and was applied again to see it fail:

| Function | Change |
|---|---|
| `step_posted` | `cost > MAX_POSTED_COST` to `>=` |
| `read_proved_transaction` | `> SMALL_PROOF_COST` to `>=`; `MAX_LOGGED_PROOF_COST / 4` to `% 4` |
| `charge_proof` | `proof_cost > 0` to `>=` |
| `create_withdrawal` | `route == Route::Segment` to `true`, so a second post of a forced exit is not refused |
| `admit` | The subtraction in `added_weight` to an addition |
| `check_committee` | `operators.len() - quorum` to a division, which is equal for four operators |

Fifteen of `client` change when or whom it asks, and not what it accepts. Each now has a test of a value or
a lower bound. The mutants have **not been run again** against these tests:

| Function | Count | What changes |
|---|---|---|
| `read_account`, `Poll::for_single_pass` | 2 | A timeout |
| `stream_payments` | 1 | The retry delay does not grow |
| `accept_answers`, `count_refusal` | 5 | Latency samples, the suspension of a node, and the backoff after `overloaded` |
| `certify_deposit` | 4 | The delay before a second coordinator is asked, and the timeout of each |
| `Verifier::verify_header` | 2 | The cache holds 65 or 66 headers in place of 64 |
| `poll_credit` | 1 | An overdue registration is posted one block earlier |

## What went wrong

- cargo-mutants 27 applies no name filter to mutants that delete a struct field. So each such mutant of a
  selected file runs, which is how several timeouts came into the selection.
- The first test of `with_timeout` raced a loopback request against a timer. It caught its mutant in one
  run and missed it in the next. It now uses nodes that never answer.
- Cosigning in `guard` (`has_operator_quorum`, `list_required_channels`, `get_signer`) needed a whole
  `Guard`, so it was not mutated. Its checks are now pure. Of their 92 mutants, a later run had time for 75: 67 were
  caught, 7 did not compile, and one is equivalent (`RegistrationHost::count_transactions`, which no registration
  calls). The other 17, all in `permits/registration.rs`, have not been run, nor have those of `permits/cancellation.rs`.
