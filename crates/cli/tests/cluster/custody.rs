//! Receipts under load, while the watcher fails or every other node does.

use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use futures::future::try_join_all;
use tokio::time::sleep;
use tovana_client::Client;
use tovana_client::api::{ReceiptResponse, ReceiptWithCustody, SettlementStatus, route};
use tovana_harness::devnet::Devnet;
use tovana_harness::load::{Load, LoadOptions, Workload};
use tovana_harness::scenarios::Run;
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_protocol::base::{Tag, WatcherDemand};
use tovana_protocol::{Action, Amount, Receipt, SignedAction};

use crate::quorum_loss::mine_until;
use crate::support::{Fixture, assert_passed};

const TIMEOUT: Duration = Duration::from_secs(120);
const PHASE_DURATION: Duration = Duration::from_secs(3);
const SENDER_COUNT: u64 = 16;
const MIN_RECEIPT_COUNT: usize = 200;

pub fn sign_transfer(devnet: &Devnet, sender: u64, nonce: u64) -> SignedAction {
    let accounts = devnet.config.get_accounts();
    let recipient = accounts.derive_account_key(SENDER_COUNT).get_address();
    let (network_id, key) =
        (devnet.network.genesis.compute_network_id(), accounts.derive_account_key(sender));
    SignedAction::sign(&network_id, &key, nonce, Action::Transfer { recipient, amount: Amount(1) })
}

/// The watcher stays down for the last phase, so a receipt that needed it would time out.
#[tokio::test(flavor = "multi_thread")]
async fn every_transfer_gets_a_receipt_while_the_watcher_pauses_restarts_and_dies() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = fixture.options.build_devnet_config();
    config.has_challenging_operators = false;
    let report = Run::execute(&fixture.options, config, async |run| {
        let (devnet, accounts) = (&run.devnet, run.devnet.config.get_accounts());
        let requests = Workload::new(&accounts, 200, 6 * PHASE_DURATION).generate_requests()?;
        let options = LoadOptions { transfer_timeout: TIMEOUT, ..LoadOptions::default() };
        let mut load = Load::start(&run.client, &run.history, requests, options).await?;
        let operator = devnet.list_operators()[0];
        let faults: [&(dyn Fn() -> Result<()> + Sync); 5] = [
            &|| devnet.pause_node(WATCHER),
            &|| devnet.resume_node(WATCHER),
            &|| devnet.restart_nodes(&[WATCHER, operator]),
            &|| devnet.pause_node(WATCHER),
            &|| {
                devnet.kill_nodes(&[WATCHER, operator]);
                Ok(())
            },
        ];
        for inject_fault in faults {
            sleep(PHASE_DURATION).await;
            inject_fault()?;
        }
        load.wait().await?;
        devnet.restart_nodes(&[WATCHER, operator])
    })
    .await?;
    assert_eq!(assert_passed(report).timeout_count, Some(0));
    Ok(())
}

/// Sends transfers until it is cancelled, and keeps the receipts that the watcher signed.
async fn send_transfers(
    devnet: &Devnet,
    sender: u64,
    receipts: &Mutex<Vec<Receipt>>,
) -> Result<()> {
    let (client, operators) = (Client::new(devnet.network.clone())?, devnet.list_operators());
    let node = devnet.connect_node(operators[sender as usize % operators.len()])?;
    let (request, watcher) = (client.build_custody_request().await?, devnet.get_address(WATCHER));
    for nonce in 0.. {
        let transfer = sign_transfer(devnet, sender, nonce).into();
        let response = wait_for("the transfer has a receipt", TIMEOUT, async || {
            Ok(Some(
                node.call_with_custody(&route::SUBMIT_OPERATION, &[], &transfer, &request).await?,
            ))
        });
        if let ReceiptResponse::WithCustody(ReceiptWithCustody { receipt, custody }) =
            response.await?
            && custody.logs.iter().flat_map(|log| &log.signatures).any(|it| it.0 == watcher)
        {
            receipts.lock().unwrap().push(receipt);
        }
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_watcher_alone_settles_what_it_signed_before_every_node_was_killed() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let mut config = fixture.options.build_devnet_config();
    (config.block_interval, config.has_challenging_operators) = (None, false);
    // Leaves a slow poster many blocks.
    (config.parameters.availability_window, config.parameters.max_availability_delay) = (100, 180);
    let (devnet, receipts) = (Devnet::start(config).await?, Mutex::new(Vec::new()));
    let load = try_join_all((0..SENDER_COUNT).map(|it| send_transfers(&devnet, it, &receipts)));
    let kill_all = async {
        let has_receipts = async || Ok(receipts.lock().unwrap().len() >= MIN_RECEIPT_COUNT);
        wait_until("the watcher has signed enough receipts", TIMEOUT, has_receipts).await?;
        devnet.kill_nodes(&devnet.config.list_members());
        anyhow::Ok(())
    };
    tokio::select! {
        result = load => result.map(drop)?,
        result = kill_all => result?,
    }
    let receipts = receipts.into_inner()?;
    let get_index = |receipt: &Receipt| receipt.proof.segment_proof.leaf_index;
    let last_index = receipts.iter().map(get_index).max().context("there is no receipt")?;

    devnet.restart_nodes(&[WATCHER])?;
    let is_admitted = |status: &SettlementStatus| {
        status.pending_checkpoints.iter().any(|it| it.segment_count > last_index)
    };
    mine_until(&devnet, is_admitted).await?;
    let (network_id, keys) =
        (devnet.network.genesis.compute_network_id(), devnet.config.derive_keys(WATCHER));
    let demand = WatcherDemand::sign(&network_id, &keys.identity, 0, u64::MAX);
    devnet.broadcast_tag(&Tag::WatcherDemand(demand)).await?;
    mine_until(&devnet, |status| {
        status.pending_checkpoints.iter().any(|it| it.missing_segment_count.is_some())
    })
    .await?;
    mine_until(&devnet, |status| status.segment_count > last_index).await?;

    let client = Client::new(devnet.network.clone())?.restrict_to_watchers()?.with_timeout(TIMEOUT);
    for receipt in &receipts {
        let settled = client.get_receipt(receipt.operation.compute_id()).await?;
        let settled = settled.context("the settled log lacks the transfer of a receipt")?;
        let get_position = |it: &Receipt| (get_index(it), it.proof.operation_proof.leaf_index);
        ensure!(get_position(&settled) == get_position(receipt), "a receipt has moved");
    }
    Ok(())
}
