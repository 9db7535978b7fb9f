//! Whole numbers as people and spreadsheets write them.

use anyhow::{Context as _, bail, ensure};
use tovana_protocol::Amount;

/// The spaces, apostrophes and underscore that group digits. A line break or a tab separates two values.
const GROUP_SEPARATORS: [char; 8] =
    [' ', '\u{a0}', '\u{2007}', '\u{2009}', '\u{202f}', '\'', '’', '_'];

pub fn parse_amount(text: &str) -> anyhow::Result<Amount> {
    parse_integer(text, None).and_then(convert_to_amount)
}

pub(crate) fn convert_to_amount(minor_units: u64) -> anyhow::Result<Amount> {
    ensure!(minor_units > 0, "expected at least 1 minor unit");
    Ok(Amount(minor_units))
}

/// Accepts digit groups only where they cannot be decimals: `1 500` and `1,500,000`, not `1,500`.
/// Accepts `7.0`, as a data frame saves a column with empty cells, but not `7.00`, which suggests
/// major units.
pub(crate) fn parse_integer(text: &str, thousands_separator: Option<char>) -> anyhow::Result<u64> {
    const EXPECTED: &str = "expected a whole number in plain digits, such as 1500";
    let text = text.strip_suffix(".0").unwrap_or(text);
    let Some(separator) = text.chars().find(|character| !character.is_ascii_digit()) else {
        ensure!(!text.is_empty(), EXPECTED);
        return text.parse().ok().with_context(|| format!("expected at most {}", u64::MAX));
    };
    ensure!(
        !text.contains(['e', 'E']) || text.replace(',', ".").parse::<f64>().is_err(),
        "scientific notation may have lost digits; format the column as a number with no decimals"
    );
    let groups: Vec<_> = text.split(separator).collect();
    let is_grouped = (1..=3).contains(&groups[0].len())
        && !text.starts_with('0')
        && groups[1..].iter().all(|group| group.len() == 3);
    let value = groups.concat().parse().ok().context(EXPECTED)?;
    match separator {
        ',' | '.' if !is_grouped => {
            bail!("amounts are in minor units, with no decimals; {EXPECTED}")
        }
        ',' | '.' => ensure!(
            groups.len() > 2 || thousands_separator == Some(separator),
            "{separator:?} may mark thousands or decimals; write {value}, or pass \
             --thousands-separator with a payroll file"
        ),
        _ => ensure!(is_grouped && GROUP_SEPARATORS.contains(&separator), EXPECTED),
    }
    Ok(value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn line_break_or_tab_does_not_group_digits() {
        for separator in ['\n', '\r', '\t', '\u{b}', '\u{c}', '\u{85}', '\u{2028}', '\u{2029}'] {
            assert!(parse_amount(&format!("500{separator}250")).is_err(), "{separator:?}");
        }
        assert_eq!(parse_amount("500\u{202f}250").unwrap(), Amount(500_250));
    }

    #[test]
    fn stated_thousands_separator_resolves_only_its_own_ambiguity() {
        assert_eq!(parse_integer("1,500", Some(',')).unwrap(), 1_500);
        for text in ["1.500", "1,50", "0,500", "1,500.25"] {
            assert!(parse_integer(text, Some(',')).is_err(), "{text}");
        }
    }
}
