"""The SHA-256 stages compute the functions of FIPS 180-4."""

import random
from collections.abc import Callable
from functools import reduce
from operator import add
from typing import TypeAlias

import pytest
import z3
from stages import (
    WORD_BITS,
    Bits,
    build_definitions,
    is_implied,
    load_stage,
    pack_bits,
    simulate_gates,
    transpose_bits,
)
from z3 import LShR, RotateRight

LANE_COUNT = 96

# The wires of one word.
Word: TypeAlias = list[int]


class WordProver:
    """Proves one operation at a time, because the solver cannot reassociate a long sum."""

    def __init__(self, stage_name: str) -> None:
        stage, generator = load_stage(stage_name), random.Random(1)
        self.inputs, self.outputs = split_words(stage["inputs"]), split_words(stage["outputs"])
        self.definitions = build_definitions(stage)
        self.samples = {wire: generator.getrandbits(LANE_COUNT) for wire in stage["inputs"]}
        simulate_gates(stage, self.samples, LANE_COUNT)

    def prove_word(self, function: Callable[..., Bits], *operands: Word) -> Word:
        """Returns the wires that equal `function(*operands)`. The samples tell which to try."""
        lanes = zip(*map(self.list_samples, operands), strict=True)
        results = [z3.simplify(function(*lane)).as_long() for lane in lanes]
        wires = {sample: wire for wire, sample in self.samples.items()}
        word = [wires[sample] for sample in transpose_bits(results, WORD_BITS)]
        claim = pack_bits(word) == function(*map(pack_bits, operands))
        if not is_implied(self.definitions, claim):
            raise AssertionError(f"wires {word} differ from the function on some input")
        return word

    def prove_sum(self, *terms: Word) -> Word:
        return reduce(lambda total, term: self.prove_word(add, total, term), terms)

    def list_samples(self, word: Word) -> list[Bits]:
        values = transpose_bits([self.samples[wire] for wire in word], LANE_COUNT)
        return [z3.BitVecVal(value, WORD_BITS) for value in values]


def split_words(wires: list[int]) -> list[Word]:
    return [wires[start : start + WORD_BITS] for start in range(0, len(wires), WORD_BITS)]


def xor_rotations(word: Bits, *distances: int) -> Bits:
    return reduce(lambda left, right: left ^ right, [RotateRight(word, it) for it in distances])


def test_round() -> None:
    prover = WordProver("SHA-256 round")
    a, b, c, d, e, f, g, h, schedule_word, constant = prover.inputs
    sigma_0 = prover.prove_word(lambda x: xor_rotations(x, 2, 13, 22), a)
    sigma_1 = prover.prove_word(lambda x: xor_rotations(x, 6, 11, 25), e)
    choice = prover.prove_word(lambda x, y, z: (x & y) ^ (~x & z), e, f, g)
    majority = prover.prove_word(lambda x, y, z: (x & y) ^ (x & z) ^ (y & z), a, b, c)
    temporary = prover.prove_sum(h, sigma_1, choice, constant, schedule_word)
    next_a, next_e = prover.prove_sum(temporary, sigma_0, majority), prover.prove_sum(d, temporary)
    assert prover.outputs == [next_a, next_e]


def test_schedule_word() -> None:
    prover = WordProver("SHA-256 schedule word")
    word_16, word_15, word_7, word_2 = prover.inputs
    sigma_0 = prover.prove_word(lambda x: xor_rotations(x, 7, 18) ^ LShR(x, 3), word_15)
    sigma_1 = prover.prove_word(lambda x: xor_rotations(x, 17, 19) ^ LShR(x, 10), word_2)
    assert prover.outputs == [prover.prove_sum(word_16, sigma_0, word_7, sigma_1)]


def test_function_that_differs_on_one_input_is_refuted() -> None:
    def compute_wrong_sigma(word: Bits) -> Bits:
        return z3.If(word == 0xDEADBEEF, word, xor_rotations(word, 7, 18) ^ LShR(word, 3))

    prover = WordProver("SHA-256 schedule word")
    with pytest.raises(AssertionError, match="on some input"):
        prover.prove_word(compute_wrong_sigma, prover.inputs[1])
