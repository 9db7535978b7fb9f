//! The M extension: `(rs1, rs2, funct3) -> rd`.
//!
//! One unsigned multiplier serves all eight instructions. It works on magnitudes, and checks a
//! division from advice: `quotient * divisor + remainder = dividend`, `remainder < divisor`.

use crate::arithmetic::{Word, compute_majority, compute_parity, extend_bits, split_words};
use crate::bits::{pack_integer, unpack_bytes};
use crate::builder::Builder;
use crate::stage::{Kind, Signal, Stage};

/// `mulh`, `mulhsu`, `div` and `rem`.
fn is_left_signed(funct3: &[bool]) -> bool {
    matches!(pack_integer(funct3), 1 | 2 | 4 | 6)
}

/// `mulh`, `div` and `rem`.
fn is_right_signed(funct3: &[bool]) -> bool {
    matches!(pack_integer(funct3), 1 | 4 | 6)
}

pub(super) fn build_stage() -> Stage {
    let mut builder = Builder::new("multiply or divide", Kind::MultiplyDivide, None);
    let (left, right): (Word, Word) = (builder.add_input(), builder.add_input());
    let funct3 @ [_, _, is_division] = builder.add_input();
    let (quotient, remainder): (Word, Word) = (builder.add_advice(), builder.add_advice());

    builder.begin_section("magnitudes");
    let mut split_sign = |word: Word, is_signed: fn(&[bool]) -> bool| {
        let inputs = extend_bits::<4>(&funct3, word[31]);
        let is_negative =
            builder.add_gate(inputs, |[funct3 @ .., sign]| sign && is_signed(&funct3));
        (is_negative, builder.negate_if(is_negative, word))
    };
    let (is_left_negative, left) = split_sign(left, is_left_signed);
    let (is_right_negative, right) = split_sign(right, is_right_signed);

    builder.begin_section("multiplier");
    let factor = builder.choose_bits(is_division, quotient, left);
    let product = multiply_and_add(&mut builder, factor, right, remainder);
    let (product_low, product_high) = (split_words(&product)[0], split_words(&product)[1]);

    builder.begin_section("division check");
    let is_multiplication = builder.add_gate([is_division], |[is_division]| !is_division);
    builder.require_zero_if(is_multiplication, &remainder);
    builder.require_equal_if(is_division, &product, &extend_bits::<64>(&left, Signal::ZERO));
    let has_divisor = require_reduced(&mut builder, is_division, [right, quotient, remainder]);

    builder.begin_section("sign of the result");
    let operation = &funct3[1..];
    let low = builder
        .select_bits(operation, |index| [product_low, product_low, quotient, remainder][index]);
    let inputs = [funct3[1], is_division, is_left_negative, is_right_negative, has_divisor];
    let is_negative =
        builder.add_gate(inputs, |[is_remainder, is_division, left, right, has_divisor]| {
            if is_division && is_remainder { left } else { has_divisor && left != right }
        });
    let magnitude = extend_bits::<64>(&[low, product_high].concat(), Signal::ZERO);
    let signed = builder.negate_if(is_negative, magnitude);
    let is_high = |funct3| usize::from(matches!(funct3, 1..=3));
    let result = builder.select_bits(&funct3, |funct3| split_words(&signed)[is_high(funct3)]);
    builder.finish(&result)
}

/// Requires `remainder < divisor` in a division. Returns whether `divisor` is not zero.
fn require_reduced(
    builder: &mut Builder,
    is_division: Signal,
    [divisor, quotient, remainder]: [Word; 3],
) -> Signal {
    let has_divisor = builder.test_any(&divisor);
    let (_, is_reduced) = builder.subtract_words(remainder, divisor);
    // Division by zero gives a quotient of all ones.
    for bit in quotient {
        let inputs = [is_division, has_divisor, is_reduced, bit];
        builder.require(inputs, |[is_division, has_divisor, is_reduced, bit]| {
            !is_division || if has_divisor { is_reduced } else { bit }
        });
    }
    has_divisor
}

/// An array multiplier. `left * right + addend` always fits 64 bits.
fn multiply_and_add(builder: &mut Builder, left: Word, right: Word, addend: Word) -> [Signal; 64] {
    let mut sum = extend_bits(&addend, Signal::ZERO);
    for (shift, right_bit) in right.into_iter().enumerate() {
        let mut carry = Signal::ZERO;
        for (sum_bit, left_bit) in sum[shift..].iter_mut().zip(left) {
            let cell = [*sum_bit, carry, left_bit, right_bit];
            let to_column = |[sum, carry, left, right]: [bool; 4]| [sum, carry, left && right];
            *sum_bit = builder.add_gate(cell, |cell| compute_parity(to_column(cell)));
            carry = builder.add_gate(cell, |cell| compute_majority(to_column(cell)));
        }
        sum[shift + 32] = carry;
    }
    sum
}

/// Returns the quotient and remainder of the operands' magnitudes, or zeros for a multiplication.
pub(crate) fn compute_division_advice(inputs: &[bool]) -> Vec<bool> {
    let funct3 = &inputs[64..];
    let get_magnitude = |bits: &[bool], is_signed| match pack_integer(bits) {
        value if is_signed => (value as i32).unsigned_abs(),
        value => value,
    };
    let dividend = get_magnitude(&inputs[..32], is_left_signed(funct3));
    let advice = match get_magnitude(&inputs[32..64], is_right_signed(funct3)) {
        _ if !funct3[2] => [0, 0],
        0 => [u32::MAX, dividend],
        divisor => [dividend / divisor, dividend % divisor],
    };
    unpack_bytes(advice.map(u32::to_le_bytes).as_flattened())
}
