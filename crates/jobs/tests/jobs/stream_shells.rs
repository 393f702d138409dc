//! `stream`: a script prints what it prints in a plain shell, and a failure in it fails the job.

use crate::fixture::{Fixture, WHOLE};
use sluice_mapreduce::Failure;

/// These are sound in both shells. The file `f` has more than a pipe holds.
const SOUND: &str = r#"if cut -f1 f | grep -q 1; then echo yes; else echo no; fi
if (cut -f1 f | grep -q 1); then echo yes; else echo no; fi
has() { cat f | grep -q "$1"; }; has 1 && echo one; has x || echo none; echo end
! cat f | grep -q 1; echo $?
sort f | head -n 2; first=$(sort -r f | head -n 1); echo "$first"
yes | head -n 1
set -x; n=$(echo b 2>&1); echo "$n"; printf '%s\n' c 2>&1
readonly text=1 status=2 name=3; grep x f | cat || echo "$text\t"; echo b & wait
perl -e 'print system("cat absent >/dev/null") >> 8, "\n"'
echo a | cat & sh -c 'kill -PIPE $$' & wait $! || echo $?; wait
[ -e g ] || { n=$(wc -l <f) && echo $n; }; [ -e g ] && echo no; case a in a) echo a ;; esac; echo end
[ -e g ] || head -n 1 f | sort; head -n 1 f; echo end
head -n 2 f >g; while read -r n; do echo $n; done <g; n=$(cat g); echo "$(echo "$(cat g)")"; (echo a); echo end
sh -ec 'echo "$0" "$2" $# {a,b} & wait' a b c; bash -c 'echo {a,b} & wait'
sort f | head -n 1 >a & wait $!; cat a; if cat f | grep -q 1; then echo yes; fi
grep x f | sort || true; grep y f | uniq || true; for n in 1 2; do echo $n | cat; done
{ cd .; cat absent; } || echo absent; g() { cat absent; }; g || echo absent; if g; then echo there; fi
odd() { [ $(($1 % 2)) = 1 ]; }; for n in 1 2 3; do odd $n && echo $n; done; echo end
g() { if [ "$1" = a ]; then return 0; fi; return 2; }; if g b; then echo a; else echo $?; fi
g() { grep x f | sort || true; }; g; g; echo end
[ -z "$(grep x f)" ] && echo none; case $(wc -l <f) in 5*) echo many ;; esac
trap 'echo $?' 0; trap 'echo no' INT; (trap 'echo inner' EXIT; echo a); trap - INT
trap 'echo no' EXIT; trap - EXIT; echo end
mkfifo p; cat f | sort >p & wc -l <p; wait
exec 3<f 8>g; read -r a <&3; echo $a >&8; exec 2>&-; cat g
set -a; a=1; echo 'b=2; echo $a | cat' >lib; . ./lib; printenv b; cd /; echo $b | cat
{ cat f; cat f; } | head -n 1
grep x f || test $? = 1; echo end
{ grep x f || test $? = 1; } | wc -l
grep x f | sort || true; echo a | cat | cat; echo end
n=$(grep x f | wc -l || true); echo "$n"
if grep x f | grep -q y; then echo yes; else echo no | cat; fi
grep -q x f && echo found; [ -e g ] && echo there; cat f | wc -l && echo end
if n=$(grep -c x f); then echo some; else echo "$n"; fi
n=$(ls absent 2>/dev/null) || n=none; echo $n
ls absent 2>/dev/null && echo there || echo absent
if nosuchtool >/dev/null 2>&1; then echo has; fi; nosuchtool || echo without
command -v nosuchtool >/dev/null && echo has; echo end
set +e; grep x f; status=$?; set -e; echo $status
set -eu; head -n 3 f | while read -r n; do [ "$n" = 2 ] && continue; echo "$n"; done
IFS=:; set -- a b; echo "$*"; echo a:b | { read -r a b; echo "$b"; }
wc -l <f >a & wc -c <f >b & wait; cat a b
(exit 3) & wait $! || echo $?; wait
sleep 60 & kill $!; wait; echo end
trap 'echo bye' EXIT; echo hello | cat
if sh -c 'cd .; grep -q x f'; then echo yes; else echo no; fi
bash -c 'cd .; ls absent' 2>/dev/null || echo absent
awk 'BEGIN { print system("cd .; test -e g"); print "b\na" | "sort | head -n 1" }'
gzip <f >f.gz; zcat f.gz | tail -n 1; zgrep -c 77 f.gz; which cat
echo a b | xargs -n 1 sh -c 'echo "$0\t1"'
for w in -e -E -ne 'D:\x64\Release' 'caf\u0065' 'a\\x41' 'a\tb' '\0101\101\E' 'a\' --; do echo "$w"; done
echo -n a; echo -e b; echo 'c\cd'; echo -n -n; echo; echo {1,2}
printf '\x41\"%s\n' '\x41'; printf '%b\n' '\x41\t'; printf '%.2f %.1f %5d\n' 2.675 0.35 3
x=1; g() { local x; echo "<$x>"; }; g; echo .*; echo $((7 / 2)) "${#x}"
echo 'a$' | grep 'a[^b]$'; echo "$(echo a | grep "a$")" # $' &>
i=0; until [ $i -ge 3 ]; do i=$((i + 1)); case $i in 2) echo two ;; *) echo $i ;; esac; done"#;

const SOUND_IN_BASH: &str = r#"paste <(head -n 2 f) <(tail -n 2 f); head -n 1 <(cat f)
while read -r n; do ((n > 1)) && echo "$n"; done < <(head -n 3 f); wait
[[ ab =~ (a)(b) ]]; true | true; echo "${BASH_REMATCH[2]}"; echo a b; echo "$_"
yes | head -n 1; echo "${PIPESTATUS[@]}"
set -o pipefail; if ls absent 2>/dev/null | cat; then echo yes; else echo no; fi
set -euo pipefail; declare -A n; n[a]=1; mapfile -t all <f; echo "${#all[@]}" "${!n[@]}"
twice() { echo "$1$1"; }; export -f twice; echo a | xargs bash -c 'twice $0; twice b'
diff <(echo a) <(echo b) || true
sleep 0.1 & sleep 0.1 & wait -n; wait; echo end
exec > >(cat); echo a"#;

/// Each has a harmless status that cannot be told from a failure.
const DOUBTFUL: &str = r#"for n in $(grep x f; grep 777 f); do echo "$n"; done
{ grep x f; grep 777 f; } >g & wait; cat g
echo "$(grep x f; echo more)"
if sh -c 'grep x f; true'; then echo yes; else echo no; fi
set -e; if [ "$(grep x f; echo a)" ]; then echo yes; else echo no; fi
grep x f | wc -l"#;

/// `TOOL` fails in each of these.
const CARELESS: &str = r#"TOOL >g; cat g
TOOL | sort
TOOL | sort; echo end
TOOL | while read -r n; do echo "$n"; done
TOOL | sort || exit 1
TOOL | sort >g && cat g
grep x f | sort || true; TOOL | uniq
if TOOL | sort; then echo yes; fi
(TOOL | sort); echo end
(TOOL; echo more) | cat
g() { TOOL; echo more; }; g
g() { TOOL | cat; }; g; echo end
g() { local n=$(TOOL); }; g
echo "$(TOOL)"
echo "$(TOOL | sort)"
echo `TOOL`
for n in $(TOOL); do echo $n; done
for n in 1 2; do TOOL | cat; done
TOOL >g & wait; cat g
TOOL >g & sleep 0.2 & sleep 0.1; wait; cat g
TOOL | sort >g & wait; cat g
{ TOOL; echo more; } & wait
TOOL >g & while test -e /proc/$!; do sleep 0.01; done; cat g
TOOL >g && rm f; cat g
cd . && TOOL >g && rm f; cat g
g() { TOOL >g && rm f; cat g; }; g
trap 'rm f' EXIT; TOOL | sort
trap 'rm f' EXIT; TOOL; echo end
if [ -n "$(TOOL)" ]; then echo yes; fi
g() { TOOL; echo more; }; g && echo end
{ TOOL; echo more; } || exit 1
TOOL | sort >g & wait $!; cat g
trap 'exit 0' EXIT; TOOL
g() { TOOL; }; g && rm f; echo end
eval 'TOOL; echo end'
/bin/sh -c 'TOOL >g; cat g'
env -i sh -c 'TOOL | cat'
echo f | xargs -I{} sh -c 'TOOL >g; cat g'
echo 'TOOL; echo end' | sh
echo 'TOOL; echo end' | /bin/bash
awk 'BEGIN { system("TOOL | cat") }'"#;

const CARELESS_IN_BASH: &str = r#"cat <(TOOL)
cat <(TOOL | sort)
while read -r n; do echo "$n"; done < <(TOOL)
: > >(TOOL)
diff f <(TOOL) >g || true
trap 'echo oops' ERR; TOOL; echo end"#;

/// The ways to run the file `script`, each with the first line that it gets.
pub const IN_SH: [(&str, &str); 3] =
    [("#!/bin/sh", "./script"), ("#!/bin/sh -u", "./script"), ("", "sh -c \"$(cat script)\"")];
pub const IN_BASH: [(&str, &str); 2] =
    [("#!/usr/bin/env bash", "./script"), ("", "bash -c \"$(cat script)\"")];

/// Runs each line in each way, and demands that its outcome `is_right`, given what a plain shell prints.
pub fn check(
    lines: &str,
    ways: &[(&str, &str)],
    is_right: fn(&Result<String, Failure>, &str) -> bool,
) {
    let fixture = Fixture::new();
    fixture.shell("seq 50000 >input");
    let text = |bytes| String::from_utf8(bytes).unwrap();
    let mut wrong = Vec::new();
    for line in lines.lines() {
        for (first, mapper) in ways {
            let script = fixture.write("script", format!("{first}\ncat >f\n{line}\n"));
            let plain = text(fixture.shell(&format!(
                "cd $(mktemp -dp .); install ../script .; {{ {mapper} || true; }} <../input | sort"
            )));
            let options = ["stream", "--file", &script, "--mapper", mapper];
            let outcome = fixture.run(&options, &["input"], WHOLE).map(text);
            if !is_right(&outcome, &plain) {
                wrong.push(format!(
                    "{first} {mapper}: {line}\n  {outcome:?}, and plainly {plain:?}"
                ));
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

pub fn is_same(outcome: &Result<String, Failure>, plain: &str) -> bool {
    !plain.is_empty() && outcome.as_deref() == Ok(plain)
}

pub fn has_failed(outcome: &Result<String, Failure>, _: &str) -> bool {
    matches!(outcome, Err(Failure::Retryable(why)) if why.contains("failed with status"))
}

pub fn is_same_or_advised(outcome: &Result<String, Failure>, plain: &str) -> bool {
    is_same(outcome, plain)
        || matches!(outcome, Err(Failure::Retryable(why)) if why.contains("--lenient-shell"))
}

#[test]
fn a_sound_script_prints_what_plain_sh_prints() {
    check(SOUND, &IN_SH, is_same);
}

#[test]
fn a_sound_script_prints_what_plain_bash_prints() {
    check(&format!("{SOUND}\n{SOUND_IN_BASH}"), &IN_BASH, is_same);
}

#[test]
fn a_doubtful_script_prints_the_same_or_is_told_what_to_write() {
    let in_bash = "cat <(grep x f; grep 777 f)\ncat <(n=0; ((n++)); echo $n)";
    check(&format!("{DOUBTFUL}\n{in_bash}"), &IN_BASH, is_same_or_advised);
    let in_sh = "echo a | while read UID; do echo $UID; done\n\
        echo $'a'\necho a &>g; wait\ncase b in [^a]) echo 1 ;; *) echo 2 ;; esac";
    check(&format!("{DOUBTFUL}\n{in_sh}"), &IN_SH, is_same_or_advised);
}

fn fails_everywhere(tool: &str) {
    check(&format!("{CARELESS}\n{CARELESS_IN_BASH}").replace("TOOL", tool), &IN_BASH, has_failed);
    check(&CARELESS.replace("TOOL", tool), &IN_SH[1..], has_failed);
}

#[test]
fn a_missing_program_fails_the_job_wherever_it_is_called() {
    fails_everywhere("nosuchtool f");
    check("if nosuchtool; then echo yes; fi", &IN_BASH, has_failed);
}

#[test]
fn a_program_that_fails_in_silence_fails_the_job_wherever_it_is_called() {
    fails_everywhere("cat absent 2>/dev/null");
}

#[test]
fn a_failure_is_not_hidden_by_a_later_status() {
    let lines = r#"if cat absent | grep -q x; then echo yes; else echo no; fi
cat absent | grep x || test $? = 1
echo "$(cat absent | grep -c x)"
cat absent & a=$!; wc -l f & wait $a $!
die() { exit 1; }; g() { cat absent || die; }; echo "$(g)""#;
    check(lines, &[IN_SH[0], IN_BASH[1]], has_failed);
}

/// A job that ends at once does not become `%+`. Nor does any while another is stopped, which needs no luck.
#[test]
fn a_job_that_never_was_the_current_one_is_judged() {
    let line = "set -m; sleep 60 & p=$!; kill -STOP $p; wait $p || true; \
        cat absent & kill -KILL $p; wait; echo end";
    check(line, &IN_BASH[..1], has_failed);
}

#[test]
fn a_sum_over_what_is_no_number_gives_no_answer() {
    let sum = |value| format!("for v in 1 {value} 2; do s=$((s + v)); done");
    let in_bash = format!(r#"printf '%s\n' '{}' 'echo $s' >g; bash g"#, sum("1.5"));
    check(&in_bash, &IN_BASH[..1], has_failed);
    let in_sh = format!("{}; echo $s\n{}; echo $s", sum("NA"), sum("2020-01-02"));
    check(
        &in_sh,
        &IN_SH[..1],
        |outcome, _| matches!(outcome, Err(Failure::Retryable(why)) if why.contains("no whole number")),
    );
}

#[test]
fn tests_and_formats_mean_what_they_do_in_plain_sh() {
    let lines = r#"n=$(printf '5\r'); if [ "$n" -gt 3 ] && test "$n" -eq 5; then echo big; else echo small; fi
if [ f -nt absent ]; then echo yes; else echo no; fi
set -x; echo "<$([ a ] 2>&1)$(test a 2>&1)>"; n=1 :; echo "$n"; [ -e g ] && echo there; echo end
printf -- '\x41\n'; printf -- '-%s\n' a
v=a n=' -3' e= h=0x1f; echo $((n * (h + e))) $((${#v} + $(echo v | wc -c))) '$((v))' $((v = 2))"#;
    check(lines, &IN_SH, is_same);
}

#[test]
fn a_count_of_nothing_and_a_status_that_is_passed_on_are_no_failures() {
    let lines = r#"echo "n $(grep -c x f) $(cat f | grep -c x)" $(expr 1 - 1) "$(command -v nosuchtool)"
trap 'rm f' EXIT; for n in $(grep x f); do echo $n; done; echo end
echo a; (grep -q x f) || echo no; echo b; if (cd absent); then echo yes; fi
g() { grep x f | grep -q y; }; g && echo yes; echo $((1 + 2)) | (grep -q 4) || echo no
g() { gzip -t f; return $?; }; if g; then echo yes; else echo no; fi"#;
    check(lines, &[IN_SH[0], IN_BASH[1]], is_same);
    let in_bash = r#"while read -r n; do echo "$n"; done < <(grep x f); echo end
set +e; cat absent | sort; echo "${PIPESTATUS[0]}""#;
    check(in_bash, &IN_BASH, is_same);
}

#[test]
fn pipelines_are_still_watched_once_a_script_has_turned_pipefail_off() {
    let failing = r#"set +o pipefail; cat f | head -n 1; cat absent | sort; echo end
o=$(shopt -po pipefail || true); set -o pipefail; eval "$o"; cat absent | sort
set +o pipefail; cat absent | sort & wait; echo end
set +o pipefail; n=$(cat absent | sort); echo end
set +o pipefail; yes | head -n 1; echo "${PIPESTATUS[0]}"; false | sort; echo end"#;
    check(failing, &IN_BASH, has_failed);
    let sound = r#"set -o pipefail; set +o pipefail; cat f | head -n 1; grep x f | sort; echo end
set +o pipefail; cat absent | sort; all=("${PIPESTATUS[@]}"); echo "${all[0]}"; echo end
set +o pipefail; first() { echo "${PIPESTATUS[0]}"; }; cat absent | sort; first; echo end
set +o pipefail; (cat absent | sort; echo "${PIPESTATUS[0]}"); echo end"#;
    check(sound, &IN_BASH, is_same);
}

#[test]
fn a_failure_in_a_background_pipeline_fails_the_job() {
    let lines = r#"cat absent | while read -r n; do echo "$n"; done & wait; echo end
cat absent | sort | { read -r n || true; echo "a; $n"; } >g & wait $!; cat g
g() { cat absent | (cat; echo more) & wait; }; g
cat absent | while read -r n; do if true; then echo $n; fi; done | (cat) & wait; echo end
n=f; cat $n | wc -l; n=absent; cat $n | wc -l & wait"#;
    check(lines, &[IN_SH[0], IN_BASH[1]], has_failed);
    check(
        "perl -e 'close STDOUT; sleep 1; exit 3' & echo end",
        &[IN_SH[0], IN_BASH[0]],
        has_failed,
    );
    check("perl -e 'sleep 1; exit 3' | sort & echo end", &[IN_SH[0], IN_BASH[0]], has_failed);
}

#[test]
fn a_job_that_outlasts_its_script_is_judged() {
    let lines = r#"LATE $$ & echo end
LATE $$ | sort & echo end
cat absent | tail -s 0.05 --pid=$$ -f /dev/null & echo end
cat absent & echo end
cat absent | sort & echo end
(cat absent | sort &); echo end
(LATE $$ &); echo end
trap 'rm f' EXIT; LATE $$ & echo end
trap 'rm f; exit 0' EXIT; LATE $$ & echo end
trap 'echo >p; while [ -e /proc/$! ]; do :; done' EXIT; mkfifo p; grep x p & echo end
LATE $$ & exec echo end
perl -e 'sleep 1 while kill 0, $ARGV[0]; kill SEGV, $$' $$ & echo end
mkfifo p; sh -c 'gzip -d <p &'; echo plain >p; echo end"#;
    let late = "perl -e 'select $a, $a, $a, 0.05 while -e qq(/proc/@ARGV); exit 3'";
    check(&lines.replace("LATE", late), &[IN_SH[0], IN_BASH[1]], has_failed);
}

#[test]
fn a_sound_job_may_outlast_its_script() {
    let lines = r#"mkfifo p; sh -c 'sort <p &'; echo a >p
p=$(sh -c 'sleep 60 >/dev/null & echo $!'); kill $p; while [ -e /proc/$p ]; do :; done; echo end
sh -c 'yes &' | head -n 1
for n in $(seq 20); do sh -c 'yes | head -n 1 &'; done
for n in $(seq 20); do sh -c "echo $n | cat &"; done
sh -c 'sort f >/dev/null & exit 3' || echo $?
set -m; tail --pid=$$ -f /dev/null & echo end
set -e; sleep 1 & echo end
trap 'echo $?; [ -e absent ]' EXIT; tail --pid=$$ -f /dev/null & echo end
perl -e 'fork or exec "false"; sleep 1'; echo end"#;
    check(lines, &[IN_SH[1], IN_BASH[1]], is_same);
}

#[test]
fn a_failure_before_and_is_seen_in_text_that_is_read_late() {
    let untested = r#"eval 'cat absent && echo more'; echo end
c='cat absent && echo more'; eval "$c"; echo end
g() { eval "$@"; }; g 'cat absent && echo more; echo end'
echo `cat absent >g && echo more; echo end`"#;
    check(untested, &[IN_SH[0], IN_BASH[1]], has_failed);
    let tested = r#"eval 'cat absent && echo more || echo other'; echo end
echo `cat absent && echo more || echo other`
n=0; eval "echo $((n += 1)) $(echo a >>g)"; cat g; echo $n"#;
    check(tested, &[IN_SH[0], IN_BASH[1]], is_same);
}

#[test]
fn a_failure_before_and_is_seen_in_a_script_from_standard_input() {
    check("echo 'cat absent && echo more; echo end' | bash", &IN_BASH[..1], has_failed);
}

#[test]
fn a_failure_before_a_search_is_seen_in_eval() {
    check(r#"eval "zcat absent | grep -v '^#' | cut -f1""#, &IN_BASH[..1], has_failed);
}

#[test]
fn a_failure_is_seen_in_a_posix_bash() {
    check("bash --posix -c 'zcat absent | cut -f1'", &IN_BASH[..1], has_failed);
}

#[test]
fn a_failure_is_seen_in_text_that_the_script_does_not_contain() {
    let careless = r#"echo 'cat absent && echo more; echo end' | sh
eval "$(echo 'cat absent && echo more; echo end')"
n=absent; eval "cat $n && echo more; echo end" >g 2>&1; cat g
n=absent; eval "cat $n && echo $(echo a); echo more; echo end"
c='cat absent'; eval "$c" && echo more; echo end
c='cat absent'; eval "$c; echo more" || exit 1
printf 'g() { cat absent \174 sort \46 wait; }' >lib; . ./lib; g; echo end
eval "$(echo 'g() { cat absent && echo more; echo end; }')"; g"#;
    check(careless, &[IN_SH[0], IN_BASH[1]], has_failed);
    let in_bash = r#". <(echo 'cat absent && echo more; echo end')
g() { cat absent && echo more; echo end; }; export -f g; bash -c g"#;
    check(in_bash, &IN_BASH[..1], has_failed);
}

/// The first three lines have what conda and module systems print.
#[test]
fn sound_text_that_the_script_does_not_contain_is_left_alone() {
    let lines = r#"eval "$(echo 'A=1; export A; unalias x 2>/dev/null || true; if [ -e g ]; then echo g; fi; test 0')"; echo $A
eval "$(printf %s 'g() { a=$(cat absent) || \return; echo a; }; h() { if ! cat absent; then echo no; fi; }')"; g || h
eval "$(echo a=1)"; echo `cat absent || echo other`; x=$(cat absent) || echo none; trap 'cat absent || echo bye' EXIT
eval set -- "$(getopt a: -a b)"; echo "$2"; [ -e g ] || eval 'echo a'; echo end
n=absent; eval "cat $n || echo other; if cat $n; then echo yes; fi; echo end" 2>/dev/null
c='cat absent'; eval "$c" || echo other; if eval "$c && echo more"; then echo yes; fi; eval "$(echo $c)" || echo again
eval 'grep x f | cut -f1' || true; eval 'sort f | head -n 1'; sleep 0.1 & wait $!; echo $? $(echo a) $(echo b)
echo '[ -e g ] || sort f | head -n 1; if [ -e g ]; then :; else sleep 0 & fi; wait; grep -q x f || exit 0' | bash
echo 'g() { cat absent || echo other; }; g; cat absent && echo more' | sh || echo again
echo 'set -o pipefail; cat f | wc -l & wait' | bash"#;
    check(lines, &[IN_SH[0], IN_BASH[1]], is_same);
}

#[test]
fn a_failure_is_seen_in_any_pipeline_that_no_command_follows() {
    let careless = r#"eval "$(echo 'cat absent | head -n 1')"; echo end
if \eval 'cat absent | sort'; then echo yes; fi
for n in 1; do cat absent | grep -v '^#' | cut -f1; done | sort
for n in 1; do cat absent | sort; done | sort | uniq
echo a | while read -r n; do cat absent | head -n 1; done || echo no
echo 'g() { for n in 1; do cat absent | sort; done | cat; }' >lib; . ./lib; g"#;
    check(careless, &[IN_SH[0], IN_BASH[1]], has_failed);
}

#[test]
fn a_shell_is_watched_however_it_is_started() {
    let careless = r#"bash -eo posix -c 'cat absent | sort'
POSIXLY_CORRECT=1 bash -c 'cat absent | sort'
POSIXLY_CORRECT=1 sh -c 'cat absent | sort'
env SHELLOPTS=posix bash -c 'cat absent | sort'
export SHELLOPTS; sh -c 'cat absent | sort'
env -i bash -c 'cat absent | sort'
echo 'g() { cat absent | sort; }' >lib; BASH_ENV=lib bash -c g
printf '%s\n' '#!/bin/bash --posix' 'cat absent; echo end' >g; chmod +x g; ./g"#;
    check(careless, &IN_BASH[..1], has_failed);
    let sound = r#"bash --posix -c 'echo $0 $1; shopt -o posix; printenv POSIXLY_CORRECT || echo none' a b
POSIXLY_CORRECT=x bash -c 'shopt -o posix; printenv POSIXLY_CORRECT'; POSIXLY_CORRECT=y sh -c 'printenv POSIXLY_CORRECT'
echo 'a=1; g() { echo g; }' >lib; BASH_ENV=lib bash -c 'echo $a; g; bash -c g'
bash -c 'echo $0'; echo 'echo $1' | bash -s -- a; bash -O extglob -o nounset -c -- 'echo b'; bash -n f
set -u; export SHELLOPTS; bash -c 'shopt -o nounset'; sh -c 'echo a | cat'
gzip <f >f.gz; gunzip -c f.gz | wc -l; eval 'zgrep -c x f.gz' || echo none; POSIXLY_CORRECT=1 zgrep -c 7 f.gz"#;
    check(sound, &IN_BASH[..1], is_same);
}

#[test]
fn a_file_that_is_missing_from_a_substitution_fails_the_job() {
    let careless = "echo \"$(<absent)\"\ng() { echo a $(<f) \"$(< \"$1\")\"; }; g absent";
    check(careless, &IN_BASH[..1], has_failed);
    let sound = r#"echo a >g; n=g; echo "$(<g)" $(<"$n") '$(<absent)' "${n:-$(<absent)}" "$(echo b >h; echo $(<h))"
x=$(<absent) || echo none; [[ -f h && $(<h) ]] || echo no"#;
    check(sound, &IN_BASH[..1], is_same);
}

#[test]
fn a_form_whose_failures_cannot_be_seen_is_refused_unless_the_shell_is_lenient() {
    let fixture = Fixture::new();
    fixture.write("input", "one line\n");
    for form in [
        "bash -p -c 'echo a | cat'",
        "echo 'echo a | cat & wait' | bash",
        "eval \"$(echo 'echo a X cat Y' | tr XY '|&')\"; wait",
        "g() { echo a | cat & wait; }; export -f g; bash -c g",
        "trap : CHLD; eval 'echo a | cat'",
        "true | tail -s 0.05 --pid=$$ -f /dev/null & exec echo a",
    ] {
        let options = ["stream", "--mapper", form, "--lenient-shell"];
        assert_eq!(fixture.run(&options, &["input"], WHOLE).as_deref(), Ok(&b"a\n"[..]), "{form}");
        let outcome = fixture.run(&options[..3], &["input"], WHOLE);
        assert!(
            matches!(&outcome, Err(Failure::Retryable(why)) if why.contains("failed since")),
            "{form}: {outcome:?}"
        );
    }
}

#[test]
fn only_a_search_says_no_with_its_status_however_it_is_called() {
    let careless = r#"command cat absent >g && cat g; echo end
x=$(command -p cat absent) && echo "$x"; echo end
ln -s /bin/false mygrep; ./mygrep && echo more; echo end"#;
    check(careless, &[IN_SH[0], IN_BASH[1]], has_failed);
    let sound = "command grep -q x f && echo x; /bin/grep -q x f && echo x; echo end";
    check(sound, &[IN_SH[0], IN_BASH[1]], is_same);
}

#[test]
fn a_builtin_has_the_status_and_the_words_that_dash_gives_it() {
    let same = r#"cd absent || echo $?; cd /usr && pwd; cd - >/dev/null; ls f
command -v nosuchtool || echo $?; command -v cat; command -V nosuchtool || echo $?
type nosuchtool || echo $?; g() { :; }; type sort echo cd g
umask 999 || echo $?; ulimit -n many || echo $?; umask 027; umask
cat <absent || [ $? -ne 0 ]; d=.; grep x <f >"$d/g" || echo $?; grep ' < x ' f || echo $?
x=1; [ -v x ] || echo $?; test -a f || echo $?; [ ! -o errexit ] || echo $?; [ -v = -v ] && echo same
export A="it's"; export -p >g; unset A; . ./g; echo "$A"; set >&2
command echo 'a\tb'; command printf '\x41\n'
UID=7; for EUID in 8; do echo $UID $EUID; done
old=$(set +o); set -f; eval "$old"; echo f*"#;
    check(same, &IN_SH, is_same);
    let doubtful = "a=1; set | grep ^a=\nreadonly a=1; readonly -p\nset -o\nkill -l\nulimit -a\n\
        export A=1; export -p | grep ' A='\n        cat <absent || echo $?\nd=no; echo a >\"$d/g\" || echo $?";
    check(doubtful, &IN_SH[..1], is_same_or_advised);
    check("cd absent; echo end\ncd absent && ls; echo end", &IN_SH[..1], has_failed);
}

#[test]
fn a_script_that_keeps_a_complaint_of_the_shell_gets_the_words_of_dash_or_fails() {
    let kept = r#"cd absent 2>&1 || true
nosuchtool 2>&1 || true
./f 2>g || cat g
words=$(cd absent 2>&1) || echo "$words"
{ cd absent; } 2>&1 || true
exec 2>&1; [ a -eq 1 ] || true
g() { cd absent; }; g 2>&1 || true
cat 2>&1 <absent || true
sh -c 'cd absent || true' 2>&1"#;
    check(kept, &IN_SH, is_same_or_advised);
    let sound = r#"cat absent 2>&1 || true
sort f 2>g >h; cd absent || echo absent
exec 2>&1; cd absent 2>/dev/null || echo absent; [ -e g ] || echo none; grep -q x f || echo no
{ command -v nosuchtool || echo without; read -r n </dev/null || echo empty; } 2>&1
sh -c 'exit 3' 2>g || echo $?"#;
    check(sound, &IN_SH, is_same);
}

#[test]
fn a_return_outside_a_function_is_as_in_dash_or_fails() {
    let outside = "(return 0 2>/dev/null) && echo sourced || echo run\necho a; return; echo b";
    check(outside, &IN_SH, is_same_or_advised);
    let inside = "main() { echo a; return 0; }; main\necho 'return 3' >lib; . ./lib || echo $?";
    check(inside, &IN_SH, is_same);
}

#[test]
fn a_sound_background_pipeline_is_left_alone() {
    let lines = r#"cat f | while read -r n; do yes | grep -q y && echo $n; break; done & wait $!; echo $?
cat f | (head -n 1) >g & wait; if cat f | grep -q 1; then cat g; fi
yes | head -n 1 & sh -c 'sleep 1; kill -PIPE $$' & wait %% || echo $?; wait
mkfifo p; cat p | sort & exec 3>p; echo a >&3
sleep 20 >/dev/null 2>&1 & echo end
tail --pid=$$ -f /dev/null & echo end
w() { tail --pid=$1 -f /dev/null; }; w $$ & echo end
me="$$"; tail --pid=$me -f /dev/null & echo end
sleep 20 & trap 'kill $!' EXIT; sleep 1; echo end"#;
    check(lines, &[IN_SH[0], IN_BASH[0]], is_same);
}

#[test]
fn a_search_may_find_nothing_at_the_end_of_what_is_tested() {
    let lines = r#"grep x f | while read -r n; do echo "$n"; done || test $? = 1; echo end
cat f | grep x | sort | while read -r n; do echo "$n"; done >g || true; echo end
g() { grep x f | cut -f1; }; g || true; echo end
echo a; { grep x f | cut -f1; } || test $? = 1"#;
    check(lines, &[IN_SH[0], IN_BASH[1]], is_same);
    check(lines, &[("set -o pipefail", IN_BASH[1].1)], is_same);
    check(&lines.replace("grep x", "grep x absent"), &IN_BASH[..1], has_failed);
    check("g() { grep x f | cut -f1; }; g; echo end", &IN_BASH[..1], has_failed);
}

#[test]
fn a_failure_is_seen_where_no_command_follows_it_and_after_options_are_restored() {
    let careless = r#"c='cat absent | sort'; eval "$c"
g() { eval "$@"; }; g 'cat absent | sort >g'; cat g
for n in 1; do cat absent | cut -f1; done | sort
if true; then cat absent | cut -f1; fi | sort
echo a | while read -r n; do cat absent | cut -f1; done
g() { local -; set +e; true; }; g; cat absent; echo end
old=$(set +o); set +e; false; eval "$old"; cat absent; echo end"#;
    check(careless, &[IN_SH[0], IN_BASH[1]], has_failed);
    check("g() { cat $1 | sort; }; export -f g; bash -c 'g $0' absent", &IN_BASH[..1], has_failed);
    let sound = r#"eval 'sort f | head -n 1'; eval 'if cat f | grep -q 1; then echo yes; fi; cat f | wc -l'
for n in 1 2; do cat f | head -n $n; done | sort; for n in 1; do cat f | tail -n 1; done | cat
if eval 'yes | true'; then echo yes; fi; g() { eval "$@"; }; g 'yes | true' && echo again
eval 'yes | true && echo a'; c='if yes | true; then echo b; fi'; eval "$c"; g() { eval "$1"; }; g "$c"; g 'yes | true && echo c'; echo end
for n in 1 2; do sort f | head -n 3 | cat | cut -f1; done | sort; eval 'cat f | head -n 2 | tail -n 1'
for n in 1; do cat f | awk '{ print; exit }' | cat; done | sort
for n in 1; do if true; yes | true; then echo yes; fi; done | cat
echo a | while read -r n; do yes | true; done || echo no; echo end
set +e; old=$(set +o); eval "$old"; cat absent; echo end"#;
    check(sound, &[IN_SH[0], IN_BASH[1]], is_same);
    let in_bash = r#"RANDOM=42; eval "echo $RANDOM"; eval 'builtin set -o pipefail'; [[ -o pipefail ]] && echo on"#;
    check(in_bash, &IN_BASH, is_same);
}

#[test]
fn an_eval_of_a_long_text_ends() {
    let lines = r#"x=$(seq 5000); eval "y=\$x"; echo ${#y}
g() { eval 'echo $#'; }; g $(seq 5000)
x=$(seq -s ' ' 5000); eval "echo $x | wc -w""#;
    check(lines, &[IN_SH[0], IN_BASH[1]], is_same);
    check(r#"x=$(seq -s ' ' 800); eval "cat $x | sort""#, &IN_BASH[1..], has_failed);
}

#[test]
fn a_job_that_outlasts_its_script_may_be_killed_only_by_a_script() {
    let killed = "perl -e 'sleep 1 while -e qq(/proc/@ARGV); kill KILL, $$' $$ & echo end";
    check(killed, &[IN_SH[0], IN_BASH[1]], has_failed);
    let dismissed = r#"START; kill -9 $p; while [ -e /proc/$p ]; do :; done; echo end
START; g() { kill -9 $p; while [ -e /proc/$p ]; do :; done; }; trap g EXIT; echo end"#;
    let start = "p=$(sh -c 'sleep 60 >/dev/null & echo $!')";
    check(&dismissed.replace("START", start), &[IN_SH[0], IN_BASH[1]], is_same);
}

#[test]
fn a_piped_loop_is_watched_beside_what_only_looks_like_a_test_or_an_early_end() {
    let careless = r#"for n in 1; do cat absent | sed 's/.fastq//'; done | sort
t=$(echo a) || exit 1; for n in 1; do cat absent | cut -f1; done | sort
d=.; cd "${d}" || exit 1; for n in 1; do cat absent | cut -f1; done | sort"#;
    check(careless, &[IN_SH[0], IN_BASH[1]], has_failed);
    let in_bash = "if (( 1 > 0 )); then :; fi; for n in 1; do cat absent | cut -f1; done | sort";
    check(in_bash, &IN_BASH, has_failed);
    let sound = r#"for n in 1; do cat f | sed "${n}q"; done | sort
for n in 1; do cat f | sed q; done | sort
x=$(echo a | while read -r n; do yes | true; done) || echo no; echo end
echo a | while read -r n; do :; done; x="$(cd .; yes | true)" && echo yes; echo end
echo a | while read -r n; do :; done; x=$(cd .; yes | true) 2>g && echo yes; echo end
g() { echo a | while read -r n; do yes | true; done; }; x=$(g) && echo yes; echo end
x=$(eval 'yes | true') && echo yes; y=$(eval 'yes | :') || echo no; echo end
(echo a | while read -r n; do yes | true; done) || echo no; echo end"#;
    check(sound, &[IN_SH[0], IN_BASH[1]], is_same);
}

#[test]
fn a_check_or_a_tested_list_may_fail() {
    let lines = r#"gzip -t f && echo packed; sort -C f && echo sorted; echo end
gzip -qt <f 2>/dev/null && echo packed; echo end
printf 'b\na\n' >g; sort -t';' -C g && echo sorted; echo end
cat absent && awk '{ n++; m++ }' f || echo other; echo end
cat absent && { echo a; echo b; } || echo other; echo end
if awk '{ n++; m++ }' f && cat absent && true; then echo yes; else echo no; fi
g() { cat absent && echo more; }; if g; then echo yes; else echo no; fi
if sh -c 'cat absent && echo more'; then echo yes; else echo no; fi"#;
    check(lines, &[IN_SH[0], IN_BASH[1]], is_same);
    let untested = r#"gzip -dc f && echo more; echo end
sort -t c absent && echo more; echo end
n=$(sort f | uniq -c | cat absent) && echo "$n"; echo end
cat absent && echo 'a || b'; echo end
g() { cat absent && echo more; }; g; echo end
g() { cat absent && echo more; }; echo "$(g)"
sh -c 'cat absent && echo more'; echo end"#;
    check(untested, &[IN_SH[0], IN_BASH[1]], has_failed);
}

#[test]
fn a_script_for_sh_never_gets_the_result_of_bash() {
    let same = r#"export LC_ALL=C.UTF-8; w=café; echo ${#w}; LC_ALL=C ls f; echo ${#w}; echo $w | wc -m
unset LC_ALL; export LC_CTYPE=C.UTF-8; case é in ?) echo one ;; *) echo two ;; esac
echo a | perl -ne 'print $_'; echo "$(echo b | perl -ne 'print $_')" "\$_" '${a/b/c}' '$((--x))'
set -e; case $- in *e*) echo strict ;; esac; x=; echo ${x:-1} ${x:+2} ${x#*/} $((1 - -1)); [ ! -z == ]
echo a >g.$$-1; cat g.*; echo $((`wc --lines <f` + 1))
let() { echo mine; }; let; echo a b | { IFS=' ' read -r a b; echo $b; }"#;
    check(same, &IN_SH[..1], is_same);
    let doubtful = r#"x=3; echo $((--x))
echo a 10>g; cat g
echo a; echo "<$_>"
echo "$-"
true | true; echo "<$PIPESTATUS>"
if [ a == a ]; then echo yes; else echo no; fi
if [[ a = a ]]; then echo yes; else echo no; fi
x=1; if ((x > 2)) || ((x)); then echo yes; else echo no; fi
x=a; x+=b || true; echo $x
x=abc; echo "<$(eval 'echo ${x:1}')>"
echo a; echo "<$(echo $((2 ** 3)))>"
echo abc | { read -n 1 x || true; echo "<$x>"; }
printf '%q\n' 'a b' || echo no
echo a; cat <<<b
x=99999999999999999999; echo "<$(echo $((x + 0)))>""#;
    check(doubtful, &IN_SH[..1], is_same_or_advised);
}

#[test]
fn a_script_that_goes_on_after_a_reported_lack_of_room_gives_no_answer() {
    let fixture = Fixture::new();
    fixture.write("input", "one line\n");
    // The device refuses every write, while the disk has room at every look.
    for careless in [
        "echo whole >/dev/full",
        "sort -o /dev/full; seq 100000 >&2",
        "perl -MPOSIX -e '$! = EDQUOT; warn $!'",
        "awk '{ print | \"cat >/dev/full\" }'",
    ] {
        let options = ["stream", "--mapper", &format!("{careless}; echo short"), "--lenient-shell"];
        let outcome = fixture.run(&options, &["input"], WHOLE);
        assert!(matches!(outcome, Err(Failure::Damaged(_))), "{careless}: {outcome:?}");
        assert!(fixture.run(&options[..3], &["input"], WHOLE).is_err(), "{careless}");
    }
}

#[test]
fn a_refused_allocation_fails_the_job_although_nothing_reports_it() {
    let fixture = Fixture::new();
    fixture.write("input", "one line\n");
    // The range ends beyond what any file may have, so that no disk is filled on the way.
    let mapper = r#"awk '{ system("fallocate -o 7E -l 7E table 2>&-"); print "short" }'"#;
    let outcome = fixture.run(&["stream", "--mapper", mapper], &["input"], WHOLE);
    assert!(
        matches!(&outcome, Err(Failure::Retryable(why)) if why.contains("filled the disk")),
        "{outcome:?}"
    );
}
