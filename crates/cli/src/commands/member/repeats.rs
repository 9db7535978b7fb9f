//! Finds an equal payment that the node has lost with its data. No record then says whether a
//! command has reported it, so the owner must.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context as _, bail};
use bitcoin::Txid;
use tovana_base_client::ScriptHistory;
use tovana_client::Client;
use tovana_keys::key_path::build_script;
use tovana_keys::{ToBitcoin as _, ToProtocol as _};
use tovana_node::NodeAdminClient;
use tovana_node::treasury::PaymentRequest;
use tovana_protocol::base::{OutputKey, TxOut};
use tovana_protocol::{Address, Amount};

const SEARCH_DAYS: u32 = 62;
const BLOCKS_PER_DAY: u32 = 1_440;
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// `previous_id` is an equal payment that the owner knows of.
pub async fn check_lost_payments(
    admin: &NodeAdminClient,
    request: PaymentRequest,
    previous_id: Option<&str>,
) -> anyhow::Result<()> {
    // The search trusts only the ledgers, and a base payment needs no quorum.
    let admin = &admin.accept_stale();
    let client = Client::new(admin.get_network().await?)?;
    let id = find_lost_payment(admin, &client, request, previous_id).await;
    if let Some(id) = id.context("nothing was sent: cannot read the node's earlier payments")? {
        bail!(
            "nothing was sent: this member has made the equal payment {id}, of which the node has \
             no record, so this command may be its repeat. To make another, pass --after {id}"
        );
    }
    Ok(())
}

/// Returns the identifier of the newest equal payment, if neither the node nor its owner knows it.
async fn find_lost_payment(
    admin: &NodeAdminClient,
    client: &Client,
    request: PaymentRequest,
    previous_id: Option<&str>,
) -> anyhow::Result<Option<String>> {
    let is_lost = async |id: String| {
        anyhow::Ok(
            previous_id != Some(&id) && !admin.list_known_payments().await?.ids.contains(&id),
        )
    };
    match request {
        PaymentRequest::Side { recipient, amount: Some(amount) } => {
            let sender = admin.get_membership().await?.address;
            if let Some(id) = find_transfer(client, sender, recipient, amount).await?
                && is_lost(id.clone()).await?
            {
                return Ok(Some(id));
            }
        }
        PaymentRequest::Base { destination, amount: Some(amount) } => {
            let change_key = admin.list_known_payments().await?.payout_key;
            while let Some(txid) =
                find_base_payment(client, change_key, destination, amount).await?
                && is_lost(txid.to_protocol().to_string()).await?
            {
                if wait_for_finality(client, txid).await? {
                    return Ok(Some(txid.to_protocol().to_string()));
                }
            }
        }
        // A repeat sends only what has become spare since.
        PaymentRequest::Side { amount: None, .. } | PaymentRequest::Base { amount: None, .. } => {}
    }
    Ok(None)
}

/// Returns whether `txid` became final. A node that has lost it may spend its coins again. A replaced
/// transaction can still confirm, so it must stay unknown for `confirmations` blocks.
async fn wait_for_finality(client: &Client, txid: Txid) -> anyhow::Result<bool> {
    let base = client.get_base_client();
    let confirmations = client.get_network().genesis.parameters.confirmations;
    let mut drop_height = None;
    loop {
        let tip = client.get_base_tip().await?;
        let height = base.get_confirmation_height(txid).await?;
        if height.is_some_and(|height| height.add_blocks(confirmations) <= tip.next()) {
            return Ok(true);
        }
        if base.list_unknown(&[txid]).await?.is_empty() {
            drop_height = None;
        } else if tip.count_blocks_since(*drop_height.get_or_insert(tip)) > confirmations {
            return Ok(false);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the identifier of the newest such transfer.
async fn find_transfer(
    client: &Client,
    sender: Address,
    recipient: Address,
    amount: Amount,
) -> anyhow::Result<Option<String>> {
    let start = UNIX_EPOCH.elapsed()?.saturating_sub(Duration::from_hours(24) * SEARCH_DAYS);
    // Without a proof, the nonce could be that of the restored node's own old head.
    let mut end = client.get_account(sender).await?.nonce;
    while end > 0 {
        end -= 1;
        for sent in client.list_sent_actions(sender, end).await? {
            end = sent.action.nonce;
            if Duration::from_millis(sent.timestamp_ms) < start {
                return Ok(None);
            }
            if sent.action.action.get_transfer() == Some((recipient, amount)) {
                return Ok(Some(sent.id.to_string()));
            }
        }
    }
    Ok(None)
}

/// Returns the txid of the newest such payment.
async fn find_base_payment(
    client: &Client,
    change_key: OutputKey,
    destination: OutputKey,
    amount: Amount,
) -> anyhow::Result<Option<Txid>> {
    let (base, payment) =
        (client.get_base_client(), TxOut::to_key(destination, amount).to_bitcoin());
    let change_script = build_script(change_key);
    let is_match = |outputs: &[bitcoin::TxOut]| match outputs {
        [first, change @ ..] if *first == payment && !change.is_empty() => {
            change.iter().all(|output| output.script_pubkey == change_script)
        }
        _ => false,
    };
    // In this order, a payment that confirms in between is not missed.
    for txid in base.search_mempool(&destination.0).await? {
        if base.get_transaction(txid).await?.is_some_and(|found| is_match(&found.output)) {
            return Ok(Some(txid));
        }
    }
    let tip = client.get_base_tip().await?;
    let mut history = ScriptHistory::new(&payment.script_pubkey, None);
    while let Some(entry) = history.read_entry(base).await?
        && tip.count_blocks_since(entry.height) <= SEARCH_DAYS * BLOCKS_PER_DAY
    {
        if is_match(&entry.outputs) {
            return Ok(Some(entry.txid));
        }
    }
    Ok(None)
}
