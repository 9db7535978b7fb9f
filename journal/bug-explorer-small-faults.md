# Small faults of the explorer

Found by a model that did not write the code, in a browser.

| Showed as | Cause | Fix |
|---|---|---|
| An exit's fee was below the wallet's. | The post has only the payer's fee. | The fee comes from the statement. Until then it is labelled as the payer's. |
| An exit that waited read "not executed". | Every exit with no record got that text. | It waits until the ledger has imported its block. |
| A finished game had no link to its Claim. | Only open claims are listed. | The game's page follows the claimant's tree from its root. |
| Back lost the row, and a table overflowed at 768 px. | The result arrives after the browser's scroll, and rows need more width. | The page restores the position, and stacks rows below 1,024 px. |
| The identifier that a wallet prints as `Payment` was refused as malformed. | It does not name its account, and no node has an index of it. | The page says which command gives the operation's identifier. It still cannot search for it. |

- **Cost:** At least 13 requests when a finished game's page opens.
- **Tests:** `e2e/test_explorer_outage.py`, `test_fees_rows_and_states_agree_with_the_statement`, `test_false_claim_is_followed_to_its_reject` and
  `test_watcher_answers_searches_with_all_operators_stopped`.
