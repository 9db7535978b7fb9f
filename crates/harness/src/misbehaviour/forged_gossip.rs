//! An operator that adds heartbeats with invalid signatures to the operations that it forwards.

use tovana_protocol::base::LeaseRenewal;
use tovana_protocol::{Address, BaseHeight, Operation, SecretKey, encode};
use tovana_replica::Interceptor;

const FORGERIES_PER_MESSAGE: u32 = 1_000;

pub(super) struct GossipForger {
    pub victim: Address,
}

impl Interceptor for GossipForger {
    fn edit_forwarded(&self, mut operations: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
        // A well-formed signature takes a whole verification to refuse.
        let signature = SecretKey::from_seed(rand::random()).sign_message(&[]);
        let forge_heartbeat = |height| {
            let heartbeat =
                LeaseRenewal { watcher: self.victim, height: BaseHeight(height), signature };
            encode(&Operation::Heartbeat(heartbeat))
        };
        operations.extend((0..FORGERIES_PER_MESSAGE).map(forge_heartbeat));
        operations
    }
}
