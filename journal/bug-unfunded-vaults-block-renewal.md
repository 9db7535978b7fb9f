# A lasting flood of deposit requests can block a renewal of era 2 (open)

Found by a model, by reading. Not reproduced on processes.

- **Shows as:** with 256 unfunded vaults at each of 40 coordinators, a renewal needs more than 8,192 sweeps, and does not start.
  Revoked permits end that, so the flood must go on.
- **Cause:** the cap on unfunded vaults is for each coordinator, and deposits pause only once an attempt has started.
- **Fix:** none was tried. If the sweep count is the only obstacle, the coordinating watcher should assign no permit until the
  open ones are revoked, and then start the attempt.
- **Test:** `unfunded_vaults_of_all_coordinators_fit_in_one_renewal`, expected to fail.
