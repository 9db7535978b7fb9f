//! A seated operator that signs conflicting votes, or votes for views at the limits of their type.

use std::time::Duration;

use commonware_codec::{DecodeExt as _, Encode as _};
use commonware_consensus::Viewable as _;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::{self, Finalize, Notarize, Nullify, Proposal};
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_cryptography::sha256::Digest;
use commonware_p2p::{Receiver as _, Recipients, Sender as _};
use tovana_ledger::{MemberStatus, Queries};
use tovana_protocol::{Era, Operation, get_consensus_namespace};

use crate::cluster::{Cluster, wait_for};
use crate::mock_operator::spawn_mock_operator;

const FAULTY_INDEX: usize = 3;
pub const VOTE_CHANNEL: usize = 0;
const CERTIFICATE_REQUEST_CHANNEL: usize = 2;
/// Every message starts with its epoch.
pub const EPOCH_PREFIX: &[u8] = &[0];
const EXTREME_VIEWS: [u64; 5] = [u64::MAX, u64::MAX - 1, u64::MAX - 8, 1 << 63, 0];
/// The faulty operator leads in each of these three turns.
const LAST_VIEW: u64 = 96;

pub type Vote = types::Vote<Scheme, Digest>;

fn build_scheme(cluster: &Cluster) -> Scheme {
    let committee = cluster.ledger.genesis.get_committee();
    let keys = committee.get_operators().iter().map(|it| PublicKey::decode(it.0.to_vec()).unwrap());
    let seed = cluster.nodes[FAULTY_INDEX].actor.derive_key().to_seed();
    Scheme::signer(
        &get_consensus_namespace(&cluster.ledger.config.network_id),
        keys.collect::<Vec<_>>().try_into().unwrap(),
        PrivateKey::decode(seed.to_vec()).unwrap(),
    )
    .unwrap()
}

fn sign_votes(scheme: &Scheme, view: u64, parent_view: u64) -> [Vote; 3] {
    let round = Round::new(Epoch::new(0), View::new(view));
    let proposal = Proposal::new(round, View::new(parent_view), Digest([1; 32]));
    [
        Vote::Notarize(Notarize::sign(scheme, proposal.clone()).unwrap()),
        Vote::Finalize(Finalize::sign(scheme, proposal).unwrap()),
        Vote::Nullify(Nullify::sign::<Digest>(scheme, round).unwrap()),
    ]
}

/// `list_votes` gets each view in which an honest operator votes.
async fn assert_votes_are_harmless(list_votes: fn(&Scheme, u64) -> Vec<Vote>) {
    cast_votes(&mut Cluster::configure(Default::default(), 4).await, list_votes).await;
}

async fn cast_votes(cluster: &mut Cluster, list_votes: fn(&Scheme, u64) -> Vec<Vote>) {
    for index in 0..FAULTY_INDEX {
        cluster.start_node(index).await;
    }
    let (scheme, heads) = (build_scheme(cluster), cluster.get_replica(0).watch_view());
    let operator = spawn_mock_operator(cluster, FAULTY_INDEX, async move |mut channels| {
        let mut current_view = 0;
        while current_view == 0 || heads.borrow().header.view < LAST_VIEW {
            let message = channels[VOTE_CHANNEL].1.recv();
            let message = tokio::time::timeout(Duration::from_millis(100), message).await;
            heads.has_changed().expect("the cluster has stopped");
            let Ok(Ok((_, bytes))) = message else { continue };
            let view = Vote::decode(bytes.as_ref()[EPOCH_PREFIX.len()..].to_vec()).unwrap().view();
            if view.get() <= current_view {
                continue;
            }
            current_view = view.get();
            for vote in list_votes(&scheme, current_view) {
                let message = [EPOCH_PREFIX, &vote.encode()].concat();
                channels[VOTE_CHANNEL].0.send(Recipients::All, message, false);
            }
            for view in EXTREME_VIEWS {
                // A request identifier, and the variant of a request.
                let request = [EPOCH_PREFIX, &[0; 9], &view.to_be_bytes()].concat();
                channels[CERTIFICATE_REQUEST_CHANNEL].0.send(Recipients::All, request, false);
            }
        }
    });
    wait_for(operator).await.unwrap();
    // A receipt needs the votes of all three.
    let receipts = cluster.execute_transfers(1, 1).await;
    cluster.assert_proved(2, &receipts).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn votes_in_extreme_views_stop_no_operator() {
    assert_votes_are_harmless(|scheme, view| {
        EXTREME_VIEWS.into_iter().flat_map(|extreme| sign_votes(scheme, extreme, view)).collect()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn proposals_with_extreme_parent_views_stop_no_operator() {
    assert_votes_are_harmless(|scheme, view| {
        let parent_view = EXTREME_VIEWS[view as usize / 32 % EXTREME_VIEWS.len()];
        let [notarize, ..] = sign_votes(scheme, view + 1, parent_view);
        vec![notarize]
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_reports_two_finalize_votes_and_the_ledger_slashes_their_signer() {
    let mut cluster = Cluster::configure_era(Era::NEWEST, Default::default(), 4).await;
    cast_votes(&mut cluster, |scheme, view| {
        (0..2).map(|parent_view| sign_votes(scheme, view + 2, parent_view)[1].clone()).collect()
    })
    .await;
    let (replica, operator) =
        (cluster.get_replica(0), cluster.nodes[FAULTY_INDEX].actor.get_address());
    let [(evidence, guilty)] = replica.take_equivocation_reports().unwrap().try_into().unwrap();
    assert_eq!(guilty, [operator]);
    wait_for(replica.execute(Operation::ReportEquivocation(evidence))).await.unwrap();
    assert_eq!(
        replica.get_view().state.get_member(&operator).unwrap().status,
        MemberStatus::Slashed
    );
}
