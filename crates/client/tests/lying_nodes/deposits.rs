//! Deposits on a real base ledger, with operators that all lie: they offer vaults by any signers,
//! and certify any registration. The tests of era 1 have watchers that join and renew as that era
//! requires, and [`crate::registry`] has those of later eras.

use std::time::{Duration, Instant};

use serde_json::json;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::task::JoinHandle;
use tovana_client::api::{VaultState, VaultStatus, route};
use tovana_client::{ClientError, Conflict, DepositProgress, PendingDeposit, UnsafeVault, Wallet};
use tovana_keys::ToBitcoin as _;
use tovana_protocol::base::{LeaseRenewal, Tag};
use tovana_protocol::*;

use crate::fixture::{Fixture, WATCHER};
use crate::mock::Behaviour::{Honest, MisreportsBridge, Refuses, Unavailable};
use crate::mock::{build_coin, build_member, derive_keys};

const OPERATORS: [(u8, Role); 3] = [(0, Role::Operator), (1, Role::Operator), (2, Role::Operator)];
const SUCCESSOR: u8 = 50;
const IMPOSTOR: u8 = 60;
const AMOUNT: Amount = Amount(10_000);
const FEE: Amount = Amount(100);
const MISSING_WATCHER: &str = "has a live lease, and did not sign";
const NO_WATCHER: &str = "no signer is a live cosigning watcher";

struct RunningDeposit {
    task: JoinHandle<Result<(), ClientError>>,
    progress: UnboundedReceiver<DepositProgress>,
}

impl Fixture {
    async fn certify_deposit(&self, watchers: &[u8]) -> Result<PendingDeposit, ClientError> {
        let coins = self.wallet.list_coins().await?;
        let smallest = *coins.iter().min_by_key(|coin| coin.amount).unwrap();
        let watchers = watchers.iter().map(|&index| (index, Role::CosigningWatcher));
        let tip = self.client.get_base_tip().await?;
        self.chain.lock().vault_offer = (OPERATORS.into_iter().chain(watchers).collect(), tip);
        self.wallet.certify_deposit(AMOUNT, FEE, DepositPurpose::Balance, &[smallest]).await
    }

    async fn expect_refusal(&self, watchers: &[u8], expected: &str) {
        let error = self.certify_deposit(watchers).await.unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }

    fn publish_action(&self, signer: u8, sender: u8, action: Action) {
        let key = derive_keys(signer).identity;
        let signed = SignedAction::sign(self.client.get_network_id(), &key, 0, action);
        let sender = derive_keys(sender).get_address();
        self.chain.lock().watcher_actions.push(SignedAction { sender, ..signed });
    }

    /// Each approval is the index of its signer, and of the member that it names.
    fn publish_join(&self, applicant: u8, approvals: &[(u8, u8)]) {
        let member = build_member(applicant, Role::CosigningWatcher);
        let digest = member.compute_approval_digest(self.client.get_network_id());
        let sign_approval = |&(signer, named): &(u8, u8)| {
            (derive_keys(named).get_address(), derive_keys(signer).identity.sign_digest(&digest))
        };
        let endpoint = Endpoint { url: String::new(), consensus_address: None };
        let approvals = approvals.iter().map(sign_approval).collect();
        let application = Application { member, endpoint, approvals };
        self.publish_action(applicant, applicant, Action::Join(Box::new(application)));
    }

    async fn renew_lease(&self, signer: u8, watcher: u8) {
        let (key, tip) = (derive_keys(signer).identity, self.client.get_base_tip().await.unwrap());
        let renewal = LeaseRenewal::sign(self.client.get_network_id(), &key, tip);
        let renewal = LeaseRenewal { watcher: derive_keys(watcher).get_address(), ..renewal };
        let outputs = vec![Tag::LeaseRenewal(renewal).to_output().to_bitcoin()];
        let poster = Wallet::new(self.client.clone(), derive_keys(WATCHER));
        self.confirm_transaction(&poster.sign_base_payment(outputs, FEE, &[]).await.unwrap()).await;
    }

    async fn expire_leases(&self) {
        self.admin.mine_blocks(self.client.get_parameters().cosigner_lease + 1).await.unwrap();
    }

    fn start_deposit(&self, deposit: &PendingDeposit) -> RunningDeposit {
        let (wallet, deposit) = (self.wallet.clone(), deposit.clone());
        let (sender, progress) = unbounded_channel();
        let report = move |progress| drop(sender.send(progress));
        let task = tokio::spawn(async move { wallet.complete_deposit(&deposit, report).await });
        RunningDeposit { task, progress }
    }

    async fn is_published(&self, deposit: &PendingDeposit) -> bool {
        let txid = deposit.list_vaults().next().unwrap().outpoint.txid.to_bitcoin();
        self.client.get_base_client().get_transaction(txid).await.unwrap().is_some()
    }
}

impl RunningDeposit {
    /// Returns the progress up to the first that `is_expected`.
    async fn wait_for(
        &mut self,
        is_expected: fn(&DepositProgress) -> bool,
    ) -> Vec<DepositProgress> {
        let mut events = Vec::new();
        while !events.last().is_some_and(is_expected) {
            events.push(self.progress.recv().await.expect("the deposit is still running"));
        }
        events
    }
}

#[tokio::test]
async fn vault_without_the_live_watcher_is_refused_despite_a_receipt() {
    let fixture = Fixture::start_in_era_1().await;
    fixture.expect_refusal(&[], MISSING_WATCHER).await;

    // The genesis lease is over, and the operators forge the watcher's approval and departure.
    fixture.expire_leases().await;
    fixture.renew_lease(WATCHER, WATCHER).await;
    fixture.admin.mine_blocks(fixture.client.get_parameters().cosigner_lease - 1).await.unwrap();
    fixture.publish_join(IMPOSTOR, &[(0, 0), (1, 1), (2, 2), (0, WATCHER)]);
    fixture.publish_action(0, WATCHER, Action::Leave);
    fixture.expect_refusal(&[IMPOSTOR], MISSING_WATCHER).await;
    fixture.certify_deposit(&[WATCHER]).await.unwrap();
}

#[tokio::test]
async fn retired_committee_cannot_appoint_the_only_watcher() {
    let fixture = Fixture::start_in_era_1().await;
    // The genesis committee has retired, and its watcher is gone. It signs a history of its own,
    // in which it hands over to accomplices.
    fixture.chain.lock().replace_committee(10..14);
    fixture.expire_leases().await;
    fixture.publish_join(IMPOSTOR, &[(0, 0), (1, 1), (2, 2), (0, WATCHER)]);
    fixture.renew_lease(IMPOSTOR, IMPOSTOR).await;
    fixture.expect_refusal(&[IMPOSTOR], NO_WATCHER).await;

    fixture.client.trust_watcher(derive_keys(IMPOSTOR).get_address()).await;
    fixture.certify_deposit(&[IMPOSTOR]).await.unwrap();
}

#[tokio::test]
async fn approved_successor_is_required_and_replaces_a_watcher_that_left() {
    let fixture = Fixture::start_in_era_1().await;
    fixture.publish_join(SUCCESSOR, &[(WATCHER, WATCHER)]);
    fixture.renew_lease(SUCCESSOR, SUCCESSOR).await;
    fixture.expect_refusal(&[WATCHER], MISSING_WATCHER).await;

    fixture.publish_action(WATCHER, WATCHER, Action::Leave);
    fixture.certify_deposit(&[SUCCESSOR]).await.unwrap();
    fixture.publish_join(SUCCESSOR + 1, &[(SUCCESSOR, SUCCESSOR)]);
    fixture.publish_action(SUCCESSOR, SUCCESSOR, Action::Leave);
    fixture.certify_deposit(&[SUCCESSOR + 1]).await.unwrap();
}

#[tokio::test]
async fn silent_watcher_is_passed_over_until_it_renews_its_lease() {
    let fixture = Fixture::start_in_era_1().await;
    fixture.publish_join(SUCCESSOR, &[(WATCHER, WATCHER)]);
    fixture.expire_leases().await;
    fixture.renew_lease(IMPOSTOR, WATCHER).await;
    let deposit = fixture.certify_deposit(&[SUCCESSOR]).await.unwrap();

    fixture.renew_lease(WATCHER, WATCHER).await;
    let error =
        fixture.wallet.complete_deposit(&deposit, |_| panic!("expected no broadcast")).await;
    assert!(error.unwrap_err().to_string().contains(MISSING_WATCHER));
    assert!(!fixture.is_published(&deposit).await);
}

#[tokio::test]
async fn stale_certificate_is_never_broadcast() {
    let fixture = Fixture::start_in_era_1().await;
    let deposit = fixture.certify_deposit(&[WATCHER]).await.unwrap();
    let resume_deposit = async || {
        let result = fixture.wallet.complete_deposit(&deposit, |_| panic!("expected no broadcast"));
        result.await.unwrap_err().to_string()
    };
    fixture.expire_leases().await;
    assert!(resume_deposit().await.contains(NO_WATCHER));
    fixture.admin.mine_blocks(fixture.client.get_parameters().certificate_lifetime).await.unwrap();
    fixture.renew_lease(WATCHER, WATCHER).await;
    assert!(resume_deposit().await.contains("expired"));
    assert!(!fixture.is_published(&deposit).await);
}

#[tokio::test]
async fn evicted_deposit_is_cancelled_once_its_vault_is_unsafe() {
    let fixture = Fixture::start().await;
    let deposit = fixture.certify_deposit(&[WATCHER]).await.unwrap();
    fixture.expire_leases().await;
    let running = fixture.start_deposit(&PendingDeposit { is_new: false, ..deposit });
    let error = fixture.mine_until(running.task).await.unwrap().unwrap_err();
    assert!(matches!(error, ClientError::DepositConflict(Conflict::SpentInput { .. })), "{error}");
    assert_eq!(fixture.wallet.list_coins().await.unwrap()[0].amount.to_sat(), 1_000_000 - 101);
}

#[tokio::test]
async fn deposit_whose_input_was_replaced_fails() {
    let fixture = Fixture::start().await;
    let sign_split = async |fee| {
        let outputs = vec![build_coin(200, 20_000)];
        fixture.wallet.sign_base_payment(outputs, Amount(fee), &[]).await.unwrap()
    };
    let (parent, replacement) = (sign_split(10).await, sign_split(5_000).await);
    fixture.client.broadcast_transaction(&parent).await.unwrap();
    let deposit = fixture.certify_deposit(&[WATCHER]).await.unwrap();
    fixture.confirm_transaction(&replacement).await;
    let error =
        fixture.mine_until(fixture.start_deposit(&deposit).task).await.unwrap().unwrap_err();
    assert!(matches!(error, ClientError::DepositConflict(Conflict::SpentInput { .. })), "{error}");
}

#[tokio::test]
async fn deposit_without_change_is_bumped_up_to_its_fee_limit() {
    let fixture = Fixture::start().await;
    fixture.admin.request_coins(vec![build_coin(200, AMOUNT.0 + FEE.0)]).await.unwrap();
    fixture.admin.mine_blocks(1).await.unwrap();
    let deposit = fixture.certify_deposit(&[WATCHER]).await.unwrap();
    assert_eq!(deposit.terms.change_amount, Amount::ZERO);
    fixture.set_fee_rate(5_000).await;

    let mut running = fixture.start_deposit(&deposit);
    let is_limited = |event: &_| matches!(event, DepositProgress::FeeLimited { .. });
    let events = fixture.mine_until(running.wait_for(is_limited)).await;
    assert_eq!(
        events[1..],
        [
            DepositProgress::FeeBumped { fee: Amount(300) },
            DepositProgress::FeeLimited { max_fee: Amount(400) }
        ]
    );
    running.task.abort();

    let mut running =
        fixture.start_deposit(&PendingDeposit { max_fee: Some(Amount(50_000)), ..deposit });
    let is_confirmed = |event: &_| matches!(event, DepositProgress::Confirmed { .. });
    fixture.mine_until(running.wait_for(is_confirmed)).await;
}

/// The successor is the only honest node, and it does not answer.
async fn start_with_hidden_successor() -> Fixture {
    let mut fixture = Fixture::start_in_era_1().await;
    fixture.chain.lock().behaviours.fill(MisreportsBridge);
    fixture.add_watcher(SUCCESSOR, Unavailable).await;
    fixture.publish_join(SUCCESSOR, &[(WATCHER, WATCHER)]);
    fixture.renew_lease(SUCCESSOR, SUCCESSOR).await;
    fixture
}

#[tokio::test]
async fn listed_watcher_is_required_although_it_does_not_answer() {
    let fixture = start_with_hidden_successor().await;
    fixture.expect_refusal(&[WATCHER], MISSING_WATCHER).await;
    fixture.certify_deposit(&[WATCHER, SUCCESSOR]).await.unwrap();
}

#[tokio::test]
async fn operators_cannot_remove_a_live_watcher_from_the_node_list() {
    let fixture = start_with_hidden_successor().await;
    let address = derive_keys(SUCCESSOR).get_address();
    assert!(fixture.client.discover_nodes().await.unwrap().find_node(&address).is_some());
    fixture.expire_leases().await;
    assert!(fixture.client.discover_nodes().await.unwrap().find_node(&address).is_none());
}

#[tokio::test]
async fn operators_cannot_change_the_url_of_a_watcher() {
    let fixture = Fixture::start().await;
    let watcher = &fixture.client.get_nodes()[usize::from(WATCHER)];
    let mut members = watcher.call(&route::LIST_MEMBERS, &[], &()).await.unwrap();
    members[0].member = build_member(WATCHER, Role::CosigningWatcher);
    members[0].api_url = Some(fixture.client.get_nodes()[0].get_entry().api_url.clone());
    fixture.chain.lock().set_response(0..4, route::LIST_MEMBERS.path, json!(members[..1]));
    for behaviour in [Honest, Unavailable] {
        fixture.chain.lock().behaviours[usize::from(WATCHER)] = behaviour;
        let network = fixture.client.discover_nodes().await.unwrap();
        assert_eq!(network.nodes[0].api_url, watcher.get_entry().api_url);
    }
}

#[tokio::test]
async fn listing_gives_a_watcher_neither_a_lease_nor_trust() {
    let mut fixture = Fixture::start_in_era_1().await;
    fixture.add_watcher(IMPOSTOR, Honest).await;
    fixture.certify_deposit(&[WATCHER]).await.unwrap();
    fixture.expire_leases().await;
    fixture.renew_lease(IMPOSTOR, IMPOSTOR).await;
    fixture.expect_refusal(&[IMPOSTOR], NO_WATCHER).await;
}

#[tokio::test]
async fn credit_is_not_reported_before_the_last_confirmation() {
    let fixture = Fixture::start().await;
    fixture.chain.lock().behaviours.fill(MisreportsBridge);
    let mut running = fixture.start_deposit(&fixture.certify_deposit(&[WATCHER]).await.unwrap());
    let is_credited = |event: &_| matches!(event, DepositProgress::Credited { .. });
    let events = fixture.mine_until(running.wait_for(is_credited)).await;
    assert_eq!(events[events.len() - 2], DepositProgress::Confirmed { confirmation_count: 6 });
}

#[tokio::test]
async fn coin_that_its_sender_can_replace_is_selected_last() {
    let fixture = Fixture::start().await;
    fixture.admin.request_coins(vec![build_coin(IMPOSTOR, 3_000_000)]).await.unwrap();
    let confirmed = fixture.wallet.list_coins().await.unwrap()[0].outpoint;
    let sender = Wallet::new(fixture.client.clone(), derive_keys(IMPOSTOR));
    let incoming = sender.sign_base_payment(vec![build_coin(200, 2_000_000)], FEE, &[]).await;
    fixture.client.broadcast_transaction(&incoming.unwrap()).await.unwrap();
    let payment = fixture.wallet.sign_base_payment(vec![build_coin(1, 500)], FEE, &[]).await;
    assert_eq!(payment.unwrap().input[0].previous_output, confirmed);
}

#[tokio::test]
async fn certificate_with_a_forged_signature_is_refused() {
    let fixture = Fixture::start().await;
    let mut response = fixture.certify_deposit(&[WATCHER]).await.unwrap().response;
    response.certificates[0].signatures[0].1 = Signature([0; 64]);
    fixture.chain.lock().set_response(0..5, route::REQUEST_DEPOSIT.path, json!(response));
    fixture.expect_refusal(&[WATCHER], "no valid signature").await;
}

#[tokio::test]
async fn vault_that_the_ledger_does_not_register_is_refused() {
    let fixture = Fixture::start().await;
    fixture.chain.lock().behaviours.fill(Refuses);
    let error = fixture.certify_deposit(&[WATCHER]).await.unwrap_err();
    assert!(matches!(error, ClientError::Unavailable { .. }), "{error}");
}

#[tokio::test]
async fn deposit_is_credited_only_when_an_honest_node_reports_its_vault() {
    let fixture = Fixture::start().await;
    let deposit = fixture.certify_deposit(&[WATCHER]).await.unwrap();
    let vault = deposit.list_vaults().next().unwrap();
    let foreign_vault = Vault { recipient: Address([1; 32]), ..vault.clone() };
    fixture.client.prefer_operator(&derive_keys(0).get_address());
    // The first `node_count` nodes report that `credited` is credited.
    let report_credit = |node_count, credited: &Vault| {
        let mut chain = fixture.chain.lock();
        let status = VaultStatus { vault: credited.clone(), state: VaultState::Credited };
        chain.set_response(0..node_count, route::GET_VAULT.path, json!(status));
        let status = VaultStatus { vault: vault.clone(), state: VaultState::Registered };
        chain.set_response(node_count..5, route::GET_VAULT.path, json!(status));
    };
    let mut running = fixture.start_deposit(&deposit);
    running.wait_for(|event| matches!(event, DepositProgress::Broadcast { .. })).await;
    report_credit(0, vault);
    fixture.admin.mine_blocks(fixture.client.get_parameters().confirmations).await.unwrap();
    for (node_count, credited) in [(0, vault), (1, vault), (5, &foreign_vault)] {
        report_credit(node_count, credited);
        // A poll asks each of 5 nodes at most twice, so 21 requests include a whole poll.
        fixture.chain.lock().replaced_response_count = 0;
        while fixture.chain.lock().replaced_response_count < 21 {
            assert!(!running.task.is_finished(), "{node_count} nodes ended the deposit");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
    report_credit(5, vault);
    running.wait_for(|event| matches!(event, DepositProgress::Credited { .. })).await;
    running.task.await.unwrap().unwrap();
}

#[tokio::test]
async fn equal_base_payments_have_distinct_txids() {
    let fixture = Fixture::start().await;
    let sign_payment = async || {
        fixture.wallet.sign_base_payment(vec![build_coin(1, 500)], FEE, &[]).await.unwrap()
    };
    let (first, second) = (sign_payment().await, sign_payment().await);
    assert_ne!(first.compute_txid(), second.compute_txid());
    fixture.confirm_transaction(&first).await;
}

#[tokio::test]
async fn base_payment_with_a_missing_parent_fails_only_after_a_final_conflict() {
    for (has_ancestors, is_replaced) in [(true, false), (true, true), (false, false)] {
        let fixture = Fixture::start().await;
        let wallet = fixture.wallet.clone();
        let sign_payment =
            async || wallet.sign_base_payment(vec![build_coin(1, 500)], FEE, &[]).await.unwrap();
        let (parent, replacement) = (sign_payment().await, sign_payment().await);
        fixture.client.broadcast_transaction(&parent).await.unwrap();
        let payment = sign_payment().await;
        let mut ancestors = wallet.list_unsettled_ancestors(&payment).await.unwrap();
        assert_eq!(ancestors[0], parent);
        ancestors.retain(|_| has_ancestors);
        fixture.admin.drop_transactions(None).await.unwrap();
        if is_replaced {
            fixture.confirm_transaction(&replacement).await;
        }
        let complete =
            async move { wallet.complete_stored_payment(&payment, &ancestors, |_| {}).await };
        match fixture.mine_until(tokio::spawn(complete)).await.unwrap() {
            Ok(()) => assert!(has_ancestors && !is_replaced),
            Err(ClientError::PaymentConflict(Conflict::SpentInput { .. })) => assert!(is_replaced),
            Err(ClientError::MissingParent { .. }) => assert!(!has_ancestors),
            Err(error) => panic!("{error}"),
        }
    }
}

#[tokio::test]
async fn deposit_fails_only_when_the_conflicting_spend_is_final() {
    let fixture = Fixture::start().await;
    let deposit = fixture.certify_deposit(&[WATCHER]).await.unwrap();
    let conflict = fixture.wallet.sign_base_payment(Vec::new(), FEE, &[]).await.unwrap();
    fixture.confirm_transaction(&conflict).await;
    fixture.admin.mine_blocks(fixture.client.get_parameters().confirmations - 2).await.unwrap();
    let mut running = fixture.start_deposit(&deposit);
    running.wait_for(|event| matches!(event, DepositProgress::Broadcast { .. })).await;
    running.task.abort();

    fixture.admin.mine_blocks(1).await.unwrap();
    let result =
        fixture.wallet.complete_deposit(&deposit, |_| panic!("expected no progress")).await;
    assert!(matches!(result, Err(ClientError::DepositConflict(_))), "{result:?}");
}

#[tokio::test]
async fn certificate_expires_a_challenge_window_early_but_keeps_half_of_its_lifetime() {
    for (challenge_window, usable_blocks) in [(480, 2_400), (2_000, 1_440)] {
        let mut fixture = Fixture::start().await;
        let mut network = fixture.client.get_network().clone();
        network.genesis.parameters.challenge_window = challenge_window;
        network.genesis.parameters.certificate_lifetime = 2_880;
        fixture.chain.lock().genesis = network.genesis.clone();
        fixture.restart_wallet(network);
        let deposit = fixture.certify_deposit(&[WATCHER]).await.unwrap();
        fixture.admin.mine_blocks(usable_blocks).await.unwrap();
        let tip = fixture.client.get_base_tip().await.unwrap();
        let result =
            fixture.wallet.complete_deposit(&deposit, |_| panic!("expected no broadcast")).await;
        assert_eq!(
            result.unwrap_err().to_string(),
            UnsafeVault::Expired { expiry: tip, tip }.to_string()
        );
    }
}

#[test]
fn default_fee_limit_is_four_fees_or_a_hundredth_of_the_amount() {
    assert_eq!(PendingDeposit::compute_max_fee(Amount(10_000), FEE), Amount(400));
    assert_eq!(PendingDeposit::compute_max_fee(Amount(50_000), FEE), Amount(500));
}

#[tokio::test]
async fn coins_fund_a_deposit_up_to_their_sum() {
    let fixture = Fixture::start().await;
    let coins = fixture.wallet.list_coins().await.unwrap();
    assert!(fixture.wallet.can_fund_deposit(&coins, Amount(1_000_000)));
    assert!(!fixture.wallet.can_fund_deposit(&coins, Amount(1_000_001)));
}

#[tokio::test]
async fn registration_of_an_overdue_deposit_is_posted_after_a_grace_period() {
    let fixture = Fixture::start().await;
    let deposit = fixture.certify_deposit(&[WATCHER]).await.unwrap();
    fixture.chain.lock().behaviours.fill(Unavailable);
    fixture.chain.lock().set_response(0..5, route::RELAY_EXIT.path, "");
    let (mut running, start) = (fixture.start_deposit(&deposit), Instant::now());
    running.wait_for(|event| matches!(event, DepositProgress::Broadcast { .. })).await;
    let Parameters { confirmations, fronting_timeout, .. } = *fixture.client.get_parameters();
    fixture.admin.mine_blocks(confirmations + fronting_timeout + 1).await.unwrap();
    while fixture.chain.lock().replaced_response_count == 0 {
        assert!(start.elapsed() < Duration::from_secs(60), "the wallet asked no node for a relay");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(start.elapsed() >= Duration::from_secs(10));
}

#[tokio::test]
async fn recent_list_of_watchers_is_not_requested_again() {
    let fixture = Fixture::start().await;
    let deposit = fixture.certify_deposit(&[WATCHER]).await.unwrap();
    fixture.chain.lock().set_response(0..5, route::LIST_WATCHER_ACTIONS.path, "[]");
    let mut running = fixture.start_deposit(&deposit);
    running.wait_for(|event| matches!(event, DepositProgress::Broadcast { .. })).await;
    assert_eq!(fixture.chain.lock().replaced_response_count, 0);
}

#[tokio::test]
async fn refusal_does_not_request_a_new_list_of_watchers_twice() {
    let mut fixture = Fixture::start().await;
    let deposit = fixture.certify_deposit(&[WATCHER]).await.unwrap();
    fixture.expire_leases().await;
    fixture.restart_wallet(fixture.client.get_network().clone());
    fixture.chain.lock().set_response(0..1, route::LIST_WATCHER_ACTIONS.path, "[]");
    let result =
        fixture.wallet.complete_deposit(&deposit, |_| panic!("expected no broadcast")).await;
    assert!(result.unwrap_err().to_string().contains(NO_WATCHER));
    assert!(fixture.chain.lock().replaced_response_count <= 1);
}

#[tokio::test]
async fn deposit_whose_parent_was_dropped_is_not_reported_as_failed() {
    for has_ancestors in [true, false] {
        let fixture = Fixture::start().await;
        let parent =
            fixture.wallet.sign_base_payment(vec![build_coin(200, 20_000)], FEE, &[]).await;
        fixture.client.broadcast_transaction(&parent.unwrap()).await.unwrap();
        let mut record = json!(fixture.certify_deposit(&[WATCHER]).await.unwrap());
        record.as_object_mut().unwrap().retain(|name, _| has_ancestors || name != "ancestors");
        fixture.admin.drop_transactions(None).await.unwrap();
        fixture.chain.lock().behaviours.fill(MisreportsBridge);
        let running = fixture.start_deposit(&serde_json::from_value(record).unwrap());
        match fixture.mine_until(running.task).await.unwrap() {
            Ok(()) => assert!(has_ancestors),
            Err(ClientError::MissingParent { .. }) => assert!(!has_ancestors),
            Err(error) => panic!("{error}"),
        }
    }
}

#[tokio::test]
async fn fee_bump_and_payment_spend_no_reserved_coin() {
    let mut fixture = Fixture::start().await;
    let reserved = fixture.wallet.list_coins().await.unwrap()[0].outpoint;
    fixture.wallet =
        fixture.wallet.clone().with_reserved_coins(move || async move { Ok(vec![reserved]) });
    // An exit's post and a connector are signed by this call too.
    assert!(fixture.wallet.sign_base_payment(Vec::new(), FEE, &[]).await.is_err());
    fixture.admin.request_coins(vec![build_coin(200, AMOUNT.0 + FEE.0)]).await.unwrap();
    fixture.admin.mine_blocks(1).await.unwrap();
    let deposit = fixture.certify_deposit(&[WATCHER]).await.unwrap();
    fixture.set_fee_rate(5_000).await;
    let mut running = fixture.start_deposit(&deposit);
    let is_limited = |event: &_| matches!(event, DepositProgress::FeeLimited { .. });
    fixture.mine_until(running.wait_for(is_limited)).await;
    assert!(fixture.client.get_base_client().get_spend(reserved).await.unwrap().is_none());
}

#[tokio::test]
async fn fee_bump_evicts_no_payment_that_spends_the_previous_one() {
    let fixture = Fixture::start().await;
    let deposit = fixture.certify_deposit(&[WATCHER]).await.unwrap();
    fixture.set_fee_rate(5_000).await;
    let is_limited = |event: &_| matches!(event, DepositProgress::FeeLimited { .. });
    let mut running = fixture.start_deposit(&deposit);
    fixture.mine_until(running.wait_for(is_limited)).await;
    running.task.abort();
    let payment =
        fixture.wallet.sign_base_payment(vec![build_coin(1, 500)], FEE, &[]).await.unwrap();
    fixture.client.broadcast_transaction(&payment).await.unwrap();

    let mut running =
        fixture.start_deposit(&PendingDeposit { max_fee: Some(Amount(2_000)), ..deposit });
    let events = fixture.mine_until(running.wait_for(is_limited)).await;
    let base = fixture.client.get_base_client();
    assert!(base.get_transaction(payment.compute_txid()).await.unwrap().is_some());
    assert_eq!(events[1], DepositProgress::FeeBumped { fee: Amount(1_600) });
}
