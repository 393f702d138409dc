#!/bin/bash
# Runs the compiler for the tests' build, and leaves those suites unoptimized that only take moments to run.
# Optimizing one takes up to two minutes of a core. The crates that a suite uses are optimized all the same.
case $CARGO_CRATE_NAME in
# These unit tests compute for long.
sluice_sim | sluice_catalog | sluice_pileups | sluice_variants) ;;
sluice | sluice_* | golden | frames | copies | drains | elections | loans | restores | verdicts)
    [[ " $* " != *" --test "* ]] || set -- "$@" -C opt-level=0 -C debug-assertions=off
    ;;
esac
exec "$@"
