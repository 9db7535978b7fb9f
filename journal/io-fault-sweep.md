# Failing each file operation in turn

## Problem

The seeded disk reaches only the record store. The log, the index and the node's database belong to libraries that call the
operating system, and their recovery had never seen a failed call.

## Options

| Option | Result |
|---|---|
| A file system trait | The log's library has none. |
| FUSE, or `ptrace` | They need privileges that a CI machine may lack. |
| A preloaded library | Selected. It needs only `cc`, and reaches child processes. |

A fault names an operation, a file and a call's number, because threads change the global order of calls from run to run.

## Sweeps

| Test | Faults |
|---|---|
| `no_failed_call_at_the_start_of_a_watcher_loses_a_block` | The first and last call of each kind on each of a replica's files: 282 in one run |
| `no_failed_call_at_the_start_of_an_operator_loses_a_vote` | The same for the consensus journal: 16 |
| `no_failed_call_of_a_guard_loses_a_record` | The first call of each kind on each kind of a real guard's files: 132 of 140 fired |

A sweep of up to four calls of each kind on each file of both processes had about a thousand faults. It passed once, in
649 s, and was removed because CI runs every test.

## Limits

`tempfile` renames with a direct system call, which cannot be failed. The syncs before and after it can, and leave the same
two states. Each run has one fault.
