"""The exported stages as Z3 formulas and as a bit-parallel simulation.

Each wrong row of a gate is one clause, so a proof covers every assignment that has no Disprove.
"""

import json
import os
from collections.abc import Sequence
from pathlib import Path
from typing import TypeAlias, TypedDict

import z3

WORD_BITS = 32
WORD_MASK = (1 << WORD_BITS) - 1

# A constant, the index of a wire, or the name of a public bit.
Signal: TypeAlias = bool | int | str
Bits: TypeAlias = z3.BitVecRef
Formula: TypeAlias = z3.BoolRef


class Gate(TypedDict):
    """Defines `output`, or is a constraint if that is None."""

    output: int | None
    wrong_rows: list[list[tuple[int, bool]]]


class Call(TypedDict):
    inputs: list[Signal]
    outputs: list[Signal]


class Stage(TypedDict):
    name: str
    inputs: list[int]
    advice: list[int]
    outputs: list[int]
    gates: list[Gate]
    calls: list[Call]


def load_stage(name: str) -> Stage:
    stages: list[Stage] = json.loads(Path(os.environ["TOVANA_STAGES_FILE"]).read_text())
    (stage,) = (stage for stage in stages if stage["name"] == name)
    return stage


def build_bit(signal: Signal) -> Formula:
    return z3.BoolVal(signal) if isinstance(signal, bool) else z3.Bool(f"wire_{signal}")


def pack_bits(signals: Sequence[Signal]) -> Bits:
    """`signals` start with the least significant bit."""
    one, zero = z3.BitVecVal(1, 1), z3.BitVecVal(0, 1)
    return z3.Concat([z3.If(build_bit(signal), one, zero) for signal in reversed(signals)])


def build_clauses(gates: Sequence[Gate]) -> Formula:
    rows = (row for gate in gates for row in gate["wrong_rows"])
    return z3.And([z3.Or([build_bit(wire) != value for wire, value in row]) for row in rows])


def build_definitions(stage: Stage) -> Formula:
    return build_clauses([gate for gate in stage["gates"] if gate["output"] is not None])


def build_constraints(stage: Stage) -> Formula:
    return build_clauses([gate for gate in stage["gates"] if gate["output"] is None])


def is_implied(premise: Formula, claim: Formula) -> bool:
    solver = z3.SolverFor("QF_BV")
    solver.add(premise, z3.Not(claim))
    result = solver.check()
    assert result != z3.unknown, solver.reason_unknown()
    return bool(result == z3.unsat)


def simulate_gates(stage: Stage, values: dict[int, int], lane_count: int) -> int:
    """Adds the defined wires to `values`, which hold one assignment in each bit position.

    Returns the mask of the lanes that violate a constraint.
    """
    violations, lane_mask = 0, (1 << lane_count) - 1
    for gate in stage["gates"]:
        # The output reads as 0 here, so a wrong row matches exactly where it must be 1.
        matches = 0
        for row in gate["wrong_rows"]:
            row_matches = lane_mask
            for wire, value in row:
                row_matches &= values.get(wire, 0) ^ (0 if value else lane_mask)
            matches |= row_matches
        if gate["output"] is None:
            violations |= matches
        else:
            values[gate["output"]] = matches
    return violations


def transpose_bits(rows: Sequence[int], column_count: int) -> list[int]:
    """Bit `i` of result `j` is bit `j` of `rows[i]`."""
    texts = [f"{row:0{column_count}b}" for row in reversed(rows)]
    return [int("".join(column), 2) for column in zip(*texts, strict=True)][::-1]
