# A client confirmed a takeover once for each open request

- **Found by:** Reading the client after a `quorum-loss` run (seed 31877), in which transfers executed but almost none was acknowledged for 35 s. No profile ties that stall to this cause.
- **How it showed:** In the test, concurrent receipts each sent their own request to the watcher.
- **Cause:** Until the first confirmation ended, each response verified the takeover's votes once and its header's votes twice, under the verifier's lock. Each also read the registry and asked every watcher.
- **Fix:** Concurrent callers share one confirmation. The verifier does not check the votes of a known takeover again, or those of a recent header that only lacks the watchers' confirmation.
- **Cost:** 64 more cached headers.
- **Test:** `concurrent_receipts_share_the_confirmation_of_a_takeover`.
