//! Everything that an output directory says about a run.

use std::collections::HashMap;
use std::path::Path;

use tovana_client::Network;
use tovana_node::genesis::NETWORK_FILE_NAME;
use tovana_protocol::{Address, Parameters};

use super::{BASE_BLOCKS_FILE_NAME, Chain};
use crate::audit::{AccountAudit, AuditRecord, LedgerAudit};
use crate::history::{DepositRecord, Record, TransferRecord, WithdrawalRecord, read_history};

/// A check is skipped if its input is absent: an unaudited benchmark has only requests.
#[derive(Clone, Default)]
pub struct Evidence {
    pub network: Option<Network>,
    pub chain: Option<Chain>,
    pub transfers: Vec<TransferRecord>,
    pub deposits: Vec<DepositRecord>,
    pub withdrawals: Vec<WithdrawalRecord>,
    pub ledger: Option<LedgerAudit>,
    pub accounts: HashMap<Address, AccountAudit>,
}

impl Evidence {
    pub fn load(directory: &Path) -> anyhow::Result<Self> {
        let mut evidence = Self::load_history(directory)?;
        let find_file = |name| Some(directory.join(name)).filter(|path| path.exists());
        evidence.network =
            find_file(NETWORK_FILE_NAME).map(|path| Network::load(&path)).transpose()?;
        evidence.chain =
            find_file(BASE_BLOCKS_FILE_NAME).map(|path| Chain::load(&path)).transpose()?;
        Ok(evidence)
    }

    pub fn load_history(directory: &Path) -> anyhow::Result<Self> {
        let mut evidence = Self::default();
        for batch in read_history(directory)? {
            batch?.into_iter().for_each(|record| evidence.add_record(record));
        }
        Ok(evidence)
    }

    fn add_record(&mut self, record: Record) {
        match record {
            Record::Transfer(transfer) => self.transfers.push(transfer),
            Record::Deposit(deposit) => self.deposits.push(deposit),
            Record::Withdrawal(withdrawal) => self.withdrawals.push(*withdrawal),
            Record::Audit(AuditRecord::Ledger(ledger)) => self.ledger = Some(*ledger),
            Record::Audit(AuditRecord::Account(account)) => {
                self.accounts.insert(account.address, account);
            }
        }
    }

    pub fn get_parameters(&self) -> Parameters {
        self.network.as_ref().map(|network| network.genesis.parameters.clone()).unwrap_or_default()
    }
}
