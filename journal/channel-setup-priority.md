# Channel setups yield to receipts

## Problem

Forty operators need 1,560 channels among them, and open them in their first 14 minutes. On one machine that took about three cores,
at the priority of consensus, and [`remittance` timed out](bug-remittance-saturates-one-machine.md) on some seeds.

## Options

None was timed by itself at 40 operators. The rejections are by reasoning.

| Option | Judgement |
|---|---|
| Open all channels before the measured load | It changes the scenario and not the product. |
| Pause while the side ledger has traffic | A busy network would never get these channels. |
| `SCHED_IDLE` | It has 0.3% of a contended core. Whoever can keep an operator busy could then stop the channels that matter once every watcher is dead. |
| A higher nice value alone | It sheds no load. Setups start on a fixed schedule, so more slow ones would run at once, and take the same CPU time. |
| Space setups by their whole duration | A slow claimant could then delay the channels against all others. |
| **Nice +10, and spacing by the duration of the node's own last job** | Chosen. A job gets about a tenth of a contended core. When jobs take 3 s or more, 41 members each start a setup every 123 s in place of every 20 s. |

Only a setup between two operators yields. Both sides can tell that from the offer, so no message changed. Signers require only the watchers'
channels, and a watcher's only challengers may be operators, so every setup with a watcher keeps its priority.
A background call has its own lock and its own verification permits. With shared ones, it would have held up a standing watcher's relayed call,
and the signer would have blamed the claimant for the timeout.

## One compilation less

The claimant compiled the graph for the offer, and again for the confirmation. It now keeps the last four graphs, by the digest of the offer.
A setup thus has two compilations in place of three, and derives the labels' hashes once in place of twice.

In a profile of a devnet that opened its 32 channels, the scripts' SHA-256 and RIPEMD-160 fell from 13.5 to 8.3 CPU seconds.
That is one run of each build, side by side on a loaded machine.
