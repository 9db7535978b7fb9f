//! One instruction: `machine digest -> machine digest`. A trap violates a gate.
//!
//! Every instruction makes the same calls, so that the claimant can answer any selection. It reads
//! `pc`, the code, `rs1`, `rs2` and one data leaf, and writes that leaf, `rd` and `pc`. An
//! instruction that stores nothing writes the leaf back unchanged, and one without a result
//! writes zero to `x0`.

use tovana_vm::{PC_REGISTER, PREIMAGE_WORD_COUNT, opcode};

use super::alu::build_alu;
use super::decode::Fields;
use super::load_store::{
    build_load, build_store, get_leaf_index, require_valid_address, require_valid_pc, select_word,
};
use super::memory::{Leaf, Memory, create_leaf_index, pad_leaf_index, pad_register};
use crate::arithmetic::{Word, ZERO_WORD, create_word, extend_bits, split_words};
use crate::bits::{DIGEST_BITS, pack_integer};
use crate::builder::{Builder, Callee};
use crate::stage::{Kind, Level, Signal, Span, Stage};

/// Reads the memory as it was before the instruction.
struct Reader {
    read: Callee,
    root: Leaf,
}

impl Reader {
    fn read_leaf(&self, builder: &mut Builder, address: &Word) -> Leaf {
        let leaf = builder.add_call(self.read, &[&self.root, get_leaf_index(address)]);
        extend_bits(&leaf, Signal::ZERO)
    }

    fn read_register(&self, builder: &mut Builder, index: &[Signal]) -> Word {
        let value = split_words(&builder.add_wires(32))[0];
        builder.require_call(
            self.read,
            &[&self.root, &pad_leaf_index(index)],
            &pad_register(&value),
        );
        value
    }
}

pub(super) fn build_stage(memory: Memory, preimage: Callee, multiply_divide: Callee) -> Stage {
    let span = Span { level: Level::Instruction, length: 1 };
    let mut stage = Builder::new("instruction", Kind::Instruction, Some(span));
    let builder = &mut stage;
    let root = builder.add_input::<DIGEST_BITS>();
    let reader = Reader { read: memory.read, root };

    let pc_index = create_leaf_index(PC_REGISTER);
    let pc = reader.read_register(builder, &pc_index);
    require_valid_pc(builder, &pc);
    let code = reader.read_leaf(builder, &pc);
    let word = select_word(builder, &code, &pc);
    let fields = Fields::decode(builder, word);
    let immediate = fields.decode_immediate(builder);
    let [rs1, rs2] = [fields.rs1, fields.rs2].map(|index| reader.read_register(builder, &index));

    let target = build_target(builder, &fields, pc, rs1, immediate);
    let next_pc = builder.add_words(pc, create_word(4));
    require_valid_address(builder, &fields, &target);
    let leaf = reader.read_leaf(builder, &target);

    let is_immediate = fields.test_opcode(builder, &[opcode::OP_IMM]);
    let operand = builder.choose_bits(is_immediate, immediate, rs2);
    let alu = build_alu(builder, &fields, [rs1, operand], is_immediate);
    let product = split_words(&builder.add_call(multiply_divide, &[&rs1, &rs2, &fields.funct3]))[0];
    let results = [
        (opcode::OP, builder.choose_bits(fields.is_multiply_divide, product, alu.result)),
        (opcode::OP_IMM, alu.result),
        (opcode::LOAD, build_load(builder, &fields, &leaf, &target)),
        (opcode::PREIMAGE, build_preimage_read(builder, &fields, preimage, &leaf, &rs2)),
        (opcode::LUI, target),
        (opcode::AUIPC, target),
        (opcode::JAL, next_pc),
        (opcode::JALR, next_pc),
    ];
    let (rd, result) = select_result(builder, &fields, &results);
    let new_leaf = build_store(builder, &fields, &leaf, &target, &rs2);
    let new_pc = select_pc(builder, &fields, alu.is_condition_true, target, next_pc);

    let root = builder.add_call(memory.write, &[&root, get_leaf_index(&target), &new_leaf]);
    let root =
        builder.add_call(memory.write, &[&root, &pad_leaf_index(&rd), &pad_register(&result)]);
    let root = builder.add_call(memory.write, &[&root, &pc_index, &pad_register(&new_pc)]);
    stage.finish(&root)
}

/// Returns the memory address, the jump target, or the result of `lui` and `auipc`.
fn build_target(
    builder: &mut Builder,
    fields: &Fields,
    pc: Word,
    rs1: Word,
    immediate: Word,
) -> Word {
    builder.begin_section("address adder");
    let cases =
        [(opcode::LUI, ZERO_WORD), (opcode::AUIPC, pc), (opcode::JAL, pc), (opcode::BRANCH, pc)];
    let base = fields.select_by_opcode(builder, &cases, rs1);
    builder.add_words(base, immediate)
}

fn build_preimage_read(
    builder: &mut Builder,
    fields: &Fields,
    preimage: Callee,
    digest: &Leaf,
    word_index: &Word,
) -> Word {
    builder.begin_section("preimage index check");
    let is_requested = fields.test_opcode(builder, &[opcode::PREIMAGE]);
    let (low_bits, high_bits) = word_index.split_at(5);
    builder.require_zero_if(is_requested, high_bits);
    builder.require(extend_bits::<6>(low_bits, is_requested), |[index @ .., is_requested]| {
        !is_requested || pack_integer(&index) < PREIMAGE_WORD_COUNT
    });
    split_words(&builder.add_call(preimage, &[digest, low_bits, &[is_requested]]))[0]
}

/// Returns the register to write and its value. `results` lists the opcodes that have a result.
fn select_result(
    builder: &mut Builder,
    fields: &Fields,
    results: &[(u32, Word)],
) -> ([Signal; 5], Word) {
    builder.begin_section("write-back");
    let opcodes: Vec<_> = results.iter().map(|(opcode, _)| *opcode).collect();
    let has_result = fields.test_opcode(builder, &opcodes);
    let rd = builder.choose_bits(has_result, fields.rd, [Signal::ZERO; 5]);
    let result = fields.select_by_opcode(builder, results, ZERO_WORD);
    let is_writable = builder.test_any(&rd);
    (rd, builder.choose_bits(is_writable, result, ZERO_WORD))
}

fn select_pc(
    builder: &mut Builder,
    fields: &Fields,
    is_condition_true: Signal,
    mut target: Word,
    next_pc: Word,
) -> Word {
    builder.begin_section("next pc");
    let always = [Signal::Constant(true)];
    let cases =
        [(opcode::JAL, always), (opcode::JALR, always), (opcode::BRANCH, [is_condition_true])];
    let [is_taken] = fields.select_by_opcode(builder, &cases, [Signal::ZERO]);
    // `jalr` clears this bit, and the other targets are even.
    target[0] = Signal::ZERO;
    builder.choose_bits(is_taken, target, next_pc)
}
