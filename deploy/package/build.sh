#!/bin/bash
# Packs a built program into a wheel, with the Python client, and into a .deb, with the units.
# Usage: build.sh PROGRAM FOLDER [NEWEST_GLIBC_THAT_IT_MAY_NEED]. `make dist` runs it.
set -euo pipefail
root=$(cd "$(dirname "$0")/../.." && pwd)
PATH=$root/target/packaging/bin:$PATH
umask 022
mkdir -p "$2"
out=$(realpath "$2")
work=$(mktemp -d -t sluice-package.XXXXXX)
trap 'rm -rf "$work"' EXIT
strip --strip-debug -o "$work/sluice" "$1"
cd "$work"

version=$(./sluice --version | cut -d' ' -f2)
# The packages ask for the newest version of the C library that the program uses.
glibc=$(objdump --dynamic-syms sluice | grep -o 'GLIBC_[0-9.]*' | cut -d_ -f2 | sort -V | tail -n 1)
if ! printf '%s\n' "$glibc" "${3:-$glibc}" | sort --version-sort --check=quiet; then
    echo "the program needs glibc $glibc, and may need only $3" >&2
    exit 1
fi
if objdump --private-headers sluice | grep NEEDED | grep -Ev 'lib(c|m|dl|rt|pthread|gcc_s)\.so|ld-linux'; then
    echo "the packages would not work on a machine without that library" >&2
    exit 1
fi
"$root/scripts/licences.py" --notices >THIRD-PARTY-LICENSES
install -t "$out" sluice

pip wheel --quiet --no-index --no-build-isolation --no-deps "$root/python"
wheel unpack --dest wheel ./*-"$version"-py3-none-any.whl >/dev/null
name=$(ls wheel)
info=wheel/$name/$name.dist-info
install -D sluice "wheel/$name/$name.data/scripts/sluice"
cp "$root/LICENSE" THIRD-PARTY-LICENSES "$info"
sed -i "s/none-any/none-manylinux_${glibc/./_}_$(uname -m)/; s/Purelib: true/Purelib: false/" "$info/WHEEL"
wheel pack --dest-dir "$out" "wheel/$name"

install -D sluice deb/usr/bin/sluice
install -D -m 644 -t deb/lib/systemd/system "$root"/deploy/systemd/*.service
sed -i 's|/usr/local/bin/|/usr/bin/|' deb/lib/systemd/system/*
install -D -m 644 -t deb/etc/sluice "$root"/deploy/systemd/*.toml
install -D -m 644 -t deb/usr/share/doc/sluice \
    THIRD-PARTY-LICENSES "$root"/{LICENSE,CHANGELOG.md,deploy/prometheus/alerts.yml}
mkdir -p deb/usr/share/bash-completion/completions
./sluice completions bash >deb/usr/share/bash-completion/completions/sluice
install -D "$root/deploy/package/postinst" deb/DEBIAN/postinst
install -D "$root/deploy/package/prerm" deb/DEBIAN/prerm
(cd deb && find etc -type f -printf '/%p\n' >DEBIAN/conffiles)
cat >deb/DEBIAN/control <<END
Package: sluice
Version: $version
Architecture: $(dpkg --print-architecture)
Maintainer: The Sluice developers
Section: science
Priority: optional
Depends: libc6 (>= $glibc), libgcc-s1, passwd
Suggests: bubblewrap
Description: batch map-reduce engine whose shuffle is planned
 The command line, the scheduler and the worker, with their systemd units.
END
dpkg-deb --root-owner-group -Zgzip --build deb "$out"
