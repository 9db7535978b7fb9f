# A repeated `upgrade --renew` consented to a second renewal

Found by a model that did not write the code, by reading. The test shows it on processes.

- **Showed:** a renewal goes on after its command is interrupted. Repeated after the commit, the command consented again, and waited without end.
  If every member repeated it, every vault moved twice.
- **Cause:** the command did not name the era that it renews.
- **Fix:** within 89,280 blocks of a renewal, `--renew` is refused unless `--after` names the current era.
- **Cost:** a deliberate second renewal in that time needs the option.
- **Limit:** the first `--renew` after a change of program is taken as deliberate.
- **Test:** `repeated_renew_command_consents_to_no_second_renewal`.
