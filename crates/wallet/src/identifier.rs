//! The identifiers that the engine generates for payments without a key.

use tovana_protocol::Salt;

use crate::legacy::GENERATED_NAME_PREFIX;

pub(crate) const WITHDRAWAL_PREFIX: &str = "withdrawal-";
pub(crate) const DEPOSIT_PREFIX: &str = "deposit-";
pub(crate) const BASE_PAYMENT_PREFIX: &str = "base-";
pub(crate) const LINK_PREFIX: &str = "link-";
pub(crate) const REQUEST_PREFIX: &str = "request-";
/// A withdrawal of era 1, which has no key.
pub(crate) const UNKEYED_PREFIX: &str = "unkeyed-";
const TRANSFER_PREFIX: &str = "transfer-";
const LEGACY_PREFIX: &str = "legacy-";

pub(crate) fn format_transfer_id(first_nonce: u64, salt: Salt) -> String {
    format!("{TRANSFER_PREFIX}{first_nonce}-{salt}")
}

/// Accepts only the spelling of [`format_transfer_id`].
pub(crate) fn parse_transfer_id(id: &str) -> Option<(u64, Salt)> {
    let (nonce, salt) = id.strip_prefix(TRANSFER_PREFIX)?.split_once('-')?;
    let (nonce, salt) = (nonce.parse().ok()?, parse_salt(salt)?);
    (format_transfer_id(nonce, salt) == id).then_some((nonce, salt))
}

/// Whether `id` names a transfer by its nonce and salt, so that it can be no key.
pub fn is_reserved_id(id: &str) -> bool {
    parse_transfer_id(id).is_some()
}

/// Whether the wallet has chosen `id` for a payment that no ledger knows under it. As a key in
/// another store, it would pay again.
pub(crate) fn is_local_id(id: &str) -> bool {
    let prefixes = [UNKEYED_PREFIX, DEPOSIT_PREFIX, BASE_PAYMENT_PREFIX];
    [LEGACY_PREFIX, GENERATED_NAME_PREFIX].iter().any(|prefix| id.starts_with(prefix))
        || prefixes.iter().any(|prefix| has_generated_form(id, prefix))
}

fn has_generated_form(id: &str, prefix: &str) -> bool {
    id.strip_prefix(prefix).and_then(parse_salt).is_some()
}

/// Whether the wallet has chosen `id`, so that the user may never have seen it.
pub(crate) fn is_generated_id(id: &str) -> bool {
    // A released wallet stored a paid payroll without a name like a named one, so it needs no report.
    (is_local_id(id) && !id.starts_with(GENERATED_NAME_PREFIX))
        || parse_transfer_id(id).is_some()
        || [WITHDRAWAL_PREFIX, LINK_PREFIX].iter().any(|prefix| has_generated_form(id, prefix))
}

/// Whether a person or a program has chosen `id`, and so may have used it for another kind of payment.
pub(crate) fn is_user_id(id: &str) -> bool {
    let request_id =
        id.strip_prefix(REQUEST_PREFIX).and_then(|it| parse_salt(it.split_once('-')?.0));
    !is_generated_id(id) && request_id.is_none()
}

pub(crate) fn parse_salt(text: &str) -> Option<Salt> {
    hex::FromHex::from_hex(text).ok().map(Salt)
}
