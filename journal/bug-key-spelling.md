# A name that looks the same paid a payroll again

**Problem.** The ledger compares the bytes of a key. `März` in Unicode form NFD, as macOS spells a file name, or with the carriage return of a
Windows script, was another key. A script paid one row of 5,000 four times.

| Option | Result |
|---|---|
| Normalize before hashing | A payroll that an earlier release paid under the raw text gets a new key, and is paid again. Rejected. |
| Refuse every text that is not normalized | The user retypes an old name in its normal form, with the same result. Rejected. |
| Refuse it unless the store or the ledger has that exact text, and refuse a normal text whose NFD form has a record | Chosen. An ASCII name costs no read, and one with accents costs one. |

Letter case stays significant, because programs use base64 keys. One case remains: a name that an earlier release paid with surrounding white space is
another key than the trimmed name, and the wallet cannot list all such spellings.
