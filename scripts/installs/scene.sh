# Sourced by the tests of installations. It enters a temporary folder outside the clone, which holds
# a cohort, this build's answer for it, and an empty Python environment.
root=$(cd "$(dirname "$0")/../.." && pwd)
work=$(mktemp -d -t sluice-install.XXXXXX)
trap 'rm -rf "$work"' EXIT
cd "$work"
cp "$root/scripts/installs/count.py" .
"$root/target/release/sluice-lab" cohort -o cohort --size 100MB >/dev/null
"$root/target/release/sluice" run variants --cluster= --reference cohort/reference.fa -o expected cohort/*.bam >/dev/null
python3 -m venv venv

# Runs a command with neither Rust nor the clone in reach.
as_a_user() {
    env --ignore-environment PATH=/usr/bin:/bin:/usr/sbin:/sbin AWS_METADATA_ENDPOINT=http://127.0.0.1:1 "$@"
}
