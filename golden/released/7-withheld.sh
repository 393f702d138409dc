#!/bin/bash
# Made 7-withheld.tar.gz: the disks and a backup of a cluster from which Wilhelmina is withdrawn. Read groups and files
# are called after her, and all files were adopted from a folder that is not in the archive.
#
#   golden/released/7-withheld.sh OLD_SLUICE     the program as it was built from commit 9f91f8c7
#
# Each data set has a file that she shared with Bea (at position 200), one of Cleo's (300), and two that came after the
# withdrawal: her own, and one that she shares with Dora (400). `plain` goes by the headers, `named` has a sheet that
# corrects a swap in the first file, and `pool` is pooled. NAME.json has the status of each one's last night.
#
# In a fourth data set, `sexed`, Xanthippe is withdrawn and still has her line in --sexes. She shared a file with Bea, whose
# header calls her Yolanda. The fifth, `uploaded`, has a file that a sheet gives to Zenobia by its read group, and no withdrawal.
set -euo pipefail
old=$(realpath "$1")
archive=$(realpath "$(dirname "$0")")/7-withheld.tar.gz
cd "$(mktemp -d)"
export SLUICE_CLUSTER=$PWD/cluster XDG_CACHE_HOME=$PWD/cache XDG_STATE_HOME=$PWD/state
trap '"$old" cluster down --dir cluster >/dev/null; rm -rf "$PWD"' EXIT

printf '>c\n%s\n' "$(printf 'A%.0s' {1..1000})" >reference.fa
# Its arguments are a file's path, and for each read group a sample and the position of its reads.
sam() {
    local name=$1 group groups=($(seq 0 $(($# / 2 - 1)))) args=("${@:2}")
    {
        printf '@SQ\tSN:c\tLN:1000\n@CO\t%s\n' "$name"
        for group in "${groups[@]}"; do printf '@RG\tID:%s\tSM:%s\n' "${args[2 * group]}.$group" "${args[2 * group]}"; done
        for group in "${groups[@]}"; do
            local at=${args[2 * group + 1]}
            printf "r$at-%s\t0\tc\t$at\t60\t1M\t*\t0\t0\tG\tI\tRG:Z:${args[2 * group]}.$group\n" {1..5}
        done
    } >"$name"
}
cat >sheet.csv <<END
sample,file,read_group
Wilhelmina,pair.sam,Bea.0
Bea,pair.sam,Wilhelmina.1
Cleo,cleo.sam,Cleo.0
END

"$old" cluster up --dir cluster --schedulers 1 --workers 3 --threads 1
"$old" credentials renew cluster/credentials --valid-for 36500d
for name in plain named pool; do
    mkdir -p "reads/$name"
    options=()
    sam "reads/$name/pair.sam" Wilhelmina 100 Bea 200
    sam "reads/$name/cleo.sam" Cleo 300
    case $name in
    named) options=(--sample-sheet sheet.csv) && sam reads/named/pair.sam Bea 100 Wilhelmina 200 ;;
    pool) options=(--pooled) ;;
    esac
    night() { "$old" run variants --json --reference reference.fa "${options[@]}" --deliver changes -o out --overwrite "data:$name" >"$name.json"; }
    "$old" data adopt "$name" "$PWD/reads/$name"
    night
    "$old" data withdraw "$name" Wilhelmina --outputs
    night
    sam "reads/$name/Wilhelmina.sam" Wilhelmina 110
    sam "reads/$name/late.sam" Dora 400 Wilhelmina 120
    [[ $name != named ]] || printf 'Wilhelmina,Wilhelmina.sam,Wilhelmina.0\nDora,late.sam,Dora.0\n' >>sheet.csv
    "$old" data add "$name" --adopt "$PWD/reads/$name" Wilhelmina.sam late.sam
    night
    # This night's changes do not name her.
    night
done
mkdir reads/sexed
sam reads/sexed/shared.sam Yolanda 100 Bea 200
printf 'sample,file,read_group\nBea,shared.sam,Bea.1\n' | tee later.csv >sexed.csv
printf 'Xanthippe,shared.sam,Yolanda.0\n' >>sexed.csv
printf 'Bea F\nXanthippe F\n' >sexes
printf 'c 1 1000 M 1\n' >ploidy
name=sexed options=(--sample-sheet sexed.csv --genotypes --ploidy-file ploidy --sexes sexes --allow-unused-lines)
"$old" data adopt sexed "$PWD/reads/sexed"
night
"$old" data withdraw sexed Xanthippe --outputs
night
night
sam reads/own.sam Ursula 100
sam reads/cleo.sam Cleo 300
printf 'sample,file,read_group\nZenobia,own.sam,Ursula.0\nCleo,cleo.sam,Cleo.0\n' >uploaded.csv
name=uploaded options=(--sample-sheet uploaded.csv)
"$old" data put uploaded reads/own.sam reads/cleo.sam
night
sleep 20
"$old" admin backup backup
kill -KILL $(jq '.nodes[].process.pid' cluster/sluice-cluster.json)
sleep 1
tar --create --gzip --format posix --file "$archive" --owner 0 --group 0 --exclude reserve \
    cluster/{scheduler-1,worker-{1,2,3},credentials} backup reference.fa ./*.csv sexes ploidy ./*.json
