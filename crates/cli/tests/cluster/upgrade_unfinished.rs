//! A wallet's unfinished work crosses the commits of upgrades, ends once, and is reported as paid.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use futures::future::try_join_all;
use serde_json::{Value, json};
use tokio::process::{Child, Command};
use tovana_chain::ToProtocol as _;
use tovana_client::Client;
use tovana_harness::devnet::{Devnet, DevnetConfig};
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_node::genesis::build_era_parameters;
use tovana_protocol::base::Tag;
use tovana_protocol::{Amount, Era};

use crate::release::Release;
use crate::support::EXECUTABLE;
use crate::wallet_link::Interruption;
use crate::wallet_user::{STARTING_BALANCE, TIMEOUT, User, derive_recipient};

const AMOUNT: u64 = 50_000;
const BLOCK_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Work {
    Transfer,
    Payroll,
    Withdrawal,
    Exit,
    Deposit,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Schedule {
    /// A node receives the work in the first era, and the wallet learns the result in this one.
    DeliveredAndResumedIn(Era),
    /// One `resume` runs from the first commit's first confirmation, before the side ledger's era
    /// changes.
    ResumedAtCommit,
    ResumedIn(Era),
}

struct Case {
    work: Work,
    schedule: Schedule,
    /// The era in which the work starts.
    first_era: Era,
    account_index: u8,
    user: User,
}

async fn read_result(child: Child) -> Result<Value> {
    let output = tokio::time::timeout(TIMEOUT, child.wait_with_output()).await??;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(serde_json::from_slice(&output.stdout)?)
}

impl Case {
    fn build_command(&self, executable: &Path, arguments: &[&str]) -> Command {
        let mut command = Command::new(executable);
        command.args(self.user.build_command(arguments).as_std().get_args());
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        command.env_remove("TOVANA_NETWORK").kill_on_drop(true);
        command
    }

    async fn create_wallet(&self, devnet: &Devnet) -> Result<Value> {
        let account = format!("--devnet-account={}", self.account_index);
        let arguments = ["new", "--no-passphrase", &account, "--network"];
        let mut command = self.build_command(&devnet.config.executable, &arguments);
        read_result(command.arg(devnet.config.get_network_file()).spawn()?).await
    }

    async fn interrupt_payment(&self, devnet: &Devnet) -> Result<()> {
        self.create_wallet(devnet).await?;
        let (recipient, amount) =
            (derive_recipient(self.account_index).to_string(), AMOUNT.to_string());
        let rows = format!("recipient,amount\n{recipient},1\n{recipient},{}\n", AMOUNT - 1);
        let file = self.user.write_file("payroll.csv", &rows);
        let arguments: &[&str] = match self.work {
            Work::Transfer => &["send", &recipient, &amount],
            Work::Payroll => &["send", "--file", &file, "--name=2027-05"],
            Work::Withdrawal => &["withdraw", &amount],
            Work::Exit => &["exit", &amount],
            Work::Deposit => unreachable!("a deposit has no signed operation"),
        };
        // This release starts no payroll in era 1, and only finishes one of an earlier release.
        let arguments = if self.work == Work::Payroll
            && devnet.config.executable == Path::new(EXECUTABLE)
        {
            let build_entry = |(nonce, amount)| json!({ "recipient": recipient, "amount": amount, "nonce": nonce });
            let entries = [(0, 1), (1, AMOUNT - 1)].map(build_entry);
            self.user
                .write_record("payrolls/may", json!({ "name": "2027-05", "entries": entries }));
            &["resume"]
        } else {
            arguments
        };
        let interruption = match self.schedule {
            Schedule::DeliveredAndResumedIn(_) => Interruption::AfterDelivery,
            _ => Interruption::BeforeDelivery,
        };
        let command = self.build_command(&devnet.config.executable, arguments);
        let marker = (self.work == Work::Exit).then_some("connector_signature");
        let output = self.user.interrupt_process(command, interruption, marker).await;
        ensure!(output.is_none(), "{arguments:?} submitted nothing: {output:?}");
        Ok(())
    }

    /// Leaves the deposit in the mempool. If it is resumed at the commit, mining stays stopped.
    async fn interrupt_deposit(&self, devnet: &Devnet) -> Result<()> {
        let (created, executable) = (self.create_wallet(devnet).await?, &devnet.config.executable);
        let address = created["base_address"].as_str().context("the wallet has no base_address")?;
        let script = address.parse::<bitcoin::Address<_>>()?.assume_checked().script_pubkey();
        read_result(self.build_command(executable, &["faucet", "500000"]).spawn()?).await?;
        let coin = wait_for("the coin has confirmed", TIMEOUT, async || {
            let coins = devnet.base.list_coins(&script).await?;
            Ok(coins.into_iter().find(|it| it.height.is_some() && it.amount.to_sat() > AMOUNT))
        })
        .await?;
        devnet.base_admin.set_block_interval(None).await?;
        let mut child =
            self.build_command(executable, &["deposit", &AMOUNT.to_string()]).spawn()?;
        let is_broadcast = async || Ok(devnet.base.get_spend(coin.outpoint).await?.is_some());
        wait_until("the deposit is broadcast", TIMEOUT, is_broadcast).await?;
        child.kill().await?;
        if self.schedule != Schedule::ResumedAtCommit {
            devnet.base_admin.set_block_interval(Some(BLOCK_INTERVAL)).await?;
        }
        Ok(())
    }

    /// Returns the command once the network has the work.
    async fn resume_at_commit(&self) -> Result<Option<Child>> {
        if self.schedule != Schedule::ResumedAtCommit {
            return Ok(None);
        }
        let log_path = self.user.directory.join("log");
        let mut command = self.user.build_command(&["resume"]);
        let child = command.stderr(std::fs::File::create(&log_path)?).spawn()?;
        let event = match self.work {
            Work::Withdrawal => "acknowledged",
            Work::Exit => "escalating",
            _ => "broadcast",
        };
        let has_event = async || Ok(std::fs::read_to_string(&log_path)?.contains(event));
        wait_until(&format!("resume prints {event}"), TIMEOUT, has_event).await?;
        Ok(Some(child))
    }

    async fn check_result(&self, client: &Client, running: Option<Child>) -> Result<()> {
        let Self { user, work, .. } = self;
        let child = running.map_or_else(|| user.build_command(&["resume"]).spawn(), Ok)?;
        let result = read_result(child).await?;
        let rows = result["rows"].as_array().map_or(std::slice::from_ref(&result), Vec::as_slice);
        let reported_amount: Option<u64> = rows.iter().map(|row| row["amount"].as_u64()).sum();
        ensure!(reported_amount == Some(AMOUNT), "resume printed {result}");
        if *work == Work::Payroll {
            let file = user.directory.join("payroll.csv");
            user.run_wallet(&["send", "--file", &file.to_string_lossy(), "--name=2027-05"]).await;
        }
        let repeated = user.run_wallet(&["resume"]).await;
        ensure!(repeated == json!({}), "a second resume printed {repeated}");

        let fees = build_era_parameters(Era::Two).unwrap().fees;
        let balances = match work {
            Work::Deposit => vec![STARTING_BALANCE + AMOUNT],
            Work::Withdrawal | Work::Exit => {
                user.wait_for_balance("base_balance", AMOUNT).await;
                vec![STARTING_BALANCE - AMOUNT - client.get_parameters().min_withdrawal_fee.0]
            }
            Work::Transfer | Work::Payroll => {
                let recipient = derive_recipient(self.account_index);
                let is_paid =
                    async || Ok(client.get_unproved_account(recipient).await?.balance.0 == AMOUNT);
                wait_until("the recipient is paid once", TIMEOUT, is_paid).await?;
                // A node may drop a delivered request when the connection closes.
                let row_count = if *work == Work::Payroll { 2 } else { 1 };
                let has_key = *work == Work::Payroll && self.first_era > Era::One;
                let record_count = 1 + u64::from(has_key);
                let later_fee = record_count * fees.record_fee.0 + row_count * fees.transfer_fee.0;
                let is_delivered = matches!(self.schedule, Schedule::DeliveredAndResumedIn(_));
                let era_1_fee = (is_delivered && self.first_era == Era::One).then_some(0);
                let fees = era_1_fee.into_iter().chain([later_fee]);
                fees.map(|fee| STARTING_BALANCE - AMOUNT - fee).collect()
            }
        };
        wait_until("the balance has changed once", TIMEOUT, async || {
            let account = user.run_wallet(&["balance"]).await;
            let is_expected = balances.iter().any(|balance| account["balance"] == *balance);
            ensure!(is_expected, "{account}; expected a balance in {balances:?}");
            Ok(account["unfinished"] == json!([]))
        })
        .await
    }
}

async fn consent_on_all_members(devnet: &Devnet, era: Era) -> Result<()> {
    for node in devnet.config.list_members() {
        let (admin, consent) = (devnet.connect_admin(node), build_era_parameters(era));
        let set_consent = async || admin.set_upgrade_consent(consent).await.map(Some);
        wait_for(&format!("{node} has consented"), TIMEOUT, set_consent).await?;
    }
    Ok(())
}

/// Mines one block at a time, until the tip has a commit.
async fn mine_commit(devnet: &Devnet, era: Era) -> Result<()> {
    wait_until("the commit has confirmed", TIMEOUT, async || {
        // This call reaches every member, so mining slows down with them.
        let status = devnet
            .connect_admin(WATCHER)
            .get_upgrade_status(build_era_parameters(era).unwrap())
            .await?;
        tokio::time::sleep(BLOCK_INTERVAL).await;
        devnet.base_admin.mine_blocks(1).await?;
        let block = devnet.base.get_block(devnet.base.get_tip_height().await?).await?;
        let block = block.context("the base ledger has no block at its tip")?;
        let mut tags =
            block.txdata.iter().filter_map(|it| Tag::from_transaction(&it.to_protocol()));
        ensure!(tags.any(|tag| matches!(tag, Tag::Commit(_))), "{status:?}");
        Ok(true)
    })
    .await
}

/// Lists each kind of work for each later era. The deposit that stops mining is last.
fn list_cases(first_era: Era) -> Vec<(Work, Schedule)> {
    let mut cases = Vec::new();
    for era in Era::ALL.into_iter().filter(|era| *era > first_era) {
        for work in [Work::Transfer, Work::Payroll, Work::Withdrawal, Work::Exit] {
            cases.push((work, Schedule::DeliveredAndResumedIn(era)));
            cases.push((work, Schedule::ResumedIn(era)));
        }
    }
    cases.push((Work::Deposit, Schedule::DeliveredAndResumedIn(Era::NEWEST)));
    let at_commit = [Work::Withdrawal, Work::Exit, Work::Deposit];
    cases.extend(at_commit.map(|work| (work, Schedule::ResumedAtCommit)));
    cases
}

async fn wait_for_era(devnet: &Devnet, era: Era) -> Result<()> {
    for node in devnet.config.list_members() {
        let admin = devnet.connect_admin(node);
        wait_until(&format!("{node} is ready in {era}"), TIMEOUT, async || {
            let is_upgraded = admin.get_network().await?.genesis.get_era() == era;
            Ok(is_upgraded && admin.get_node_status().await?.is_ready)
        })
        .await?;
    }
    Ok(())
}

/// `release` runs the nodes and the wallets until the work is interrupted. This build then takes the
/// network through each later era.
pub async fn finish_work_across_commit(release: Release) -> Result<()> {
    let (fixture, first_era) = (release.acquire_fixture().await, release.era);
    let mut devnet = Devnet::start(DevnetConfig {
        executable: release.executable,
        predates_custody: true,
        block_interval: Some(BLOCK_INTERVAL),
        starting_balance: Amount(STARTING_BALANCE),
        ..fixture.options.build_devnet_config()
    })
    .await?;
    let build_case = |((work, schedule), account_index)| {
        let user =
            User { directory: devnet.config.directory.join(format!("user-{account_index}")) };
        Case { work, schedule, first_era, account_index, user }
    };
    let cases: Vec<_> = list_cases(first_era).into_iter().zip(1..).map(build_case).collect();
    let (deposits, payments): (Vec<_>, Vec<_>) =
        cases.iter().partition(|case| case.work == Work::Deposit);
    try_join_all(payments.iter().map(|case| case.interrupt_payment(&devnet))).await?;
    // The block with the faucet's coin of each deposit also confirms the previous deposit.
    for deposit in deposits {
        deposit.interrupt_deposit(&devnet).await?;
    }

    // A restart of the base ledger empties its mempool.
    (devnet.config.executable, devnet.config.block_interval) = (EXECUTABLE.into(), None);
    devnet.restart_nodes(&devnet.list_running_nodes())?;
    let next_era = first_era.get_next().context("the release has the newest era")?;
    consent_on_all_members(&devnet, next_era).await?;
    mine_commit(&devnet, next_era).await?;
    let running = try_join_all(cases.iter().map(Case::resume_at_commit)).await?;
    devnet.base_admin.set_block_interval(Some(BLOCK_INTERVAL)).await?;
    wait_for_era(&devnet, next_era).await?;

    let client = Client::new(devnet.network.clone())?;
    let check_case = async |(case, running): (&Case, _)| {
        let result = case.check_result(&client, running).await;
        result.with_context(|| format!("{:?}, {:?}", case.work, case.schedule))
    };
    let mut pending: Vec<_> = cases.iter().zip(running).collect();
    for era in Era::ALL.into_iter().filter(|era| *era >= next_era) {
        if era > next_era {
            devnet.upgrade_network(era).await?;
        }
        let is_due = |(case, _): &mut (&Case, _)| match case.schedule {
            Schedule::DeliveredAndResumedIn(due) | Schedule::ResumedIn(due) => due == era,
            Schedule::ResumedAtCommit => true,
        };
        try_join_all(pending.extract_if(.., is_due).map(check_case)).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn each_kind_of_unfinished_work_ends_once_across_the_commit() -> Result<()> {
    finish_work_across_commit(Release { executable: EXECUTABLE.into(), era: Era::One }).await
}
