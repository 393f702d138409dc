#!/bin/bash
# Made 5-cluster.tar.gz: the disks, the credentials and a backup of a small cluster, and what was fetched from it.
#
#   golden/released/5-cluster.sh OLD_SLUICE     the program as it was built from commit 43c42085
#
# The catalog has the full paths of adopted files. They lie in /mnt, of which this script and the
# tests each have their own. The credentials are kept so that a test can present a revoked one. They
# last a century, and have never guarded anything else.
set -euo pipefail
[[ ${OWN_MOUNTS:-} ]] || OWN_MOUNTS=1 exec unshare --user --map-root-user --mount "$0" "$@"
old=$(realpath "$1")
archive=$(realpath "$(dirname "$0")")/5-cluster.tar.gz
cd "$(mktemp -d)"
export SLUICE_CLUSTER=$PWD/cluster XDG_CACHE_HOME=$PWD/cache
trap '"$old" cluster down --dir cluster >/dev/null; rm -rf "$PWD"' EXIT
mkdir -p mnt/{eager,lazy,late,trusted,withdrawn}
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
cp a.bam c.bam /mnt/trusted
cp b.bam /mnt/withdrawn
echo 'to be or not to be' >text
echo 'that is the question' >more
seq -f '%01000.0f' 150 >numbers
# The restart below makes the jobs' numbers jump, so the Nth job's status is saved as job-N.json.
count() { "$old" run variants --reference reference.fa --json -o "job-$1" "${@:2}" >"job-$1.json"; }
job() { echo "job-$(jq .job "job-$1.json")"; }
ada() { "$old" --credential cluster/credentials/client-ada.pem "$@"; }
kill_nodes() { kill -KILL $(jq '.nodes[].process.pid' cluster/sluice-cluster.json) && sleep 1; }

"$old" cluster up --dir cluster --schedulers 3 --workers 3 --threads 1
for user in ada bob eve mallory; do "$old" credentials issue cluster/credentials --user $user; done
"$old" credentials renew cluster/credentials --valid-for 36500d
cp cluster/credentials/client-{eve,mallory}.pem .
# These changes end up in a snapshot, which is taken after 512 entries...
"$old" data put reads a.bam b.bam --token reads
count 1 --stages 2 --token first data:reads
# A restart of all schedulers leaves its marks in the catalog.
kill_nodes
"$old" cluster up --dir cluster
"$old" data add reads c.bam --token one-more
count 2 data:reads
"$old" data adopt eager /mnt/eager
count 3 --adopt /mnt/lazy data:lazy
"$old" data adopt trusted /mnt/trusted --trust-copies
"$old" data put numbers numbers --block-size 64kB --copies 3
"$old" share group:oncology ada bob
"$old" share "$(job 1)" ada
"$old" share /mnt/eager group:oncology
"$old" share /mnt/withdrawn ada
ada data adopt adas /mnt/eager
ada data adopt adas-withdrawn /mnt/withdrawn
"$old" unshare /mnt/withdrawn ada
"$old" credentials revoke cluster/credentials client-eve
for _ in $(seq 300); do "$old" admin slots 5 && "$old" admin slots 7; done >/dev/null
# ...and these stay in the log.
"$old" data put text text more
"$old" data drop text more
"$old" data add reads --adopt /mnt/late d.bam --remove a.bam
count 4 --genotypes data:reads
"$old" data add eager c.bam
count 5 data:eager
count 6 --adopt /mnt/eager data:second-lazy
count 7 /mnt/lazy/c.bam /mnt/late/d.bam
"$old" data put removed more
"$old" data rm removed
"$old" share data:text bob
"$old" share "$(job 3)" bob
"$old" unshare "$(job 1)" ada
"$old" share "$(job 2)" group:oncology
"$old" admin keep-outputs 36500d
until [[ $("$old" data ls --json | jq '[.datasets[] | select(.name != "trusted").unproved_copies] | add') == 0 ]]; do sleep 1; done
"$old" admin backup backup
"$old" shares --json >shares-at-backup.json
# Only the log and the workers know of these two.
"$old" credentials revoke cluster/credentials client-mallory
"$old" unshare "$(job 3)" bob
for worker in worker-{1,2,3}; do "$old" admin drain $worker; done
"$old" submit wordcount --token unfinished --json data:text >unfinished.json
"$old" shares --json >shares.json
"$old" audit --last 1000 --json >audit.json
"$old" data ls --json >datasets.json
for name in $(jq -r '.datasets[].name' datasets.json); do "$old" data ls "$name" --json >"files-$name.json"; done
[[ $(find cluster/worker-*/kept -type f) ]]
kill_nodes
tar --create --gzip --format posix --xattrs --file "$archive" --owner 0 --group 0 --exclude reserve \
    cluster/{scheduler,worker}-{1,2,3} cluster/credentials backup job-? mnt reference.fa ./*.bam ./*.pem text numbers ./*.json
