# Two copies of a wallet reported one Payout

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** Two copies of one directory withdrew equal amounts to one address at once. Both reported the one payment.
- **Cause:** They shared the spare connector, and the wallet compared only the Payout's output.
- **Fix:** The connector's signature is randomized, and the wallet looks for its own in the Payout's witness.
- **Cost:** None. The other copy fails with `nonce_used`.
- **Test:** `spend_of_the_connector_into_another_payment_is_no_payout`.
