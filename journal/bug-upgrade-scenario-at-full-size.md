# The upgrade scenario fails with 40 operators (open)

Found by one run of `tovana scenario upgrade --seed 77341`: a release build of `9050148`, on 32 otherwise idle cores, in 13.5 minutes.

- **Showed:** 170,981 of 410,302 transfers timed out, receipts paused for up to 47.8 s against a limit of 10, and 139 of 144 withdrawals were paid.
  An operator reached 1,345 MiB. The commit took 49 blocks, all 5,000 deposits were credited, the false Claim was defeated, and the checker
  found no broken promise.
- **Cause:** unknown. All nodes restart at the commit, and one operator took 7 s to start its guard and over 5 more for its replica. The load
  average was about 128 six minutes later. Whether the five unpaid withdrawals ever executed was not examined.
- **Consequence:** `tovana upgrade` still needs `--accept-unaudited-era`.
- **Test:** only that scenario, which is too large for CI.
