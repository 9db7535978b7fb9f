#!/usr/bin/env bash
# Builds the guest from the sources, and prints the image's path and SHA-256. It never writes to
# crates/prover/images, whose images are frozen: a new era copies this one there. With --lint,
# it first runs rustfmt and Clippy.
#
# The image depends only on the sources, Cargo.lock and the compiler version. The build needs the
# standard library's source: rustup's rust-src component, or else RUST_SRC_PATH set to the `library`
# directory of the same version (conda-forge has rust-src).
set -euo pipefail
cd "$(dirname "$0")"

readonly RUST_VERSION=1.95.0
readonly TARGET=riscv32im-unknown-none-elf

fail() {
    echo "error: $*" >&2
    exit 1
}

[[ $* == "" || $* == --lint ]] || fail "unknown arguments '$*'; guest/build.sh takes only --lint"
[[ $(rustc --version) == "rustc $RUST_VERSION "* ]] ||
    fail "the guest needs rustc $RUST_VERSION; found $(rustc --version)"
library=${RUST_SRC_PATH:-$(rustc --print sysroot)/lib/rustlib/src/rust/library}
[[ -f $library/Cargo.lock ]] ||
    fail "no standard library source in $library; install rust-src or set RUST_SRC_PATH"

# Panics become traps with no message, so the image holds no path or line number.
flags=(-Zunstable-options -Cpanic=immediate-abort -Clink-arg=-Tlink.ld)
export RUSTC_BOOTSTRAP=1 RUSTC_WRAPPER="$PWD/rustc-wrapper.sh" RUSTFLAGS="${flags[*]}"
export __CARGO_TESTS_ONLY_SRC_ROOT="$library"
options=(--release --locked --target "$TARGET" --target-dir target "-Zbuild-std=core,alloc")

if [[ $* == --lint ]]; then
    cargo fmt --check
    cargo clippy "${options[@]}" -- -D warnings
fi
cargo build "${options[@]}"

sha256sum "$PWD/target/$TARGET/release/tovana-guest"
