# In an outage, a withdrawal file repeated rows of another device

- **Found by:** A model that did not write the code.
- **How it showed:** A file missed an exit that forced progress had executed with no nonce. `exit` posted a replaced row if the history was unreadable.
  `resume` failed after the watcher's restart, and could never end a dropped row with a balance below 111.
- **Cause:** No statement shows a forced import, and the index of posts forgot a block once it was force-imported. `exit` took an error for an empty
  history. A node that was not synced served no page of its history. An expired signature still needed a revocation.
- **Fix:** The index keeps a post until the settled log imports its block, and each comparison reads it. A row that cannot be compared is not sent;
  the next `exit` skips it, so no watcher can block the balance. A node always serves a page that ends inside its log. An expired row ends without a fee.
- **Cost:** The index grows for as long as forced progress lasts. A watcher that lies about the history stops the unexecuted rows of an interrupted file.
- **Test:** `file_without_a_key_is_compared_with_the_history_while_no_operator_is_left`,
  `row_that_cannot_be_compared_or_revoked_stays_unfinished_and_unpaid`.
