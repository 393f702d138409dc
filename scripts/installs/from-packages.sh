#!/bin/bash
# Installs the wheel and the .deb that `make dist` has built, and counts a cohort's variants with each.
set -euo pipefail
source "$(dirname "$0")/scene.sh"
version=$("$root/dist/sluice" --version | cut -d' ' -f2)

# The environment is not activated, so the client has to find its own program.
venv/bin/pip install --quiet "$root"/dist/*-"$version"-*.whl
as_a_user venv/bin/python count.py venv/bin/sluice
echo "ok: the wheel counts the demo's cohort on a cluster"

printf 'chr1\t0\t1000000\n' >genes.bed
as_a_user HOME="$PWD" bash -euo pipefail <<'END'
PATH=$PWD/venv/bin:$PATH
sluice cohort init study --reference cohort/reference.fa --genotypes
sluice cohort add study cohort/*.bam
sluice cohort update study -o tonight
sluice fetch study --carriers --regions genes.bed --max-af 0.2 >carriers
[[ -s tonight/new-samples.vcf.gz && $(wc -l <carriers) -gt 1 ]]
END
echo "ok: the wheel keeps a cohort in a folder"

if ((EUID != 0)); then
    echo "SKIPPED: only root can install the .deb" >&2
    [[ ${CI:-} != true ]]
    exit
fi
# The package is installed in a throwaway overlay of this machine's root, which stays as it is.
cp "$root"/dist/sluice_"$version"_*.deb sluice.deb
cat >use-the-deb <<'END'
cd /mnt
dpkg --install sluice.deb >/dev/null
systemd-analyze verify /lib/systemd/system/sluice-*.service
for role in scheduler worker; do runuser -u sluice-$role -- sluice $role --help >/dev/null; done

sluice cluster up --dir deb-cluster --threads 1
export SLUICE_CLUSTER=$PWD/deb-cluster
sluice data put cohort cohort/*.bam
sluice run variants --reference cohort/reference.fa -o counts data:cohort
sluice cluster down --dir deb-cluster
rows() { gzip -dc "$1/variants.vcf.gz" | grep -v '^##' >"$1.rows"; }
rows counts
rows expected
cmp counts.rows expected.rows
echo "ok: the .deb counts the demo's cohort on a cluster"

echo "# edited" >>/etc/sluice/worker.toml
dpkg --install sluice.deb >/dev/null
grep --quiet edited /etc/sluice/worker.toml
dpkg --purge sluice >/dev/null
[[ ! -e /usr/bin/sluice ]]
echo "ok: the .deb keeps edited settings when it is installed again, and is removed"
END
mkdir layer
as_a_user unshare --mount --pid --fork --kill-child bash -euo pipefail <<'END'
mount -t tmpfs tmpfs layer
mkdir layer/{upper,work,root}
mount -t overlay overlay -o lowerdir=/,upperdir=layer/upper,workdir=layer/work layer/root
mount --rbind /dev layer/root/dev
mount -t proc proc layer/root/proc
mount -t tmpfs tmpfs layer/root/run
mount --bind . layer/root/mnt
chroot layer/root bash -euo pipefail /mnt/use-the-deb </dev/null
END
