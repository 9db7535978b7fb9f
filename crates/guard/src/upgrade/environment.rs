//! The signer's view for the vaults of the next era, whose Rejects are for that era's channels.

use tovana_bridge::presign::Environment;
use tovana_protocol::base::OutPoint;
use tovana_protocol::graph::FanOutTree;
use tovana_protocol::{Address, BaseHeight, Era, EraParameters, Member};

use crate::{Guard, dispute};

pub(super) struct NextEra<'a> {
    pub guard: &'a Guard,
    pub era_parameters: EraParameters,
}

impl Environment for NextEra<'_> {
    fn get_base_height(&self) -> BaseHeight {
        self.guard.get_base_height()
    }

    fn get_member(&self, address: &Address) -> Option<Member> {
        self.guard.get_member(address)
    }

    fn get_allocation_height(&self, watcher: &Address) -> BaseHeight {
        self.guard.get_allocation_height(watcher)
    }

    fn get_next_era(&self) -> Option<Era> {
        Some(self.era_parameters.get_era())
    }

    fn is_spent(&self, outpoint: &OutPoint) -> bool {
        self.guard.is_spent(outpoint)
    }

    fn list_accepted_channels(&self) -> Vec<FanOutTree> {
        dispute::list_accepted(self.guard, self.era_parameters.program_root).unwrap_or_default()
    }

    fn list_required_channels(&self, claimant: &Member) -> Option<Vec<FanOutTree>> {
        dispute::list_required(self.guard, claimant, self.era_parameters.program_root).ok()
    }

    fn generate_entropy(&self) -> [u8; 32] {
        self.guard.generate_entropy()
    }
}
