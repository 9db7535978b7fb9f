//! Deletes the graph of a batch once the base chain shows that none of its vaults can hold money.
//!
//! A timeout or a ledger's word would not do: a certified deposit can confirm at any time, with no
//! registration, and its Rejects are then all that protects it.

use tovana_dispute::{ChainError, FinalizedChain};
use tovana_ledger::{Queries, VaultStatus};
use tovana_protocol::base::{OutPoint, Transaction};
use tovana_protocol::{BaseHeight, DepositPurpose, Vault, VaultIndex};
use tovana_transport::run_blocking;

use super::build_config;
use crate::Guard;
use crate::dispute::ChainView;

pub(super) async fn prune_graphs(guard: Guard) -> anyhow::Result<()> {
    loop {
        guard.wait_for_pruning_interval().await;
        run_blocking(&guard, remove_finished_graphs).await?;
    }
}

impl Guard {
    /// Each pass reads every live vault, so passes are `availability_window` blocks apart.
    pub(crate) async fn wait_for_pruning_interval(&self) {
        let interval_blocks = self.genesis.parameters.availability_window;
        let next_height = self.settlement.get_view().height.add_blocks(interval_blocks);
        self.settlement.wait_for_height(next_height.max(self.base.get_finalized_height())).await;
    }
}

fn remove_finished_graphs(guard: &Guard) -> anyhow::Result<()> {
    // A sweep that is being signed may depend on a deposit that has just been conflicted.
    if guard.is_paused_by_upgrade() {
        return Ok(());
    }
    let (view, chain, config) =
        (guard.settlement.get_view(), ChainView::new(guard), build_config(guard));
    for indexes in guard.graphs.list_batches(VaultIndex(0)) {
        let index = VaultIndex(indexes.start);
        if indexes.into_iter().any(|index| is_live(&view.ledger, VaultIndex(index))) {
            continue;
        }
        let Some(graph) = guard.graphs.get_graph(index)? else { continue };
        let Ok(deposits) = graph.proposal.build_deposits(&config) else { continue };
        if is_batch_finished(&view.ledger, &chain, graph.proposal.base_height, &deposits)? {
            guard.graphs.remove_graph(index)?;
        }
    }
    Ok(())
}

fn is_live(ledger: &impl Queries, index: VaultIndex) -> bool {
    ledger.get_vault(index).is_some_and(|record| {
        use VaultStatus::{Assigned, Free, Registered};
        matches!(record.status, Registered | Free | Assigned { .. })
    })
}

/// Whether each vault of a batch is spent, or can never be funded.
///
/// That must have held for `certificate_lifetime` in the settled `ledger`. Until then, anyone can
/// register a conflicted vault, whose cancellation needs the graph.
fn is_batch_finished(
    ledger: &impl Queries,
    chain: &impl FinalizedChain,
    certificate_height: BaseHeight,
    deposits: &[(Transaction, Vec<Vault>)],
) -> Result<bool, ChainError> {
    let lifetime = ledger.get_config().parameters.certificate_lifetime;
    let is_old =
        |height: BaseHeight| ledger.get_imported_height().count_blocks_since(height) > lifetime;
    let find_old_spender = |outpoint: OutPoint| {
        Ok::<_, ChainError>(chain.find_spender(outpoint)?.filter(|spend| is_old(spend.height)))
    };
    for (deposit, vaults) in deposits {
        let (txid, mut is_conflicted) = (deposit.compute_txid(), false);
        for input in &deposit.inputs {
            is_conflicted |=
                find_old_spender(input.previous_output)?.is_some_and(|it| it.txid != txid);
        }
        for vault in vaults {
            // Each later upgrade needs the conflict of a sweep, or of a deposit that one spends.
            let may_be_in_sweep = vault.purpose == DepositPurpose::Sweep
                || vault.index < ledger.get_first_vault_index();
            let is_finished = match is_conflicted {
                true => is_old(certificate_height) && !may_be_in_sweep,
                false => find_old_spender(vault.outpoint)?.is_some(),
            };
            if !is_finished || is_live(ledger, vault.index) {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use tovana_dispute::Inclusion;
    use tovana_ledger::testkit::{Actor, TestNetwork};
    use tovana_protocol::base::Txid;
    use tovana_protocol::{Amount, Era};

    use super::*;

    #[derive(Default)]
    struct Spends(BTreeMap<OutPoint, Inclusion>);

    impl FinalizedChain for Spends {
        fn find_spender(&self, outpoint: OutPoint) -> Result<Option<Inclusion>, ChainError> {
            Ok(self.0.get(&outpoint).copied())
        }

        fn get_transaction(&self, txid: Txid) -> Result<bitcoin::Transaction, ChainError> {
            Err(ChainError::new(format!("no transaction {txid}")))
        }
    }

    #[test]
    fn graph_is_kept_until_each_vault_is_long_spent_or_conflicted() {
        let mut network = TestNetwork::start(Era::NEWEST);
        let (owner, start) = (Actor::User(0).get_address(), network.get_height());
        let [first, second, registered] = [(); 3].map(|()| {
            let (vault, deposit) =
                network.build_deposit(owner, Amount(20_000), DepositPurpose::Balance);
            (deposit, vec![vault])
        });
        let signers = network.list_seated_actors();
        network
            .execute_operation(&network.certify_vault(&registered.1[0], &signers, start))
            .unwrap();
        network.mine_blocks(network.config.parameters.certificate_lifetime + 2);
        let (recent, other_txid) = (network.get_height(), Txid([9; 32]));

        type Deposit = (Transaction, Vec<Vault>);
        let get_input = |deposit: &Deposit| deposit.0.inputs[0].previous_output;
        let fund =
            |it: &Deposit| (get_input(it), Inclusion { txid: it.0.compute_txid(), height: start });
        let conflict =
            |it: &Deposit, height| (get_input(it), Inclusion { txid: other_txid, height });
        let spend =
            |it: &Deposit, height| (it.1[0].outpoint, Inclusion { txid: other_txid, height });
        let is_finished = |deposits: &[&Deposit], height, spends: &[(OutPoint, Inclusion)]| {
            let deposits = Vec::from_iter(deposits.iter().copied().cloned());
            let chain = Spends(spends.iter().copied().collect());
            is_batch_finished(&network.state, &chain, height, &deposits).unwrap()
        };
        assert!(!is_finished(&[&first], start, &[]), "an expired deposit can still be funded");
        assert!(!is_finished(&[&first], start, &[fund(&first)]), "it is funded, and unregistered");
        assert!(!is_finished(&[&first], start, &[fund(&first), spend(&first, recent)]));
        assert!(is_finished(&[&first], start, &[fund(&first), spend(&first, start)]));
        assert!(!is_finished(&[&first], start, &[conflict(&first, recent)]));
        assert!(
            !is_finished(&[&first], recent, &[conflict(&first, start)]),
            "it can be registered"
        );
        assert!(is_finished(&[&first], start, &[conflict(&first, start)]));
        assert!(!is_finished(&[&first, &second], start, &[conflict(&first, start), fund(&second)]));
        assert!(!is_finished(&[&registered], start, &[conflict(&registered, start)]), "to cancel");
    }
}
