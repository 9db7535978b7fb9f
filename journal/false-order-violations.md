# Transfers that seemed to execute before they were sent

## Problem

Two overload benchmarks ended with violations of P2: "the transfer at (29622, 155) was sent after the
receipt for (29833, 123)". There were 12 among millions of transfers, each about a second out of order.
Their histories had been deleted.

## Guesses

**A refused transfer executed anyway**, and the generator sent the same bytes again with the reused
nonce. That would be a fault of the product. If it were so, the sender's next transfer would nearly
always differ, and be refused with `nonce_used`. A run on a new devnet had 103,726 refusals for
overload, and no `nonce_used`. So this guess was wrong.

**The bytes came from the previous run.** Both benchmarks had started on a devnet whose previous load
had just ended with timeouts, and a mempool keeps an operation for 30 s.

## Experiment

Three overloaded runs, one after the other, on each of three devnets of 4 operators:

| | First runs | Later runs |
|---|---|---|
| Violations | 0 | 363 |
| Fillers that an earlier history also holds | | 132 |
| Other transfers that an earlier history also holds | | 38 |
| Fillers that no earlier history holds | | 193 |

A filler uses up a refused nonce, and sends 1 unit from the account to itself. Ed25519 is deterministic,
so two runs' fillers for one nonce are the same operation. The old one waited behind a gap, the new run
closed the gap, and its own filler then got the old one's receipt. The receipt was right, and so was
the checker's rule. The history was wrong about when those bytes were first sent.

The last row showed a second fault. Fillers ran in detached tasks, so those in flight at the end of a
run were sent but never recorded.

## Options

| Option | Verdict |
|---|---|
| Exempt fillers from the rule | It weakens the check, and misses the 38 |
| Wait 30 s before each run | It hides the cause, and a node that lies about a refusal could still produce a duplicate |
| A random recipient for each filler | It also misses the 38 |
| A random nonce in each signature | Chosen. Every record is then a distinct operation, and the checker is unchanged. |

With that, and with fillers among the run's own tasks, the same experiment on one devnet had no
violation, and no identifier in two histories.
