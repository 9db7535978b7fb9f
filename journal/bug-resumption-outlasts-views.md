# Receipts resumed late after forced progress on a large ledger

- **Found by:** The `quorum-loss` scenario with 40 operators and 2,000,000 accounts (seed 31877).
- **How it showed:** 19 leaders in turn began the block that ends forced progress, over 38 s.
- **Cause:** That block needs the settled ledger, whose load takes seconds. The view's timeout cancelled the proposal and dropped the load. Voters began their own load only once they had a proposal, and concurrent executions each loaded a copy.
- **Fix:** During forced progress, each operator imports final base blocks on a copy of its head. At the one that ends it, the operator loads the settled ledger outside any view, and keeps it until its head has imported that block. Concurrent loads share one copy, and a load [outlives its caller](bug-cancelled-load-blocks-settlement-reads.md).
  Watchers do not load it ahead, because no timeout cancels their execution.
- **Cost:** An operator executes each import twice during forced progress.
- **Test:** `an_operator_loads_the_settled_ledger_once_although_its_views_time_out`.
