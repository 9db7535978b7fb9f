# One failed probe made operators drain vaults through Claims

Found by a model that did not write the code.

- **Showed as:** `scenario remittance` with 40 operators ended with vaults still assigned. Its logs were not kept. With 13
  operators on an overloaded machine, operators made 20 deposits to drain vaults although nobody was down, and the one that
  only claims filed Claims after height 4,000, which cannot be repaid by the scenario's deadline.
- **Cause:** a guard refused a probe or a session at once while its view was 5 blocks behind, which is 100 ms at that pace. An
  absence counted as lasting after 30 blocks, even if no second probe had been made.
- **Fix:** a guard waits up to 5 s for a current view, as it does for settlement. A lasting absence also needs 30 failed probes in a row.
- **Cost:** none with blocks of 60 s. With fast blocks, draining starts after 30 s at the earliest.
- **Rerun:** the scenario passed with 40 operators and the same seed. 166 probes failed, and no operator drained a vault.
- **Test:** `single_failed_probes_are_no_lasting_fault_however_fast_blocks_come`.
