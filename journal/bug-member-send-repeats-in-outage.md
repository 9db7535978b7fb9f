# A restored member paid twice during an outage

Found by a model that did not write the code.

- **Showed:** a watcher paid 5,555, was restored from a backup, and repeated the command with the operators down. The payee got 11,110.
- **Cause:** the search for a lost equal payment began at an unproved nonce, which was that of the watcher's own old head.
- **Fix:** the search needs a proved, recent nonce. An unpaid payment is no longer reported with `is_repeat`.
- **Cost:** `member send` without a key fails while no quorum is up, or if the clock is over 5 s wrong.
- **Test:** `no_route_or_member_command_gives_an_old_answer_as_new`.
