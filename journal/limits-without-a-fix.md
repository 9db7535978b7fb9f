# Which limits have no fix

These are arguments by a model, not proofs.

| Limit | Is a fix possible? |
|---|---|
| Receipts need 27 honest operators of 40 | **No.** With `f` silent operators, `40 − f` votes must be enough. Two such quorums share `40 − 2f`, of whom one must be honest, so `f` is at most 13. More needs a bound on network delay, or a wait for the base ledger. |
| An operator with a lost disk counts as faulty until it has caught up | **Not without other storage.** It cannot tell a history in which it voted from one in which it did not, if only faulty peers have that vote. So it either stays silent or risks a second vote. A second copy of the journal, synced before each vote, would do. |
| Against a colluding quorum, the honest watcher must be a cosigning one | **No, on this base ledger.** Scripts cannot restrict where an output goes. Only a signer's refusal keeps a vault inside its graph, so all signers together can spend it with no Claim to challenge. |
| That watcher needs coins for fees | **No.** Blocks go to the highest bids, and a cheater can bid. A presigned fee is fixed, and so can be outbid. |
| Exits are paid in two days only up to the honest members' capital | **No, on this base ledger.** A vault's spends are signed at its deposit, when its later owners are unknown, so it can repay only a member. That takes `claim_timeout` if any signer refuses a Release, and the Rejects of all false Claims need that long. |
| A fork takes what an operator fronted | This entry first said no, which was wrong. [It is fixed.](bug-fork-takes-fronted-coins.md) |
| Any signer can block an upgrade or a Release | **No.** Both spend a vault outside its graph. If all signers but one could do that, they could steal it when that one is the honest watcher. |
| A cosigning watcher can stop deposits | **No.** The ledger cannot tell a watcher that refuses from an honest one that a quorum never asks. Presigning on the base ledger would show which, at a cost of several blocks and a transaction for each signer and round. |
| A stranger who challenges trusts its lender | **Only in part.** The bond's return could be presigned. But a Reject needs the claimant's signature, and a guilty claimant signs none, so a latecomer must use a channel whose secrets another has held. A standing watcher trusts nobody. |
| One key signs the simulated base ledger's finality | **Yes, and it was not built.** The guest could verify proof of work, or a committee's signatures. That is another base ledger. |
| The side log is never pruned | **Yes, and it was not built.** A new watcher needs the whole log only because it trusts no state root. A validity proof of settlement would replace the log. A snapshot that members sign would too, but the new watcher would then depend on an earlier honest one. |
| An exit takes funds that an unsettled log had spent | **Yes, after a total outage, with [a seal](seal.md).** **No** if only a member that lacks the block is up, by [a proof](receipts-against-exits.md). |
