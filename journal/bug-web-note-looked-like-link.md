# A note made a transfer look like a link, and a late cancellation looked like a success

- **Found by:** A model that did not write the code, in a browser.
- **How it showed:** A request with the note "payment link of 50" was shown as a link of 50, with no payee. A link that was collected during its
  cancellation got a green tick under "Collected". The history showed a link's fee without that of its collection.
- **Cause:** The screens parsed the reference, which the payee chooses. The link's screen took every end of an own link for a success.
- **Fix:** The engine says whether a transfer funds a link, by deriving the link's address. Only a new collection has the title "Collected", and a
  late cancellation says that the money is not back.
- **Cost:** One read for each of the history's transfers with such a note, whose result is stored.
- **Tests:** `only a link's funding looks like a link, and it has the review's fee`, `a cancellation that comes too late is no success`.
