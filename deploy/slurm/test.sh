#!/bin/bash
# Tries sluice.sbatch on a Slurm of three nodes that it starts on this host, in a temporary folder, without root.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)

# Everything is copied first, since `nobody` may not be able to read the clone.
if [[ ${1-} != --in-place ]]; then
    work=$(mktemp -d -t sluice-slurm.XXXXXX)
    trap 'rm -rf "$work"' EXIT
    cp "$here"/{test.sh,sluice.sbatch} "$(command -v sluice)" "$work"
    sluice-lab cohort -o "$work/cohort" --size 10MB >/dev/null
    chmod 755 "$work"
    as_user=()
    if ((EUID == 0)); then
        chown -R nobody: "$work"
        as_user=(setpriv --reuid nobody --regid nogroup --init-groups)
    fi
    "${as_user[@]}" env -i -C "$work" PATH="$work:/usr/bin:/usr/sbin" bash test.sh --in-place
    exit
fi

fail() {
    echo "FAILED: $*" >&2
    tail -n 15 ./*.log slurm-*.out sluice-*/*.log >&2
    exit 1
}

await() {
    local deadline=$((SECONDS + 120))
    until eval "$1"; do
        ((SECONDS < deadline)) || fail "waited in vain for: $1"
        sleep 0.2
    done
}

export SLURM_CONF=$PWD/slurm.conf SLUICE_SCRATCH=$PWD/scratch SLUICE_SLOTS=2 SLUICE_PORT_RATE=1Gbit
net=127.$((1 + RANDOM % 254)).$((RANDOM % 256)) port=$((10000 + RANDOM % 7000))
mkdir scratch state spool-n{1,2,3}
cat >slurm.conf <<END
ClusterName=test
SlurmctldHost=$(hostname -s)(127.0.0.1)
SlurmctldPort=$port
SlurmUser=$(id -un)
SlurmdUser=$(id -un)
AuthInfo=socket=$PWD/munge.socket
StateSaveLocation=$PWD/state
SlurmdSpoolDir=$PWD/spool-%n
SlurmctldPidFile=$PWD/slurmctld.pid
SlurmdPidFile=$PWD/%n.pid
ProctrackType=proctrack/linuxproc
SlurmdParameters=config_overrides
SchedulerParameters=batch_sched_delay=0
SelectType=select/cons_tres
NodeName=n[1-3] NodeAddr=$net.[1-3] Port=$((port + 1))-$((port + 3)) CPUs=2 RealMemory=2000
PartitionName=all Nodes=ALL Default=YES
END
trap 'scancel --user "$(id -un)"; sleep 1; kill $(jobs -p); wait' EXIT
mungekey --keyfile munge.key
munged --foreground --socket "$PWD/munge.socket" --key-file munge.key --pid-file munge.pid --seed-file munge.seed &>munge.log &
await '[[ -S munge.socket ]]'
slurmctld -D &>slurmctld.log &
for node in n1 n2 n3; do slurmd -D -N $node &>$node.log & done
await '[[ $(sinfo --noheader --format "%D %t") == "3 idle" ]]'

is_cleared_up() { [[ -z $(squeue --noheader; ls scratch; find sluice-* -name '*.pem'; pgrep -f "$PWD/sluice-") ]]; }
count=(sluice run variants --reference cohort/reference.fa cohort/*.bam)

"${count[@]}" -o alone >/dev/null
sbatch --wait --quiet --mem 400 sluice.sbatch "${count[@]}" -o counts || fail "the job failed"
cmp <(zcat alone/variants.vcf.gz) <(zcat counts/variants.vcf.gz) || fail "the counts differ from one machine's"
await is_cleared_up
echo "ok: three nodes count as one machine does, and nothing is left on them"

status=0
sbatch --wait --quiet --nodes 2 sluice.sbatch bash -c 'sluice nodes && exit 7' || status=$?
((status == 7)) || fail "the command ended with 7, and the allocation with $status"
await is_cleared_up
echo "ok: on two nodes, the command's status is the allocation's"

# The route to a scheduler on its own machine would give the first worker 127.0.0.1, which is what other nodes must not get.
sbatch --wait --quiet --nodelist n1,n2 --nodes 2 --output two.log sluice.sbatch sluice nodes
grep --quiet "^n1 .*$net.1:" two.log || fail "the lone scheduler's worker does not advertise its NodeAddr"
await is_cleared_up
echo "ok: the worker beside a lone scheduler advertises its node's address"

job=$(sbatch --parsable sluice.sbatch bash -c 'touch started; sleep 600')
await '[[ -e started ]]'
is_cleared_up && fail "the check for leftovers sees nothing of a running cluster"
scancel "$job"
await is_cleared_up
echo "ok: scancel leaves nothing either"
