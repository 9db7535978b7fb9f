# Five small faults of the web wallet

- **Found by:** A model that did not write the code, in a browser.
- **How it showed:** A reopened withdrawal showed "Preparing". Too small a deposit gave "Something went wrong". The history lacked base payments. A
  second contact with one address replaced the first, and a removed wallet left its contacts.
- **Cause:** The step came only from events, which a resume does not repeat. The error had no text. A statement has only the side ledger. Contacts
  belonged to the browser.
- **Fix:** The step also follows the stored record. The error names the next valid amount. The history adds the stored payments that the statement
  lacks. A known address is refused, and the write that replaces a wallet deletes its data.
- **Cost:** Each list of the history reads up to 1,000 stored payments. Another phone's base payments are still missing.
- **Tests:** `clients/tests/screens.spec.ts`, and `no contact replaces another, and contacts leave only with their wallet`.
