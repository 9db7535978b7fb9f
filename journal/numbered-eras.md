# Freezing era 2, and numbering the eras

## Problem

Era 2 was released, but `guest/build.sh` still rebuilt its image. A node refuses a `program_root` that it lacks, so the next edit of a rule
crate would have orphaned every stored network with CI green. That had already happened to the era 2 of `2ed60bf`.
The rules were also selected by `Option::is_some`, so nothing could say "era 3", and no third image had ever run on processes.

## How an era is selected

The options were compared by reasoning.

| Option | Why not, or why |
|---|---|
| An era number in `EraParameters` | It is the first field of a commit's signed terms. The frozen image of era 2 could not decode such a commit, and released wallets refuse unknown fields in the network file. |
| A list of era starts in `Genesis` | The same refusal by released wallets. Nothing needs more than the last start. |
| A constant for the newest root, outside the guest | Each rebuild of the image would recompile the whole workspace, and change every test's network identifier. |
| **`program_root` selects the era** | Chosen. No byte of any format changes. Frozen roots are constants, and any other root is the newest era. |

The field keeps the name `era_2`, because network files and API answers have it. The test kit uses a placeholder for the newest root.

Upgrades go one era at a time. The guards enforce that, and not the ledger: the frozen rules accept any root, and a commit needs
every member's signature, so one honest member is enough. `tovana upgrade` goes on to the newest era. With one era for each run, a
script that repeats an interrupted command would get another result than one that was never interrupted.

A client of era 1 must fail if it cannot learn the era, because it ignores the ledger's idempotency keys. A client of era 2 has no such
fault, so it asks only the watchers, and keeps its era on any error. A strict check would have made exits depend on nodes that answer.

## Does the freeze hold?

We planted 18 small changes in the native rules, each behind an environment variable, so that one build tested all of them.

| First test that failed | Changes |
|---|---|
| `frozen_outages` | 12: the batch size, the retry deadline, task costs, shared and skipped nonces, netting, fees, the early window |
| `frozen_eras::` | 3: a takeover's height, a stake level of era 1, the assignment timeout |
| `agreement::` | 1: a parameter that a commit raises only if it starts era 3, which the frozen image of era 2 does not |
| The ledger's `era_2::` tests | 1: the last retry pass after the deadline |
| None of these | 1: the stake that a leaver retains in era 2. It now has a test, which fails with that change. |

One changed byte in either frozen image fails the test of its root.

`frozen_outages` was added after the first goldens, because the histories of settlement move small amounts, and the rules that era 3
will replace act only on overdrawn accounts. Its digests were recorded with the released sources checked out.

## What the third image found

- **A claimant abandoned a running game at the commit.** It stopped playing in every channel of a replaced program. That cost nothing in
  era 1, whose channels have no bond. In era 2 the frivolous challenger got its bond back. The claimant now plays if the Challenge is no
  later than the commit's block, up to which the old program is true.
- **A wallet missed a deposit that a renewal or a later upgrade had swept,** because it compared the vault's index with that of the last commit that it
  knew. It now asks only the base ledger. This was found by reading, and has no test of its own.
- **An unfinished setup blocked the next upgrade.** A challenger resumed a stored setup of the replaced program after the commit. The claimant
  refused it for ever, and the watcher counted that as a refused spare channel, so it no longer covered that claimant. It appeared
  once, as a timeout of `members_upgrade_by_command_and_wallets_follow` on an overloaded machine, and we inferred the cause from the logs. Such a setup is now dropped, and its bond recovered.
- Two versions of the game's test were wrong. The first passed without the fix, because a claimant hands its timelocked Dismiss to the
  broadcaster in advance. The second failed with the fix, because a restart resets the slow challenger's delay, so it lost by timeout.
  The third keeps the claimant from answering at all until era 3.

## A Challenge that confirms after the commit

An honest Challenge in an old channel can confirm just after the commit, and the old program judges it. The challenger plays from native settlement,
so any difference between the two lets a faulty claimant take the bond. One tag of era 3 in the next block is enough, even an invalid one, because it changes the block's import cost.

| Option | Why not, or why |
|---|---|
| The challenger replays with the old rules | The rules are read from the state, so every reader would need an override. The two histories could also need different data. |
| The challenger runs the old image for its trace | The image reads through preimages, which only native execution can list. |
| **The new rules start `availability_window` after the commit** | Chosen. It covers a challenger's absence, and the challenger closes the channel once it sees the commit. No deadline needs a seal so soon, and a checkpoint from after the commit keeps all of `max_availability_delay` for its prefixes. |

`image_of_era_2_stays_true_for_availability_window_after_the_commit` runs the frozen image over those blocks, with a seal in each.

## Adding an era

An era is selected by `program_root`, so no format has an era number. Each frozen root selects its era, and any other root selects the newest one,
because an image cannot contain its own root.

1. Add the variant to `Era`, with a placeholder in `Era::get_frozen_root`, and its flag to `EraFlags`. The compiler lists what is missing.
2. Copy the image that `guest/build.sh` builds to `tovana_prover`, and again after each change of the rules.
3. Put each new rule behind `get_era() >= Era::N` in `tovana_ledger::Rules`. Derive new windows there, since stored `Parameters` and `EraParameters` keep their fields.
   A rule that could act within `availability_window` of the commit tests `schedule::get_active_era` instead, as every new tag does.
4. Add its module to `crates/ledger/tests/rules/main.rs`, which runs the `eras` tests in it, and add a fuzz target.
5. Before its release, freeze the era. Pin its root in `Era::get_frozen_root` and in `programs.rs`, and record its [golden digests](#frozen-eras).

### Frozen eras

The three images are never rebuilt, but nodes execute those eras with today's sources. Four kinds of test keep the two equal.

| Test | Fails if |
|---|---|
| `programs::` in `tovana-prover` | The root of a frozen image changes. |
| `agreement::` and `worst_case::` in `tovana-prover` | A native step differs from the image of its era, or of any later one. For `W` blocks after the commit of era 3, the image of era 2 must agree too. |
| `frozen_eras::` in `tovana-settlement` | A state or an event changes in one of 80 seeded histories, which have outages, takeovers, early settlement and commits. |
| `frozen_outages` in `tovana-ledger` | The same, in 48 histories each of eras 2 and 3, whose outages overdraw accounts. |

## Freezing era 3

Until its rules were final, CI required the sources to reproduce the image of era 3 byte for byte. Keeping that check would catch every change of a rule. It would also forbid every refactoring of four crates, and every update of the compiler or
of a dependency, until a fourth era. So era 3 is pinned like the others, and CI only shows that the guest still compiles. The digests were recorded with the rules of `a92db785`, whose sources reproduce the image.

We planted nine changes in the rules that only era 3 has.

| First test that failed | Changes |
|---|---|
| The golden digests | 5: the age of a seal, the sealed height's bound, the cost and the quota of a failed operation, the deadline of a logged withdrawal |
| The ledger's `era_3::` tests | 2: an operator's right to seal, the height at which the rules start |
| None of these | 2: both constants of the log's discounted cost |

The histories have short segments, whose cost the discount does not lower. That function now has golden values of its own.
