# `tovana challenge` lost its bond

Found by a model that did not write the code, on real processes.

- **How it showed.** The lender kept or ignored the bond if its mirror failed, if the command started in the last blocks
  that it accepted, or if it had a network file from before an upgrade. The command also missed a lender that had
  announced a new address.
- **Cause.** A loan that reached only the primary copy later expired as unused. The deadline left time for the game
  alone. The command posted the bond at the Claim's height, before it found the new era, and the lender ignored a bond
  of another amount. It called only the network file's address.
- **Fix.** A lender with a failing mirror offers nothing, and one that cannot record a new loan returns the bond. It
  also returns a bond of an earlier era's amount, and one whose channel an upgrade has closed. Both sides reserve time
  for each transaction. The command first executes up to the tip, tries the announced address, and stops once its bond
  is spent.
- **Cost.** The last start is 132 blocks earlier, and the bond is posted only after the whole chain is executed.
- **Test.** `loan_that_the_mirror_cannot_store_lends_nothing_also_after_the_repair`,
  `last_accepted_start_leaves_time_for_every_transaction_and_its_finality`. The era and the address were checked with
  the finder's scripts only.
