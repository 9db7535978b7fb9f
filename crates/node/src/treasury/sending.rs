//! Payments that the node's owner makes from its side balance and its base coins.
//!
//! Each is stored before it is sent, and until its command has reported it. An equal request
//! meanwhile is the repeat of a failed command, and resumes the stored payment.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::{Context as _, bail, ensure};
use bitcoin::consensus::{deserialize, serialize};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::task::block_in_place;
use tokio::time::Instant;
use tovana_broadcaster::{Broadcast, Class, Outcome};
use tovana_chain::{FundedTransaction, FundingError, ToBitcoin, ToProtocol};
use tovana_guard::repayment::record_transfer_debit;
use tovana_keys::check_recipient;
use tovana_ledger::Rules;
use tovana_protocol::base::{OutputKey, TxOut};
use tovana_protocol::{Action, Address, Amount, Operation, SignedAction};
use tovana_storage::Table;

use super::reserve::Reserve;
use super::{KnownPayments, PaymentProof, PaymentRequest, SentPayment, UnreportedPayment};
use crate::Context;
use crate::exits::LedgerCheck;
use crate::link::messages::{CheckHead, GetNonce, GetReceipt};

/// A fee that cannot be raised is this multiple of the estimate.
const FIXED_FEE_MULTIPLE: u64 = 2;
/// How long a payment waits for the change of the node's other transactions.
const FUNDING_TIMEOUT_BLOCKS: u32 = 30;
/// A command that has not acknowledged its payment this long after the answer has failed.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(5);

/// The amount and the nonce.
const SIDE_PAYMENTS: Table<PaymentRequest, (Amount, u64)> = Table::new("owner_side_payments");
const BASE_PAYMENTS: Table<PaymentRequest, BasePayment> = Table::new("owner_base_payments");
const PAYMENT_IDS: Table<String, ()> = Table::new("owner_payment_ids");

#[derive(BorshSerialize, BorshDeserialize)]
struct BasePayment {
    amount: Amount,
    transaction: Vec<u8>,
    /// `None` if the transaction pays its own fee.
    anchor_vout: Option<u32>,
}

#[derive(Default)]
pub(crate) struct Payments {
    /// The requests of the running commands, each with the time of its answer.
    commands: Mutex<HashMap<PaymentRequest, Option<Instant>>>,
    /// Two payments must not both count on the same spare coins.
    funding_lock: tokio::sync::Mutex<()>,
}

/// Tells a repeat from an equal command that runs at the same time.
struct RunningCommand<'a>(&'a Payments, PaymentRequest);

impl Payments {
    fn start_command(&self, request: PaymentRequest) -> anyhow::Result<RunningCommand<'_>> {
        let mut commands = self.commands.lock();
        commands.retain(|_, time| time.is_none_or(|it| it.elapsed() < ACKNOWLEDGEMENT_TIMEOUT));
        ensure!(
            !commands.contains_key(&request),
            "another command is making an equal payment; this one sent nothing"
        );
        commands.insert(request, None);
        Ok(RunningCommand(self, request))
    }
}

impl RunningCommand<'_> {
    fn record_answer(self) {
        self.0.commands.lock().insert(self.1, Some(Instant::now()));
    }
}

impl Drop for RunningCommand<'_> {
    fn drop(&mut self) {
        self.0.commands.lock().retain(|request, time| *request != self.1 || time.is_some());
    }
}

/// Returns once the payment is final.
pub(super) async fn send_payment(
    context: &Context,
    request: PaymentRequest,
) -> anyhow::Result<SentPayment> {
    let command = context.payments.start_command(request)?;
    let sent = match request {
        PaymentRequest::Side { recipient, amount } => {
            send_balance(context, recipient, amount).await
        }
        PaymentRequest::Base { destination, amount } => {
            send_coins(context, destination, amount).await
        }
    }?;
    command.record_answer();
    Ok(sent)
}

/// The next equal request is then a new payment.
pub(super) fn acknowledge_payment(
    context: &Context,
    request: PaymentRequest,
) -> anyhow::Result<()> {
    block_in_place(|| match request {
        PaymentRequest::Side { .. } => context.database.remove(SIDE_PAYMENTS, &request),
        PaymentRequest::Base { .. } => context.database.remove(BASE_PAYMENTS, &request),
    })?;
    context.payments.commands.lock().remove(&request);
    Ok(())
}

pub(super) async fn list_known(context: &Context) -> anyhow::Result<KnownPayments> {
    let ids = context.database.list(PAYMENT_IDS)?.into_iter().map(|(id, ())| id).collect();
    let unreported = list_unreported(context).await?;
    Ok(KnownPayments { payout_key: context.keys.payout.get_output_key(), ids, unreported })
}

fn record_id(context: &Context, id: impl ToString) -> anyhow::Result<()> {
    Ok(block_in_place(|| context.database.put(PAYMENT_IDS, &id.to_string(), &()))?)
}

/// Leaves out the payments that can never be made.
pub(super) async fn list_unreported(context: &Context) -> anyhow::Result<Vec<UnreportedPayment>> {
    let (next_nonce, mut payments) = (context.replica.call(&GetNonce {}).await?, Vec::new());
    for (request, (amount, nonce)) in context.database.list(SIDE_PAYMENTS)? {
        let PaymentRequest::Side { recipient, .. } = request else { continue };
        let id = sign_transfer(context, recipient, amount, nonce).compute_id();
        if nonce >= next_nonce || context.replica.call(&GetReceipt { id }).await?.is_some() {
            payments.push(UnreportedPayment { request, amount });
        }
    }
    for (request, payment) in context.database.list(BASE_PAYMENTS)? {
        if !block_in_place(|| is_conflicted(context, &deserialize(&payment.transaction)?))? {
            payments.push(UnreportedPayment { request, amount: payment.amount });
        }
    }
    Ok(payments)
}

fn is_conflicted(context: &Context, transaction: &bitcoin::Transaction) -> anyhow::Result<bool> {
    let txid = transaction.compute_txid();
    for input in &transaction.input {
        let spend = context.base.get_spend(&input.previous_output)?;
        if spend.is_some_and(|spend| spend.is_final && spend.txid != txid) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn sign_transfer(context: &Context, recipient: Address, amount: Amount, nonce: u64) -> Operation {
    let action = Action::Transfer { recipient, amount };
    SignedAction::sign(&context.network_id, &context.keys.identity, nonce, action).into()
}

async fn send_balance(
    context: &Context,
    recipient: Address,
    amount: Amount,
) -> anyhow::Result<SentPayment> {
    check_recipient(recipient)?;
    ensure!(
        context.replica.get_status().is_synced,
        "the node is catching up with the side ledger, or no quorum is up; this command sent nothing"
    );
    let request = PaymentRequest::Side { recipient, amount };
    let sign_transfer = |nonce| sign_transfer(context, recipient, amount, nonce);
    let build_answer = |receipt, is_repeat| SentPayment {
        amount,
        proof: PaymentProof::Receipt(Box::new(receipt)),
        is_repeat,
    };
    let _lock = context.nonce_lock.lock().await;
    let next_nonce = context.replica.call(&GetNonce {}).await?;
    let mut stored_nonce = context.database.get(SIDE_PAYMENTS, &request)?.map(|(_, nonce)| nonce);
    // Without a receipt, another action has used the nonce, and the transfer can never execute.
    if let Some(nonce) = stored_nonce.take_if(|nonce| *nonce < next_nonce)
        && let id = sign_transfer(nonce).compute_id()
        && let Some(receipt) = context.replica.call(&GetReceipt { id }).await?
    {
        // Only this call waits for the receipt's custody.
        let receipt = context.replica.execute(receipt.operation).await?;
        return Ok(build_answer(receipt, true));
    }
    if stored_nonce.is_none() {
        let check = LedgerCheck::Transfer(sign_transfer(next_nonce));
        context.replica.call(&CheckHead { check }).await?.context("nothing was sent")?;
        let fees = Rules::from_genesis(&context.genesis).get_fees();
        let debit = amount.saturating_add(fees.transfer_fee).saturating_add(fees.record_fee);
        block_in_place(|| record_transfer_debit(&context.database, next_nonce, debit))?;
        record_id(context, sign_transfer(next_nonce).compute_id())?;
        block_in_place(|| context.database.put(SIDE_PAYMENTS, &request, &(amount, next_nonce)))?;
    }
    let result = context.replica.execute(sign_transfer(stored_nonce.unwrap_or(next_nonce))).await;
    let receipt = result.context("the transfer has no receipt; the same command resumes it")?;
    Ok(build_answer(receipt, stored_nonce.is_some()))
}

async fn send_coins(
    context: &Context,
    destination: OutputKey,
    amount: Option<Amount>,
) -> anyhow::Result<SentPayment> {
    let deadline = context.base.get_tip_height().add_blocks(FUNDING_TIMEOUT_BLOCKS);
    let (txid, sent_amount, is_repeat) = loop {
        let next_height = context.base.get_tip_height().next();
        // A caller that disconnects must not leave coins reserved.
        match tokio::spawn(submit_payment(context.clone(), destination, amount)).await? {
            // Spare coins include the change of pending transactions.
            Err(error) if error.is::<FundingError>() && next_height <= deadline => {
                context.base.wait_for_tip(next_height).await;
            }
            result => break result?,
        }
    };
    if context.broadcaster.wait_for_outcome(txid).await == Outcome::Conflicted {
        acknowledge_payment(context, PaymentRequest::Base { destination, amount })?;
        bail!("another transaction spent the coins of payment {txid}, which was not made");
    }
    Ok(SentPayment {
        amount: sent_amount,
        proof: PaymentProof::Txid(txid.to_protocol()),
        is_repeat,
    })
}

/// Returns the txid, the amount, and whether the payment was stored already.
async fn submit_payment(
    context: Context,
    destination: OutputKey,
    amount: Option<Amount>,
) -> anyhow::Result<(bitcoin::Txid, Amount, bool)> {
    let _lock = context.payments.funding_lock.lock().await;
    // A stale view could show a stored payment as conflicted, and a later repeat would pay again.
    ensure!(
        context.base.is_synced(),
        "the node is catching up with the base ledger; this command sent nothing"
    );
    let request = PaymentRequest::Base { destination, amount };
    let stored = context.database.get(BASE_PAYMENTS, &request)?;
    let is_repeat = stored.is_some();
    let payment = match stored {
        Some(payment) => payment,
        None => fund_payment(&context, destination, amount).await?,
    };
    let transaction: bitcoin::Transaction = deserialize(&payment.transaction)?;
    if !is_repeat {
        block_in_place(|| context.database.put(BASE_PAYMENTS, &request, &payment))
            .inspect_err(|_| context.broadcaster.release(&transaction))?;
    }
    let (txid, amount) = (transaction.compute_txid(), payment.amount);
    record_id(&context, txid.to_protocol())?;
    let mut broadcast = Broadcast::new(Class::Exit, transaction);
    if let Some(vout) = payment.anchor_vout {
        broadcast = broadcast.with_anchor(vout, context.keys.payout);
    }
    context.broadcaster.submit(vec![broadcast]).await;
    tracing::info!(%txid, %amount, is_repeat, "sending base coins at the owner's request");
    Ok((txid, amount, is_repeat))
}

/// A post would not do, because a reorg can make it pay twice.
async fn fund_payment(
    context: &Context,
    destination: OutputKey,
    amount: Option<Amount>,
) -> anyhow::Result<BasePayment> {
    let status = context.broadcaster.fetch_status().await;
    let settled_height = context.settlement.get_view().height;
    let lag_blocks = context.base.get_finalized_height().count_blocks_since(settled_height);
    ensure!(
        status.is_wallet_loaded && lag_blocks <= context.genesis.parameters.select_timeout,
        "the node is catching up with the base ledger; nothing was sent"
    );
    let reserve = context.get_reserve(&status);
    // With no reserve, no coin may be left for a child that pays the fee.
    let fee = match reserve {
        Reserve::None => context.base.get_client().estimate_fee_rate().await?,
        Reserve::FeesAnd(_) => 0,
    };
    let fee = Amount(fee.saturating_mul(FIXED_FEE_MULTIPLE));
    let spare = reserve.compute_spare_coins(&status).saturating_sub(fee);
    let amount = amount.unwrap_or(spare);
    ensure!(
        (Amount(1)..=spare).contains(&amount),
        "amount is {amount}, and {spare} of the node's {} base coins are spare; its duties and \
         fees need the rest",
        status.balance.to_sat()
    );

    let build_output = |amount| TxOut::to_key(destination, amount).to_bitcoin();
    let FundedTransaction { mut transaction, spent, change_vout } =
        context.broadcaster.fund(vec![build_output(amount.saturating_add(fee))]).await?;
    transaction.output[0] = build_output(amount);
    for input_index in 0..spent.len() {
        context.keys.payout.sign_input(&mut transaction, input_index, &spent);
    }
    let anchor_vout = (reserve != Reserve::None).then_some(change_vout);
    Ok(BasePayment { amount, transaction: serialize(&transaction), anchor_vout })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn equal_request_is_refused_only_while_a_command_may_still_report_it() {
        let payments = Payments::default();
        let [first, second] = [1, 2].map(|amount| PaymentRequest::Side {
            recipient: Address([1; 32]),
            amount: Amount(amount),
        });
        let command = payments.start_command(first).unwrap();
        assert!(payments.start_command(first).is_err() && payments.start_command(second).is_ok());
        drop(command);
        payments.start_command(first).unwrap().record_answer();
        assert!(payments.start_command(first).is_err());
        tokio::time::advance(ACKNOWLEDGEMENT_TIMEOUT).await;
        assert!(payments.start_command(first).is_ok());
    }
}
