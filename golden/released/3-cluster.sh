#!/bin/bash
# Made 3-cluster.tar.gz: the disks and a backup of a small cluster, and what was fetched from it.
#
#   golden/released/3-cluster.sh OLD_SLUICE     the program as it was built from commit ddf294e
set -euo pipefail
old=$(realpath "$1")
archive=$(realpath "$(dirname "$0")")/3-cluster.tar.gz
cd "$(mktemp -d)"
export SLUICE_CLUSTER=$PWD/cluster
trap '"$old" cluster down --dir cluster >/dev/null; rm -rf "$PWD"' EXIT

printf '>one\nAAAAAAAAAA\n' >reference.fa
for sample in a b; do
    {
        printf '@SQ\tSN:one\tLN:10\n@RG\tID:%s\tSM:%s\n' $sample $sample
        for read in 1 2 3 4 5; do
            printf '%s\t0\tone\t1\t60\t4M\t*\t0\t0\tA%sAC\tIIII\tRG:Z:%s\n' $read "$(tr ab GT <<<$sample)" $sample
        done
    } | samtools view --no-PG -b -o $sample.bam
    samtools index $sample.bam
done
printf 'sample\tread_group\nfirst\ta\nsecond\tb\n' >sheet.tsv
printf '##fileformat=VCFv4.2\none\t3\t.\tA\tC\t.\t.\t.\n' >sites.vcf
echo 'to be or not to be' >text

"$old" cluster up --dir cluster --schedulers 1 --workers 2 --threads 1
# These changes end up in a snapshot, which is taken after 512 entries...
"$old" data put reads a.bam b.bam
"$old" run variants --reference reference.fa --stages 2 -o job-1 data:reads
"$old" share job-1 ada
for _ in $(seq 300); do "$old" admin slots 5 && "$old" admin slots 7; done >/dev/null
# ...and these stay in the log.
"$old" data put text text
"$old" share data:text bob
"$old" run variants --reference reference.fa --genotypes --sample-sheet sheet.tsv --regions one:1-3 \
    --sites sites.vcf -o job-2 a.bam b.bam
"$old" run variants --reference reference.fa --format parquet -o job-3 data:reads
"$old" unshare job-1 ada
"$old" share job-2 ada
"$old" admin backup backup
for worker in worker-1 worker-2; do "$old" admin drain $worker; done
"$old" submit wordcount --token unfinished data:text
"$old" shares --json >shares.json
"$old" audit --json >audit.json
tar --create --gzip --file "$archive" --owner 0 --group 0 \
    cluster/{scheduler-1,worker-1,worker-2} backup job-{1,2}/variants.vcf.gz job-3/variants.parquet \
    text {shares,audit}.json
