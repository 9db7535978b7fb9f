# Importing the wallet directories of earlier releases

**Problem.** Three releases stored unfinished work as JSON files, and the engine stores it in SQLite. The import must be whole under a kill,
and an earlier binary that is still installed must not pay from a directory whose records it no longer sees. In era 1 those records are
all that says that a named payroll is paid.

**Stopping earlier binaries.** No option was timed, because each runs once.

| Option | Result |
|---|---|
| A new field in `key.json`, which every release refuses | It rewrites the only copy of the key, and stops `backup` and other networks' directories too. Rejected. |
| Replace `network-ID/` by a file | Receipt paths that were already printed would break. Rejected. |
| A marker file in place of each record directory | Four steps, and a kill between two leaves a directory that half works. Rejected. |
| Replace the file `lock` by a directory | Every release opens it before it signs new work. It is one step, and reads still work. Chosen. |

The order is: take the old locks, replace `lock`, store all records in one transaction, and move the files away. Work without a name gets an identifier from a
digest of its file, because releases reuse the file name `transfer`. So a second import of the same bytes changes nothing. The test kills the
import at growing delays, and finds either no record or all 201.

**What the first version missed.** The engine compared an imported row of era 1 only with transfers at its own nonce or later. The old process tests had three more cases:

- Another device pays the payroll under its name after the upgrade. A transfer under that key now pays the row.
- A copy pays the row at an earlier nonce. The row's own signature is still valid then, so the payroll stops until `cancel`.
- Two payrolls have an equal row. In era 1 one operation would be reported for both, so a nonce that one record has counted is excluded for the others.

**Files without a name.** A key derived from the rows would keep `send --file` working without `--name`, but a file with one corrected row would get another
key, and pay every other row again. Only the removed search of the history caught that. So a file needs a name. A user who then adds a name to an interrupted command would pay
twice, so any request to a payee of imported, unnamed work stops until that work has ended.
