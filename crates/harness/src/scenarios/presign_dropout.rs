//! A full day's deposits, while a third of the operators crash, stall or lie in every round of
//! presigning, as signers and as coordinators.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use futures::future::try_join_all;
use rand::RngExt as _;
use tovana_client::api::{SignerFault, route};
use tovana_protocol::Amount;

use super::{Options, Run};
use crate::check::{Evidence, Report};
use crate::devnet::{DevnetConfig, NodeId};
use crate::load::{Load, LoadOptions, Request, RequestKind};
use crate::misbehaviour::faulty_signer::{
    CRASH_POINT_FILE_NAME, NonceId, SENT_NONCES_FILE_NAME, SIGNED_NONCES_FILE_NAME, SignerFailure,
};
use crate::wait::wait_until;

const DEPOSIT_COUNT: usize = 5_000;
const LOAD_DURATION: Duration = Duration::from_secs(100);
const BLOCK_INTERVAL_MS: u64 = 1_000;
/// Each deposit in so many exceeds `max_vault_amount`.
const LARGE_DEPOSIT_PERIOD: u64 = 100;
const CRASH_TIMEOUT: Duration = Duration::from_secs(600);
const DOWNTIME: Duration = Duration::from_secs(3);
/// Delay and restarts can cause these. Any other fault code must name only a faulty node.
const UNPROVEN_CODES: [&str; 3] = ["silent", "refused", "objected"];

type Failures = BTreeMap<NodeId, SignerFailure>;

pub async fn run_scenario(options: &Options) -> anyhow::Result<Report> {
    // A cluster that tolerates fewer than 13 faults gets other ones with each seed.
    let failures = SignerFailure::ALL.into_iter().cycle().skip((options.seed % 13) as usize);
    let failures: Failures =
        (0..options.get_fault_count()).map(NodeId::Operator).zip(failures).collect();
    let mut config = options.build_bridge_config();
    config.misbehaviours =
        failures.iter().map(|(node, failure)| (*node, failure.build_specification())).collect();

    let mut faults = Vec::new();
    let mut report = Run::execute(options, config.clone(), async |run| {
        run.set_block_interval(BLOCK_INTERVAL_MS).await?;
        let requests = build_requests(options, run.get_parameters().max_vault_amount).into_iter();
        let mut load =
            Load::start(&run.client, &run.history, requests, LoadOptions::default()).await?;
        let crashes = failures.iter().map(|(node, failure)| inject_crash(run, *node, *failure));
        tokio::try_join!(load.wait(), try_join_all(crashes))?;
        faults = list_reported_faults(run, &failures).await?;
        Ok(())
    })
    .await?;
    check_deposits(options, &mut report)?;
    check_blame(&config, &failures, &faults, &mut report);
    check_nonces(&config, &failures, &mut report)?;
    Ok(report)
}

fn build_requests(options: &Options, max_vault_amount: Amount) -> Vec<Request> {
    let deposit_count = options.scale_count(DEPOSIT_COUNT) as u64;
    let duration = LOAD_DURATION.mul_f64(options.scale.clamp(0.1, 1.0) * options.slowdown);
    let mut rng = options.build_rng();
    let build_request = |index: u64| {
        let excess =
            if index.is_multiple_of(LARGE_DEPOSIT_PERIOD) { max_vault_amount.0 } else { 0 };
        Request {
            offset: duration.mul_f64(index as f64 / deposit_count as f64),
            kind: RequestKind::Deposit,
            sender: rng.random_range(0..options.account_count),
            amount: Amount(excess + rng.random_range(1..10_000_000)),
        }
    };
    (0..deposit_count).map(build_request).collect()
}

/// Sends SIGKILL when the node reaches its crash point, and starts it again.
async fn inject_crash(run: &Run, node: NodeId, failure: SignerFailure) -> anyhow::Result<()> {
    if !matches!(failure, SignerFailure::Crash(_) | SignerFailure::CoordinatorCrash(_)) {
        return Ok(());
    }
    let marker = run.devnet.config.get_data_directory(node).join(CRASH_POINT_FILE_NAME);
    let description = format!("{node} reaches {failure:?}");
    wait_until(&description, CRASH_TIMEOUT, async || Ok(marker.exists())).await?;
    run.devnet.kill_nodes(&[node]);
    tokio::time::sleep(DOWNTIME).await;
    run.devnet.start_node(node)
}

async fn list_reported_faults(run: &Run, failures: &Failures) -> anyhow::Result<Vec<SignerFault>> {
    let mut faults = Vec::new();
    for node in run.devnet.config.list_members() {
        if !failures.contains_key(&node) {
            let client = run.devnet.connect_node(node)?;
            faults.extend(client.call(&route::LIST_SIGNER_FAULTS, &[], &()).await?);
        }
    }
    Ok(faults)
}

/// The audit has already compared every balance with the history, which shows "at most once".
fn check_deposits(options: &Options, report: &mut Report) -> anyhow::Result<()> {
    let is_complete = report.deposits_credited == Some(options.scale_count(DEPOSIT_COUNT));
    report.require(is_complete, "a deposit was not credited");
    let deposits = Evidence::load_history(&options.output_directory)?.deposits;
    let indexes: Vec<_> =
        deposits.iter().flat_map(|deposit| &deposit.vaults).map(|vault| vault.index.0).collect();
    let distinct: BTreeSet<_> = indexes.iter().collect();
    report.require(distinct.len() == indexes.len(), "two vaults have the same index");
    if let (Some(&first), Some(&last)) = (distinct.first(), distinct.last()) {
        report.add_measurement(
            "vault_index_density",
            indexes.len() as f64 / f64::from(last - first + 1),
        );
    }
    let mut latencies_ms: Vec<_> = (deposits.iter())
        .filter_map(|deposit| {
            Some(deposit.certified_us?.saturating_sub(deposit.scheduled_us) / 1_000)
        })
        .collect();
    latencies_ms.sort_unstable();
    if let Some(&max) = latencies_ms.last() {
        report.add_measurement("registration_p50_ms", latencies_ms[latencies_ms.len() / 2]);
        report.add_measurement("registration_max_ms", max);
    }
    Ok(())
}

fn check_blame(
    config: &DevnetConfig,
    failures: &Failures,
    faults: &[SignerFault],
    report: &mut Report,
) {
    let mut named_count = 0;
    for node in config.list_members() {
        let address = config.derive_keys(node).get_address();
        let against_node = faults.iter().filter(|fault| fault.signer == address);
        let codes: BTreeSet<_> = against_node.map(|fault| fault.code.as_str()).collect();
        let expected = failures.get(&node).map(|failure| get_fault_code(*failure));
        if let Some(code) = expected {
            named_count += usize::from(codes.contains(code));
            report.require(
                codes.contains(code),
                format_args!("no coordinator named {node} as {code}"),
            );
        }
        for code in codes {
            let is_justified = UNPROVEN_CODES.contains(&code) || Some(code) == expected;
            report.require(is_justified, format_args!("{node} was wrongly blamed for {code}"));
        }
    }
    report.add_measurement("faulty_signers_named", named_count);
}

fn get_fault_code(failure: SignerFailure) -> &'static str {
    match failure {
        SignerFailure::InvalidNonce => "invalid_nonce",
        SignerFailure::InvalidReject => "invalid_reject",
        SignerFailure::InvalidPartialSignature => "invalid_partial_signature",
        SignerFailure::InvalidCertificateSignature => "invalid_certificate_signature",
        SignerFailure::Stall(_) | SignerFailure::Crash(_) | SignerFailure::CoordinatorCrash(_) => {
            "silent"
        }
    }
}

/// Covers every nonce of the faulty operators, across their restarts, and the first nonce of every
/// signer in each Sign request that one of them received.
fn check_nonces(
    config: &DevnetConfig,
    failures: &Failures,
    report: &mut Report,
) -> anyhow::Result<()> {
    let read_ids = |node, name| -> anyhow::Result<Vec<NonceId>> {
        let bytes = std::fs::read(config.get_data_directory(node).join(name))?;
        Ok(bytes.as_chunks().0.to_vec())
    };
    let (mut sent, mut proposals) = (HashSet::new(), HashMap::new());
    for &node in failures.keys() {
        let is_fresh = read_ids(node, SENT_NONCES_FILE_NAME)?.into_iter().all(|id| sent.insert(id));
        report.require(is_fresh, format_args!("{node} sent a nonce twice"));
        let signed = read_ids(node, SIGNED_NONCES_FILE_NAME)?;
        let mut pairs = signed.as_chunks().0.iter();
        let is_single_use =
            pairs.all(|&[id, proposal]| *proposals.entry(id).or_insert(proposal) == proposal);
        report.require(is_single_use, format_args!("{node} saw one nonce in two proposals"));
    }
    sent.extend(proposals.into_keys());
    report.add_measurement("nonces_checked", sent.len());
    Ok(())
}
