# A lying watcher had a withdrawal without a key paid twice

- **Found by:** A model that read the code.
- **How it showed:** With the operators and the honest watcher silent, another watcher hid an unpaid withdrawal, and a restored wallet signed it again.
- **Cause:** An empty list of unpaid withdrawals needed only the watchers that answer. That is safe only if the new withdrawal takes the same lock.
- **Fix:** Unless each row takes the first lock of its destination and amount, the locks and the list are read again, from every watcher with
  a live lease. Era 1 has no locks, so there they are always needed. The list is now read after the locks, so a withdrawal that executes in between is found.
- **Cost:** While too few operators answer, a silent watcher stops a withdrawal that equals an earlier one, and in era 1 any withdrawal with an amount.
  It stops such an `exit` even if operators answer. An exit of the whole balance never waits for it.
- **Open:** The liar still selects a balance that is shown as unproved. Waiting for the other watcher would let one watcher stop every exit.
- **Test:** `hidden_withdrawal_is_not_repeated_while_a_watcher_is_silent`, also with the suffix `_in_era_1`.
