//! Read-only views of the bridge state.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tovana_protocol::base::Txid;
use tovana_protocol::{Address, Amount, BaseHeight, Member, Vault, VaultIndex};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum WithdrawalState {
    Pending,
    Paid,
    Refunded,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct WithdrawalStatus {
    pub sender: Address,
    pub nonce: u64,
    pub state: WithdrawalState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum VaultState {
    /// The certificate is registered, and the deposit is not final yet.
    Registered,
    Credited,
    /// A claimant has redeemed the vault.
    Assigned,
    Spent,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct VaultStatus {
    pub vault: Vault,
    pub state: VaultState,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct MemberStatus {
    pub member: Member,
    pub stake: Amount,
    /// Whether the member holds a seat.
    pub is_active: bool,
    #[serde(default)]
    pub is_slashed: bool,
    /// The last base height of a cosigning watcher's lease.
    pub lease_end: Option<BaseHeight>,
    /// The URL that the member last announced. One that has announced none is in the network file.
    pub api_url: Option<String>,
}

/// `balances + stakes + reserve + pending_withdrawals + assigned_vaults = unspent_vaults`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Totals {
    /// The last imported base block.
    pub base_height: BaseHeight,
    /// Era 2: how many of the last imports were forced, or have yet to finish retrying the actions that
    /// those reordered. They expire no logged or deferred withdrawal.
    #[serde(default)]
    pub forced_import_count: u32,
    /// Whether deposits have funded the genesis stakes and balances. Transfers wait for that.
    pub is_open: bool,
    pub balances: Amount,
    pub stakes: Amount,
    /// Owed to nobody: forfeited stakes, less the rewards paid from them.
    pub reserve: Amount,
    pub pending_withdrawals: Amount,
    pub assigned_vaults: Amount,
    pub unspent_vaults: Amount,
}

/// A finalized Claim that is neither repaid nor rejected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct ClaimStatus {
    /// What `tovana challenge` takes.
    pub txid: Txid,
    pub claimant: Address,
    pub vault_index: VaultIndex,
    pub height: BaseHeight,
    /// The first base height at which `Repay` can be valid. Each block by which the last Padding
    /// follows the Claim delays it by one.
    pub repay_height: BaseHeight,
    pub is_true: bool,
}
