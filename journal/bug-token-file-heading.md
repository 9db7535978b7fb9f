# A heading in the token file was a token with no limit

- **Found by** a model that did not write the code, with a token file as people write one.
- **Symptom.** `[payout-service-tokens]`, a rule of hyphens and a misspelt `daily-limit=20000` each spent without limit.
  A repeated setting replaced the first.
- **Cause.** The parser took any line of one ASCII word for a token, and only warned below 16 bytes.
- **Fix.** A token must have the syntax of RFC 6750, a letter or digit, and 16 characters if the file has other lines. A
  repeated setting is refused. Errors name the line and no secret.
- **Cost.** A file with other characters, or with a short token beside others, stops the gateway until it is changed.
- **Remains.** One word of 16 or more token characters, such as `payout-service-tokens`, cannot be told from a token.
  Requiring `access=spend` on every line of a longer file would close that, and would break each valid file with an
  unlimited token, the manual's example included. Guessing from entropy would refuse chosen tokens and still pass
  `tokens-2027-payouts`.
- **Tests.** `heading_or_misspelt_setting_is_refused_with_its_line_number`,
  `mistake_in_the_token_file_names_its_line_and_no_secret`. Expected to fail:
  `heading_with_the_syntax_of_a_token_is_refused`.
