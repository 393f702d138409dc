#!/bin/bash
# Made 6-shared.tar.gz: the disks of a cluster in each of whose data sets Ann shares pair.sam with Bea.
# Ann's reads lie at position 100, and Bea's at 200.
#
#   golden/released/6-shared.sh OLD_SLUICE     the program as it was built from commit df2fab9d
set -euo pipefail
old=$(realpath "$1")
archive=$(realpath "$(dirname "$0")")/6-shared.tar.gz
cd "$(mktemp -d)"
export SLUICE_CLUSTER=$PWD/cluster XDG_CACHE_HOME=$PWD/cache XDG_STATE_HOME=$PWD/state
trap '"$old" cluster down --dir cluster >/dev/null; rm -rf "$PWD"' EXIT

printf '>c\n%s\n' "$(printf 'A%.0s' {1..10000})" >reference.fa
# Its arguments are a folder, and what the header calls Ann's group and Bea's.
pair() {
    mkdir "$1"
    {
        printf '@SQ\tSN:c\tLN:10000\n@CO\t%s\n@RG\tID:0\tSM:%s\n@RG\tID:1\tSM:%s\n' "$@"
        printf 'r%s\t0\tc\t100\t60\t1M\t*\t0\t0\tG\tI\tRG:Z:0\n' {1..5}
        printf 's%s\t0\tc\t200\t60\t1M\t*\t0\t0\tG\tI\tRG:Z:1\n' {1..5}
    } >"$1/pair.sam"
}
pair right Ann Bea
pair realigned Bea Ann
printf 'sample,file,read_group\nAnn,pair.sam,0\nBea,pair.sam,1\n' >sheet
grep -v Ann sheet >pruned
# Options of over 8 kB are attached. Cleo has many read groups, and no reads.
for n in {1..600}; do md5sum <<<"$n" | cut -c-32; done >groups
{ head -1 right/pair.sam && sed 's/.*/@RG\tID:&\tSM:Cleo/' groups; } >other.sam
{ cat sheet && sed 's/^/Cleo,other.sam,/' groups; } >long
printf '##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\n' >sites.vcf
for n in {1..4000}; do printf 'c\t%s\t.\tA\tA%sC\t.\t.\t.\n' "$n" "$(tr 0-9 ACGTACGTCG <<<$RANDOM$RANDOM$RANDOM)"; done >>sites.vcf
large=(--regions "$(printf 'c:1-10000,%.0s' {1..1000})c:1-10000")
count() { "$old" run variants --reference reference.fa "data:$1" "${@:2}"; }

"$old" cluster up --dir cluster --schedulers 1 --workers 3 --threads 1
"$old" credentials issue cluster/credentials --user bob
"$old" credentials renew cluster/credentials --valid-for 36500d
for name in right-{large,sheet,pruned,stored} swapped-{large,pruned,replaced,present,forgotten,stored}; do
    if [[ $name == right-* ]]; then pair "$name" Ann Bea; else pair "$name" Bea Ann; fi
    "$old" data put "$name" "$name/pair.sam"
    [[ $name != *-stored && $name != *-present ]] || "$old" data add "$name" other.sam
    case $name in
    right-large) count "$name" "${large[@]}" ;;
    swapped-large | *-forgotten) count "$name" "${large[@]}" --sample-sheet sheet ;;
    right-stored) count "$name" --sites sites.vcf --deliver changes ;;
    swapped-stored | *-present) count "$name" --sample-sheet long --deliver changes ;;
    *) count "$name" --sample-sheet sheet ;;
    esac
    case $name in
    *-present) ;;
    *-pruned | *-stored | *-forgotten) "$old" data withdraw "$name" Ann --outputs ;;
    *) "$old" data withdraw "$name" Ann ;;
    esac
    case $name in
    *-pruned) count "$name" --sample-sheet pruned ;;
    *-replaced) "$old" data add "$name" --replace realigned/pair.sam ;;
    esac
done
sleep 10
kill -KILL $(jq '.nodes[].process.pid' cluster/sluice-cluster.json)
sleep 1
tar --create --gzip --format posix --file "$archive" --owner 0 --group 0 --exclude reserve \
    cluster/{scheduler-1,worker-{1,2,3},credentials} reference.fa sheet pruned right realigned
