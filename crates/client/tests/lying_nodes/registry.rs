//! A wallet of era 2 on a real base ledger, where all 40 operators and a retired committee lie.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use rand::seq::IndexedRandom as _;
use rand::{RngExt as _, SeedableRng as _};
use rand_chacha::ChaCha8Rng;
use tovana_base_client::TIP_HEIGHT_HEADER;
use tovana_client::api::{CommitteeChange, MemberStatus, route};
use tovana_client::{
    Client, ClientError, Network, PendingDeposit, UnsafeVault, VerificationError, Wallet,
};
use tovana_keys::ToBitcoin;
use tovana_protocol::registry::*;
use tovana_protocol::*;

use crate::fixture::{Fixture, WATCHER};
use crate::forged_proofs::sign_takeover;
use crate::mock::Behaviour::Honest;
use crate::mock::{build_member, derive_keys, start_network_in_era, start_node};

const OPERATORS: std::ops::Range<u8> = 0..40;
const NEW_OPERATORS: std::ops::Range<u8> = 100..140;
const GENESIS_WATCHER: u8 = 40;
const SUCCESSOR: u8 = 50;
const IMPOSTOR: u8 = 60;
const LEASE_BLOCKS: u32 = 20;
const PASS_OVER_BLOCKS: u32 = 30;
const FINALITY_DEPTH: u32 = 5;
const FEE: Amount = Amount(100);

fn get_address(index: u8) -> Address {
    derive_keys(index).get_address()
}

async fn start_fixture(era: Era) -> Fixture {
    let mut fixture = Fixture::from_network(start_network_in_era(era, &[Honest; 41]).await);
    let mut network = fixture.client.get_network().clone();
    network.genesis.parameters = Parameters {
        cosigner_lease: LEASE_BLOCKS,
        inclusion_timeout: LEASE_BLOCKS,
        availability_window: PASS_OVER_BLOCKS - LEASE_BLOCKS,
        ..Parameters::default()
    };
    fixture.chain.lock().genesis = network.genesis.clone();
    fixture.restart_wallet(network);
    fixture
}

impl Fixture {
    async fn mine_registry_tag(&self, tag: RegistryTag, fee: Amount) {
        let outputs = tag.into_outputs(self.client.get_network_id(), fee);
        let outputs = outputs.iter().map(ToBitcoin::to_bitcoin).collect();
        let poster = Wallet::new(self.client.clone(), derive_keys(WATCHER));
        self.confirm_transaction(&poster.sign_base_payment(outputs, FEE, &[]).await.unwrap()).await;
    }

    async fn finalize_tag(&self, tag: RegistryTag) {
        self.mine_registry_tag(tag, Amount::ZERO).await;
        self.admin.mine_blocks(FINALITY_DEPTH).await.unwrap();
    }

    fn sign_change(&self, change: Change, revision: u64, signers: &[u8]) -> SignedChange {
        let keys: Vec<_> = signers.iter().map(|index| derive_keys(*index).identity).collect();
        change.sign(self.client.get_network_id(), revision, &keys)
    }

    async fn admit_successor(&self) {
        let change = Change::Admit(get_address(SUCCESSOR));
        let signed = self.sign_change(change, 0, &[GENESIS_WATCHER, SUCCESSOR]);
        self.finalize_tag(RegistryTag::Change(signed)).await;
    }

    async fn appoint_watcher(&self, entrant: u8, operators: std::ops::Range<u8>) {
        let signers = Vec::from_iter(operators.clone().chain([entrant]));
        let signed = self.sign_change(Change::Admit(get_address(entrant)), 0, &signers);
        let committee = Some(operators.map(get_address).collect());
        self.finalize_tag(RegistryTag::Change(SignedChange { committee, ..signed })).await;
    }

    async fn sign_new_committee(&self, watcher: u8, side_height: u64) {
        let committee = Committee::from_iter(NEW_OPERATORS.map(get_address)).compute_digest();
        let settled = SettledCommittee { side_height: SideHeight(side_height), committee };
        self.sign_statement(watcher, settled).await;
    }

    async fn sign_statement(&self, watcher: u8, settled: SettledCommittee) {
        let height = self.client.get_base_tip().await.unwrap();
        let lease = Lease { height: height.next(), settled, is_terminated: false };
        self.finalize_tag(lease.sign(self.client.get_network_id(), &derive_keys(watcher).identity))
            .await;
    }

    /// Every node offers a vault that all operators and `watchers` signed.
    async fn request_vault(&self, watchers: &[u8]) -> Result<PendingDeposit, ClientError> {
        let watchers = watchers.iter().map(|&index| (index, Role::CosigningWatcher));
        let signers = OPERATORS.map(|index| (index, Role::Operator)).chain(watchers);
        let (tip, coins) = (self.client.get_base_tip().await?, self.wallet.list_coins().await?);
        self.chain.lock().vault_offer = (signers.collect(), tip);
        self.wallet.certify_deposit(Amount(10_000), FEE, DepositPurpose::Balance, &coins).await
    }

    async fn assert_vault_refused(&self, watchers: &[u8], expected: UnsafeVault) {
        let error = self.request_vault(watchers).await.unwrap_err().to_string();
        assert!(error.contains(&expected.to_string()), "{error}");
    }

    async fn submit_transfer(&self, nonce: u64) -> Result<Receipt, ClientError> {
        let action = Action::Transfer { recipient: Address([1; 32]), amount: Amount(1) };
        let key = &self.wallet.get_keys().identity;
        let signed = SignedAction::sign(self.client.get_network_id(), key, nonce, action);
        self.client.submit(&signed.into()).await
    }
}

#[tokio::test]
async fn nodes_can_hide_a_newer_watcher_only_in_era_1() {
    let [era_1, era_2] = [start_fixture(Era::One).await, start_fixture(Era::NEWEST).await];
    era_1.admit_successor().await;
    era_1.request_vault(&[GENESIS_WATCHER]).await.unwrap();

    era_2.admit_successor().await;
    let expected = UnsafeVault::MissingWatcher(get_address(SUCCESSOR));
    era_2.assert_vault_refused(&[GENESIS_WATCHER, IMPOSTOR], expected).await;
    era_2.request_vault(&[GENESIS_WATCHER, SUCCESSOR]).await.unwrap();
}

#[tokio::test]
async fn watcher_that_enters_after_the_certificate_stops_the_broadcast() {
    let fixture = start_fixture(Era::NEWEST).await;
    let deposit = fixture.request_vault(&[GENESIS_WATCHER]).await.unwrap();
    fixture.admit_successor().await;
    let error = fixture.wallet.complete_deposit(&deposit, |_| {}).await.unwrap_err();
    assert!(matches!(error, ClientError::UnsafeVault(UnsafeVault::MissingWatcher(_))), "{error}");
    let txid = deposit.list_vaults().next().unwrap().outpoint.txid.to_bitcoin();
    assert_eq!(fixture.client.get_base_client().get_transaction(txid).await.unwrap(), None);
}

#[tokio::test]
async fn only_the_last_signed_committee_replaces_silent_watchers_and_only_after_the_delay() {
    let fixture = start_fixture(Era::NEWEST).await;
    fixture.chain.lock().replace_committee(NEW_OPERATORS);
    fixture.sign_new_committee(GENESIS_WATCHER, 1).await;
    fixture.admin.mine_blocks(LEASE_BLOCKS).await.unwrap();
    fixture.finalize_tag(RegistryTag::Announcement(vec![get_address(GENESIS_WATCHER)])).await;
    fixture.appoint_watcher(IMPOSTOR, NEW_OPERATORS).await;
    fixture.admin.mine_blocks(PASS_OVER_BLOCKS).await.unwrap();
    fixture.appoint_watcher(IMPOSTOR, OPERATORS).await;
    fixture.assert_vault_refused(&[IMPOSTOR], UnsafeVault::NoWatcher).await;

    fixture.appoint_watcher(SUCCESSOR, NEW_OPERATORS).await;
    fixture.request_vault(&[SUCCESSOR]).await.unwrap();
}

/// The forged header has height 2, which is after the first retirement and before the second.
#[tokio::test]
async fn receipt_of_a_retired_committee_is_refused() {
    for last_side_height in [1, 1_000] {
        let fixture = start_fixture(Era::NEWEST).await;
        fixture.sign_new_committee(GENESIS_WATCHER, last_side_height).await;
        let error = fixture.submit_transfer(0).await.unwrap_err().to_string();
        assert!(error.contains("follows no settled committee"), "{error}");
    }
}

#[tokio::test]
async fn header_below_the_settled_height_bounds_a_past_period() {
    let fixture = start_fixture(Era::NEWEST).await;
    let certified = fixture.submit_transfer(0).await.unwrap().certified_header;
    let body = serde_json::to_string(&certified).unwrap();
    fixture.chain.lock().set_response(0..41, route::FIND_HEADER.path, body);
    fixture.sign_new_committee(GENESIS_WATCHER, 1_000).await;
    fixture.client.read_registry().await.unwrap();
    let header = fixture.client.find_header(Some(certified.header.timestamp_ms + 1)).await;
    assert_eq!(header.unwrap(), Some(certified.header));
    assert!(fixture.client.find_header(None).await.is_err(), "an old header ends the statement");
}

#[tokio::test]
async fn nothing_is_submitted_without_a_recent_registry() {
    let mut fixture = start_fixture(Era::NEWEST).await;
    let snapshot = fixture.client.read_registry().await.unwrap().unwrap();
    let network = fixture.client.get_network().clone();
    // No mock node has the routes of the base ledger.
    fixture.restart_wallet(Network { base_url: network.nodes[0].api_url.clone(), ..network });
    let now = SystemTime::now();
    fixture
        .client
        .restore_recent_registry(snapshot.clone(), now - 2 * tovana_client::MAX_REGISTRY_AGE);
    let error = fixture.submit_transfer(0).await.unwrap_err().to_string();
    assert!(error.contains("the watcher registry is unreadable"), "{error}");
    assert!(fixture.chain.lock().receipts.is_empty());
    fixture.client.restore_recent_registry(snapshot, now);
    fixture.submit_transfer(0).await.unwrap();
}

#[tokio::test]
async fn takeover_by_14_operators_needs_the_word_of_a_watcher() {
    for is_admitted in [false, true] {
        let fixture = start_fixture(Era::NEWEST).await;
        fixture.chain.lock().take_over(14);
        if !is_admitted {
            let watchers = GENESIS_WATCHER.into()..usize::from(GENESIS_WATCHER) + 1;
            fixture.chain.lock().set_response(watchers, route::LIST_COMMITTEE_CHANGES.path, "[]");
        }
        let error = fixture.submit_transfer(0).await.err().map(|error| error.to_string());
        assert_eq!(error.is_none(), is_admitted, "{error:?}");
    }
}

/// The successor is the second watcher. The genesis watcher lists the takeover, and may also sign it.
#[tokio::test]
async fn takeover_needs_every_live_watcher_online_and_in_a_receipt_file() {
    for (is_admitted, is_signed) in [(true, false), (false, false), (false, true)] {
        let mut fixture = start_fixture(Era::NEWEST).await;
        fixture.chain.lock().take_over(14);
        let receipt = fixture.submit_transfer(0).await.unwrap();
        let offline = fixture.client.get_verifier().export_receipt(receipt);
        offline.verify(&fixture.client.get_network().genesis).unwrap_err();

        fixture.admit_successor().await;
        fixture.add_watcher(SUCCESSOR, Honest).await;
        let Header { height, next_committee, .. } =
            offline.committee_changes[0].certified_header.header;
        if is_signed {
            let settled = SettledCommittee { side_height: height, committee: next_committee };
            fixture.sign_statement(GENESIS_WATCHER, settled).await;
        }
        if !is_admitted {
            fixture.chain.lock().set_response(41..42, route::LIST_COMMITTEE_CHANGES.path, "[]");
        }
        assert_eq!(fixture.submit_transfer(1).await.is_ok(), is_admitted);
        assert_eq!(fixture.client.verify_offline_receipt(&offline).await.is_ok(), is_admitted);
        fixture.client.get_verifier().trust_committee(next_committee);
        fixture.client.verify_offline_receipt(&offline).await.unwrap();
    }
}

#[tokio::test]
async fn watcher_that_the_network_file_lacks_confirms_a_takeover() {
    let fixture = start_fixture(Era::NEWEST).await;
    fixture.admit_successor().await;
    let members = serde_json::json!([MemberStatus {
        member: build_member(SUCCESSOR, Role::CosigningWatcher),
        stake: Amount::ZERO,
        is_active: true,
        is_slashed: false,
        lease_end: None,
        api_url: Some(start_node(&fixture.chain, Honest).await),
    }]);
    fixture.chain.lock().set_response(0..1, route::LIST_MEMBERS.path, members);
    fixture.chain.lock().take_over(14);
    fixture.submit_transfer(0).await.unwrap();
}

#[tokio::test]
async fn takeover_needs_no_watcher_whose_lease_has_lapsed() {
    let fixture = start_fixture(Era::NEWEST).await;
    fixture.admit_successor().await;
    fixture.admin.mine_blocks(LEASE_BLOCKS).await.unwrap();
    let origin = RegistryOrigin::from_genesis(&fixture.client.get_network().genesis);
    fixture.sign_statement(GENESIS_WATCHER, origin.settled).await;
    fixture.chain.lock().take_over(14);
    fixture.submit_transfer(0).await.unwrap();
}

/// A client cannot tell a false statement from an honest one that a retired committee contradicts.
#[tokio::test]
#[should_panic(expected = "follows no settled committee")]
async fn sole_watcher_that_signs_a_false_committee_stops_no_receipt() {
    let fixture = start_fixture(Era::NEWEST).await;
    fixture.sign_new_committee(GENESIS_WATCHER, u64::MAX).await;
    fixture.submit_transfer(0).await.unwrap();
}

#[tokio::test]
async fn one_watcher_that_signs_a_false_committee_stops_no_receipt() {
    let fixture = start_fixture(Era::NEWEST).await;
    fixture.admit_successor().await;
    fixture.sign_new_committee(SUCCESSOR, u64::MAX).await;
    fixture.client.read_registry().await.unwrap();
    fixture.submit_transfer(0).await.unwrap();
}

#[tokio::test]
async fn watchers_alone_cannot_install_a_committee() {
    let (fixture, height) = (start_fixture(Era::NEWEST).await, SideHeight(1 << 30));
    fixture.sign_new_committee(GENESIS_WATCHER, height.0).await;
    fixture.client.read_registry().await.unwrap();
    let keys = NEW_OPERATORS.map(|index| derive_keys(index).identity).collect();
    let takeover = sign_takeover(&fixture.client.get_network().genesis, height, keys);
    let expected = VerificationError::UntrustedTakeover(takeover.next_committee.compute_digest());
    assert_eq!(fixture.client.get_verifier().apply_change(takeover), Err(expected));
}

/// 14 retired operators take over, and name the settled committee only for an earlier height.
#[tokio::test]
async fn retired_operators_cannot_splice_the_settled_committee_into_their_changes() {
    let fixture = start_fixture(Era::NEWEST).await;
    fixture.sign_new_committee(GENESIS_WATCHER, 100).await;
    fixture.client.read_registry().await.unwrap();
    let (verifier, genesis) =
        (fixture.client.get_verifier(), &fixture.client.get_network().genesis);
    let mut chain = fixture.chain.lock();
    chain.operators.truncate(14);
    for height in [1, 1_000].map(SideHeight) {
        verifier.apply_change(sign_takeover(genesis, height, chain.operators.clone())).unwrap();
    }
    let next_committee = Committee::from_iter(NEW_OPERATORS.map(get_address));
    let [certified_header, forged] = [50, 2_000].map(SideHeight).map(|height| {
        let next_committee = next_committee.compute_digest();
        chain.sign_header(Header { height, next_committee, ..Header::from_genesis(genesis) })
    });
    verifier.apply_change(CommitteeChange { certified_header, next_committee }).unwrap();
    verifier.verify_header(&forged).unwrap_err();
}

#[tokio::test]
async fn retired_operators_cannot_replace_a_committee_that_the_wallet_has_verified() {
    let fixture = start_fixture(Era::NEWEST).await;
    let retired = fixture.chain.lock().operators[..14].to_vec();
    fixture.chain.lock().replace_committee(NEW_OPERATORS);
    fixture.submit_transfer(0).await.unwrap();
    let (verifier, genesis) =
        (fixture.client.get_verifier(), &fixture.client.get_network().genesis);
    let changes = verifier.list_changes();
    let height = changes[0].certified_header.header.height;
    verifier.apply_change(sign_takeover(genesis, height, retired)).ok();
    assert!(verifier.list_changes() == changes, "the change at height {height} was replaced");
}

fn generate_tag(
    fixture: &Fixture,
    registry: &Registry,
    height: BaseHeight,
    random: &mut ChaCha8Rng,
) -> RegistryTag {
    const WATCHERS: [u8; 3] = [GENESIS_WATCHER, SUCCESSOR, IMPOSTOR];
    let watcher = *WATCHERS.choose(random).unwrap();
    let is_silent = watcher == WATCHERS[height.0 as usize / 90 % WATCHERS.len()];
    let address = get_address(watcher);
    let change = match random.random_range(0..24) {
        0..2 => Change::Admit(address),
        2 if !is_silent => Change::Retire(address),
        3 => Change::PassOver { survivor: address },
        4..8 => return RegistryTag::Announcement(vec![address]),
        _ => {
            let lease = Lease {
                height: BaseHeight(
                    (height.0 + 8).saturating_sub(random.random_range(0..24)) / 2 * 2,
                ),
                settled: SettledCommittee {
                    side_height: SideHeight(random.random()),
                    committee: Digest::ZERO,
                },
                is_terminated: random.random_bool(0.3),
            };
            let key = derive_keys(if is_silent { 0 } else { watcher }).identity;
            let signature =
                key.sign_digest(&lease.compute_signed_digest(fixture.client.get_network_id()));
            return RegistryTag::Renewal(Renewal { watcher: address, lease, signature });
        }
    };
    RegistryTag::Change(fixture.sign_change(change, registry.get_revision(), &WATCHERS))
}

#[tokio::test]
async fn wallet_that_skips_renewals_agrees_with_a_reader_of_every_tag() {
    let mut changes = Vec::new();
    for seed in 0..3 {
        let (fixture, mut random) =
            (start_fixture(Era::NEWEST).await, ChaCha8Rng::seed_from_u64(seed));
        let (network, network_id) = (fixture.client.get_network(), fixture.client.get_network_id());
        let parameters = &network.genesis.parameters;
        let first_height = fixture.client.get_base_tip().await.unwrap().next().0;
        let mut states = vec![Registry::from_genesis(&network.genesis); first_height as usize];
        for height in (first_height..=300).map(BaseHeight) {
            let mut registry = states[states.len() - 1].clone();
            let tag = generate_tag(&fixture, &registry, height, &mut random);
            // With no fee, every valid renewal of a removed watcher makes it a standing one.
            let context =
                TagContext { network_id, parameters, standing_fee_per_block: Amount::ZERO, height };
            let outputs = tag.clone().into_outputs(network_id, Amount::ZERO);
            let result = registry.apply_tag(&context, &tag, &outputs, Address::verify_signature);
            if let (Ok(()), RegistryTag::Change(signed)) = (result, &tag) {
                changes.push(std::mem::discriminant(&signed.change));
            }
            states.push(registry);
            fixture.mine_registry_tag(tag, Amount::ZERO).await;
            if random.random_bool(0.1) {
                for client in [fixture.client.clone(), Client::new(network.clone()).unwrap()] {
                    let snapshot = match height.0 % 2 {
                        0 => client.read_registry().await,
                        _ => client.connect_and_read_registry().await,
                    };
                    let actual = snapshot.unwrap().unwrap().registry;
                    let expected =
                        states[height.0.saturating_sub(FINALITY_DEPTH) as usize].list_entries();
                    let expected = expected.filter(|entry| entry.kind != WatcherKind::Standing);
                    assert_eq!(
                        Vec::from_iter(actual.list_entries()),
                        Vec::from_iter(expected),
                        "seed {seed}, height {height}"
                    );
                }
            }
        }
    }
    assert_eq!(
        std::collections::HashSet::<_>::from_iter(changes).len(),
        3,
        "a kind of change never succeeded"
    );
}

#[tokio::test]
async fn concurrent_receipts_share_the_confirmation_of_a_takeover() {
    const RECEIPT_COUNT: usize = 64;
    let fixture = start_fixture(Era::NEWEST).await;
    let (client, path) = (&fixture.client, route::LIST_COMMITTEE_CHANGES.path);
    client.read_registry().await.unwrap();
    fixture.chain.lock().take_over(14);
    let watcher_index = usize::from(GENESIS_WATCHER);
    fixture.chain.lock().set_response(watcher_index..watcher_index + 1, path, "[]");
    let genesis_header = Header::from_genesis(&client.get_network().genesis);
    let header = Header { height: SideHeight(1 << 40), ..genesis_header };
    let certified = fixture.chain.lock().sign_header(header);
    let verify_header = |_| client.verify_header(&client.get_nodes()[0], &certified);
    for result in futures::future::join_all((0..RECEIPT_COUNT).map(verify_header)).await {
        let message = result.unwrap_err().to_string();
        assert!(message.contains("confirms the takeover"), "{message}");
    }
    let request_count = fixture.chain.lock().replaced_response_count;
    assert!(request_count <= RECEIPT_COUNT / 4, "the watcher got {request_count} requests");
}

#[tokio::test]
async fn concurrent_submissions_share_one_read_of_the_registry() {
    let mut fixture = start_fixture(Era::NEWEST).await;
    let request_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&request_count);
    let router = axum::Router::new().fallback(async move || {
        counter.fetch_add(1, Ordering::Relaxed);
        axum::http::StatusCode::NOT_FOUND
    });
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let base_url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    fixture.restart_wallet(Network { base_url, ..fixture.client.get_network().clone() });

    let requests = (0..64).map(|_| fixture.client.build_custody_request());
    assert!(futures::future::join_all(requests).await.iter().all(Result::is_err));
    // One request reads the membership tags, and one the watcher's leases.
    assert_eq!(request_count.load(Ordering::Relaxed), 2);
}

#[tokio::test]
async fn tip_takes_a_request_only_if_the_base_ledger_omits_its_header() {
    let fixture = start_fixture(Era::NEWEST).await;
    fixture.sign_new_committee(GENESIS_WATCHER, 1).await;
    let (network, key) =
        (fixture.client.get_network(), fixture.wallet.get_base_key().get_output_key());
    let expected = (
        fixture.client.read_registry().await.unwrap(),
        fixture.client.read_base_balance(&[key]).await.unwrap(),
    );
    assert!(expected.1.confirmed > Amount::ZERO);
    for (has_header, expected_count) in [(true, 0), (false, 2)] {
        let (tip_request_count, base_url) =
            (Arc::new(AtomicUsize::new(0)), network.base_url.clone());
        let counter = Arc::clone(&tip_request_count);
        let router = axum::Router::new().fallback(async move |uri: axum::http::Uri| {
            counter.fetch_add(usize::from(uri.path() == "/blocks/tip/height"), Ordering::Relaxed);
            let client = reqwest::Client::builder().no_proxy().build().unwrap();
            let response = client.get(format!("{base_url}{uri}")).send().await.unwrap();
            let tip = response.headers().get(TIP_HEIGHT_HEADER).filter(|_| has_header);
            (tip.map(|tip| [(TIP_HEIGHT_HEADER, tip.clone())]), response.bytes().await.unwrap())
        });
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let base_url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(axum::serve(listener, router).into_future());
        let client = Client::new(Network { base_url, ..network.clone() }).unwrap();
        let snapshot = client.connect_and_read_registry().await.unwrap();
        assert_eq!((snapshot, client.read_base_balance(&[key]).await.unwrap()), expected);
        assert_eq!(tip_request_count.load(Ordering::Relaxed), expected_count);
    }
}

#[tokio::test]
async fn registry_is_read_while_operators_are_probed_and_again_before_it_expires() {
    let fixture = start_fixture(Era::NEWEST).await;
    let client = &fixture.client;
    let has_successor =
        || client.get_registry_snapshot().registry.is_cosigning(&get_address(SUCCESSOR));
    let start_height = client.get_registry_snapshot().height;
    fixture.sign_new_committee(GENESIS_WATCHER, 1).await;
    let probe = async {
        while client.get_registry_snapshot().height == start_height {
            client.prefer_nearby_operators().await;
        }
    };
    tokio::time::timeout(Duration::from_mins(2), probe).await.unwrap();

    fixture.admit_successor().await;
    let read_time = SystemTime::now() - tovana_client::MAX_REGISTRY_AGE + Duration::from_secs(59);
    client.restore_recent_registry(client.get_registry_snapshot(), read_time);
    let request = client.build_custody_request().await.unwrap();
    assert!(!request.watchers.contains(&get_address(SUCCESSOR)), "the request waited for the read");
    let refresh = async {
        while !has_successor() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_mins(2), refresh).await.unwrap();
}
