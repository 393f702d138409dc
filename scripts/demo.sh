#!/bin/bash
# Makes a small cohort, counts its variants on a cluster on this machine, shows the result and cleans up.
set -euo pipefail
PATH=${CARGO_TARGET_DIR:-$(cd "$(dirname "$0")/.." && pwd)/target}/release:$PATH
unset SLUICE_CREDENTIAL SLUICE_PLAINTEXT

work=$(mktemp -d -t sluice-demo.XXXXXX)
clean_up() {
    cd /
    if [[ -d $work/cluster ]]; then sluice cluster down --dir "$work/cluster"; fi
    rm -rf "$work"
}
trap clean_up EXIT
cd "$work"

show() {
    printf '\n$ %s\n' "$*"
    "$@"
}

show sluice-lab cohort -o cohort --size 100MB
show sluice cluster up --dir cluster --workers 4 --threads 1 --slots 2
export SLUICE_CLUSTER=$work/cluster
show sluice data put cohort cohort/*.bam
show sluice plan variants --reference cohort/reference.fa data:cohort
show sluice run variants --reference cohort/reference.fa --reducers 4 -o counts data:cohort

printf '\nThe first rows and samples of counts/variants.vcf.gz:\n'
gzip -dc counts/variants.vcf.gz | awk '!/^##/ && shown++ < 8' | cut -f 1,2,4,5,9-12
echo
