//! Payment streams and statements that a takeover interrupts.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use futures::{Stream, StreamExt as _};
use parking_lot::Mutex;
use serde_json::json;
use tovana_client::api::server::Query;
use tovana_client::api::{
    BalanceChange, BalanceQuery, CURSORS_PER_SEGMENT, Cause, CommitteeChange, CommitteeQuery,
    EntryKind, PaymentQuery, ReceiptWithCustody, StatementEntry, StatementPage, StatementQuery,
    route,
};
use tovana_client::{Client, ClientError, Network, Payment, Statement, StatementFilter};
use tovana_protocol::base::Takeover;
use tovana_protocol::*;

use crate::RECIPIENT;
use crate::mock::{Behaviour, derive_keys, sign_custody, start_network};

const TIMEOUT: Duration = Duration::from_secs(30);

/// Each segment is one transfer to [`RECIPIENT`], which its amount identifies. An amount of 0 stands
/// for a segment that no stream lists.
struct Log {
    genesis: Genesis,
    operators: Vec<SecretKey>,
    amounts: Vec<u64>,
    changes: Vec<CommitteeChange>,
    /// How many further scans from height 0 reach a node that lacks `changes`.
    stale_scan_count: usize,
}

type SharedLog = State<Arc<Mutex<Log>>>;

struct Fixture {
    network: Network,
    log: Arc<Mutex<Log>>,
}

impl Log {
    fn sign_transfer(&self, amount: u64) -> Operation {
        let action = Action::Transfer { recipient: RECIPIENT, amount: Amount(amount) };
        let key = derive_keys(50).identity;
        SignedAction::sign(&self.genesis.compute_network_id(), &key, amount, action).into()
    }

    fn build_tree(&self) -> merkle::Tree {
        let hash = |&amount| Segment::Operations(vec![encode(&self.sign_transfer(amount))]);
        self.amounts.iter().map(|amount| hash(amount).compute_digest()).collect()
    }

    fn get_committee(&self) -> Committee {
        self.operators.iter().map(SecretKey::get_address).collect()
    }

    fn build_header(&self) -> Header {
        let (epoch, segment_count) = (self.changes.len() as u64, self.amounts.len() as u64);
        Header {
            height: SideHeight((epoch << 24) + segment_count),
            epoch,
            segment_count,
            log_root: self.build_tree().compute_root(),
            next_committee: self.get_committee().compute_digest(),
            ..Header::from_genesis(&self.genesis)
        }
    }

    fn sign_votes(&self, mut certified: CertifiedHeader) -> CertifiedHeader {
        let (network_id, digest) =
            (self.genesis.compute_network_id(), certified.header.compute_digest());
        let message = certified.certificate.build_vote_message(&network_id, &digest);
        certified.certificate.votes =
            (0..).zip(self.operators.iter().map(|key| key.sign_message(&message))).collect();
        certified
    }

    fn certify_head(&self) -> CertifiedHeader {
        let header = self.build_header();
        let certificate =
            FinalityCertificate { epoch: header.epoch, view: 1, parent_view: 0, votes: Vec::new() };
        self.sign_votes(CertifiedHeader { header, certificate })
    }

    fn list_events(&self, after: u64) -> String {
        let (tree, certified_header) = (self.build_tree(), self.certify_head());
        let format_event = |(index, &amount): (u64, &u64)| {
            let proof = InclusionProof {
                operation_proof: merkle::Proof { leaf_index: 0, leaf_count: 1, siblings: vec![] },
                segment_proof: tree.prove(index, tree.get_leaf_count()).unwrap(),
            };
            let (operation, certified_header) =
                (self.sign_transfer(amount), certified_header.clone());
            let receipt =
                Receipt { version: FormatVersion::V1, operation, proof, certified_header };
            let custody =
                sign_custody(&self.genesis.compute_network_id(), &receipt, &self.operators);
            format!("data: {}\n\n", json!(ReceiptWithCustody { receipt, custody }))
        };
        let first_index = after / MAX_SEGMENT_OPERATIONS as u64 + 1;
        let segments = (0..).zip(&self.amounts).skip(first_index as usize);
        segments.filter(|(_, amount)| **amount > 0).map(format_event).collect()
    }

    fn get_balance(&self, cursor: u64) -> Amount {
        Amount(self.amounts.iter().take(cursor.div_ceil(CURSORS_PER_SEGMENT) as usize).sum())
    }

    fn read_page(&self, query: StatementQuery) -> StatementPage {
        let build_entry = |(index, &amount): (u64, &u64)| {
            let cursor = index * CURSORS_PER_SEGMENT;
            let balance = self.get_balance(cursor + 1);
            let change = BalanceChange::new(RECIPIENT, EntryKind::Transfer, balance);
            let change = BalanceChange { credit: Amount(amount), ..change };
            StatementEntry { cursor, timestamp_ms: 0, change, cause: Cause::default() }
        };
        let entries = (0..).zip(&self.amounts).map(build_entry);
        let entries = entries.filter(|it| (query.start..query.end.unwrap()).contains(&it.cursor));
        StatementPage { entries: entries.collect(), next_start: None }
    }
}

fn build_router() -> Router<Arc<Mutex<Log>>> {
    let list_changes = async |State(log): SharedLog, Query(query): Query<CommitteeQuery>| {
        let log = &mut *log.lock();
        if query.from_height.0 == 0 && log.stale_scan_count > 0 {
            log.stale_scan_count -= 1;
            return Json(Vec::new());
        }
        let mut changes = log.changes.clone();
        changes.retain(|change| change.certified_header.header.height >= query.from_height);
        Json(changes)
    };
    let stream_payments = async |State(log): SharedLog, Query(query): Query<PaymentQuery>| {
        log.lock().list_events(query.after.unwrap())
    };
    let get_balance = async |State(log): SharedLog, Query(query): Query<BalanceQuery>| {
        Json(log.lock().get_balance(query.cursor))
    };
    let get_digest = async |State(log): SharedLog, Query(query): Query<StatementQuery>| {
        Json(log.lock().read_page(query).compute_digest())
    };
    let list_entries = async |State(log): SharedLog, Query(query): Query<StatementQuery>| {
        Json(log.lock().read_page(query))
    };
    let find_header = async |State(log): SharedLog| Json(log.lock().certify_head());
    Router::new()
        .route(route::LIST_COMMITTEE_CHANGES.path, get(list_changes))
        .route(route::STREAM_PAYMENTS.path, get(stream_payments))
        .route(route::GET_PAST_BALANCE.path, get(get_balance))
        .route(route::GET_STATEMENT_DIGEST.path, get(get_digest))
        .route(route::LIST_STATEMENT_ENTRIES.path, get(list_entries))
        .route(route::FIND_HEADER.path, get(find_header))
}

impl Fixture {
    /// The log has the amounts 1 to 4. Streams start after the first.
    async fn start() -> Self {
        let (client, chain) = start_network(&[Behaviour::Honest; 5]).await;
        let mut network = client.get_network().clone();
        network.genesis.era_2 = Some(EraParameters::new(Digest::ZERO));
        let (genesis, operators) = (network.genesis.clone(), chain.lock().operators.clone());
        let log = Log {
            genesis,
            operators,
            amounts: vec![1, 2, 3, 4],
            changes: Vec::new(),
            stale_scan_count: 0,
        };
        let log = Arc::new(Mutex::new(log));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        network.nodes.iter_mut().for_each(|node| node.api_url.clone_from(&url));
        let router = build_router().with_state(log.clone());
        tokio::spawn(tovana_transport::serve_router(listener, router, Default::default()));
        Self { network, log }
    }

    /// The client needs no base ledger, and no watcher's confirmation of the takeover.
    fn connect(&self) -> Client {
        let client = Client::new(self.network.clone()).unwrap();
        client.restore_recent_registry(client.get_registry_snapshot(), SystemTime::now());
        let log = self.log.lock();
        let survivors: Committee = log.operators[..2].iter().map(SecretKey::get_address).collect();
        client.get_verifier().trust_committee(survivors.compute_digest());
        client
    }

    /// Two operators keep the amounts 1 and 2, and then execute `amounts`.
    fn take_over(&self, amounts: &[u64]) {
        let mut log = self.log.lock();
        log.operators.truncate(2);
        log.amounts.truncate(2);
        let header = Header { height: SideHeight(1 << 24), epoch: 1, ..log.build_header() };
        let Takeover { certified_header, committee, .. } =
            Takeover::new(header, log.get_committee());
        let certified_header = log.sign_votes(certified_header);
        log.changes.push(CommitteeChange { certified_header, next_committee: committee });
        log.amounts.extend(amounts);
    }

    async fn open_statement(&self, cursor: u64) -> Result<Statement, ClientError> {
        let filter = StatementFilter { account: Some(RECIPIENT), cursor, ..Default::default() };
        self.connect().open_statement(filter).await
    }
}

async fn receive_payments(
    payments: impl Stream<Item = Result<Payment, ClientError>>,
    expected_amounts: &[u64],
) -> Vec<u64> {
    let payments = payments.take(expected_amounts.len()).map(Result::unwrap).collect::<Vec<_>>();
    let payments = tokio::time::timeout(TIMEOUT, payments).await.unwrap();
    assert_eq!(Vec::from_iter(payments.iter().map(|it| it.amount.0)), expected_amounts);
    payments.iter().map(|payment| payment.position).collect()
}

/// Returns the position after which the stream says to resume.
async fn expect_dropped_payments(
    payments: impl Stream<Item = Result<Payment, ClientError>>,
) -> u64 {
    match tokio::time::timeout(TIMEOUT, pin!(payments).next()).await.unwrap() {
        Some(Err(ClientError::DroppedPayments { after })) => after,
        item => panic!("expected DroppedPayments, got {item:?}"),
    }
}

async fn read_entries(statement: &mut Statement, expected_credits: &[u64]) -> Vec<u64> {
    let entries = statement.read_page().await.unwrap().unwrap();
    assert_eq!(Vec::from_iter(entries.iter().map(|it| it.change.credit.0)), expected_credits);
    entries.iter().map(|entry| entry.cursor).collect()
}

#[tokio::test]
async fn open_stream_skips_dropped_payments_that_execute_again() {
    let fixture = Fixture::start().await;
    let mut payments = pin!(fixture.connect().stream_payments(RECIPIENT, 0));
    let old_positions = receive_payments(&mut payments, &[2, 3, 4]).await;
    fixture.take_over(&[0, 4, 3, 5, 6]);
    let positions = receive_payments(&mut payments, &[5, 6]).await;
    assert!(positions[0] > old_positions[2]);
    receive_payments(fixture.connect().stream_payments(RECIPIENT, positions[0]), &[6]).await;
}

#[tokio::test]
async fn open_stream_fails_if_a_new_payment_precedes_a_dropped_one() {
    let fixture = Fixture::start().await;
    let mut payments = pin!(fixture.connect().stream_payments(RECIPIENT, 0));
    let positions = receive_payments(&mut payments, &[2, 3, 4]).await;
    fixture.take_over(&[3, 5, 4]);
    assert!((positions[0]..positions[1]).contains(&expect_dropped_payments(payments).await));
}

#[tokio::test]
async fn stream_resumes_only_from_a_position_that_the_takeover_kept() {
    let fixture = Fixture::start().await;
    let stream_payments = |after| fixture.connect().stream_payments(RECIPIENT, after);
    let positions = receive_payments(stream_payments(0), &[2, 3, 4]).await;
    fixture.take_over(&[5, 3, 4]);
    receive_payments(stream_payments(positions[0]), &[5, 3, 4]).await;
    for &dropped in &positions[1..] {
        let after = expect_dropped_payments(stream_payments(dropped)).await;
        receive_payments(stream_payments(after), &[5, 3, 4]).await;
    }
}

#[tokio::test]
async fn statement_resumes_only_from_a_cursor_that_the_takeover_kept() {
    let fixture = Fixture::start().await;
    let cursors = read_entries(&mut fixture.open_statement(0).await.unwrap(), &[1, 2, 3, 4]).await;
    fixture.take_over(&[5, 3, 4]);
    read_entries(&mut fixture.open_statement(cursors[1] + 1).await.unwrap(), &[5, 3, 4]).await;
    let Err(ClientError::DroppedEntries { cursor }) = fixture.open_statement(cursors[2] + 1).await
    else {
        panic!("a dropped cursor was accepted");
    };
    assert_eq!(cursor, cursors[2]);
    let mut statement = fixture.open_statement(cursor).await.unwrap();
    assert_eq!(statement.get_balance(), Some(Amount(1 + 2)));
    let new_cursors = read_entries(&mut statement, &[5, 3, 4]).await;
    read_entries(&mut fixture.open_statement(new_cursors[0] + 1).await.unwrap(), &[3, 4]).await;
}

#[tokio::test]
async fn followed_statement_fails_once_a_takeover_drops_an_entry_that_it_read() {
    // The new log is shorter than the old one, or longer and with an equal balance at the cursor.
    for amounts in [&[][..], &[4, 3, 5]] {
        let fixture = Fixture::start().await;
        let mut statement = fixture.open_statement(0).await.unwrap();
        let cursors = read_entries(&mut statement, &[1, 2, 3, 4]).await;
        fixture.take_over(amounts);
        let item = tokio::time::timeout(TIMEOUT, pin!(statement.stream_entries()).next()).await;
        let error = item.unwrap().unwrap().unwrap_err();
        assert!(matches!(error, ClientError::DroppedEntries { cursor } if cursor == cursors[2]));
    }
}

#[tokio::test]
async fn open_statement_continues_in_the_new_log_if_it_read_nothing_that_was_dropped() {
    let fixture = Fixture::start().await;
    let mut statement = fixture.open_statement(0).await.unwrap();
    fixture.take_over(&[5, 3, 4]);
    read_entries(&mut statement, &[1, 2, 5, 3, 4]).await;
}

#[tokio::test]
async fn nodes_that_lack_a_takeover_hide_no_entry_of_a_statement() {
    let fixture = Fixture::start().await;
    fixture.take_over(&[5, 3, 4]);
    let mut statement = fixture.open_statement(0).await.unwrap();
    let cursor = read_entries(&mut statement, &[1, 2, 5, 3, 4]).await[2];
    let client = fixture.connect();
    let change = fixture.log.lock().changes[0].clone();
    client.get_verifier().apply_change(change).unwrap();
    fixture.log.lock().stale_scan_count = 2 * client.get_honest_threshold();
    let filter = StatementFilter { cursor, ..Default::default() };
    read_entries(&mut client.open_statement(filter).await.unwrap(), &[5, 3, 4]).await;
}
