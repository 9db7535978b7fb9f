# A watcher that had given notice never passed over a silent one

Found by a model that did not write the code, by reading.

- **Showed:** one of two cosigning watchers was down for good, and the other ran `member leave`. The leaver rightly kept its seat. But so did the silent one,
  which blocked every renewal, and made a successor wait 3,360 blocks from its own `join`.
- **Cause:** a leaver planned only its retirement.
- **Fix:** a leaver that has a seat and no successor announces and passes over, as any cosigning watcher does.
- **Test:** `leaver_passes_over_a_silent_watcher_and_retires_for_its_replacement`.
