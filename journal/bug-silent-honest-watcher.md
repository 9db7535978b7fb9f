# Lying nodes answered for a silent watcher

- **Found by:** A model that read the code.
- **How it showed:** While the honest watcher did not answer, another could deny a receipt or end a withdrawal as failed, and operators could change its URL.
- **Cause:** After a timeout, the wallet took a silent watcher for one that had left.
- **Fix:** The base ledger decides that: each cosigning watcher with a live lease must answer. A new URL needs the watcher's signed `Announce`.
  A balance and an unused key need only the watchers that answer, because an exit must not wait, and the ledger checks both. So a liar can
  still choose a balance that is shown with `is_proved` false.
- **Cost:** While too few operators answer, a crashed watcher stops other queries for up to `cosigner_lease` blocks. It delays the report of a failed withdrawal as long.
- **Test:** `faulty_watcher_denies_no_receipt_while_the_silent_watcher_has_a_lease`, `lying_watcher_cannot_end_an_exit_while_the_silent_one_has_a_lease`,
  `operators_cannot_change_the_url_of_a_watcher`, `empty_list_of_unpaid_withdrawals_needs_no_silent_watcher`.
