# The test of the order of exits raced with the first payment

- **Found by:** A full test run on a loaded machine.
- **How it showed:** `exits_beyond_the_capital_are_paid_oldest_first_and_a_late_deposit_is_credited` timed out once at a
  load average above 200, with all four withdrawals paid in order.
- **Cause:** It waited until all four were pending at once. At 30 ms a block, the first was paid before the last had
  executed.
- **Fix:** It waits until the watcher has executed each one. Its workload, timing and assertions are unchanged.
- **Cost:** None.
- **Test:** The same test.
