# The TypeScript SDK and the web wallet

## The problem

The only wallet was a terminal program. A phone needs a page that pays once although its tab can close at any moment, trusts no node, and
loads in 5 s on a 1.6 Mbit/s link. That link carries about 800 kB in that time, after the round trips.

## The binding

`crates/wasm` binds the same engine as Python, and shares its JSON through `tovana_wallet::json`. TypeScript checks argument types and stores opaque records.

| Question | Decision | Rejected |
|---|---|---|
| Amounts | `bigint`. A converter builds JavaScript values from the JSON. | `JSON.parse` rounds above 2^53, and wasm-bindgen wraps a `bigint` above 2^64 without an error, so TypeScript checks the range. |
| The store in Node.js | LMDB, with one lock file for each lock | Node.js 20 has no SQLite. `better-sqlite3` 12 downloads or compiles its binary at the install, and 13 needs Node.js 22. |
| File locks | `fs-native-extensions`, pinned to 1.4.5 | 1.6.0 crashes Node.js 20 when it is loaded. A lock with a timeout would outlive or betray a killed process. |
| The coins of unfinished payments | The client's callback became asynchronous | A copy in memory would miss the other tabs' payments. |
| Other targets | The crate compiles natively too | With `cfg(wasm)`, a change of the engine would break it unseen until CI. |

## Paying once without a key

A key costs 100 on top of a transfer's 10, and a record on the ledger. So the wallet sends plain transfers, which the engine stores before it signs.
The engine already refuses a payment that equals an unreported one, but it takes a payment whose creator is still running for another. That is right
for two commands, and wrong for two tabs with the same review. So a tab confirms under a Web Lock, and first looks for an equal payment that was stored
after its review began.

A success screen can also mislead. An agent who scans a link that she has collected before must not see "Collected" again, although the engine reports `paid`.
That screen says "Already collected".

## The size of the module

Sizes are in kB, for the same features. The later rows include the earlier changes.

| Build | Raw | Brotli |
|---|---|---|
| `opt-level = "z"`, LTO, and libsecp256k1's small tables | 3,433 | 1,020 |
| That, with `wasm-opt -Oz` (not kept) | 3,218 | 1,024 |
| One instance of the engine, no logs, and a standard library whose panics are traps | 3,001 | 947 |
| That, with `wasm-opt -Oz` without inlining, and functions sorted by name (not kept) | 2,830 | 932 |
| One JSON reader, with SIMD and no MIR inlining (only the reader was kept) | 2,814 | 921 |
| The module with the later features | 2,953 | 944 |
| No Unicode tables, TOML parsed in JavaScript, and one copy of the polling code | 2,317 | 764 |

The changes of one row were not measured apart. `exit_link` had instantiated the whole engine a second time, for its `MemoryStore`. Building the standard
library also removed the second Rust toolchain, which had been needed for its wasm32 library.

The wrong guess was that flags would reach 800 kB. The module has 2.5 MB of code, spread over hundreds of async state machines and JSON readers, and no function has more
than 30 kB. So the first screens are plain JavaScript that needs no module, and a user types a password while it downloads. Only a link's screen has to wait for it.

The last row came from grouping the functions by crate, which showed that the flags had been the wrong place to look. Its changes were built together, so these are the compressed sizes of their parts of the module, which overstate each gain:

| Change | kB |
|---|---|
| `url` without the tables for Unicode host names, and the host's `String.normalize` in place of a second set of tables | 89 |
| `Poll` erases the type of its answers. It had been compiled once for each request, at up to 16 kB. | About 60 |
| `smol-toml` parses the network file | About 50 |

62 kB of what is left are the tables of two elliptic curve libraries, which no feature removes. The page also preloads the module, so that the link is not idle while the script is fetched and evaluated.
With both, the module is ready after 4.6 to 4.7 s, where it took 5.8 to 6.1 s. Connecting takes two more round trips, for the base tip and the watchers' leases.

## As a new user sees it

A model that did not write the wallet read its screenshots. "Add money" asked for an amount above the address that must be paid first, so it now has two numbered steps. A withdrawal to the wallet's own
base address left no trace on the home screen, which now shows those coins. An empty wallet did not say how to get money, and "Cancel the link" looked like "Copy".

## Speed at `a92db785`

`npm --prefix clients run benchmark` gave these ranges in five runs. Chromium emulated a 1.6 Mbit/s link with 150 ms round trips, and a CPU slowed four times.
The network was a release build of 4 operators over HTTP, on a machine with 32 cores and a load average of 105 to 200. The emulation has no TLS handshakes.

| | First screen | WebAssembly ready | Connected | From the tap to the verified receipt |
|---|---|---|---|---|
| First load | 1.1 to 1.3 s | 4.6 to 4.7 s | 5.0 to 5.2 s | |
| Later load | 0.6 to 0.8 s | 0.4 to 0.6 s | 0.7 to 1.1 s | 0.4 to 0.5 s |
| After a month of base blocks unused | 0.6 to 0.7 s | 0.4 to 0.5 s | 1.2 to 1.4 s | 0.5 s |

The module has 765 kB with Brotli. The first screens need no module, so the user types a password while the wallet loads and connects. Only a link's screen waits for both.

## Connecting in one round trip

The base ledger now [sends its tip with each history](wallet-round-trips.md#across-three-regions), and the probe of the operators has no header that needs a preflight request. So one round trip
follows the module, where there were two. Seven first loads on the same emulated link, on a shared machine with a load average of about 100, were connected after 4.93 to 5.10 s, with a median of 4.99 s. The module was
ready after 4.63 to 4.75 s, as before. So the goal of 5 s is only just met. The download ends at 4.55 s, and only fewer bytes can gain more: 20 kB are 100 ms.

| Attempt on the module's 775 kB | Gain | Why it was not kept |
|---|---|---|
| Parsing each JSON answer into a `Value` first | 8 kB | It adds a second path for 40 ms. |
| `wasm-opt -Oz` without inlining and reordering | 8 kB | It adds a tool for 40 ms. |
| Signing base transactions with the newer libsecp256k1, which MuSig2 already links | About 40 kB, estimated from the older one's table and code | Its Rust binding randomizes its context after each signature, which would slow the nodes' signing too. That was not measured. It is the best next step. |
