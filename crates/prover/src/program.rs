//! The guest images. A network's `program_root` selects the one that its games execute.

use std::sync::LazyLock;

use tovana_ledger::Rules;
use tovana_protocol::{Digest, Era, EraParameters, Genesis};
use tovana_vm::Program;

// Each image is frozen, because the channels of released networks name its root.
static ERA_1_PROGRAM: LazyLock<Program> =
    LazyLock::new(|| load_image(include_bytes!("../images/era-1.elf")));
static ERA_2_PROGRAM: LazyLock<Program> =
    LazyLock::new(|| load_image(include_bytes!("../images/era-2.elf")));
static ERA_3_PROGRAM: LazyLock<Program> =
    LazyLock::new(|| load_image(include_bytes!("../images/era-3.elf")));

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
        Era::Three => &ERA_3_PROGRAM,
    }
}

/// Returns the defaults of `era`, with this binary's program. Era 1 has none.
pub fn build_era_parameters(era: Era) -> Option<EraParameters> {
    (era > Era::One).then(|| EraParameters::new(get_era_program(era).get_root()))
}

/// Returns what the next commit names on the way from `current` to `target`: the next era, or a
/// renewal once the network has reached `target`. Era 1 has no renewal. Later eras keep their fees.
pub fn build_next_era_parameters(current: Option<EraParameters>, target: Era) -> EraParameters {
    let Some(current) = current else {
        return EraParameters::new(get_era_program(Era::Two).get_root());
    };
    match current.get_era().get_next().filter(|next| *next <= target) {
        Some(next) => EraParameters { program_root: get_era_program(next).get_root(), ..current },
        None => current,
    }
}

/// Returns the program of a network. A node without it must not start: it would lose every game.
pub fn find_network_program(genesis: &Genesis) -> Result<&'static Program, UnknownProgramError> {
    let rules = Rules::from_genesis(genesis);
    let (program, expected) = (get_era_program(rules.get_era()), rules.get_program_root());
    if program.get_root() == expected {
        return Ok(program);
    }
    if expected.to_string() == PREVIEW_PROGRAM_ROOT {
        return Err(UnknownProgramError::Preview);
    }
    let available = Era::ALL.map(|era| get_era_program(era).get_root()).into();
    Err(UnknownProgramError::Missing { expected, available })
}

pub(crate) fn find_program(root: Digest) -> Option<&'static Program> {
    Era::ALL.into_iter().map(get_era_program).find(|program| program.get_root() == root)
}
