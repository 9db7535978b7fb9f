# One unreadable graph hid later sweeps from a restored node

Found by a model that did not write the code, by reading it.

- **How it showed.** A peer with a corrupt graph served a sweep that no node could verify.
- **Cause.** A peer that listed its sweeps ignored errors of the graphs, and sent a sweep without the unfunded vault
  that verifies it. The asker refused that sweep, and dropped the rest of the answer.
- **Fix.** An error fails the request. A sweep whose graph is lost is left out, so the others arrive, and the asker
  stays unready until it has them all.
- **Cost.** None.
- **Tests.** `a_peer_serves_no_sweep_without_the_graph_that_verifies_it`.
