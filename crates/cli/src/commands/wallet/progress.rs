//! The engine's events, as lines on standard error.

use std::sync::OnceLock;

use serde_json::json;
use tovana_client::{DepositProgress, WithdrawalProgress};
use tovana_protocol::Parameters;
use tovana_wallet::{Event, Record};

use super::console::Console;
use super::session::Session;

pub struct ProgressPrinter<'a> {
    console: &'a Console,
    parameters: Parameters,
    row_count: usize,
    stored_id: OnceLock<String>,
}

impl<'a> ProgressPrinter<'a> {
    pub fn new(session: &'a Session, record: &Record) -> anyhow::Result<Self> {
        Self::from_row_count(session, record.rows.len())
    }

    pub fn from_row_count(session: &'a Session, row_count: usize) -> anyhow::Result<Self> {
        let parameters = session.get_client()?.get_parameters().clone();
        Ok(Self { console: &session.console, parameters, row_count, stored_id: OnceLock::new() })
    }

    /// Returns the identifier of the payment that this command has begun to store, if it has.
    pub fn get_stored_id(&self) -> Option<String> {
        self.stored_id.get().cloned()
    }

    pub fn print_event(&self, event: Event) {
        let (mut value, required_count) = (json!(event), self.parameters.confirmations);
        let text = match event {
            Event::Storing { id } => return drop(self.stored_id.set(id)),
            Event::Stored { id } => {
                value = json!({ "event": "stored", "payment_id": id });
                format!("Payment       {id}")
            }
            Event::Waiting => {
                value["event"] = "waiting_for_lock".into();
                "Waiting for another command that uses this wallet.".to_owned()
            }
            Event::Progress { paid_count, row_count } if paid_count == row_count => return,
            Event::Progress { paid_count, row_count } => {
                value["event"] = "paying".into();
                format!("Paid {paid_count} of {row_count} rows")
            }
            Event::RequestingConnector => {
                "Waiting up to 6 base blocks for the withdrawal connector to be final.".to_owned()
            }
            Event::Signed { .. } => {
                "Signed. If interrupted, run `tovana wallet resume`.".to_owned()
            }
            Event::Withdrawal { index, nonce, progress } => {
                value = json!(progress);
                (value["index"], value["nonce"]) = (index.into(), nonce.into());
                let prefix = (self.row_count > 1).then(|| format!("Row {}: ", index + 1));
                prefix.unwrap_or_default() + &self.describe_withdrawal(&progress)
            }
            Event::Certifying => {
                "Waiting for a quorum of operators and every cosigning watcher to sign the vault."
                    .to_owned()
            }
            Event::Registered { signer_count } => format!(
                "Certified by {signer_count} signers, and registered. If interrupted, run `tovana \
                 wallet resume`."
            ),
            Event::Deposit { progress } => {
                value = json!(progress);
                let Some(text) = self.describe_deposit(&progress) else { return };
                text
            }
            Event::Confirmed { txid, confirmation_count } => {
                format!(
                    "Transaction {txid} has {confirmation_count} of {required_count} confirmations"
                )
            }
        };
        self.console.print_progress(&value, text);
    }

    fn describe_withdrawal(&self, progress: &WithdrawalProgress) -> String {
        match progress {
            WithdrawalProgress::Acknowledged { receipt } => {
                format!(
                    "Debited on the side ledger by operation {}",
                    receipt.operation.compute_id()
                )
            }
            WithdrawalProgress::Escalating { tip } => {
                format!("Forcing the exit at base height {tip}")
            }
            WithdrawalProgress::Posted { txid } => format!(
                "The exit is final in base transaction {txid}. With no operator left, payment takes \
                 about {} blocks.",
                self.parameters.inclusion_timeout
            ),
            WithdrawalProgress::Paid { confirmation_count: 0, .. } => {
                "A payment is in the base ledger's mempool".to_owned()
            }
            WithdrawalProgress::Paid { confirmation_count, .. } => {
                format!("Confirmation {confirmation_count} of {}", self.parameters.confirmations)
            }
        }
    }

    fn describe_deposit(&self, progress: &DepositProgress) -> Option<String> {
        Some(match progress {
            DepositProgress::Broadcast { txid } => format!("Broadcast transaction {txid}"),
            DepositProgress::FeeLimited { max_fee } => format!(
                "Waiting for base fees to fall: they exceed the limit of {max_fee}, or the wallet's \
                 coins. `tovana wallet resume --max-fee FEE` sets another limit."
            ),
            DepositProgress::Cancelling { reason } => {
                format!("Cancelling the deposit on the base ledger: {reason}")
            }
            DepositProgress::FeeBumped { fee } => format!("Added a fee of {fee}"),
            DepositProgress::Confirmed { confirmation_count } => {
                format!("Confirmation {confirmation_count} of {}", self.parameters.confirmations)
            }
            DepositProgress::Credited { .. } => return None,
        })
    }
}
