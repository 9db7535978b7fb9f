//! Payments that the node's owner makes from its side balance and its base coins.
//!
//! The wallet engine makes them, with a store in the data directory. This module adds what a node
//! needs: its own actions share the account's nonces, and its duties share the balance and the coins.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use tokio::sync::OnceCell;
use tokio::task::block_in_place;
use tovana_client::{Client, Wallet};
use tovana_guard::repayment::record_transfer_debit;
use tovana_ledger::Rules;
use tovana_protocol::{Address, Amount, NetworkId, Signature, SignedAction};
use tovana_wallet::{
    ClientTransport, Engine, Error, Kind, Outcome, Payee, Record, Report, Request, ResumeOptions,
    Signer, SqliteStore, State, Store as _, StoreError, Terms,
};

use super::spare_coins::SpareCoins;
use super::{
    KnownPayments, PaymentCommand, PaymentOrder, PaymentReport, PaymentRequest, PaymentState,
    UnreportedPayment, import, lost_payments,
};
use crate::Context;
use crate::link::messages::GetNonce;
use crate::membership::describe_network;

/// How long a command waits for the node's own replica to execute its transfer.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(20);

type NodeEngine = Engine<SqliteStore, ClientTransport, DebitRecorder>;

/// The store is opened by the owner's first command, so no fault of it stops the node's duties.
pub(crate) struct Payments {
    directory: std::path::PathBuf,
    store: OnceCell<SqliteStore>,
}

/// Records each debit before its signature exists, so that the node redeems none of that amount.
struct DebitRecorder(Context);

impl Payments {
    pub fn new(data_directory: &std::path::Path) -> Self {
        Self { directory: data_directory.join("payments"), store: OnceCell::new() }
    }
}

impl Signer for DebitRecorder {
    fn get_address(&self) -> Address {
        self.0.keys.get_address()
    }

    /// Each signature is a database write.
    fn is_local(&self) -> bool {
        false
    }

    async fn sign_action(
        &self,
        network_id: &NetworkId,
        unsigned: &SignedAction,
        entropy: [u8; 32],
    ) -> Result<Signature, Error> {
        if let Some((_, amount)) = unsigned.action.get_transfer() {
            // It may create the recipient's account, and the record of an idempotency key.
            let fees = Rules::from_genesis(&self.0.genesis).get_fees();
            let parts = [fees.transfer_fee, fees.record_fee, fees.record_fee];
            let debit = parts.into_iter().fold(amount, Amount::saturating_add);
            block_in_place(|| record_transfer_debit(&self.0.database, unsigned.nonce, debit))
                .map_err(|error| StoreError(format!("{error:#}")))?;
        }
        Signer::sign_action(&self.0.keys, network_id, unsigned, entropy).await
    }

    fn derive_secret(&self, purpose: &str, context: &[u8]) -> [u8; 32] {
        self.0.keys.derive_secret(purpose, context)
    }
}

async fn open_store(context: &Context) -> anyhow::Result<&SqliteStore> {
    let Payments { directory, store } = &*context.payments;
    let open = async || {
        let store = block_in_place(|| SqliteStore::open(directory))?;
        import::import_payments(&context.database, &store).await.map(|()| store)
    };
    store.get_or_try_init(open).await
}

/// Each command gets its own client, which asks the members that are seated now.
async fn open_engine(context: &Context) -> anyhow::Result<NodeEngine> {
    let client = Client::new(describe_network(context).await?)?;
    client.prefer_operator(&context.keys.get_address());
    let transport = ClientTransport::new(Wallet::new(client, context.keys.clone()));
    let (store, signer) = (open_store(context).await?.clone(), DebitRecorder(context.clone()));
    Ok(Engine::new(store, transport, signer)
        .with_base_payer(Arc::new(SpareCoins::new(context.clone()))))
}

/// Returns once the payment is final, or cannot continue. It fails only if it has sent nothing.
pub(super) async fn run_command(
    context: Context,
    command: PaymentCommand,
) -> anyhow::Result<PaymentReport> {
    // A caller that disconnects must not leave coins reserved for a transaction that is never sent.
    tokio::spawn(async move {
        let engine = open_engine(&context).await?;
        if let PaymentCommand::Lookup { id }
        | PaymentCommand::Resume { id }
        | PaymentCommand::Cancel { id } = &command
            && engine.get_store().load_record(id).await?.is_none()
            && let client = Client::new(describe_network(&context).await?)?
            && let Some(report) = lost_payments::find_payment(&context, &client, id).await?
        {
            return Ok(report);
        }
        match command {
            PaymentCommand::Send(order) => send_payment(&context, &engine, order).await,
            PaymentCommand::Lookup { id } => Ok(describe_report(engine.lookup(&id).await?)),
            PaymentCommand::Resume { id } => {
                let record = engine.get_store().load_record(&id).await?;
                let resume = engine.resume(&id, ResumeOptions::default(), &|_| {});
                run_payment(&context, record.map(|it| it.get_kind()), resume).await
            }
            PaymentCommand::Cancel { id } => {
                let record = engine.get_store().load_record(&id).await?;
                ensure!(
                    record.is_none_or(|it| it.get_kind() == Kind::Transfer),
                    "{id:?} is a base payment, which the node broadcasts until it is final"
                );
                run_payment(&context, Some(Kind::Transfer), engine.cancel(&id, &|_| {})).await
            }
        }
    })
    .await?
}

async fn send_payment(
    context: &Context,
    engine: &NodeEngine,
    PaymentOrder { request, idempotency_key, allows_equal }: PaymentOrder,
) -> anyhow::Result<PaymentReport> {
    let (kind, payee, amount) = match request {
        PaymentRequest::Side { recipient, amount } => {
            (Kind::Transfer, Payee::Account(recipient), amount)
        }
        PaymentRequest::Base { destination, amount } => {
            (Kind::BasePayment, Payee::Base(destination), amount)
        }
    };
    // The node goes on after its command is interrupted, so an equal one may be the owner's retry.
    let lock = engine.get_store().try_lock(&format!("command {request:?}")).await?;
    ensure!(
        lock.is_some() || allows_equal || idempotency_key.is_some(),
        "the node is making an equal payment, so this command sent nothing; `member report` lists \
         its identifier, and --new makes another"
    );
    let request = Request {
        key: idempotency_key,
        is_whole_balance: amount.is_none(),
        allows_equal,
        ..Request::new(kind, vec![Terms::new(payee, amount.unwrap_or_default())])
    };
    run_payment(context, Some(kind), engine.pay(request, &|_| {})).await
}

/// Keeps the node's own actions from taking a nonce while `call` makes a transfer.
async fn run_payment(
    context: &Context,
    kind: Option<Kind>,
    call: impl Future<Output = Result<Report, Error>>,
) -> anyhow::Result<PaymentReport> {
    let _lock = match kind {
        Some(Kind::Transfer) => Some(context.nonce_lock.lock().await),
        _ => None,
    };
    let report = Box::pin(call).await.map_err(|error| match error {
        Error::Unreported { ref id } => anyhow::anyhow!(
            "{error}; run `member resume {id}` to finish it, or pass --new to make another"
        ),
        error => error.into(),
    });
    let report = report.context("this command sent nothing")?;
    // The node's next action reads its nonce from its own replica.
    let next_nonce = report.record.get_next_nonce();
    let catch_up = async {
        while next_nonce > 0
            && context.replica.call(&GetNonce {}).await.is_ok_and(|it| it < next_nonce)
        {
            tokio::time::sleep(CATCH_UP_POLL_INTERVAL).await;
        }
    };
    tokio::time::timeout(CATCH_UP_TIMEOUT, catch_up).await.ok();
    Ok(describe_report(report))
}

fn describe_report(report: Report) -> PaymentReport {
    let (state, reason) = match &report.outcome {
        Outcome::Paid => (PaymentState::Paid, None),
        Outcome::Open(error) => (PaymentState::Open, Some(error.to_string())),
        Outcome::Failed(failure) => (PaymentState::Failed, Some(failure.to_string())),
    };
    let terms = report.record.rows.first().map(|row| &row.terms);
    PaymentReport {
        state,
        reason,
        payee: terms.map(|terms| terms.payee.to_string()),
        amount: terms.map_or(Amount::ZERO, |terms| terms.amount),
        txid: report.record.get_txid(),
        is_repeat: state == PaymentState::Paid && report.is_repeat(),
        receipt: report.receipt.map(Box::new),
        id: report.record.id,
    }
}

/// An equal request without a key is then a new payment.
pub(super) async fn acknowledge_payment(context: &Context, id: &str) -> anyhow::Result<()> {
    Ok(open_engine(context).await?.acknowledge(id).await?)
}

pub(super) async fn list_known(context: &Context) -> anyhow::Result<KnownPayments> {
    let (engine, mut ids) = (open_engine(context).await?, Vec::new());
    for mut record in engine.get_store().list_records(None, usize::MAX).await? {
        // The store has a transfer's operation only once it has seen the receipt.
        if record.get_kind() == Kind::Transfer && !record.is_finished() {
            record = engine.lookup(&record.id).await?.record;
        }
        ids.extend(record.get_txid().map(|txid| txid.to_string()));
        ids.extend(record.rows.iter().filter_map(|row| match row.state {
            State::Paid(proof) => Some(proof.operation_id?.to_string()),
            _ => None,
        }));
    }
    ids.extend(import::list_imported_ids(engine.get_store()).await?);
    Ok(KnownPayments { payout_key: context.keys.payout.get_output_key(), ids })
}

pub(super) async fn list_unreported(context: &Context) -> anyhow::Result<Vec<UnreportedPayment>> {
    let describe = |Record { id, rows, .. }| {
        let Terms { payee, amount, .. } = Vec::into_iter(rows).next()?.terms;
        let request = match payee {
            Payee::Account(recipient) => PaymentRequest::Side { recipient, amount: Some(amount) },
            Payee::Base(destination) => PaymentRequest::Base { destination, amount: Some(amount) },
        };
        Some(UnreportedPayment { id, request, amount })
    };
    let records = open_store(context).await?.list_unfinished().await?;
    Ok(records.into_iter().filter_map(describe).collect())
}
