//! The token file: who may read, who may spend, and how much.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use anyhow::{Context as _, bail, ensure};
use sha2::{Digest as _, Sha256};
use tovana_protocol::Amount;

/// A shorter token can be guessed. Beside other tokens, it is more likely a heading.
const MIN_TOKEN_BYTES: usize = 16;

/// By digest, so that the time of a lookup reveals nothing about a token.
pub struct Tokens(HashMap<[u8; 32], Token>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Token {
    pub digest: [u8; 32],
    pub is_read_only: bool,
    /// The limit for the amount of one payment or batch, with any fee that its request names.
    pub max_amount: Option<Amount>,
    /// The limit for all amounts and fees in any 24 hours.
    pub daily_limit: Option<Amount>,
}

impl Token {
    /// Whether it may take or end the funds of a payment that the token with `creator_digest` has
    /// created. Its limits count only its own payments.
    pub fn controls_payment(&self, creator_digest: [u8; 32]) -> bool {
        let has_limit = self.max_amount.or(self.daily_limit).is_some();
        !self.is_read_only && (!has_limit || self.digest == creator_digest)
    }
}

impl Tokens {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let read_file = || Self::parse(&std::fs::read_to_string(path)?);
        read_file().with_context(|| format!("cannot read the token file {}", path.display()))
    }

    /// No error quotes a line, because it may hold a token.
    pub(crate) fn parse(text: &str) -> anyhow::Result<Self> {
        let mut tokens = HashMap::new();
        let is_only_line = list_lines(text).count() == 1;
        for (line, line_number) in list_lines(text) {
            let token =
                parse_line(line, is_only_line).with_context(|| format!("line {line_number}"))?;
            let is_new = tokens.insert(token.digest, token).is_none();
            ensure!(is_new, "line {line_number} repeats an earlier token");
        }
        ensure!(!tokens.is_empty(), "it has no token; make one with `openssl rand -hex 32`");
        Ok(Self(tokens))
    }

    pub(crate) fn find_token(&self, text: &str) -> Option<Token> {
        self.0.get(&<[u8; 32]>::from(Sha256::digest(text))).copied()
    }
}

/// For a client of the gateway.
pub fn read_first_token(path: &Path) -> anyhow::Result<String> {
    let read_file = || {
        let text = std::fs::read_to_string(path)?;
        Tokens::parse(&text)?;
        let token = list_lines(&text).next().and_then(|(line, _)| line.split_whitespace().next());
        token.map(str::to_owned).context("it has no token")
    };
    read_file().with_context(|| format!("cannot read the token file {}", path.display()))
}

/// Lists the trimmed lines of a file of secrets that are neither blank nor comments, with their numbers.
pub(crate) fn list_lines(text: &str) -> impl Iterator<Item = (&str, usize)> {
    let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim).zip(1..);
    lines.filter(|(line, _)| !line.is_empty() && !line.starts_with('#'))
}

/// Accepts the `b64token` of RFC 6750, unless it has only punctuation.
fn is_bearer_token(word: &str) -> bool {
    let bytes = word.trim_end_matches('=').as_bytes();
    bytes.iter().all(|byte| byte.is_ascii_alphanumeric() || b"-._~+/".contains(byte))
        && bytes.iter().any(u8::is_ascii_alphanumeric)
}

fn parse_line(line: &str, is_only_line: bool) -> anyhow::Result<Token> {
    let mut words = line.split_whitespace();
    let secret = words.next().unwrap_or_default();
    ensure!(
        !["access=", "max_amount=", "daily_limit="].iter().any(|name| secret.starts_with(name)),
        "it starts with a setting; expected the token, and then its settings on the same line"
    );
    ensure!(
        is_bearer_token(secret),
        "word 1 is no token; expected letters, digits and -._~+/ with = only at the end, or a \
         comment that starts with #"
    );
    if secret.len() < MIN_TOKEN_BYTES {
        ensure!(
            is_only_line,
            "word 1 has {} characters; expected a token of at least {MIN_TOKEN_BYTES}, or a \
             comment that starts with #",
            secret.len()
        );
        tracing::warn!("the token is short enough to be guessed");
    }
    let digest = Sha256::digest(secret).into();
    let mut token = Token { digest, is_read_only: false, max_amount: None, daily_limit: None };
    let parse_amount = |name: &str, value: &str| {
        let amount = value.parse().map(|amount| Some(Amount(amount)));
        amount.with_context(|| format!("{name} is {value:?}; expected a whole number"))
    };
    let mut names = HashSet::new();
    for (word, word_number) in words.take_while(|word| !word.starts_with('#')).zip(2..) {
        let setting = word.split_once('=');
        ensure!(
            setting.is_none_or(|(name, _)| names.insert(name)),
            "word {word_number} repeats an earlier setting"
        );
        match setting {
            Some(("access", "read")) => token.is_read_only = true,
            Some(("access", "spend")) => {}
            Some((name @ "max_amount", value)) => token.max_amount = parse_amount(name, value)?,
            Some((name @ "daily_limit", value)) => token.daily_limit = parse_amount(name, value)?,
            _ => bail!(
                "word {word_number} is no setting; expected access=read, access=spend, \
                 max_amount=N or daily_limit=N"
            ),
        }
    }
    Ok(token)
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECRET: &str = "secret-0123456789";

    fn get_parse_error(text: &str) -> String {
        format!("{:#}", Tokens::parse(text).err().expect("the file is accepted"))
    }

    #[test]
    fn file_from_a_windows_editor_gives_each_token_its_settings() {
        let text = "\u{feff}full+0123456789/=\r\n\r\n# payouts\r\n\
            limited-0123456789 max_amount=5 daily_limit=9 # app\r\nreader_0123456789\taccess=read";
        let tokens = Tokens::parse(text).unwrap();
        let get_settings = |text| {
            let token = tokens.find_token(text)?;
            Some((token.is_read_only, token.max_amount, token.daily_limit))
        };
        assert_eq!(get_settings("full+0123456789/="), Some((false, None, None)));
        assert_eq!(
            get_settings("limited-0123456789"),
            Some((false, Some(Amount(5)), Some(Amount(9))))
        );
        assert_eq!(get_settings("reader_0123456789"), Some((true, None, None)));
        assert_eq!(["", "#", "app", "FULL+0123456789/="].map(get_settings), [None; 4]);
    }

    #[test]
    fn mistake_in_the_token_file_names_its_line_and_no_secret() {
        for (text, expected) in [
            ("# none", "no token"),
            ("secret read", "line 1: word 2"),
            ("reader secret", "line 1: word 2"),
            ("secret\naccess=read", "line 2: it starts with a setting"),
            ("secret daily_limit=1,000", "daily_limit is \"1,000\""),
            ("secret access=read\nsecret", "line 2 repeats"),
            ("secret max_amount=5 max_amount=500", "line 1: word 3 repeats"),
            ("secret access=read access=spend", "line 1: word 3 repeats"),
        ] {
            let message = get_parse_error(&text.replace("secret", SECRET));
            assert!(message.contains(expected) && !message.contains("secret"), "{message}");
        }
    }

    #[test]
    fn heading_or_misspelt_setting_is_refused_with_its_line_number() {
        for line in [
            "[payout-service-tokens]",
            "payout-service-tokens:",
            "Tokens",
            "defaults max_amount=1000",
            "--------------------",
            "====================",
            "daily-limit=20000",
            "// tokens",
            "\"secret-9876543210\"",
            "secret-9876543210,max_amount=5",
        ] {
            let message = get_parse_error(&format!("{SECRET} max_amount=5\n{line}"));
            assert!(message.starts_with("line 2"), "{line}: {message}");
        }
        assert!(Tokens::parse("short").unwrap().find_token("short").is_some());
    }

    #[test]
    #[should_panic(expected = "the file is accepted")]
    fn heading_with_the_syntax_of_a_token_is_refused() {
        get_parse_error(&format!("payout-service-tokens\n{SECRET} max_amount=5"));
    }
}
