# `link list` failed after an exit

**Found by** a model that did not write the code, on real processes.

**How it showed.** With the operators gone, `link list` worked until the account's first exit, and then timed out. So the funds of open links could not be found.

**Cause.** The search asks for the action of each used nonce. The log has none for an exit, and without a quorum no node says that something is absent.

**Fix.** While no node proves a recent state, the search skips each nonce for which a watcher answers and none shows an action. A first version skipped only the nonces of withdrawals. The simulation
showed that an exit can use a nonce and be listed under another. `exit` now also warns of the open links that it leaves out.

**Cost.** One more proof for each page of the history, and for each decided link.

**Tests.** `links_are_listed_after_exits_without_the_operators`, `links_and_requests_pay_once`.
