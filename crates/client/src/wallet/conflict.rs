//! Restores the parents of an unconfirmed transaction, and detects that it has lost an input.

use std::collections::HashSet;

use bitcoin::Transaction;
use tovana_keys::{ToBitcoin as _, ToProtocol as _};
use tovana_protocol::BaseHeight;
use tovana_protocol::base::{OutPoint, Txid};

use crate::base_ledger::count_confirmations;
use crate::{Client, ClientError};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Conflict {
    #[error("input {input} is spent by final transaction {txid}")]
    SpentInput { input: OutPoint, txid: Txid },
    #[error("it spends transaction {txid}, which was replaced or dropped")]
    MissingParent { txid: Txid },
}

/// A transaction and its ancestors that are not final, parents first.
pub(super) struct Package(Vec<(Transaction, ConflictDetector)>);

#[derive(Default)]
struct ConflictDetector {
    /// Since when the base ledger has not known one of the transaction's parents.
    orphan_height: Option<BaseHeight>,
}

impl Package {
    pub fn new(transaction: &Transaction, ancestors: &[Transaction]) -> Self {
        let transactions = ancestors.iter().rev().chain([transaction]).cloned();
        Self(transactions.map(|it| (it, ConflictDetector::default())).collect())
    }

    /// Broadcasts the ancestors. Fails if an input of the package is finally spent. A parent that is
    /// merely unknown proves nothing, because anyone who has seen it can broadcast it again.
    pub async fn restore_ancestors(
        &mut self,
        client: &Client,
        tip: BaseHeight,
    ) -> Result<(), ClientError> {
        let txids: HashSet<_> = self.0.iter().map(|(it, _)| it.compute_txid()).collect();
        let (ancestor_count, mut result) = (self.0.len() - 1, Ok(()));
        for (index, (transaction, conflicts)) in self.0.iter_mut().enumerate() {
            if index < ancestor_count && client.broadcast_transaction(transaction).await.is_ok() {
                continue;
            }
            match conflicts.find_conflict(client, transaction, tip).await? {
                Some(Conflict::MissingParent { txid }) if !txids.contains(&txid.to_bitcoin()) => {
                    result = Err(ClientError::MissingParent { txid });
                }
                Some(Conflict::MissingParent { .. }) | None => {}
                Some(conflict) => return Err(ClientError::PaymentConflict(conflict)),
            }
        }
        result
    }
}

impl ConflictDetector {
    /// Finds an input that is spent by a final transaction, or has been missing for as long.
    async fn find_conflict(
        &mut self,
        client: &Client,
        transaction: &Transaction,
        tip: BaseHeight,
    ) -> Result<Option<Conflict>, ClientError> {
        let (base, final_count) = (client.get_base_client(), client.get_parameters().confirmations);
        let is_final = |height| count_confirmations(height, tip) >= final_count;
        let inputs: Vec<_> = transaction.input.iter().map(|input| input.previous_output).collect();
        let own_txid = transaction.compute_txid();
        for &input in &inputs {
            if let Some(spend) = base.get_spend(input).await?
                && spend.txid != own_txid
                && spend.height.is_some_and(is_final)
            {
                let (input, txid) = (input.to_protocol(), spend.txid.to_protocol());
                return Ok(Some(Conflict::SpentInput { input, txid }));
            }
        }
        let parents: Vec<_> = inputs.iter().map(|input| input.txid).collect();
        if let Some(txid) = base.list_unknown(&parents).await?.first() {
            let conflict = Conflict::MissingParent { txid: txid.to_protocol() };
            return Ok(is_final(*self.orphan_height.get_or_insert(tip)).then_some(conflict));
        }
        self.orphan_height = None;
        Ok(None)
    }
}
