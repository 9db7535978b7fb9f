//! Detects that an unconfirmed transaction has lost one of its inputs.

use bitcoin::Transaction;
use tovana_keys::ToProtocol as _;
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

#[derive(Default)]
pub(super) struct ConflictDetector {
    /// Since when the base ledger has not known one of the transaction's parents.
    orphan_height: Option<BaseHeight>,
}

impl ConflictDetector {
    /// Finds an input that is spent by a final transaction, or has been missing for as long.
    pub async fn find_conflict(
        &mut self,
        client: &Client,
        transaction: &Transaction,
        tip: BaseHeight,
    ) -> Result<Option<Conflict>, ClientError> {
        let (base, final_count) = (client.get_base_client(), client.get_parameters().confirmations);
        let is_final = |height| count_confirmations(height, tip) >= final_count;
        let inputs: Vec<_> = transaction.input.iter().map(|input| input.previous_output).collect();
        let parents: Vec<_> = inputs.iter().map(|input| input.txid).collect();
        if let Some(txid) = base.list_unknown(&parents).await?.first() {
            let conflict = Conflict::MissingParent { txid: txid.to_protocol() };
            return Ok(is_final(*self.orphan_height.get_or_insert(tip)).then_some(conflict));
        }
        self.orphan_height = None;
        let own_txid = transaction.compute_txid();
        for input in inputs {
            if let Some(spend) = base.get_spend(input).await?
                && spend.txid != own_txid
                && spend.height.is_some_and(is_final)
            {
                let (input, txid) = (input.to_protocol(), spend.txid.to_protocol());
                return Ok(Some(Conflict::SpentInput { input, txid }));
            }
        }
        Ok(None)
    }
}
