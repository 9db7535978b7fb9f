# A takeover rolls back blocks that nodes have served (open)

- **Found by:** A model that did not write the code, in 2 of 7 recorded runs on real processes.
- **How it showed:** 3 of 7 operators lost their seats, and returned just before the takeover was final. With them the old committee finalized
  further blocks, which the takeover dropped within 2 s. One node had issued a receipt for position 40,960, and that transfer ran once, at 46,592.
  History pages were wrong, and the cursor of a followed statement had passed the takeover's entries. No money was lost. By reading, such a receipt is
  void if an exit took its funds or its nonce.
- **Cause,** from logs and reading: receipts, history and statements serve every final block, also one that became final during forced progress.
- **Direction:** Withhold those until they settle. No fix was tried, and there is no test.
