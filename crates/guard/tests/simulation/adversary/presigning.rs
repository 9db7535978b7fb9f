//! The operators obtain the watcher's signature on vaults, sometimes under a fork of the head in
//! which each claim tree has another address.

use std::time::Duration;

use rand::RngExt;
use tovana_bridge::DepositResponse;
use tovana_bridge::DepositTerms;
use tovana_bridge::presign::{
    BatchGraph, Coordinator, Environment, Progress, Record, Roster, Signer,
};
use tovana_keys::{BaseKey, ToBitcoin};
use tovana_protocol::base::{OutPoint, TxOut};
use tovana_protocol::graph::FanOutTree;
use tovana_protocol::{Address, Amount, BaseHeight, DepositPurpose, Member, Role, Vault};

use super::Context;
use super::claimant::FalseClaimant;
use super::market::create_output;
use crate::network::{Network, WATCHER_INDEX};
use crate::watcher::Watcher;

pub struct Deposit {
    pub vaults: Vec<Vault>,
    pub graph: BatchGraph,
}

pub struct Depositor {
    pub deposits: Vec<Deposit>,
    /// When the last deposit was certified.
    pub finish_height: Option<BaseHeight>,
    deposit_count: usize,
    key: BaseKey,
    next_terms: Option<DepositTerms>,
}

impl Depositor {
    pub fn new(context: &mut Context) -> Self {
        Self {
            deposits: Vec::new(),
            finish_height: None,
            deposit_count: context.random.random_range(1..=2),
            key: BaseKey::from_secret(&context.random.random()),
            next_terms: None,
        }
    }

    pub fn request_vaults(
        &mut self,
        context: &mut Context,
        network: &mut Network,
        watcher: &mut Watcher,
        claimants: &[FalseClaimant],
    ) {
        let terms = self.next_terms.get_or_insert_with(|| {
            let vault_count = context.choose_value(&[1, 3, 20]);
            let amount = Amount(vault_count * network.genesis.parameters.max_vault_amount.0);
            DepositTerms {
                inputs: vec![create_output(network, &self.key, amount)],
                amount,
                recipient: claimants[0].member.address,
                purpose: DepositPurpose::Balance,
                change_key: self.key.get_output_key(),
                change_amount: Amount::ZERO,
            }
        });
        let Some((response, graph)) = certify_deposit(context, network, watcher, claimants, terms)
        else {
            return;
        };
        let (config, height) = (&network.config, network.chain.get_height());
        let mut deposit = response.verify(&config.network_id, &config.parameters, terms).unwrap();
        let coin = TxOut::to_key(self.key.get_output_key(), terms.amount);
        self.key.sign_input(&mut deposit, 0, &[coin.to_bitcoin()]);
        let is_late = context.choose_case(0.3, "vault funded after its Claim");
        let delay_blocks = if is_late { network.genesis.get_claim_terms().timeout - 1 } else { 0 };
        context.outbox.insert(deposit, self.key, height.add_blocks(delay_blocks));

        let vaults: Vec<_> = response.certificates.into_iter().map(|it| it.vault).collect();
        context.targets.vaults.extend_from_slice(&vaults);
        self.deposits.push(Deposit { vaults, graph });
        self.next_terms = None;
        self.finish_height = (self.deposits.len() == self.deposit_count).then_some(height);
    }
}

/// Runs one attempt, which fails if the watcher is not ready or cannot store a record.
fn certify_deposit(
    context: &mut Context,
    network: &Network,
    watcher: &mut Watcher,
    claimants: &[FalseClaimant],
    terms: &DepositTerms,
) -> Option<(DepositResponse, BatchGraph)> {
    if claimants.iter().any(|claimant| claimant.list_reject_trees().is_empty()) {
        return None;
    }
    let (is_fork, omits_rejects) =
        (context.random.random_bool(0.4), context.random.random_bool(0.2));
    let (mut members, mut signers) = (Vec::new(), Vec::new());
    for claimant in claimants {
        let keys = if is_fork { claimant.derive_alias(context) } else { claimant.keys.clone() };
        members.push(keys.build_member(Role::Operator, claimant.member.claim_root));
        signers.push(Signer::new(network.config.clone(), keys, None));
    }
    let roster = Roster {
        base_height: network.get_view().height,
        operators: members.clone(),
        quorum: members.len(),
        watchers: vec![network.genesis.members[WATCHER_INDEX].clone()],
    };
    members.extend_from_slice(&roster.watchers);
    let (sender, mut graph) = (members[0].address, None);
    let mut coordinator = Coordinator::new(network.config.clone(), sender);
    let mut attempt =
        coordinator.start_attempt(&roster, vec![terms.clone()], Duration::ZERO).unwrap();
    loop {
        let deliver_request = |recipient: &Member| {
            let request = attempt.get_request().clone();
            let Some(index) = roster.operators.iter().position(|it| it == recipient) else {
                return watcher.answer_presigning(network, &members, sender, request);
            };
            let reject_trees =
                if omits_rejects { Vec::new() } else { claimants[index].list_reject_trees() };
            let view =
                OperatorView { members: &members, reject_trees, entropy: context.random.random() };
            let (response, record) = signers[index].handle_request(&view, sender, request);
            if let Some(Record::Graph(stored)) = record {
                graph = Some(*stored);
            }
            Some(response)
        };
        let responses = attempt.get_recipients().iter().map(deliver_request).collect();
        match coordinator.finish_round(attempt, responses, Duration::ZERO) {
            Progress::Continue(next) => attempt = next,
            Progress::Certified(mut responses) => {
                context.coverage.record_case_if(is_fork, "fork of the head");
                return responses.pop().zip(graph);
            }
            Progress::Failed(_) => return None,
        }
    }
}

struct OperatorView<'a> {
    members: &'a [Member],
    reject_trees: Vec<FanOutTree>,
    entropy: [u8; 32],
}

impl Environment for OperatorView<'_> {
    fn get_base_height(&self) -> BaseHeight {
        BaseHeight(0)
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
        self.entropy
    }
}
