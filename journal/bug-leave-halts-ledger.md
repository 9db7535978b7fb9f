# A leave halted a ledger with `f` operators down

Found by a model that did not write the code.

- **Showed:** with 2 of 7 operators down, a third left. The 6 seats had a quorum of 5, and 4 running operators.
- **Cause:** the ledger unseats a leaver whenever over 4 seats remain, and keeps silent operators unless a newcomer is queued.
- **Fix:** the rules are frozen, so `member leave` asks the remaining operators, and refuses unless a quorum of them is synced.
  `--force` remains, or absent operators could lock a stake for good.
- **Cost:** the command takes 5 s while an operator is down. Operators that fail after the notice, or two notices at one moment, are not seen.
- **Test:** `no_route_or_member_command_gives_an_old_answer_as_new`.
