//! Stored payrolls. Paid ones stay forever, so that no row is paid twice. A small record marks
//! each of them, so that commands need not read their rows.

use bitcoin::hashes::sha256;

use super::payroll::Payroll;
use super::store::{PAID_PAYROLLS, PAYROLLS, Store};

/// The mark is set after the rows are saved, and cleared before, so a crash can only lose it.
pub fn save_payroll(store: &Store, payroll: &Payroll) -> anyhow::Result<()> {
    let file_name = payroll.get_file_name();
    if load_paid_digest(store, &file_name)?.is_some() {
        store.save(PAID_PAYROLLS, &file_name, &None::<sha256::Hash>)?;
    }
    store.save(PAYROLLS, &file_name, payroll)?;
    if !payroll.is_unfinished() {
        store.save(PAID_PAYROLLS, &file_name, &Some(payroll.hash_rows()))?;
    }
    Ok(())
}

pub fn list_unfinished_payrolls(store: &Store) -> anyhow::Result<Vec<Payroll>> {
    let mut payrolls = load_payrolls(store, None)?;
    payrolls.retain(Payroll::is_unfinished);
    Ok(payrolls)
}

/// Returns a stored payroll file that has the same rows as `payroll`, in any order. It prefers
/// an unfinished one.
pub fn find_copy(store: &Store, payroll: &Payroll) -> anyhow::Result<Option<Payroll>> {
    let digest = payroll.hash_rows();
    let is_copy = |other: &Payroll| other.name.is_some() && other.hash_rows() == digest;
    let copies = load_payrolls(store, Some(digest))?.into_iter().filter(is_copy);
    Ok(copies.max_by_key(Payroll::is_unfinished))
}

/// Loads the payrolls that have no mark, and those that are marked with `digest`.
fn load_payrolls(store: &Store, digest: Option<sha256::Hash>) -> anyhow::Result<Vec<Payroll>> {
    let mut payrolls = Vec::new();
    for file_name in store.list_names(PAYROLLS)? {
        if load_paid_digest(store, &file_name)?.is_none_or(|paid| Some(paid) == digest) {
            payrolls.extend(store.load(PAYROLLS, &file_name)?);
        }
    }
    Ok(payrolls)
}

fn load_paid_digest(store: &Store, file_name: &str) -> anyhow::Result<Option<sha256::Hash>> {
    Ok(store.load(PAID_PAYROLLS, file_name)?.flatten())
}

#[cfg(test)]
mod tests {
    use tovana_client::PayrollEntry;
    use tovana_protocol::{Address, Amount, OperationId};

    use super::*;

    #[test]
    fn paid_payroll_is_unfinished_again_once_it_has_a_new_row() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let store = Store::new(directory.path().into());
        let unpaid = PayrollEntry::new(Address([1; 32]), Amount(5));
        let paid =
            PayrollEntry { nonce: Some(0), id: Some(OperationId([2; 32])), ..unpaid.clone() };
        let mut payroll = Payroll::new(Some("may".to_owned()), vec![paid]);
        // A crash has lost the mark.
        store.save(PAYROLLS, &payroll.get_file_name(), &payroll)?;
        for _ in 0..2 {
            assert!(list_unfinished_payrolls(&store)?.is_empty());
            assert!(find_copy(&store, &payroll)?.is_some());
            save_payroll(&store, &payroll)?;
        }
        payroll.entries.push(unpaid);
        assert!(find_copy(&store, &payroll)?.is_none());
        save_payroll(&store, &payroll)?;
        assert_eq!(list_unfinished_payrolls(&store)?.len(), 1);
        Ok(())
    }
}
