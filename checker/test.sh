#!/bin/bash
# The checker's part of `make test`: the judge's own tests, the power cuts, and short runs.
set -euo pipefail
cd "$(dirname "$0")/.."
python3 -m unittest checker.test_judge

if ! unshare --user --map-root-user --net true; then
    echo "SKIPPED: the independent check needs a lab, and so network namespaces" >&2
    [[ ${CI:-} != true ]]
    exit
fi

scratch=$(mktemp --directory)

truncate --size=8M "$scratch/image"
if mkfs.ext4 -q "$scratch/image" && unshare --mount mount -o loop "$scratch/image" "$scratch"; then
    python3 -m checker.power
else
    echo "SKIPPED: the power cuts need root and loop devices" >&2
    [[ ${CI:-} != true ]]
fi

check() {
    if ! python3 -m checker "$scratch/$1" "${@:2}"; then
        echo "The record and the nodes' logs are in $scratch/$1" >&2
        exit 1
    fi
}
check run --seconds 40
check owners --seconds 30 --analysts 4 --also edits lazy-adoption links overwrite users rollback
check disk --seconds 140 --analysts 4 --also stalling-disk
check partition --seconds 140 --analysts 4 --also lasting-partition
if ! python3 -m checker.paused_reader "$scratch/reader"; then
    echo "The nodes' logs are in $scratch/reader" >&2
    exit 1
fi
if ! python3 -m checker.slow_disks "$scratch/slow"; then
    echo "The nodes' logs are in $scratch/slow" >&2
    exit 1
fi
rm -r "$scratch"
