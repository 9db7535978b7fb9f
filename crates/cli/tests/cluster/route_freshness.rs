//! On a node that may lack blocks, each route is `unavailable`, or says how old its answer is.

use std::time::Duration;

use anyhow::{Context as _, Result, bail, ensure};
use futures::future::{join_all, try_join_all};
use reqwest::{Method, StatusCode};
use tovana_client::api::build_openapi_document;
use tovana_client::api::{ACCEPT_STALE_HEADER, ErrorCode, route};
use tovana_client::{Client, NodeError};
use tovana_harness::devnet::{Devnet, Links, NodeId};
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::wait_until;
use tovana_node::STALE_HEADER;
use tovana_protocol::{Digest, OperationId};

use crate::membership::run_member;
use crate::quorum_loss::{execute_transfer, mine_until, start_seven_operators};
use crate::support::Fixture;

const TIMEOUT: Duration = Duration::from_secs(180);

/// What the answer to the request of [`send_request`] depends on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd)]
enum Dependency {
    /// It is a command, never changes, lists the node's own observations, or has its age in the body.
    Nothing,
    SideLedger,
    BaseLedger,
}

fn classify_route(path: &str) -> Result<Dependency> {
    Ok(match path.trim_start_matches("/v1/") {
        "genesis" | "base-addresses/{key}" | "accounts/{address}/balance" => Dependency::Nothing,
        "operations" | "operations/batch" | "certificates" | "deposits" => Dependency::Nothing,
        "connectors" | "connectors/spare" | "exits" => Dependency::Nothing,
        "equivocations" | "signer-faults" => Dependency::Nothing,
        "status" | "base-status" | "settlement" => Dependency::Nothing,
        "accounts/{address}/proof" | "accounts/{address}/keys/{key}/proof" => Dependency::Nothing,
        "era" | "base-transactions/{txid}" | "accounts/{address}/exits" => Dependency::BaseLedger,
        "disputes" | "disputes/{challenge_txid}" | "channels" => Dependency::BaseLedger,
        "accounts"
        | "accounts/{address}"
        | "accounts/{address}/connectors/{txid}/{vout}"
        | "accounts/{address}/history"
        | "accounts/{address}/keys/{key}"
        | "accounts/{address}/operations/{nonce}"
        | "accounts/{address}/payments"
        | "accounts/{address}/withdrawals"
        | "accounts/{address}/withdrawals/{nonce}"
        | "claims"
        | "committees"
        | "header"
        | "members"
        | "operations/{id}"
        | "operations/{id}/state-proof"
        | "pending-deposits/{txid}"
        | "standing-watchers"
        | "statement"
        | "statement/digest"
        | "totals"
        | "vaults/{vault_index}"
        | "watcher-actions" => Dependency::SideLedger,
        _ => bail!("route {path} is not classified"),
    })
}

fn list_routes() -> Result<Vec<(String, Dependency)>> {
    let document = build_openapi_document();
    let paths = document["paths"].as_object().context("the document has no paths")?;
    paths.keys().map(|path| Ok((path.clone(), classify_route(path)?))).collect()
}

/// Asks for the end of each list, and for items that do not exist.
async fn send_request(
    devnet: &Devnet,
    node: NodeId,
    path: &str,
    accepts_stale: bool,
) -> Result<reqwest::Response> {
    let fill_segment = |segment: &str| match segment {
        "{address}" => devnet.get_address(WATCHER).to_string(),
        "{nonce}" | "{vout}" | "{vault_index}" => "999999".to_owned(),
        _ if segment.starts_with('{') => Digest::ZERO.to_string(),
        _ => segment.to_owned(),
    };
    let filled_path = Vec::from_iter(path.split('/').map(fill_segment)).join("/");
    let url = format!("http://{}{filled_path}", devnet.get_listen_addresses(node).api);
    let method = if path == route::LIST_ACCOUNTS.path { Method::POST } else { Method::GET };
    let mut request = reqwest::Client::builder().no_proxy().build()?.request(method, url);
    if path == route::LIST_ACCOUNTS.path {
        request = request.json(&[devnet.get_address(WATCHER)]);
    }
    if accepts_stale {
        request = request.header(ACCEPT_STALE_HEADER, "true");
    }
    Ok(request.send().await?)
}

/// `node` lacks the side ledger's present and, if `last_stale` says so, the base ledger's too.
async fn check_routes(devnet: &Devnet, node: NodeId, last_stale: Dependency) -> Result<()> {
    wait_until(&format!("{node} has no recent view"), TIMEOUT, async || {
        let response = send_request(devnet, node, route::LIST_HISTORY.path, false).await?;
        let base = devnet.connect_node(node)?.call(&route::GET_BASE_STATUS, &[], &()).await?;
        Ok(response.status() == StatusCode::SERVICE_UNAVAILABLE
            && (base.is_stale || last_stale != Dependency::BaseLedger))
    })
    .await?;
    let mut routes = list_routes()?;
    routes.retain(|(_, it)| *it != Dependency::Nothing && *it <= last_stale);
    let find_violation = async |path: &String, accepts_stale| {
        let response = send_request(devnet, node, path, accepts_stale).await?;
        let (status, has_label) =
            (response.status(), response.headers().contains_key(STALE_HEADER));
        let is_answer = [StatusCode::OK, StatusCode::NOT_FOUND].contains(&status);
        let is_valid = status == StatusCode::SERVICE_UNAVAILABLE || (is_answer && has_label);
        anyhow::Ok((!is_valid).then(|| format!("{path}: {status}")))
    };
    let checks =
        routes.iter().flat_map(|(path, _)| [false, true].map(|it| find_violation(path, it)));
    let violations = Vec::from_iter(try_join_all(checks).await?.into_iter().flatten());
    ensure!(violations.is_empty(), "{node} gives old answers as new: {violations:#?}");
    Ok(())
}

/// Clients take the answer of `f + 1` nodes, and read no header.
async fn check_operator_refuses(devnet: &Devnet, node: NodeId) -> Result<()> {
    for path in [route::LIST_COMMITTEE_CHANGES.path, route::LIST_MEMBERS.path] {
        let status = send_request(devnet, node, path, true).await?.status();
        ensure!(status == StatusCode::SERVICE_UNAVAILABLE, "{node} answers {path} with {status}");
    }
    Ok(())
}

/// Exits of released wallets, which send no `Tovana-Accept-Stale`, need these.
async fn check_watcher_answers(devnet: &Devnet) -> Result<()> {
    let paths = [
        route::GET_ACCOUNT.path,
        route::GET_PAYMENT_RECORD.path,
        route::GET_TOTALS.path,
        route::LIST_COMMITTEE_CHANGES.path,
    ];
    for path in paths {
        wait_until(&format!("the watcher answers {path}"), TIMEOUT, async || {
            Ok(send_request(devnet, WATCHER, path, false).await?.status() == StatusCode::OK)
        })
        .await?;
    }
    Ok(())
}

async fn check_member_commands(devnet: &Devnet) -> Result<()> {
    let send_command = format!("send {} 1", devnet.get_address(NodeId::Operator(0)));
    let cases = [
        ("status", "may be old"),
        ("report", "may be old"),
        ("export-network old.toml", "may be old"),
        (&send_command, "cannot read the node's earlier payments"),
    ];
    let results = join_all(cases.map(|(command, _)| run_member(devnet, WATCHER, command))).await;
    for ((command, expected), result) in cases.into_iter().zip(results) {
        let is_refused = result.as_ref().is_err_and(|error| error.to_string().contains(expected));
        ensure!(is_refused, "`member {command}` without a quorum gives {result:?}");
    }
    Ok(())
}

/// Ends only with an error.
async fn poll_state_proof(devnet: &Devnet, id: OperationId) -> Result<()> {
    let watcher = devnet.connect_node(WATCHER)?;
    loop {
        if let Err(NodeError::Refused(error)) =
            watcher.call(&route::GET_STATE_PROOF, &[&id], &()).await
        {
            ensure!(error.code != ErrorCode::Internal, "a state proof fails with {error}");
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[test]
fn every_route_is_classified() {
    list_routes().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn no_route_or_member_command_gives_an_old_answer_as_new() -> Result<()> {
    let mut fixture = Fixture::acquire().await;
    let devnet = start_seven_operators(&mut fixture).await?;
    let (client, operators) = (Client::new(devnet.network.clone())?, devnet.list_operators());
    let (absent, survivor, mut links) = (operators[0], operators[6], Links::default());
    for node in [absent, WATCHER] {
        links.route_node(&devnet, node, |peer| devnet.get_listen_addresses(peer)).await?;
    }
    devnet.restart_nodes(&[WATCHER])?;
    let id = execute_transfer(&devnet, &client, 0).await?.operation.compute_id();
    wait_until("a current watcher's answer has no label", TIMEOUT, async || {
        let response =
            send_request(&devnet, WATCHER, route::GET_PAYMENT_RECORD.path, false).await?;
        Ok(response.status().is_success() && !response.headers().contains_key(STALE_HEADER))
    })
    .await?;

    devnet.kill_nodes(&operators[..2]);
    let result = run_member(&devnet, survivor, "leave --yes").await;
    let is_refused =
        result.as_ref().is_err_and(|it| it.to_string().contains("no notice was given"));
    ensure!(is_refused, "a notice that leaves 4 of 6 operators running gives {result:?}");

    // No quorum.
    devnet.kill_nodes(&operators[2..3]);
    check_routes(&devnet, survivor, Dependency::SideLedger).await?;
    check_operator_refuses(&devnet, survivor).await?;
    check_routes(&devnet, WATCHER, Dependency::SideLedger).await?;
    check_watcher_answers(&devnet).await?;
    check_member_commands(&devnet).await?;

    devnet.restart_nodes(&[survivor])?;
    check_routes(&devnet, survivor, Dependency::SideLedger).await?;

    mine_until(&devnet, |status| status.is_forced).await?;
    for node in [survivor, WATCHER] {
        check_routes(&devnet, node, Dependency::SideLedger).await?;
    }
    check_watcher_answers(&devnet).await?;
    let take_over = async {
        mine_until(&devnet, |status| !status.is_forced).await?;
        execute_transfer(&devnet, &client, 1).await.map(drop)
    };
    tokio::select! {
        result = take_over => result?,
        result = poll_state_proof(&devnet, id) => result?,
    }

    // One node is behind the takeover, and the other is cut off after it.
    let peers = [devnet.config.list_members(), vec![NodeId::Base]].concat();
    links.set_cuts(peers.iter().flat_map(|&peer| [(peer, absent), (peer, WATCHER)]).collect());
    devnet.start_node(absent)?;
    for node in [absent, WATCHER] {
        check_routes(&devnet, node, Dependency::BaseLedger).await?;
    }
    check_operator_refuses(&devnet, absent).await
}
