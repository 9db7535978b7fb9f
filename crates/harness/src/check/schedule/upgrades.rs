//! The change of rules after the block of a commit.

use std::sync::Arc;

use tovana_protocol::{Address, BaseHeight, Era, UpgradeTerms};

use super::Schedule;

#[derive(Clone)]
pub(in crate::check) struct ValidCommit {
    pub txid: bitcoin::Txid,
    pub terms: UpgradeTerms,
    pub signers: Arc<[Address]>,
    /// Of the roster that certified it.
    pub cosigning_watchers: Vec<Address>,
}

impl Schedule {
    /// Returns the era whose rules apply at `height`, where the last commit has started `era`.
    pub fn get_active_era(&self, era: Era, height: BaseHeight) -> Era {
        if height <= self.transition_end { era.min(Era::Two) } else { era }
    }

    pub fn start_era(&mut self, commit: ValidCommit) {
        if self.era < Era::Three {
            self.sealed_height = self.height;
            self.transition_end = self.height.add_blocks(self.parameters.availability_window);
        }
        if std::mem::replace(&mut self.era, commit.terms.era_parameters.get_era()) == Era::One {
            self.registry.pin_watchers(
                self.height,
                &commit.cosigning_watchers,
                self.settled.next_committee,
            );
        }
        self.parameters = self.parameters.clone().extend_for_era_2();
        self.registry.set_rules(&self.parameters, commit.terms.era_parameters.fees);
        self.attestations.early_window = commit.terms.era_parameters.early_window;
        self.commits.insert(self.height, (commit, self.registry.clone()));
    }
}
