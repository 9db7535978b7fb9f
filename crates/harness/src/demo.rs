//! A remittance, a repayment and a defeated false claim on a small cluster, printed step by step.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context as _, bail, ensure};
use tovana_chain::ToBitcoin as _;
use tovana_client::api::{Dispute, route};
use tovana_protocol::{Amount, EraParameters, Vault};

use crate::check::{ClaimOutcome, Report};
use crate::devnet::NodeId;
use crate::load::{Load, LoadOptions, Request, RequestKind, Users};
use crate::scenarios::disputes::{
    WATCHER, file_false_claims, get_stake, is_resolved, require_defeat, wait_for_claims,
    wait_until_slashed,
};
use crate::scenarios::{Options, Run};
use crate::wait::wait_for;

const CHEATER: NodeId = NodeId::Operator(0);
const SENDER_INDEX: u64 = 0;
const RECIPIENT_INDEX: u64 = 1;
const AMOUNT: Amount = Amount(50_000_000);
/// Enough for the cheater's fees, and too little for it to be the one that fronts the withdrawal.
const CHEATER_FEE_RESERVE: Amount = Amount(20_000_000);
const MAX_BOOTSTRAP_VAULTS: u32 = 1_000;

const USER_INTERVAL_MS: u64 = 250;
const GAME_INTERVAL_MS: u64 = 130;
const WAITING_INTERVAL_MS: u64 = 12;
const STEP_TIMEOUT: Duration = Duration::from_secs(120);

struct Demo<'a> {
    run: &'a Run,
    users: Users,
    print_line: &'a dyn Fn(&str),
}

pub async fn run_demo(
    output_directory: &Path,
    executable: &Path,
    era_2: Option<EraParameters>,
    print_line: &dyn Fn(&str),
) -> anyhow::Result<Report> {
    let options =
        Options { account_count: 2, era_2, ..Options::new(output_directory, executable).shrink() };
    let mut config = options.build_devnet_config();
    config.has_challenging_operators = false;
    config.starting_balance = Amount::ZERO;
    config.misbehaviours.insert(CHEATER, "false-claims".into());
    config
        .capital
        .insert(CHEATER, config.parameters.operator_stake.saturating_add(CHEATER_FEE_RESERVE));

    print_line("Starting a base ledger, 4 operators and 1 watcher, each as its own process.");
    let mut report = Run::execute(&options, config, async |run| {
        let users = Users::new(&run.client, &run.history)?.with_timeout(STEP_TIMEOUT);
        let demo = Demo { run, users, print_line };
        print_line(&format!(
            "  Their stakes are deposited. Explorer: {}",
            run.devnet.network.nodes[1].api_url
        ));
        run.set_block_interval(USER_INTERVAL_MS).await?;
        let vault = demo.run_deposit().await?;
        demo.deposit_fees().await?;
        demo.run_transfer().await?;
        demo.run_withdrawal().await?;
        demo.repay_operator(&vault).await?;
        demo.defeat_false_claim().await
    })
    .await?;
    require_defeat(&mut report, 1, 1);
    report.save(output_directory)?;
    Ok(report)
}

/// Formats and prints one line of the demo.
macro_rules! print_step {
    ($demo:expr, $($format:tt)+) => { ($demo.print_line)(&format!($($format)+)) };
}

impl Demo<'_> {
    async fn run_deposit(&self) -> anyhow::Result<Vault> {
        print_step!(self, "Deposit: the sender locks {AMOUNT} in a vault on the base ledger.");
        let record = self.users.deposit(SENDER_INDEX, AMOUNT).await?;
        let Some(tip) = record.credited_tip else {
            bail!("the deposit failed: {:?}", record.error)
        };
        print_step!(
            self,
            "  {} signers presigned the only ways out of vault {}.",
            record.signers.len(),
            record.vaults[0].index
        );
        print_step!(self, "  Credited after 6 confirmations, at base height {tip}.");
        Ok(record.vaults[0].clone())
    }

    /// The first vault must reach an operator whole, or it could not redeem it.
    async fn deposit_fees(&self) -> anyhow::Result<()> {
        let Some(era) = self.run.options.era_2 else { return Ok(()) };
        let record = self.users.deposit(SENDER_INDEX, era.fees.min_vault_amount).await?;
        ensure!(record.credited_tip.is_some(), "the deposit failed: {:?}", record.error);
        print_step!(self, "  A second deposit of {} covers the sender's fees.", record.amount);
        Ok(())
    }

    async fn run_transfer(&self) -> anyhow::Result<()> {
        print_step!(self, "Transfer: the sender pays the recipient on the side ledger.");
        let kind = RequestKind::Transfer { recipient: RECIPIENT_INDEX };
        let request =
            Request { offset: Duration::ZERO, kind, sender: SENDER_INDEX, amount: AMOUNT };
        let Run { client, history, .. } = self.run;
        Load::start(client, history, [request].into_iter(), LoadOptions::default())
            .await?
            .wait()
            .await?;
        let address =
            self.run.devnet.config.get_accounts().derive_account_key(RECIPIENT_INDEX).get_address();
        let balance = client.get_unproved_account(address).await?.balance;
        print_step!(self, "  The receipt is verified. {address} holds {balance}.");
        Ok(())
    }

    async fn run_withdrawal(&self) -> anyhow::Result<()> {
        let fee = self.run.client.quote_withdrawal_fee(1, AMOUNT).await?;
        let amount = AMOUNT.saturating_sub(fee);
        print_step!(self, "Withdrawal: the recipient takes {amount} back to the base ledger.");
        let users = self.users.clone().with_withdrawal_fee(fee);
        let record = users.withdraw(RECIPIENT_INDEX, amount).await?;
        let Some(txid) = record.payout_txid else {
            bail!("the withdrawal failed: {:?}", record.error)
        };
        print_step!(self, "  An operator paid it from its own coins, in {txid}.");
        Ok(())
    }

    async fn repay_operator(&self, vault: &Vault) -> anyhow::Result<()> {
        print_step!(self, "Repayment: that operator redeems its credit for the vault.");
        if self.run.options.era_2.is_none() {
            return self.follow_claim().await;
        }
        self.run.set_block_interval(GAME_INTERVAL_MS).await?;
        let (outpoint, mut release) = (vault.outpoint.to_bitcoin(), None);
        let max_block_count = self.run.get_parameters().inclusion_timeout;
        self.run
            .wait_for_chain("the vault is released", max_block_count, |chain| {
                release = chain.get_spender(&outpoint).map(|spender| spender.txid);
                release.is_some()
            })
            .await?;
        let txid = release.context("the vault is unspent")?;
        print_step!(
            self,
            "  Once that had settled, all signers released the vault to it, in {txid}."
        );
        Ok(())
    }

    async fn follow_claim(&self) -> anyhow::Result<()> {
        self.run.set_block_interval(WAITING_INTERVAL_MS).await?;
        let members = self.run.devnet.config.list_members();
        let claim =
            wait_for_claims(self.run, "an operator claims", &members, 1, |_| true).await?[0];
        let timeout = self.run.get_genesis().get_claim_terms().timeout;
        print_step!(
            self,
            "  Claim at base height {}. Anyone may challenge it for {timeout} blocks.",
            claim.height
        );
        let claim =
            wait_for_claims(self.run, "the claim is resolved", &members, 1, is_resolved).await?[0];
        let ClaimOutcome::Repaid { txid } = claim.outcome else {
            bail!("the true claim ended as {:?}", claim.outcome)
        };
        print_step!(
            self,
            "  The claim is true, so nobody did. The vault repaid the operator, in {txid}."
        );
        Ok(())
    }

    async fn defeat_false_claim(&self) -> anyhow::Result<()> {
        let (run, vault) = (self.run, self.get_first_vault().await?);
        print_step!(
            self,
            "False claim: {CHEATER} claims vault {}, worth {}, which it is not owed.",
            vault.index,
            vault.amount
        );
        let stake = get_stake(run, CHEATER).await?;
        run.set_block_interval(GAME_INTERVAL_MS).await?;
        file_false_claims(run, CHEATER, vec![vault]).await?;
        self.follow_game().await?;

        run.set_block_interval(WAITING_INTERVAL_MS).await?;
        let claim = wait_for_claims(run, "the false claim is resolved", &[CHEATER], 1, is_resolved)
            .await?[0];
        let ClaimOutcome::Defeated { height, .. } = claim.outcome else {
            bail!("the false claim was repaid")
        };
        let repay_height = claim.find_repay_height(run.get_genesis());
        let margin =
            repay_height.context("the false claim is incomplete")?.count_blocks_since(height);
        wait_until_slashed(run, CHEATER).await?;
        print_step!(
            self,
            "  Reject at base height {height}, {margin} blocks before the claim would have paid."
        );
        print_step!(
            self,
            "  The vault is untouched, and {CHEATER} has lost its stake of {stake} and its seat."
        );
        Ok(())
    }

    /// Prints each stage as it becomes final, until the watcher's Disprove.
    async fn follow_game(&self) -> anyhow::Result<()> {
        let dispute = self.wait_for_dispute(|_| true).await?;
        print_step!(
            self,
            "  The watcher challenges at base height {}. The cheater lies at every stage:",
            dispute.challenge.height
        );
        for index in 0.. {
            let has_progress =
                |dispute: &Dispute| dispute.rounds.len() > index || dispute.disprove.is_some();
            let dispute = self.wait_for_dispute(has_progress).await?;
            if let Some(round) = dispute.rounds.get(index) {
                print_step!(
                    self,
                    "    stage {:>2}  {:<28} asserted at {}",
                    index + 1,
                    round.stage_name,
                    round.assert.height
                );
            } else if let Some(disprove) = dispute.disprove {
                print_step!(
                    self,
                    "  Disprove {} shows one wrong gate, with hash locks alone.",
                    disprove.txid
                );
                break;
            }
        }
        Ok(())
    }

    async fn wait_for_dispute(
        &self,
        condition: impl Fn(&Dispute) -> bool,
    ) -> anyhow::Result<Dispute> {
        let watcher = self.run.devnet.connect_node(WATCHER)?;
        let dispute = wait_for("the next move is final", STEP_TIMEOUT, async || {
            let dispute = watcher.call(&route::LIST_DISPUTES, &[], &()).await?.pop();
            Ok(dispute.filter(|dispute| dispute.dismiss.is_some() || condition(dispute)))
        })
        .await?;
        ensure!(
            dispute.dismiss.is_none(),
            "the watcher missed a move; the machine is too slow for the demo's clock"
        );
        Ok(dispute)
    }

    /// Vault indexes that a failed signing round used are skipped, so index 0 may not exist.
    async fn get_first_vault(&self) -> anyhow::Result<Vault> {
        let watcher = self.run.devnet.connect_node(WATCHER)?;
        for index in 0..MAX_BOOTSTRAP_VAULTS {
            if let Ok(status) = watcher.call(&route::GET_VAULT, &[&index], &()).await {
                return Ok(status.vault);
            }
        }
        bail!("the ledger has no vault")
    }
}
