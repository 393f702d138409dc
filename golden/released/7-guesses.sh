#!/bin/bash
# Made 7-guesses.tar.gz: the disks of a cluster whose records leave open whose some reads are. Its adopted files are not
# in the archive. NAME.csv is the sheet of each data set, and NAME.json has the status of a job.
#
#   golden/released/7-guesses.sh OLD_SLUICE     the program as it was built from commit 9f91f8c7
#
#   family      The sheet gives an upload to Dan, and two of its read groups to Cat and Eve by lines for any file. Dan is withdrawn.
#   swapped     Such lines correct a swap of Cat and Dan in one file, and Cat is withdrawn.
#   groups      Such lines name three files.
#   former      The sheet calls L1 Ann, and her second file, which is in the archive, is dropped.
#   subsets     There is an output of --samples for each of Cat and Dan, who share a file, and for Eve.
#   readmitted  The sheet corrects a swap of Ann and Bob. The night of `without-ann.json` ran while she was withdrawn.
set -euo pipefail
old=$(realpath "$1")
archive=$(realpath "$(dirname "$0")")/7-guesses.tar.gz
cd "$(mktemp -d)"
export SLUICE_CLUSTER=$PWD/cluster XDG_CACHE_HOME=$PWD/cache XDG_STATE_HOME=$PWD/state
trap '"$old" cluster down --dir cluster >/dev/null; rm -rf "$PWD"' EXIT

printf '>c\n%s\n' "$(printf 'A%.0s' {1..1000})" >reference.fa
# Its arguments are a file's path, and for each read group a sample and the position of its reads. That at 100 is `g100`.
sam() {
    local path=$1 header='@SQ\tSN:c\tLN:1000\n' reads=
    while shift && (($#)); do
        header+="@RG\tID:g$2\tSM:$1\n"
        reads+=$(printf "r$2-%s\\\\t0\\\\tc\\\\t$2\\\\t60\\\\t1M\\\\t*\\\\t0\\\\t0\\\\tG\\\\tI\\\\tRG:Z:g$2\\\\n" {1..5})
        shift
    done
    mkdir -p "$(dirname "$path")"
    printf "$header$reads" >"$path"
}
sheet() { printf '%s\n' sample,file,read_group "$@" >"$name.csv"; }
run() { "$old" run variants --json --reference reference.fa "$@" "data:$name"; }
night() { run --sample-sheet "$name.csv" --deliver changes -o out --overwrite >"${1:-$name}.json"; }

"$old" cluster up --dir cluster --schedulers 1 --workers 3 --threads 1
"$old" credentials renew cluster/credentials --valid-for 36500d

name=family
sam $name/ann.sam Ann 100
sam $name/trio.sam L2 200 L3 300 L4 400
sheet Ann,ann.sam, Dan,trio.sam, Cat,,g200 Eve,,g400
"$old" data put $name $name/*.sam
night
"$old" data withdraw $name Dan --outputs
night

name=swapped
sam $name/trio.sam Dan 100 Cat 200 Eve 300
sheet Cat,,g100 Dan,,g200 Eve,,g300
"$old" data put $name $name/*.sam
night
"$old" data withdraw $name Cat --outputs
night

name=groups
for number in 1 2 3; do sam reads/$name/L$number.sam L$number ${number}00; done
sheet Ann,,g100 Bob,,g200 Cat,,g300
"$old" data adopt $name "$PWD/reads/$name"
night

name=former
sam $name/L1.sam L1 100
sam $name/L1.second.sam L1 150
sam $name/L2.sam L2 200
sheet Ann,L1.sam, Ann,L1.second.sam, Bob,L2.sam,
"$old" data put $name $name/*.sam
night
"$old" data drop $name L1.second.sam
sheet Ann,L1.sam, Bob,L2.sam,
night

name=subsets
sam $name/eve.sam Eve 100
sam $name/pair.sam Cat 200 Dan 300
"$old" data put $name $name/*.sam
run --deliver changes -o out --overwrite >$name.json
for sample in Cat Dan Eve; do run --samples $sample >only-$sample.json; done

name=readmitted
sam $name/ann.sam Ann 100
sam $name/bob.sam Bob 200
sam $name/cat.sam Cat 300
sheet Bob,ann.sam, Cat,cat.sam, Ann,bob.sam,
"$old" data put $name $name/*.sam
night
"$old" data withdraw $name Ann
sheet Bob,ann.sam, Cat,cat.sam,
night without-ann
"$old" data readmit $name Ann
"$old" data add $name $name/bob.sam
sheet Bob,ann.sam, Cat,cat.sam, Ann,bob.sam,
night

sleep 20
kill -KILL $(jq '.nodes[].process.pid' cluster/sluice-cluster.json)
sleep 1
tar --create --gzip --format posix --file "$archive" --owner 0 --group 0 --exclude reserve \
    cluster/{scheduler-1,worker-{1,2,3},credentials} reference.fa former/L1.second.sam ./*.csv ./*.json
