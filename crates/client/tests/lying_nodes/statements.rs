//! A node that hides entries, shortens the statement or invents the opening balance.

use std::time::UNIX_EPOCH;

use axum::routing::get;
use axum::{Json, Router};
use serde_json::json;
use tovana_client::api::server::Query;
use tovana_client::api::{
    BalanceChange, Cause, EntryKind, HeaderQuery, StatementEntry, StatementPage, route,
};
use tovana_client::{Client, StatementFilter, Wallet};
use tovana_protocol::{Amount, CertifiedHeader, Header, SideHeight};
use tovana_wallet::Transport as _;

use crate::fixture::Fixture;
use crate::mock::{Behaviour, derive_keys, start_network};

/// A faulty node gives the right digest, so that only the comparison with its page exposes it.
async fn start_node(header: &CertifiedHeader, page: &StatementPage, is_honest: bool) -> String {
    let (header, digest) = (is_honest.then(|| header.clone()), page.compute_digest());
    let (page, balance) = if is_honest { (page.clone(), 0) } else { (StatementPage::default(), 9) };
    let find_header = async |Query(query): Query<HeaderQuery>| {
        Json(header.filter(|it| it.header.timestamp_ms < query.before_ms.unwrap_or(u64::MAX)))
    };
    let router = Router::new()
        .route(route::FIND_HEADER.path, get(find_header))
        .route(route::LIST_COMMITTEE_CHANGES.path, get(async || "[]"))
        .route(route::GET_PAST_BALANCE.path, get(async move || Json(balance)))
        .route(route::GET_STATEMENT_DIGEST.path, get(async || Json(digest)))
        .route(route::LIST_STATEMENT_ENTRIES.path, get(async || Json(page)));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(tovana_transport::serve_router(listener, router, Default::default()));
    url
}

#[tokio::test]
async fn one_faulty_node_cannot_change_a_statement() {
    let (client, _chain) = start_network(&[Behaviour::Honest; 5]).await;
    let account = derive_keys(51).get_address();
    let receipt =
        Wallet::new(client.clone(), derive_keys(50)).transfer(account, Amount(5)).await.unwrap();
    let change = BalanceChange {
        credit: Amount(5),
        ..BalanceChange::new(account, EntryKind::Transfer, Amount(5))
    };
    let entry = StatementEntry { cursor: 1, timestamp_ms: 1, change, cause: Cause::default() };
    let page = StatementPage { entries: vec![entry], next_start: None };
    let mut network = client.get_network().clone();
    for (index, node) in network.nodes.iter_mut().enumerate() {
        node.api_url = start_node(&receipt.certified_header, &page, index > 0).await;
    }
    let client = Client::new(network).unwrap();
    client.prefer_operator(&client.get_network().nodes[0].address);
    let filter = StatementFilter { account: Some(account), ..Default::default() };
    let mut statement = client.open_statement(filter).await.unwrap();
    assert_eq!(statement.read_page().await.unwrap(), Some(page.entries));
    assert_eq!(statement.get_balance(), Some(Amount(5)));
}

#[tokio::test]
async fn slow_clock_hides_no_entry_of_a_statement() {
    let (client, chain) = start_network(&[Behaviour::Honest; 5]).await;
    let timestamp_ms = UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 + 86_400_000;
    let mut network = client.get_network().clone();
    let header = Header {
        height: SideHeight(1),
        segment_count: 1,
        timestamp_ms,
        ..Header::from_genesis(&network.genesis)
    };
    let header = chain.lock().sign_header(header);
    let change = BalanceChange::new(derive_keys(51).get_address(), EntryKind::Transfer, Amount(5));
    let entry = StatementEntry { cursor: 1, timestamp_ms, change, cause: Cause::default() };
    let page = StatementPage { entries: vec![entry], next_start: None };
    for node in &mut network.nodes {
        node.api_url = start_node(&header, &page, true).await;
    }
    let filter = StatementFilter { start_ms: Some(timestamp_ms), ..Default::default() };
    let mut statement = Client::new(network).unwrap().open_statement(filter).await.unwrap();
    assert_eq!(statement.read_page().await.unwrap(), Some(page.entries));
}

/// After forced progress, the ledger lists the exit that has used a nonce under a substitute one.
#[tokio::test]
async fn nonce_without_a_receipt_has_paid_nothing_if_the_statement_has_no_debit_for_it() {
    let cases = [
        (EntryKind::Exit, Some(1 << 52), true),
        (EntryKind::Transfer, Some(0), false),
        (EntryKind::Adjustment, None, false),
    ];
    for (kind, nonce, is_known) in cases {
        let fixture = Fixture::start().await;
        let address = fixture.wallet.get_address();
        let change =
            BalanceChange { debit: Amount(5), ..BalanceChange::new(address, kind, Amount(995)) };
        let cause = Cause { nonce, ..Cause::default() };
        let entries = vec![StatementEntry { cursor: 1, timestamp_ms: 1, change, cause }];
        let page = StatementPage { entries, next_start: None };
        {
            let chain = &mut *fixture.chain.lock();
            chain.accounts.insert(address, (Amount(995), 1));
            let header = Header {
                height: SideHeight(1_000),
                segment_count: 1,
                ..Header::from_genesis(&chain.genesis)
            };
            for (path, body) in [
                (route::FIND_HEADER.path, json!(chain.sign_header(header))),
                (route::GET_PAST_BALANCE.path, json!(1_000)),
                (route::GET_STATEMENT_DIGEST.path, json!(page.compute_digest())),
                (route::LIST_STATEMENT_ENTRIES.path, json!(page)),
            ] {
                chain.set_response(0..5, path, body);
            }
        }
        let timeout = std::time::Duration::from_secs(if is_known { 60 } else { 2 });
        let wallet =
            fixture.wallet.clone().with_client(fixture.client.clone().with_timeout(timeout));
        let result = tovana_wallet::ClientTransport::new(wallet).read_nonce(0).await;
        assert_eq!(
            result.as_ref().ok().map(Option::is_none),
            is_known.then_some(true),
            "{kind:?}: {result:?}"
        );
    }
}

/// Only the last node has the certificate of block 2. Returns the boundary after that block's time,
/// when the client reaches the first `reachable_count` nodes.
async fn find_boundary(reachable_count: usize) -> u64 {
    let (client, chain) = start_network(&[Behaviour::Honest; 5]).await;
    let mut network = client.get_network().clone();
    for (index, node) in network.nodes.iter_mut().enumerate() {
        let height = if index == 4 { 2 } else { 1 };
        let header = Header {
            height: SideHeight(height),
            segment_count: height,
            timestamp_ms: height,
            ..Header::from_genesis(&network.genesis)
        };
        let header = chain.lock().sign_header(header);
        node.api_url = match index < reachable_count {
            true => start_node(&header, &StatementPage::default(), true).await,
            false => "http://127.0.0.1:1".to_owned(),
        };
    }
    Client::new(network).unwrap().find_header(Some(3)).await.unwrap().unwrap().segment_count
}

#[tokio::test]
async fn boundary_of_a_period_does_not_depend_on_which_nodes_answer_first() {
    assert_eq!(find_boundary(5).await, 2);
}

#[tokio::test]
#[should_panic(expected = "the boundary has moved")]
async fn boundary_of_a_period_does_not_depend_on_which_nodes_are_reachable() {
    assert_eq!(find_boundary(4).await, 2, "the boundary has moved");
}
