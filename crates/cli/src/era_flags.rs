//! The flags that select the rules of a new network.

use tovana_node::genesis::build_era_2_parameters;
use tovana_protocol::EraParameters;

#[derive(clap::Args)]
pub struct EraFlags {
    /// Give a new network the rules of era 1, for tests. They can lose money.
    #[arg(long, conflicts_with = "era_2")]
    era_1: bool,
    /// Use the rules of era 2, which a new network gets by default.
    #[arg(long)]
    pub era_2: bool,
}

impl EraFlags {
    /// Returns `None` for era 1.
    pub fn build_era_parameters(&self) -> Option<EraParameters> {
        (!self.era_1).then(build_era_2_parameters)
    }
}
