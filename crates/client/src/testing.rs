//! A client for unit tests that send no request.

use tovana_keys::Keys;
use tovana_protocol::base::{BlockHash, OutPoint, OutputKey, Txid};
use tovana_protocol::{Allocation, FormatVersion, Genesis, Parameters, Role};

use crate::Client;
use crate::api::{Network, NodeEntry};

pub const MEMBER_COUNT: usize = 5;

/// The last node is a watcher.
pub fn build_offline_client() -> Client {
    let members = (1..=MEMBER_COUNT).map(|number| {
        let role = if number < MEMBER_COUNT { Role::Operator } else { Role::CosigningWatcher };
        let claim_root = OutPoint { txid: Txid([0; 32]), vout: number as u32 };
        Keys::from_seed([number as u8; 32]).build_member(role, claim_root)
    });
    let genesis = Genesis {
        version: FormatVersion::V1,
        base_genesis_hash: BlockHash([0; 32]),
        base_finality_key: OutputKey([0; 32]),
        parameters: Parameters::default(),
        allocation: Allocation::from_balances(&[]).unwrap(),
        members: members.collect(),
        era_2: None,
        upgrade: None,
    };
    let nodes = genesis.members.iter().map(|member| NodeEntry {
        address: member.address,
        role: member.role,
        api_url: String::new(),
        p2p_address: None,
    });
    let network = Network {
        version: FormatVersion::V1,
        base_url: String::new(),
        base_admin_url: None,
        currency: None,
        devnet: None,
        nodes: nodes.collect(),
        genesis,
    };
    Client::new(network).unwrap()
}
