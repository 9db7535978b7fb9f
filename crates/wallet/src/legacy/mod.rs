//! The work of released wallets, as records.
//!
//! `id` is the user's key or name if the work has one, and otherwise starts with `legacy-`.

mod transfers;
mod unnamed_files;
mod withdrawal_keys;

use bitcoin::Transaction;
use serde::{Deserialize, Serialize};
use tovana_client::{IdempotencyKey, PendingDeposit};
use tovana_keys::ToProtocol as _;
use tovana_protocol::base::OutputKey;
use tovana_protocol::{
    Address, Amount, BaseHeight, Digest, OperationId, PaymentIdentity, Salt, Withdrawal,
};

use crate::chain::Chain;
use crate::{Attempt, BaseFunding, Kind, Method, Payee, Proof, Record, Row, State, Terms};

/// Starts the name that a released wallet generated for a payroll without one.
pub const GENERATED_NAME_PREFIX: &str = "unnamed-rows-";
/// Starts the identifier of imported withdrawals of whose key only a digest was stored.
pub const KEYED_PREFIX: &str = "legacy-";
/// Starts the identifier of any other imported work that had no name.
pub const UNNAMED_PREFIX: &str = "legacy-unnamed-";

/// Whether `id` is that of imported work to which the user gave no name.
pub fn is_unnamed_id(id: &str) -> bool {
    [UNNAMED_PREFIX, GENERATED_NAME_PREFIX].iter().any(|prefix| id.starts_with(prefix))
}

/// A stored transfer, or one row of a stored payroll.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TransferEntry {
    pub recipient: Address,
    pub amount: Amount,
    #[serde(default)]
    pub reference: String,
    /// Set with the nonce in era 2, unless the payroll has a key.
    pub salt: Option<Salt>,
    /// Set before the transfer was first sent. Under a key, set once it was paid.
    pub nonce: Option<u64>,
    /// Set once the transfer had a verified receipt.
    pub id: Option<OperationId>,
    /// Whether it was paid without the payroll's key.
    #[serde(default)]
    pub is_outside_key: bool,
    /// The nonce that it had lost to another operation, if it had no new one yet.
    pub superseded_nonce: Option<u64>,
}

/// A stored withdrawal, or one part of a stored file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedWithdrawal {
    pub nonce: u64,
    pub withdrawal: Withdrawal,
    pub signed_height: BaseHeight,
    pub is_forced: bool,
    #[serde(default)]
    pub is_watch_only: bool,
    #[serde(default)]
    pub label: WithdrawalLabel,
    pub lock: Option<WithdrawalLock>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WithdrawalLabel {
    pub reference: String,
    pub key: Option<IdempotencyKey>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WithdrawalLock {
    pub key: IdempotencyKey,
    pub owner: Digest,
}

impl TransferEntry {
    /// Returns an entry that was never signed.
    pub fn new(recipient: Address, amount: Amount) -> Self {
        let (reference, salt, nonce, id, is_outside_key, superseded_nonce) = Default::default();
        Self { recipient, amount, reference, salt, nonce, id, is_outside_key, superseded_nonce }
    }
}

/// `key` is that of a payroll which was paid under one. No row that was stored as unpaid has
/// executed, and the payroll was not cancelled, with a nonce below `start_nonce`.
pub fn import_transfers(
    id: String,
    entries: Vec<TransferEntry>,
    key: Option<IdempotencyKey>,
    start_nonce: Option<u64>,
) -> Record {
    let is_finished = entries.iter().all(|entry| entry.id.is_some());
    let min_nonce = entries.iter().filter_map(|it| it.superseded_nonce.or(it.nonce)).min();
    let start_nonce = start_nonce.or(min_nonce).unwrap_or(0);
    let build_row = |entry: TransferEntry| {
        let TransferEntry { recipient, amount, reference, salt, nonce, superseded_nonce, .. } =
            entry;
        let state = match entry.id {
            // The key's hash chain shows these rows again.
            _ if key.is_some() && !is_finished && !entry.is_outside_key => State::Open,
            operation_id @ Some(_) => {
                State::Paid(Proof { nonce, operation_id, ..Proof::default() })
            }
            None => {
                let first_nonce = superseded_nonce.or(nonce).unwrap_or(start_nonce);
                State::Legacy { first_nonce, nonce, salt }
            }
        };
        Row { state, ..Row::new(Terms { payee: Payee::Account(recipient), amount, reference }) }
    };
    let method = key.map_or(Method::LegacyTransfers { is_abandoned: false }, |key| {
        Method::Chained { key, legacy_nonce: Some(start_nonce), chain: Chain::default() }
    });
    Record::new(id, method, entries.into_iter().map(build_row).collect())
}

/// Imports a transfer that was reported as refused, and that can execute until its nonce is used.
pub fn import_refused(id: String, entry: TransferEntry) -> Record {
    let method = Method::LegacyTransfers { is_abandoned: true };
    Record { method, ..import_transfers(id, vec![entry], None, None) }
}

/// `withdrawals` are in order of nonce.
pub fn import_withdrawals(id: String, withdrawals: Vec<SignedWithdrawal>) -> Record {
    let fee = withdrawals.first().map_or(Amount::ZERO, |it| it.withdrawal.fee);
    let is_forced = withdrawals.iter().any(|it| it.is_forced);
    let build_row = |signed: SignedWithdrawal| {
        let SignedWithdrawal { nonce, withdrawal, is_watch_only, label, .. } = signed;
        let identity = match (signed.lock, label.key) {
            (Some(WithdrawalLock { key: lock, owner }), key) => {
                let key = key.map_or(Digest::ZERO, |key| key.0);
                Some(PaymentIdentity::Locked { key, lock: lock.0, owner })
            }
            (None, Some(key)) => Some(PaymentIdentity::from_key(key.0)),
            (None, None) if label.reference.is_empty() => None,
            (None, None) => Some(PaymentIdentity::Salt(Salt([0; 16]))),
        };
        let (payee, amount) = (Payee::Base(withdrawal.destination), withdrawal.amount);
        let attempt = Attempt { withdrawal, nonce, height: signed.signed_height, is_watch_only };
        let terms = Terms { payee, amount, reference: label.reference };
        Row { terms, state: State::Attempted(attempt.into()), identity }
    };
    let rows = withdrawals.into_iter().map(build_row).collect();
    Record::new(id, Method::Withdrawal { fee, is_forced }, rows)
}

pub fn import_deposit(id: String, deposit: PendingDeposit) -> Record {
    let row = Row::new(Terms::new(Payee::Account(deposit.terms.recipient), deposit.terms.amount));
    let (fee, max_fee) = (deposit.get_fee(), deposit.get_max_fee());
    Record::new(
        id,
        Method::Deposit { key: None, fee, max_fee, certified: Some(deposit.into()) },
        vec![row],
    )
}

/// The first output of `transaction` is the payment. One without a taproot key shows a key of zero.
pub fn import_base_payment(
    id: String,
    transaction: Transaction,
    ancestors: Vec<Transaction>,
    fee: Amount,
) -> Record {
    let payment = transaction.output.first().map(|output| output.to_protocol());
    let destination = payment.as_ref().and_then(|it| it.get_key()).unwrap_or(OutputKey([0; 32]));
    let terms = Terms::new(Payee::Base(destination), payment.map_or(Amount::ZERO, |it| it.amount));
    let funding = Some(BaseFunding { transaction, ancestors, anchor_vout: None });
    Record::new(
        id,
        Method::BasePayment { key: None, fee, max_fee: None, funding },
        vec![Row::new(terms)],
    )
}

/// Imports work whose rows are all paid or failed, and whose outcome was reported.
pub fn import_finished(id: String, kind: Kind, rows: Vec<(Terms, State)>) -> Record {
    let fee = Amount::ZERO;
    let method = match kind {
        Kind::Transfer => Method::LegacyTransfers { is_abandoned: false },
        Kind::Withdrawal | Kind::Exit => Method::Withdrawal { fee, is_forced: kind == Kind::Exit },
        Kind::Deposit => Method::Deposit { key: None, fee, max_fee: fee, certified: None },
        Kind::BasePayment => Method::BasePayment { key: None, fee, max_fee: None, funding: None },
    };
    let rows = rows.into_iter().map(|(terms, state)| Row { state, ..Row::new(terms) }).collect();
    Record { is_reported: true, ..Record::new(id, method, rows) }
}
