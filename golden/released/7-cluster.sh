#!/bin/bash
# Made 7-cluster.tar.gz: the disks, the credentials and a backup of a small cluster, and what was fetched from it.
#
#   golden/released/7-cluster.sh OLD_SLUICE     the program as it was built from commit 9f91f8c7
#
# | data set | what it has been through |
# |---|---|
# | cohort  | the first of the README's two nights |
# | study   | uploads and an adopted file, four nights of changes, a withdrawal and a dropped file |
# | family  | an adopted file that Ann shares with Bea, a sheet that corrects its swapped header, and Ann's withdrawal |
# | pool    | a pooled store of an adopted file that Dora shares with Eva, and of an upload |
# | swapped | two uploads whose headers a sheet swaps, an expired output, and a job that is shared with bob |
# | trusted | two files that were adopted with --trust-copies, and counted |
# | fragile | a file that has lost a holder, and has a stand-in |
#
# The adopted files lay in /mnt. They are not in the archive there, as if they had been archived. Each job NAME has its
# status in NAME.json, and its whole output in the folder NAME.
set -euo pipefail
[[ ${OWN_MOUNTS:-} ]] || OWN_MOUNTS=1 exec unshare --user --map-root-user --mount "$0" "$@"
old=$(realpath "$1")
archive=$(realpath "$(dirname "$0")")/7-cluster.tar.gz
cd "$(mktemp -d)"
export SLUICE_CLUSTER=$PWD/cluster XDG_CACHE_HOME=$PWD/cache XDG_STATE_HOME=$PWD/state
trap '"$old" cluster down --dir cluster >/dev/null; rm -rf "$PWD"' EXIT
mkdir -p mnt/{archived,family,pool,trusted,fragile} outputs
mount --bind mnt /mnt

"$(dirname "$old")/sluice-lab" cohort -o example --size 120kB --samples 8
mv example/{reference.fa,*.bam} .
printf '>c\n%s\n' "$(printf 'A%.0s' {1..1000})" >small.fa
# Its arguments are a file's name, and for each read group a sample and the position of its reads.
sam() {
    local name=$1 group groups=($(seq 0 $(($# / 2 - 1)))) args=("${@:2}")
    {
        printf '@SQ\tSN:c\tLN:1000\n'
        for group in "${groups[@]}"; do printf '@RG\tID:%s\tSM:%s\n' "$group" "${args[2 * group]}"; done
        for group in "${groups[@]}"; do
            printf "r${args[2 * group + 1]}-%s\t0\tc\t${args[2 * group + 1]}\t60\t1M\t*\t0\t0\tG\tI\tRG:Z:$group\n" {1..5}
        done
    } >"$name"
}
# Ann's reads lie at position 100, and Bea's at 200.
sam pair.sam Bea 100 Ann 200
sam cleo.sam Cleo 300
sam sisters.sam Dora 400 Eva 500
sam fay.sam Fay 600
sam one.sam Hal 700
sam two.sam Gus 800
sam ida.sam Ida 900
printf 'sample,file,read_group\nAnn,pair.sam,0\nBea,pair.sam,1\nCleo,cleo.sam,0\n' >family.csv
printf 'sample,file\nGus,one.sam\nHal,two.sam\n' >swapped.csv
cp S003.bam /mnt/archived
cp pair.sam /mnt/family
cp sisters.sam /mnt/pool
cp S00[12].bam /mnt/trusted
seq 1000 | tee numbers >/mnt/fragile/numbers

count() {
    "$old" run variants --json -o "outputs/$1" "${@:2}" >"$1.json"
    "$old" fetch "$(jq .job "$1.json")" -o "$1"
}
study() { count "study-$1" --reference reference.fa --deliver changes data:study; }
family() { count "family-$1" --reference small.fa --sample-sheet family.csv --deliver changes data:family; }
kill_nodes() { kill -KILL $(jq ".nodes[] | select(.name | test(\"$1\")).process.pid" cluster/sluice-cluster.json) && sleep 8; }
await() { until "$old" data ls --json | jq --exit-status "$1"; do sleep 1; done; }

"$old" cluster up --dir cluster --schedulers 3 --workers 3 --threads 1
for user in bob eve; do "$old" credentials issue cluster/credentials --user $user; done
"$old" credentials renew cluster/credentials --valid-for 36500d
cp cluster/credentials/client-eve.pem .
# These changes end up in a snapshot, which is taken after 512 entries...
kill_nodes worker-3
"$old" data adopt fragile /mnt/fragile numbers
"$old" cluster up --dir cluster
"$old" data put study S001.bam S002.bam --token study
"$old" data put swapped one.sam two.sam
count expired --reference small.fa --sample-sheet swapped.csv --reuse pileups data:swapped
"$old" admin keep-outputs 1s
await 'all(.datasets[]; .name | startswith("job-") | not)'
"$old" admin keep-outputs 36500d
"$old" data add study --adopt /mnt/archived S003.bam
study 1
"$old" data withdraw study S001 --outputs
study 2
"$old" data adopt family /mnt/family
"$old" data add family cleo.sam
family 1
"$old" data adopt trusted /mnt/trusted --trust-copies
count trusted-1 --reference reference.fa data:trusted
"$old" credentials revoke cluster/credentials client-eve
for _ in $(seq 300); do "$old" admin slots 5 && "$old" admin slots 7; done >/dev/null
# ...and these stay in the log.
"$old" data add study S004.bam S005.bam --token two-more
study 3
"$old" data drop study S004.bam
study 4
"$old" data withdraw family Ann
family 2
"$old" data adopt pool /mnt/pool
"$old" data add pool fay.sam
count pool-1 --reference small.fa --pooled --deliver changes data:pool
count swapped-1 --reference small.fa --sample-sheet swapped.csv data:swapped
"$old" share "job-$(jq .job swapped-1.json)" bob
"$old" data put cohort S00[1-6].bam
count monday --reference reference.fa --genotypes data:cohort
sleep 20
kill_nodes worker-2
await '.datasets[] | select(.name == "fragile").stand_ins == 1'
"$old" admin backup backup
"$old" data ls --json >datasets.json
"$old" shares --json >shares.json
[[ $(find cluster/worker-*/trash -type f) ]]
kill_nodes 'scheduler|worker-[13]'
rm -r /mnt/*/* study-1 expired
tar --create --gzip --format posix --xattrs --file "$archive" --owner 0 --group 0 --exclude reserve \
    cluster/{scheduler,worker}-{1,2,3} cluster/credentials backup ./*-[1-4] monday mnt ./*.{fa,bam,sam,csv,pem,json} numbers
