//! `history.jsonl`: what every client sent and got back, one JSON record a line.
//!
//! A record is written when its request ends, with or without an answer, so records are not in
//! the order of submission. Times are microseconds since the Unix epoch.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context as _, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;
use scopeguard::ScopeGuard;
use serde::{Deserialize, Serialize};
use tokio_util::task::task_tracker::{TaskTracker, TrackedFuture};
use tovana_client::api::ApiError;
use tovana_protocol::base::Txid;
use tovana_protocol::{
    Address, Amount, BaseHeight, CertifiedHeader, Digest, Header, InclusionProof, Operation,
    OperationId, Receipt, SideHeight, Vault, Withdrawal,
};
use tovana_storage::{ExistingFile, open_output_file};

use crate::check::OUTPUT_FILE_NAMES;

pub const HISTORY_FILE_NAME: &str = "history.jsonl";
const BATCH_RECORDS: usize = 16_384;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    Transfer(TransferRecord),
    Deposit(DepositRecord),
    Withdrawal(Box<WithdrawalRecord>),
    Audit(crate::audit::AuditRecord),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransferRecord {
    pub scheduled_us: u64,
    pub completed_us: u64,
    pub id: OperationId,
    pub sender: Address,
    pub nonce: u64,
    pub recipient: Address,
    pub amount: Amount,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Acknowledged(Acknowledgement),
    /// The operation may still execute, unless another one takes its nonce.
    Refused(ApiError),
    /// No verified receipt came in time. The operation may still execute.
    TimedOut,
}

/// What a verified receipt says. `(segment_index, operation_index)` is the total order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledgement {
    /// The height of the certified header, which may follow the operation's block.
    pub height: SideHeight,
    /// Commits to the whole order up to that height. The header's digest would not do, because the
    /// empty blocks that close an epoch repeat its last height.
    pub log_root: Digest,
    pub segment_index: u64,
    pub operation_index: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepositRecord {
    pub scheduled_us: u64,
    pub completed_us: u64,
    pub recipient: Address,
    pub amount: Amount,
    /// When the wallet had verified the certificates.
    pub certified_us: Option<u64>,
    /// The certified vaults. It is empty if presigning failed.
    pub vaults: Vec<Vault>,
    pub signers: Vec<Address>,
    pub is_broadcast: bool,
    /// The base tip, read just after the wallet first saw the credit.
    pub credited_tip: Option<BaseHeight>,
    pub error: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WithdrawalRecord {
    pub scheduled_us: u64,
    pub completed_us: u64,
    pub sender: Address,
    pub amount: Amount,
    /// `None` if the wallet failed before it signed.
    pub request: Option<WithdrawalRequest>,
    pub acknowledgement: Option<Acknowledgement>,
    /// The base tip when the wallet escalated to a forced exit.
    pub forced_tip: Option<BaseHeight>,
    /// The Payout that the wallet saw confirm.
    pub payout_txid: Option<Txid>,
    pub error: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WithdrawalRequest {
    pub id: OperationId,
    pub nonce: u64,
    pub withdrawal: Withdrawal,
    /// The base tip when the wallet first submitted the operation.
    pub submitted_tip: BaseHeight,
}

impl Acknowledgement {
    pub fn new(header: &Header, proof: &InclusionProof) -> Self {
        Self {
            height: header.height,
            log_root: header.log_root,
            segment_index: proof.segment_proof.leaf_index,
            operation_index: proof.operation_proof.leaf_index,
        }
    }

    pub fn get_position(&self) -> (u64, u64) {
        (self.segment_index, self.operation_index)
    }
}

impl From<&Receipt> for Acknowledgement {
    fn from(receipt: &Receipt) -> Self {
        Self::new(&receipt.certified_header.header, &receipt.proof)
    }
}

impl DepositRecord {
    /// Starts the record of a deposit that begins now.
    pub fn new(recipient: Address, amount: Amount) -> Self {
        let now_us = get_unix_time_us();
        Self {
            scheduled_us: now_us,
            completed_us: now_us,
            recipient,
            amount,
            certified_us: None,
            vaults: Vec::new(),
            signers: Vec::new(),
            is_broadcast: false,
            credited_tip: None,
            error: None,
        }
    }
}

impl WithdrawalRecord {
    /// A withdrawal that is submitted again may take another nonce, and so another identifier.
    pub fn set_receipt(&mut self, receipt: &Receipt) {
        self.acknowledgement = Some(receipt.into());
        if let (Some(request), Operation::Signed(signed)) = (&mut self.request, &receipt.operation)
        {
            (request.id, request.nonce) = (receipt.operation.compute_id(), signed.nonce);
        }
    }

    /// Starts the record of a withdrawal that begins now.
    pub fn new(sender: Address, amount: Amount) -> Self {
        let now_us = get_unix_time_us();
        Self {
            scheduled_us: now_us,
            completed_us: now_us,
            sender,
            amount,
            request: None,
            acknowledgement: None,
            forced_tip: None,
            payout_txid: None,
            error: None,
        }
    }
}

/// Appends records to one file. Clones share it.
#[derive(Clone)]
pub struct HistoryWriter {
    file: Arc<Mutex<File>>,
    /// The background tasks that have records left to write.
    tasks: TaskTracker,
    /// Of the receipt with the longest log.
    newest_certificate: Arc<Mutex<Option<CertifiedHeader>>>,
}

impl HistoryWriter {
    /// Creates `output_directory`, and an empty history in it. The directory may hold a run's other
    /// outputs only beside an earlier history, since this run replaces them.
    pub fn create(output_directory: &Path) -> anyhow::Result<Self> {
        let path = output_directory.join(HISTORY_FILE_NAME);
        for other in OUTPUT_FILE_NAMES.map(|name| output_directory.join(name)) {
            ensure!(
                path.exists() || !other.exists(),
                "{} exists and is not from an earlier run; choose another output directory",
                other.display()
            );
        }
        let is_history = |file: ExistingFile| {
            let first_line = file.lines().next().and_then(Result::ok).unwrap_or_default();
            serde_json::from_str::<Record>(&first_line).is_ok()
        };
        let file = std::fs::create_dir_all(output_directory)
            .and_then(|()| open_output_file(&path, is_history))
            .with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self {
            file: Arc::new(file.into()),
            tasks: TaskTracker::new(),
            newest_certificate: Arc::default(),
        })
    }

    /// Makes [`Self::wait_for_tasks`] wait until `task` has ended or is dropped.
    pub(crate) fn track_task<F: Future>(&self, task: F) -> TrackedFuture<F> {
        self.tasks.track_future(task)
    }

    pub(crate) async fn wait_for_tasks(&self) {
        self.tasks.close();
        self.tasks.wait().await;
    }

    /// Holds a record until its request ends. If the request is dropped first, the record is written
    /// as it stands, because the operation may still take effect.
    pub(crate) fn guard_record<T>(
        &self,
        record: T,
        abandon: fn(T) -> Record,
    ) -> ScopeGuard<T, impl FnOnce(T)> {
        // The run is already failing, and the checker reports the effects of a missing record.
        scopeguard::guard(record, move |record| drop(self.append_records(&[abandon(record)])))
    }

    /// Keeps the certificate of a receipt, as its wallet would.
    pub(crate) fn keep_certificate(&self, certified: &CertifiedHeader) {
        let mut newest = self.newest_certificate.lock();
        if newest.as_ref().is_none_or(|it| it.header.segment_count < certified.header.segment_count)
        {
            *newest = Some(certified.clone());
        }
    }

    pub fn get_newest_certificate(&self) -> Option<CertifiedHeader> {
        self.newest_certificate.lock().clone()
    }

    /// Encodes outside the lock and writes once, so callers should pass whole batches.
    pub fn append_records(&self, records: &[Record]) -> anyhow::Result<()> {
        let mut lines = Vec::new();
        for record in records {
            serde_json::to_writer(&mut lines, record)?;
            lines.push(b'\n');
        }
        self.file.lock().write_all(&lines).context("cannot append to the history")
    }

    /// Appends the history in `directory`, without its audit.
    pub fn copy_requests(&self, directory: &Path) -> anyhow::Result<()> {
        read_history(directory)?.try_for_each(|batch| {
            let mut records = batch?;
            records.retain(|record| !matches!(record, Record::Audit(_)));
            self.append_records(&records)
        })
    }
}

/// Reads the history in `output_directory`, in batches that are decoded on all cores.
pub fn read_history(
    output_directory: &Path,
) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Vec<Record>>> + use<>> {
    let path = output_directory.join(HISTORY_FILE_NAME);
    let file = File::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
    let mut lines = BufReader::with_capacity(1 << 20, file).lines().zip(1u64..);
    Ok(std::iter::from_fn(move || {
        let batch: Vec<_> = lines.by_ref().take(BATCH_RECORDS).collect();
        let decode_line = |(line, line_number): (std::io::Result<String>, u64)| {
            serde_json::from_str(&line?).with_context(|| {
                format!("invalid record on line {line_number} of {}", path.display())
            })
        };
        (!batch.is_empty()).then(|| batch.into_par_iter().map(decode_line).collect())
    }))
}

pub fn get_unix_time_us() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

#[cfg(test)]
mod tests {
    use tovana_ledger::testkit::Actor::User;
    use tovana_ledger::testkit::TestNetwork;
    use tovana_protocol::{Era, FinalityCertificate, FormatVersion, SignedAction, merkle};

    use super::*;

    #[test]
    fn receipt_with_another_nonce_replaces_the_recorded_identifier() {
        let mut network = TestNetwork::start(Era::NEWEST);
        let (withdrawal, _) = network.build_withdrawal(User(0), Amount(5_000));
        let [first, second] = [0, 1].map(|nonce| {
            let (key, action) = (User(0).derive_key(), TestNetwork::build_exit(&withdrawal));
            Operation::from(SignedAction::sign(&network.config.network_id, &key, nonce, action))
        });
        let mut record = WithdrawalRecord::new(User(0).get_address(), withdrawal.amount);
        let (id, submitted_tip) = (first.compute_id(), BaseHeight(0));
        record.request = Some(WithdrawalRequest { id, nonce: 0, withdrawal, submitted_tip });
        let path = merkle::Proof { leaf_index: 0, leaf_count: 1, siblings: Vec::new() };
        let proof = InclusionProof { operation_proof: path.clone(), segment_proof: path };
        let certificate = FinalityCertificate { epoch: 0, view: 1, parent_view: 0, votes: vec![] };
        let header = Header::from_genesis(&network.genesis);
        let (certified_header, expected) =
            (CertifiedHeader { header, certificate }, second.compute_id());
        let version = FormatVersion::V1;
        record.set_receipt(&Receipt { version, operation: second, proof, certified_header });
        assert_eq!(record.request.map(|it| (it.id, it.nonce)), Some((expected, 1)));
    }
}
