#!/bin/bash
# Fuzzes targets side by side. Usage: fuzz/run.sh [SECONDS [TARGET...]]
#
# Needs a nightly toolchain and `cargo install --locked cargo-fuzz`. An input that fails is left in
# fuzz/artifacts/TARGET, and `cargo +nightly fuzz run TARGET FILE` replays it.
set -euo pipefail
cd "$(dirname "$0")"
seconds=${1:-120}
targets=("${@:2}")
((${#targets[@]})) || mapfile -t targets < <(cargo +nightly fuzz list)
scratch=$(mktemp -d)
trap 'rm -r "$scratch"' EXIT

# GCC misaligns the AVX-512 locals of htscodecs on the sanitizer's separate stack, and sound input then faults.
export ASAN_OPTIONS=detect_stack_use_after_return=0
cargo +nightly fuzz build
declare -A runs
for target in "${targets[@]}"; do
    mkdir -p "corpus/$target"
    [[ ! -d seeds/$target ]] || cp "seeds/$target"/* "corpus/$target"
    TMPDIR=$scratch cargo +nightly fuzz run "$target" -- -max_total_time="$seconds" -timeout=10 \
        -malloc_limit_mb=256 >"corpus/$target.log" 2>&1 &
    runs[$target]=$!
done
status=0
for target in "${targets[@]}"; do
    if wait "${runs[$target]}"; then
        echo "$target: $(tail -n 1 "corpus/$target.log")"
    else
        echo "$target: FAILED, see fuzz/corpus/$target.log"
        status=1
    fi
done
exit $status
