# "Nothing was sent", and `resume` then paid

**Found by** a model that did not write the code, on real processes.

**How it showed.** `--timeout` passed while a slow disk synced a new payment. The user paid under a name, and a later `resume` paid the first one too.

**Cause.** A payment counted as stored only when its write had returned. A write also takes effect if its caller is dropped, and may do so if its sync fails.

**Fix.** The engine sends the event `storing` before the first write, and the payment is `open` from then on. After a failed first write, the call writes nothing more. A first version stored the record
again, and the simulation found that this could store a withdrawal of era 1 without its signature, which two copies then each made.

**Cost.** On a full disk, the error has the state `open`, although `resume` will find nothing.

**Test.** `stored_payment_is_never_reported_as_unsent`.
