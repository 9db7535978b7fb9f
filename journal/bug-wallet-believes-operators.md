# Operators could falsify `balance` and a watcher's URL

- **Found by:** A model that read the code.
- **How it showed:** One node could invent or hide an unfinished withdrawal in `balance`, and `f + 1` could redirect a watcher at `refresh`.
- **Cause:** Neither answer was checked.
- **Fix:** `f + 1` nodes must agree on the list, and a watcher that answers names its own URL.
- **Cost:** `balance` asks `f + 1` nodes.
- **Test:** `check_invented_withdrawal` in `different_commands_for_one_row_pay_it_once`; `operators_cannot_change_the_url_of_a_watcher`.
