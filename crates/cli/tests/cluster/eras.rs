//! Upgrades to a new era. An attempt that times out is repeated, so no test depends on speed.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use futures::future::try_join_all;
use tokio::process::Command;
use tovana_chain::{BaseKey, ToBitcoin};
use tovana_client::api::{VaultState, route};
use tovana_client::{Client, Wallet};
use tovana_harness::devnet::{Devnet, DevnetConfig, NodeId};
use tovana_harness::scenarios::disputes::WATCHER;
use tovana_harness::wait::{wait_for, wait_until};
use tovana_node::genesis::build_era_parameters;
use tovana_node::membership::MembershipChange;
use tovana_protocol::base::{SEQUENCE_FINAL, Transaction, TxIn, TxOut};
use tovana_protocol::{
    Amount, DepositPurpose, Era, EraParameters, EraStart, FormatVersion, VaultIndex,
};

use crate::membership::wait_for_output;
use crate::settlement_replay::wait_until_tip_settles;
use crate::stored_files::list_files;
use crate::support::{EXECUTABLE, Fixture};
use crate::wallet_user::{STARTING_BALANCE, TIMEOUT, User, derive_recipient};

const ABSENT: NodeId = NodeId::Operator(3);
const DEPOSIT_AMOUNT: u64 = 50_000;

fn build_config(fixture: &Fixture, era_2: Option<EraParameters>) -> DevnetConfig {
    DevnetConfig {
        era_2,
        upgrades_on_resume: true,
        block_interval: Some(Duration::from_millis(100)),
        starting_balance: Amount(STARTING_BALANCE),
        ..fixture.options.build_devnet_config()
    }
}

/// Returns what `tovana upgrade` printed, or its error.
pub async fn run_upgrade(devnet: &Devnet, node: NodeId, arguments: &[&str]) -> Result<String> {
    let mut command = Command::new(EXECUTABLE);
    command.args(["upgrade", "--admin", &devnet.get_listen_addresses(node).admin.to_string()]);
    let output = tokio::time::timeout(TIMEOUT, command.args(arguments).kill_on_drop(true).output())
        .await??;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

async fn has_upgrade_notice(devnet: &Devnet) -> Result<bool> {
    let admin = devnet.get_listen_addresses(WATCHER).admin.to_string();
    wait_for("the watcher is ready", TIMEOUT, async || {
        let output = Command::new(EXECUTABLE).args(["status", &admin]).output().await?;
        let has_notice = String::from_utf8(output.stdout)?.contains("must run `tovana upgrade`");
        Ok(output.status.success().then_some(has_notice))
    })
    .await
}

async fn wait_for_swept_vault(devnet: &Devnet, node: NodeId, index: VaultIndex) -> Result<()> {
    let client = devnet.connect_node(node)?;
    wait_until(&format!("{node} has the vault of a sweep"), TIMEOUT, async || {
        let status = client.call(&route::GET_VAULT, &[&index], &()).await?;
        Ok((status.vault.purpose, status.state) == (DepositPurpose::Sweep, VaultState::Credited))
    })
    .await
}

/// Returns the funding transaction of a registered vault.
pub async fn sign_deposit(devnet: &Devnet) -> Result<bitcoin::Transaction> {
    let client = Client::new(devnet.network.clone())?;
    let keys = devnet.config.get_accounts().derive_account_keys(1);
    let coin = TxOut::to_key(keys.payout.get_output_key(), Amount(10 * DEPOSIT_AMOUNT));
    devnet.base_admin.request_coins(vec![coin.to_bitcoin()]).await?;
    // A restart of the base ledger empties its mempool.
    devnet.base_admin.mine_blocks(1).await?;
    let wallet = Wallet::new(client.clone(), keys.clone());
    let late_deposit = wait_for("a vault is certified", TIMEOUT, async || {
        let (coins, fee) = (wallet.list_coins().await?, client.quote_base_fee().await?);
        Ok(Some(
            wallet
                .certify_deposit(Amount(DEPOSIT_AMOUNT), fee, DepositPurpose::Balance, &coins)
                .await?,
        ))
    })
    .await?;

    // The wallet itself would refuse a certificate that a slow run has let expire.
    let mut deposit = late_deposit.response.verify(
        client.get_network_id(),
        client.get_parameters(),
        &late_deposit.terms,
    )?;
    keys.payout.sign_input(&mut deposit, 0, &[coin.to_bitcoin()]);
    Ok(deposit)
}

async fn fund_deposit(devnet: &Devnet, deposit: &bitcoin::Transaction) -> Result<()> {
    let client = Client::new(devnet.network.clone())?;
    let recipient = devnet.config.get_accounts().derive_account_keys(1).get_address();
    client.broadcast_transaction(deposit).await?;
    wait_until("the late deposit is credited", TIMEOUT, async || {
        Ok(client.get_unproved_account(recipient).await?.balance
            == Amount(STARTING_BALANCE + DEPOSIT_AMOUNT))
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn members_upgrade_by_command_and_wallets_follow() -> Result<()> {
    let fixture = Fixture::acquire_era_1().await;
    let devnet = Devnet::start(build_config(&fixture, None)).await?;
    let (user, client) =
        (User::restore_funded(&devnet, "user").await, Client::new(devnet.network.clone())?);

    let late_deposit = sign_deposit(&devnet).await?;

    assert!(has_upgrade_notice(&devnet).await?);
    let log = std::fs::read_to_string(devnet.config.get_log_file(ABSENT))?;
    assert!(log.contains("must run `tovana upgrade`"), "{log}");

    devnet.kill_nodes(&[ABSENT]);
    let error = run_upgrade(&devnet, WATCHER, &[]).await.unwrap_err().to_string();
    assert!(error.contains(&format!("{} signed", devnet.get_address(ABSENT))), "{error}");
    devnet.start_node(ABSENT)?;
    let check = async || run_upgrade(&devnet, WATCHER, &["--check"]).await.map(Some);
    let missing = wait_for("every member answers", TIMEOUT, check).await?;
    assert_eq!(missing.matches("has not run `tovana upgrade`").count(), 5, "{missing}");

    let members = devnet.config.list_members();
    let get_options = |node| if node == WATCHER { &["--accept-unaudited-era"][..] } else { &[] };
    try_join_all(members.iter().map(|&node| run_upgrade(&devnet, node, get_options(node)))).await?;
    let find_network = async || Ok(client.find_upgraded_network().await?);
    let network = wait_for("the client finds the commit", TIMEOUT, find_network).await?;
    assert_eq!(network.genesis.compute_network_id(), *client.get_network_id());
    assert_eq!(network.genesis.era_2, build_era_parameters(Era::NEWEST));

    fund_deposit(&devnet, &late_deposit).await?;

    user.run_wallet(&["faucet", "500000"]).await;
    user.run_wallet(&["deposit", &DEPOSIT_AMOUNT.to_string()]).await;
    user.run_wallet(&["send", &derive_recipient(1).to_string(), "1000"]).await;
    let fees = build_era_parameters(Era::Two).unwrap().fees;
    let debit = 1_000 + fees.transfer_fee.0 + fees.record_fee.0;
    user.wait_for_balance("balance", STARTING_BALANCE + DEPOSIT_AMOUNT - debit).await;
    assert!(!has_upgrade_notice(&devnet).await?);
    crate::audit::check_audit_uses_era_2(&devnet).await
}

#[tokio::test(flavor = "multi_thread")]
async fn resumed_devnet_upgrades_then_renews_and_a_node_without_its_disk_follows() -> Result<()> {
    let (fixture, era_parameters) =
        (Fixture::acquire_era_1().await, build_era_parameters(Era::Two).unwrap());
    let late_deposit = sign_deposit(&Devnet::start(build_config(&fixture, None)).await?).await?;
    let devnet = Devnet::start(build_config(&fixture, Some(era_parameters))).await?;
    let upgraded = &devnet.network.genesis;
    assert_eq!((upgraded.era_2, upgraded.to_original().era_2), (Some(era_parameters), None));

    let renewed = devnet.upgrade_network(Era::Two).await?;
    assert!(renewed.get_first_vault_index() > upgraded.get_first_vault_index());
    devnet.kill_nodes(&[ABSENT]);
    devnet.erase_data(ABSENT)?;
    devnet.start_node(ABSENT)?;
    let admin = devnet.connect_admin(ABSENT);
    wait_until("the node signs in the newest era", TIMEOUT, async || {
        let status = admin.get_node_status().await?;
        ensure!(status.is_ready && status.is_signing, "{status:?}");
        Ok(admin.get_network().await?.genesis == renewed)
    })
    .await?;
    wait_for_swept_vault(&devnet, ABSENT, renewed.get_first_vault_index()).await?;
    // It needs a sweep of each era.
    fund_deposit(&devnet, &late_deposit).await
}

/// Sends a keyed transfer, and returns the era that the wallet has then stored.
async fn send_and_read_stored_era(user: &User, key: &str) -> Result<Era> {
    let recipient = derive_recipient(1).to_string();
    user.run_wallet(&["send", &recipient, "1000", "--idempotency-key", key]).await;
    let is_era_file = |path: &PathBuf| {
        let name = path.file_name().unwrap().to_string_lossy();
        name.starts_with("era-") && name.ends_with(".json")
    };
    let path = list_files(&user.directory).into_iter().find(is_era_file).context("no era file")?;
    let (_, start): (FormatVersion, EraStart) = serde_json::from_slice(&std::fs::read(path)?)?;
    Ok(start.terms.era_parameters.get_era())
}

#[tokio::test(flavor = "multi_thread")]
async fn network_skips_no_era_and_a_wallet_follows_each_upgrade() -> Result<()> {
    let fixture = Fixture::acquire_era_1().await;
    let devnet = Devnet::start(build_config(&fixture, None)).await?;
    let (user, members) =
        (User::restore_funded(&devnet, "user").await, devnet.config.list_members());
    let admin = devnet.connect_admin(WATCHER);
    let error = admin.set_upgrade_consent(build_era_parameters(Era::Three)).await.unwrap_err();
    assert!(format!("{error:#}").contains("must upgrade to era 2 before era 3"), "{error:#}");

    let check = async || run_upgrade(&devnet, WATCHER, &["--check"]).await.map(Some);
    wait_for("every member answers", TIMEOUT, check).await?;
    try_join_all(members.iter().map(|&node| run_upgrade(&devnet, node, &["--era", "2"]))).await?;
    let output = run_upgrade(&devnet, WATCHER, &["--era", "2"]).await?;
    assert!(output.contains("already runs") && output.contains("era 2"), "{output}");
    assert!(has_upgrade_notice(&devnet).await?);
    assert_eq!(send_and_read_stored_era(&user, "first").await?, Era::Two);

    drop(devnet);
    let devnet = Devnet::start(build_config(&fixture, build_era_parameters(Era::Three))).await?;
    assert_eq!(devnet.network.genesis.get_era(), Era::Three);
    assert!(!has_upgrade_notice(&devnet).await?);
    assert_eq!(send_and_read_stored_era(&user, "second").await?, Era::Three);
    let admin = devnet.connect_admin(WATCHER);
    let error = admin.set_upgrade_consent(build_era_parameters(Era::Two)).await.unwrap_err();
    assert!(format!("{error:#}").contains("cannot return to era 2"), "{error:#}");
    Ok(())
}

/// Returns the file that keeps one member from signing.
async fn sign_commit_partly(devnet: &Devnet) -> Result<PathBuf> {
    let era_parameters = build_era_parameters(Era::Two).unwrap();
    // A file in place of the table's directory fails this member's write of its decision.
    let [blocked, decided] = [ABSENT, NodeId::Operator(0)]
        .map(|node| devnet.config.get_data_directory(node).join("records/upgrade-decisions"));
    std::fs::write(&blocked, [])?;
    for node in devnet.config.list_members() {
        devnet.connect_admin(node).set_upgrade_consent(Some(era_parameters)).await?;
    }
    let admin = devnet.connect_admin(WATCHER);
    wait_until("an attempt has failed at the commit", TIMEOUT, async || {
        let failure = admin
            .get_upgrade_status(era_parameters)
            .await?
            .last_failure
            .context("no attempt has failed")?;
        Ok(decided.exists()
            && failure
                .contains(&format!("upgrade-commit failed at {}", devnet.get_address(ABSENT))))
    })
    .await?;
    assert_eq!(devnet.fetch_genesis().await?.era_2, None);
    Ok(blocked)
}

#[tokio::test(flavor = "multi_thread")]
async fn upgrade_goes_on_after_the_watcher_cancels_restarts_and_consents_again() -> Result<()> {
    let fixture = Fixture::acquire_era_1().await;
    let devnet = Devnet::start(build_config(&fixture, None)).await?;
    let blocked = sign_commit_partly(&devnet).await?;
    run_upgrade(&devnet, WATCHER, &["--cancel"]).await?;
    std::fs::remove_file(blocked)?;
    devnet.restart_nodes(&[ABSENT, WATCHER])?;
    // Its index follows those of the aborted sweeps, so the next era's channels need more Rejects.
    fund_deposit(&devnet, &sign_deposit(&devnet).await?).await?;
    let check = async || run_upgrade(&devnet, WATCHER, &["--check"]).await.map(Some);
    wait_for("every member answers", TIMEOUT, check).await?;
    let admin = devnet.connect_admin(WATCHER);
    admin.set_upgrade_consent(build_era_parameters(Era::Two)).await?;
    let find_era = async || Ok(admin.get_network().await?.genesis.get_era_start().cloned());
    let start = wait_for("a later attempt has succeeded", TIMEOUT, find_era).await?;
    wait_for_swept_vault(&devnet, WATCHER, start.terms.first_vault_index).await
}

#[tokio::test(flavor = "multi_thread")]
async fn partly_signed_commit_is_aborted_across_a_crash_of_every_member() -> Result<()> {
    let fixture = Fixture::acquire_era_1().await;
    let devnet = Devnet::start(build_config(&fixture, None)).await?;
    let (blocked, admin) = (sign_commit_partly(&devnet).await?, devnet.connect_admin(WATCHER));
    devnet.kill_nodes(&devnet.config.list_members());
    std::fs::remove_file(blocked)?;
    devnet.restart_nodes(&devnet.config.list_members())?;
    let find_era = async || Ok(admin.get_network().await?.genesis.get_era_start().cloned());
    let start = wait_for("a later attempt has succeeded", TIMEOUT, find_era).await?;
    wait_for_swept_vault(&devnet, ABSENT, start.terms.first_vault_index).await
}

#[tokio::test(flavor = "multi_thread")]
async fn late_deposit_is_swept_after_every_member_has_lost_its_disk() -> Result<()> {
    let fixture = Fixture::acquire_era_1().await;
    let devnet = Devnet::start(build_config(&fixture, None)).await?;
    let late_deposit = sign_deposit(&devnet).await?;
    let upgraded = devnet.upgrade_network(Era::Two).await?;
    wait_for_swept_vault(&devnet, WATCHER, upgraded.get_first_vault_index()).await?;
    let is_restored = async |node| {
        let admin = devnet.connect_admin(node);
        let is_upgraded = admin.get_network().await?.genesis == upgraded;
        let status = admin.get_node_status().await?;
        Ok(is_upgraded && status.is_ready && status.is_signing)
    };
    for node in devnet.config.list_members() {
        devnet.kill_nodes(&[node]);
        devnet.erase_data(node)?;
        devnet.start_node(node)?;
        wait_until(&format!("{node} is restored"), TIMEOUT, async || is_restored(node).await)
            .await?;
    }
    fund_deposit(&devnet, &late_deposit).await?;
    wait_until("the watcher has every graph", TIMEOUT, async || is_restored(WATCHER).await).await
}

#[tokio::test(flavor = "multi_thread")]
async fn vaults_of_an_absent_former_member_roll_over_on_command() -> Result<()> {
    let fixture = Fixture::acquire_era_1().await;
    let mut config =
        DevnetConfig { operator_count: 5, account_count: 10, ..build_config(&fixture, None) };
    config.parameters.epoch_length = 20;
    let devnet = Devnet::start(config).await?;
    let admin = devnet.connect_admin(ABSENT);
    admin.apply_change(&MembershipChange::Leave).await?;
    let has_left =
        async || Ok(admin.get_membership().await?.member.is_some_and(|it| !it.has_seat()));
    wait_until("the member has left", TIMEOUT, has_left).await?;
    devnet.kill_nodes(&[ABSENT]);
    let error = run_upgrade(&devnet, WATCHER, &["--check"]).await.unwrap_err().to_string();
    assert!(error.contains("--roll-over"), "{error}");

    devnet.base_admin.set_block_interval(Some(Duration::from_millis(20))).await?;
    for node in devnet.config.list_members().into_iter().filter(|node| *node != ABSENT) {
        run_upgrade(&devnet, node, &["--roll-over"]).await?;
    }
    let check = async || run_upgrade(&devnet, WATCHER, &["--check"]).await.map(Some);
    wait_for("its vaults are spent", 5 * TIMEOUT, check).await?;
    devnet.base_admin.set_block_interval(devnet.config.block_interval).await?;
    devnet.upgrade_network(Era::Two).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn repeated_renew_command_consents_to_no_second_renewal() -> Result<()> {
    let fixture = Fixture::acquire().await;
    let devnet = Devnet::start(build_config(&fixture, build_era_parameters(Era::NEWEST))).await?;
    let members = devnet.config.list_members();
    let renew_era = async |options: &[&str]| {
        try_join_all(members.iter().map(|&node| run_upgrade(&devnet, node, options))).await?;
        anyhow::Ok(devnet.fetch_genesis().await?.get_era_height())
    };
    let height = renew_era(&["--renew"]).await?;
    let error = run_upgrade(&devnet, WATCHER, &["--renew"]).await.unwrap_err().to_string();
    assert!(error.contains(&format!("--after {height}")), "{error}");
    let check = async || run_upgrade(&devnet, WATCHER, &["--renew", "--check"]).await.map(Some);
    let missing = wait_for("every member answers", TIMEOUT, check).await?;
    assert_eq!(missing.matches("has not run `tovana upgrade`").count(), 5, "{missing}");

    let options = ["--renew", "--after", &height.to_string()];
    let next_height = renew_era(&options).await?;
    let error = run_upgrade(&devnet, WATCHER, &options).await.unwrap_err().to_string();
    assert!(error.contains(&format!("--after {next_height}")), "{error}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn conflicted_deposit_that_the_coordinator_did_not_sign_needs_no_former_signer() -> Result<()>
{
    let fixture = Fixture::acquire_era_1().await;
    let mut config = build_config(&fixture, None);
    (config.watcher_count, config.spare_operator_count, config.account_count) = (2, 1, 2);
    (config.starting_balance, config.parameters.epoch_length) =
        (config.parameters.operator_stake, 20);
    let devnet = Devnet::start(DevnetConfig { operator_count: 5, ..config }).await?;
    // This vacates a seat for the leaver, which then signs no funded vault.
    wait_for_output(&devnet, NodeId::Operator(0), "leave", "left at base height").await;
    let leaver = NodeId::Operator(5);
    let mut watchers = [0, 1].map(NodeId::Watcher);
    watchers.sort_by_key(|node| devnet.get_address(*node));
    let coordinator = watchers[0];
    devnet.kill_nodes(&[coordinator]);

    let client = Client::new(devnet.network.clone())?.with_timeout(TIMEOUT);
    let [sponsor, depositor] =
        [0, 1].map(|it| devnet.config.get_accounts().derive_account_keys(it));
    let stake = client.get_parameters().operator_stake;
    Wallet::new(client.clone(), sponsor).transfer(devnet.get_address(leaver), stake).await?;
    devnet.start_node(leaver)?;
    let (url, p2p_address) = (devnet.get_api_url(leaver), devnet.get_listen_addresses(leaver).p2p);
    wait_for_output(
        &devnet,
        leaver,
        &format!("join --url {url} --p2p-address {p2p_address}"),
        "seated",
    )
    .await;

    let coin = TxOut::to_key(depositor.payout.get_output_key(), Amount(10 * DEPOSIT_AMOUNT));
    devnet.base_admin.request_coins(vec![coin.to_bitcoin()]).await?;
    let wallet = Wallet::new(client.clone(), depositor.clone());
    let deposit = wait_for("the leaver signs a vault after the lease's end", TIMEOUT, async || {
        let (coins, fee) = (wallet.list_coins().await?, client.quote_base_fee().await?);
        let (amount, purpose) = (Amount(DEPOSIT_AMOUNT), DepositPurpose::Balance);
        let deposit = wallet.certify_deposit(amount, fee, purpose, &coins).await?;
        let signatures = &deposit.response.certificates[0].signatures;
        Ok(signatures.iter().any(|it| it.0 == devnet.get_address(leaver)).then_some(deposit))
    })
    .await?;
    let inputs = vec![TxIn::new(deposit.terms.inputs[0], SEQUENCE_FINAL)];
    let mut conflict = Transaction::new(inputs, vec![coin.clone()]).to_bitcoin();
    depositor.payout.sign_input(&mut conflict, 0, &[coin.to_bitcoin()]);
    client.broadcast_transaction(&conflict).await?;

    wait_for_output(&devnet, leaver, "leave", "left at base height").await;
    devnet.kill_nodes(&[leaver]);
    devnet.start_node(coordinator)?;
    wait_until("the coordinator has renewed its lease", TIMEOUT, async || {
        let status = devnet.connect_admin(coordinator).get_membership().await?;
        let settled =
            devnet.connect_node(coordinator)?.call(&route::GET_SETTLEMENT, &[], &()).await?;
        Ok(status.member.is_some_and(|it| it.last_seen > settled.imported_height))
    })
    .await?;
    wait_until_tip_settles(&devnet, coordinator).await?;
    let upgrade = devnet.upgrade_network(Era::Two);
    tokio::time::timeout(TIMEOUT, upgrade).await?.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn cancel_spends_the_input_of_the_commit_after_a_lost_disk() -> Result<()> {
    let fixture = Fixture::acquire_era_1().await;
    let devnet = Devnet::start(build_config(&fixture, None)).await?;
    let secret = devnet.config.derive_keys(ABSENT).derive_secret("upgrade coin", &[]);
    let (script, admin) =
        (BaseKey::from_secret(&secret).build_script(), devnet.connect_admin(ABSENT));
    admin.set_upgrade_consent(build_era_parameters(Era::Two)).await?;
    wait_until("the member can sign a commit", TIMEOUT, async || {
        let status = admin.get_upgrade_status(build_era_parameters(Era::Two).unwrap()).await?;
        let reasons = [status.obstacles, status.waiting_for].concat().concat();
        Ok(!status.is_era_stale && !reasons.contains(&devnet.get_address(ABSENT).to_string()))
    })
    .await?;
    run_upgrade(&devnet, ABSENT, &["--cancel"]).await?;
    assert_eq!(devnet.base.list_coins(&script).await?.len(), 1, "this process signed no commit");

    devnet.kill_nodes(&[ABSENT]);
    devnet.erase_data(ABSENT)?;
    devnet.start_node(ABSENT)?;
    wait_for("the node has started", TIMEOUT, async || admin.get_node_status().await.map(Some))
        .await?;
    run_upgrade(&devnet, ABSENT, &["--cancel"]).await?;
    assert_eq!(devnet.base.list_coins(&script).await?.len(), 0, "a commit can still confirm");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn cancel_during_a_replay_does_not_fail_for_an_earlier_commit() -> Result<()> {
    let fixture = Fixture::acquire_era_1().await;
    let devnet = Devnet::start(build_config(&fixture, None)).await?;
    let height = devnet.upgrade_network(Era::Two).await?.get_era_height();
    devnet.kill_nodes(&[ABSENT]);
    devnet.erase_data(ABSENT)?;
    devnet.start_node(ABSENT)?;
    let result = wait_for("the command reaches the node", TIMEOUT, async || {
        match run_upgrade(&devnet, ABSENT, &["--cancel"]).await {
            Err(error) if !error.to_string().contains("Waiting until no commit") => Err(error),
            result => Ok(Some(result)),
        }
    });
    result.await??;
    // The guard alone answers this. The replica may not have started yet.
    let era_parameters = build_era_parameters(Era::Two).unwrap();
    let status = devnet.connect_admin(ABSENT).get_upgrade_status(era_parameters).await?;
    assert_eq!(status.era_height, height, "the command ended during the replay");
    Ok(())
}
