# One hung operator delayed every payroll of era 1

- **Found by:** `payroll_pays_each_row_once_by_its_nonce_in_era_1`, which failed in about half of its runs on an idle machine.
- **How it showed:** With two operators paused, `send --file` lost 2 s, and then ended with `unavailable` before it had stored the payroll.
- **Cause:** [The era check](bug-one-watcher-selects-era.md) waited for every node.
- **Fix:** It ends once every watcher and `f + 1` operators have answered.
- **Cost:** If every honest node among those is cut off from the commit, a slower node no longer reveals the upgrade.
- **Test:** The same test, unchanged.
