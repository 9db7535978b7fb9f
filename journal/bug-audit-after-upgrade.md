# `audit` flagged honest Releases after an upgrade

Found by a model that did not write the code.

- **Showed as:** with the devnet's own network file, `audit` reported a Release as a violation of P3.
- **Cause:** the checker took the era from a file that predates the upgrade.
- **Fix:** `audit` looks for the upgrade, as a wallet does, and saves that network.
- **Cost:** an audit of an era 1 network needs a watcher that answers.
- **Test:** `members_upgrade_by_command_and_wallets_follow`.
