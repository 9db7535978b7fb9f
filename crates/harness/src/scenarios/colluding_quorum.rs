//! Every operator colludes, and one watcher stands against them.
//!
//! The operators checkpoint a block in which each takes a depositor's balance and redeems that
//! depositor's vault, and which registers a vault that the watcher did not sign. They serve the
//! block, wait until it has settled, and then all claim.

use std::time::Duration;

use anyhow::{Context as _, ensure};
use futures::future::try_join_all;
use tovana_client::api::route;
use tovana_protocol::base::{OutPoint, Txid};
use tovana_protocol::graph::VAULT_INDEX_COUNT;
use tovana_protocol::{
    Action, Address, Amount, BatchStatement, Digest, FormatVersion, Member, Operation, Role,
    SecretKey, Segment, SignedAction, Vault, VaultCertificate, VaultIndex, encode, merkle,
};

use super::disputes::{
    WAITING_INTERVAL_MS, WATCHER, deposit_signed_vault, file_false_claims, is_resolved,
    list_vault_outpoints, require_defeat, set_game_schedule, wait_for_claims,
};
use super::{Options, Run};
use crate::check::Report;
use crate::devnet::{DevnetConfig, NodeId};
use crate::misbehaviour::forged_checkpoint::{ForgeCheckpoint, ReadSettledLedger};

/// The operator that posts the forged checkpoint.
const FORGER: NodeId = NodeId::Operator(0);
const VAULT_AMOUNT: Amount = Amount(5_000_000);
const CALL_TIMEOUT: Duration = Duration::from_secs(120);

pub async fn run_scenario(options: &Options) -> anyhow::Result<Report> {
    let (config, operators) = build_config(options);
    let mut report = Run::execute(options, config, async |run| {
        run.set_block_interval(200).await?;
        // No account deposits twice, so every depositor has the same balance.
        let deposits = (0..).zip(&operators).map(|(index, &operator)| {
            deposit_signed_vault(run, operator, (index..).step_by(operators.len()), VAULT_AMOUNT)
        });
        let vaults = try_join_all(deposits).await?;
        set_game_schedule(run, WAITING_INTERVAL_MS, 0).await?;
        settle_forged_block(run, &operators, &vaults).await?;

        let claims = operators.iter().zip(&vaults);
        try_join_all(
            claims.map(|(&node, vault)| file_false_claims(run, node, vec![vault.clone()])),
        )
        .await?;
        wait_for_claims(
            run,
            "every false claim is resolved",
            &operators,
            vaults.len(),
            is_resolved,
        )
        .await?;
        require_unspent_vaults(run).await
    })
    .await?;
    require_defeat(&mut report, operators.len(), operators.len());
    Ok(report)
}

/// Also returns the operators, all of which collude.
pub(super) fn build_config(options: &Options) -> (DevnetConfig, Vec<NodeId>) {
    let mut config = options.build_bridge_config();
    let operators: Vec<_> = (0..options.operator_count).map(NodeId::Operator).collect();
    // Every node stores every Assert, so only one operator in eight plays all 36 stages.
    let describe_misbehaviour = |index: usize| match index % 8 {
        0 => "colluding".to_owned(),
        remainder => format!("colluding:{}", remainder - 1),
    };
    config.misbehaviours.extend(operators.iter().copied().zip((0..).map(describe_misbehaviour)));
    (config, operators)
}

/// Returns once settlement has executed the forged block, and checks that it changed nothing.
async fn settle_forged_block(
    run: &Run,
    operators: &[NodeId],
    vaults: &[Vault],
) -> anyhow::Result<()> {
    let keys: Vec<_> =
        operators.iter().map(|&node| run.devnet.config.derive_keys(node).identity).collect();
    let certificate = certify_without_watcher(run, &keys, vaults).await?;
    let unsigned_index = certificate.vault.index;
    let registration = Operation::RegisterVault(Box::new(certificate));
    require_missing_watcher(run, &registration).await?;

    let mut operations = vec![encode(&registration)];
    for (key, vault) in keys.iter().zip(vaults) {
        operations.extend(forge_theft(run, key, vault).await?.iter().map(encode));
    }
    let request = ForgeCheckpoint::new(&run.devnet, vec![Segment::Operations(operations)], false);
    let segment_count = run.devnet.call_node(FORGER, &request, CALL_TIMEOUT).await?;

    let query = ReadSettledLedger {
        addresses: vaults.iter().map(|vault| vault.recipient).collect(),
        vault_indexes: vec![unsigned_index],
    };
    let parameters = run.get_parameters();
    let deadline = (run.base.get_tip_height().await?)
        .add_blocks(parameters.availability_window + parameters.max_availability_delay);
    let settled = loop {
        let settled = run.devnet.call_node(FORGER, &query, CALL_TIMEOUT).await?;
        if settled.segment_count >= segment_count {
            break settled;
        }
        ensure!(
            run.base.get_tip_height().await? < deadline,
            "the forged checkpoint did not settle"
        );
        run.wait_for_blocks(parameters.confirmations).await?;
    };
    ensure!(
        settled.vaults == [None],
        "settlement registered a vault that the watcher did not sign"
    );
    let expected = run.devnet.config.starting_balance.saturating_add(VAULT_AMOUNT);
    ensure!(
        settled.balances.iter().all(|&balance| balance == expected),
        "the depositors' settled balances are {:?}; expected {expected} each",
        settled.balances,
    );
    Ok(())
}

/// Returns a transfer that the depositor never signed, and the thief's own valid Redeem of it.
async fn forge_theft(
    run: &Run,
    thief: &SecretKey,
    vault: &Vault,
) -> anyhow::Result<[Operation; 2]> {
    let sign_action = async |sender: Address, action| {
        let nonce = run.client.get_unproved_account(sender).await?.nonce;
        let signed = SignedAction::sign(run.client.get_network_id(), thief, nonce, action);
        anyhow::Ok(SignedAction { sender, ..signed }.into())
    };
    let transfer = Action::Transfer { recipient: thief.get_address(), amount: vault.amount };
    let redeem = Action::Redeem { vault_indexes: vec![vault.index] };
    Ok([
        sign_action(vault.recipient, transfer).await?,
        sign_action(thief.get_address(), redeem).await?,
    ])
}

/// Returns the certificate of a new vault, which every operator has signed.
async fn certify_without_watcher(
    run: &Run,
    keys: &[SecretKey],
    vaults: &[Vault],
) -> anyhow::Result<VaultCertificate> {
    // No deposit reaches the last index.
    let index = VaultIndex(VAULT_INDEX_COUNT - 1);
    let outpoint = OutPoint { txid: Txid([1; 32]), vout: 0 };
    let vault =
        Vault { index, outpoint, ..vaults.first().context("no vault was deposited")?.clone() };

    let mut signers: Vec<_> =
        run.devnet.network.genesis.list_members(Role::Operator).cloned().collect();
    signers.sort_by_key(|member| member.address);
    let status = run.devnet.connect_node(FORGER)?.call(&route::GET_STATUS, &[], &()).await?;
    let statement = BatchStatement {
        version: FormatVersion::V1,
        base_height: status.base_height,
        signer_set: Member::hash_signer_set(&signers),
        vault_root: vault.compute_digest(),
        graph_digest: Digest::ZERO,
    };
    let digest = statement.compute_signed_digest(run.client.get_network_id());
    let mut signatures: Vec<_> =
        keys.iter().map(|key| (key.get_address(), key.sign_digest(&digest))).collect();
    signatures.sort_unstable();
    let proof = merkle::Proof { leaf_index: 0, leaf_count: 1, siblings: Vec::new() };
    Ok(VaultCertificate { vault, proof, statement, signatures })
}

/// Shows that the missing watcher is what the ledger rules object to.
async fn require_missing_watcher(run: &Run, registration: &Operation) -> anyhow::Result<()> {
    let result =
        run.devnet.connect_node(FORGER)?.call(&route::SUBMIT_OPERATION, &[], registration).await;
    let error =
        result.err().context("the ledger registered a vault without the watcher")?.to_string();
    let watcher = run.devnet.get_address(WATCHER).to_string();
    ensure!(error.contains(&watcher), "the registration failed for another reason: {error}");
    Ok(())
}

async fn require_unspent_vaults(run: &Run) -> anyhow::Result<()> {
    let chain = run.read_final_chain().await?;
    for outpoint in list_vault_outpoints(&chain) {
        ensure!(chain.get_spender(&outpoint).is_none(), "vault {outpoint} was spent");
    }
    Ok(())
}
