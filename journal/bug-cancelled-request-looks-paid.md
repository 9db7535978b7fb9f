# A cancelled payment request looked paid

**Found by** a model that did not write the code, on real processes.

**How it showed.** A payee passed the key of a request without an amount to `cancel`, and `request lookup` then said `paid`.

**Cause.** The cancellation's marker is a transfer of 1 to the account itself under that key.

**Fix.** A marker pays no request.

**Cost.** None.

**Test.** `cancellation_of_its_key_does_not_pay_a_request`.
