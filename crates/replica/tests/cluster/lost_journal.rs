//! What the ledger does to an operator that lost its journal, while no peer shows it its votes.

use std::sync::Arc;

use commonware_codec::DecodeExt as _;
use commonware_p2p::Receiver as _;
use futures::future::BoxFuture;
use tokio::sync::SetOnce;
use tovana_ledger::MemberStatus;
use tovana_protocol::{
    Address, Digest, Equivocation, Era, Operation, Proposal, Signature, Vote, merkle,
};
use tovana_replica::{Block, Interceptor};

use crate::cluster::{Cluster, fail_as_expected, wait_for};
use crate::extreme_views::{EPOCH_PREFIX, VOTE_CHANNEL, Vote as EngineVote};
use crate::mock_operator::spawn_mock_operator;
use crate::mock_peer::MockPeer;

const HEARTBEAT_CHANNEL: usize = 6;

/// Holds a proposal until a peer is connected, because its vote is sent only once.
#[derive(Clone, Default)]
struct ProposalGate {
    leader: Arc<SetOnce<Address>>,
    connection: Arc<SetOnce<()>>,
}

impl Interceptor for ProposalGate {
    fn edit_proposal(
        &self,
        block: Block,
        _: &merkle::Accumulator,
    ) -> BoxFuture<'static, Option<Block>> {
        self.leader.set(block.get_header().leader).ok();
        let connection = Arc::clone(&self.connection);
        Box::pin(async move {
            connection.wait().await;
            Some(block)
        })
    }
}

/// The operators are not connected meanwhile, so they cannot skip the leader of view 1.
async fn find_first_leader(cluster: &mut Cluster) -> usize {
    let (gate, peers) = (ProposalGate::default(), cluster.peers.borrow().clone());
    cluster.peers.send_modify(|peers| peers.iter_mut().for_each(|peer| peer.p2p_address = None));
    for index in 0..4 {
        cluster.nodes[index].interceptor = Some(Arc::new(gate.clone()));
        cluster.start_node(index).await;
    }
    let leader = *wait_for(gate.leader.wait()).await;
    for index in 0..4 {
        cluster.stop_node(index).await;
    }
    cluster.peers.send_replace(peers);
    cluster.nodes.iter().position(|node| node.actor.get_address() == leader).unwrap()
}

/// Starts the leader with an empty disk, and returns its vote for its first proposal.
async fn collect_first_vote(cluster: &mut Cluster, leader_index: usize) -> (Vote, Signature) {
    let gate = ProposalGate::default();
    cluster.nodes[leader_index].interceptor = Some(Arc::new(gate.clone()));
    std::fs::remove_dir_all(cluster.get_directory(leader_index)).unwrap();
    cluster.start_node(leader_index).await;
    let mut heads = cluster.get_replica(leader_index).watch_view();
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let peer = spawn_mock_operator(cluster, (leader_index + 1) % 4, async move |mut channels| {
        let receive_vote = async {
            channels[HEARTBEAT_CHANNEL].1.recv().await.unwrap();
            gate.connection.set(()).unwrap();
            channels[VOTE_CHANNEL].1.recv().await.unwrap().1
        };
        tokio::select! {
            bytes = receive_vote => drop(sender.send(bytes.as_ref()[EPOCH_PREFIX.len()..].to_vec())),
            // The cluster has stopped.
            _ = heads.wait_for(|_| false) => {}
        }
    });
    let vote = EngineVote::decode(wait_for(receiver).await.unwrap()).unwrap();
    let EngineVote::Notarize(vote) = vote else { panic!("the first vote is {vote:?}") };
    peer.await.unwrap();
    cluster.stop_node(leader_index).await;
    let proposal = Proposal { parent_view: 0, header_digest: Digest(vote.proposal.payload.0) };
    let signature = vote.attestation.signature.get().unwrap().as_ref().try_into().unwrap();
    (Vote::Notarize(proposal), Signature(signature))
}

/// Returns the leader's status after a report of its two votes, and of two of each faulty operator.
async fn report_double_vote(faulty_operator_count: usize) -> MemberStatus {
    let mut cluster = Cluster::configure_era(Era::NEWEST, Default::default(), 4).await;
    cluster.tuning.proposal_timeout_ms = 60_000;
    MockPeer::start(&cluster, Vec::new()).await;
    let leader_index = find_first_leader(&mut cluster).await;
    let first_vote = collect_first_vote(&mut cluster, leader_index).await;
    let votes = [first_vote, collect_first_vote(&mut cluster, leader_index).await];
    assert!(votes[0].0.conflicts_with(&votes[1].0));

    let (leader, ledger) = (cluster.nodes[leader_index].actor, &mut cluster.ledger);
    let own = Equivocation { operator: leader.get_address(), epoch: 0, view: 1, votes };
    let mut evidence = vec![own.clone()];
    for offset in 1..=faulty_operator_count {
        let key = cluster.nodes[(leader_index + offset) % 4].actor.derive_key();
        let votes = votes.map(|(vote, _)| {
            (vote, key.sign_message(&vote.build_message(&ledger.config.network_id, 0, 1)))
        });
        evidence.push(Equivocation { operator: key.get_address(), votes, ..own });
    }
    evidence.sort_by_key(|entry| entry.operator);
    let _ = ledger.execute_operation(&Operation::ReportEquivocation(evidence));
    ledger.get_member(leader).status
}

#[tokio::test(flavor = "multi_thread")]
async fn a_double_vote_after_a_lost_journal_costs_no_stake() {
    assert_ne!(report_double_vote(0).await, MemberStatus::Slashed);
}

/// Four operators tolerate one fault, and these are two.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the operator that lost its journal is slashed")]
async fn a_lost_journal_costs_no_stake_if_a_third_of_the_operators_vote_twice() {
    if report_double_vote(1).await == MemberStatus::Slashed {
        fail_as_expected("the operator that lost its journal is slashed");
    }
}
