# A repeated `member send-base` paid twice

Found by a model that did not write the code.

- **Showed as:** after a restart of the node or an interrupt, the report lacked the payment, and a repeat paid again.
- **Cause:** a payment had no record, only a mutex in memory. `member send` had none either.
- **Fix:** the node stores the signed transaction, or the transfer's nonce, before it sends. An equal request resumes it until
  the command has printed the result and acknowledged it. The report lists such payments, and `send --all` resumes them. The command
  also finds the last equal payment on the ledger, and refuses if the node has lost its record of it.
- **Cost:** of two equal `member send` at once, one is refused. The admin routes changed, so the command needs the node's version.
  Each command searches up to 62 days of history. After a lost disk, an equal payment needs `--after ID`.
- **Test:** `repeated_commands_of_the_owner_pay_once_and_keep_the_reserve`.
