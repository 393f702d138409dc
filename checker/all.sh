#!/bin/bash
# Every kind of run, four at a time, in about a quarter of an hour. Give a new seed each time.
#
#   checker/all.sh FOLDER SEED [NAME...]     PROGRAMS is the build [default: target/release]
#
# Each verdict is left in FOLDER/NAME.json, and the record of a run that fails in FOLDER/NAME.
set -euo pipefail
mkdir -p "$1"
folder=$(realpath "$1") seed=$2 programs=$(realpath "${PROGRAMS:-$(dirname "$0")/../target/release}")
shift 2
cd "$(dirname "$0")/.."

owners="edits lazy-adoption links overwrite users"
rules="racks replacements roll-call refusals unshare admission trash"
hardware="--threads 8 --disks 2 --slots 2 --uplink-slots 1 --worker-kbit 8000 2000 8000 4000"
runs() {
    cat <<END
rollback --seconds 120 --analysts 4 --nightly 1 --also $owners wrong-clock rollback
restore --seconds 120 --analysts 4 --nightly 1 --schedulers 5 --also $owners restore
plain --seconds 150
nightly --seconds 150 --analysts 4 --nightly 3 --also users wrong-clock
waves --seconds 100 --aim-at waves --analysts 6 --read-rate 200kB/s --port-kbit 2000
delivery --seconds 100 --aim-at delivery --analysts 4 --read-rate 20MB/s --port-kbit 200000
disk --seconds 140 --analysts 4 --also stalling-disk
partition --seconds 140 --analysts 4 --also lasting-partition
power --cuts 18 --cohorts
folder --seconds 90
bucket --seconds 90 --on s3
crowd --seconds 150 --cohorts 1 --also crowd stragglers
nights --seconds 150
rules --seconds 150 --analysts 4 --also $rules users rollback
rules-restore --seconds 150 --analysts 4 --workers 12 --schedulers 5 --also $rules edits lazy-adoption restore
mornings --seconds 150 --mornings --read-rates 150kB/s $hardware
sweeps --seconds 150 --also sweeps double-losses
questions --seconds 150 --port-kbit 80000 --also stacked-sums filters shared-storage late-holders handovers
links --seconds 150 --analysts 6 --workers 9 $hardware --also racks double-losses
END
}

run() {
    local check=(checker "$folder/$2")
    [[ $2 != power ]] || check=(checker.power)
    [[ $2 != nights && $2 != mornings && $2 != questions && $2 != crowd ]] || check[0]=checker.nights
    [[ $2 != folder && $2 != bucket ]] || check[0]=checker.folders
    if python3 -m "${check[@]}" --programs "$programs" --seed "$1" "${@:3}" >"$folder/$2.json" 2>&1; then
        echo "$2, seed $1: held"
        rm -rf "${folder:?}/$2"
    else
        echo "$2, seed $1: BROKEN, see $folder/$2.json"
        return 1
    fi
}
export folder programs
export -f run
runs | awk -v seed="$seed" -v only=" $* " 'only == "  " || index(only, " " $1 " ") {print seed + NR, $0}' |
    xargs --max-procs=4 --max-lines=1 bash -c 'run "$@"' run
