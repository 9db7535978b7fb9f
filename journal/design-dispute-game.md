# Design notes: the dispute game, and why it is sound

As built at `0f7965b`. A challenger and a claimant bisect one statement about [settlement](../docs/settlement.md) until a lie is
one wrong logic gate. The base ledger checks that gate with hash locks alone. [The manual](../docs/disputes.md) has the
transactions and timeouts.

## The statement

> Settlement, run from the state that both parties verified at channel setup, records *innocent*
> under (this channel's root, this claimant's claim tree root).

Settlement writes that record when it executes the channel's Challenge, and never changes it. The
record says whether the claimant had made any false claim by then.

Write `C(chaining value, block)` for one SHA-256 compression. The guest is a partial function
`G` on 256-bit *game digests* (`tovana_protocol::game`):

| Input | `G(input)` |
|---|---|
| `INNOCENT` or `GUILTY`, two constants | the input |
| `R(s) = C(s, verdict key ‖ tag)`, for a settlement state `s` | `R(s')`, one settlement step later. Once the height is finished, `s' = s`. |
| `B(d, block) = C(C(d, signature), hash ‖ height ‖ count ‖ tag')`, where `d` is a constant | `d` |
| `B(R(s), block)`, where `s` holds the record | `INNOCENT` or `GUILTY`, as recorded |
| `B(R(s), block)`, where `block` has the next height and a valid finality signature | `R(s')`, with that height begun |
| `B(R(s), block)` otherwise | undefined: the guest traps |

One *height* maps `d` to `G^N(B(d, block))`, for a block that the claimant supplies and
`N = 4,304,672,100`. The statement is that 2^21 heights map `R(start state)` to `INNOCENT`.

The trace ends by itself at the record. So the claimant chooses no end height, and once the
Challenge is final both parties know the whole true trace.

## Stages

A *stage* is a circuit for a partial function. It has three parts.

- **Wires**, each one bit. Some are input or output *ports*. Some are *advice*, which the claimant supplies.
- **Gates**. A gate lists the wrong rows of a truth table over at most 8 wires. It either defines one wire from earlier ones, or rejects values.
- **Calls** to later stages. A call binds each port of the callee to a wire, a constant or a bit of the statement.

| Stages | Function | Wires each | Calls | Advice |
|---|---|---|---|---|
| heights (7) | game digest → digest up to 2^21 heights later | 2,304 | 8 segments | |
| height | game digest → digest one height later | 1,856 | 2 compressions, steps | the block |
| steps (10) | `G` applied up to `N` times | 2,560 or 2,816 | 9 or 10 segments | |
| step | `G` | 1,024 | write the input, instructions, read `pc`, read the output | |
| instructions (10) | machine digest → digest up to 2^30 instructions later | 2,304 | 8 segments | |
| instruction | machine digest → next digest | 3,137 | 5 reads, multiply or divide, preimage word, 3 writes | |
| multiply or divide | operands → result | 2,604 | | quotient, remainder |
| preimage word | digest, index → word | 1,318 | compression | the preimage |
| read memory (3) | node, path → descendant, over 20, 4 and 1 levels | 1,025 to 1,556 | shorter reads, or a compression | two children |
| write memory (3) | node, path, descendant → new node | 1,793 to 2,836 | shorter reads and writes, or 2 compressions | two children |
| SHA-256 compression | `C` | 3,832 | 48 schedule words, 4 × 16 rounds | |
| schedule word | 4 words → word | 381 | | |
| 16 rounds | working variables → working variables | 2,304 | 16 rounds | |
| round | working variables → `a`, `e` | 889 | | |

There are 42 stages, and a game visits at most 36. Calls are unconditional: an `add` also calls
the multiplier and writes a data leaf back unchanged. So every call of a true assertion is true.

## Moves

At setup the claimant sends the `hash160` of two *labels* for each wire, one per value, and of one
label for each call. The challenger sends the hash of one *selection* for each call.

1. **Assert.** The claimant reveals one label of every wire of a stage. After the first stage it
   also needs the selection of a call to that stage, and reveals its own label for that call.
2. **Disprove.** The challenger wins if it holds the labels of a *contradiction*. Each is one tapscript leaf.
3. **Select.** Otherwise it reveals the selection of one call, and the claimant must assert the callee.

| Contradiction | Labels |
|---|---|
| wrong gate | one wrong row |
| port mismatch | the call's label, a port's value, and the opposite value of the caller's wire (omitted for a constant) |
| equivocation | both values of one wire |

The claimant wins only if the challenger makes no move for `select_timeout` blocks after an Assert.
If that has not happened by `game_timeout`, the challenger wins.

Both parties use one procedure, the *true output* of a call on given inputs. For a call to a
height, step or instruction stage it is read from the party's own trace, by position. For any other
call it is computed from the inputs.

- The honest **claimant** evaluates the stage with true outputs.
- The honest **challenger** disproves if it can. Otherwise it selects the first call whose asserted
  output is not its true output.

## Assumptions

| | Assumption | Used for |
|---|---|---|
| A1 | The SHA-256 compression function is collision resistant, with a free chaining value. Nobody can find a preimage of the two constants. | both claims |
| A2 | `hash160` is one-way on random 32-byte strings, and SHA-256 keyed by a seed is a pseudorandom function. | both claims |
| A3 | BIP 340 is unforgeable, and the base ledger signs one block for each height. | both claims |
| A4 | The guest computes native settlement: every true step halts within 2^30 instructions with the native digest, and a height has at most 2^32 steps. | both claims |
| A5 | An honest party has executed settlement up to the Challenge, so it knows every preimage that a true step opens. | both claims |
| A6 | An honest party's moves confirm within their timeouts, and a final block is never replaced. | both claims |
| A7 | The Challenge comes fewer than 2^21 blocks (four years) after the statement's start. | completeness |

Collision resistance of `hash160` is not needed. A claimant that gives two labels one hash reveals
both at once, which only adds to what the challenger holds.

## Soundness

**Claim.** If the record says *guilty*, an honest challenger wins.

Call a stage's ports *refutable* if the challenger knows the true output for their inputs, and the
asserted output differs from it or the true output is undefined. For the positional stages, "knows"
means that the input is the true digest at that position. For a memory stage it means that the input
node belongs to a memory that the challenger has.

*The statement is refutable.* Its input is the true start digest, and the true output is `GUILTY`.

*Invariant: the selected call is refutable, so its Assert has a contradiction or a refutable call.*
Take the final Assert of the callee. It spends every commit output, so each wire has a value. If
there is no contradiction, the ports equal the call's and every gate holds. Go through the gates
and calls in order, and suppose that no call so far has a false output.

- A gate that defines a wire has exactly one right output for each input. So the wire is true.
- Advice cannot change the result:
  - Children and preimages go through a compression call, which the challenger can check on any input, and whose output must equal a true digest. If that call is true, then by A1 they are the true ones. A preimage that the instruction does not ask for reaches no output.
  - In a division, only one quotient and remainder pass the gates, because the 64-bit product cannot wrap. A multiplication uses neither.
  - By A3, a block that the guest accepts is the finalized one. A second valid signature changes only the input of step 0. If the guest rejects the block, every later digest of the height is undefined. After the record, the block is ignored.
- So the next call's inputs are true, and the challenger knows its true output. If the asserted one differs, or there is none, the call is refutable.

If no call is false, the output wires are true and every rejecting gate holds. That contradicts
refutability: a true output is undefined only where a call's output is undefined or the machine
traps, and every trap violates a gate of the instruction stage. A4 links the two levels: the true
output of a step is the output of the true run of the guest.

*The game ends.* Calls go only to later stages, and a stage without calls has no refutable call. So
within 36 Asserts there is a contradiction, or the claimant stops. The challenger always has a move,
and by A6 it confirms in time. The claimant cannot assert any other stage, because that needs a
selection that the challenger never revealed (A2). So it can never dismiss.

A reorg can replace an Assert's witness under the same txid. The challenger therefore selects only
from an Assert whose labels it cannot lose: one that is final, or that it has
[stored](../docs/disputes.md#transactions). Any other witness of that stage then gives a wire both
values, which is a contradiction. If a reorg removes the Assert for good, the stored labels still bind
the next stage's ports. More labels only add contradictions.

## Completeness

**Claim.** If the record says *innocent*, an honest claimant wins, whatever the challenger selects.

By A4 and A7 the statement is true. If a stage's ports are true, its evaluation satisfies every gate
and makes every call true, so by induction the claimant can answer each selection. This includes
padding. A terminal digest, a finished height and a halted machine are all fixed points, and the halt
loop is an ordinary instruction.

The claimant answers only final Selects. Each select output is spent once and calls go forward, so
it asserts a stage at most once, for one call. A move is a pure function of the seed and the final
chain, so a restart repeats it. The revealed labels thus give each wire at most one value, name one
call for each stage, and contain no contradiction. By A2 the challenger learns no other label. A port
mismatch needs the claimant's label for the call, so a challenger that publishes several selections
gains nothing. After at most 36 stages it has no move left.

`Player` checks each assertion against its gates and ports before it returns it.

## What the argument does not cover

- **A4 is tested, not proved.** If the guest and native settlement ever disagreed, a guilty claimant
  could follow the guest, or an innocent one could lose. They are one source, compiled twice.
- **Only the SHA-256 and instruction gates are [proved](../docs/testing.md#other-tests).** The others are tested against the emulator.
- **The finality key is trusted** (A3). It stands in for proof of work.
- **A channel expires** after 2^21 blocks (A7). From then on its challenger can win against an innocent claimant.

## Tests

`cargo test -p tovana-circuit` plays on a small guest written in assembly. `cargo test -p tovana-prover games`
plays both directions on the real guest, at random instructions of a chain with every kind of step.
[Simulation](../docs/testing.md) plays whole games against a hostile miner.

| Property | Test |
|---|---|
| Every lie loses | A liar that keeps its ports and gates consistent aims at each of the 42 stages, with a wrong gate and a wrong port. Also forged blocks, blocks after the record, and lies in padding. |
| The truth wins | 300 random selection paths that together reach every stage, with no contradiction |
| The scripts work | Each stage type ends in a Disprove that `bitcoinconsensus` accepts. Each spent leaf decodes as Miniscript. |
| The premises hold | Every defining gate is a total function, every wire is determined, and every port has its leaves. |
| The gates match the machine | 1,500 random instructions give the same digest or the same trap. With `TOVANA_CIRCUIT_CASES=100000`, so do 100,000. |
| Stored channels stay valid | A fixed channel compiles to the same txids as in version 0.1.0 (`cargo test -p tovana-dispute changed_graph`). |
| The tests can fail | A removed gate or port constraint lets the liar win. Each rejecting gate is the only violated gate in some case. |

## The virtual machine

`tovana-vm` runs the guest: RV32IM with Merkle memory and one
extra instruction. The constants are in `tovana_protocol::game::abi`.

### Memory

| Addresses | Content | Access |
|---|---|---|
| `0x0` to `0xfff` | `x0` to `x31` and `pc`, one in each 32-byte leaf | none |
| `0x1000` | the halt loop, `jal x0, 0` | read, execute |
| `0x2000` to `0x3f_ffff` | code and constants | read, execute |
| `0x40_0000` to `0x7f_ffff` | stack | read, write |
| `0x80_0000` | the input digest, then the output digest | read, write |
| `0x80_1000` to `0x1ff_ffff` | data and heap | read, write |

The machine's digest is the root of a complete binary tree of depth 20 over these 32 MiB. A leaf is
32 bytes, unhashed. A node is one SHA-256 compression of its children from the standard initial
value. Execution only marks 4 KiB pages as dirty, and a digest rehashes those pages.

### Calling convention

The entry point is `extern "C" fn(io: &mut [u8; 32])`. The loader sets `sp`, `a0` and `ra`, so the
function halts by returning. Each step starts from the same image, and has 2^30 instructions.

### The preimage instruction

`.insn r 0x0b, 0, 0, rd, rs1, rs2` reads the digest at the 32-byte aligned address `rs1`. It sets
`rd` to little-endian word `rs2`, from 0 to 23, of the chaining value and block that compress to
that digest. The guest has no other way to read data.

### Traps

A trap has no handler and no successor state. These trap:

- `ecall`, `ebreak`, CSR access, `fence.i` and any reserved encoding (`fence` does nothing);
- a misaligned access, or one that the table above does not allow;
- a preimage word index above 23.
