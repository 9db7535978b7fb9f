//! Why an operation or import was refused.

use tovana_protocol::base::OutPoint;
use tovana_protocol::graph::VAULT_INDEX_COUNT;
use tovana_protocol::{
    Address, Amount, BaseHeight, DecodeError, Digest, MAX_AMOUNT_REDEEM_VAULTS, MAX_ENDPOINT_BYTES,
    MAX_REDEEM_VAULTS, MAX_REFERENCE_BYTES, VaultIndex,
};

use crate::MemberStatus;

/// Declares each variant once, with its stable code and its message.
macro_rules! declare_errors {
    ($($code:literal: $name:ident $(($($tuple:tt)*))? $({$($fields:tt)*})? => ($($message:tt)*),)*) => {
        #[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
        pub enum LedgerError {
            $(#[error($($message)*)] $name $(($($tuple)*))? $({$($fields)*})?,)*
        }

        impl LedgerError {
            /// Every value of [`Self::get_code`].
            pub const CODES: &[&str] = &[$($code),*];

            /// Returns the code by which clients tell errors apart. It never changes.
            pub fn get_code(&self) -> &'static str {
                match self {
                    $(Self::$name { .. } => $code,)*
                }
            }
        }
    };
}

declare_errors! {
    "malformed_operation": MalformedOperation(DecodeError) => ("{0}"),
    "wrong_network": WrongNetwork { actual: [u8; 4], expected: [u8; 4] } =>
        ("network_prefix is {actual:02x?}; expected {expected:02x?}"),
    "invalid_signature": InvalidSignature(Address) => ("the signature of {0} is invalid"),
    "not_open": NotOpen => ("the ledger accepts only genesis funding until that is complete"),
    "nonce_used": NonceUsed { nonce: u64, expected: u64 } =>
        ("nonce {nonce} is already used; expected {expected}"),
    "nonce_gap": NonceGap { nonce: u64, expected: u64 } =>
        ("nonce {nonce} is ahead of the account; expected {expected}"),
    "insufficient_balance": InsufficientBalance { balance: Amount, required: Amount } =>
        ("balance is {balance}; the action needs {required}"),
    "zero_amount": ZeroAmount => ("amount is 0; expected at least 1"),
    "amount_overflow": AmountOverflow => ("the amounts add up to more than {}", u64::MAX),
    "import_out_of_order": ImportOutOfOrder { height: BaseHeight, expected: BaseHeight } =>
        ("the import names base height {height}; expected {expected}"),
    "height_not_imported": HeightNotImported { height: BaseHeight, imported: BaseHeight } =>
        ("base height {height} is not imported; the ledger is at {imported}"),

    "malformed_certificate": MalformedCertificate =>
        ("the vault is not in the certified batch, or the signer list is unordered or too long"),
    "certificate_expired": CertificateExpired { height: BaseHeight, imported: BaseHeight } =>
        ("the certificate's base height {height} is over certificate_lifetime before {imported}, \
          or precedes a cosigning watcher whose admission delay has ended"),
    "unordered_signers": UnorderedSigners => ("the signers are not in strictly ascending order"),
    "unknown_signer": UnknownSigner(Address) => ("signer {0} has no seat at that height"),
    "no_quorum": NoQuorum { operator_count: u32, quorum: u32 } =>
        ("{operator_count} operators signed; the quorum is {quorum}"),
    "missing_watcher": MissingWatcher(Address) =>
        ("cosigning watcher {0} has a live lease and did not sign"),
    "no_watcher": NoWatcher => ("no cosigning watcher signed"),
    "signer_set_mismatch": SignerSetMismatch =>
        ("signer_set is not the digest of the signers' registered keys"),
    "vault_amount_out_of_range":
        VaultAmountOutOfRange { amount: Amount, minimum: Amount, limit: Amount } =>
        ("vault amount is {amount}; expected {minimum} to {limit}"),
    "vault_index_out_of_range": VaultIndexOutOfRange(VaultIndex) =>
        ("vault index {0} is not below {VAULT_INDEX_COUNT}"),
    "vault_registered": VaultRegistered(VaultIndex) => ("vault {0} is already registered"),
    "vault_outpoint_conflict": VaultOutpointConflict(OutPoint) =>
        ("output {0} belongs to another vault, or has another key or amount"),

    "fee_too_low": FeeTooLow { fee: Amount, minimum: Amount } =>
        ("withdrawal fee is {fee}; the minimum is {minimum}"),
    "deadline_passed": DeadlinePassed { deadline: BaseHeight, imported: BaseHeight } =>
        ("connector_deadline is {deadline}; expected a height above {imported}"),
    "duplicate_withdrawal": DuplicateWithdrawal { nonce: u64 } =>
        ("the withdrawal with nonce {nonce} already names this connector"),
    "connector_spent": ConnectorSpent(OutPoint) =>
        ("connector {0} was already spent into another payment"),
    "withdrawal_not_pending": WithdrawalNotPending { sender: Address, nonce: u64 } =>
        ("{sender} has no pending withdrawal with nonce {nonce}"),
    "unrelated_transaction": UnrelatedTransaction { height: BaseHeight, index: u32 } =>
        ("transaction {index} of base block {height} neither creates nor spends the connector"),
    "connector_already_verified": ConnectorAlreadyVerified(OutPoint) =>
        ("connector {0} is already verified"),
    "invalid_connector_signature": InvalidConnectorSignature(OutPoint) =>
        ("connector_signature does not spend connector {0} into the payment"),

    "redeem_count_out_of_range": RedeemCountOutOfRange(usize) =>
        ("vault_indexes has {0} entries; expected 1 to {MAX_REDEEM_VAULTS}"),
    "vault_not_free": VaultNotFree(VaultIndex) =>
        ("vault {0} is not credited, already assigned, spent, or named twice"),
    "not_a_signer": NotASigner(VaultIndex) => ("the sender did not sign vault {0}"),
    "already_claimed": AlreadyClaimed(VaultIndex) =>
        ("the sender has already spent its claim tree leaf for vault {0}, or is still owed it"),

    "not_a_member": NotAMember(Address) => ("{0} is not a member in the role that this needs"),
    "not_registered": NotRegistered(Address) =>
        ("{0} has no live lease for this role in the watcher registry"),
    "wrong_status": WrongStatus(MemberStatus) => ("the member's status is {0:?}"),
    "already_member": AlreadyMember(Address) =>
        ("{0} is or was a member, or is a standing watcher"),
    "invalid_application": InvalidApplication(&'static str) => ("invalid application: {0}"),
    "invalid_endpoint": InvalidEndpoint(&'static str) =>
        ("endpoint field {0} must be 1 to {MAX_ENDPOINT_BYTES} visible ASCII characters, \
            and url must start with http:// or https://"),
    "limit_reached": LimitReached { list: &'static str, limit: usize } =>
        ("the ledger already has the limit of {limit} {list}"),
    "stale_heartbeat": StaleHeartbeat { height: BaseHeight, last_seen: BaseHeight } =>
        ("heartbeat height is {height}; expected a height above {last_seen}"),
    "notice_given": NoticeGiven(BaseHeight) => ("the watcher already gave notice at height {0}"),
    "notice_missing": NoticeMissing => ("the sender has not left"),
    "stake_locked": StakeLocked { release_height: BaseHeight } =>
        ("the stake is locked until base height {release_height}"),
    "claims_unresolved": ClaimsUnresolved(u32) =>
        ("{0} vaults assigned to the sender are not yet repaid"),
    "nothing_to_release": NothingToRelease { retained: Amount } =>
        ("no stake is releasable; {retained} stays locked while a live vault lists the sender"),

    // Era 2 only.
    "withdrawal_too_large": WithdrawalTooLarge { amount: Amount, limit: Amount } =>
        ("withdrawal amount is {amount}; the limit is {limit}"),
    "reference_too_long": ReferenceTooLong(usize) =>
        ("reference has {0} bytes; the limit is {MAX_REFERENCE_BYTES}"),
    "duplicate_payment": DuplicatePayment { nonce: u64 } =>
        ("the payment with this idempotency_key executed with nonce {nonce}"),
    "idempotency_key_reused": IdempotencyKeyReused { nonce: u64 } =>
        ("the payment with nonce {nonce} has the same idempotency_key and other terms"),
    "locked_transfer": LockedTransfer => ("only a withdrawal can have the identity `locked`"),
    "unknown_idempotency_key": UnknownIdempotencyKey(Digest) =>
        ("previous is not zero, and no payment has used idempotency key {0}"),
    "vault_not_registered": VaultNotRegistered(VaultIndex) =>
        ("vault {0} is not registered, or is already funded"),
    "no_deposit_conflict": NoDepositConflict { vault_index: VaultIndex, input: OutPoint } =>
        ("{input} is not an input of both the deposit of vault {vault_index} and another transaction"),
    "redeem_not_posted": RedeemNotPosted =>
        ("redeem_amount executes only if it is posted on the base ledger"),
    "too_many_preferred_vaults": TooManyPreferredVaults(usize) =>
        ("vault_indexes has {0} entries; the limit is {MAX_AMOUNT_REDEEM_VAULTS}"),
    "wrong_redeem_counter": WrongRedeemCounter { counter: u64, expected: u64 } =>
        ("counter is {counter}; expected {expected}"),
    "vault_of_earlier_era": VaultOfEarlierEra(VaultIndex) =>
        ("vault {0} was certified before the last upgrade; request the deposit again"),
    "no_equivocation": NoEquivocation => ("the votes prove no operator with a stake guilty"),
    "invalid_skip": InvalidSkip(&'static str) => ("invalid skip_action: {0}"),
}
