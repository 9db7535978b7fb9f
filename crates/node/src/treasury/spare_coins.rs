//! Funds the owner's base payments from the coins that the node's duties do not need.

use bitcoin::OutPoint;
use futures::FutureExt as _;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::task::block_in_place;
use tovana_broadcaster::{Broadcast, Class, Outcome};
use tovana_chain::{FundedTransaction, ToBitcoin as _, ToProtocol as _};
use tovana_client::{ClientError, Conflict};
use tovana_protocol::Amount;
use tovana_protocol::base::{OutputKey, TxOut};
use tovana_wallet::{BaseFunding, BasePayer, Error};

use super::reserve::Reserve;
use crate::Context;

/// A fee that cannot be raised is this multiple of the estimate.
const FIXED_FEE_MULTIPLE: u64 = 2;
/// How long a payment waits for the change of the node's other transactions.
const FUNDING_TIMEOUT_BLOCKS: u32 = 30;

/// The broadcaster selects and reserves the coins, and bids for the transaction.
pub(super) struct SpareCoins {
    context: Context,
    /// The transaction whose coins are reserved, until the broadcaster has it.
    unsent: Mutex<Option<bitcoin::Transaction>>,
}

/// A payment that could not be stored is never sent.
impl Drop for SpareCoins {
    fn drop(&mut self) {
        if let Some(transaction) = self.unsent.get_mut() {
            self.context.broadcaster.release(transaction);
        }
    }
}

impl SpareCoins {
    /// It serves one command.
    pub fn new(context: Context) -> Self {
        Self { context, unsent: Mutex::default() }
    }

    /// Returns the amount, and the fee that the transaction pays itself. With a reserve the fee is
    /// zero, because a child pays it. An `amount` of `None` is all that is spare, less a margin.
    async fn check_amount(
        &self,
        amount: Option<Amount>,
        fee: Option<Amount>,
    ) -> Result<(Amount, Amount), Error> {
        let context = &self.context;
        let status = context.broadcaster.fetch_status().await;
        let settled_height = context.settlement.get_view().height;
        let lag_blocks = context.base.get_finalized_height().count_blocks_since(settled_height);
        if !context.base.is_synced()
            || !status.is_wallet_loaded
            || lag_blocks > context.genesis.parameters.select_timeout
        {
            let message = "the node is catching up with the base ledger";
            return Err(Error::UncertainBalance(message.to_owned()));
        }
        let reserve = context.get_reserve(&status);
        // With no reserve, no coin may be left for a child that pays the fee.
        let fee = match (fee, reserve) {
            (Some(fee), _) => fee,
            (None, Reserve::None) => {
                let rate = context.base.get_client().estimate_fee_rate().await;
                Amount(rate.map_err(ClientError::from)?.saturating_mul(FIXED_FEE_MULTIPLE))
            }
            (None, _) => Amount::ZERO,
        };
        let spare = reserve.compute_spare_coins(&status).saturating_sub(fee);
        let amount =
            amount.unwrap_or(spare.saturating_sub(reserve.compute_fee_margin(&status, spare)));
        if !(Amount(1)..=spare).contains(&amount) {
            return Err(Error::InvalidRequest(format!(
                "amount is {amount}, and {spare} of the node's {} base coins are spare; its duties \
                 and fees need the rest",
                status.balance.to_sat()
            )));
        }
        Ok((amount, fee))
    }

    /// A post would not do, because a reorg can make it pay twice.
    async fn sign_payment(
        &self,
        destination: OutputKey,
        amount: Amount,
        fee: Amount,
    ) -> Result<BaseFunding, Error> {
        let context = &self.context;
        let build_output = |amount| TxOut::to_key(destination, amount).to_bitcoin();
        let deadline = context.base.get_tip_height().add_blocks(FUNDING_TIMEOUT_BLOCKS);
        let FundedTransaction { mut transaction, spent, change_vout } = loop {
            let next_height = context.base.get_tip_height().next();
            self.check_amount(Some(amount), Some(fee)).await?;
            match context.broadcaster.fund(vec![build_output(amount.saturating_add(fee))]).await {
                Ok(funded) => break funded,
                // Spare coins include the change of pending transactions.
                Err(_) if next_height <= deadline => context.base.wait_for_tip(next_height).await,
                Err(error) => return Err(Error::InvalidRequest(error.to_string())),
            }
        };
        transaction.output[0] = build_output(amount);
        for input_index in 0..spent.len() {
            context.keys.payout.sign_input(&mut transaction, input_index, &spent);
        }
        *self.unsent.lock() = Some(transaction.clone());
        let anchor_vout = (fee == Amount::ZERO).then_some(change_vout);
        Ok(BaseFunding { transaction, ancestors: Vec::new(), anchor_vout })
    }

    /// Returns a final transaction that has spent one of the inputs of `transaction`.
    fn find_conflict(&self, transaction: &bitcoin::Transaction) -> Option<Conflict> {
        let own_txid = transaction.compute_txid();
        transaction.input.iter().map(|input| input.previous_output).find_map(|input| {
            let spend = block_in_place(|| self.context.base.get_spend(&input)).ok()??;
            let (input, txid) = (input.to_protocol(), spend.txid.to_protocol());
            (spend.is_final && spend.txid != own_txid)
                .then_some(Conflict::SpentInput { input, txid })
        })
    }
}

impl BasePayer for SpareCoins {
    fn quote_payment(
        &self,
        _: OutputKey,
        amount: Option<Amount>,
        fee: Option<Amount>,
    ) -> BoxFuture<'_, Result<(Amount, Amount), Error>> {
        self.check_amount(amount, fee).boxed()
    }

    fn fund_payment(
        &self,
        destination: OutputKey,
        amount: Amount,
        fee: Amount,
        _: Vec<OutPoint>,
    ) -> BoxFuture<'_, Result<BaseFunding, Error>> {
        self.sign_payment(destination, amount, fee).boxed()
    }

    fn complete_payment<'a>(
        &'a self,
        funding: &'a BaseFunding,
        on_progress: &'a (dyn Fn(u32) + Sync),
    ) -> BoxFuture<'a, Result<(), ClientError>> {
        let (context, txid) = (&self.context, funding.transaction.compute_txid());
        let build_error = |cause: &str| ClientError::Unavailable {
            elapsed: Default::default(),
            last_error: cause.to_owned(),
        };
        async move {
            if !context.base.is_synced() {
                return Err(build_error("the node is catching up with the base ledger"));
            }
            let mut broadcast = Broadcast::new(Class::Exit, funding.transaction.clone());
            if let Some(vout) = funding.anchor_vout {
                broadcast = broadcast.with_anchor(vout, context.keys.payout);
            }
            self.unsent.lock().take();
            context.broadcaster.submit(vec![broadcast]).await;
            tracing::info!(%txid, "sending base coins at the owner's request");
            on_progress(0);
            if context.broadcaster.wait_for_outcome(txid).await != Outcome::Conflicted {
                return Ok(());
            }
            Err(self.find_conflict(&funding.transaction).map_or_else(
                || build_error("the transaction that replaced the payment is not final"),
                ClientError::PaymentConflict,
            ))
        }
        .boxed()
    }
}
