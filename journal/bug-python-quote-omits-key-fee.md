# Python's withdrawal quote omitted the key's fee

**Found by** a model that did not write the code.

**How it showed.** A withdrawal of the balance less `quote_withdrawal_fee` was refused.

**Cause.** The quote was only what the payer earns. Every withdrawal also pays for its key's record.

**Fix.** The quote has both.

**Cost.** A program that passes the quote as `fee` offers 100 more.

**Test.** `test_balance_less_the_quoted_fee_can_be_withdrawn`.
