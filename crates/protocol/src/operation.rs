//! Operations: the entries of the side ledger's log. Each may also be posted on the base ledger.

use alloc::boxed::Box;
use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::base::{LeaseRenewal, TransactionPosition};
use crate::{
    Address, Amount, Application, DecodeError, DepositConflict, DepositPurpose, Digest, Domain,
    Endpoint, Equivocation, Era, FormatVersion, NetworkId, Payment, PaymentKind, RootProof,
    SecretKey, Signature, SignedRedeem, VaultCertificate, VaultIndex, Withdrawal, decode,
};

pub const MAX_OPERATION_BYTES: usize = 16 * 1024;
/// The prefix of the message that an action's signature covers.
pub const ACTION_NAMESPACE: &[u8] = b"tovana";
pub const MAX_REDEEM_VAULTS: usize = 64;

hex_newtype! {
    /// The digest of an encoded operation, which is also its Merkle leaf.
    OperationId, 32
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Operation {
    Signed(SignedAction),
    RegisterVault(Box<VaultCertificate>),
    /// Shows the ledger an imported base transaction that creates or spends the connector of
    /// the withdrawal with this sender and nonce.
    ProveConnector {
        sender: Address,
        nonce: u64,
        position: TransactionPosition,
    },
    /// Shows that an operator is not silent.
    Heartbeat(LeaseRenewal),
    /// Era 2: slashes an operator.
    ReportEquivocation(Vec<Equivocation>),
    /// Era 2: removes a vault that can never be funded.
    CancelRegistration(Box<DepositConflict>),
    /// Era 2: a Redeem that executes only if it is posted on the base ledger.
    RedeemAmount(Box<SignedRedeem>),
    /// Era 2: after a takeover, uses the nonce of an action that fails, and does not execute it.
    SkipAction(Box<SignedAction>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Action {
    /// Pays `recipient`, and creates its account if it has none.
    Transfer {
        recipient: Address,
        amount: Amount,
    },
    Withdraw(Box<Withdrawal>),
    /// Exchanges a claimant's balance for the right to claim these vaults.
    Redeem {
        vault_indexes: Vec<VaultIndex>,
    },
    /// Locks a stake and queues for a seat.
    Join(Box<Application>),
    /// Gives up a seat, a position in the queue, or a standing watcher's slot.
    Leave,
    /// Moves the unlocked part of a leaver's stake or standing bond to its balance.
    ReleaseStake,
    /// Locks a bond and becomes a standing watcher.
    BondWatcher {
        endpoint: Endpoint,
    },
    /// Replaces the endpoint of a member or standing watcher.
    Announce {
        endpoint: Endpoint,
    },
    /// Era 2: replaces `Join`. `key_proof` shows that the sender holds the MuSig2 key.
    JoinWithProof {
        application: Box<Application>,
        key_proof: Signature,
        root_proof: Box<RootProof>,
    },
    /// Era 2: a transfer or withdrawal with a reference and an idempotency key.
    Pay(Box<Payment>),
}

/// An action by an account. `(sender, nonce)` executes at most once, by either route.
#[derive(Clone, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct SignedAction {
    pub version: FormatVersion,
    /// The first bytes of the network identifier. They turn a signature error into a
    /// specific one; the signature covers the whole identifier.
    #[serde(with = "hex")]
    #[cfg_attr(feature = "schema", schemars(with = "alloc::string::String"))]
    pub network_prefix: [u8; 4],
    pub sender: Address,
    /// The number of actions that `sender` executed before this one.
    pub nonce: u64,
    pub action: Action,
    pub signature: Signature,
}

impl NetworkId {
    pub fn get_prefix(&self) -> [u8; 4] {
        let [a, b, c, d, ..] = self.0;
        [a, b, c, d]
    }
}

impl Action {
    fn get_first_era(&self) -> Era {
        match self {
            Self::Transfer { .. }
            | Self::Withdraw(_)
            | Self::Redeem { .. }
            | Self::Join(_)
            | Self::Leave
            | Self::ReleaseStake
            | Self::BondWatcher { .. }
            | Self::Announce { .. } => Era::One,
            Self::JoinWithProof { .. } | Self::Pay(_) => Era::Two,
        }
    }

    /// Returns the terms of a withdrawal in either format.
    pub fn get_withdrawal(&self) -> Option<&Withdrawal> {
        match self {
            Self::Withdraw(withdrawal) => Some(withdrawal),
            Self::Pay(payment) => match &payment.kind {
                PaymentKind::Withdraw(withdrawal) => Some(withdrawal),
                PaymentKind::Transfer { .. } => None,
            },
            _ => None,
        }
    }

    /// Returns an empty text if the action has no reference.
    pub fn get_reference(&self) -> &str {
        if let Self::Pay(payment) = self { &payment.reference } else { "" }
    }

    /// Returns the recipient and amount of a transfer in either format.
    pub fn get_transfer(&self) -> Option<(Address, Amount)> {
        match self {
            &Self::Transfer { recipient, amount } => Some((recipient, amount)),
            Self::Pay(payment) => match payment.kind {
                PaymentKind::Transfer { recipient, amount } => Some((recipient, amount)),
                PaymentKind::Withdraw(_) => None,
            },
            _ => None,
        }
    }
}

impl SignedAction {
    pub fn sign(network_id: &NetworkId, key: &SecretKey, nonce: u64, action: Action) -> Self {
        let mut signed = Self {
            version: FormatVersion::V1,
            network_prefix: network_id.get_prefix(),
            sender: key.get_address(),
            nonce,
            action,
            signature: Signature([0; 64]),
        };
        signed.signature = key.sign_message(&signed.build_signed_message(network_id));
        signed
    }

    pub fn compute_signed_digest(&self, network_id: &NetworkId) -> Digest {
        let message = (self.version, network_id, self.sender, self.nonce, &self.action);
        Digest::hash_value(Domain::Action, &message)
    }

    /// Returns `length of the namespace || namespace || signed digest`, the only message layout
    /// that the operators' batch verifier accepts.
    pub fn build_signed_message(&self, network_id: &NetworkId) -> Vec<u8> {
        let digest = self.compute_signed_digest(network_id);
        [&[ACTION_NAMESPACE.len() as u8], ACTION_NAMESPACE, &digest.0].concat()
    }

    pub fn verify_signature(&self, network_id: &NetworkId) -> bool {
        self.network_prefix == network_id.get_prefix()
            && self.sender.verify_signature(&self.build_signed_message(network_id), &self.signature)
    }
}

impl Operation {
    /// Decodes an operation of at most [`MAX_OPERATION_BYTES`].
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        if bytes.len() > MAX_OPERATION_BYTES {
            let length = bytes.len();
            let reason = format_args!("{length} bytes exceed the limit of {MAX_OPERATION_BYTES}");
            return Err(DecodeError::new("Operation", reason));
        }
        decode(bytes)
    }

    /// Returns the era that introduced this variant. Earlier eras treat it as malformed.
    pub fn get_first_era(&self) -> Era {
        match self {
            Self::Signed(signed) => signed.action.get_first_era(),
            Self::RegisterVault(it) if it.vault.purpose == DepositPurpose::Sweep => Era::Two,
            Self::RegisterVault(_) | Self::ProveConnector { .. } | Self::Heartbeat(_) => Era::One,
            Self::ReportEquivocation(_)
            | Self::CancelRegistration(_)
            | Self::RedeemAmount(_)
            | Self::SkipAction(_) => Era::Two,
        }
    }

    pub fn compute_id(&self) -> OperationId {
        OperationId::from_encoded(&crate::encode(self))
    }
}

impl OperationId {
    pub fn from_encoded(operation: &[u8]) -> Self {
        Self(Digest::hash_parts(Domain::Operation, &[operation]).0)
    }
}

impl From<OperationId> for Digest {
    fn from(id: OperationId) -> Self {
        Self(id.0)
    }
}

impl From<SignedAction> for Operation {
    fn from(signed: SignedAction) -> Self {
        Self::Signed(signed)
    }
}
