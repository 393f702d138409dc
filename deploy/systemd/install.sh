#!/bin/sh
# Makes this machine a node of a Sluice cluster. It holds secrets, and must be run as root.
#
# `sluice cluster installer` appends the function `unpack`, which writes the program, the units, the settings and the
# credentials, and then a call of `install_node`. So a script that was cut short does nothing.
set -eu

fail() {
    echo "sluice: $*" >&2
    exit 1
}

# One on each line. A worker may have a list of them.
folders_in() {
    # A list may span lines.
    tr "'" '"' <"$1" | sed -n 's/\(^\|[][,"]\) *#.*/\1/; /^ *dir *= *\[[^]]*$/,/]/p; /^ *dir *=/p' | grep -o '"[^"]*"'
}

# put FILE FOLDER BACKUP OPTIONS installs a file so that neither a running node nor a power cut finds only a part of it.
put() {
    name=$1 folder=$2 backup=$3
    shift 3
    install "$@" "$name" "$folder/.$name"
    sync "$folder/.$name"
    mv --backup="$backup" "$folder/.$name" "$folder/$name"
}

install_node() {
    [ "$(id -u)" = 0 ] || fail "run this as root"
    command -v systemctl >/dev/null || fail "this machine has no systemd"
    PATH=$PATH:/usr/sbin:/sbin
    umask 022
    mkdir -p /usr/local/bin /etc/sluice
    # Programs may not run from /tmp.
    unpacked=$(mktemp -d /usr/local/bin/.sluice.XXXXXX)
    trap 'rm -rf "$unpacked"' EXIT
    cd "$unpacked"
    unpack

    # A node would start without what lies in any folder that it is no longer given.
    for role; do
        old=/etc/sluice/$role.toml
        [ -e "$old" ] || continue
        had=$(folders_in "$old") && ! printf '%s\n' "$had" | grep -qvxF "$(folders_in "$role.toml")" ||
            fail "$old has another dir than the installer, and nothing was changed; make the two agree"
    done

    # Where the .deb is installed, the program and the units are its to upgrade, unless an earlier run's units hide its own.
    if [ ! -e /lib/systemd/system/sluice-worker.service ] ||
        grep -qs '^ExecStart=/usr/local/bin/sluice ' /etc/systemd/system/sluice-*.service; then
        chmod 755 sluice
        ./sluice --version || fail "the program does not run here; make the installer with the one from \`make dist\`"
        put sluice /usr/local/bin none -m 755
        for unit in *.service; do
            cmp -s "$unit" "/etc/systemd/system/$unit" || put "$unit" /etc/systemd/system numbered -m 644
        done
    fi
    for role; do
        user=sluice-$role
        getent passwd "$user" >/dev/null ||
            useradd --system --user-group --home-dir /nonexistent --shell /usr/sbin/nologin "$user"
        # Settings that were edited on this machine are kept, under a numbered name.
        cmp -s "$role.toml" "/etc/sluice/$role.toml" || put "$role.toml" /etc/sluice numbered -m 644
        put "$role.pem" /etc/sluice none -m 400 -o "$user"
    done

    systemctl daemon-reload
    for role; do
        # Schedulers must be restarted one at a time, so that is left to the operator.
        if systemctl is-active --quiet "sluice-$role"; then
            echo "sluice-$role runs already. It takes up a new program or new settings when you restart it."
            continue
        fi
        systemctl enable --quiet --now "sluice-$role"
        # A node with wrong settings ends at once.
        sleep 1
        systemctl is-active --quiet "sluice-$role" || fail "sluice-$role has stopped; see \`journalctl -u sluice-$role\`"
        echo "sluice-$role is running"
    done
    sync --file-system /etc/sluice /usr/local/bin
}
