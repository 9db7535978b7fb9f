# Statements of adjacent periods omitted or repeated an entry

Found by a model that did not write the code.

- **Showed:** after short pauses of two operators, `statement --to T` and `--from T` together listed an entry 0 or 2 times.
- **Cause:** a node that misses a block's own certificate stores its segments under a later header, so nodes map a time to different
  cursors. The client took the latest header of the first `f + 1` answers.
- **Fix, in part:** for a past time, the client takes the latest header of all nodes that answer within 3 s.
- **Still open:** the boundary moves if every node with that header is unreachable for one of the two calls. No function of what nodes
  store today is the same at all of them, so a full fix must store and sync the time of each uncertified block. Refusing an inexact
  answer would fail for good where no node has the certificate. Statements that continue from a cursor are exact.
- **Cost:** one request to every node for each past boundary, and 3 s if one hangs.
- **Tests:** `boundary_of_a_period_does_not_depend_on_which_nodes_answer_first`, and
  `boundary_of_a_period_does_not_depend_on_which_nodes_are_reachable`, which is expected to fail.
