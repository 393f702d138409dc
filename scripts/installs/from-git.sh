#!/bin/bash
# Installs the program and the Python client from this clone's git URL, and so from its last commit.
#
#   from-git.sh install     compiles the program into target/from-git
#   from-git.sh use         installs the client, and counts a cohort's variants with the two
set -euo pipefail
root=$(cd "$(dirname "$0")/../.." && pwd)
into=$root/target/from-git
commit=$(git -C "$root" rev-parse HEAD)

case ${1-} in
install)
    # This shows that the commit has all that an installation needs. The same code is optimized for the tests and for
    # `make dist`, and a third time would cost a minute of 32 cores.
    # Cargo takes the crates of an earlier commit for those of this one.
    [[ -e $into/build/$commit ]] || rm -rf "$into/build"
    mkdir -p "$into/build/$commit"
    cd /
    CARGO_PROFILE_RELEASE_OPT_LEVEL=0 cargo install --locked --git "file://$root" --rev "$commit" sluice \
        --root "$into" --target-dir "$into/build"
    ;;
use)
    source "$root/scripts/installs/scene.sh"
    install -D "$into/bin/sluice" bin/sluice
    # Pip asks for a partial clone. If the repository is shallow, git 2.39 then starts fetches without end.
    from=$root
    if [[ $(git -C "$root" rev-parse --is-shallow-repository) == true ]]; then
        from=$work/whole
        git init --quiet "$from"
        git -C "$root" archive "$commit" | tar -x -C "$from"
        git -C "$from" add --force --all
        git -C "$from" -c user.name=test -c user.email=test@localhost commit --quiet --message "$commit"
        commit=$(git -C "$from" rev-parse HEAD)
    fi
    venv/bin/pip install --quiet "git+file://$from@$commit#subdirectory=python"
    as_a_user PATH="$PWD/bin:/usr/bin:/bin" venv/bin/python count.py sluice
    echo "ok: the program and the client from the git URL count the demo's cohort on a cluster"
    ;;
*) echo "usage: $0 install|use" >&2 && exit 2 ;;
esac
