# One rule for old answers

**Problem.** A route had to opt in to a recent view. Seven did, so a cut-off operator reported old members, totals and
committees, and the admin routes checked nothing.

**Decision.** One layer of the replica process matches every path of the route table, including those that it forwards to
the guard. The default is a recent head. Each exception is listed with its reason, and an answer that may be old gets the
header `Tovana-Stale`. A second layer does the same for the admin routes that read the side ledger.

| Option | Why not |
|---|---|
| Watchers refuse an old head unless the request has `Tovana-Accept-Stale` | A watcher cannot tell a partition from an outage, and the wallet of 2ed60bf sends no such header. It could not exit. |
| Operators label too, and refuse nothing | Released clients read no header, and take the answer of `f + 1` nodes. |
| Operators refuse all of `/v1/committees` | A receipt that such an operator serves could not be verified. A scan for takeovers ends only at an empty page, so refusing that page is enough. |
| The age in each body | Most bodies are arrays or `null`. |
| Every read waits for the next block | It would add a block interval to each keyed payment. Only the key route waits, and only without the header, because its body has no height. |

**Left open.** A program that ignores the header still takes a watcher's old head, or the settled ledger, for the present.
