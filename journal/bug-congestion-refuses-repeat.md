# In congestion, a repeated withdrawal was reported as not sent

- **Found by:** A model that read the code.
- **How it showed:** `withdraw` said "nothing was sent" and asked for `--fee`, although its key was paid, or its interrupted run could still execute.
- **Cause:** The fee was selected before the command was compared with earlier ones.
- **Fix:** It is selected for the rows that are due, as in Python.
- **Test:** `check_repeat_in_congestion` in `different_commands_for_one_row_pay_it_once`.
