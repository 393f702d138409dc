#!/bin/bash
# One night on a cohort in a folder: an array counts the files that it lacks, and then one job delivers the changes.
#
#   sluice cohort init study --reference ref.fa --genotypes
#   examples/slurm/night.sh study reads/ tonight [TASKS]
#
# The cohort, the reads and the output must be on storage that all nodes see. A task that is requeued counts nothing twice.
set -euo pipefail
cohort=$1 reads=$2 output=$3 tasks=${4:-50}
resources=(--cpus-per-task 8 --mem 8G --requeue)

printf -v add 'sluice cohort add %q %q --part $SLURM_ARRAY_TASK_ID/%d' "$cohort" "$reads" "$tasks"
printf -v update 'sluice cohort update %q -o %q && sluice cohort sweep %q --keep 30' "$cohort" "$output" "$cohort"

array=$(sbatch --parsable --job-name sluice-add --array "1-$tasks" "${resources[@]}" --wrap "$add")
sbatch --job-name sluice-update --dependency "afterok:${array%%;*}" --kill-on-invalid-dep yes "${resources[@]}" --wrap "$update"
