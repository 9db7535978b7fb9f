"""The instruction stage executes RV32IM and the preimage instruction.

The outputs of its calls are free variables, so the claims hold for every machine state.
"""

from stages import (
    WORD_BITS,
    WORD_MASK,
    Bits,
    Call,
    Formula,
    build_bit,
    build_constraints,
    build_definitions,
    is_implied,
    load_stage,
    pack_bits,
)
from z3 import (
    UGE,
    ULT,
    And,
    BitVecVal,
    Concat,
    Extract,
    If,
    Implies,
    LShR,
    Not,
    Or,
    SignExt,
    ZeroExt,
)

LOAD, PREIMAGE, FENCE, OP_IMM, AUIPC, STORE = 0x03, 0x0B, 0x0F, 0x13, 0x17, 0x23
OP, LUI, BRANCH, JALR, JAL = 0x33, 0x37, 0x63, 0x67, 0x6F
CODE_START, DATA_START, MEMORY_END = 0x1000, 0x40_0000, 0x200_0000
LEAF_BITS, LEAF_INDEX_BITS, PC_LEAF_INDEX = 256, 20, 32


def select_case(selector: Bits, cases: dict[int, Bits], default: Bits) -> Bits:
    for value, result in cases.items():
        default = If(selector == value, result, default)
    return default


def is_among(selector: Bits, *values: int) -> Formula:
    return Or([selector == value for value in values])


def is_accessible(address: Bits, start: int, end: int, alignment: Bits | int) -> Formula:
    return And(UGE(address, start), ULT(address, end), address & (alignment - 1) == 0)


def extend_zero(value: Bits, bit_count: int) -> Bits:
    return ZeroExt(bit_count - value.size(), value)


def compute_offset_bits(address: Bits) -> Bits:
    return extend_zero(Extract(4, 0, address), LEAF_BITS) * 8


def read_word(leaf: Bits, address: Bits) -> Bits:
    return Extract(31, 0, LShR(leaf, compute_offset_bits(address)))


def get_leaf_index(call: Call) -> Bits:
    """The inputs of a memory call are the root, the leaf index and, for a write, the new leaf."""
    return pack_bits(call["inputs"][LEAF_BITS : LEAF_BITS + LEAF_INDEX_BITS])


def get_written_leaf(call: Call) -> Bits:
    return pack_bits(call["inputs"][LEAF_BITS + LEAF_INDEX_BITS :])


class Instruction:
    """The specification of the instruction `word` at `pc`, with the register values that it reads."""

    def __init__(self, word: Bits, pc: Bits, rs1: Bits, rs2: Bits) -> None:
        self.word, self.pc, self.rs1, self.rs2 = word, pc, rs1, rs2
        self.opcode = Extract(6, 0, word)
        self.funct3, self.funct7 = Extract(14, 12, word), Extract(31, 25, word)
        self.immediate = self.decode_immediate((31, 20))
        offsets = {STORE: self.decode_immediate((31, 25), (11, 7)), PREIMAGE: BitVecVal(0, 32)}
        self.address = rs1 + select_case(self.opcode, offsets, self.immediate)
        has_no_result = is_among(self.opcode, STORE, BRANCH, FENCE)
        self.rd_index = If(has_no_result, BitVecVal(0, 5), Extract(11, 7, word))

    def decode_immediate(self, *bit_ranges: tuple[int, int]) -> Bits:
        parts = [Extract(high, low, self.word) for high, low in bit_ranges]
        value = Concat(parts) if len(parts) > 1 else parts[0]
        return SignExt(WORD_BITS - value.size(), value)

    def is_legal(self) -> Formula:
        funct3, funct7, address = self.funct3, self.funct7, self.address
        size_bytes = 1 << extend_zero(Extract(1, 0, funct3), WORD_BITS)
        is_readable = is_accessible(address, CODE_START, MEMORY_END, size_bytes)
        is_leaf = is_accessible(address, CODE_START, MEMORY_END, 32)
        conditions = {
            JALR: funct3 == 0,
            FENCE: funct3 == 0,
            BRANCH: is_among(funct3, 0, 1, 4, 5, 6, 7),
            LOAD: And(is_among(funct3, 0, 1, 2, 4, 5), is_readable),
            STORE: And(is_among(funct3, 0, 1, 2), is_readable, UGE(address, DATA_START)),
            OP_IMM: select_case(funct3, {1: funct7 == 0, 5: is_among(funct7, 0, 32)}, True),
            OP: Or(is_among(funct7, 0, 1), And(funct7 == 32, is_among(funct3, 0, 5))),
            PREIMAGE: And(funct3 == 0, funct7 == 0, ULT(self.rs2, 24), is_leaf),
        }
        is_decodable = select_case(self.opcode, conditions, is_among(self.opcode, LUI, AUIPC, JAL))
        return And(is_accessible(self.pc, CODE_START, DATA_START, 4), is_decodable)

    def compute_arithmetic(self) -> Bits:
        left, right = self.rs1, If(self.opcode == OP, self.rs2, self.immediate)
        one, zero, is_alternate = BitVecVal(1, 32), BitVecVal(0, 32), self.funct7 == 32
        results = {
            0: If(And(self.opcode == OP, is_alternate), left - right, left + right),
            1: left << (right & 31),
            2: If(left < right, one, zero),
            3: If(ULT(left, right), one, zero),
            4: left ^ right,
            5: If(is_alternate, left >> (right & 31), LShR(left, right & 31)),
            6: left | right,
        }
        return select_case(self.funct3, results, left & right)

    def compute_results(self, leaf: Bits, product: Bits, preimage_word: Bits) -> dict[int, Bits]:
        """Returns the new value of `rd` for each opcode that writes it."""
        word, upper = read_word(leaf, self.address), self.word & 0xFFFF_F000
        loads = {0: word << 24 >> 24, 1: word << 16 >> 16, 4: word & 0xFF, 5: word & 0xFFFF}
        return {
            LUI: upper,
            AUIPC: self.pc + upper,
            JAL: self.pc + 4,
            JALR: self.pc + 4,
            LOAD: select_case(self.funct3, loads, word),
            OP_IMM: self.compute_arithmetic(),
            OP: If(self.funct7 == 1, product, self.compute_arithmetic()),
            PREIMAGE: preimage_word,
        }

    def compute_next_pc(self) -> Bits:
        pc, rs1, rs2 = self.pc, self.rs1, self.rs2
        conditions = {0: rs1 == rs2, 1: rs1 != rs2, 4: rs1 < rs2, 5: rs1 >= rs2, 6: ULT(rs1, rs2)}
        is_taken = select_case(self.funct3, conditions, UGE(rs1, rs2))
        branch_offset = self.decode_immediate((31, 31), (7, 7), (30, 25), (11, 8)) << 1
        jump_offset = self.decode_immediate((31, 31), (19, 12), (20, 20), (30, 21)) << 1
        targets = {
            BRANCH: If(is_taken, pc + branch_offset, pc + 4),
            JAL: pc + jump_offset,
            JALR: (rs1 + self.immediate) & ~1,
        }
        return select_case(self.opcode, targets, pc + 4)

    def compute_next_leaf(self, leaf: Bits) -> Bits:
        masks = {0: BitVecVal(0xFF, LEAF_BITS), 1: BitVecVal(0xFFFF, LEAF_BITS)}
        offset_bits = compute_offset_bits(self.address)
        mask = select_case(self.funct3, masks, BitVecVal(WORD_MASK, LEAF_BITS)) << offset_bits
        stored = extend_zero(self.rs2, LEAF_BITS) << offset_bits
        return If(self.opcode == STORE, leaf & ~mask | stored & mask, leaf)


def decode_instruction(calls: list[Call]) -> Instruction:
    read_pc, read_code, read_rs1, read_rs2 = calls[:4]
    pc, rs1, rs2 = (pack_bits(call["outputs"][:32]) for call in (read_pc, read_rs1, read_rs2))
    return Instruction(read_word(pack_bits(read_code["outputs"]), pc & ~3), pc, rs1, rs2)


def build_claims(calls: list[Call], instruction: Instruction) -> dict[str, Formula]:
    read_pc, read_code, read_rs1, read_rs2, read_data, multiply, preimage, *writes = calls
    write_data, write_rd, write_pc = writes
    opcode, rd_index, rs2 = instruction.opcode, instruction.rd_index, instruction.rs2
    leaf, next_rd = pack_bits(read_data["outputs"]), get_written_leaf(write_rd)
    equalities = {
        "code index": (get_leaf_index(read_code), Extract(24, 5, instruction.pc)),
        "rs1 index": (get_leaf_index(read_rs1), Extract(19, 15, instruction.word)),
        "rs2 index": (get_leaf_index(read_rs2), Extract(24, 20, instruction.word)),
        "rd index": (get_leaf_index(write_rd), rd_index),
        "written data index": (get_leaf_index(write_data), get_leaf_index(read_data)),
        "multiply operands": (
            pack_bits(multiply["inputs"]),
            Concat(instruction.funct3, rs2, instruction.rs1),
        ),
        "preimage operands": (
            pack_bits(preimage["inputs"][:261]),
            Concat(Extract(4, 0, rs2), leaf),
        ),
        "next pc": (get_written_leaf(write_pc), instruction.compute_next_pc()),
        "next leaf": (get_written_leaf(write_data), instruction.compute_next_leaf(leaf)),
    }
    claims = {
        name: actual == extend_zero(expected, actual.size())
        for name, (actual, expected) in equalities.items()
    }
    claims["pc index"] = And([get_leaf_index(it) == PC_LEAF_INDEX for it in (read_pc, write_pc)])
    claims["data index"] = Implies(
        is_among(opcode, LOAD, STORE, PREIMAGE),
        get_leaf_index(read_data) == Extract(24, 5, instruction.address),
    )
    claims["preimage flag"] = build_bit(preimage["inputs"][261]) == (opcode == PREIMAGE)
    claims["x0"] = Implies(rd_index == 0, next_rd == 0)
    call_results = pack_bits(multiply["outputs"]), pack_bits(preimage["outputs"])
    for value, result in instruction.compute_results(leaf, *call_results).items():
        is_written = And(opcode == value, rd_index != 0)
        claims[f"rd of {value:#x}"] = Implies(is_written, next_rd == extend_zero(result, LEAF_BITS))
    return claims


def test_constraints_fail_exactly_on_a_trap() -> None:
    stage = load_stage("instruction")
    definitions, is_legal = build_definitions(stage), decode_instruction(stage["calls"]).is_legal()
    is_equivalent = is_implied(definitions, build_constraints(stage) == is_legal)
    is_vacuous = is_implied(definitions, Not(is_legal))
    assert is_equivalent and not is_vacuous


def test_legal_instruction_has_its_specified_effect() -> None:
    stage = load_stage("instruction")
    instruction = decode_instruction(stage["calls"])
    premise = And(build_definitions(stage), instruction.is_legal())
    claims = build_claims(stage["calls"], instruction)
    assert [name for name, claim in claims.items() if not is_implied(premise, claim)] == []
