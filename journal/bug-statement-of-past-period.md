# No statement of a past period could be read

Found by a model that did not write the code, on real processes.

- **Showed:** in era 2, `statement --from` or `--to` with a time before the settled height failed with "follows no settled committee". So did
  everything else that starts at a time: `member report`, and the search for repeated withdrawal rows.
- **Cause:** the header that bounds a period went through the check for receipts, which refuses any header older than a watcher's statement.
  Tests were too short for a statement to pass their period.
- **Fix:** such a header needs only the certificate of the committee at its height. The end of an open period keeps the whole check.
- **Rejected:** `f + 1` equal answers. A node that downloaded the log has fewer headers, so honest nodes differ.
- **Cost:** a quorum of a retired committee, with a node that the client asks, can move a period's boundary. The entries and the opening balance still need `f + 1` nodes.
- **Test:** `header_below_the_settled_height_bounds_a_past_period`.
