#!/usr/bin/env bash
# Fuzzes each named target on one core. Needs cargo-fuzz. Inputs that fail go to target/fuzz/NAME/.
set -euo pipefail
cd "$(dirname "$0")/.."

if (($# < 2)); then
    echo "usage: fuzz/run.sh SECONDS TARGET...; journal/design-tests.md lists the targets" >&2
    exit 2
fi
seconds=$1
shift

# The code is safe Rust, so it needs no sanitizer, and so no nightly compiler.
cargo fuzz build --sanitizer none --features libfuzzer --target-dir target/fuzz fuzzer
fuzzer=target/fuzz/$(rustc --print host-tuple)/release/fuzzer

process_ids=()
for name; do
    directory=target/fuzz/$name
    mkdir -p "$directory/corpus"
    TOVANA_FUZZ_TARGET=$name TOVANA_FUZZ_CORPUS=$directory/corpus RAYON_NUM_THREADS=1 \
        "$fuzzer" "$directory/corpus" -artifact_prefix="$directory/" -max_total_time="$seconds" \
        -timeout=10 -max_len=16384 -use_value_profile=1 2>"$directory/log" &
    process_ids+=($!)
done

status=0
for process_id in "${process_ids[@]}"; do
    wait "$process_id" || status=1
done
for name; do
    echo "$name: $(tail -n 1 "target/fuzz/$name/log")"
done
exit $status
