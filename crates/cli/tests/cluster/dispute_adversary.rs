//! What a faulty party can do with its own keys against a local devnet, with no node of its own.

use anyhow::{Context as _, Result, bail};
use tovana_bridge::presign::{
    Config, Coordinator, Environment, Progress, Request, Response, Roster, Signer,
};
use tovana_bridge::{DepositTerms, sign_branch, sign_claim, sign_paddings};
use tovana_chain::{BaseKey, Keys, ToBitcoin as _, ToProtocol as _};
use tovana_client::api::route;
use tovana_dispute::graph::Graph;
use tovana_dispute::setup::{ChannelSeed, Confirmation, Offer, RootBond};
use tovana_guard::dispute::{Channel, ChannelKind};
use tovana_guard::peer_requests::{
    AssignPermits, ConfirmChannel, GetGraph, OpenChannel, PresignCall,
};
use tovana_harness::devnet::{Devnet, NodeId};
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_protocol::base::{OutPoint, SEQUENCE_FINAL, Transaction, TxIn, TxOut};
use tovana_protocol::game::Statement;
use tovana_protocol::graph::{CLAIM_CONNECTOR_VOUT, FanOutTree};
use tovana_protocol::{Address, Amount, BaseHeight, DepositPurpose, Member, Role, VaultIndex};

use crate::dispute_steps::{CHEATER, TIMEOUT, get_member};

/// Creates a confirmed output of `amount` under `key`.
pub async fn create_output(devnet: &Devnet, key: &BaseKey, amount: Amount) -> Result<OutPoint> {
    let output = TxOut::to_key(key.get_output_key(), amount).to_bitcoin();
    let txid = devnet.base_admin.request_coins(vec![output.clone()]).await?;
    let transaction = devnet.base.get_transaction(txid).await?.context("no faucet transaction")?;
    let vout = transaction.output.iter().position(|it| *it == output).context("no output")?;
    devnet.base_admin.mine_blocks(1).await?;
    Ok(OutPoint { txid: txid.to_protocol(), vout: vout as u32 })
}

/// Creates a confirmed channel root, which holds `channel_bond`.
pub async fn create_channel_root(devnet: &Devnet, seed: &ChannelSeed) -> Result<OutPoint> {
    create_output(devnet, &seed.derive_key(), devnet.network.genesis.parameters.channel_bond).await
}

pub fn sign_spend(
    (outpoint, amount): (OutPoint, Amount),
    key: &BaseKey,
    outputs: Vec<TxOut>,
) -> bitcoin::Transaction {
    let inputs = vec![TxIn::new(outpoint, SEQUENCE_FINAL)];
    let mut transaction = Transaction::new(inputs, outputs).to_bitcoin();
    key.sign_input(
        &mut transaction,
        0,
        &[TxOut::to_key(key.get_output_key(), amount).to_bitcoin()],
    );
    transaction
}

pub async fn finalize_package(devnet: &Devnet, package: &[bitcoin::Transaction]) -> Result<()> {
    devnet.base.broadcast_package(package).await?;
    devnet.base_admin.mine_blocks(devnet.network.genesis.parameters.confirmations).await?;
    Ok(())
}

/// Finalizes the cheater's complete Claims on indexes below 1,024, and returns their connectors.
pub async fn file_claims<const N: usize>(
    devnet: &Devnet,
    indexes: [VaultIndex; N],
) -> Result<[bitcoin::OutPoint; N]> {
    let tree = get_member(devnet, CHEATER)?.get_claim_tree();
    let key = devnet.config.derive_keys(CHEATER).claim;
    let claims = indexes.map(|index| sign_claim(&tree, index, &key).unwrap());
    let branch = sign_branch(&tree, VaultIndex(0), &key).unwrap();
    let mut package = [&branch[..], &claims].concat();
    if devnet.network.genesis.get_claim_terms().is_padded {
        let txids = claims.iter().map(|claim| claim.compute_txid().to_protocol());
        package.extend(txids.flat_map(|txid| sign_paddings(txid, &key)));
    }
    finalize_package(devnet, &package).await?;
    Ok(claims.map(|claim| bitcoin::OutPoint::new(claim.compute_txid(), CLAIM_CONNECTOR_VOUT)))
}

/// Gets the claimant's acceptance, and returns the confirmation without sending it.
pub async fn offer_channel(
    devnet: &Devnet,
    challenger: &Keys,
    claimant: NodeId,
    seed: &ChannelSeed,
    channel_root: OutPoint,
) -> Result<(Graph, ConfirmChannel)> {
    let (genesis, member) = (&devnet.network.genesis, get_member(devnet, claimant)?);
    let network_id = genesis.compute_network_id();
    let settled = devnet.connect_node(claimant)?.call(&route::GET_SETTLEMENT, &[], &()).await?;
    let statement = Statement {
        program_root: tovana_prover::find_network_program(genesis)?.get_root(),
        start_height: settled.height,
        start_state: settled.digest,
        channel_root,
        claim_root: member.claim_root,
    };
    let (parameters, identity) = (&genesis.parameters, &challenger.identity);
    let offer = Offer::new(&network_id, parameters, statement, member.claim_key, identity, seed)?;
    let root_bond = genesis.era_2.map(|_| RootBond {
        amount: parameters.channel_bond,
        claimant_key: member.payout_key,
        challenger_key: challenger.payout.get_output_key(),
    });
    let offer = Offer { root_bond, ..offer };
    let (peers, request) = (devnet.connect_peers(identity.clone())?, OpenChannel { offer });
    let send_offer = async || Ok(Some(peers.call(&member.address, &request, TIMEOUT).await?));
    let acceptance = wait_for("the offer is accepted", TIMEOUT, send_offer).await?;
    let (kind, offer) = (ChannelKind::Primary, request.offer);
    let graph = acceptance.verify(&offer)?;
    let terms = Channel::new(kind, offer.clone(), &graph).build_receipt_terms(member.address);
    let (confirmation, signature) =
        (Confirmation::sign(&graph, seed), terms.sign(&network_id, challenger));
    Ok((graph, ConfirmChannel { kind, offer, confirmation, signature }))
}

/// Reserves indexes for the cheater, which never uses them.
pub async fn skip_vault_indexes(devnet: &Devnet, index_count: u32) -> Result<()> {
    let peers = devnet.connect_peers(devnet.config.derive_keys(CHEATER).identity)?;
    let request = PresignCall(Request::Reserve { vault_count: 64, highest: None });
    for _ in 0..index_count / 64 {
        wait_until("the watcher reserves indexes", TIMEOUT, async || {
            let response = peers.call(&devnet.get_address(WATCHER), &request, TIMEOUT).await?;
            Ok(matches!(response, Response::Reserved(_)))
        })
        .await?;
    }
    Ok(())
}

/// The view of the cheater's second identity, which signs whatever it is asked to.
struct AliasEnvironment {
    members: Vec<Member>,
    base_height: BaseHeight,
    reject_trees: Vec<FanOutTree>,
}

impl Environment for AliasEnvironment {
    fn get_base_height(&self) -> BaseHeight {
        self.base_height
    }

    fn get_member(&self, address: &Address) -> Option<Member> {
        self.members.iter().find(|member| member.address == *address).cloned()
    }

    fn is_spent(&self, _: &OutPoint) -> bool {
        false
    }

    fn list_accepted_channels(&self) -> Vec<FanOutTree> {
        self.reject_trees.clone()
    }

    fn list_required_channels(&self, _: &Member) -> Option<Vec<FanOutTree>> {
        Some(Vec::new())
    }

    fn generate_entropy(&self) -> [u8; 32] {
        [1; 32]
    }
}

/// Has the members sign a vault `gap` indexes past all others, which stays unregistered with
/// unspent deposit inputs. The cheater signs with its claim tree under a second address. It must
/// have signed the vault `signed_index`.
pub async fn certify_hidden_vault(
    devnet: &Devnet,
    signed_index: VaultIndex,
    gap: u32,
) -> Result<VaultIndex> {
    let (genesis, keys) = (&devnet.network.genesis, devnet.config.derive_keys(CHEATER));
    let (cheater, watcher) = (get_member(devnet, CHEATER)?, get_member(devnet, WATCHER)?);
    let peers = devnet.connect_peers(keys.identity.clone())?;
    let coin = create_output(devnet, &keys.payout, Amount(1_000_000)).await?;
    let assigned = peers.call(&watcher.address, &AssignPermits { count: 1 }, TIMEOUT).await?;
    let terms = DepositTerms {
        inputs: [vec![coin], assigned.permits].concat(),
        amount: Amount(1_000_000),
        recipient: cheater.address,
        purpose: DepositPurpose::Balance,
        change_key: cheater.payout_key,
        change_amount: Amount::ZERO,
    };
    skip_vault_indexes(devnet, gap).await?;

    let graph = peers.call(&watcher.address, &GetGraph(signed_index), TIMEOUT).await?;
    let graph = graph.context("the watcher has no graph")?;
    let position = graph.proposal.signers.iter().position(|signer| signer == cheater);
    let channels = &graph.rejects[position.context("the cheater is not a signer")?];
    let base_height = assigned.settled_height;
    let environment = AliasEnvironment {
        members: genesis.members.clone(),
        base_height,
        reject_trees: channels.iter().map(|channel| channel.reject_tree).collect(),
    };
    let mut alias_keys = Keys::from_seed([9; 32]);
    alias_keys.claim = keys.claim;
    let alias = alias_keys.build_member(Role::Operator, cheater.claim_root);
    let config = Config::from_genesis(genesis);
    let alias_signer = Signer::new(config.clone(), alias_keys, None);

    let others = genesis.members.iter().filter(|member| ![cheater, watcher].contains(member));
    let operators = others.chain([&alias]).cloned().collect();
    let roster = Roster { base_height, operators, quorum: 3, watchers: vec![watcher.clone()] };
    let mut coordinator = Coordinator::new(config, cheater.address);
    let mut attempt = coordinator.start_attempt(&roster, vec![terms], Default::default())?;
    loop {
        let (request, mut responses) = (PresignCall(attempt.get_request().clone()), Vec::new());
        for signer in attempt.get_recipients().iter().map(|member| member.address) {
            responses.push(Some(if signer == alias.address {
                alias_signer.handle_request(&environment, cheater.address, request.0.clone()).0
            } else {
                peers.call(&signer, &request, TIMEOUT).await?
            }));
        }
        match coordinator.finish_round(attempt, responses, Default::default()) {
            Progress::Continue(next) => attempt = next,
            Progress::Certified(deposits) => return Ok(deposits[0].certificates[0].vault.index),
            Progress::Failed(faults) => bail!("presigning failed: {faults:?}"),
        }
    }
}
