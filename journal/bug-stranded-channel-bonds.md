# Channel bonds were stranded or wasted

Found by a model that did not write the code, on real processes.

- **How it showed.** A watcher that lost its disk never closed the roots of its spares, and its report booked them as
  sent. A standing watcher that was stopped during its notice kept its bonds locked. A retired watcher opened and closed
  channels without end.
- **Cause.** A root's key followed from a random nonce in one local record. Retirement was read from a ledger record
  that is deleted after the notice. Opening and closing used different tests for retirement.
- **Fix.** A root transaction ends with a marker that only its owner recognizes, and the nonces follow from its salt. A
  node scans the chain for its markers. It also closes its roots once a settled ledger that is newer than them gives it
  no role. A retired node opens none, and an abandoned setup loses its acceptance.
- **Cost.** One zero-value output in each root transaction, and one scan of the chain after a lost disk. Roots from
  before this change still depend on their record.
- **Test.** `only_their_owner_derives_the_roots_of_a_transaction`, and
  `a_watcher_recovers_the_bonds_of_lost_spares_and_of_a_won_game`, which now deletes the roots' record too.
  Also `standing_watcher_is_released_after_its_notice_and_not_before_its_bond_has_settled`. That a retired watcher opens
  nothing was checked with the finder's script only.
