//! The flags that select the rules of a new network.

use tovana_node::genesis::build_era_parameters;
use tovana_protocol::{Era, EraParameters};

#[derive(clap::Args)]
#[group(multiple = false)]
pub struct EraFlags {
    /// Give a new network the rules of era 1, for tests. They can lose money.
    #[arg(long)]
    era_1: bool,
    /// Use the rules of era 2.
    #[arg(long)]
    era_2: bool,
    /// Use the rules of era 3, which a new network gets by default.
    #[arg(long)]
    era_3: bool,
}

impl EraFlags {
    /// Returns `None` if no flag is set.
    pub fn get_selected_era(&self) -> Option<Era> {
        let flags: [bool; Era::ALL.len()] = [self.era_1, self.era_2, self.era_3];
        Era::ALL.into_iter().zip(flags).find_map(|(era, is_set)| is_set.then_some(era))
    }

    /// Returns `None` for era 1.
    pub fn build_era_parameters(&self) -> Option<EraParameters> {
        build_era_parameters(self.get_selected_era().unwrap_or(Era::NEWEST))
    }
}
