# Bounding a listener

## Problem

An audit of `fd3505e` ended a node in 16 s with idle connections, took 5 GB with 17 kB of requests whose
answers it did not read, and 2.6 GB with unfinished request bodies. A watcher on a 1 Mbit/s link never caught up.

## Options for the server

| Option | Why not, or result |
|---|---|
| A concurrency limit, or a semaphore around `accept` | Bounds memory, but whoever takes the permits first locks out peers too. Rejected on paper. |
| Idle and body timeouts | Bound the time and not the amount: a sender opens connections faster than they expire. Rejected on paper. |
| Count connections and bytes, and close those of the source that holds the most | Chosen. One rule serves both resources, and an honest client is last in line. |

Tower's middleware cannot see a response that Hyper has taken and not yet written, so each chunk carries its
charge until it is dropped. Hyper may copy chunks to a buffer of its own, so vectored writes are forced on.
A connection joins the peers' reserved half only after its first signed request. A sender with hundreds of
addresses can therefore still close a peer's new connection during a large first request.

## Options for a download

A timeout on silence alone lets a faulty peer hold a follower for hours with one byte a second. A minimum
rate that a 1 Mbit/s link meets still allows half an hour for one response. So the total timeout stays, the items
that arrived whole are kept, and the next timeout is twice what one item took. A faulty peer can double it
once, and the next honest response resets it.

The cost on the transfer path was not measured by itself.
