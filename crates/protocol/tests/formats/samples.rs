//! One value of each format, built from constants.

use tovana_protocol::base::{
    BlockHash, ChannelBond, LeaseRenewal, OutPoint, OutputKey, Tag, TransactionPosition, Txid,
};
use tovana_protocol::{
    Action, Allocation, Amount, Application, BaseHeight, BatchStatement, Connector, DepositPurpose,
    Digest, Endpoint, FormatVersion, Genesis, Member, MusigKey, NetworkId, Operation, Parameters,
    Role, SecretKey, Signature, SignedAction, Vault, VaultCertificate, VaultIndex, Withdrawal,
    merkle,
};

pub const NETWORK_ID: NetworkId = NetworkId([0xaa; 32]);
pub const OUTPOINT: OutPoint = OutPoint { txid: Txid([0xbb; 32]), vout: 3 };

pub fn derive_key(seed: u8) -> SecretKey {
    SecretKey::from_seed([seed; 32])
}

pub fn build_member(seed: u8, role: Role) -> Member {
    Member {
        address: derive_key(seed).get_address(),
        role,
        musig_key: MusigKey([seed; 33]),
        claim_key: OutputKey([1; 32]),
        payout_key: OutputKey([2; 32]),
        claim_root: OutPoint { vout: seed.into(), ..OUTPOINT },
    }
}

pub fn build_genesis(operator_count: u8) -> Genesis {
    let operators = (0..operator_count).map(|seed| build_member(seed, Role::Operator));
    Genesis {
        version: FormatVersion::V1,
        base_genesis_hash: BlockHash([3; 32]),
        base_finality_key: OutputKey([4; 32]),
        parameters: Parameters::default(),
        allocation: Allocation::from_balances(&[]).unwrap(),
        members: operators.chain([build_member(200, Role::CosigningWatcher)]).collect(),
        era_2: None,
        upgrade: None,
    }
}

pub fn build_withdrawal() -> Withdrawal {
    Withdrawal {
        destination: OutputKey([5; 32]),
        amount: Amount(70_000),
        fee: Amount(1_000),
        connector: Connector { outpoint: OUTPOINT, key: OutputKey([6; 32]), amount: Amount(330) },
        connector_deadline: BaseHeight(99),
        connector_signature: Signature([7; 64]),
    }
}

/// Returns one operation of each kind, a transfer first.
pub fn list_operations() -> Vec<Operation> {
    let (key, address) = (derive_key(1), derive_key(2).get_address());
    let endpoint = Endpoint { url: "https://node.example".into(), consensus_address: None };
    let signatures = vec![(address, Signature([8; 64]))];
    let application = Application {
        member: build_member(1, Role::Operator),
        endpoint: endpoint.clone(),
        approvals: signatures.clone(),
    };
    let actions = [
        Action::Transfer { recipient: address, amount: Amount(1_250) },
        Action::Withdraw(build_withdrawal().into()),
        Action::Redeem { vault_indexes: vec![VaultIndex(4), VaultIndex(9)] },
        Action::Join(application.into()),
        Action::Leave,
        Action::ReleaseStake,
        Action::BondWatcher { endpoint: endpoint.clone() },
        Action::Announce { endpoint },
    ];
    let certificate = VaultCertificate {
        vault: Vault {
            index: VaultIndex(4),
            outpoint: OUTPOINT,
            key: OutputKey([9; 32]),
            amount: Amount(70_000),
            recipient: address,
            purpose: DepositPurpose::Balance,
        },
        proof: merkle::Proof { leaf_index: 1, leaf_count: 2, siblings: vec![Digest([10; 32])] },
        statement: BatchStatement {
            version: FormatVersion::V1,
            base_height: BaseHeight(12),
            signer_set: Digest([11; 32]),
            vault_root: Digest([12; 32]),
            graph_digest: Digest([13; 32]),
        },
        signatures,
    };
    let position = TransactionPosition { height: BaseHeight(12), index: 5 };
    let unsigned = [
        Operation::RegisterVault(certificate.into()),
        Operation::ProveConnector { sender: address, nonce: 7, position },
        Operation::Heartbeat(LeaseRenewal::sign(&NETWORK_ID, &key, BaseHeight(12))),
    ];
    let signed = actions.map(|action| SignedAction::sign(&NETWORK_ID, &key, 7, action).into());
    signed.into_iter().chain(unsigned).collect()
}

/// Returns one tag of each kind that the ledger's own rules read.
pub fn list_tags() -> Vec<Tag> {
    let key = derive_key(1);
    let bond = ChannelBond::sign(&NETWORK_ID, &key, OutPoint { vout: 0, ..OUTPOINT }, OUTPOINT);
    vec![
        Tag::Deposit { vault_count: 2, terms: Digest([14; 32]) },
        Tag::Payout { payer: key.get_address(), payment_count: 3 },
        Tag::Claim { claim_root: OUTPOINT, vault_index: VaultIndex(4) },
        Tag::Challenge { claim_root: OUTPOINT, bond },
        Tag::Operations(vec![vec![1, 2, 3], vec![0; 300]]),
        Tag::LeaseRenewal(LeaseRenewal::sign(&NETWORK_ID, &key, BaseHeight(12))),
    ]
}
