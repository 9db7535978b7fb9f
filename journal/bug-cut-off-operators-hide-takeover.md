# Cut-off operators hid a takeover, and reported old members

Found by a model that did not write the code.

- **Showed:** with two operators cut off behind a takeover, a statement omitted payments, and `watch` reported dropped blocks.
  Such a node also gave old members, totals and committees. A lagging node denied a key that had just been used.
- **Cause:** those routes did not need a recent view. The client combined a list of takeovers with headers from other nodes.
- **Fix:** [one rule](freshness-rule.md) for all routes. The client skips a list that ends before the epoch of its headers, and takes
  the end of a history and the takeovers from the same nodes. A state proof is `unavailable` if the log was rolled back during the
  request; that race was found by reading, and was not reproduced.
- **Cost:** an operator without a quorum serves no members, totals or claims. A statement reads its opening balance after its end, which
  is one more round trip. Without `Tovana-Accept-Stale`, a key's record waits for one block.
- **Tests:** `no_route_or_member_command_gives_an_old_answer_as_new`, `every_route_is_classified` and
  `nodes_that_lack_a_takeover_hide_no_entry_of_a_statement`.
