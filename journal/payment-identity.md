# Telling a repeat from a new payment in era 1

**Problem.** A payroll's identity was its file's name, in a local record. It was paid again after a restore or
a rename, and `feb/payroll.csv` paid only the rows that January lacked. A transfer has no field for a key.

| Option | Result |
|---|---|
| A digest of the rows | Equal salaries in two months are one payroll, and one corrected cell makes a new one |
| Skip rows that equal a recent transfer | January's transfers hide the unpaid half of February |
| A start time | Nodes differ in a transfer's time |
| A start nonce, asked for only when rows match | Chosen. It is exact, and means the same on every device. |

The cost is a read of 62 days of history when neither `--name` nor `--from-nonce` is given: 8.7 s for
100,000 transfers, in a debug build on a loaded 32-core machine.

Two mistakes on the way:

- The first version signed superseded rows again unchecked, so two devices with one file in different orders paid twice.
- Checking each recipient by encoding it again delayed a 100,000-row file by 2 s. With bit tests it is 0.8 to 1.6 s.

Eight processes in one directory ran 320 equal sends, and 179 were killed at random. 142 transfers were
reported, each once, and 142 were paid. Equal transfers from two directories at one nonce remain one operation.

`withdraw --file` with 1,000 rows, on 4 operators with 2 s blocks: all were paid 7 blocks after the command.
