# After an exit, the web wallet showed the money twice and left the links out

- **Found by:** A model that did not write the code, in a browser.
- **How it showed:** Home had the last verified balance beside the coins that it had become. With an open payment, it hid the coins. "Everything" left the
  open links, and did not say so.
- **Cause:** No proof follows an exit while the operators are gone, so the stored balance never changed. A link's money is in another account.
- **Fix:** Without a proof, the wallet discards the stored balance once the nodes report less, and never shows it beside base coins. It still shows no
  unproved balance. "Everything" and a finished exit name the amount in open links, and lead to them.
- **Cost:** A wallet with base coins shows no balance while it cannot verify one. "Everything" reads the account's history, which took under
  1 s with the operators killed, and 52 s with them paused.
- **Test:** `the balance and an open link leave, and Home shows them once`.

## Still open

An open transfer cannot be cancelled at a zero balance. Only a transfer with its salt makes the cancellation final, and that has a fee. Calling it failed
would be wrong: its signature may be valid for the next nonce, and a node could submit it once the account is paid. The phone never signs it again, and the
screen says what the cancellation needs. `a transfer can be cancelled at a zero balance` is expected to fail.
