# New networks got the rules of era 1

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** With no flag, two devices reported 2,000 as paid and paid 1,000. Era 1 breaks each of the four
  promises.
- **Cause:** Era 2 stayed off until an audit would find nothing, although era 1 has more and worse faults.
- **Fix:** `genesis assemble`, `devnet`, `demo` and `scenario` create era 2, and `--era-1` is for tests. A stored devnet
  is upgraded only by an explicit `--era-2`, so the new default upgrades nobody.
- **Cost:** Transfers have fees, a Claim waits 13,685 blocks instead of 3,240, and channels lock base coins.
- **Test:** `deployment::independent_parties_open_a_network_and_can_monitor_it`.
