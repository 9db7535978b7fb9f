# Commands replaced key files

Found by a model that did not write the code.

- **Showed as:** `member export-network`, `member report --csv`, `wallet statement --csv` and `wallet receipt --output` replaced a
  key file and exited with 0. Of two parallel `wallet new` or `key new`, both printed an address, and one seed was lost.
- **Cause:** each command had its own writer, which replaced any file. Key files were checked, and later renamed into place.
- **Fix:** `storage::output` replaces only an empty file, or one whose content the caller recognizes. Key files use a rename
  that does not replace. The SDK's statement, `genesis assemble`, a devnet's configs and a run's output directory use it too.
  A scenario no longer deletes a `devnet/` that no scenario made.
- **Cost:** assembling another genesis needs another directory.
- **Tests:** `output_files::*`, `repeated_commands_of_the_owner_pay_once_and_keep_the_reserve`, and those of `storage::output`.
