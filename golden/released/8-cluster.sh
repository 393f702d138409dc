#!/bin/bash
# Made 8-cluster.tar.gz: the disks, the credentials and a backup of a small cluster, an export, and cohorts in folders.
#
#   golden/released/8-cluster.sh OLD_SLUICE     the program as it was built from commit 7fc86f04
#
# | data set | what it has been through |
# |---|---|
# | cohort | one night of six adopted samples, with genotypes |
# | family | a shared file, a sheet, a relabel, sexes, Ann's withdrawal, nights of changes, and an export to `exported` |
# | pool   | a pooled store of an adopted file that Dora shares with Eva, and of an upload |
#
# | folder | what it has been through |
# |---|---|
# | study   | the README's example, on six samples |
# | clinic  | a sheet, a relabel, sexes, a dropped file, Ann's withdrawal, a longer reference, and delivered changes |
# | damaged | an `init` that has stored a damaged reference |
#
# No file that was counted is in the archive. Each job NAME has its status in NAME.json, and its whole output in the
# folder NAME. Each cohort's last version is in NAME.vcf.
set -euo pipefail
[[ ${OWN_MOUNTS:-} ]] || OWN_MOUNTS=1 exec unshare --user --map-root-user --mount "$0" "$@"
old=$(realpath "$1")
archive=$(realpath "$(dirname "$0")")/8-cluster.tar.gz
cd "$(mktemp -d)"
export SLUICE_CLUSTER=$PWD/cluster XDG_CACHE_HOME=$PWD/cache XDG_STATE_HOME=$PWD/state
trap '"$old" cluster down --dir cluster >/dev/null; rm -rf "$PWD"' EXIT
mkdir -p mnt/{cohort,family,pool} outputs later
mount --bind mnt /mnt

"$(dirname "$old")/sluice-lab" cohort -o example --size 120kB --samples 8
mv example/reference.fa .
mv example/S00[1-6].bam /mnt/cohort
mv example/S00[78].bam later
printf '>c\n%s\n' "$(printf 'A%.0s' {1..1000})" >small.fa
cat small.fa <(printf '>d\n%s\n' "$(printf 'C%.0s' {1..500})") >longer.fa
# Its arguments are a file's name, and for each read group a sample and the position of its reads.
sam() {
    local name=$1 group args=("${@:2}")
    {
        printf '@SQ\tSN:c\tLN:1000\n'
        for ((group = 0; group < $# / 2; group++)); do printf '@RG\tID:%s\tSM:%s\n' $group "${args[2 * group]}"; done
        for ((group = 0; group < $# / 2; group++)); do
            printf "r${args[2 * group + 1]}-%s\t0\tc\t${args[2 * group + 1]}\t60\t1M\t*\t0\t0\tG\tI\tRG:Z:$group\n" {1..5}
        done
    } >"$name"
}
# Ann's reads lie at position 100, Bea's at 200, Cleo's at 300, Gus's at 700 and Hal's at 800.
sam /mnt/family/pair.sam Bea 100 Ann 200
sam /mnt/family/cleo.sam X3 300
sam /mnt/family/one.sam Hal 700
sam /mnt/family/two.sam Gus 800
sam /mnt/pool/sisters.sam Dora 400 Eva 500
sam fay.sam Fay 600
sam later/ida.sam Ida 900
printf 'sample,file,read_group\nAnn,pair.sam,0\nBea,pair.sam,1\nCleo,cleo.sam,0\n' | tee swapped.csv >family.csv
printf 'Hal,one.sam,0\nGus,two.sam,0\n' >>swapped.csv
printf 'Gus,one.sam,0\nHal,two.sam,0\n' >>family.csv
printf 'Ann F\nBea F\nCleo F\nGus M\nHal M\n' >sexes
printf 'c 1 1000 M 1\n' >ploidy
called=(--genotypes --ploidy-file ploidy)

count() {
    "$old" run variants --json -o "outputs/$1" "${@:2}" >"$1.json"
    "$old" fetch "$(jq .job "$1.json")" -o "$1"
}
family() { count "family-$1" --reference small.fa "${called[@]}" --sexes sexes --sample-sheet "$2" --deliver changes data:family; }

"$old" cluster up --dir cluster --schedulers 3 --workers 3 --threads 1
"$old" credentials issue cluster/credentials --user bob
"$old" credentials renew cluster/credentials --valid-for 36500d
# These changes end up in a snapshot, which is taken after 512 entries...
"$old" data adopt family /mnt/family
family 1 swapped.csv
"$old" data relabel family --sample-sheet family.csv
family 2 family.csv
"$old" data export family exported
for _ in $(seq 300); do "$old" admin slots 5 && "$old" admin slots 7; done >/dev/null
# ...and these stay in the log.
"$old" data withdraw family Ann --outputs
sed -i /Ann/d sexes family.csv
family 3 family.csv
"$old" data export family exported
"$old" share "job-$(jq .job family-3.json)" bob
"$old" data adopt pool /mnt/pool
"$old" data add pool fay.sam
count pool-1 --reference small.fa --pooled --deliver changes data:pool
"$old" data adopt cohort /mnt/cohort
count cohort-1 --reference reference.fa --genotypes --deliver changes data:cohort
"$old" run variants --cluster= --reference reference.fa --genotypes -o all-eight /mnt/cohort/*.bam later/*.bam

"$old" cohort init study --reference reference.fa --genotypes
"$old" cohort add study /mnt/cohort/*.bam
"$old" cohort update study
"$old" cohort init clinic --reference small.fa "${called[@]}"
"$old" cohort add clinic /mnt/family/*.sam --sample-sheet swapped.csv --sexes <(cat sexes && echo Ann F)
"$old" cohort add clinic fay.sam --sexes <(echo Fay F)
"$old" cohort update clinic -o outputs/clinic-1
"$old" cohort drop clinic fay.sam
"$old" cohort withdraw clinic Ann
"$old" cohort relabel clinic --sample-sheet family.csv
"$old" cohort update clinic -o outputs/clinic-2
"$old" cohort sweep clinic
"$old" cohort init clinic --reference longer.fa "${called[@]}"
"$old" cohort update clinic -o outputs/clinic-3
export XDG_CACHE_HOME=$PWD/damaged-cache
"$old" cohort init unused --reference reference.fa
printf damage | dd of="$(ls -S damaged-cache/sluice/???????*[0-9a-f] | head -1)" seek=600 bs=1 conv=notrunc
"$old" cohort init damaged --reference reference.fa
export XDG_CACHE_HOME=$PWD/cache
for cohort in study clinic exported; do "$old" fetch $cohort >$cohort.vcf; done

sleep 20
"$old" admin backup backup
"$old" data ls --json >datasets.json
"$old" shares --json >shares.json
kill -KILL $(jq '.nodes[].process.pid' cluster/sluice-cluster.json)
sleep 1
rm -r /mnt/*/* family-[12]
tar --create --gzip --format posix --xattrs --file "$archive" --owner 0 --group 0 --exclude reserve \
    cluster/{scheduler,worker}-{1,2,3} cluster/credentials backup ./*-[13] all-eight study clinic damaged exported mnt later \
    ./*.{fa,csv,json,vcf} sexes ploidy
