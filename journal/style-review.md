# Style review

A model that did not write the code reviewed the tree against the project's style guide, and searched it for code
that the work since `c4f46e39` had made dead. It worked by text search and reading. Clippy verified the changes.

## Checked

| Subject | Method | Result |
|---|---|---|
| Dead `pub` items | Counted the uses of each in the crates that depend on its crate, apart from tests | One method and some dependencies, which were deleted with the pin of era 3. About 30 items serve only tests, such as `Tree::from_entries`. |
| Enum variants that nothing constructs | Text search | Two, which stay: `RelayedRequest::Confirm` is a released message, and `Domain::TlsKey` reserves a byte. |
| Metrics, fields, Python and TypeScript definitions, web texts | Counted their uses | None is dead. |
| Logic written twice | Runs of 8 or more lines with the same text or shape | 74 pairs. All but five are lists of constants or fields, or test setup. |
| Paths and names in comments | Resolved each page, anchor, file and quoted identifier | All exist. |
| Units in names | Text search | All come last. |
| Blocking calls | Searched the bodies of `async fn` for file calls and sleeps | Only at start-up and in the harness. The search does not follow calls. |

A count by name misses a dead method whose name another type uses too, such as `new`.

## Fixed

- Five loops that doubled a delay by hand use `backon`. The follower and the broadcaster use `AbortOnDropHandle` in
  place of a guard type of their own.
- The tests of `guard` and `upgrade` each included another crate's test file by its path. Those fixtures are now the
  `testing` modules of `prover` and `settlement`.
- The configuration of mutation testing named five files and four functions that had been moved or deleted, so it
  silently skipped MuSig2 and the redeemer.
- No linter covered `guest/`. `guest/build.sh --lint` runs rustfmt and Clippy, and found nothing.
- `guard/src/upgrade/mod.rs` had four jobs. Era detection and the rules of succession have their own files.
- `entrance`, `story` and `liar` became `admission`, `scenario`, and `FaultyAsserter` or the faulty party's role.
- About 30 comments whose subject was only a pronoun were rewritten. A search for short comments with many pronouns
  found them, so others remain.

## Left

- Mutation testing does not select the `wallet` crate, into which the checks on withdrawals have moved.
- `Guard` still has over 25 fields, `guard/src/dispute` is mostly flat, and `chain` re-exports two crates. Each is a wide
  move that changes no behaviour.
- Two delays still double by hand, in `replica/src/consensus/blocks.rs` and `guard/src/repayment/sharing.rs`.
- `guard` links the simulated base ledger for `verify_scripts`, and the binary contains the harness's misbehaviour,
  which its scenarios start as subprocesses.
- `cheater`, `lying`, `stranger`, `newcomer`, `survivor` and `room` are everyday words. Some are keys of the scenarios' reports.
- The fixtures of `chain` and `broadcaster` share 30 lines.
- Some structs have three or more booleans, such as the wallet's `Track` and `Chain`. In those two they are independent
  facts, and not one state. The others were not read.
