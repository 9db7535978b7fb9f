# `member status`, `report` and `export-network` read an old head

Found by a model that did not write the code.

- **Showed:** after a lost disk, a former member was "seated" and exported the genesis members. A report counted capital twice, and exited with 0.
- **Cause:** the admin routes read the head without checking its age, and the report combined it with the coins at the base tip.
- **Fix:** these routes wait up to 10 s for a current head, and then fail. [Commands are listed exceptions](freshness-rule.md).
- **Cost:** the three commands fail during an outage. `tovana status` still works.
- **Test:** `no_route_or_member_command_gives_an_old_answer_as_new`.
