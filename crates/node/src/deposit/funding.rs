//! A deposit from the node's own base coins: its stake, or the rollover of a vault.

use anyhow::Context as _;
use futures::future::try_join_all;
use tovana_bridge::{DepositTerms, round_up_last_vault};
use tovana_broadcaster::{Broadcast, Class, Post};
use tovana_chain::{FundedTransaction, ToBitcoin, ToProtocol};
use tovana_ledger::Rules;
use tovana_protocol::base::{Tag, TxOut};
use tovana_protocol::{Amount, DepositPurpose, Operation, encode};

use crate::{Context, NodeKind};

/// Certifies and registers vaults for `amount` with this node as recipient, and returns once the
/// broadcaster has the deposit on disk. After an error, no coin has moved.
pub async fn deposit_funds(
    context: &Context,
    amount: Amount,
    purpose: DepositPurpose,
) -> anyhow::Result<bitcoin::Txid> {
    let (key, parameters) = (context.keys.payout, &context.genesis.parameters);
    // Any excess goes to the node's own balance.
    let amount = round_up_last_vault(amount, parameters, context.genesis.get_min_vault_amount());
    // The vault key is not known yet, so this transaction only selects and reserves the coins.
    let placeholder = TxOut::to_key(context.keys.payout.get_output_key(), amount);
    let funded = context.broadcaster.fund(vec![placeholder.to_bitcoin()]).await?;
    let mut coins = ReservedCoins { context, funded: &funded, is_spent: false };
    let inputs = funded.transaction.input.iter().map(|input| input.previous_output.to_protocol());
    let terms = DepositTerms {
        inputs: inputs.collect(),
        amount,
        recipient: context.keys.get_address(),
        purpose,
        change_key: key.get_output_key(),
        change_amount: funded.transaction.output[funded.change_vout as usize].value.to_protocol(),
    };
    let vault_count = terms.count_vaults(parameters)?;
    let response = context.deposits.queue.push_own_deposit(terms.clone(), vault_count);
    let response = response.await.context("the coordinator restarted")?;
    let mut deposit = response.verify(&context.network_id, parameters, &terms)?;
    let certificates = response.certificates.iter().cloned().map(Box::new);
    register_vaults(context, certificates.map(Operation::RegisterVault).collect(), purpose).await?;

    response.sign_inputs(&mut deposit, &funded.spent, &key);
    let txid = deposit.compute_txid();
    context
        .broadcaster
        .submit(vec![Broadcast::new(Class::Routine, deposit).with_anchor(vault_count, key)])
        .await;
    coins.is_spent = true;
    Ok(txid)
}

async fn register_vaults(
    context: &Context,
    registrations: Vec<Operation>,
    purpose: DepositPurpose,
) -> anyhow::Result<()> {
    let executions =
        registrations.iter().cloned().map(|operation| context.replica.execute(operation));
    try_join_all(executions).await.context("the ledger did not register the vault")?;
    // The receipts may be from a fork that never settles, and a watcher trusts no quorum. With
    // permits, its guard registers every funded vault.
    let rules = Rules::from_genesis(&context.genesis);
    if context.kind == NodeKind::Watcher
        && purpose == DepositPurpose::Balance
        && !rules.requires_permits()
    {
        for run in rules.split_into_posts(&registrations) {
            let tag = Tag::Operations(run.iter().map(encode).collect());
            context
                .broadcaster
                .post(Post::from_tag(Class::Routine, &tag))
                .wait_for_finality()
                .await?;
        }
    }
    Ok(())
}

/// Releases the coins after an error, and also if the caller drops the future.
struct ReservedCoins<'a> {
    context: &'a Context,
    funded: &'a FundedTransaction,
    is_spent: bool,
}

impl Drop for ReservedCoins<'_> {
    fn drop(&mut self) {
        if !self.is_spent {
            self.context.broadcaster.release(&self.funded.transaction);
        }
    }
}
