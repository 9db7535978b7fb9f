# A wrong device clock emptied a statement and repeated a payroll

Found by a model that did not write the code, in 2 of 2 runs and 0 of 2 controls.

- **Showed:** with a clock 10 minutes slow, `statement --from` a time 5 minutes ago was empty. With one a year fast, a restored wallet paid an unnamed payroll again.
- **Cause:** both took the start of a period from the local clock alone.
- **Fix:** a statement's start is in the future only if the newest header agrees. The search for repeats covers the whole history, unless a proved read confirms the clock.
- **Not checked:** `member send` and `statement --follow` also read the local clock.
- **Test:** `slow_clock_hides_no_entry_of_a_statement`. The payroll has none.
