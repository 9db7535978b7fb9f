# A link's state came from an old account

**Found by** a model that did not write the code, on real processes.

**How it showed.** The watcher had missed the last blocks, and the operators were gone. `link show` called a funded link unfunded and a collected one open, and `link collect` told the holder to ask for the link again.

**Cause.** The read of the link's account fell back to the watcher, and did not say so.

**Fix.** `read_link` reports an open or unfunded link only with a proof. The list of links, which an exit needs, still takes the watchers' word that a link is open, and so does the TypeScript SDK.

**Cost.** `link show` of an undecided link fails while the operators are gone.

**Test.** `links_are_listed_after_exits_without_the_operators`.
