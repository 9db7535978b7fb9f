# `member send-base` reported a payment that never confirmed

- **Found by:** A model that did not write the code, in 5 of 5 runs.
- **How it showed:** A node lost its disk while a payment was in the mempool. The repeated command said that the member had made it. The payee got nothing.
- **Cause:** The command took a mempool transaction for a payment, although the restored node could spend its coins again.
- **Fix:** The command waits until that transaction is final, or has been unknown for `confirmations` blocks. In the second case it pays.
- **Test:** `repeat_replaced_payment`, in `repeated_commands_of_the_owner_pay_once_and_keep_the_reserve`.
