# The store of the Node.js SDK

## The problem

lmdb-js caused [five bugs](bug-node-store-lost-payments.md). A lock around open and close would have fixed two, and synchronous writes perhaps the rest. But the
lost commits were a race inside the library, and only a test had found it. Node.js 20 has no SQLite, and an install may download only from the npm registry.

## The options

| Library | Result |
|---|---|
| `better-sqlite3` | Version 12 downloads or compiles its binary at the install, and 13 needs Node.js 22. |
| `libsql` 0.5.29 | It installs, but has SQLite 3.45.1. Its `transaction` runs `ROLLBACK` even if SQLite has already done so, which hides the first error. |
| `@photostructure/sqlite` 1.2.1 (chosen) | It has the API of `node:sqlite`, SQLite 3.53.0, and its binaries in the package. Version 2 needs Node.js 22, whose own module can then replace it. |

The chosen library ends a string parameter at U+0000: `length(cast(? as blob))` of `"a\0b"` is 1. Two keys could have become one, so the tables hold hashes of keys.

## The design

Every transaction begins and ends in one turn of the event loop, so no exit, close or exception finds one open. The writes of one turn share a commit. SQLite's busy
timeout is 0 and the store retries from a timer, because a paused process would otherwise freeze every other's event loop. A read waits for its own store's earlier
writes, so that a call after an abort sees what the aborted one wrote.

## The import

lmdb-js remains only to read old files, and is loaded only if `data.mdb` is a file. The import holds an exclusive lock on LMDB's own lock file, which shows that no
process of an earlier release has the store open, and reads under another lock file. One transaction writes all records, so a crash only repeats the import.

The old file is renamed, and a directory takes its name. An earlier release then fails to open the store. With an empty store it would have paid era 1's local keys
again, and would not have resumed the open payments.

A directory that the earlier SDK had left by a kill, with 200 paid transfers, an open one and an open withdrawal, listed the same 202 payments afterwards, and each paid once.

## The cost

1,000 keyed payments, 128 at a time, ran at 89, 139 and 82 a second with LMDB, and at 128, 116 and 122 with SQLite. The runs alternated on three cores that
the devnet and other tests shared, so they show only that neither store is the limit there.
