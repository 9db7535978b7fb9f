# An evicted package misses its block if the spill file fails (open)

Found by a model that did not write the code, by reading. Reproduced on the ledger alone.

- **Shows as:** an opponent replaces a package, overflows the mempool, and withdraws the replacement. With no spill file, the package often misses that block.
- **Cause:** a later withdrawal can make any replaced package the best bid, so the miner would have to keep them all.
- **Attempt:** without a spill file, evict the newest packages, so that an admitted one stays. All 24 packages then confirmed if they preceded the flood,
  and none if half of the flood came first. The opponent chooses that order, so the present eviction by a secret salt stays.
- **Test:** `every_evicted_package_confirms_if_the_spill_file_fails`, expected to fail. It has both orders.
