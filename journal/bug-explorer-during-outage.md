# The explorer showed the frozen side ledger as the present

- **Found by:** A model that did not write the code, in a browser.
- **How it showed:** With the operators stopped, a paid withdrawal stayed "pending", a deposit and an address lost their entries, a live lease was
  "expired", and Funds had no note.
- **Cause:** The page compared the ledger's last import with the base ledger's tip, and asked for statements with no end, which need a recent block.
- **Fix:** A pending withdrawal is paid once the base ledger shows its Payout. A statement that fails is read again up to the node's last header, with a
  note. A lease has expired only if the ledger has imported its end, and old totals name their base block.
- **Cost:** A page that opens during an outage waits for one failed request. The last side block's entries are not shown, and a lease's renewals during
  the outage are still unknown.
- **Test:** `test_outage_keeps_payouts_deposits_payments_and_leases`.
