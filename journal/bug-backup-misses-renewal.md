# A backup reports the expiry of a renewed withdrawal (open)

Found by a model that did not write the code, on real processes.

- **Shows as:** a withdrawal was signed, backed up, and then renewed by the original directory. After the first deadline and another payment, the backup
  reported "expired unexecuted". The retry under a new key paid, and so did the original's `resume`.
- **Cause:** only one directory knows the new deadline.
- **Fix:** not attempted. Use only one copy of a directory, or retry under the same idempotency key.
- **Test:** none.
