# `send` reports the quoted fee (open)

Found by a model that did not write the code, in 2 of 2 runs and 0 of 2 controls.

- **Shows as:** two accounts paid one new address at once. Both results had a fee of 110, and the statements had 110 and 10.
- **Cause:** the result repeats the quote, but only the first transfer pays for the new account.
- **Fix:** not attempted. The statement is right.
- **Test:** none.
