#!/bin/bash
# Starts a Sluice cluster on the nodes of a Slurm allocation, runs one command on it, and clears up. It needs no root.
#
#   SLUICE_SLOTS=8 SLUICE_PORT_RATE=10Gbit sbatch --nodes 16 deploy/slurm/sluice.sbatch \
#       sluice run variants --reference ref.fa -o counts *.bam
#
# `sluice` must be on PATH, and the working folder must be one that all nodes mount. The cluster's data sets end
# with it, so fetch what you want to keep with -o. SLUICE_SCRATCH names a folder on each node's own disk.
#
#SBATCH --job-name=sluice
#SBATCH --nodes=3
#SBATCH --exclusive
#SBATCH --no-kill
set -euo pipefail

fail() {
    echo "sluice.sbatch: $*" >&2
    exit 2
}

[[ ${SLURM_JOB_ID-} ]] || fail "run this with sbatch, or inside salloc"
(($#)) || fail "give the command to run, such as: sluice run wordcount -o counts *.txt"
[[ ${SLUICE_SLOTS-} && ${SLUICE_PORT_RATE-} ]] ||
    fail "set SLUICE_SLOTS to the transfers that you may run at once, and SLUICE_PORT_RATE to a node's, such as 10Gbit"
command -v sluice >/dev/null || fail "sluice is not on PATH"
mapfile -t nodes < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
((${#nodes[@]} >= 2)) || fail "output is kept on two machines, so ask for --nodes 2 or more"

# What each node runs. Slurm sends it SIGTERM at the end, also on scancel and at the time limit.
be_a_node() {
    local shared=$1 schedulers=$2 scheduler_host=$3 name=$SLURMD_NODENAME id=$((SLURM_NODEID + 1)) advertise=
    # On Debian a machine's own name leads to loopback, so the route to a lone scheduler would not show its worker an address.
    ((schedulers > 1 || id > 1)) || advertise=--advertise=$scheduler_host:0
    scratch=$(mktemp -d -p "${SLUICE_SCRATCH:-${TMPDIR:-/tmp}}" sluice.XXXXXX) || exit
    trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$scratch"' EXIT
    if ((id <= schedulers)); then
        sluice scheduler --config "$shared/scheduler.toml" --id $id --dir "$scratch/scheduler" \
            --credential "$shared/credentials/scheduler-$id.pem" 2>"$shared/$name-scheduler.log" &
    fi
    # A quarter of the node's memory is left to the scheduler, the command and the page cache.
    local memory_mib=${SLURM_MEM_PER_NODE:-$((${SLURM_MEM_PER_CPU:-0} * SLURM_CPUS_ON_NODE))}
    sluice worker --config "$shared/worker.toml" --name "$name" --machine "$name" --dir "$scratch/worker" \
        --threads "$SLURM_CPUS_ON_NODE" --memory "$((memory_mib ? memory_mib * 3 / 4 : 1024))MiB" \
        --credential "$shared/credentials/worker-${name#worker-}.pem" --private "$shared" --private "$scratch" \
        ${advertise:+"$advertise"} 2>"$shared/$name-worker.log" &
    wait
}

clear_up() {
    squeue --steps --noheader --jobs "$SLURM_JOB_ID" --format '%i %j' |
        awk '$2 == "sluice-nodes" { print $1 }' | xargs --no-run-if-empty scancel --signal TERM || true
    wait
    rm -rf "$shared/credentials"
}

shared=$(mktemp -d -p "$PWD" "sluice-$SLURM_JOB_ID.XXXX")
trap clear_up EXIT
unset SLUICE_CLUSTER SLUICE_CREDENTIAL SLUICE_PLAINTEXT
sluice credentials init "$shared/credentials" >/dev/null

# Two allocations that share a node get different ports.
port=$((20000 + SLURM_JOB_ID % 10000))
schedulers=$((${#nodes[@]} >= 5 ? 5 : ${#nodes[@]} >= 3 ? 3 : 1)) addresses='' peers=''
for ((id = 1; id <= schedulers; id++)); do
    host=$(scontrol show node "${nodes[id - 1]}" | grep -oP 'NodeAddr=\K\S+')
    addresses+="'$host:$port', " peers+="'$id=$host:$port', "
done
sluice credentials issue "$shared/credentials" --scheduler "$(seq -s , $schedulers)" \
    --worker "$(IFS=,; echo "${nodes[*]}")" >/dev/null
cat >"$shared/scheduler.toml" <<END
peers = [$peers]
slots = $SLUICE_SLOTS
port-rate = '$SLUICE_PORT_RATE'
expect-workers = ${#nodes[@]}
END
cat >"$shared/worker.toml" <<END
cluster = [$addresses]
listen = '0.0.0.0:0'
root = ['/', 's3://']
allow-stream = true
END
cat >"$shared/client.toml" <<END
schedulers = [$addresses]
credential = 'credentials/operator.pem'
END

srun --job-name sluice-nodes --nodes ${#nodes[@]} --ntasks ${#nodes[@]} --ntasks-per-node 1 --overlap --cpu-bind none \
    --no-kill --kill-on-bad-exit=0 --wait 0 --input none --export ALL \
    bash -c "$(declare -f be_a_node); be_a_node \"\$@\"" - "$shared" $schedulers "$host" &

# The command shares the first node's port of the switch with that node's worker.
export SLUICE_CLUSTER=$shared SLUICE_MACHINE=${SLURMD_NODENAME:-$HOSTNAME}
# Of all that `nodes` lists, only workers have the field "draining".
until (($(sluice nodes --json --timeout 2s 2>/dev/null | grep -o '"draining"' | wc -l) == ${#nodes[@]})); do
    ((SECONDS < 120)) || fail "the cluster did not come up; see the logs in $shared"
    sleep 0.5
done
echo "sluice.sbatch: ${#nodes[@]} workers are up; SLUICE_CLUSTER=$shared" >&2
"$@"
