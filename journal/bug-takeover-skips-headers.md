# A replica skipped the headers and committee changes before a takeover

- **Found by** a model that did not write the code, by starting an empty watcher after a takeover while its peers were paused.
- **Symptom.** `/v1/committees` lacked a change, and histories had the takeover's height and no time.
- **Cause.** After 10 s the replica copied the settled segments, which have no headers, and never asked its peers again.
- **Fix.** The log shows such a range, because the takeover's header covers it. A task downloads and verifies its headers and changes.
  Histories, statements and committees are `unavailable` until they have arrived, or a quorum has answered without them.
- **Remains.** If no live node has the headers, as for a log that a slashed quorum withheld, entries get the next header's time.
- **Test.** `a_node_that_takes_segments_from_settlement_downloads_their_headers`.
