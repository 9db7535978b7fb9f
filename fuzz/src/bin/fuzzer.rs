//! Runs the target that `TOVANA_FUZZ_TARGET` names, after it writes that target's seeds into the
//! directory `TOVANA_FUZZ_CORPUS`.

#![no_main]

use std::path::PathBuf;
use std::sync::LazyLock;

use tovana_fuzz::{TARGETS, Target};

static TARGET: LazyLock<&Target> = LazyLock::new(|| {
    let name = std::env::var("TOVANA_FUZZ_TARGET").unwrap_or_default();
    TARGETS.iter().find(|target| target.name == name).unwrap_or_else(|| {
        let names: Vec<_> = TARGETS.iter().map(|target| target.name).collect();
        panic!("TOVANA_FUZZ_TARGET is {name:?}; expected one of: {}", names.join(" "))
    })
});

fn write_seeds() {
    let Some(corpus) = std::env::var_os("TOVANA_FUZZ_CORPUS").map(PathBuf::from) else { return };
    for (index, seed) in (TARGET.list_seeds)().into_iter().enumerate() {
        std::fs::write(corpus.join(format!("seed-{index}")), seed).expect("cannot write a seed");
    }
}

libfuzzer_sys::fuzz_target!(init: write_seeds(), |input: &[u8]| {
    (TARGET.check_input)(input);
});
