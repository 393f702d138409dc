#!/bin/bash
# Made 7-trio.tar.gz: the disks of a cluster that has counted two shared files, whose read groups only a sheet names.
# The files were adopted from a folder that is not in the archive.
#
#   golden/released/7-trio.sh OLD_SLUICE     the program as it was built from commit 9f91f8c7
#
# In both data sets, trio.sam has Cat (at position 100), Dan (200) and Eve (300), and a read group of Eve's without reads.
# Dan is withdrawn from `pair`. NAME.csv is each one's sheet.
set -euo pipefail
old=$(realpath "$1")
archive=$(realpath "$(dirname "$0")")/7-trio.tar.gz
cd "$(mktemp -d)"
export SLUICE_CLUSTER=$PWD/cluster XDG_CACHE_HOME=$PWD/cache XDG_STATE_HOME=$PWD/state
trap '"$old" cluster down --dir cluster >/dev/null; rm -rf "$PWD"' EXIT

printf '>c\n%s\n' "$(printf 'A%.0s' {1..1000})" >reference.fa
printf 'sample,file,read_group\nCat,trio.sam,1\nDan,trio.sam,2\nEve,trio.sam,3\nEve,trio.sam,4\n' >trio.csv
sed 's/trio.sam,1/trio.sam,/' trio.csv >pair.csv
"$old" cluster up --dir cluster --schedulers 1 --workers 3 --threads 1
"$old" credentials renew cluster/credentials --valid-for 36500d
for name in trio pair; do
    mkdir -p "reads/$name"
    {
        printf '@SQ\tSN:c\tLN:1000\n@CO\t%s\n' "$name"
        for group in 1 2 3 4; do printf '@RG\tID:%s\tSM:L%s\n' $group $group; done
        for group in 1 2 3; do printf "r$group-%s\t0\tc\t${group}00\t60\t1M\t*\t0\t0\tG\tI\tRG:Z:$group\n" {1..5}; done
    } >"reads/$name/trio.sam"
    night() { "$old" run variants --reference reference.fa --sample-sheet "$name.csv" --deliver changes -o out --overwrite "data:$name"; }
    "$old" data adopt "$name" "$PWD/reads/$name"
    night
done
"$old" data withdraw pair Dan --outputs
night
sleep 20
kill -KILL $(jq '.nodes[].process.pid' cluster/sluice-cluster.json)
sleep 1
tar --create --gzip --format posix --file "$archive" --owner 0 --group 0 --exclude reserve \
    cluster/{scheduler-1,worker-{1,2,3},credentials} reference.fa ./*.csv
