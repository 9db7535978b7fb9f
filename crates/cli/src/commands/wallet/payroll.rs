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
use tovana_client::{Client, PayrollEntry};
use tovana_keys::parse_recipient;
use tovana_protocol::{Address, Amount, encode};

use super::FileOptions;

const MAX_PAYROLL_ROWS: usize = 200_000;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Payroll {
    /// `None` for the single transfer of `wallet send RECIPIENT AMOUNT`.
    pub name: Option<String>,
    pub entries: Vec<PayrollEntry>,
    /// Whether the name is an idempotency key, so that the network's record says what is paid.
    #[serde(default)]
    pub is_keyed: bool,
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
        Self { name, entries, is_keyed: false }
    }

    /// The name may be any text, so the file is named after its digest.
    pub fn get_file_name(&self) -> String {
        self.name
            .as_ref()
            .map_or("transfer".to_owned(), |name| sha256::Hash::hash(name.as_bytes()).to_string())
    }

    /// A single transfer is unfinished until it is reported, and so removed.
    pub fn is_unfinished(&self) -> bool {
        self.name.is_none() || self.count_unpaid() > 0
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

    /// Whether an unsigned row equals one that `other` has signed. The two could get the same
    /// nonce, and would then be one operation with one receipt.
    pub fn overlaps(&self, other: &Self) -> bool {
        let signed = other.entries.iter().filter(|entry| entry.nonce.is_some());
        let signed: HashSet<_> = signed.map(get_row).collect();
        self.entries.iter().any(|entry| entry.nonce.is_none() && signed.contains(&get_row(entry)))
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
        for sent in earlier.entries.iter().filter(|entry| entry.nonce.is_some()) {
            match row_indexes.get_mut(&(get_row(sent), sent.reference.clone())).and_then(Vec::pop) {
                Some(index) => self.entries[index] = sent.clone(),
                None => match &self.name {
                    None => bail!("the {earlier} is unfinished; run `tovana wallet resume` first"),
                    Some(name) => bail!(
                        "payroll {name:?} has already sent {} to {}, and the file no longer \
                         has that row; restore the row, or pass --name to pay the whole file as a \
                         new payroll",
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
            (None, [entry]) => {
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
