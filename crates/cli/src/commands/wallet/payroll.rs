//! Matching a payroll file to what earlier runs have sent.
//!
//! A row is identified by its recipient and amount, not by its line or the file's bytes. So the
//! file may be saved again, sorted or extended between runs.

use std::collections::{HashMap, HashSet};
use std::fmt;
use std::path::Path;

use anyhow::{bail, ensure};
use bitcoin::hashes::{Hash as _, sha256};
use serde::{Deserialize, Serialize};
use tovana_client::{Client, ClientError, IdempotencyKey, PayrollEntry};
use tovana_keys::parse_recipient;
use tovana_protocol::{Address, Amount, encode};

use super::FileOptions;

const MAX_PAYROLL_ROWS: usize = 200_000;
const GENERATED_NAME_PREFIX: &str = "unnamed-rows-";
/// Older wallets named a file after this many digits of [`Payroll::hash_rows`].
const DIGEST_NAME_LENGTH: usize = 16;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Payroll {
    /// `None` for the single transfer of `wallet send RECIPIENT AMOUNT`.
    pub name: Option<String>,
    pub entries: Vec<PayrollEntry>,
    /// Whether the name is an idempotency key, so that the network's record says what is paid.
    #[serde(default)]
    pub is_keyed: bool,
    /// Whether it is `wallet send RECIPIENT AMOUNT` with an idempotency key.
    #[serde(default)]
    pub is_keyed_transfer: bool,
    /// The option `--from-nonce`.
    #[serde(default)]
    pub from_nonce: Option<u64>,
    /// No payment with a lower nonce is an unpaid row. `None` until the history has been searched.
    #[serde(default)]
    pub start_nonce: Option<u64>,
    /// Whether an earlier version has signed rows that this one lacks, and they may still execute.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_removed_rows: bool,
    /// Whether this version has a row that the earlier one lacks. Its hash chain then diverges, which
    /// stops the removed rows.
    #[serde(skip)]
    pub is_divergent: bool,
    /// Whether this command has seen a payment under the key.
    #[serde(skip)]
    pub has_key_record: bool,
    /// The account's next nonce when these rows were stored. A revocation from then on applies to them.
    #[serde(default)]
    pub version_nonce: Option<u64>,
    #[serde(default, skip_serializing, rename = "instance_id")]
    pub _legacy_instance_id: Option<u64>,
    /// The lowest nonce that a row has lost. A cancellation in era 1 has this nonce or a later one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub superseded_nonce: Option<u64>,
}

pub fn read_payroll_file(
    client: &Client,
    path: &Path,
    options: &FileOptions,
    reference: &str,
) -> anyhow::Result<Vec<PayrollEntry>> {
    let rows = options
        .read_payments(client, path, reference, "recipient", |text| Ok(parse_recipient(text)?))?;
    let build_entry = |(recipient, amount, reference)| PayrollEntry {
        reference,
        ..PayrollEntry::new(recipient, amount)
    };
    let entries: Vec<_> = rows.into_iter().map(build_entry).collect();
    let (path, row_count) = (path.display(), entries.len());
    ensure!(
        (1..=MAX_PAYROLL_ROWS).contains(&row_count),
        "{path} has {row_count} rows; expected 1 to {MAX_PAYROLL_ROWS}"
    );
    Ok(entries)
}

impl Payroll {
    pub fn new(name: Option<String>, entries: Vec<PayrollEntry>) -> Self {
        Self { name, entries, ..Self::default() }
    }

    pub fn is_file(&self) -> bool {
        self.name.is_some() && !self.is_keyed_transfer
    }

    /// Devices that start the same rows at the same nonce get the same name, and so the same key.
    pub fn generate_name(&mut self, nonce: u64) {
        let digest = sha256::Hash::hash(&encode(&self.list_terms())).to_string();
        self.name = Some(format!("{GENERATED_NAME_PREFIX}{digest:.16}-{nonce}"));
    }

    pub fn has_generated_name(&self) -> bool {
        self.name.as_ref().is_some_and(|name| name.starts_with(GENERATED_NAME_PREFIX))
    }

    /// Whether a name from the user tells these rows from equal ones.
    pub fn has_user_name(&self) -> bool {
        let is_digest = |name: &str| {
            name.len() == DIGEST_NAME_LENGTH && self.hash_rows().to_string().starts_with(name)
        };
        !self.has_generated_name() && self.name.as_deref().is_some_and(|name| !is_digest(name))
    }

    pub fn get_key(&self) -> Result<IdempotencyKey, ClientError> {
        let key = IdempotencyKey::from_text(self.name.as_deref().unwrap_or_default())?;
        Ok(if self.has_generated_name() { key.mark_as_generated() } else { key })
    }

    /// In era 2, every named payroll is paid under its key. One that was begun without it changes
    /// over once no row depends on its nonce.
    pub fn apply_key(&mut self, client: &Client) {
        if client.has_payment_identities()
            && self.name.is_some()
            && !self.is_keyed
            && self.count_in_flight() == 0
        {
            self.is_keyed = true;
            self.entries.iter_mut().for_each(|entry| entry.is_outside_key = entry.id.is_some());
        }
    }

    /// The name may be any text, so the file is named after its digest.
    pub fn get_file_name(&self) -> String {
        self.name
            .as_ref()
            .map_or("transfer".to_owned(), |name| sha256::Hash::hash(name.as_bytes()).to_string())
    }

    /// A single transfer is unfinished until it is reported, and so removed.
    pub fn is_unfinished(&self) -> bool {
        self.name.is_none() || self.has_removed_rows || self.count_unpaid() > 0
    }

    pub fn count_unpaid(&self) -> usize {
        self.list_unpaid().count()
    }

    /// Counts the rows that an earlier run may have paid before it could save their receipts.
    pub fn count_in_flight(&self) -> usize {
        self.list_unpaid().filter(|entry| entry.nonce.is_some()).count()
    }

    pub fn list_unpaid(&self) -> impl Iterator<Item = &PayrollEntry> {
        self.entries.iter().filter(|entry| entry.id.is_none())
    }

    pub fn list_paid_nonces(&self) -> impl Iterator<Item = u64> {
        self.entries.iter().filter_map(|entry| entry.id.and(entry.nonce))
    }

    pub fn has_unsigned_rows(&self) -> bool {
        self.entries.iter().any(|entry| entry.nonce.is_none())
    }

    /// Whether an unsigned row equals one that `other` has signed with `min_nonce` or more. The two
    /// could get the same nonce, and would then be one operation with one receipt.
    pub fn overlaps(&self, other: &Self, min_nonce: u64) -> bool {
        let signed = other.list_unpaid().filter(|entry| entry.nonce >= Some(min_nonce));
        let signed: HashSet<_> = signed.map(get_row).collect();
        self.entries.iter().any(|entry| entry.nonce.is_none() && signed.contains(&get_row(entry)))
    }

    /// Whether this file may be a corrected version of the unfinished file `other`.
    pub fn may_replace(&self, other: &Self) -> bool {
        let payees: HashSet<_> = other.list_unpaid().map(|entry| entry.recipient).collect();
        self.is_file()
            && other.is_file()
            && !(self.has_user_name() && other.has_user_name())
            && self.list_unpaid().any(|entry| payees.contains(&entry.recipient))
    }

    /// Compares recipients, amounts and references, in any order.
    pub fn has_same_terms(&self, other: &Self) -> bool {
        self.list_terms() == other.list_terms()
    }

    /// Whether `other` has each of these rows, as often.
    pub fn is_subset(&self, other: &Self) -> bool {
        let mut remaining = other.list_terms().into_iter();
        self.list_terms().into_iter().all(|terms| remaining.any(|other| other == terms))
    }

    /// Whether the user has declared a row as paid, which no other device could tell.
    pub fn needs_key_marker(&self) -> bool {
        self.from_nonce.is_some()
            && self.entries.iter().any(|entry| entry.is_outside_key)
            && self.has_user_name()
    }

    /// Returns the reference of the transfer with which `cancel` ends this payroll in every directory.
    pub fn format_cancellation(&self) -> Option<String> {
        let key = self.get_key().ok().filter(|_| self.is_keyed)?;
        Some(format!("cancels payroll {}", key.0))
    }

    /// Returns the reference of the transfer that ends every version of this payroll but this one.
    pub fn format_replacement(&self) -> Option<String> {
        let digest = sha256::Hash::hash(&encode(&self.list_terms()));
        Some(format!("{} except version {digest}", self.format_cancellation()?))
    }

    /// A file's superseded rows are compared with the history here and not in the SDK, which knows
    /// neither `--from-nonce` nor this directory's other payments.
    pub fn collect_superseded_nonces(&mut self) {
        if self.name.is_some() {
            let nonces = self.entries.iter_mut().filter_map(|entry| entry.superseded_nonce.take());
            self.superseded_nonce = nonces.chain(self.superseded_nonce).min();
        }
    }

    /// With `from_nonce`, the new rows may be adopted, and then the hash chain does not diverge.
    pub fn needs_revocation(&self) -> bool {
        self.has_removed_rows && (!self.is_divergent || self.from_nonce.is_some())
    }

    fn list_terms(&self) -> Vec<((Address, Amount), &str)> {
        let mut terms: Vec<_> =
            self.entries.iter().map(|entry| (get_row(entry), entry.reference.as_str())).collect();
        terms.sort_unstable();
        terms
    }

    /// The digest does not depend on the order of the rows.
    pub fn hash_rows(&self) -> sha256::Hash {
        let mut rows: Vec<_> = self.entries.iter().map(get_row).collect();
        rows.sort_unstable();
        sha256::Hash::hash(&encode(&rows))
    }

    /// Takes over the nonce and receipt of each row that `earlier` has sent.
    pub fn merge_progress(&mut self, earlier: &Self) -> anyhow::Result<()> {
        let mut row_indexes = HashMap::<_, Vec<_>>::new();
        for (index, entry) in self.entries.iter().enumerate().rev() {
            row_indexes.entry((get_row(entry), entry.reference.clone())).or_default().push(index);
        }
        for sent in earlier.entries.iter().filter(|it| it.nonce.or(it.superseded_nonce).is_some()) {
            match row_indexes.get_mut(&(get_row(sent), sent.reference.clone())).and_then(Vec::pop) {
                Some(index) => self.entries[index] = sent.clone(),
                None => match &self.name {
                    None => bail!("the {earlier} is unfinished; run `tovana wallet resume` first"),
                    Some(name) => bail!(
                        "payroll {name:?} has already sent {} to {}, and the file no longer \
                         has that row; restore the row, and pay any difference by itself",
                        sent.amount,
                        sent.recipient
                    ),
                },
            }
        }
        Ok(())
    }
}

impl fmt::Display for Payroll {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.name, self.entries.as_slice()) {
            (_, [entry]) if !self.is_file() => {
                write!(formatter, "transfer of {} to {}", entry.amount, entry.recipient)
            }
            (name, _) => write!(formatter, "payroll {:?}", name.as_deref().unwrap_or_default()),
        }
    }
}

fn get_row(entry: &PayrollEntry) -> (Address, Amount) {
    (entry.recipient, entry.amount)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_payroll(rows: &[(u8, u64, Option<u64>)]) -> Payroll {
        let build_entry = |&(byte, amount, nonce)| PayrollEntry {
            nonce,
            ..PayrollEntry::new(Address([byte; 32]), Amount(amount))
        };
        Payroll::new(Some("may".to_owned()), rows.iter().map(build_entry).collect())
    }

    #[test]
    fn sorted_and_extended_file_keeps_its_nonces() {
        let earlier = build_payroll(&[(1, 5, Some(0)), (2, 7, Some(1)), (1, 5, Some(2))]);
        let mut payroll = build_payroll(&[(1, 5, None), (1, 5, None), (1, 5, None), (2, 7, None)]);
        payroll.merge_progress(&earlier).unwrap();
        let nonces: Vec<_> = payroll.entries.iter().map(|entry| entry.nonce).collect();
        assert_eq!(nonces, [Some(0), Some(2), None, Some(1)]);
    }

    #[test]
    fn changed_amount_of_a_sent_row_is_refused() {
        let earlier = build_payroll(&[(1, 5, Some(0))]);
        assert!(build_payroll(&[(1, 6, None)]).merge_progress(&earlier).is_err());
    }
}
