//! Everything that an output directory says about a run.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use rayon::prelude::*;
use tovana_client::Network;
use tovana_node::genesis::NETWORK_FILE_NAME;
use tovana_protocol::base::Tag;
use tovana_protocol::{Address, Allocation, Amount, Fees, Member, Parameters};

use super::{BASE_BLOCKS_FILE_NAME, Chain, Report, SIDE_LOG_FILE_NAME, VerifiedLog};
use crate::audit::{AccountAudit, AuditRecord, Coverage, LedgerAudit};
use crate::history::{
    DepositRecord, Record, TransferRecord, WithdrawalRecord, WithdrawalRequest, read_history,
};

pub(super) const UNAUDITED_FILE_NAME: &str = "unaudited";

#[derive(Clone, Default)]
pub struct Evidence {
    /// Holds the side log, which is read as a stream.
    pub directory: PathBuf,
    /// The run is meant to have only requests. Otherwise any absent part is a violation.
    pub is_unaudited: bool,
    pub network: Option<Network>,
    pub chain: Option<Chain>,
    pub transfers: Vec<TransferRecord>,
    pub deposits: Vec<DepositRecord>,
    pub withdrawals: Vec<WithdrawalRecord>,
    pub ledger: Option<LedgerAudit>,
    pub accounts: Vec<AccountAudit>,
}

/// Evidence that has all of its parts.
pub(super) struct AuditedRun<'a> {
    pub evidence: &'a Evidence,
    pub network: &'a Network,
    pub chain: &'a Chain,
    pub ledger: &'a LedgerAudit,
    pub initial_balances: HashMap<Address, Amount>,
}

/// Declares that the run in `directory` records only requests.
pub fn mark_unaudited(directory: &Path) -> anyhow::Result<()> {
    let path = directory.join(UNAUDITED_FILE_NAME);
    std::fs::write(&path, "").with_context(|| format!("cannot write {}", path.display()))
}

impl Evidence {
    pub fn load(directory: &Path) -> anyhow::Result<Self> {
        let find_file = |name| Some(directory.join(name)).filter(|path| path.exists());
        let (evidence, chain) = rayon::join(
            || Self::load_history(directory),
            || find_file(BASE_BLOCKS_FILE_NAME).map(|path| Chain::load(&path)).transpose(),
        );
        let (evidence, chain) = (evidence?, chain?);
        let network = find_file(NETWORK_FILE_NAME).map(|path| Network::load(&path)).transpose()?;
        let is_unaudited = evidence.ledger.is_none() && find_file(UNAUDITED_FILE_NAME).is_some();
        Ok(Self { is_unaudited, network, chain, ..evidence })
    }

    pub fn load_history(directory: &Path) -> anyhow::Result<Self> {
        let mut evidence = Self { directory: directory.into(), ..Self::default() };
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
            Record::Audit(AuditRecord::Account(account)) => self.accounts.push(account),
        }
    }

    pub(crate) fn count_requests(&self) -> usize {
        self.transfers.len() + self.deposits.len() + self.withdrawals.len()
    }

    /// Returns the accounts that a complete audit reads: those of the requests and of `members`.
    pub(crate) fn collect_addresses(&self, members: &[Member]) -> HashSet<Address> {
        (self.transfers.iter().flat_map(|transfer| [transfer.sender, transfer.recipient]))
            .chain(self.deposits.iter().map(|deposit| deposit.recipient))
            .chain(self.withdrawals.iter().map(|withdrawal| withdrawal.sender))
            .chain(members.iter().map(|member| member.address))
            .collect()
    }

    /// Lists each signed withdrawal with its sender.
    pub(crate) fn list_withdrawal_requests(
        &self,
    ) -> impl Iterator<Item = (Address, &WithdrawalRequest)> {
        self.withdrawals.iter().filter_map(|record| Some((record.sender, record.request.as_ref()?)))
    }
}

impl<'a> AuditedRun<'a> {
    pub fn new(evidence: &'a Evidence) -> anyhow::Result<Self> {
        let describe_gap = |part| format!("missing evidence: the record has no {part}");
        let ledger = evidence.ledger.as_ref().context(describe_gap("audit of the ledger"))?;
        let network = evidence.network.as_ref().context(describe_gap(NETWORK_FILE_NAME))?;
        let chain = evidence.chain.as_ref().context(describe_gap(BASE_BLOCKS_FILE_NAME))?;
        ensure!(
            evidence.directory.join(SIDE_LOG_FILE_NAME).exists(),
            describe_gap(SIDE_LOG_FILE_NAME)
        );
        Ok(Self { evidence, network, chain, ledger, initial_balances: derive_balances(network)? })
    }

    pub fn get_parameters(&self) -> &Parameters {
        &self.network.genesis.parameters
    }

    pub fn get_fees(&self) -> Fees {
        self.network.genesis.era_2.map(|era| era.fees).unwrap_or_default()
    }

    pub fn verify_log(&self) -> anyhow::Result<VerifiedLog> {
        let path = self.evidence.directory.join(SIDE_LOG_FILE_NAME);
        let takeovers =
            self.chain.list_transactions().iter().filter_map(|entry| match &entry.tag {
                Some(Tag::Takeover(takeover)) => Some(&takeover.certified_header.header),
                _ => None,
            });
        let takeovers: Vec<_> = takeovers.collect();
        VerifiedLog::verify(&path, &self.network.genesis, &self.ledger.committees, &takeovers)
    }

    pub fn check_completeness(&self, report: &mut Report) {
        let (count, expected) = (self.evidence.count_requests(), self.ledger.request_count);
        report.require(
            count == expected,
            format_args!(
                "missing evidence: the history has {count} requests, and the audit saw {expected}"
            ),
        );
        report.unreachable_nodes = Vec::from_iter(self.ledger.unreachable_nodes.iter().copied());
        for (address, failure) in &self.ledger.failed_nodes {
            report.add_violation(format!("{address} failed the audit at {failure}"));
        }
        if self.ledger.coverage == Coverage::Complete {
            let mut addresses = self.evidence.collect_addresses(&self.ledger.members);
            for account in &self.evidence.accounts {
                addresses.remove(&account.address);
            }
            if let Some(address) = addresses.iter().min() {
                report.add_violation(format!(
                    "missing evidence: the audit lacks {} accounts, such as {address}",
                    addresses.len()
                ));
            }
        }
    }
}

fn derive_balances(network: &Network) -> anyhow::Result<HashMap<Address, Amount>> {
    let allocation = &network.genesis.allocation;
    let derive_balance = |index| {
        let devnet = network.devnet?;
        Some((devnet.derive_account_key(index).get_address(), devnet.starting_balance))
    };
    let balances: Vec<_> =
        (0..allocation.account_count).into_par_iter().filter_map(derive_balance).collect();
    ensure!(
        Allocation::from_balances(&balances)? == *allocation,
        "the [devnet] section of the network file does not give the initial balances of the genesis"
    );
    Ok(balances.into_iter().collect())
}
