//! A wallet outside the recorded accounts, which funds nodes and then stays offline.

use anyhow::ensure;
use tovana_chain::{Keys, ToBitcoin};
use tovana_client::{Client, Wallet};
use tovana_protocol::base::TxOut;
use tovana_protocol::{Action, Amount};

use super::seats::get_successor;
use crate::devnet::NodeId;
use crate::scenarios::Run;

const FEE_RESERVE: u64 = 1_000_000;

pub(super) struct Sponsor(Wallet);

impl Sponsor {
    /// Gives each spare operator its stake, and keeps one more stake for other payments.
    pub async fn fund_newcomers(run: &Run) -> anyhow::Result<Self> {
        let keys = Keys::from_seed(run.devnet.config.get_accounts().derive_seed("sponsor", 0));
        let (stake, seat_count) = (run.get_parameters().operator_stake, run.options.operator_count);
        let amount = Amount(stake.0 * (seat_count as u64 + 1));
        let coin = TxOut::to_key(keys.payout.get_output_key(), Amount(amount.0 + FEE_RESERVE));
        run.devnet.base_admin.request_coins(vec![coin.to_bitcoin()]).await?;
        let mut sponsor = Self(Wallet::new(run.client.clone(), keys));
        sponsor.0.deposit(amount, |_| {}).await?;
        for seat in 0..seat_count {
            sponsor.pay_node(run, get_successor(run, seat), stake).await?;
        }
        Ok(sponsor)
    }

    pub async fn pay_node(
        &mut self,
        run: &Run,
        node: NodeId,
        amount: Amount,
    ) -> anyhow::Result<()> {
        self.0.transfer(run.devnet.get_address(node), amount).await?;
        Ok(())
    }

    /// Makes a transfer through a client that knows only the genesis network file, and verifies
    /// the receipt again offline. Returns the number of committee changes that it had to follow.
    pub async fn verify_receipt_from_genesis(mut self, run: &Run) -> anyhow::Result<usize> {
        let (client, genesis) =
            (Client::new(run.devnet.network.clone())?, &run.devnet.network.genesis);
        let transfer = Action::Transfer { recipient: self.0.get_address(), amount: Amount(1) };
        let nonce = self.0.get_next_nonce().await?;
        let receipt = client.submit(&self.0.sign_action(nonce, transfer).into()).await?;

        let (_, committee) =
            client.get_verifier().get_committee(receipt.certified_header.header.height);
        let remaining = genesis
            .members
            .iter()
            .filter(|member| committee.get_operators().contains(&member.address));
        let remaining_count = remaining.count();
        ensure!(remaining_count == 0, "{remaining_count} genesis operators still have a seat");
        let receipt = client.get_verifier().export_receipt(receipt);
        receipt.verify(genesis)?;
        Ok(receipt.committee_changes.len())
    }
}
