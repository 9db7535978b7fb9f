//! The guest images. A network's `program_root` selects the one that its games execute.

use std::sync::LazyLock;

use tovana_ledger::Rules;
use tovana_protocol::{Digest, Era, Genesis};
use tovana_vm::Program;

/// Frozen, because the channels of released networks name its root.
static ERA_1_PROGRAM: LazyLock<Program> =
    LazyLock::new(|| load_image(include_bytes!("../images/era-1.elf")));
/// Frozen for the same reason.
static ERA_2_PROGRAM: LazyLock<Program> =
    LazyLock::new(|| load_image(include_bytes!("../images/era-2.elf")));

/// The root of era 2's image in commit 2ed60bf. This binary would execute such a network's log
/// differently from that program, and lose every game.
const PREVIEW_PROGRAM_ROOT: &str =
    "a0525cbde87fbd92c010ee834789a35272b372b7d4efff3c4b8cd764e936f076";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnknownProgramError {
    #[error(
        "the network has program_root {PREVIEW_PROGRAM_ROOT}, which is the older era 2 of commit \
         2ed60bf; the rules of era 2 have changed since, with no migration. Run the network with \
         that release, withdraw its funds, and create a new network with this one"
    )]
    Preview,
    #[error(
        "the network has program_root {expected}, but this binary has only the programs \
         {available:?}; run a release that includes the network's program"
    )]
    Missing { expected: Digest, available: Vec<Digest> },
}

fn load_image(image: &[u8]) -> Program {
    Program::load_elf(image).expect("the committed image is valid")
}

/// Returns this binary's program for a new network of `era`.
pub fn get_era_program(era: Era) -> &'static Program {
    match era {
        Era::One => &ERA_1_PROGRAM,
        Era::Two => &ERA_2_PROGRAM,
    }
}

/// Returns the program of a network. A node without it must not start: it would lose every game.
pub fn find_network_program(genesis: &Genesis) -> Result<&'static Program, UnknownProgramError> {
    find_program(Rules::from_genesis(genesis).get_program_root())
}

pub(crate) fn find_program(expected: Digest) -> Result<&'static Program, UnknownProgramError> {
    let programs = Era::ALL.into_iter().map(get_era_program);
    programs.clone().find(|program| program.get_root() == expected).ok_or_else(|| {
        if expected.to_string() == PREVIEW_PROGRAM_ROOT {
            return UnknownProgramError::Preview;
        }
        UnknownProgramError::Missing {
            expected,
            available: programs.map(Program::get_root).collect(),
        }
    })
}
