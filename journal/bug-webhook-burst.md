# A burst of events never drained at a slow receiver

- **Found by** a model that did not write the code, with a receiver that has one worker.
- **Symptom.** After 400 payouts at once, the receiver served only requests that had already timed out.
- **Cause.** 256 deliveries always ran at once, so the receiver's queue was longer than the timeout, and each retry
  lengthened it.
- **Fix.** The limit starts at 8. Each answer scales the count that ran at its start by 5 s over its latency, and by at
  most 1.5. A prompt refusal counts as an answer, so refused events hold up no others. Requests also have a
  `User-Agent`, and an `http` URL needs no CA certificates.
- **Tried.** Adding one for each fast answer and subtracting one for each slow one oscillated. A simulated receiver with
  50 workers took 102 s for 80 s of work.
- **Cost.** A burst needs nine round trips to reach 256 deliveries.
- **Tests.** `burst_keeps_a_receiver_busy_and_within_the_timeout`.
