//! Gets a deposit confirmed while its vault is safe to fund, and cancels it once it is not.

use bitcoin::{OutPoint, Transaction};
use tovana_base_client::{Coin, MAX_INPUT_COUNT};
use tovana_keys::{BaseKey, ToBitcoin as _, ToProtocol as _};
use tovana_protocol::{Amount, BaseHeight};

use super::Wallet;
use super::coins::{OwnedCoin, select_coins, sum_coins};
use super::conflict::Package;
use super::deposit::{DepositProgress, PendingDeposit};
use crate::ClientError;

const ATTEMPT_BLOCKS: u32 = 2;

pub(super) struct Funding<'a> {
    wallet: &'a Wallet,
    deposit: &'a PendingDeposit,
    key: BaseKey,
    pub transaction: Transaction,
    has_attempted: bool,
    next_attempt_height: BaseHeight,
    package: Package,
}

impl<'a> Funding<'a> {
    pub fn new(wallet: &'a Wallet, deposit: &'a PendingDeposit) -> Result<Self, ClientError> {
        let is_owner = |key: &BaseKey| key.get_output_key() == deposit.terms.change_key;
        let key = wallet.list_base_keys().into_iter().find(is_owner).unwrap_or(wallet.base_key);
        let transaction = wallet.sign_deposit(deposit, &key)?;
        Ok(Self {
            package: Package::new(&transaction, &deposit.ancestors),
            transaction,
            wallet,
            deposit,
            key,
            has_attempted: false,
            next_attempt_height: BaseHeight(0),
        })
    }

    /// Call it on every poll while the deposit is unconfirmed.
    pub async fn advance(
        &mut self,
        tip: BaseHeight,
    ) -> Result<Option<DepositProgress>, ClientError> {
        if tip < self.next_attempt_height {
            return Ok(None);
        }
        let progress = self.run_attempt(tip).await?;
        self.has_attempted = true;
        self.next_attempt_height = tip.add_blocks(ATTEMPT_BLOCKS);
        Ok(progress)
    }

    async fn run_attempt(
        &mut self,
        tip: BaseHeight,
    ) -> Result<Option<DepositProgress>, ClientError> {
        let (client, txid) = (&self.wallet.client, self.transaction.compute_txid());
        match client.check_vault(&self.deposit.response.certificates[0]).await {
            // Anyone who has seen the signed transaction can still confirm it.
            Err(ClientError::UnsafeVault(reason)) if self.is_published().await? => {
                self.check_inputs(tip).await?;
                self.broadcast_cancellation().await?;
                return Ok(Some(DepositProgress::Cancelling { reason: reason.to_string() }));
            }
            result => result?,
        }
        if let Err(error) = client.broadcast_transaction(&self.transaction).await {
            tracing::debug!(%error, "the base ledger did not accept the deposit");
            self.check_inputs(tip).await?;
            client.broadcast_transaction(&self.transaction).await.ok();
        }
        match self.has_attempted {
            false => Ok(Some(DepositProgress::Broadcast { txid: txid.to_protocol() })),
            true => self.raise_fee().await,
        }
    }

    async fn is_published(&self) -> Result<bool, ClientError> {
        let (base, txid) = (self.wallet.client.get_base_client(), self.transaction.compute_txid());
        Ok(self.has_attempted
            || !self.deposit.is_new
            || base.get_transaction(txid).await?.is_some())
    }

    async fn check_inputs(&mut self, tip: BaseHeight) -> Result<(), ClientError> {
        match self.package.restore_ancestors(&self.wallet.client, tip).await {
            Err(ClientError::PaymentConflict(conflict)) => {
                Err(ClientError::DepositConflict(conflict))
            }
            result => result,
        }
    }

    /// Spends the inputs back to the wallet, at a rate above that of the deposit and its child.
    async fn broadcast_cancellation(&self) -> Result<(), ClientError> {
        let (client, deposit) = (&self.wallet.client, self.deposit);
        let inputs = deposit.terms.inputs.iter().zip(&deposit.input_amounts);
        let inputs: Vec<_> =
            inputs.map(|(input, amount)| self.build_coin(input.to_bitcoin(), *amount)).collect();
        let (_, child_fee, _) = self.read_child().await?;
        let own_rate = deposit.get_fee().max(Amount(deposit.get_fee().0.midpoint(child_fee.0)));
        let market_rate = client.quote_base_fee().await?.min(deposit.get_max_fee());
        let fee = own_rate.saturating_add(Amount(1)).max(market_rate).min(sum_coins(&inputs));
        let cancellation = self.wallet.sign_spend(&inputs, Vec::new(), fee);
        if let Err(error) = client.broadcast_transaction(&cancellation).await {
            tracing::debug!(%error, "the base ledger did not accept the cancellation");
        }
        Ok(())
    }

    /// Raises the fee through a child, because another txid would have no presigned graph.
    async fn raise_fee(&self) -> Result<Option<DepositProgress>, ClientError> {
        let (client, max_fee) = (&self.wallet.client, self.deposit.get_max_fee());
        let rate = client.quote_base_fee().await?;
        let required_fee = rate.saturating_add(rate);
        if required_fee <= self.deposit.get_fee() {
            return Ok(None);
        }
        let (mut inputs, previous_fee, earlier_fee) = self.read_child().await?;
        let mut coins = self.wallet.list_unreserved_coins().await?;
        coins.retain(|owned| {
            let is_input = self.deposit.terms.inputs.contains(&owned.coin.outpoint.to_protocol());
            owned.coin.height.is_some() && !is_input
        });
        let affordable_fee = sum_coins(&inputs).saturating_add(sum_coins(&coins));
        let allowed_fee = max_fee
            .saturating_sub(self.deposit.get_fee().saturating_add(earlier_fee))
            .min(affordable_fee);
        let fee = required_fee.min(allowed_fee);
        if fee <= previous_fee {
            let is_limited = previous_fee < required_fee;
            return Ok(is_limited.then_some(DepositProgress::FeeLimited { max_fee }));
        }
        if fee > sum_coins(&inputs) {
            let deficit = fee.saturating_sub(sum_coins(&inputs));
            let Ok(added) = select_coins(coins, deficit, MAX_INPUT_COUNT - inputs.len()) else {
                return Ok(Some(DepositProgress::FeeLimited { max_fee }));
            };
            inputs.extend(added);
        }
        let package = [self.transaction.clone(), self.wallet.sign_spend(&inputs, Vec::new(), fee)];
        let is_accepted = client.get_base_client().broadcast_package(&package).await.is_ok();
        Ok(is_accepted.then_some(DepositProgress::FeeBumped { fee }))
    }

    /// Returns the inputs and the fee of the current child, or else the change and no fee. The last
    /// value is the fee of earlier children, which a payment has made irreplaceable.
    async fn read_child(&self) -> Result<(Vec<OwnedCoin>, Amount, Amount), ClientError> {
        let base = self.wallet.client.get_base_client();
        let vout = self.deposit.response.certificates.len() as u32;
        let outpoint = OutPoint { txid: self.transaction.compute_txid(), vout };
        let mut change = self.build_coin(outpoint, self.deposit.terms.change_amount);
        let (reserved, mut earlier_fee) = (self.wallet.list_reserved_coins().await?, Amount::ZERO);
        loop {
            let Some(spend) = base.get_spend(change.coin.outpoint).await? else { break };
            let Some(child) = base.get_transaction(spend.txid).await? else { break };
            if let [output] = child.output.as_slice()
                && let Some(OwnedCoin { coin, .. }) = self.wallet.find_owned_output(&child, 0)
            {
                let inputs = self.list_owned_inputs(&child).await?;
                let fee = sum_coins(&inputs).saturating_sub(output.value.to_protocol());
                if !reserved.contains(&coin.outpoint)
                    && base.get_spend(coin.outpoint).await?.is_none()
                {
                    return Ok((inputs, fee, earlier_fee));
                }
                earlier_fee = earlier_fee.saturating_add(fee);
            }
            // A payment has spent the change. A conflicting fee child would evict that payment, so
            // the search continues from the payment's own change.
            let mut vouts = (0..child.output.len() as u32).rev();
            match vouts.find_map(|vout| self.wallet.find_owned_output(&child, vout)) {
                Some(next_change) => change = next_change,
                None => return Ok((Vec::new(), self.deposit.get_max_fee(), earlier_fee)),
            }
        }
        Ok(match reserved.contains(&change.coin.outpoint) {
            true => (Vec::new(), self.deposit.get_max_fee(), earlier_fee),
            false => (vec![change], Amount::ZERO, earlier_fee),
        })
    }

    async fn list_owned_inputs(&self, child: &Transaction) -> Result<Vec<OwnedCoin>, ClientError> {
        let mut inputs = Vec::new();
        for OutPoint { txid, vout } in child.input.iter().map(|input| input.previous_output) {
            let parent = self.wallet.client.get_base_client().get_transaction(txid).await?;
            inputs.extend(parent.and_then(|parent| self.wallet.find_owned_output(&parent, vout)));
        }
        Ok(inputs)
    }

    fn build_coin(&self, outpoint: OutPoint, amount: Amount) -> OwnedCoin {
        let coin = Coin { outpoint, amount: amount.to_bitcoin(), height: None };
        OwnedCoin { coin, key: self.key }
    }
}
