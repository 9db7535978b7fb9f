# A backup that was copied over a crashed directory gave a corrupt database

- **Found by** a model that did not write the code.
- **Symptom.** Requests failed while `/ready` answered 200.
- **Cause.** SQLite deletes its WAL file at a clean close, so the backup had none. The crash's file stayed, and SQLite
  applied it to the older database.
- **Fix.** A clean close leaves an empty WAL file, so a backup replaces the crash's. An integrity check at the start was
  rejected: it reads the whole database after every crash, and a mixture of pages can pass it.
- **Cost.** One empty file for each database. A backup that an earlier release has made lacks it, and must replace the
  whole directory.
- **Tests.** `backup_that_is_copied_over_a_crashed_directory_opens_as_it_was_saved`.
