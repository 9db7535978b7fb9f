# A restored lender lent one seed twice

Found by a model that did not write the code, on real processes.

- **How it showed.** A watcher was restored, with its mirror, from before a loan whose Challenge had not confirmed. A
  second stranger then got the same channel.
- **Cause.** Only the lender's store knew of a loan.
- **Fix.** At each start, the lender lists the unspent bonds of its key. It lends its spares in a fixed order, so it
  passes over one for each bond that has no record.
- **Cost.** A bond that was posted during an outage withholds one spare until its borrower returns. By reading, if two
  loans are forgotten and one of those borrowers asks again, it can still get the other's spare: a bond does not name
  its channel.
- **Tests.** `a_restored_lender_lends_no_spare_twice`.
