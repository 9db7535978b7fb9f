# A restored operator was left out of vaults

Found by a model that did not write the code, on real processes.

- **How it showed.** All nodes lost their disks in turn, each ready before the next. The last operator found no backup
  of its channels, and signed no vault again. So did an operator that lost its disk within a second of accepting a
  channel.
- **Cause.** An owner refilled a restored holder only every 300 s, and `/ready` ignored that. A claimant gave its
  receipt before any peer had the channel.
- **Fix.** A starting node asks every owner for its backups, and with an empty disk is not ready until they answer, for
  at most 10 s after it has caught up. A claimant gives no receipt and no Reject signature for a channel until over a
  third of the members have stored it.
- **Cost.** One round trip for each channel, which now needs `f + 1` reachable members.
- **Test.** `channel_has_copies_before_its_receipt_and_before_a_restored_holder_is_ready`.
