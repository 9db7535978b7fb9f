# The web wallet paid a thousandth of what was typed

- **Found by:** A model that did not write the code, in a browser.
- **How it showed:** With three decimals, `1,500` paid 1.50 in Spanish, and `2.000` paid 2.00 in es-419.
- **Cause:** The phone's locale decided which separator was decimal, and a user need not share it. The wallet also showed amounts such as `$12.345`,
  and its spreadsheet had minor units.
- **Fix:** Three digits after a separator are refused in every locale, unless the whole part is zero. Three decimals are typed and shown with a fourth
  digit. The spreadsheet has the currency's amounts in that form.
- **Cost:** One more digit for such amounts.
- **Tests:** `clients/tests/amounts.spec.ts`.
