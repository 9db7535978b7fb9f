//! An operator that neither orders one account's actions nor pays any withdrawal.

use std::sync::Arc;

use tovana_node::{Config, Node};
use tovana_protocol::{Address, Operation};
use tovana_replica::Interceptor;

struct Censor(Address);

impl Interceptor for Censor {
    fn admits(&self, operation: &Operation) -> bool {
        !matches!(operation, Operation::Signed(signed) if signed.sender == self.0)
    }
}

pub(super) async fn open_node(address: &str, config: Config) -> anyhow::Result<Node> {
    let interceptor = Some(Arc::new(Censor(address.parse()?)) as _);
    let node = Node::open(Config { interceptor, ..config }).await?;
    super::remove_services(node, "payer,exit-relay")
}
