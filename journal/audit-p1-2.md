# Second audit of P1 and the wallet's word

The promise and the method are those of [the first audit](audit-p1-1.md). Another model did this one, under era 1.
It started from the first one's open list, and then read `send`, payrolls, proved balances, submissions and the
Python client. It did not read the deposit code or `keys` again.

## Findings

Most have one cause: the code treated *any* watcher as the honest one.

| What happened | Fix | Test |
|---|---|---|
| A client without operators always asked the first watcher of the file. If that one accepted each relay request and posted nothing, a wallet without base coins could not exit: the honest watcher got no request in 300 blocks. Connectors took the same path. | Each request starts at a random watcher. | `exit_without_coins_reaches_the_honest_relay_although_the_first_watcher_drops_it` |
| That watcher also selected the nonce and the balance of an `exit`. | See below. | `lying_watcher_neither_selects_the_nonce_of_an_exit_nor_lowers_the_balance`, `unproved_nonce_waits_for_a_watcher_that_missed_a_request` |
| While the other nodes' answers were lost, one watcher refused a transfer twice. The client reported a refusal, on which `send` forgets the transfer, although it had executed. | All watchers must give the same refusal. Otherwise the transfer stays unfinished. | `lying_watcher_cannot_refuse_a_transfer_that_has_executed` |
| With the operators gone, the liar decided any read, a nonce included, if the honest watcher missed one request. | The read waits for every watcher until its timeout. | `read_without_operators_waits_for_every_watcher_until_the_timeout` |
| A refused transfer executed later, and the repeated `send` paid again. | The wallet records refused transfers, and looks up their nonces before it signs an equal one. | `refused_transfer_that_executes_later_is_not_paid_again` |
| `balance` showed a nonce that the directory had used; one node's proof may be 5 s old. Scripts pass it as `--from-nonce`, which would count the last batch's payments as rows of the next. | `balance` applies the same lower bound as `send`. | `balance_never_shows_a_nonce_that_the_directory_has_used` |
| One watcher's `not_found` hid a receipt, without which a recovered withdrawal is never forced. | Among watchers, a refusal needs all that answer. | `lying_watcher_cannot_hide_a_receipt` |
| A watcher that denied each post had the wallet post again every 10 blocks, with its own coins if no relay did. | The delay doubles. | `exit_is_reposted_at_growing_intervals_if_a_watcher_denies_each_post` |
| One watcher could stop `exit AMOUNT` with an invented equal withdrawal, or have a bare `exit` signed for more than the balance. | The first uses the recovery rule of a bare `exit`. The second asks for an `AMOUNT`. | `exit_is_paid_although_a_watcher_inflates_the_balance_and_invents_an_equal_one`, the only one here that was not run on the old code |
| The Python client followed a node's redirect to another server. | It follows none. | `test_redirect_to_another_server_is_not_followed` |

The first row was found because three tests with a lying watcher passed on the old code: the liar was listed second.

## The nonce of an exit

| Option | Result |
|---|---|
| Agreement | The liar stops every exit |
| The lowest answer | Never a future nonce, but the liar answers 0 |
| The lowest answer that no receipt refutes | Built first. If the honest watcher lags, a receipt refutes it, and the liar's future nonce is left (`future_nonce_is_rejected_although_the_honest_watcher_lags`). |
| The lowest answer, raised to the nonce after a receipt with the account's signature | Chosen |

The balance is the highest at that nonce, because an unfunded exit moves no money.

## What held

By reading: a payroll saves nonces before it sends, and takes a new one only for a superseded row. A proved
balance is bound to its address, root, age and height. The Python client checks a receipt's encoding, inclusion,
certificate and operation.

## What remains

All of these are by reading.

- A forced exit has no receipt. If it was the account's last operation, a liar can report its nonce again. The new
  exit then cannot execute, and stays unfinished until the user removes the liar from the network file.
  The fix is a route that names the base transaction of a posted operation.
- If the honest watcher is silent for all of `--timeout`, the others decide. So with every operator gone,
  a dead watcher in the network file adds that timeout to each unproved read.
- A quorum and a lying watcher can raise the nonce with a fork's receipt for an operation that the user signed.
- The Python client believes its one node's nonce. A stale one returns an equal earlier payment's receipt, and a
  future one leaves a transfer that executes later. It needs the account proof, whose tree uses a raw
  compression function that `hashlib` does not expose.
- A new `Wallet` of the SDK, or a second directory, can get an equal payment's receipt from the last 5 s.
- A refused or expired *withdrawal* that executes later is detected only while it is unpaid.
- The first audit's other open items are unchanged.
