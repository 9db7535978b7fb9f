# The explorer showed a fee of 0 for an identifier in upper case

- **Found by** a model that did not write the code, in a browser.
- **Cause.** The search accepts either case, but matched the statement's entries against the identifier as typed.
- **Fix.** It converts the identifier to lower case.
- **Test.** `test_fees_rows_and_states_agree_with_the_statement`.
