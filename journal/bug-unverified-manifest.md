# One flipped bit in a database manifest gave empty statements, or aborted every start

- **Found by:** A model that did not write the code, on real processes.
- **How it showed:** With a flipped bit in a keyspace's `current` file, a ready node served empty statements and histories, and 404 for an executed nonce.
  With one in a version file, the guard or the replica died with SIGABRT at each start.
- **Cause:** `fjall` writes the version file's checksum into `current`, and never verifies it. So it opened an older, empty version,
  or panicked twice, which `catch_unwind` cannot catch.
- **Fix:** `verify_manifests` checks that checksum before any of the four databases opens. The existing repairs then apply.
- **Test:** `a_flipped_bit_in_a_manifest_is_reported_as_corruption`.
