# Payroll rows were dropped or misread

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** Four files exited 0. Two ditto marks in an ignored column left 2 of 4 rows unpaid. A file sorted
  with its header lost the rows above it. An unquoted `1,500` before the reference column paid 1. An unquoted comma in a
  name, with an empty last cell, paid the employee number instead of the amount.
- **Cause:** The reader skipped text without accounting for it: titles, the inner lines of a quoted cell, and trailing
  empty cells. It looked for split numbers only before ignored columns.
- **Fix:** The caller says which cells mark a row, and a skipped line with such a cell is an error. Surplus empty cells
  are padding only after a column that cannot be empty. The amount is checked before any column.
- **Review:** A second model found that an unclosed quote in the header still hid rows. The check now covers the header.
  A third found that `1,500 EUR`, `1, 500`, `15,5` and `1 500,50` still paid their first part. A currency and a space are now ignored, and any
  number of up to three digits is suspect in a column that otherwise holds text or nothing. That change first took the note `2027 bonus` for an
  identifier, and so accepted `15,50` in another row; only a bare number counts now. A file whose only row is `15,5` is valid as it stands.
- **Cost:** A title line that holds an address is refused. So is an unquoted amount before a reference that could be its
  thousands or cents.
- **Test:** Three tests of `tovana-spreadsheet`: `payee_that_is_not_read_as_a_row_is_an_error`,
  `separator_that_moves_an_empty_last_cell_is_an_error` and `amount_that_may_continue_in_a_required_column_is_an_error`.
