//! The spelling of an idempotency key. The ledger compares bytes, so two texts that look the same
//! would name two payments.

use crate::unicode::{Form, normalize_text};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the idempotency key or name is \"{}\", which looks like {normalized:?} but would be another \
     key. It has surrounding white space, an invisible character, or accents that are not in Unicode \
     form NFC; pass {normalized:?}",
    .text.escape_default()
)]
pub struct KeySpellingError {
    pub text: String,
    pub normalized: String,
}

/// Fails unless `text` is its own normal form. Only a key that has never been used needs to pass.
pub fn check_key_spelling(text: &str) -> Result<(), KeySpellingError> {
    let normalized = normalize_key(text);
    match normalized == text {
        true => Ok(()),
        false => Err(KeySpellingError { text: text.to_owned(), normalized }),
    }
}

/// Returns the form that all keys which look like `text` share. Letter case stays significant.
pub fn normalize_key(text: &str) -> String {
    let spaced = text.chars().map(|it| if it.is_whitespace() { ' ' } else { it });
    let visible: String = spaced.filter(|it| !is_invisible(*it)).collect();
    normalize_text(&visible, Form::Nfc).trim().to_owned()
}

/// Returns `text` in Unicode form NFD, as macOS spells a file name, if that differs from `text`.
pub fn decompose_key(text: &str) -> Option<String> {
    Some(normalize_text(text, Form::Nfd)).filter(|decomposed| decomposed != text)
}

/// Control characters, every `Default_Ignorable_Code_Point` of Unicode, the annotation characters and
/// the blank Braille pattern.
fn is_invisible(character: char) -> bool {
    character.is_control()
        || matches!(
            character,
            '\u{ad}' | '\u{34f}' | '\u{61c}' | '\u{115f}'..='\u{1160}' | '\u{17b4}'..='\u{17b5}'
                | '\u{180b}'..='\u{180f}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}'
                | '\u{2060}'..='\u{206f}' | '\u{2800}' | '\u{3164}' | '\u{fe00}'..='\u{fe0f}'
                | '\u{feff}' | '\u{ffa0}' | '\u{fff0}'..='\u{fffb}' | '\u{1bca0}'..='\u{1bca3}'
                | '\u{1d173}'..='\u{1d17a}' | '\u{e0000}'..='\u{e0fff}'
        )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_default_ignorable_code_point_is_refused() {
        let ignorable = regex::Regex::new(r"\p{Default_Ignorable_Code_Point}").unwrap();
        let characters = String::from_iter('\0'..=char::MAX);
        for found in ignorable.find_iter(&characters) {
            let text = format!("2027{}-05", found.as_str());
            assert_eq!(
                check_key_spelling(&text).map_err(|it| it.normalized),
                Err("2027-05".into())
            );
        }
    }

    #[test]
    fn only_one_of_the_spellings_that_look_the_same_is_accepted() {
        let key = "M\u{e4}rz 2027";
        check_key_spelling(key).unwrap();
        for text in [
            "Ma\u{308}rz 2027",
            "M\u{e4}rz 2027\r",
            "M\u{e4}rz 2027 ",
            " M\u{e4}rz 2027",
            "\u{feff}M\u{e4}rz 2027",
            "M\u{e4}rz\u{a0}2027",
            "M\u{e4}rz\t2027",
            "Ma\u{200b}\u{308}rz 2027\u{200e}",
        ] {
            assert_eq!(check_key_spelling(text).unwrap_err().normalized, key, "{text:?}");
        }
        assert_eq!(decompose_key(key).unwrap(), "Ma\u{308}rz 2027");
        assert_eq!(decompose_key("may"), None);
    }
}
