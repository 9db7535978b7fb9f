# A later watcher lost a vault with its disk

Found by a model that did not write the code, on real processes.

- **How it showed.** A watcher that joined after a vault was signed lost its disk and mirror. It recovered its channel
  and won the game, but had no Reject signature.
- **Cause.** For a vault that is older than the channel, only the watcher's own pages held the signature. The channel
  itself reached peers a second after the watcher began to sign vaults with it.
- **Fix.** The three holders of a primary channel also store its pages. `covers_all_vaults`, and the closing of a
  replaced channel, wait for one copy of each page. A watcher holds a primary channel only once a peer has stored it.
- **Cost.** 16 KiB on three peers for each 256 vault indexes and claimant, up to 256 MiB for one watcher on one peer. A
  new primary channel needs one reachable member besides its claimant.
- **Test.** `watcher_recovers_its_reject_signatures_without_the_claimant`.
