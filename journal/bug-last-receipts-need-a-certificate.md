# The last receipts settled only if a user posted a certificate

- **Found by** a model that did not write the code, which saw that the forced-exit scenario posted one for its clients.
- **Symptom.** If all operators vanished, a watcher held their last blocks only as shards, and those receipts never settled.
- **Cause.** Only `wallet exit` offered a certificate.
- **Fix.** The client posts it to every cosigning watcher before it returns a receipt, with one open request for each. The scenario no longer does.
- **Cost.** One more round trip for each receipt. A silent watcher delays one receipt by 1 s.
- **Remains.** Nobody waits for a watcher whose last request failed, or it could stop all payments. The watcher answers before it
  syncs its log. `tovana_client` and plain HTTP clients post nothing by themselves.
- **Test.** `a_client_gives_the_certificate_of_its_receipt_to_the_watcher`.
