//! `tovana completions`: a completion script for a shell.

use clap_complete::Shell;

use crate::output::print_result;

pub fn run(shell: Shell, mut command: clap::Command) -> anyhow::Result<()> {
    // `generate` panics on a write error, so it writes to memory.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut command, "tovana", &mut script);
    print_result(String::from_utf8(script)?.trim_end())
}
