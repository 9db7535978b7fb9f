//! The text of a payment link, and the one-time key that it holds.

use std::fmt;
use std::str::FromStr;

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};
use borsh::{BorshDeserialize, BorshSerialize};
use tovana_client::IdempotencyKey;
use tovana_keys::Keys;
use tovana_protocol::{Address, Amount, NetworkId, decode, encode};

use crate::{Error, Signer};

const CODE_PREFIX: Hrp = Hrp::parse_unchecked("tovlink");
const DEFAULT_BASE_URL: &str = "tovana:link";

/// Whoever holds it can collect its amount. `Debug` and the parser's errors omit its secret.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    network_prefix: [u8; 4],
    /// The first bytes of the funding's idempotency key, which the ledger shows.
    key_prefix: [u8; 12],
    secret: [u8; 16],
    amount: Amount,
}

impl Link {
    /// Every device of the sender derives the same link from the funding's `key`.
    pub(super) fn derive(
        signer: &impl Signer,
        network_id: &NetworkId,
        key: IdempotencyKey,
        amount: Amount,
    ) -> Self {
        let key_prefix = *key.0.0.first_chunk().expect("a digest has 32 bytes");
        let link =
            Self { network_prefix: network_id.get_prefix(), key_prefix, secret: [0; 16], amount };
        Self { secret: link.derive_secret(signer), ..link }
    }

    pub fn get_amount(&self) -> Amount {
        self.amount
    }

    /// Returns the account that holds the funds. It identifies the link, and is no secret.
    pub fn get_address(&self) -> Address {
        Keys::derive_identity(&self.get_seed()).get_address()
    }

    /// Puts the link in the fragment of `base_url`, which a browser sends to no server.
    pub fn format_url(&self, base_url: &str) -> String {
        let code = bech32::encode::<Bech32m>(CODE_PREFIX, &encode(self));
        format!("{base_url}#{}", code.expect("40 bytes are below the length limit"))
    }

    pub(super) fn derive_keys(&self) -> Keys {
        Keys::from_seed(self.get_seed())
    }

    pub(super) fn is_created_by(&self, signer: &impl Signer) -> bool {
        self.secret == self.derive_secret(signer)
    }

    pub(super) fn check_network(&self, network_id: &NetworkId) -> Result<(), Error> {
        crate::payment_request::check_network("link", self.network_prefix, network_id)
    }

    fn derive_secret(&self, signer: &impl Signer) -> [u8; 16] {
        let context = encode(&(self.network_prefix, self.key_prefix, self.amount));
        let secret = signer.derive_secret("payment link", &context);
        *secret.first_chunk().expect("a secret has 32 bytes")
    }

    fn get_seed(&self) -> [u8; 32] {
        *encode(self).first_chunk().expect("the fields before the amount have 32 bytes")
    }
}

impl FromStr for Link {
    type Err = Error;

    /// Accepts any URL whose fragment is the code, and the code alone.
    fn from_str(text: &str) -> Result<Self, Error> {
        let code = text.rsplit_once('#').map_or(text, |(_, fragment)| fragment).trim();
        let checked = CheckedHrpstring::new::<Bech32m>(code).ok();
        let bytes =
            checked.filter(|it| it.hrp() == CODE_PREFIX).map(|it| Vec::from_iter(it.byte_iter()));
        let link = bytes.and_then(|bytes| decode::<Self>(&bytes).ok());
        link.filter(|link| link.amount > Amount::ZERO).ok_or_else(|| {
            Error::InvalidRequest(format!(
                "the link is incomplete or mistyped: its code has {} characters; expected 78 that \
                 start with {CODE_PREFIX}1, and a valid checksum",
                code.chars().count()
            ))
        })
    }
}

impl fmt::Display for Link {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.format_url(DEFAULT_BASE_URL))
    }
}

impl fmt::Debug for Link {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Link({} at {})", self.amount, self.get_address())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn derive_link() -> Link {
        let key = IdempotencyKey::from_text("may").unwrap();
        Link::derive(&Keys::from_seed([1; 32]), &NetworkId([2; 32]), key, Amount(5_000))
    }

    /// A change of either value loses the links that users hold.
    #[test]
    fn derivation_and_text_are_pinned() {
        assert_eq!(
            derive_link().to_string(),
            "tovana:link#tovlink1qgpqyqkaw00l7z7y70yr6en3qszkljlfjqh3jhscukz5fgm9ve8gsycqqqqqqqqq3zds3m"
        );
        assert_eq!(
            derive_link().get_address().to_string(),
            "tov10fp3aq99ahdmk959g22e3zwvrgaaxc2s0pf36y8qxaltzmlhx4vs0jx0dv"
        );
    }

    #[test]
    fn link_parses_from_any_url_and_from_its_code() {
        let (link, url) = (derive_link(), derive_link().format_url("https://example.org/a?b=c"));
        let code = url.split_once('#').unwrap().1;
        for text in [&link.to_string(), &url, code, &format!(" {}\r\n", code.to_uppercase())] {
            assert_eq!(text.parse::<Link>().unwrap(), link);
        }
    }

    #[test]
    fn damaged_link_is_refused_without_its_secret() {
        let text = derive_link().to_string();
        let (address, last) = (derive_link().get_address().to_string(), text.len() - 1);
        for damaged in ["", "#", &text[..last], &format!("{text}q"), &address, "é#é"] {
            let message = damaged.parse::<Link>().unwrap_err().to_string();
            assert!(message.contains("mistyped") && !message.contains(&text[40..60]), "{message}");
        }
    }
}
