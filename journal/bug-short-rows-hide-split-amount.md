# An unquoted 2,500 was read as 2

- **Found by:** A model that read the code.
- **How it showed:** `2,500EUR`, `2,500 US$` and `2 ,500` paid 2 if the row omitted its last cell. In the column before the amount, `2,500` paid 500.
  Another model found that `15,50` before a column of identifiers paid 15.
- **Cause:** A row with the header's number of cells counted as complete, and the reader knew only some spellings of the second part.
- **Fix:** Any one suffix, and any white space around the comma, is ignored. If a file has a short row, its cell counts prove nothing, so three digits
  after a short number are an error on either side of the amount, and so are cents after it.
- **Cost:** Such a file needs quotes around the amount, or all its cells.
- **Test:** `split_amount_is_an_error_if_rows_omit_their_last_cells`.
