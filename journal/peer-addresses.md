# Which address of a peer wins

## Problem

The ledger's endpoint overrode the network file. If over a third of the operators announced a wrong one, the
chain halted, and the correction needed that chain.

## Options

| Option | Fails when |
|---|---|
| The file always wins | A peer moves, and 39 others must edit a file and restart. |
| The file wins if it changed after the announcement | The announcement has a typo: the file is already right, so there is nothing to change. |
| Check an address before announcing it | It is right today and wrong tomorrow, or is reachable only from outside. |
| The file wins while the peer answers there | Chosen. |

A URL is probed with a signed call. A consensus address is probed with a TCP connection only, because the
p2p library takes one address for a peer. If another program listens at a stale address in the file, the
remedy is still a corrected file and a restart.
