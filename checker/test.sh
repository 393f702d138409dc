#!/bin/bash
# The checker's part of `make test`: the judge's own tests, the power cuts, and short runs.
# Each has its own nodes and folder, so `make test` runs them side by side.
#
#   checker/test.sh [NAME...]     these in turn; all by default
#   checker/test.sh --list        their names
set -euo pipefail
cd "$(dirname "$0")/.."

# What follows `python3 -m`. A run that is given a FOLDER keeps it if it fails.
declare -A runs=(
    [judge]="unittest checker.test_judge checker.nights.test_judge checker.nights.test_ledger_judge checker.folders.test_judge"
    [power]="checker.power"
    [faults]="checker FOLDER --seconds 40"
    [owners]="checker FOLDER --seconds 30 --analysts 4 --also edits lazy-adoption links overwrite users rollback"
    [rules]="checker FOLDER --seconds 40 --analysts 4 --also racks replacements roll-call refusals unshare admission trash"
    [disk]="checker FOLDER --seconds 140 --analysts 4 --also stalling-disk"
    [partition]="checker FOLDER --seconds 140 --analysts 4 --also lasting-partition"
    [nights]="checker.nights FOLDER --seconds 45"
    [mornings]="checker.nights FOLDER --seconds 45 --mornings --threads 4 --disks 2 --uplink-slots 1 --worker-kbit 8000 2000 8000 4000"
    [paused-reader]="checker.paused_reader FOLDER"
    [slow-disks]="checker.slow_disks FOLDER"
)

can_mount_an_image() {
    truncate --size=8M "$scratch/image"
    mkfs.ext4 -q "$scratch/image" && unshare --mount mount -o loop "$scratch/image" "$scratch"
}

skip() {
    echo "SKIPPED: $1" >&2
    [[ ${CI:-} != true ]] || exit 1
}

if [[ ${1-} == --list ]]; then
    printf '%s\n' "${!runs[@]}" | sort
    exit
fi
(($#)) || set -- "${!runs[@]}"
for name; do
    read -ra words <<<"${runs[$name]}"
    scratch=$(mktemp --directory)
    if [[ $name != judge ]] && ! unshare --user --map-root-user --net true; then
        skip "the independent check needs a lab, and so network namespaces"
    elif [[ $name == power ]] && ! can_mount_an_image; then
        skip "the power cuts need root and loop devices"
    elif ! python3 -m "${words[@]/#FOLDER/"$scratch/$name"}"; then
        [[ ! -d $scratch/$name ]] || echo "The record and the nodes' logs are in $scratch/$name" >&2
        exit 1
    fi
    rm -r "$scratch"
done
