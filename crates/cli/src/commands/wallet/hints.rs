//! What a command remembers of the network, so that the next one needs a single connection.
//! Losing it costs only time.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use tovana_client::Client;
use tovana_client::api::CommitteeChange;
use tovana_protocol::Address;

use super::files::{ACCOUNT, NetworkFiles};

const FILE_NAME: &str = "hints";
/// A device may have moved since it measured.
const NEAR_NODE_LIFETIME: Duration = Duration::from_hours(7 * 24);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hints {
    /// The operator to ask first, and when it was selected.
    near_node: Option<(Address, SystemTime)>,
    committee_changes: Vec<CommitteeChange>,
}

impl Hints {
    pub fn load_into(client: &Client, files: &NetworkFiles) -> Self {
        let mut hints: Self = files.load(ACCOUNT, FILE_NAME).ok().flatten().unwrap_or_default();
        let is_recent = |time: &SystemTime| time.elapsed().is_ok_and(|it| it < NEAR_NODE_LIFETIME);
        hints.near_node = hints.near_node.filter(|(_, time)| is_recent(time));
        if let Some((address, _)) = &hints.near_node {
            client.prefer_operator(address);
        }
        hints.committee_changes.retain(|it| client.get_verifier().apply_change(it.clone()).is_ok());
        hints
    }

    /// Writes only if `client` has learned something since [`Self::load_into`].
    pub fn save_from(&self, client: &Client, files: &NetworkFiles) -> anyhow::Result<()> {
        let add_time = |address| {
            let unchanged = self.near_node.filter(|(known, _)| *known == address);
            unchanged.unwrap_or((address, SystemTime::now()))
        };
        // A failure clears the changes too: those of a fork would make every honest node fail.
        let hints = client.get_preferred_operator().map_or_else(Self::default, |address| Self {
            near_node: Some(add_time(address)),
            committee_changes: client.get_verifier().list_changes(),
        });
        if hints == *self { Ok(()) } else { files.save(ACCOUNT, FILE_NAME, &hints) }
    }
}
