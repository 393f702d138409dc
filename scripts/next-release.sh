#!/bin/bash
# Builds target/next/release/sluice: this tree, changed as a real next release would change it. The
# test `upgrade` runs it beside this build. It differs in three ways:
#
# - It speaks one more version of the protocol, and still the present one.
# - In that version, a message from workers and a record in the log each begin with a new field.
# - `wordcount` ignores case, and so has a new revision.
#
# Only our own crates are compiled again, with little optimization.
set -euo pipefail
cd "$(dirname "$0")/.."
target=$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}")
rm -rf "$target/next/source"
mkdir -p "$target/next/source"
cp --archive Cargo.toml Cargo.lock crates deploy examples docs "$target/next/source"
tree=$PWD
cd "$target/next/source"

# Edits a file, and keeps its time so that cargo compiles only what has changed since the last run.
edit() {
    cp "$1" "$1.before"
    sed --in-place --regexp-extended "$2" "$1"
    ! cmp --silent "$1" "$1.before" || { echo "$0 no longer fits $1: $2" >&2 && exit 1; }
    rm "$1.before"
    touch --reference="$(ls -t "$tree/$1" "$tree/scripts/next-release.sh" | head -n 1)" "$1"
}

newest=$(sed -n 's/.*SUPPORTED.*newest: \([0-9]*\).*/\1/p' crates/protocol/src/encoding.rs)
next=$((newest + 1))
field="#[doc = \"New.\"] #[serde(with = \"crate::encoding::since::OptionalField::<$next>\")] pub"

# The new number also keeps this build's files apart from the present one's.
edit Cargo.toml 's/^(version = ".*)"/\1+next"/'
edit crates/protocol/src/encoding.rs "s/(SUPPORTED.*newest:) $newest/\1 $next/"
edit crates/folder/src/manifest.rs "s/(const FORMAT: [a-z0-9]+ =) $newest/\1 $next/"
edit crates/protocol/src/job.rs "s/^pub struct JobReport \{/& $field energy_joules: u64,/"
edit crates/coordinator/src/job/report/mod.rs 's/^    let report = JobReport \{/& energy_joules: 1000,/'
edit crates/protocol/src/session.rs "s/^pub struct Inventory \{/& $field shelf: String,/"
edit crates/worker/src/session/serve.rs 's/Some\(Inventory \{/& shelf: "shelf 7".into(),/'
edit crates/jobs/src/wordcount.rs 's/const NAME.*;/& const REVISION: u32 = 1000;/'
edit crates/jobs/src/wordcount.rs 's/add\((reader.take_until\(find_space\)\?)\)/add(\&\1.to_ascii_lowercase())/'

settings=()
for name in $(sed -n 's/^name = "\(sluice.*\)"/\1/p' Cargo.lock); do
    settings+=(--config "profile.release.package.$name.opt-level=0")
done
# Naming a test selects the same features of the dependencies as `make test`, so they are reused.
CARGO_BUILD_BUILD_DIR=$target cargo build --quiet --offline --release --workspace --bin sluice \
    --test upgrade --target-dir "$target/next" "${settings[@]}"
