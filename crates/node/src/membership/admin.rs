//! The membership routes of the admin port. Each one that changes anything is a POST, and so needs
//! the admin token.

use anyhow::{Context as _, ensure};
use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router};
use tovana_broadcaster::{Class, Post};
use tovana_chain::{ToBitcoin, ToProtocol};
use tovana_guard::payout::check_watcher_capital;
use tovana_guard::registry;
use tovana_ledger::{MAX_STANDING_WATCHERS, MemberStatus, Rules};
use tovana_protocol::base::{OutPoint, TxOut};
use tovana_protocol::{
    Action, Address, Amount, Application, BaseHeight, Member, Role, RootProof, Signature,
    SignedAction,
};

use super::directory::{announce_listed_endpoint, complete_endpoint, describe_network};
use super::messages::{APPLICATION_PATH, APPROVAL_PATH, CHANGE_PATH, NETWORK_PATH, STATUS_PATH};
use super::{Approval, MIN_CHECK_INTERVAL, MembershipChange, MembershipStatus};
use crate::admin::build_response;
use crate::exits::LedgerCheck;
use crate::link::messages::{CheckHead, GetMembership, GetNonce, GetStandingBond};
use crate::{Context, NodeKind};

/// The registry entry that must precede an action.
enum RegistryEntry {
    Cosigning { approvals: Vec<(Address, Signature)> },
    Standing,
}

pub(crate) fn build_admin_routes() -> Router<Context> {
    Router::new()
        .route(
            STATUS_PATH,
            get(async |State(context)| build_response(fetch_status(&context).await)),
        )
        .route(
            NETWORK_PATH,
            get(async |State(context)| build_response(describe_network(&context).await)),
        )
        .route(
            CHANGE_PATH,
            post(async |State(context), Json(change)| {
                build_response(apply_change(&context, change).await)
            }),
        )
        .route(
            APPLICATION_PATH,
            post(async |State(context), Json(()): Json<()>| {
                build_response(build_member(&context).await)
            }),
        )
        .route(
            APPROVAL_PATH,
            post(async |State(context), Json(member)| {
                build_response(approve_watcher(&context, &member).await)
            }),
        )
}

async fn fetch_status(context: &Context) -> anyhow::Result<MembershipStatus> {
    context.replica.call(&GetMembership {}).await
}

async fn apply_change(
    context: &Context,
    change: MembershipChange,
) -> anyhow::Result<MembershipStatus> {
    let lock = context.membership_lock.clone().lock_owned().await;
    ensure!(
        context.replica.get_status().is_synced,
        "the node is still catching up with the side chain"
    );
    if !matches!(change, MembershipChange::Announce { .. }) {
        context.check_rules_known().await?;
    }
    let status = fetch_status(context).await?;
    if matches!(change, MembershipChange::Leave)
        && status.member.is_none()
        && needs_registry_entry(context, context.get_role())
        && registry::retire_without_seat(context).await?
        && status.standing_watcher.is_none()
    {
        return Ok(status);
    }
    if is_in_effect(&change, &status) {
        return Ok(status);
    }
    let mut entry = None;
    let action = match change {
        MembershipChange::Join { endpoint, mut approvals } => {
            // Before the balance, so that nobody funds the stake of a watcher that cannot join.
            if context.kind == NodeKind::Watcher {
                let coins = context.broadcaster.fetch_status().await;
                check_watcher_capital(&context.genesis.parameters, &coins, Amount::ZERO)?;
            }
            check_balance(&status, context.genesis.parameters.get_stake(context.get_role()))?;
            ensure!(
                endpoint.consensus_address.is_some() == (context.kind == NodeKind::Operator),
                "an operator must give a consensus address, and a watcher must not"
            );
            approvals.sort_unstable_by_key(|approval| approval.approver);
            approvals.dedup_by_key(|approval| approval.approver);
            ensure!(
                status.standing_watcher.is_none(),
                "{} is a standing watcher; to take a seat, join with a new key file",
                status.address
            );
            let member = build_member(context).await?;
            let needs_entry = needs_registry_entry(context, member.role);
            let signatures = (approvals.iter())
                .filter_map(|approval| Some((approval.approver, approval.registry_signature?)))
                .collect();
            let approvals = (approvals.iter().filter(|_| !needs_entry))
                .map(|approval| (approval.approver, approval.signature))
                .collect();
            let action =
                build_join(context, Box::new(Application { member, endpoint, approvals }))?;
            if needs_entry {
                check_admission(context, action.clone()).await?;
                entry = Some(RegistryEntry::Cosigning { approvals: signatures });
            }
            action
        }
        MembershipChange::Bond { endpoint } => {
            ensure!(context.kind == NodeKind::Watcher, "only a watcher node can post a bond");
            check_balance(&status, context.replica.call(&GetStandingBond {}).await?)?;
            let action = Action::BondWatcher { endpoint };
            if needs_registry_entry(context, context.get_role()) {
                check_admission(context, action.clone()).await?;
                ensure!(
                    context.replica.get_head().standing_watchers.len() < MAX_STANDING_WATCHERS,
                    "the ledger already has {MAX_STANDING_WATCHERS} standing watchers"
                );
                entry = Some(RegistryEntry::Standing);
            }
            action
        }
        MembershipChange::Announce { endpoint } => {
            Action::Announce { endpoint: complete_endpoint(context, endpoint) }
        }
        MembershipChange::Leave => {
            announce_listed_endpoint(context).await?;
            Action::Leave
        }
    };
    // A caller that disconnects must not leave `entry` without `action`.
    let context = context.clone();
    let task = tokio::spawn(async move {
        let _lock = lock;
        execute_change(&context, entry, action).await
    });
    task.await?
}

async fn execute_change(
    context: &Context,
    entry: Option<RegistryEntry>,
    action: Action,
) -> anyhow::Result<MembershipStatus> {
    if let Some(entry) = entry {
        let height = match entry {
            RegistryEntry::Cosigning { approvals } => {
                registry::enter_as_cosigning(context, approvals).await?
            }
            RegistryEntry::Standing => registry::acquire_lease(context).await?,
        };
        wait_for_import(context, height).await;
    }
    let height = context.execute_action(action).await?.certified_header.header.height;
    context.replica.wait_for_status(|status| status.height >= height).await;
    fetch_status(context).await
}

fn needs_registry_entry(context: &Context, role: Role) -> bool {
    role != Role::Operator && Rules::from_genesis(&context.genesis).has_watcher_registry()
}

async fn wait_for_import(context: &Context, height: BaseHeight) {
    while context.replica.get_head().imported_height < height {
        tokio::time::sleep(MIN_CHECK_INTERVAL).await;
    }
}

fn build_join(context: &Context, application: Box<Application>) -> anyhow::Result<Action> {
    if !Rules::from_genesis(&context.genesis).verifies_applicants() {
        return Ok(Action::Join(application));
    }
    let digest = application.member.compute_possession_digest(&context.network_id);
    let txid = application.member.claim_root.txid;
    let transaction = context.base.get_transaction(&txid.to_bitcoin())?;
    let transaction = transaction.with_context(|| format!("no base transaction {txid}"))?;
    let root_proof = Box::new(RootProof {
        transaction: transaction.to_protocol().encode(),
        signature: context.keys.claim.sign_sighash(digest.0),
    });
    let key_proof = context.keys.musig.sign_sighash(digest.0);
    Ok(Action::JoinWithProof { application, key_proof, root_proof })
}

fn is_in_effect(change: &MembershipChange, status: &MembershipStatus) -> bool {
    let member_status = status.member.as_ref().map(|record| record.status);
    let has_watcher_left =
        status.standing_watcher.as_ref().map(|watcher| watcher.left_height.is_some());
    match change {
        MembershipChange::Join { .. } => {
            matches!(member_status, Some(MemberStatus::Queued | MemberStatus::Seated))
        }
        MembershipChange::Bond { .. } => has_watcher_left == Some(false),
        MembershipChange::Announce { .. } => false,
        MembershipChange::Leave => {
            matches!(member_status, Some(MemberStatus::Leaving | MemberStatus::Left { .. }))
                || has_watcher_left == Some(true)
        }
    }
}

fn check_balance(status: &MembershipStatus, required: Amount) -> anyhow::Result<()> {
    let MembershipStatus { address, balance, .. } = status;
    let shortfall = required.saturating_sub(*balance);
    ensure!(
        shortfall == Amount::ZERO,
        "the node's account holds {balance} and must lock {required}; send {shortfall} to {address}"
    );
    Ok(())
}

/// An `Admit` stops deposits until its watcher has a seat, and a lease burns coins. So the ledger
/// must lack nothing for `action` but that registry entry.
async fn check_admission(context: &Context, action: Action) -> anyhow::Result<()> {
    let nonce = context.replica.call(&GetNonce {}).await?;
    let signed = SignedAction::sign(&context.network_id, &context.keys.identity, nonce, action);
    let check = LedgerCheck::Admission(signed.into());
    let result = context.replica.call(&CheckHead { check }).await?;
    result.context("the ledger would refuse this node; the watcher registry is unchanged")
}

/// Returns the keys under which the node joins. Creates its claim tree root if it has none, and
/// waits until that is final.
async fn build_member(context: &Context) -> anyhow::Result<Member> {
    let address = context.keys.get_address();
    let is_member = fetch_status(context).await?.member.is_some();
    ensure!(!is_member, "{address} is or was a member; joining again needs a new key file");
    let claim_root = match find_claim_root(context).await? {
        Some(root) => root,
        None => {
            let script = context.keys.payout.build_script();
            ensure!(
                !context.base.get_client().summarize_coins(&script).await?.coins.is_empty(),
                "the node has no base coins for the fee of its claim tree root; send some to the \
                 base address that `tovana key show` prints"
            );
            let output = TxOut::to_key(context.keys.claim.get_output_key(), Amount::ZERO);
            let mut post = context
                .broadcaster
                .post(Post::from_outputs(Class::Routine, vec![output.to_bitcoin()]));
            post.wait_for_finality().await.context("cannot create the claim tree root")?;
            find_claim_root(context).await?.context("the claim tree root is not unspent")?
        }
    };
    Ok(context.keys.build_member(context.get_role(), claim_root))
}

/// The oldest final one, so that every call gives the same answer.
async fn find_claim_root(context: &Context) -> anyhow::Result<Option<OutPoint>> {
    let coins =
        context.base.get_client().summarize_coins(&context.keys.claim.build_script()).await?.coins;
    let finalized_height = context.base.get_finalized_height();
    let roots =
        (coins.iter().filter(|coin| coin.amount == bitcoin::Amount::ZERO)).filter_map(|coin| {
            Some((coin.height.filter(|height| *height <= finalized_height)?, coin.outpoint))
        });
    Ok(roots.min().map(|(_, outpoint)| outpoint.to_protocol()))
}

async fn approve_watcher(context: &Context, member: &Member) -> anyhow::Result<Approval> {
    context.check_rules_known().await?;
    ensure!(
        member.role == Role::CosigningWatcher
            || Rules::from_genesis(&context.genesis).verifies_applicants(),
        "role is {:?}; only a cosigning watcher needs approval",
        member.role
    );
    let digest = member.compute_approval_digest(&context.network_id);
    let signature = context.keys.identity.sign_digest(&digest);
    let registry_signature = match needs_registry_entry(context, member.role) {
        true => Some(registry::approve_admission(context, member.address).await),
        false => None,
    };
    Ok(Approval { approver: context.keys.get_address(), signature, registry_signature })
}
