//! What a node does for a withdrawing user who owns no base coin.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tovana_protocol::base::{OutputKey, Txid};
use tovana_protocol::{Address, Digest, Domain, NetworkId, SecretKey, Signature};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ConnectorRequest {
    /// The account that will withdraw. Requests are rate-limited per account.
    pub sender: Address,
    /// The nonce of the withdrawal.
    pub nonce: u64,
    /// The key that will own the connector.
    pub key: OutputKey,
    pub signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SpareConnectorRequest {
    /// The key that will own the connector.
    pub key: OutputKey,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RelayResponse {
    /// The base transaction that carries the operation.
    pub txid: Txid,
}

impl ConnectorRequest {
    pub fn sign(network_id: &NetworkId, identity: &SecretKey, nonce: u64, key: OutputKey) -> Self {
        let signature = identity.sign_digest(&Self::compute_signed_digest(network_id, nonce, key));
        Self { sender: identity.get_address(), nonce, key, signature }
    }

    pub fn verify_signature(&self, network_id: &NetworkId) -> bool {
        let digest = Self::compute_signed_digest(network_id, self.nonce, self.key);
        self.sender.verify_signature(&digest.0, &self.signature)
    }

    fn compute_signed_digest(network_id: &NetworkId, nonce: u64, key: OutputKey) -> Digest {
        Digest::hash_value(Domain::ConnectorRequest, &(network_id, nonce, key))
    }
}
