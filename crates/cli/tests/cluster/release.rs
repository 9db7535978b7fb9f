//! An earlier release, which `.ci/upgrade` has built.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};
use tovana_node::genesis::build_era_parameters;
use tovana_protocol::Era;

use crate::support::Fixture;

pub struct Release {
    pub executable: PathBuf,
    /// The era of the networks that it creates for a test.
    pub era: Era,
}

impl Release {
    pub fn find(commit: &str, era: Era) -> Result<Self> {
        let name = "TOVANA_RELEASED_DIRECTORY";
        let directory = std::env::var(name).with_context(|| format!("{name} is not set"))?;
        let executable = Path::new(&directory).join(commit).join("tovana").canonicalize()?;
        Ok(Self { executable, era })
    }

    pub async fn acquire_fixture(&self) -> Fixture {
        let mut fixture = Fixture::acquire().await;
        fixture.options.era_2 = build_era_parameters(self.era);
        fixture
    }
}
