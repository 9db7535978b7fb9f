//! Payments under their identifiers in the ledgers, by which `member send` names those that the node
//! has lost. The wallet engine would take such an identifier for an unused idempotency key.

use tovana_chain::{ToBitcoin as _, ToProtocol as _};
use tovana_client::Client;
use tovana_keys::format_base_address;
use tovana_protocol::base::Txid;
use tovana_protocol::{Operation, OperationId};

use super::{PaymentReport, PaymentState};
use crate::Context;

/// Returns this member's payment whose txid or operation identifier is `id`.
pub(super) async fn find_payment(
    context: &Context,
    client: &Client,
    id: &str,
) -> anyhow::Result<Option<PaymentReport>> {
    let (Ok(txid), Ok(operation_id)) = (id.parse(), id.parse()) else { return Ok(None) };
    match find_base_payment(context, client, txid).await? {
        Some(report) => Ok(Some(report)),
        None => find_transfer(context, client, operation_id).await,
    }
}

async fn find_base_payment(
    context: &Context,
    client: &Client,
    txid: Txid,
) -> anyhow::Result<Option<PaymentReport>> {
    let base = client.get_base_client();
    let Some(transaction) = base.get_transaction(txid.to_bitcoin()).await? else { return Ok(None) };
    let change_script = context.keys.payout.build_script();
    let has_change = transaction.output.iter().skip(1).any(|it| it.script_pubkey == change_script);
    let Some(payment) = transaction.output.first().filter(|_| has_change) else { return Ok(None) };
    let (payment, tip) = (payment.to_protocol(), client.get_base_tip().await?);
    let confirmations = context.genesis.parameters.confirmations;
    let is_final = (base.get_confirmation_height(txid.to_bitcoin()).await?)
        .is_some_and(|height| height.add_blocks(confirmations) <= tip.next());
    anyhow::ensure!(is_final, "base payment {txid} is not final yet, and cannot be cancelled");
    Ok(Some(PaymentReport {
        id: txid.to_string(),
        state: PaymentState::Paid,
        reason: None,
        payee: payment.get_key().map(format_base_address),
        amount: payment.amount,
        receipt: None,
        txid: Some(txid),
        is_repeat: true,
    }))
}

async fn find_transfer(
    context: &Context,
    client: &Client,
    id: OperationId,
) -> anyhow::Result<Option<PaymentReport>> {
    let Some(receipt) = client.get_receipt(id).await? else { return Ok(None) };
    let transfer = match &receipt.operation {
        Operation::Signed(signed) if signed.sender == context.keys.get_address() => {
            signed.action.get_transfer()
        }
        _ => None,
    };
    Ok(transfer.map(|(recipient, amount)| PaymentReport {
        id: id.to_string(),
        state: PaymentState::Paid,
        reason: None,
        payee: Some(recipient.to_string()),
        amount,
        receipt: Some(Box::new(receipt)),
        txid: None,
        is_repeat: true,
    }))
}
