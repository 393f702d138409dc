#!/bin/bash
# Made 4-cluster.tar.gz: the disks and a backup of a small cluster, and what was fetched from it.
#
#   golden/released/4-cluster.sh OLD_SLUICE     the program as it was built from commit e0185c3
#
# The catalog has the full paths of adopted files. They lie in /mnt, of which this script and the
# tests each have their own.
set -euo pipefail
[[ ${OWN_MOUNTS:-} ]] || OWN_MOUNTS=1 exec unshare --user --map-root-user --mount "$0" "$@"
old=$(realpath "$1")
archive=$(realpath "$(dirname "$0")")/4-cluster.tar.gz
cd "$(mktemp -d)"
export SLUICE_CLUSTER=$PWD/cluster XDG_CACHE_HOME=$PWD/cache
trap '"$old" cluster down --dir cluster >/dev/null; rm -rf "$PWD"' EXIT
mkdir -p mnt/{eager,lazy,late}
mount --bind mnt /mnt

printf '>one\nAAAAAAAAAA\n' >reference.fa
for sample in a b c d; do
    {
        printf '@SQ\tSN:one\tLN:10\n@RG\tID:%s\tSM:%s\n' $sample $sample
        for read in 1 2 3 4 5; do
            printf '%s\t0\tone\t1\t60\t4M\t*\t0\t0\tA%s\tIIII\tRG:Z:%s\n' $read \
                "$(sed 's/a/GAC/; s/b/TAC/; s/c/ACA/; s/d/GTA/' <<<$sample)" $sample
        done
    } | samtools view --no-PG -b -o $sample.bam
done
cp a.bam b.bam /mnt/eager
cp c.bam d.bam /mnt/lazy
cp d.bam /mnt/late
echo 'to be or not to be' >text
echo 'that is the question' >more
seq -f '%01000.0f' 150 >numbers
count() { "$old" run variants --reference reference.fa "$@"; }

"$old" cluster up --dir cluster --schedulers 3 --workers 3 --threads 1
# These changes end up in a snapshot, which is taken after 512 entries...
"$old" data put reads a.bam b.bam --token reads
count --stages 2 -o job-1 --token first data:reads
"$old" data add reads c.bam --token one-more
count -o job-2 data:reads
"$old" data adopt eager /mnt/eager
count -o job-3 --adopt /mnt/lazy data:lazy
"$old" data put numbers numbers --block-size 64kB --copies 3
"$old" share group:oncology ada bob
"$old" share job-1 ada
"$old" share /mnt/eager group:oncology
for _ in $(seq 300); do "$old" admin slots 5 && "$old" admin slots 7; done >/dev/null
# ...and these stay in the log.
"$old" data put text text more
"$old" data drop text more
"$old" data add reads --adopt /mnt/late d.bam --remove a.bam
count --genotypes -o job-4 data:reads
"$old" data add eager c.bam
count -o job-5 data:eager
count -o job-6 --adopt /mnt/eager data:second-lazy
"$old" data put removed more
"$old" data rm removed
"$old" share data:text bob
"$old" unshare job-1 ada
"$old" share job-2 group:oncology
"$old" admin keep-outputs 36500d
until [[ $("$old" data ls --json | jq '[.datasets[].unproved_copies] | add') == 0 ]]; do sleep 1; done
"$old" admin backup backup
for worker in worker-{1,2,3}; do "$old" admin drain $worker; done
"$old" submit wordcount --token unfinished data:text
"$old" shares --json >shares.json
"$old" audit --last 1000 --json >audit.json
"$old" data ls --json >datasets.json
for name in $(jq -r '.datasets[].name' datasets.json); do "$old" data ls "$name" --json >"files-$name.json"; done
[[ $(find cluster/worker-*/kept -type f) ]]
kill -KILL $(jq '.nodes[].process.pid' cluster/sluice-cluster.json)
sleep 1
tar --create --gzip --format posix --file "$archive" --owner 0 --group 0 \
    cluster/{scheduler,worker}-{1,2,3} backup job-*/variants.vcf.gz mnt reference.fa ./*.bam text numbers ./*.json
