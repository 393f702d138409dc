#!/bin/bash
# Made 6-cluster.tar.gz: the disks, the credentials and a backup of a small cluster that has a cohort store,
# a withdrawal and a stand-in, and what was fetched from it.
#
#   golden/released/6-cluster.sh OLD_SLUICE     the program as it was built from commit df2fab9d
#
# The adopted files lay in /mnt. They are not in the archive there, as if they had been archived or lost.
set -euo pipefail
[[ ${OWN_MOUNTS:-} ]] || OWN_MOUNTS=1 exec unshare --user --map-root-user --mount "$0" "$@"
old=$(realpath "$1")
archive=$(realpath "$(dirname "$0")")/6-cluster.tar.gz
cd "$(mktemp -d)"
export SLUICE_CLUSTER=$PWD/cluster XDG_CACHE_HOME=$PWD/cache XDG_STATE_HOME=$PWD/state
trap '"$old" cluster down --dir cluster >/dev/null; rm -rf "$PWD"' EXIT
mkdir -p mnt/{archived,fragile}
mount --bind mnt /mnt

"$(dirname "$old")/sluice-lab" cohort -o cohort --size 200kB --samples 6
mv cohort/{reference.fa,*.bam} .
cp S003.bam /mnt/archived
seq 1000 | tee numbers >/mnt/fragile/numbers
night() {
    "$old" run variants --reference reference.fa --deliver changes --json -o "night-$1" data:cohort >"job-$1.json"
    "$old" fetch "$(jq .job "job-$1.json")" -o "job-$1"
}
kill_nodes() { kill -KILL $(jq ".nodes[] | select(.name | test(\"$1\")).process.pid" cluster/sluice-cluster.json) && sleep 8; }
await() { until "$old" data ls --json | jq --exit-status "$1"; do sleep 1; done; }

"$old" cluster up --dir cluster --schedulers 3 --workers 3 --threads 1
"$old" credentials issue cluster/credentials --user eve
"$old" credentials renew cluster/credentials --valid-for 36500d
cp cluster/credentials/client-eve.pem .
# These changes end up in a snapshot, which is taken after 512 entries...
kill_nodes worker-3
"$old" data adopt fragile /mnt/fragile numbers
"$old" cluster up --dir cluster
"$old" data put cohort S001.bam S002.bam --token cohort
"$old" data add cohort --adopt /mnt/archived S003.bam
night 1
"$old" data withdraw cohort S001 --outputs
night 2
"$old" credentials revoke cluster/credentials client-eve
for _ in $(seq 300); do "$old" admin slots 5 && "$old" admin slots 7; done >/dev/null
# ...and these stay in the log.
"$old" data add cohort S004.bam S005.bam --token two-more
night 3
"$old" data drop cohort S004.bam
night 4
sleep 15
kill_nodes worker-2
await '.datasets[] | select(.name == "fragile").stand_ins == 1'
"$old" admin backup backup
kill_nodes 'scheduler|worker-[13]'
rm /mnt/*/*
tar --create --gzip --format posix --xattrs --file "$archive" --owner 0 --group 0 --exclude reserve \
    cluster/{scheduler,worker}-{1,2,3} cluster/credentials backup job-[234] mnt reference.fa ./*.bam ./*.pem numbers ./*.json
