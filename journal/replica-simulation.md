# The replica in a deterministic simulation

## Problem

Tests of consensus used real time and sockets, and scripted one fault each. A halt that needed two views in flight and
a lagging engine was found only by an audit.

## Options

| Option | Why not, or why |
|---|---|
| Make the replica generic over the library's runtime | A type parameter on nearly every type, and the HTTP follower would stay outside. |
| Tokio's paused clock, with a simulated network | It needs another feature set of Tokio, so CI would build every dependency twice. |
| **One `runtime` module, replaced in the crate's own tests** | Chosen. A release build gets re-exports of Tokio and thin wrappers. |

Tokio's `select!` and `watch` both draw from a generator that cannot be seeded. So the simulation biases every `select!`,
and wakes tasks in the order of their creation before the runtime shuffles them.

## Results

- **It found a halt.** An operator whose clock was an hour fast proposed a block, all notarized it, and it alone voted to
  finalize it. It could then not vote to skip the view, so with one more operator silent the chain stayed halted after the
  clock was corrected: 4 of 40 schedules. The notarize vote now waits for the timestamp too, and 600 of 600 passed.
- **The first schedules missed the planted halt**, in 32 runs. They silenced the faulty operator at a random moment, which hides
  one finalization, and the engine abstains only below the head. Once that operator holds its verdicts first, 7 of 32 find it.
- A vote that skips its sync fails 32 of 32 schedules, and a journal that is released early 21.
