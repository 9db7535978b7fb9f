# Large posts delay the debit of a paid exit

Found by a model, by reading, and shown by a test of the ledger. It is open, and was not run on real processes.

- **Showed:** an outage deferred an exit that had been paid. With three posts of 30 kB ahead of it, the log's first import debited it. With four it did not,
  a second exit of its sender took the funds, and the payer was not credited.
- **Cause:** a posted action with a nonce gap is deferred before its size or balance is checked. Its retry costs tasks by its size, and an import has 2,048.
- **No fix without a new rule:** the second exit is a base transaction, which no node can refuse. A rule would have to retry paid exits first, or hold their funds.
- **Test:** `large_unfunded_posts_delay_no_debit_of_a_paid_exit` is expected to fail.
