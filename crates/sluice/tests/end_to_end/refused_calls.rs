//! A `stream` script may ignore a call that was refused. Its short answer is never the job's.

use crate::sandbox::{Sandbox, has_tool};

const SLUICE: &str = env!("CARGO_BIN_EXE_sluice");
const OWN_MOUNTS: &str = "unshare --user --map-root-user --mount";

/// `start` runs a job, with any words before it. Each try of its mapper waits until the scene has a
/// command to `tell` it. `finish` lets all further tries print "whole", and shows what came of the job.
const STAGE: &str = r#"
export HOME=$PWD TMPDIR=$PWD
start() {
    "$@" ./program run stream --cluster= --lenient-shell --mapper 'mkfifo go; . ./go' -o out line >said 2>&1 &
    job=$!
}
await() { until eval "$1"; do kill -0 $job 2>/dev/null || return; sleep 0.02; done; }
ready() { await 'go=$(find "$TMPDIR" -name go -type p 2>/dev/null | grep .)'; }
tell() { ready && { rm "$go"; echo "$1"; } >"$go"; }
children() { cat /proc/$1/task/*/children; }
bubblewrap() { for it in $(children $job); do grep -qx bwrap /proc/$it/comm && echo $it; done; }
finish() { while tell 'echo whole'; do :; done; wait $job && cat out/part-* || cat said; }
"#;

/// It starts so many helpers at once, and says whether it got them all.
const CARELESS: &str = r#"exec perl -e 'pipe R, W;
    for (1..$ARGV[0]) { $pid = fork // ($short = 1, next); $pid or close(W), <R>, exit }
    select undef, undef, undef, $ARGV[1]; close W; 1 while wait > 0;
    print $short ? qq(short\n) : qq(whole\n); open F, q(>), q(over)'"#;

fn play(shell: &str, scene: &str) -> String {
    let sandbox = Sandbox::new();
    sandbox.write("line", "word\n");
    sandbox.write("careless", CARELESS);
    sandbox.write("scene", format!("{STAGE}{scene}"));
    sandbox.shell(&format!("cp {SLUICE} program && chmod -R a+rwX . && {shell} bash scene"))
}

/// The words that run a program as a user who has no other processes, and may have so many. Only root
/// can do that.
fn as_new_user(processes: u32) -> Option<String> {
    let id = 3_000_000 + rand::random::<u32>() % 1_000_000;
    let words =
        format!("prlimit --nproc={processes} setpriv --reuid {id} --regid {id} --clear-groups");
    has_tool("setpriv --version").then_some(words).filter(|_| rustix::process::getuid().is_root())
}

#[test]
fn a_try_that_meets_its_own_limit_between_two_counts_is_made_again() {
    let Some(user) = as_new_user(8000) else { return };
    // The job is paused too, so that it sees nothing.
    let scene = format!(
        r#"start {user}; ready; init=$(children $(bubblewrap)); kill -STOP $init $job
        tell "$(<careless) 3500 0"; await 'test -e ${{go%go}}over'; kill -CONT $init
        await '! test -e /proc/${{init% }}'; kill -CONT $job; finish"#
    );
    assert_eq!(play("", &scene), "whole\n");
}

#[test]
fn a_try_is_made_again_if_others_took_all_of_its_users_processes_however_briefly() {
    let Some(user) = as_new_user(3000) else { return };
    let scene = format!(
        r#"start {user}; ready; kill -STOP $job
        exec 5> >(exec {user} perl -e 'while (defined($pid = fork)) {{ $pid or <STDIN>, exit }}
            open F, q(>), q(full); <STDIN>; 1 while wait > 0; unlink q(full)')
        await 'test -e full'; tell "$(<careless) 3 0"; await 'test -e ${{go%go}}over'
        exec 5>&-; await '! test -e full'; kill -CONT $job; finish"#
    );
    assert_eq!(play("", &scene), "whole\n");
}

#[test]
fn commands_that_burst_together_give_no_short_answer() {
    // Five pass their shares. Ten keep within theirs, which together are more than the user may have.
    for (commands, helpers) in [(5, 30), (10, 4)] {
        let Some(user) = as_new_user(if commands == 5 { 150 } else { 130 }) else { return };
        let scene = format!(
            r#"for n in $(seq {commands}); do echo word >line-$n; done
            for round in 1 2 3; do
                {user} ./program run stream --cluster= --threads {commands} -o out-$round line-* \
                    --mapper "sleep 0.\$(printf %09d \$((249999999 - 10#\$(date +%N) % 250000000)))
                    $(<careless) {helpers} 0" 2>&1 && cat out-$round/part-*
            done; true"#
        );
        let outcome = play("", &scene);
        assert!(!outcome.lines().any(|it| it == "short"), "{outcome}");
        assert!(outcome.contains("whole") || outcome.contains("the mapper of"), "{outcome}");
    }
}

#[test]
fn a_try_is_made_again_if_its_cgroup_has_refused_a_process_or_lost_one_for_lack_of_memory() {
    if !has_tool(&format!("{OWN_MOUNTS} true")) {
        return;
    }
    for (controller, counter) in [("pids", "max"), ("memory", "oom_kill")] {
        // These files stand for the kernel's, in either version of cgroups.
        let scene = format!(
            r#"mount -t tmpfs tmpfs /sys/fs/cgroup && mkdir /sys/fs/cgroup/{controller} || exit
            count() {{ echo {counter} $1 | tee /sys/fs/cgroup/{{.,{controller}}}/{controller}.events >/dev/null; }}
            count 7; start; ready; count 8; tell 'echo short'; finish"#
        );
        assert_eq!(play(OWN_MOUNTS, &scene), "whole\n", "{controller}");
    }
}

#[test]
fn a_command_that_fails_while_others_take_all_processes_loses_no_try() {
    if !has_tool(&format!("{OWN_MOUNTS} true")) {
        return;
    }
    let scene = r#"mount -t tmpfs tmpfs /sys/fs/cgroup && mkdir /sys/fs/cgroup/pids || exit
        count() { echo max $1 | tee /sys/fs/cgroup/{.,pids}/pids.events >/dev/null; }
        trap './program cluster down --dir cluster >/dev/null 2>&1' EXIT
        ./program cluster up --dir cluster --schedulers 1 --workers 2 --threads 1 --allow-stream >/dev/null
        count 0
        # A pipe would block the scene if a backup try were stopped.
        ./program run stream --cluster cluster -o out line >said 2>&1 \
            --mapper ': >ready; until test -e go; do sleep 0.02; done; . ./go' & job=$!
        ready() { await 'at=$(find . -name ready 2>/dev/null | grep -m1 .)'; }
        tell() { ready && echo "$1" >"$at" && mv "$at" "${at%ready}go"; kill -0 $job 2>/dev/null; }
        for n in 1 2 3 4; do ready; count $n; tell 'exit 1'; done; finish"#;
    assert_eq!(play(OWN_MOUNTS, scene), "whole\n");
}

#[test]
fn a_try_that_fills_its_disk_and_empties_it_while_nobody_looks_is_made_again() {
    if !has_tool(&format!("{OWN_MOUNTS} true")) {
        return;
    }
    let scene = r#"mkdir disk && mount -t tmpfs -o size=64m tmpfs disk || exit
        cd disk; ln -s ../program ../line .; TMPDIR=$PWD; start; ready; kill -STOP $job
        tell 'head -c 99000000 /dev/zero >file; sleep 0.1; echo short; rm file; : >over'
        await 'test -e ${go%go}over'; kill -CONT $job; finish"#;
    assert_eq!(play(OWN_MOUNTS, scene), "whole\n");
}

#[test]
fn a_try_is_made_again_if_others_could_fill_its_disk_and_empty_it_during_a_pause() {
    if !has_tool(&format!("{OWN_MOUNTS} true")) {
        return;
    }
    let scene = r#"mkdir disk && mount -t tmpfs -o size=64m tmpfs disk || exit
        cd disk; ln -s ../program ../line .; TMPDIR=$PWD; start; ready; kill -STOP $job
        await '! grep -h ^State /proc/$job/task/*/status | grep -qv stopped'; sleep 1.1
        cat /dev/zero >other 2>/dev/null; tell 'echo whole >file; cat file; : >over'
        await 'test -e ${go%go}over'; rm other; kill -CONT $job; finish"#;
    assert_eq!(play(OWN_MOUNTS, scene), "whole\n");
}

#[test]
fn pauses_use_up_no_tries_without_a_cluster() {
    if !has_tool(&format!("{OWN_MOUNTS} true")) {
        return;
    }
    let scene = r#"mkdir disk && mount -t tmpfs -o size=64m tmpfs disk || exit
        cd disk; ln -s ../program ../line .; TMPDIR=$PWD; start
        for _ in 1 2 3 4 5; do
            ready || break; kill -STOP $job
            await '! grep -h ^State /proc/$job/task/*/status | grep -qv stopped'; sleep 1.1
            tell 'echo whole'; kill -CONT $job
        done; finish"#;
    assert_eq!(play(OWN_MOUNTS, scene), "whole\n");
}

#[test]
fn a_signal_interrupts_no_allocation_even_while_sluice_is_paused() {
    // The file is read-only, so that in a pipeline the call fails at once, and for that reason.
    let scene = r#"cat >ask <<'END'
python3 -c 'import ctypes, errno, os, signal
call, size, file = ctypes.CDLL(None).posix_fallocate, ctypes.c_long, os.open("/bin/sh", os.O_RDONLY)
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.01, 0.01)
print("whole" if call(file, size(0), size(5 << 30)) == errno.EBADF else "short")
signal.setitimer(signal.ITIMER_REAL, 0)'; : >over
END
        start; ready; kill -STOP $job
        await '! grep -h ^State /proc/$job/task/*/status | grep -qv stopped'
        tell "$(<ask)"; await 'test -e ${go%go}over'; kill -CONT $job; finish"#;
    assert_eq!(play("", scene), "whole\n");
}

#[test]
fn a_command_may_allocate_what_its_disk_has_and_is_stopped_if_it_asks_for_more() {
    if !has_tool(&format!("{OWN_MOUNTS} true")) {
        return;
    }
    let scene = r#"mkdir disk && mount -t tmpfs -o size=64m tmpfs disk || exit
        cd disk; ln -s ../program ../line .; TMPDIR=$PWD
        run() {
            ./program run stream --cluster= --mapper "$1; wc -c <file" --overwrite \
                -o out line >said 2>&1 && cat out/part-* || grep -o 'would have filled the disk' said
        }
        run 'for size in 30M 40M 40M; do fallocate -l $size file; done; fallocate -p -l 1T file'
        run 'fallocate -l 100M file'
        run 'fallocate -l 4G file'
        run 'fallocate -l 40M other; fallocate -l 40M file; rm other'"#;
    let stopped = "would have filled the disk\n".repeat(3);
    assert_eq!(play(OWN_MOUNTS, scene), format!("{}\n{stopped}", 40 << 20));
}

#[test]
fn standard_error_is_reported_although_the_job_commits() {
    let sandbox = Sandbox::with_cluster("--schedulers 1 --workers 2 --threads 1 --allow-stream");
    sandbox.write("line", "word\n");
    sandbox.write("mapper", "cat; echo an odd line >&2");
    sandbox.write("reducer", "cat; echo an odd key >&2");
    for (place, out) in [("", "there"), ("--cluster=", "here")] {
        let commands = "--file mapper --file reducer --mapper mapper --reducer reducer";
        let status = sandbox.ok(&format!("run stream {commands} -o {out} line {place}"));
        let warnings = status["report"]["warnings"].to_string();
        assert!(
            warnings.contains("line, bytes 0..5, wrote to standard error: an odd line"),
            "{warnings}"
        );
        assert!(warnings.contains("the reducer wrote to standard error: an odd key"), "{warnings}");
        assert_eq!(sandbox.parts(out), b"word\n");
    }
}

#[test]
fn a_command_gets_no_file_that_was_left_open_for_sluice() {
    let scene = "echo secret >key; exec 77<key; start; tell 'cat <&77; echo whole'; finish";
    assert_eq!(play("", scene), "whole\n");
}

#[test]
fn a_command_gets_no_open_file_on_a_kernel_without_close_range() {
    // A seccomp filter answers that call with ENOSYS.
    let scene = r#"echo secret >key; exec 77<key; start python3 -c "import ctypes, os, struct, sys
rules = [(0x20, 0, 0, 0), (0x15, 0, 1, 436), (6, 0, 0, 0x50026), (6, 0, 0, 0x7fff0000)]
rules = ctypes.create_string_buffer(b''.join(struct.pack('HBBI', *it) for it in rules))
prctl = ctypes.CDLL(None).prctl
assert prctl(38, 1, 0, 0, 0) == prctl(22, 2, struct.pack('HP', 4, ctypes.addressof(rules))) == 0
os.execvp(sys.argv[1], sys.argv[1:])"
        tell 'cat <&77; echo whole'; finish"#;
    assert_eq!(play("", scene), "whole\n");
}

#[test]
fn a_command_heeds_the_signals_that_sluice_was_started_without() {
    let scene = r#"start perl -MPOSIX -e '$SIG{$_} = q(IGNORE) for qw(HUP INT QUIT CHLD);
            sigprocmask SIG_BLOCK, POSIX::SigSet->new(SIGUSR1); exec @ARGV'
        tell 'for it in HUP INT QUIT USR1; do perl -e "kill $it => \$\$; print q($it)"; done; echo whole'
        finish"#;
    assert_eq!(play("", scene), "whole\n");
}

#[test]
fn a_program_may_hold_more_than_the_usual_budget_unless_its_machine_is_short_of_memory() {
    if !has_tool(&format!("{OWN_MOUNTS} true")) {
        return;
    }
    // A sandbox can only be made while one mount of /proc has nothing on top of it.
    let scene = r#"mkdir proc && mount --rbind /proc proc && mount --make-rprivate proc || exit
        memory() { printf 'MemTotal: %9d kB\nMemAvailable: %9d kB\n' $1 $2 1<>meminfo; }
        memory 16000000 9000000; mount --bind meminfo /proc/meminfo || exit
        trap './program cluster down --dir cluster >/dev/null 2>&1' EXIT
        ./program cluster up --dir cluster --schedulers 1 --workers 2 --threads 2 --allow-stream >/dev/null
        hold() {
            ./program run stream --cluster cluster -o out-$1 line 2>&1 \
                --mapper "python3 -c 'import time; held = b\"x\" * ($1 << 20); time.sleep($2)'"
        }
        hold 1100 1 >said && echo held || cat said
        memory 16000000 100000; hold 401 1 >said && echo spared || cat said
        memory 2000000 10000; hold 400 60
        memory 16000000 9000000; mount -t tmpfs tmpfs /sys/fs/cgroup && mkdir /sys/fs/cgroup/memory || exit
        echo $((2 << 30)) | tee /sys/fs/cgroup/{.,memory}/memory.max >/dev/null
        hold 1101 60; true"#;
    let outcome = play(OWN_MOUNTS, scene);
    assert!(outcome.starts_with("held\nspared\n"), "{outcome}");
    assert!(outcome.contains("of memory that it may (see"), "{outcome}");
    assert!(outcome.contains("while its machine is short of memory"), "{outcome}");
}
