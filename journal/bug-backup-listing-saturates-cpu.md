# Listing peers' backups saturated the CPU

- **Found by:** A profile of the `remittance` scenario with 40 operators.
- **How it showed:** While the operators opened their 1,560 channels, 32 cores stayed saturated for minutes with no load from clients.
  `Store::list_keys` took 53% of three sampled guards' CPU.
- **Cause:** Each request about one owner's backups parsed and sorted the names of all owners' files, and storing a backup did so twice.
  Each new channel causes such requests to every member.
- **Fix:** A listing filters file names by the owner before it parses them. The scan for former owners runs at most every 10 s.
- **Test:** `listing_by_prefix_decodes_no_other_key_of_either_copy`.
