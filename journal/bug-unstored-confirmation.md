# The base ledger showed a sixth confirmation before it had stored the block

- **Found by** a model that did not write the code, which killed the base ledger during a write.
- **Symptom.** `wallet send-base` printed `paid`. After the restart, a reorg of five blocks dropped the payment.
- **Cause.** Followers read the stored feed, but the query routes read the ledger in memory, which is a block ahead
  during the write.
- **Fix.** Every `GET` holds its response until the feed has reached the height that the query can have seen. Holding
  the ledger's lock during the write would also have stopped submissions.
- **Cost.** A query that meets a new block waits for one sync.
- **Tests.** `no_query_answers_from_a_block_that_is_not_stored`.
