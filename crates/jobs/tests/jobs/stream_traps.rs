//! `stream`: a failure in a script's trap, or in a job that the trap leaves behind, fails the job.

use crate::stream_shells::{IN_BASH, IN_SH, check, has_failed, is_same, is_same_or_advised};
use sluice_mapreduce::Failure;

const WAYS: [(&str, &str); 2] = [IN_SH[0], IN_BASH[1]];

#[test]
fn a_failure_in_a_trap_is_seen() {
    let careless = r#"trap 'cat absent && echo more; echo end' EXIT; echo a
trap 'cat absent && echo more' EXIT; echo a
trap 'cat absent; echo end' EXIT; echo a
trap 'cat absent; echo end' EXIT
trap 'cat absent | sort' EXIT; echo a
trap 'cat absent | sort' EXIT
trap 'cat f | grep x absent >g && cat g; exit' EXIT; echo a
trap 'for n in 1 2; do cat absent && echo $n; done; echo b' EXIT; echo a
g() { cat absent && echo more; echo end; }; h() { g; }; trap h EXIT; echo a
g() { cat absent && echo more; }; trap g EXIT
(trap 'cat absent && echo more; echo b' EXIT; echo a); echo end
trap 'cat absent && echo more' USR1; kill -USR1 $$; echo end
g() { trap 'rm -f g' EXIT; }; g; cat absent; echo end
trap 'rm -f g' EXIT; trap 'rm -f g' EXIT; cat absent && echo more; echo end
trap 'cat absent | sort' USR1; kill -USR1 $$; echo end"#;
    check(careless, &WAYS, has_failed);
}

#[test]
fn a_trap_that_cannot_be_watched_is_refused() {
    let blind = "trap 'cat absent && echo more' EXIT\n\
        trap 'cat absent | sort & wait; echo end' EXIT; echo a";
    check(
        blind,
        &WAYS,
        |outcome, _| matches!(outcome, Err(Failure::Retryable(why)) if why.contains("--lenient-shell")),
    );
}

#[test]
fn a_sound_trap_is_left_alone() {
    let sound = r#"trap 'echo $?; cd . && wc -l f' EXIT; echo a
trap 'cat absent || echo bye; wc -l f' EXIT; echo a
trap 'rm absent; echo bye' EXIT; echo a
t=; g() { wc -l f; [ -n "$t" ] && rm -rf "$t"; }; trap g EXIT; echo a
g() { s=$?; grep -q x f && echo x; wc -l f; exit $s; }; trap g EXIT INT TERM; echo a
g() { set +e; cat absent; echo bye; }; trap g EXIT; echo a
sleep 60 >/dev/null & p=$!; trap 'kill $p; wait $p; wc -l f' EXIT; echo a
mkfifo p; perl -e '$SIG{TERM} = sub { exit 1 }; open P, ">p"; close P; sleep 60' >/dev/null & cat p; trap 'kill $!; wait; wc -l f' EXIT; echo a
true & p=$!; wait; trap 'kill $p 2>/dev/null; rm f' EXIT; echo a
trap '' INT; trap '' EXIT; trap 'echo caught $?' USR1; kill -USR1 $$; echo end
trap 'wc -l f' USR1; kill -USR1 $$; [ -e absent ] && echo no; cd . && wc -l f; echo end
g() { trap 'cd . && wc -l f' EXIT; }; g; echo a
sleep 60 >/dev/null & trap 'jobs -p | xargs -r kill' EXIT; echo a
trap 'if [ -n "$KEEP" ]; then exit; fi; cd . && rm f' EXIT; echo a
true & p=$!; wait; trap 'kill $p 2>/dev/null; sleep 0.1; /bin/rm -f f' EXIT; echo a
trap 'trap - EXIT; echo a; exit' EXIT; echo b
trap 'sort f | head -n 1' EXIT; echo a
set -eu; mkdir d; trap 'cd . && rm -r d' EXIT; echo a
trap 'case $? in 0) echo ok ;; *) cat f ;; esac; for n in 1 2; do [ $n = 1 ] && continue; wc -l f; done' EXIT; echo a"#;
    check(sound, &WAYS, is_same);
    check("t=; trap '[[ -n $t && -d $t ]] && rm -r $t; wc -l f' EXIT; echo a", &WAYS[1..], is_same);
    check(
        "trap 'if cat absent; then :; fi; cd . && wc -l f' EXIT; echo a",
        &WAYS,
        is_same_or_advised,
    );
}

#[test]
fn a_job_that_is_never_waited_for_is_judged_unless_the_script_has_dismissed_it() {
    let lines = r#"trap 'kill -0 $$' EXIT; LATE 'exit 3' $$ & echo end
sleep 60 >/dev/null & p=$!; trap 'kill $p' EXIT; LATE 'exit 3' $$ & echo end
LATE 'eval "k\x69ll TERM, $$"' $$ & echo end
trap 'echo >p; while [ -e /proc/$! ]; do :; done; exit 0' EXIT; mkfifo p; grep x p & echo end"#;
    let late = "perl -e 'select $a, $a, $a, 0.05 while -e qq(/proc/@ARGV);' -e";
    check(&lines.replace("LATE", late), &WAYS, has_failed);
}

/// This is expected to fail: see the known issues.
#[test]
#[should_panic = "Ok(\"end\\n\")"]
fn a_job_is_judged_that_fails_just_as_a_trap_calls_exit() {
    let line = "trap 'exit $(echo >p; while [ -e /proc/$! ]; do :; done; echo 0)' EXIT; \
        mkfifo p; grep x p & echo end";
    check(line, &IN_BASH[..1], has_failed);
}
