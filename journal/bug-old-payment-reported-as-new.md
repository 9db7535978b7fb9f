# A finished payment is reported again as a new one (open)

Found by a model that did not write the code, in 2 of 2 runs and 0 of 2 controls.

- **Shows as:** a wallet is backed up during a `send`, `withdraw` or `send-base`, which then finishes. An equal command from the backup pays nothing, and prints
  the old payment without `is_repeat`. `resume` on a second device also omits that field for the first device's running withdrawal.
- **Cause:** `is_repeat` comes from the directory's own records, and a copy cannot know what the original has printed.
- **Fix:** not attempted. The identifier in the result is the old one, so a program can detect the repeat.
- **Test:** none.
