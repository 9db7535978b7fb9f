# Memory with 20,000,000 accounts

## Problem

A node must stay under 4 GiB with 20,000,000 accounts. One state takes 1.3 to 1.4 GiB, so a short run
suggests plenty of room. But versions of the tree share only the buckets that no transfer has touched
since they diverged, and skewed traffic touches nearly all of them within about 10,000,000 transfers.
A node holds:

- the head;
- the settled state, 12 hours older;
- the next settled state, while a checkpoint executes and readers still use the last one;
- the state of a snapshot, for the seconds that its write takes.

With the default windows nothing settles for 12 hours, so the test uses `--short-windows` and 3 s base
blocks. A checkpoint then holds 1,500,000 to 2,000,000 transfers, as one does at peak.

## Options

One operator and one watcher on an 8-core AMD EPYC virtual machine, at 70,000 to 100,000 transfers a
second with Zipf 1.0 senders and recipients. Each figure is the peak resident memory of one run.

| Change, each on top of the last | Operator | Watcher |
|---|---|---|
| Entries of 56 bytes (a development run, before `564079b`) | 5.5 GiB | |
| `564079b`: no task keeps an old state, and an entry takes 48 bytes | 4,154 MiB after 23,000,000 transfers, and 4,242 after 30,000,000 | 3,775 and 3,863 MiB |
| Versions share the keys of a bucket | 3,370 MiB after 23,000,000 | 3,005 MiB |

**Old states.** Consensus kept the view from the start of its epoch, only to read the epoch's number,
and the proof service kept one while it waited for a base block. With 2,000,000 accounts that extra
copy had gone unnoticed. A test now fails if any task keeps the view from which a node started.

**48 bytes.** An account is a balance and a nonce, 16 bytes, and needed a tag and a length beside them.
The last two bytes are zero until a nonce reaches 2^48, so values are stored without trailing zeros.
By arithmetic that saves 150 MiB a copy.

**Shared keys.** Keys are two thirds of a bucket, and a transfer between existing accounts changes
none. With keys and values in separate allocations, a version that differs in every balance adds
626 MiB to the first one's 1,407. A branch grows from 128 to 160 bytes. The cost in CPU is within the
noise ([write-set.md](write-set.md)).

Not built:

| Option | Why not |
|---|---|
| Execute a checkpoint in place | Every reader of the settled ledger would wait for seconds, and a missing segment would destroy the state. |
| Keep the settled state on disk | Each settled transfer becomes two random reads, and so does each step of a dispute's replay. |
| Buckets of 32 | Halves the branches, which are a fifth of a state, for a third more CPU in each merge. |
| Short prefixes in place of keys | A leaf's digest covers its whole key. |

## What is left

**The target is not met with several operators.** The runs above had one, which leads every block. With
four on two machines, at 50,000 transfers a second, the peaks after 20,700,000 transfers were 3,399, 3,790,
3,878 and 4,424 MiB, and the watcher's was 2,880. The four agreed within 30 MiB, at about 2,540, until the first
checkpoint settled and the first snapshot was written. The largest then gained 1,450 MiB in 90 s, and was
still rising at the end. No task that keeps an old state turned up in a search of the code that reads the
settled view, and no heap profile was taken. Three versions account for 2,660 MiB, and a fourth for a snapshot adds less
than 626. The allocator's partly used pages are the first suspect for the rest.

- The head and the settled state each create a new account by themselves, so they share its bucket's
  keys only after a restart. If every bucket has gained an account since then, the node takes about
  780 MiB more, by the figures above, which is about the limit.
- A dispute about an old height loads one more version, of at least 626 MiB. That was not run at this size.
- Resident memory stays near its peak after a snapshot or a checkpoint. The freed nodes are spread
  among live ones, so the allocator reuses them but cannot return their pages.

The smaller entries were pushed without running the tests, and broke one that counted how many states
fit in 2,000,000 bytes. It now derives that limit from the size of a state.
