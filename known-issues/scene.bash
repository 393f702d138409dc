# What the shell scripts here share: a temporary folder with a reference, read files, and a cluster.
PATH=$(realpath "${SLUICE_BIN:-target/release}"):$PATH; unset restored SLUICE_CLUSTER SLUICE_CREDENTIAL
T=$(realpath "$(mktemp -d)") && cd "$T" || exit 2
export SLUICE_CACHE=$T/cache XDG_STATE_HOME=$T/state REF_PATH=/nonexistent
end() { echo "$2"; exit "$1"; }
must() { timeout 200 "$@" >log 2>&1 || end 2 "could not set the scene: $*: $(tail -n1 log)"; }
trap 'kill -9 $restored 2>/dev/null; sluice cluster down --dir "$T/c" >/dev/null 2>&1; rm -rf "$T"' EXIT
up() { must sluice cluster up --dir c --schedulers 1 --threads 1 "$@"; export SLUICE_CLUSTER=$T/c SLUICE_TIMEOUT=120s; }
await() { local t=$((SECONDS + 150)); until eval "$1" >/dev/null 2>&1; do ((SECONDS < t)) || end 2 "waited in vain for: $1"; sleep 0.5; done; }
pid() { jq -r --arg name "$1" '.nodes[] | select(.name == $name).process.pid' c/sluice-cluster.json; }
restore() {
  local old; old=$(pid scheduler-1); kill -9 "$old"; await "! grep -qs '^Threads:.\([2-9]\|[1-9][0-9]\)' /proc/$old/status"; rm -r c/scheduler-1
  sluice scheduler --config c/scheduler-1.toml --restore backup >restored.log 2>&1 & restored=$!; disown
  await "sluice nodes --json | jq -e '[.workers[] | select(.up)] | length == 3' && sluice data ls"
}
awk 'BEGIN { srand(1); print ">chr1"; for (i = 0; i < 3000; i++) printf "%s", substr("ACGT", int(rand() * 4) + 1, 1); print "" }' >ref.fa
# reads FILE GROUP:SAMPLE... writes 200 reads for each group, which differ from the reference at every 50th position.
reads() { awk -v seed=$((++seed)) -v groups="${*:2}" 'NR == 2 { srand(seed); n = split(groups, g, "[ :]"); print "@SQ\tSN:chr1\tLN:3000"
  for (i = 1; i < n; i += 2) print "@RG\tID:" g[i] "\tSM:" g[i + 1]
  for (r = 0; r < 100 * n; r++) { at = int(r * 29 / n) + 1; bases = quals = ""
    for (p = at; p < at + 80; p++) { b = substr($0, p, 1); bases = bases (p % 50 ? b : b == "A" ? "C" : "A"); quals = quals sprintf("%c", 55 + int(rand() * 18)) }
    print "r" seed "." r "\t0\tchr1\t" at "\t60\t80M\t*\t0\t0\t" bases "\t" quals "\tRG:Z:" g[r % (n / 2) * 2 + 1] } }' ref.fa >"$1"; }
night=(sluice run variants --reference ref.fa --deliver changes data:study)
