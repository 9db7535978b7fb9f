# The client in WebAssembly

## Problem

A browser wallet must check committee changes, the watcher registry and takeovers. A probe that reused only `protocol`, `state` and
`ledger` knew nothing but the genesis committee, so the choice was to write the verifier a second time, or to compile the client.
The client failed for `wasm32-unknown-unknown` on mio, aws-lc-sys, getrandom and the storage crate. It also read `std::time`'s clocks,
which compile there and panic at the first call.

## Options

| Option | Result |
|---|---|
| Split a verifier crate with no I/O from the client | Rejected by reading. Polling, failover and the registry's reader are most of the trust logic, and would be written again in TypeScript. |
| `n0-future` for timers and tasks | Rejected. Its native build turns on Tokio's `test-util` for every binary of the workspace, and it has no `timeout_at`. |
| `cfg` aliases for `Send` bounds and boxed streams | Rejected by reading. Each later `BoxStream` or spawned task would have to know of them. |
| One `platform` crate that wraps JavaScript values in `SendWrapper` | Chosen. Natively it re-exports Tokio, so paused clocks work, and the callers changed only their imports. |

`reqwest` has a `fetch` backend, but its response there has no `chunk` and is not `Send`, so the crate wraps that too.
A browser makes its own TLS connections, so it cannot check a member's endorsement, and needs public certificates.

## The toolchain

conda-forge has the wasm32 standard library for Rust 1.94 and 1.96, but not for 1.95, which the project uses. `.ci/wasm` first installed 1.96
beside it, and now builds the library from source, as [the web wallet's entry](web-wallet.md) explains. It installs Clang for libsecp256k1. A compile alone would accept `Instant::now`, so the script also runs Clippy with those methods disallowed.

## Evidence

One run of a throwaway `wasm-bindgen` module in Node.js, against a devnet of era 2: it read the registry from the base ledger, verified
an account proof, made a transfer, received it from the payment stream, and read a statement. The module had 4.5 MB at `opt-level = 1`.
`clients/tests` now runs the real module in Chromium, also across a committee change.

## The event stream parser

`eventsource-stream` 0.2.3 slices one byte off a three-byte byte order mark and panics, so one node could end every payment stream.
Stripping the mark first fails if it is repeated or split across chunks. `sse-stream` parses bytes, and replaced it.
