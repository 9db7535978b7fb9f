# The lookup of a large payroll always timed out on another device

**Found by** a model that did not write the code, on real processes.

**How it showed.** With a round trip of 80 ms, a restored wallet could not read 120,000 rows within `--timeout`, and each attempt started again.

**Cause.** The timeout grew only with the rows that the directory holds.

**Fix.** When the timeout passes, the command reads the account's nonce, which bounds the rows, and continues with the time for that many.

**Cost.** On an account with many operations, only each request's own timeout limits such a command.

**Test.** `read_continues_past_the_timeout_only_for_an_account_with_many_rows`.
