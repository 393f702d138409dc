#!/bin/bash
# Sets up three machines as docs/operate/deploy.md says, and runs a job on them. A machine is a network namespace with an
# overlay of this machine's root, in which a stand-in for systemctl runs each unit's command as the unit's user.
set -euo pipefail
if ((EUID != 0)); then
    echo "SKIPPED: only root can make the machines" >&2
    [[ ${CI:-} != true ]]
    exit
fi
if (($$ != 1)); then
    work=$(mktemp -d -t sluice-installer.XXXXXX)
    trap 'rmdir "$work"' EXIT
    # All processes, mounts and links end with these namespaces.
    unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$work"
    exit
fi
PATH=$PATH:/usr/sbin:/sbin
here=$(cd "$(dirname "$0")" && pwd)
unset SLUICE_CLUSTER SLUICE_CREDENTIAL
mount -t tmpfs tmpfs "$1"
mount -t tmpfs tmpfs /run
cd "$1"
mkdir -m 777 data
printf '10.74.0.%s\n' '1 a' '2 b' '3 c' >hosts
mount --bind hosts /etc/hosts
ip link set lo up
ip link add switch up type bridge
ip address add 10.74.0.9/24 dev switch

cat >systemctl <<'END'
#!/bin/bash
unit=${*: -1}
setting() { sed -n "s/^$1=//p" "/etc/systemd/system/$unit.service"; }
case $1 in
is-active) [[ -e /run/$unit ]] ;;
enable)
    install -d -o "$(setting User)" "/var/lib/$(setting StateDirectory)"
    touch "/run/$unit"
    (cd / && runuser -u "$(setting User)" -- $(setting ExecStart) || rm "/run/$unit") </dev/null &>"/data/$HOSTNAME-$unit.log" &
    ;;
esac
END
cat >sync <<'END'
#!/bin/sh
for file; do [ ! -f "$file" ] || md5sum <"$file" >>/synced; done
END
while read -r address machine; do
    ip netns add "$machine"
    ip link add "port-$machine" master switch up type veth peer eth0 netns "$machine"
    ip -n "$machine" -batch <(printf '%s\n' "address add $address/24 dev eth0" 'link set eth0 up' 'link set lo up')
    mkdir -p "$machine"/{upper,work,root}
    root=$machine/root
    mount -t overlay overlay -o "lowerdir=/,upperdir=$machine/upper,workdir=$machine/work" "$root"
    mkdir -p "$root/data"
    mount --bind data "$root/data"
    mount --rbind /dev "$root/dev"
    mount --rbind /proc "$root/proc"
    # Workers that share a kernel would be one machine.
    cat /proc/sys/kernel/random/uuid >"$machine/boot_id"
    mount --make-rprivate "$root/proc"
    mount --bind "$machine/boot_id" "$root/proc/sys/kernel/random/boot_id"
    install systemctl sync "$root/usr/local/bin/"
    # Debian gives a machine's own name an address on loopback.
    sed "s/.* $machine$/127.0.1.1 $machine/" hosts >"$root/etc/hosts"
done <hosts

ssh() {
    local machine=${1#root@}
    ip netns exec "$machine" unshare --uts env --ignore-environment PATH=/usr/local/bin:/usr/bin:/usr/sbin \
        chroot "$machine/root" sh -c "hostname $machine && ${*:2}"
}
trap '(($? == 0)) || tail data/*.log >&2' EXIT

sluice cluster init secrets --schedulers a,b,c --rack r1=a,b --root /data --memory 256MiB >/dev/null
sluice cluster installer secrets a >script
head --bytes=-100 script | ssh root@a sh &>/dev/null || true
[[ ! -e a/root/etc/sluice ]]
echo "ok: a script that is cut short does nothing"

sluice cluster installer secrets a | ssh root@a sh
sluice cluster installer secrets b | ssh root@b sh
sluice cluster installer secrets c --rack r2 | ssh root@c bash

export SLUICE_CLUSTER=secrets
until [[ $(sluice nodes | grep --count ':7401 *up') == 3 ]]; do ((SECONDS < 300)) || exit 1; sleep 0.5; done
[[ $(sluice nodes | awk '/:7401/ { print $1, $3 }' | xargs) == "a r1 b r1 c r2" ]]
seq 300000 >data/numbers
sluice data put numbers data/numbers --copies 3 >/dev/null
timeout 120 sluice run wordcount -o counts data:numbers &>said || { cat said >&2 && exit 1; }
diff <(cat counts/* | sort) <(sed 's/$/\t1/' data/numbers | sort)
echo "ok: one command and one on each machine make a cluster"

[[ $(stat -c %a a/root/etc/sluice/*.pem) == $'400\n400' ]]
! sluice jobs --cluster a:7400 --plaintext --timeout 2s &>/dev/null || exit 1
echo "ok: it needs credentials, and only their users can read those"

for file in a/root/{etc/sluice/*,etc/systemd/system/sluice-*,usr/local/bin/sluice}; do
    grep --quiet --fixed-strings "$(md5sum <"$file")" a/root/synced || { echo "$file was not synced" >&2 && exit 1; }
done
echo "ok: a power cut leaves no file empty"

echo "threads = 1" >>secrets/worker.toml
[[ $(sluice cluster installer secrets a | ssh root@a sh) == *"sluice-worker runs already"* ]]
grep --quiet threads a/root/etc/sluice/worker.toml
echo "ok: a second run replaces the settings and restarts nothing"

# This stands for the .deb, whose units the installer's own hide.
touch a/root/usr/lib/systemd/system/sluice-worker.service
rm a/root/usr/local/bin/sluice
echo "# edited" >>a/root/etc/systemd/system/sluice-worker.service
sluice cluster installer secrets a | ssh root@a sh >/dev/null
grep --quiet "# edited" a/root/etc/systemd/system/sluice-worker.service.~1~
cmp "$(command -v sluice)" a/root/usr/local/bin/sluice
ssh root@a sh <"$here/../package/postinst" 2>&1 | grep "do not run this package's program" >/dev/null
rm a/root/{usr/local/bin/sluice,etc/systemd/system/sluice-*.service}
sluice cluster installer secrets a | ssh root@a sh >/dev/null
[[ ! -e a/root/usr/local/bin/sluice ]]
echo "ok: beside the .deb, the installer upgrades the program for as long as its own units start it"

sed -i 's|^dir = \(.*\)|dir = [\1,\n  "/data/second"]|' b/root/etc/sluice/worker.toml
! sluice cluster installer secrets b | ssh root@b sh &>said || exit 1
grep --quiet "another dir" said
sed -i '/data.second/d; s|^dir = .*|dir = "/data/elsewhere"|' b/root/etc/sluice/worker.toml
! sluice cluster installer secrets b | ssh root@b sh &>said || exit 1
grep --quiet "another dir" said
grep --quiet elsewhere b/root/etc/sluice/worker.toml
echo "ok: a node's folder is never changed"

sluice admin drain b >/dev/null
sluice admin backup data/backup >/dev/null
ssh root@b install -m 400 -o sluice-scheduler /data/backup /etc/sluice/backup
ssh root@b runuser -u sluice-scheduler -- test -r /etc/sluice/backup
echo "ok: a worker is drained by its machine's name, and a scheduler can read a backup"

echo "treads = 1" >>secrets/worker.toml
rm c/root/run/sluice-worker
! sluice cluster installer secrets c | ssh root@c sh &>said || exit 1
grep --quiet "sluice-worker has stopped" said
echo "ok: a node that does not start is reported"
