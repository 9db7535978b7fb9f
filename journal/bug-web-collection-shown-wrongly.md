# The web wallet showed "Collected" never, or on two phones

- **Found by:** A model that did not write the code, in a browser.
- **How it showed:** After the tab closed during a collection, the link read "Already collected", so the agent paid no cash. And a phone whose tap had
  reached no node showed "Collected" once the agent's other phone had collected.
- **Cause:** The screen kept in memory whether it had tried, and took any collection by its wallet for that attempt's.
- **Fix:** Only the engine decides, from the salt that this phone stored. The page acknowledges the collection after a visible screen has shown it, under
  a lock that a hidden tab gives up. The keystore remembers the link until then, so that Home lists it. Nothing collects an open link without a tap,
  because the customer may have left. The SDK also returns a result that precedes an abort, which it used to discard.
- **Cost:** Two writes of the keystore for each collection. A tab that is killed between the screen and the acknowledgement shows it again.
- **Tests:** `clients/tests/collection.spec.ts`.
