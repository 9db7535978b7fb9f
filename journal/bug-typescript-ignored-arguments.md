# `payRequest` dropped the caller's key, and other calls dropped other arguments

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** A request with an identifier was paid under that, so `cancelOperation` with the caller's key reported `failed` and the payment
  went on. A reissued invoice paid twice under one key.
- **Cause:** The binding took the first of two keys. More generally, each call read the options that it knew: a batch dropped `reference`, a link
  dropped `fee`, and `isForced: 1` counted as false in one call and as true in another.
- **Fix:** The binding refuses two different keys, as the command line does. `runCall` refuses every option but its own two, so a call with more must
  name them. Requests and rows have a list of fields for each kind. A row may keep the fields of a result's row, because the manual has programs send
  those again.
- **Cost:** A program that passes one object of options to different calls, or its own fields in a row, now gets `invalid_argument`.
- **Tests:** `payRequest refuses a key other than the request's own`, `every call refuses an option that it does not read`.
