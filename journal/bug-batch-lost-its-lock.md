# Python never paid the rows of a batch that had lost its lock

- **Found by:** A model that did not write the code.
- **How it showed:** Another host withdrew a shorter version of an interrupted `withdraw_batch`. The first host reported its other rows as failed.
- **Cause:** The refusal was stored as final.
- **Fix:** If the batch has every row that the other version withdrew, its rows take the next lock before any failure is reported. Each keeps its key and connector.
- **Cost:** A search of the history.
- **Test:** `test_batch_that_lost_its_lock_pays_its_other_rows_when_repeated`.
