# `history` omitted payouts after a link's exit

**Found by** a model that did not write the code, on real processes.

**How it showed.** After one `link exit`, no later one was listed, and neither was the account's payout with nonce 0.

**Cause.** A payout's file was named by its nonce, and each link's exit has nonce 0 of the link's account.

**Fix.** The name of a link's payout has the link's address.

**Cost.** None. A payout that was omitted earlier stays omitted.

**Test.** `links_and_requests_pay_once`.
