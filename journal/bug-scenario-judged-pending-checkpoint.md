# `data-withholding` could fail an honest network

- **Found by** repeated runs in era 2 on a loaded machine: "checkpoint 16 is not posted". The recorded chain has that post, in time.
- **Cause.** The scenario waited for one checkpoint to settle, and then required the posts of newer ones too. With early settlement,
  those can still be under way.
- **Fix.** It waits until every checkpoint that its last demand covers has settled, and judges no pending one.
- **Test.** `data_withholding_passes`, which shows the race only now and then.
