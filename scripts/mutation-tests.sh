#!/bin/bash
# Checks that the tests can fail. It breaks a copy of HEAD with each patch in scripts/mutations, and
# demands that the torture test finds a violation, or else the simulator, the model of the counting
# rules, that of the catalog or the meter where the patch says so. It also says how many of the simulator's seeds fail.
# SEEDS is how many of each variation are run.
#
#   scripts/mutation-tests.sh [NAME...]      the names of the patches; all by default
set -eu
cd "$(dirname "$0")/.."
patches=$PWD/scripts/mutations
names=("$@")
[ $# -gt 0 ] || mapfile -t names < <(basename -s .patch "$patches"/*.patch)
scratch=$(mktemp -d)
trap 'wait; rm -rf "$scratch"' EXIT
git archive HEAD | tar -x -C "$scratch"
cd "$scratch"

is_for() { grep -q "The $1 must notice" "$patches/$name.patch"; }

for name in "${names[@]}"; do
    git apply "$patches/$name.patch"
    mkdir "$name"
    if is_for model; then
        env -u SEED cargo test --quiet --release --workspace --test model >"$name/model" 2>&1 || true
    elif is_for "catalog's model"; then
        env -u FIRST_SEED SEEDS="${SEEDS:-2000}" cargo test --quiet --release --workspace --test catalog_model random_histories >"$name/model" 2>&1 || true
    elif is_for meter; then
        cargo build --quiet --release --workspace --bin sluice --bin sluice-lab
        target/release/sluice-lab bench exchange --workers 20 --slots 2 --size 3MB --policy sweeps --untimed >"$name/meter" 2>&1 || true
    else
        # With --workspace and a test, all three commands ask for the same features, and share one build.
        cargo build --quiet --release --workspace --bin sluice --bin sluice-lab --test randomized
        cp target/release/sluice target/release/sluice-lab "$name"
        deck=()
        if is_for "long pauses"; then deck=(--long-pauses); fi
        "$name/sluice-lab" torture "${deck[@]}" --seed "${SEED:-1}" --timeout 40s --json >"$name/figures" 2>"$name/said" &
        # All seeds share one pool of threads, whose output would be captured by the first test, and lost if that passed.
        env -u SEED SEEDS="${SEEDS:-1000}" cargo test --quiet --release --workspace --test randomized every_promise -- --nocapture >"$name/simulator" 2>&1 || true
    fi
    git apply --reverse "$patches/$name.patch"
done
wait

missed=0
for name in "${names[@]}"; do
    echo "== $name"
    if is_for model; then
        grep -m1 -A1 '^engine:' "$name/model" || missed=1
        continue
    elif is_for "catalog's model"; then
        grep -E '^broken promises: \{.+\}' "$name/model" || missed=1
        continue
    elif is_for meter; then
        grep 'the meter saw' "$name/meter" || missed=1
        continue
    fi
    echo "simulator: $(grep -o -m1 '[0-9]* seeds failed' "$name/simulator" || grep -m1 'test result' "$name/simulator")"
    echo "torture: $(grep -o '"violations":[0-9]*' "$name/figures")"
    if is_for simulator; then
        grep -m1 -E '^(assertion.*)?(P[1-6]|S11|X16):' "$name/simulator" || missed=1
    else
        grep -E '^P[1-6]' "$name/said" | sort -u -k1,1 | grep . || missed=1
    fi
done
exit $missed
