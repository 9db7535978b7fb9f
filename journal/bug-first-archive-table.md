# The first `[[archive]]` table dropped the default archive

Found by a model that did not write the code, on real processes.

- **How it showed.** An owner added a copy as the manual says. Old receipts became unavailable, and the error advised
  deleting the replica.
- **Cause.** The default location was used only while no table existed, so the new copy had no source.
- **Fix.** The default locations in the data directory and the mirror are read when no listed copy has a file. The
  verifier fills the listed copies from them.
- **Cost.** A read that fails in every copy makes up to two more requests. The owner must delete the old directory.
- **Tests.** `the_first_tables_are_served_and_filled_from_the_default_archive`.
