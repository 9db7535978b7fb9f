# A node accepted a damaged upgrade in its network file

Found by a model that did not write the code, on processes.

- **Showed:** one digit of an exported file was changed. The watcher was ready, certified no deposit, and served a wrong `/v1/era`.
- **Cause:** the network identifier covers only the original genesis, and nothing checked the rest.
- **Fix:** the node refuses to start unless the file's parameters follow from its upgrade. It exits once settlement shows another commit at that height, or none.
  `check_era_start` compares every field, and refuses a start height above the base tip.
- **Test:** `altered_upgrade_in_a_network_file_is_refused`.
