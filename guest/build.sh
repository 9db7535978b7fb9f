#!/usr/bin/env bash
# Builds the guest and replaces crates/prover/images/era-3.elf. With --check, compares the two
# instead. The images of eras 1 and 2 are frozen, and are never rebuilt.
#
# The image is a consensus constant, and depends only on the sources, Cargo.lock and the compiler
# version. The build needs the standard library's source: rustup's rust-src component, or else
# RUST_SRC_PATH set to the `library` directory of the same version (conda-forge has rust-src).
set -euo pipefail
cd "$(dirname "$0")"

readonly RUST_VERSION=1.95.0
readonly TARGET=riscv32im-unknown-none-elf
readonly IMAGE=../crates/prover/images/era-3.elf

fail() {
    echo "error: $*" >&2
    exit 1
}

[[ $# == 0 || $* == --check ]] || fail "unknown arguments '$*'; usage: guest/build.sh [--check]"
[[ $(rustc --version) == "rustc $RUST_VERSION "* ]] ||
    fail "the guest needs rustc $RUST_VERSION; found $(rustc --version)"
library=${RUST_SRC_PATH:-$(rustc --print sysroot)/lib/rustlib/src/rust/library}
[[ -f $library/Cargo.lock ]] ||
    fail "no standard library source in $library; install rust-src or set RUST_SRC_PATH"

# Panics become traps with no message, so the image holds no path or line number.
flags=(-Zunstable-options -Cpanic=immediate-abort -Clink-arg=-Tlink.ld)
env RUSTC_BOOTSTRAP=1 RUSTC_WRAPPER="$PWD/rustc-wrapper.sh" RUSTFLAGS="${flags[*]}" \
    __CARGO_TESTS_ONLY_SRC_ROOT="$library" \
    cargo build --release --target $TARGET --target-dir target -Zbuild-std=core,alloc ${1:+--locked}

built=target/$TARGET/release/tovana-guest
if [[ $# == 0 ]]; then
    install -m 644 $built $IMAGE
else
    cmp $built $IMAGE || fail "crates/prover/images/era-3.elf is stale; run guest/build.sh"
fi
sha256sum $IMAGE
