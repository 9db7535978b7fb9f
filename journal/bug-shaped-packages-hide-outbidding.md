# One package a block hid that Rejects were outbid

Found by a model that did not write the code, on real processes.

- **How it showed.** One operator took a vault of 10^10 from four funded challengers, for 3.2 × 10^8 and its stake. It added one package of 128 transactions to each full block.
- **Cause.** A bid rose only if the block's fees showed a higher price, and those were averaged as if a package paid at its end. This package paid at its start, so the block seemed to clear at 550 when no slot was sold below 750.
- **Fix.** A package that the base ledger held, that is still valid, and for which the block had no room, is outbid. That rate counts for every class. A reply that arrives together with a block proves nothing about that block.
- **The same mistake elsewhere.** The same package kept the posts of demanded data out, and voided an honest checkpoint. The relay's fee cap followed the same estimate, and is now lifted after a missed deadline.
- **Cost.** A package that arrives just after a block, while the node has not heard of that block, is raised once for nothing. Against such packages an exit's bid rises only once in four blocks.
- **Tests.** `shaped_packages_keep_no_class_out_of_more_than_60_blocks`, and [the search](fee-reserves.md#the-search).
