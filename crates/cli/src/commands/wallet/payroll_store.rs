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

/// Ends the stored work of `payroll`. The ledger's record is enough for a single transfer.
pub fn finish_keyed_payroll(store: &Store, payroll: &Payroll) -> anyhow::Result<()> {
    if payroll.is_file() {
        return save_payroll(store, payroll);
    }
    match has_unfinished_record(store, payroll)? {
        true => store.remove(PAYROLLS, &payroll.get_file_name()),
        false => Ok(()),
    }
}

/// Whether `resume` would pay a payroll with the name of `payroll`.
pub fn has_unfinished_record(store: &Store, payroll: &Payroll) -> anyhow::Result<bool> {
    let stored = store.load::<Payroll>(PAYROLLS, &payroll.get_file_name())?;
    Ok(stored.is_some_and(|stored| stored.is_unfinished()))
}

/// Lists the stored files that have the recipients and amounts of `payroll`, in any order.
pub fn list_copies(store: &Store, payroll: &Payroll) -> anyhow::Result<Vec<Payroll>> {
    let digest = payroll.hash_rows();
    let mut payrolls = load_payrolls(store, Some(digest))?;
    payrolls.retain(|other| other.is_file() && other.hash_rows() == digest);
    Ok(payrolls)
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
            assert_eq!(list_copies(&store, &payroll)?.len(), 1);
            save_payroll(&store, &payroll)?;
        }
        payroll.entries.push(unpaid);
        assert!(list_copies(&store, &payroll)?.is_empty());
        save_payroll(&store, &payroll)?;
        assert_eq!(list_unfinished_payrolls(&store)?.len(), 1);
        Ok(())
    }
}
