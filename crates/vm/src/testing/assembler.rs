//! A minimal assembler. Registers are numbers, and the destination comes first.

use tovana_protocol::game::abi::CODE_START;

use crate::{Program, opcode};

/// An arithmetic function. The value is `funct7 << 3 | funct3`.
#[derive(Clone, Copy)]
pub enum Function {
    Add = 0,
    ShiftLeft = 1,
    Xor = 4,
    ShiftRight = 5,
    Or = 6,
    And = 7,
    Multiply = 1 << 3,
    Remainder = 1 << 3 | 7,
}

#[derive(Default)]
pub struct Assembler {
    words: Vec<u32>,
}

impl Assembler {
    pub fn emit_word(&mut self, word: u32) {
        self.words.push(word);
    }

    fn emit_fields(&mut self, opcode: u32, funct3: u32, rd: u32, rs1: u32, top_field: u32) {
        self.emit_word(top_field << 20 | rs1 << 15 | funct3 << 12 | rd << 7 | opcode);
    }

    pub fn emit_operation(&mut self, function: Function, rd: u32, rs1: u32, rs2: u32) {
        let function = function as u32;
        self.emit_fields(opcode::OP, function & 7, rd, rs1, function >> 3 << 5 | rs2);
    }

    pub fn emit_immediate(&mut self, function: Function, rd: u32, rs1: u32, immediate: i32) {
        self.emit_fields(opcode::OP_IMM, function as u32, rd, rs1, immediate as u32);
    }

    pub fn emit_constant(&mut self, rd: u32, value: u32) {
        self.emit_word(value.wrapping_add(0x800) & !0xfff | rd << 7 | opcode::LUI);
        self.emit_immediate(Function::Add, rd, rd, value as i32);
    }

    pub fn emit_load(&mut self, rd: u32, base: u32, offset: u32) {
        self.emit_fields(opcode::LOAD, 2, rd, base, offset);
    }

    pub fn emit_store(&mut self, source: u32, base: u32, offset: u32) {
        self.emit_fields(opcode::STORE, 2, offset & 31, base, offset & !31 | source);
    }

    pub fn emit_preimage(&mut self, rd: u32, digest_address: u32, word_index: u32) {
        self.emit_fields(opcode::PREIMAGE, 0, rd, digest_address, word_index);
    }

    pub fn emit_return(&mut self) {
        self.emit_fields(opcode::JALR, 0, 0, 1, 0);
    }

    /// Emits `body`, at most 1,000 instructions, to run if `(rs1 == rs2) == is_equal`.
    pub fn emit_if(&mut self, rs1: u32, is_equal: bool, rs2: u32, body: impl FnOnce(&mut Self)) {
        let branch_index = self.words.len();
        self.emit_word(0);
        body(self);
        let distance = (self.words.len() - branch_index) as i32;
        self.words[branch_index] = encode_branch(rs1, !is_equal, rs2, distance);
    }

    pub fn build_program(&self) -> Program {
        let code = self.words.iter().flat_map(|word| word.to_le_bytes()).collect();
        Program::from_segments(CODE_START, vec![(CODE_START, code)]).expect("the code fits")
    }
}

fn encode_branch(rs1: u32, is_equal: bool, rs2: u32, word_distance: i32) -> u32 {
    assert!(word_distance.abs() < 1024, "branch distance {word_distance} is out of range");
    let offset = (4 * word_distance) as u32;
    let high = (offset >> 12 & 1) << 6 | offset >> 5 & 0x3f;
    let low = offset & 0x1e | offset >> 11 & 1;
    high << 25 | rs2 << 20 | rs1 << 15 | u32::from(!is_equal) << 12 | low << 7 | opcode::BRANCH
}
