# `exit` took a balance that the wallet had spent

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** During forced progress, `exit` without an amount withdrew the settled balance, and voided the wallet's own receipts.
- **Cause:** The wallet raised the nonce past its transfers, and kept the balance from before them.
- **Fix:** It asks for an amount if the watchers' account is older than the directory's last transfer.
- **Cost:** None.
- **Test:** `check_lagging_watcher` in `different_commands_for_one_row_pay_it_once`.
