"""No advice gives the M extension a wrong result.

This is a seeded search with true and nearly true advice: the solver cannot prove a multiplier.
"""

import random
from typing import NamedTuple

from stages import WORD_BITS, WORD_MASK, load_stage, simulate_gates, transpose_bits

CASE_COUNT = 200_000
MUL, MULH, MULHSU, MULHU, DIV, DIVU, REM, REMU = range(8)


class Case(NamedTuple):
    input_bits: int
    expected: int
    has_true_advice: bool


def generate_word(generator: random.Random) -> int:
    """Favours the neighbours of 0 and of the powers of two."""
    bit_count = generator.randrange(WORD_BITS)
    magnitudes = [0, 1, 2**31, 1 << bit_count, generator.getrandbits(bit_count + 1)]
    value = generator.choice([1, -1]) * generator.choice(magnitudes)
    return (value + generator.choice([0, 0, 1, -1])) & WORD_MASK


def decode_word(word: int, is_signed: bool) -> int:
    return word - (1 << WORD_BITS) if is_signed and word >> 31 else word


def generate_case(generator: random.Random) -> Case:
    left_word, right_word = generate_word(generator), generate_word(generator)
    funct3 = generator.randrange(8)
    left = decode_word(left_word, funct3 in (MULH, MULHSU, DIV, REM))
    right = decode_word(right_word, funct3 in (MULH, DIV, REM))
    # The advice is the quotient and remainder of the magnitudes.
    if funct3 < DIV:
        quotient, remainder = 0, 0
        result = left * right if funct3 == MUL else left * right >> WORD_BITS
    elif right == 0:
        quotient, remainder = WORD_MASK, abs(left)
        result = left if funct3 >= REM else -1
    else:
        quotient, remainder = divmod(abs(left), abs(right))
        signed_quotient = -quotient if left * right < 0 else quotient
        result = left - signed_quotient * right if funct3 >= REM else signed_quotient

    # Most false advice keeps `quotient * divisor + remainder` the same, modulo 2^32.
    wrapping_error = 2**32 // max(abs(right), 1)
    error = generator.choice([0, 0, 1, -1, wrapping_error, generate_word(generator)])
    is_compensated = error == 0 or generator.random() < 0.7
    remainder -= error * abs(right) if is_compensated else generate_word(generator)
    advice = (quotient + error) & WORD_MASK | (remainder & WORD_MASK) << 32
    input_bits = left_word | right_word << 32 | funct3 << 64 | advice << 67
    return Case(input_bits, result & WORD_MASK, has_true_advice=error == 0)


def test_advice_is_rejected_or_gives_the_true_result() -> None:
    stage, generator = load_stage("multiply or divide"), random.Random(1)
    cases = [generate_case(generator) for _ in range(CASE_COUNT)]
    wires = stage["inputs"] + stage["advice"]
    columns = transpose_bits([case.input_bits for case in cases], len(wires))
    values = dict(zip(wires, columns, strict=True))
    violations = simulate_gates(stage, values, CASE_COUNT)
    assert violations.bit_count() > CASE_COUNT // 10
    rows = transpose_bits([*(values[wire] for wire in stage["outputs"]), violations], CASE_COUNT)
    for case, row in zip(cases, rows, strict=True):
        if row >> WORD_BITS:
            assert not case.has_true_advice, f"{case} is rejected"
        else:
            assert row == case.expected, f"{case} gives {row}"
