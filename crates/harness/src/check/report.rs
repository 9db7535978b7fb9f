//! `report.json`: measured from the history and the chain, never from a node's own counters.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use anyhow::Context as _;
use serde::Serialize;
use serde_json::Value;
use tovana_protocol::Address;

pub const REPORT_FILE_NAME: &str = "report.json";

/// One fault can break thousands of records, and the first ones explain it.
const MAX_LISTED_VIOLATIONS_PER_CHECK: usize = 25;

/// Declares the enum and the list of its variants from one table.
macro_rules! checks {
    ($($(#[$description:meta])+ $name:ident,)+) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
        #[serde(rename_all = "snake_case")]
        pub enum Check {
            $($(#[$description])+ $name,)+
        }

        impl Check {
            pub const ALL: &[Self] = &[$(Self::$name),+];
        }
    };
}

checks! {
    /// P2: receipts agree on one total order, which agrees with nonces and real time.
    ReceiptOrder,
    /// The record has every request and account that the audit saw, and no node failed the audit.
    Completeness,
    /// The base chain is the network's, and its transactions are valid.
    BaseChain,
    /// P1: no deposit is credited before 6 confirmations.
    DepositConfirmations,
    /// P4: each withdrawal is paid once and in time, or rightly refunded.
    Withdrawals,
    /// P3: a vault is spent for its amount, after a Claim's timeout or by a Release.
    VaultSpends,
    /// P3: what the side ledger owes equals the unspent vaults.
    Solvency,
    /// No honest operator signs conflicting votes.
    DoubleVotes,
    /// The log's certificates, roots and signatures hold, and it imports only final blocks.
    CertifiedLog,
    /// Every certified operation succeeds in the model, and the nodes' state equals the model's.
    LedgerReplay,
    /// P2: each acknowledged operation took effect at the position of its receipt.
    ReceiptInclusion,
    /// P1 and P2: each user's requests add up to its balance and nonce.
    HistoryBalances,
    /// P3: no false Claim is repaid, or outlives its timeout.
    Claims,
    /// A false Claim costs its claimant the stake, and no other member loses its own.
    Stakes,
    /// P3: the honest side wins each game, and moves in time.
    Games,
}

/// A field is absent if it does not apply to the run.
#[serde_with::skip_serializing_none]
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub operator_count: Option<usize>,
    pub account_count: Option<u64>,

    pub transfer_count: Option<usize>,
    pub offered_per_second: Option<f64>,
    pub acknowledged_per_second: Option<f64>,
    pub timeout_count: Option<usize>,
    pub refused_count: Option<usize>,
    pub latency_p50_ms: Option<f64>,
    pub latency_p99_ms: Option<f64>,
    pub latency_max_ms: Option<f64>,
    pub longest_receipt_gap_ms: Option<f64>,
    /// Receipts whose operation was dropped, skipped, or overtaken by a forced import.
    pub reordered_receipt_count: Option<usize>,

    pub deposit_count: Option<usize>,
    pub deposits_credited: Option<usize>,
    pub signer_dropout_count: Option<usize>,

    pub withdrawal_count: Option<usize>,
    pub withdrawals_paid: Option<usize>,
    /// Within `fronting_timeout`.
    pub withdrawals_paid_promptly: Option<usize>,
    pub fronting_p99_blocks: Option<u32>,
    pub fronting_max_blocks: Option<u32>,
    pub forced_exit_max_blocks: Option<u32>,
    /// What honest operators paid in Payouts that the settled ledger imported without a credit.
    pub operator_loss_total: Option<u64>,

    pub true_claim_count: Option<usize>,
    pub true_claims_repaid: Option<usize>,
    pub false_claim_count: Option<usize>,
    pub false_claims_defeated: Option<usize>,
    pub released_vault_count: Option<usize>,
    pub repayment_p99_blocks: Option<u32>,
    pub repayment_max_blocks: Option<u32>,

    pub dispute_transaction_count: Option<usize>,
    pub watcher_fee_total: Option<u64>,
    pub min_timeout_margin_blocks: Option<i64>,
    pub full_block_fraction: Option<f64>,

    /// Measurements that only one scenario takes.
    #[serde(flatten)]
    pub extra: BTreeMap<String, Value>,
    /// The checks that ran.
    pub checks: Vec<Check>,
    /// The others, each with the reason.
    pub skipped_checks: BTreeMap<Check, &'static str>,
    /// The nodes that the audit did not reach, and so did not check.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unreachable_nodes: Vec<Address>,
    pub violation_count: usize,
    pub violations: Vec<String>,
    /// The length of `violations` when the last check started.
    #[serde(skip)]
    earlier_listed_count: usize,
}

impl Report {
    pub(super) fn start_check(&mut self, check: Check) -> &mut Self {
        self.checks.push(check);
        self.earlier_listed_count = self.violations.len();
        self
    }

    pub(super) fn skip_other_checks(&mut self, reason: &'static str) {
        for check in Check::ALL.iter().filter(|check| !self.checks.contains(check)) {
            self.skipped_checks.entry(*check).or_insert(reason);
        }
    }

    pub fn add_violation(&mut self, violation: impl Into<String>) {
        self.violation_count += 1;
        if self.violations.len() < self.earlier_listed_count + MAX_LISTED_VIOLATIONS_PER_CHECK {
            self.violations.push(violation.into());
        }
    }

    /// Lists first what ended a run or its check early, since that may explain the other violations.
    pub fn add_cause(&mut self, violation: String) {
        self.violation_count += 1;
        self.violations.insert(0, violation);
    }

    /// Records `violation` unless `condition` holds.
    pub fn require(&mut self, condition: bool, violation: impl fmt::Display) {
        if !condition {
            self.add_violation(violation.to_string());
        }
    }

    pub fn add_measurement(&mut self, name: &str, value: impl Into<Value>) {
        self.extra.insert(name.to_owned(), value.into());
    }

    pub fn get_measurement(&self, name: &str) -> Option<u64> {
        self.extra.get(name)?.as_u64()
    }

    pub fn save(&self, directory: &Path) -> anyhow::Result<()> {
        let path = directory.join(REPORT_FILE_NAME);
        std::fs::write(&path, format!("{self}\n"))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Fails if a promise is broken.
    pub fn into_result(self) -> anyhow::Result<Self> {
        match self.violations.first() {
            None => Ok(self),
            Some(first) => {
                anyhow::bail!("{} violations; the first is: {first}", self.violation_count)
            }
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&serde_json::to_string_pretty(self).map_err(|_| fmt::Error)?)
    }
}

/// Returns the nearest-rank percentile of `sorted_values`.
pub(crate) fn get_percentile<T: Copy>(sorted_values: &[T], percent: usize) -> Option<T> {
    sorted_values.get((sorted_values.len() * percent).div_ceil(100).saturating_sub(1)).copied()
}
