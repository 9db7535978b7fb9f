# A `PUT` behind a cancellation was shown as open, with the amount 0

- **Found by** a model that did not write the code, in [the gateway's fault check](fault-check-of-the-gateway.md).
- **Symptom.** A `PUT` for an identifier that was cancelled while unused got 200 and `open`, with other terms than its own.
- **Cause.** The gateway returned the record of the cancellation, which has no terms. It had not stored the order.
- **Fix.** While that cancellation is open, the `PUT` gets 503, which callers already repeat. It then gets the outcome.
- **Cost.** A caller repeats the request for as long as the cancellation takes.
- **Tests.** `order_behind_an_open_cancellation_is_not_shown_as_accepted`.
