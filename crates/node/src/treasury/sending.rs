//! Payments that the node's owner makes from its side balance and its base coins.

use anyhow::{Context as _, ensure};
use tokio::sync::Mutex;
use tovana_broadcaster::{Broadcast, Class, Outcome};
use tovana_chain::{FundedTransaction, ToBitcoin, ToProtocol};
use tovana_keys::check_recipient;
use tovana_protocol::base::TxOut;
use tovana_protocol::{Action, Amount, Receipt};

use super::reserve::Reserve;
use super::{BasePayment, SentPayment, SidePayment};
use crate::Context;

/// A fee that cannot be raised is this multiple of the estimate.
const FIXED_FEE_MULTIPLE: u64 = 2;

/// Two payments must not both count on the same spare coins.
static BASE_PAYMENT_LOCK: Mutex<()> = Mutex::const_new(());

pub(super) async fn send_balance(
    context: &Context,
    SidePayment { recipient, amount }: SidePayment,
) -> anyhow::Result<Receipt> {
    check_recipient(recipient)?;
    ensure!(
        context.replica.get_status().is_synced,
        "the node is catching up with the side ledger, or no quorum is up; nothing was sent"
    );
    let result = context.execute_action(Action::Transfer { recipient, amount }).await;
    result.context("the transfer has no receipt; check the balance before you repeat it")
}

/// Returns once the payment is final.
pub(super) async fn send_coins(
    context: Context,
    payment: BasePayment,
) -> anyhow::Result<SentPayment> {
    let lock = BASE_PAYMENT_LOCK.try_lock().ok();
    let lock = lock.context("an earlier payment is not final yet; nothing was sent")?;
    // A caller that disconnects must not leave coins reserved.
    let task = tokio::spawn(async move {
        let _lock = lock;
        let sent = submit_payment(&context, payment).await?;
        let outcome = context.broadcaster.wait_for_outcome(sent.txid.to_bitcoin()).await;
        ensure!(
            matches!(outcome, Outcome::Finalized(_)),
            "another transaction spent the coins of payment {}, which was not made",
            sent.txid
        );
        Ok(sent)
    });
    task.await?
}

/// A post would not do, because a reorg can make it pay twice.
async fn submit_payment(context: &Context, payment: BasePayment) -> anyhow::Result<SentPayment> {
    let status = context.broadcaster.fetch_status().await;
    let settled_height = context.settlement.get_view().height;
    let lag_blocks = context.base.get_finalized_height().count_blocks_since(settled_height);
    ensure!(
        context.base.is_synced()
            && status.is_wallet_loaded
            && lag_blocks <= context.genesis.parameters.select_timeout,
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
    let amount = payment.amount.unwrap_or(spare);
    ensure!(
        (Amount(1)..=spare).contains(&amount),
        "amount is {amount}, and {spare} of the node's {} base coins are spare; its duties and \
         fees need the rest",
        status.balance.to_sat()
    );

    let build_output = |amount| TxOut::to_key(payment.destination, amount).to_bitcoin();
    let FundedTransaction { mut transaction, spent, change_vout } =
        context.broadcaster.fund(vec![build_output(amount.saturating_add(fee))]).await?;
    transaction.output[0] = build_output(amount);
    for input_index in 0..spent.len() {
        context.keys.payout.sign_input(&mut transaction, input_index, &spent);
    }
    let txid = transaction.compute_txid().to_protocol();
    let mut broadcast = Broadcast::new(Class::Exit, transaction);
    if reserve != Reserve::None {
        broadcast = broadcast.with_anchor(change_vout, context.keys.payout);
    }
    context.broadcaster.submit(vec![broadcast]).await;
    tracing::info!(%txid, %amount, "sending base coins at the owner's request");
    Ok(SentPayment { txid, amount })
}
