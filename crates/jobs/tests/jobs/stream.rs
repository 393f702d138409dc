//! `stream`: the user's programs against the same ones in a pipeline, and what they may not do.

use crate::fixture::{Fixture, WHOLE};
use sluice_mapreduce::{Failure, HostBudget, Program};
use std::net::TcpListener;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::process::{Command, Stdio};

fn with_one_line() -> Fixture {
    let fixture = Fixture::new();
    fixture.write("input", "one line\n");
    fixture
}

fn printed(fixture: &Fixture, mapper: &str) -> String {
    String::from_utf8(fixture.run(&["stream", "--mapper", mapper], &["input"], WHOLE).unwrap())
        .unwrap()
}

fn failure_message(fixture: &Fixture, options: &[&str]) -> String {
    match fixture.run(&[&["stream"], options].concat(), &["input"], WHOLE) {
        Err(Failure::Retryable(why)) => why,
        outcome => panic!("{options:?} gave {outcome:?}"),
    }
}

#[test]
fn shipped_scripts_equal_the_same_scripts_in_a_pipeline() {
    let fixture = Fixture::new();
    fixture.shell("seq 1 100000 | awk '{ print $1 % 7, $1 % 30011, \"x\" }' > input");
    let words = fixture.write(
        "words.py",
        "#!/usr/bin/env python3\nimport sys\nfor w in sys.stdin.read().split(): print(w + '\\t1')",
    );
    let sum = fixture.write(
        "sum.awk",
        r#"NR > 1 && $1 != key { print key "\t" n; n = 0 }
        { key = $1; n += $2 } END { if (NR) print key "\t" n }"#,
    );
    let expected = fixture.shell("python3 words.py < input | sort | awk -f sum.awk");
    let plain = [
        "stream",
        "--file",
        &words,
        "--file",
        &sum,
        "--mapper",
        "words.py",
        "--reducer",
        "awk -f sum.awk",
    ];
    let combined = [&plain[..], &["--combiner", "awk -f ./sum.awk"]].concat();
    fixture.expect(&plain, &["input"], &[77_777, WHOLE], &expected);
    fixture.expect(&combined, &["input"], &[77_777, WHOLE], &expected);
}

#[test]
fn a_combiner_sees_one_mappers_lines_in_order() {
    let fixture = Fixture::new();
    fixture.write("input", "b\na\nb\n");
    fixture.expect(&["stream", "--mapper=cat", "--combiner=uniq"], &["input"], &[WHOLE], b"a\nb\n");
}

#[test]
fn lines_come_through_unchanged_whatever_their_length_and_bytes() {
    let fixture = Fixture::new();
    fixture.write("short", b"b\t2\n\nb\t1\t\nc\r\n\xff\nb");
    fixture.write("long", [&b"y\n"[..], &[b'x'; 3_000_000], b"\nw\n"].concat());
    let cats = ["stream", "--mapper=cat", "--reducer=cat"];
    fixture.expect(&cats, &["short"], &[1, 2, 5], &fixture.shell("sort short"));
    fixture.expect(&cats, &["long"], &[500_000], &fixture.shell("sort long"));
}

#[test]
fn a_command_that_fails_anywhere_in_a_script_fails_the_job() {
    let fixture = with_one_line();
    // What the input says makes no difference.
    fixture.write("input", "cp: No space left on device\n");
    // The device refuses every write, while the disk has room at every look.
    for (careless, said) in [
        ("nosuchtool >file", "nosuchtool"),
        ("cat | nosuchtool | sort", "nosuchtool"),
        ("words=$(nosuchtool; echo some)", "nosuchtool"),
        ("echo whole >/dev/full", "No space left"),
        ("sort -o /dev/full", "No space left"),
        ("grep -cv 'No space left on device' >/dev/full", "No space left"),
        ("cat 2>/dev/null >/dev/full", "nothing to standard error"),
    ] {
        let careless = format!("{careless}; echo short");
        let script = fixture.write("script", format!("#!/bin/bash\n{careless}"));
        for mapper in [&careless, "script", "bash script"] {
            let why = failure_message(&fixture, &["--file", &script, "--mapper", mapper]);
            assert!(why.contains(said), "{mapper}: {why}");
        }
    }
}

#[test]
fn a_shipped_script_for_sh_stops_at_its_first_error_too() {
    let fixture = with_one_line();
    for program in ["/bin/sh", " /usr/bin/env sh"] {
        let script = fixture.write("script", format!("#!{program}\nnosuchtool\necho short"));
        for mapper in ["script", "sh script"] {
            let why = failure_message(&fixture, &["--file", &script, "--mapper", mapper]);
            assert!(why.contains("nosuchtool"), "{mapper}: {why}");
        }
    }
}

#[test]
fn a_shipped_script_for_sh_fails_with_its_pipeline_and_otherwise_prints_what_it_would_anywhere() {
    let fixture = with_one_line();
    let script = fixture.write("script", "#!/bin/sh\n# A comment\nnosuchtool | cut -f1\n");
    let why = failure_message(&fixture, &["--file", &script, "--mapper", "script"]);
    assert!(why.contains("line 3: nosuchtool"), "{why}");

    fixture.write("script", "#!/bin/sh\n\necho -n 'a\\t'; echo {1,2}; bash -c \"echo 'b\\t'\"\n");
    let options = ["stream", "--file", &script, "--mapper", "script"];
    fixture.expect(&options, &["input"], &[WHOLE], &fixture.shell("sh script"));
}

#[test]
fn a_script_that_fails_without_a_word_is_told_what_to_write() {
    let fixture = with_one_line();
    for (mapper, advice) in
        [("grep absent | sort", "test $? = 1; } | sort"), ("grep absent", "test $? = 1")]
    {
        let why = failure_message(&fixture, &["--mapper", mapper]);
        assert!(why.contains(advice), "{mapper}: {why}");
    }
}

#[test]
fn a_lenient_shell_goes_on_after_an_error() {
    let fixture = with_one_line();
    let script = fixture.write("script", "#!/bin/sh\nfalse\necho script");
    let mapper = "false; script; false | echo pipe";
    let options = ["stream", "--lenient-shell", "--file", &script, "--mapper", mapper];
    assert_eq!(fixture.run(&options, &["input"], WHOLE).unwrap(), b"pipe\nscript\n");
}

#[test]
fn what_a_program_says_of_a_lack_of_room_does_not_fail_it() {
    let fixture = with_one_line();
    fixture.write("input", "cp: No space left on device\n");
    for sound in [
        "cat >&2",
        "sed 's/^/skipped: /' >&2",
        "echo 'cache: No space left on device' >&2",
        "echo cached >/dev/full || echo 'doing without the cache' >&2",
    ] {
        assert_eq!(printed(&fixture, &format!("{sound}; echo whole")), "whole\n");
    }
}

#[test]
fn a_program_need_not_read_all_of_its_input() {
    let fixture = Fixture::new();
    fixture.shell("seq 1000000 > input");
    assert_eq!(printed(&fixture, "head -n 1"), "1\n");
}

#[test]
fn a_failure_anywhere_fails_the_job_with_its_standard_error() {
    let fixture = with_one_line();
    let why =
        failure_message(&fixture, &["--mapper", "seq 100000 >&2; echo no such column >&2; exit 3"]);
    assert!(
        why.contains("input")
            && why.contains("status 3")
            && why.ends_with("100000\nno such column"),
        "{why}"
    );
    assert!(why.len() < 3000);
    assert!(
        failure_message(&fixture, &["--mapper=cat", "--combiner=false | cat"])
            .contains("the combiner failed")
    );
    assert!(
        failure_message(&fixture, &["--mapper=cat", "--reducer=kill -9 $$"]).contains("status 137")
    );
}

#[test]
fn a_hung_program_is_killed_with_all_that_it_started() {
    let fixture = with_one_line();
    let name = format!("sleeper-{}", rand::random::<u64>());
    let hang = format!("setsid bash -c 'echo detached >&2; exec -a {name} sleep 600' & wait");
    let why = failure_message(&fixture, &["--hang-timeout=1", "--mapper", &hang]);
    assert!(why.contains("neither read nor printed for 1 s") && why.ends_with("detached"), "{why}");
    for process in std::fs::read_dir("/proc").unwrap().flatten() {
        let command = std::fs::read(process.path().join("cmdline")).unwrap_or_default();
        assert!(!command.starts_with(name.as_bytes()), "{process:?} outlived its job");
    }
}

#[test]
fn what_a_background_process_prints_after_the_shell_has_ended_is_kept() {
    assert_eq!(printed(&with_one_line(), "cat > >(sleep 0.3; cat)"), "one line\n");
}

#[test]
fn a_line_without_end_fails_the_job() {
    let outcome = with_one_line().run(&["stream", "--mapper=cat /dev/zero"], &["input"], WHOLE);
    assert!(matches!(outcome, Err(Failure::Fatal(why)) if why.contains("16 MiB")));
}

fn verdict(command: &str) -> String {
    format!("if ({command}) &> /dev/null; then echo allowed; else echo denied; fi")
}

/// The attack must also succeed outside the sandbox, or a mistyped one would pass for blocked.
#[track_caller]
fn assert_blocked(fixture: &Fixture, attack: &str) {
    assert_eq!(printed(fixture, &verdict(attack)), "denied\n", "{attack}");
    assert_eq!(fixture.shell(&verdict(attack)), b"allowed\n", "outside the sandbox, {attack}");
}

#[test]
fn a_program_cannot_read_the_nodes_files_or_environment() {
    let mut fixture = with_one_line();
    let credential = fixture.write("worker.pem", "secret");
    fixture.host.private.extend(["/usr/include/stdio.h".into(), "/usr/include/linux".into()]);
    fixture.host.private.push("/bin/gzip".into());
    for attack in [
        &format!("cat {credential}"),
        &format!("ln {credential} mine"),
        &format!("ln -s {credential} alias && cat alias"),
        &format!("truncate -s 6 {credential}"),
        &format!("ls {}", fixture.host.folder.display()),
        &format!("grep CARGO_MANIFEST_DIR /proc/{}/environ", std::process::id()),
        "cat /usr/include/stdio.h",
        "cat /usr/include/linux/errno.h",
        "cat /bin/gzip || cat /usr/bin/gzip",
        "printenv CARGO_MANIFEST_DIR",
    ] {
        assert_blocked(&fixture, attack);
    }
}

#[test]
fn a_program_cannot_limit_or_signal_another_process_of_its_user() {
    let fixture = with_one_line();
    let mut victim = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
    assert_blocked(&fixture, &format!("prlimit --pid {} --nofile=9:9", victim.id()));
    assert_blocked(&fixture, &format!("kill {}", victim.id()));
    victim.wait().unwrap();
}

#[test]
fn a_program_cannot_reach_a_socket_outside() {
    let fixture = with_one_line();
    let path = fixture.path("daemon.sock");
    let name = format!("sluice-test-{}", rand::random::<u64>());
    let _by_path = UnixDatagram::bind(&path).unwrap();
    let _by_name =
        UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(&name).unwrap()).unwrap();
    let tcp = TcpListener::bind("127.0.0.1:0").unwrap();
    let send = "socketpair(AF_UNIX, SOCK_DGRAM)[0].sendto";
    for call in [
        format!("{send}(b'x', '{}')", path.display()),
        format!("{send}(b'x', chr(0) + '{name}')"),
        format!("create_connection(('127.0.0.1', {}))", tcp.local_addr().unwrap().port()),
    ] {
        assert_blocked(&fixture, &format!("python3 -c \"from socket import *; {call}\""));
    }
}

#[test]
fn a_program_cannot_change_the_times_or_mode_of_a_file_outside() {
    let fixture = with_one_line();
    let data = fixture.write("adopted", "reads");
    assert_blocked(&fixture, &format!("python3 -c \"import os; os.utime('{data}', (1, 1))\""));
    assert_blocked(&fixture, &format!("chmod 400 {data}"));
}

/// These would succeed outside the sandbox only for root, so they are not tried there.
#[test]
fn a_program_has_no_privileges_even_under_root() {
    let fixture = with_one_line();
    for attack in [
        "test -w /proc/sys/kernel/core_pattern",
        "test -w /proc/1/exe",
        "test -w /usr/bin",
        "test -w /",
        "grep 'CapEff:.*[1-9a-f]' /proc/self/status",
        "unshare --user true",
    ] {
        assert_eq!(printed(&fixture, &verdict(attack)), "denied\n", "{attack}");
    }
}

#[test]
fn ordinary_programs_work_in_the_sandbox() {
    let fixture = with_one_line();
    for command in [
        "cat /usr/include/stdlib.h > $(mktemp) && echo > /tmp/notes",
        "cat <(echo) > /dev/stderr",
        "perl -Mstrict -e 1",
        "python3 -c 'import multiprocessing; multiprocessing.Pool(2).map(abs, [1])'",
    ] {
        assert_eq!(printed(&fixture, &verdict(command)), "allowed\n", "{command}");
    }
}

#[test]
fn it_is_refused_unless_the_operator_allows_it() {
    let mut fixture = Fixture::new();
    fixture.host.allow_programs = false;
    let refusal = fixture.open(&["stream", "--mapper=cat"]).err();
    assert!(matches!(refusal, Some(Failure::Fatal(why)) if why.contains("--allow-stream")));
}

#[test]
fn shipped_files_are_small_and_stay_in_their_folder() {
    let fixture = Fixture::new();
    let large = fixture.write("large", vec![0; (8 << 20) + 1]);
    let refusal = fixture.open(&["stream", "--mapper=cat", "--file", &large]).err();
    assert!(matches!(refusal, Some(Failure::Fatal(why)) if why.contains("8 MiB")));

    let open = |name: &str| {
        let options =
            format!(r#"{{"mapper": "cat", "hang_timeout": 1, "shipped": {{"{name}": ""}}}}"#);
        sluice_jobs::registry().open(&Program::new("stream", options), &fixture.host).is_ok()
    };
    assert!(open("fine") && !open("../escape") && !open("..") && !open(&large));
}

#[test]
fn a_command_has_no_keyring_and_no_memory_that_is_a_file() {
    let keyctl = if cfg!(target_arch = "aarch64") { 219 } else { 250 };
    let ask = format!("perl -e 'syscall({keyctl}, 0, -3, 1); print $! + 0, qq(\\n)'");
    assert_eq!(printed(&with_one_line(), &ask), "38\n", "that is ENOSYS");
    let write = "touch /dev/x 2>/dev/null && echo written; stat -c %d /tmp /dev/shm | uniq | wc -l";
    assert_eq!(printed(&with_one_line(), write), "1\n", "both are on one disk");
}

#[test]
fn a_file_in_shared_memory_is_not_the_one_of_that_name_in_the_folder() {
    let mapper = "cat >lines; tr o O <lines >/dev/shm/lines; cat /dev/shm/lines lines";
    assert_eq!(printed(&with_one_line(), mapper), "One line\none line\n");
}

/// Runs a mapper under `python3 -u`, which does not look at how much a write has taken.
fn python(fixture: &Fixture, program: &str) -> Result<String, String> {
    let file =
        fixture.write("program.py", format!("import ctypes, mmap, os, sys, time\n{program}"));
    let options = ["stream", "--file", &file, "--mapper", "python3 -u program.py"];
    let printed = fixture.run(&options, &["input"], WHOLE).map_err(|why| why.to_string())?;
    Ok(String::from_utf8(printed).unwrap())
}

/// As on a worker that leaves each command the least there is: 8 processes and 256 MiB.
fn with_least_shares() -> Fixture {
    let mut fixture = with_one_line();
    fixture.host.budget = Some(HostBudget { memory_bytes: 64 << 20, tasks: 1 << 30 });
    fixture
}

#[test]
fn a_command_that_passes_its_share_of_processes_is_stopped_or_is_refused_none() {
    let fixture = with_least_shares();
    // Python fails if a process is refused.
    let helpers = |at_once: u32, times: u32, seconds: u32| {
        let start =
            format!("for _ in range({at_once}): os.fork() or (time.sleep({seconds}), os._exit(0))");
        let wait = format!("for _ in range({at_once}): os.wait()");
        python(&fixture, &format!("for _ in range({times}):\n {start}\n {wait}\nprint('done')"))
    };
    let too_many = "the 8 processes and threads that it may";
    assert_eq!(helpers(3, 300, 0).unwrap(), "done\n");
    assert_eq!(helpers(5, 1, 1).unwrap(), "done\n");
    assert!(helpers(6, 1, 60).unwrap_err().contains(too_many));
    for _ in 0..10 {
        match helpers(7, 1, 0) {
            Ok(printed) => assert_eq!(printed, "done\n"),
            Err(why) => assert!(why.contains(too_many), "{why}"),
        }
    }
}

#[test]
fn a_process_cannot_leave_the_count() {
    let mut ways = vec![
        "os.fork() or (os.setsid(), os.fork() or time.sleep(60), os._exit(0)); os.wait()",
        "import threading; threading.Thread(target=time.sleep, args=[60]).start()",
        "os.fork() or os._exit(0)",
    ];
    if cfg!(target_arch = "x86_64") {
        ways.push("ctypes.CDLL(None).syscall(56, 0x800011, 0, 0, 0, 0) or time.sleep(60)");
    }
    for way in ways {
        let outcome =
            python(&with_least_shares(), &format!("for _ in range(7): {way}\ntime.sleep(60)"));
        assert!(outcome.is_err_and(|why| why.contains("threads that it may")), "{way}");
    }
}

#[test]
fn a_command_begins_untraced_and_heeds_an_interrupt() {
    let mapper = "grep TracerPid /proc/self/status
        perl -e 'print $SIG{INT} // q(heeded), qq(\\n)'";
    assert_eq!(printed(&with_one_line(), mapper), "TracerPid:\t0\nheeded\n");
}

#[test]
fn ignored_signals_do_not_put_off_a_timeout() {
    let program = "import select, signal
if not (child := os.fork()):
    while True: os.kill(os.getppid(), signal.SIGWINCH); time.sleep(0.002)
signal.alarm(60)
print(ctypes.CDLL(None).epoll_wait((it := select.epoll()).fileno(), bytes(12), 1, 1000))
os.kill(child, signal.SIGKILL)";
    assert_eq!(python(&with_one_line(), program).unwrap(), "0\n");
}

#[test]
fn a_sigcont_does_not_shorten_a_receive_that_has_room_for_descriptors() {
    let program = "import signal, socket
near, far = socket.socketpair()
if not os.fork():
    for _ in range(50): far.send(b'a'); time.sleep(0.005); os.kill(os.getppid(), signal.SIGCONT); time.sleep(0.005)
    os._exit(0)
print(len(near.recvmsg(50, 64, socket.MSG_WAITALL)[0]))";
    assert_eq!(python(&with_one_line(), program).unwrap(), "50\n");
}

#[test]
fn an_ignored_signal_does_not_interrupt_a_socket_that_has_a_timeout() {
    let program = "import signal, socket, struct, threading
(near, far), failed, libc = socket.socketpair(), [], ctypes.CDLL(None)
near.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack('ll', 100, 0))
if not os.fork():
    for _ in range(50): os.kill(os.getppid(), signal.SIGCONT); time.sleep(0.02)
    far.send(b'ab'); os._exit(0)
def wait():
    while libc.recv(near.fileno(), ctypes.create_string_buffer(1), 1, 0) < 0: failed.append(1)
threads = [threading.Thread(target=wait) for _ in range(2)]
[it.start() for it in threads]; [it.join() for it in threads]; print(len(failed))";
    assert_eq!(python(&with_one_line(), program).unwrap(), "0\n");
}

#[test]
fn java_runs_a_source_file_as_it_does_outside() {
    let fixture = with_one_line();
    let source = r#"class Hash { public static void main(String[] all) throws Exception {
        System.out.println(java.security.MessageDigest.getInstance("MD5").digest().length); } }"#;
    let file = fixture.write("Hash.java", source);
    // Only a JDK that is installed among the system's programs can be seen.
    if fixture.shell("/usr/bin/java Hash.java 2>/dev/null || true") == b"16\n" {
        let options = ["stream", "--file", &file, "--mapper", "java Hash.java"];
        fixture.expect(&options, &["input"], &[WHOLE], b"16\n");
    }
}

#[test]
fn the_end_of_a_child_cuts_no_call_of_its_parent_short() {
    // Children end all the while that the parent waits for a slow reader, and then for nothing.
    let program = "import select, socket
def children():
    for n in range(20): os.fork() or (time.sleep(n / 50), os._exit(0))
data = os.urandom(1 << 20)
pieces = [data[:5], b'', data[5:300_000], data[300_000:]]
for ends, write in [(os.pipe, lambda to: os.write(to, data)), (os.pipe, lambda to: os.writev(to, pieces)),
        (lambda: [it.detach() for it in socket.socketpair()], lambda to: socket.socket(fileno=os.dup(to)).send(data))]:
    source, to = ends()
    if not (reader := os.fork()):
        os.close(to); got = b''
        while more := os.read(source, 1 << 15): got += more; time.sleep(0.01)
        os._exit(got != data)
    children(); written = write(to); os.close(to)
    print(written, os.waitpid(reader, 0)[1])
children()
print(ctypes.CDLL(None).epoll_wait((it := select.epoll()).fileno(), bytes(12), 1, 500))";
    let printed = python(&with_one_line(), program).unwrap();
    assert_eq!(printed, format!("0\n{}", "1048576 0\n".repeat(3)));
}

#[test]
fn no_write_is_cut_short_by_a_signal_that_another_thread_takes() {
    // A thread that changes its mask takes a waiting signal before the thread that was woken for it.
    let program = "import signal, threading
def change_mask():
    pause, nothing = ctypes.CDLL(None).pselect, bytes(128)
    while True: pause(0, None, None, None, bytes(16), nothing)
data = os.urandom(1 << 18)
source, to = os.pipe()
if not (reader := os.fork()):
    os.close(to); got = b''
    while more := os.read(source, 1 << 14): got += more; time.sleep(0.002)
    os._exit(got != data * 20)
for _ in range(4): threading.Thread(target=change_mask, daemon=True).start()
for turn in range(20):
    for n in range(8): os.fork() or (time.sleep(n / 300), os.kill(os.getppid(), signal.SIGWINCH), os._exit(0))
    os.writev(to, [data[:5], data[5:]]) if turn % 2 else os.write(to, data)
os.close(to); print(os.waitpid(reader, 0)[1]); os._exit(0)";
    assert_eq!(python(&with_one_line(), program).unwrap(), "0\n");
}

#[test]
fn the_end_of_a_child_leaves_no_other_call_half_done() {
    let program = "import signal, socket
def children():
    for n in range(20): os.fork() or (time.sleep(n / 100), os._exit(0))
def slowly(step):
    near, far = socket.socketpair()
    if not os.fork():
        near.close()
        try:
            while step(far): time.sleep(0.01)
        finally: os._exit(0)
    children(); return near
size, reads, sends = 1 << 20, lambda it: it.recv(1 << 15), lambda it: it.send(bytes(1 << 15))
file = open('file', 'wb+'); file.truncate(size)
print('sendmsg', slowly(reads).sendmsg([bytes(size)]) == size)
print('sendfile', os.sendfile((it := slowly(reads)).fileno(), file.fileno(), 0, size) == size); it.close()
print('recv', len(slowly(sends).recv(size, socket.MSG_WAITALL)) == size)
children(); print('read', len(os.read(os.open('/dev/urandom', 0), 64 * size)) == 64 * size)
signal.signal(signal.SIGALRM, lambda *_: None); signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
print('handled', (it := socket.socketpair())[0].sendmsg([bytes(8 * size)]) < 8 * size)
signal.setitimer(signal.ITIMER_REAL, 0); print('mask', not signal.pthread_sigmask(signal.SIG_BLOCK, []))";
    let printed = python(&with_one_line(), program).unwrap();
    assert_eq!(printed.matches("True").count(), 6, "{printed}");
}

#[test]
fn a_sigcont_without_a_stop_leaves_no_call_half_done() {
    let program = "import signal, socket
size = 1 << 20; data = os.urandom(size); me = os.getpid()
def slowly(step):
    near, far = socket.socketpair()
    if not os.fork():
        near.close()
        try:
            for at in range(0, size, 1 << 15):
                time.sleep(0.005); os.kill(me, signal.SIGCONT); time.sleep(0.005)
                step(far, data[at:at + (1 << 15)])
            os._exit(0)
        finally: os._exit(1)
    return near
def reads(far, piece): assert far.recv(len(piece), socket.MSG_WAITALL) == piece
def sends(far, piece): far.sendall(piece)
def check(name, step, call):
    with slowly(step) as near: is_whole = call(near)
    print(name, os.wait()[1] == 0 and is_whole)
file = open('file', 'wb+'); file.write(data); file.flush(); pieces = [data[:5], data[5:400_000], data[400_000:]]
check('recv', sends, lambda it: it.recv(size, socket.MSG_WAITALL) == data)
check('recv to the end', sends, lambda it: it.recv(2 * size, socket.MSG_WAITALL) == data)
check('recvmsg', sends, lambda it: it.recvmsg(size, 0, socket.MSG_WAITALL)[0] == data)
check('sendmsg', reads, lambda it: it.sendmsg(pieces) == size)
check('sendfile', reads, lambda it: os.sendfile(it.fileno(), file.fileno(), 0, size) == size)
random, nothing = os.open('/dev/urandom', 0), lambda *_: None
check('read', nothing, lambda _: len(os.read(random, 32 * size)) == 32 * size)
check('readv', nothing, lambda _: os.readv(random, [bytearray(16 * size)] * 2) == 32 * size)
check('getrandom', nothing, lambda _: len(os.getrandom(32 * size)) == 32 * size)
near, far = socket.socketpair(type=socket.SOCK_SEQPACKET)
if not os.fork():
    for _ in range(500): far.send(b'a'); os.kill(me, signal.SIGCONT)
    os._exit(0)
far.close(); print('messages', list(iter(lambda: near.recv(9, socket.MSG_WAITALL), b'')) == [b'a'] * 500)
near, far = socket.socketpair(); far.send(b'a'); signal.signal(signal.SIGCONT, nothing)
if not os.fork():
    while os.getppid() == me: os.kill(me, signal.SIGCONT); time.sleep(0.01)
    os._exit(0)
print('handled', near.recv(2, socket.MSG_WAITALL) == b'a')";
    let printed = python(&with_one_line(), program).unwrap();
    assert_eq!(printed.matches("True").count(), 10, "{printed}");
}

/// The signals begin once the threads have started. The main thread blocks all signals while it starts one, and
/// Linux then hands even an ignored signal to another thread, outside the sandbox too.
#[test]
fn no_wait_fails_for_an_ignored_signal_that_another_thread_takes() {
    let program = "import select, signal, threading
(source, to), (started, start), failed = os.pipe(), os.pipe(), []
if not os.fork():
    os.read(started, 1)
    for it in [signal.SIGCONT, signal.SIGWINCH] * 50: os.kill(os.getppid(), it); time.sleep(0.01)
    os._exit(0)
os.close(to); poll = select.epoll(); poll.register(source); libc = ctypes.CDLL(None)
def wait(call):
    while call(poll.fileno(), ctypes.create_string_buffer(12), 1, -1, None) < 0: failed.append(call)
threads = [threading.Thread(target=wait, args=[it]) for it in [libc.epoll_wait, libc.epoll_pwait]]
[it.start() for it in threads]; os.write(start, b'x'); [it.join() for it in threads]; print(len(failed))";
    assert_eq!(python(&with_one_line(), program).unwrap(), "0\n");
}

#[test]
fn a_handler_still_ends_a_wait_also_if_only_the_wait_lets_it_run() {
    let program = "import select, signal
poll, libc, event = select.epoll(), ctypes.CDLL(None), ctypes.create_string_buffer(12)
signal.signal(signal.SIGALRM, lambda *_: None); signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
print(libc.epoll_wait(poll.fileno(), event, 1, -1)); signal.setitimer(signal.ITIMER_REAL, 0)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM]); signal.raise_signal(signal.SIGALRM)
print(libc.epoll_pwait(poll.fileno(), event, 1, -1, bytes(128)), len(signal.sigpending()))";
    assert_eq!(python(&with_one_line(), program).unwrap(), "-1\n-1 0\n");
}

#[test]
fn a_long_write_still_ends_early_where_it_would_anywhere() {
    let program = "import signal
data = bytes(1 << 22)
source, to = os.pipe(); os.set_blocking(to, False)
print(0 < os.write(to, data) < len(data))
source, to = os.pipe(); signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.1, 0.1)
print(0 < os.write(to, data) < len(data)); signal.setitimer(signal.ITIMER_REAL, 0)
source, to = os.pipe(); os.fork() or (os.read(source, 1), os._exit(0)); os.close(source)
print(0 < os.write(to, data) < len(data))";
    assert_eq!(python(&with_one_line(), program).unwrap(), "True\n".repeat(3));
}

#[test]
fn signals_reach_a_command_as_they_would_anywhere() {
    let mapper = "trap 'echo caught' USR1; kill -USR1 $$; sleep 600 & kill -STOP $!
        until grep -qi '^State:.t' /proc/$!/status; do :; done; kill $!; kill -CONT $!; wait $! || echo $?";
    assert_eq!(printed(&with_one_line(), mapper), "143\ncaught\n");
}

#[test]
fn a_command_that_holds_too_much_memory_fails_although_it_ignores_all_errors() {
    let fixture = with_least_shares();
    for hold in [
        "if not os.fork(): held = b'x' * (320 << 20); time.sleep(20); os._exit(0)",
        "for _ in range(3): os.fork() or (b'x' * (110 << 20), time.sleep(20), os._exit(0))",
        "held = mmap.mmap(-1, 320 << 20)\nfor _ in range(320): held.write(bytes(1 << 20))",
        "held = os.memfd_create('')\nfor _ in range(320): os.write(held, bytes(1 << 20))",
        "c = ctypes.CDLL(None); c.shmat.restype = ctypes.c_void_p
for _ in range(10):
    at = ctypes.c_void_p(c.shmat(c.shmget(0, 32 << 20, 0o600), None, 0))
    ctypes.memset(at, 1, 32 << 20); c.shmdt(at)",
        "ctypes.CDLL(None).prctl(15, b'\\xff'); ctypes.CDLL(None).prctl(4, 0); held = b'x' * (320 << 20)",
    ] {
        let outcome = python(&fixture, &format!("{hold}\ntime.sleep(20); print('short')"));
        assert!(outcome.is_err_and(|why| why.contains("of memory that it may")), "{hold}");
    }
}

#[test]
fn memory_that_is_shared_or_only_reserved_does_not_count_against_a_command() {
    let program = "reserved = mmap.mmap(-1, 1 << 30, mmap.MAP_PRIVATE); table = b'x' * (150 << 20)
for _ in range(3): os.fork() or (time.sleep(1), os._exit(0))
for _ in range(3): os.wait()
for _ in range(200): os.waitpid(os.posix_spawn('/bin/true', ['true'], {}), 0)
print('done')";
    assert_eq!(python(&with_least_shares(), program).unwrap(), "done\n");
}
