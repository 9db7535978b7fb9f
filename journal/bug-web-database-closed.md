# The web wallet stayed broken after the browser closed its databases

- **Found by:** A model that did not write the code, in a browser.
- **How it showed:** Every payment failed with "Free some space" until a reload.
- **Cause:** The SDK and the wallet each kept one IndexedDB connection for the life of the page.
- **Fix:** A failed read or write is repeated once on a new connection. Each is idempotent, and this needs no `close` event.
- **Cost:** A write to a full disk is tried twice.
- **Tests:** `the wallet pays after the browser has closed its databases`.
