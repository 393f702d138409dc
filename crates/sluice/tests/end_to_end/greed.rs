//! What a worker does for one user is bounded, and ends when she no longer wants it.

use crate::sandbox::{Sandbox, has_tool, until};
use std::fs::{self, File};

const ADA: &str = "--credential cluster/credentials/client-ada.pem";
const SLUICE: &str = env!("CARGO_BIN_EXE_sluice");

fn cluster() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--schedulers 1 --workers 2 --threads 1 --memory 64MiB");
    fs::create_dir(sandbox.path("ada")).unwrap();
    sandbox.write("ada/words", "a b a\n");
    sandbox.ok("credentials issue cluster/credentials --user ada");
    sandbox.ok(&format!("share {} ada", sandbox.path("ada").display()));
    sandbox
}

fn worker_pids(sandbox: &Sandbox) -> Vec<String> {
    let nodes = fs::read(sandbox.path("cluster/sluice-cluster.json")).unwrap();
    let nodes: serde_json::Value = serde_json::from_slice(&nodes).unwrap();
    nodes["nodes"].as_array().unwrap()[1..]
        .iter()
        .map(|it| it["process"]["pid"].to_string())
        .collect()
}

/// How many threads of this name the workers have.
fn threads(sandbox: &Sandbox, name: &str) -> usize {
    let tasks = |pid| fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let names = worker_pids(sandbox).into_iter().flat_map(tasks);
    names
        .flat_map(|it| fs::read_to_string(it.path().join("comm")))
        .filter(|it| it.trim() == name)
        .count()
}

#[test]
fn adoptions_of_huge_files_hold_up_no_other_users_and_stop_with_their_clients() {
    let sandbox = cluster();
    fs::create_dir(sandbox.path("holes")).unwrap();
    File::create(sandbox.path("holes/file")).unwrap().set_len(1 << 40).unwrap();
    let adopt =
        |it| sandbox.start(&format!("data adopt huge-{it} {}", sandbox.path("holes").display()));
    let mut clients = Vec::from_iter((0..4).map(adopt));
    until("all four are being hashed", || threads(&sandbox, "listing") == 8);
    sandbox.ok(&format!("{ADA} data adopt small {}", sandbox.path("ada").display()));
    clients.iter().for_each(|client| client.press_ctrl_c());
    clients.iter_mut().for_each(|client| _ = client.ends());
    until("the hashing has stopped", || threads(&sandbox, "listing") == 0);
}

/// Runs jobs whose outputs take many minutes to render. A cohort store makes their ten billion cells only then.
fn commit_huge_tables(sandbox: &Sandbox, jobs: usize) {
    let groups = String::from_iter((0..100_000).map(|at| format!("@RG\tID:{at}\tSM:{at}\n")));
    sandbox.write("ref.fa", format!(">c\n{}\n", "A".repeat(3000)));
    sandbox.write("in.sam", format!("@SQ\tSN:c\tLN:3000\n{groups}"));
    let alleles =
        Vec::from_iter((1..=34).map(|length| format!("A{}", "C".repeat(length)))).join(",");
    sandbox.write(
        "sites.vcf",
        String::from_iter((1..=3000).map(|at| format!("c\t{at}\t.\tA\t{alleles}\n"))),
    );
    sandbox.ok("data put reads in.sam");
    for _ in 0..jobs {
        sandbox.ok("run variants --reference ref.fa --format parquet --sites sites.vcf --deliver changes data:reads");
    }
}

#[test]
fn an_endless_delivery_holds_up_no_other_users_and_stops_with_its_client() {
    let sandbox = cluster();
    commit_huge_tables(&sandbox, 1);
    let mut clients = ["one", "two", "three"].map(|it| sandbox.start(&format!("fetch 1 -o {it}")));
    until("both holders are at it", || threads(&sandbox, "export") >= 2);
    sandbox.ok(&format!("{ADA} run wordcount -o counts ada/words"));
    clients.iter().for_each(|client| client.press_ctrl_c());
    clients.iter_mut().for_each(|client| _ = client.ends());
    until("the rendering has stopped", || threads(&sandbox, "export") == 0);
}

#[test]
fn a_row_that_is_too_large_to_render_takes_no_worker_down() {
    let sandbox = cluster();
    for pid in worker_pids(&sandbox) {
        sandbox.shell(&format!("prlimit --pid {pid} --data=500000000: --core=0"));
    }
    let read = "r\t0\tc\t1\t60\t2M250000000D2M\t*\t0\t0\tACGT\tIIII\n".repeat(3);
    sandbox.write("ref.fa", ">c\nACGTACGTAC\n");
    sandbox.write("in.sam", format!("@SQ\tSN:c\tLN:10\n{read}"));
    sandbox.ok("run variants --reference ref.fa --format parquet -o out in.sam");
    assert!(sandbox.cluster().nodes().iter().all(|node| node.is_alive()));
}

#[test]
fn a_program_is_stopped_before_it_fills_the_disk() {
    if !has_tool("unshare --user --map-root-user --mount true") {
        return;
    }
    let sandbox = Sandbox::new();
    sandbox.write("line", "word\n");
    // It would write until the disk is full, and then give an answer.
    let mapper =
        "for n in $(seq 80); do head -c 1000000 /dev/zero >$n; sleep 0.02; done; echo short";
    sandbox.write(
        "inside",
        format!(
            "mkdir disk && mount -t tmpfs -o size=64m tmpfs disk && cd disk &&
             TMPDIR=$PWD {SLUICE} run stream --cluster= --mapper '{mapper}' -o out ../line"
        ),
    );
    let said = sandbox.shell("unshare --user --map-root-user --mount sh inside 2>&1 || true");
    assert!(said.contains("its files were filling the disk"), "{said}");
}

#[test]
fn a_program_gets_only_a_share_of_the_processes() {
    let sandbox = Sandbox::new();
    sandbox.write("line", "word\n");
    // With a limit of 20,000, no machine gives one program 3,500. It is stopped, or refused more first.
    sandbox.write("greedy", "#!/usr/bin/perl\nfor (1..3500) { $pid = fork // exit 1; $pid or close(STDOUT), sleep(60), exit } sleep 3");
    let run = "run stream --cluster= --file greedy --mapper greedy -o out line";
    let said = sandbox.shell(&format!("prlimit --nproc=20000 {SLUICE} {run} 2>&1 || true"));
    assert!(
        said.contains("processes and threads that it may") || said.contains("status 1"),
        "{said}"
    );
}

#[test]
fn a_program_that_ignores_a_refused_process_gives_no_short_answer() {
    let sandbox = Sandbox::new();
    sandbox.write("line", "word\n");
    let helpers =
        "for (1..3500) { $pid = fork // next; $pid or sleep(30), print(qq($_\\n)), exit }";
    sandbox.write("careless", format!("#!/usr/bin/perl\n{helpers} 1 while wait > 0"));
    // The kernel refuses root nothing.
    let as_user = match sandbox.shell("id -u").trim() {
        "0" => "setpriv --reuid 65534 --regid 65534 --clear-groups",
        _ => "",
    };
    let run = "run stream --cluster= --file careless --mapper careless -o out line";
    let said = sandbox.shell(&format!(
        "cp {SLUICE} program && chmod -R a+rwX . &&
         HOME=$PWD TMPDIR=$PWD prlimit --nproc=20000 {as_user} ./program {run} 2>&1 || true"
    ));
    assert!(said.contains("processes and threads that it may"), "{said}");
}

#[test]
#[cfg(target_arch = "x86_64")]
fn a_program_of_32_bits_loses_no_output_when_its_children_end() {
    let sandbox = Sandbox::new();
    sandbox.write("line", "word\n");
    // Its calls are fork, nanosleep, exit, write and writev.
    let source = r#"
static int call(int number, int b, int c, int d) {
    asm volatile("int $0x80" : "+a"(number) : "b"(b), "c"(c), "d"(d) : "memory");
    return number;
}
static char data[1 << 20];
void _start(void) {
    for (int n = 1; n < 20; n++)
        if (!call(2, 0, 0, 0)) call(162, (int)(int[]){0, n * 40000000}, 0, 0), call(1, 0, 0, 0);
    call(4, 1, (int)data, sizeof data);
    call(146, 1, (int)(int[]){(int)data, 5, (int)data + 5, sizeof data - 5}, 2);
    call(1, 0, 0, 0);
}"#;
    sandbox.write("narrow.c", source);
    let build = "cc -m32 -nostdlib -static -fno-pie -fno-stack-protector narrow.c -o narrow";
    // Some kernels run no such program, and then none can lose output.
    if sandbox.shell(&format!("{build} && ./narrow | wc -c")).trim() == "0" {
        return;
    }
    let slow = "$n += $_, select undef, undef, undef, 0.01 while $_ = sysread STDIN, $got, 32768";
    sandbox.write("slow", format!("#!/usr/bin/perl\n{slow}; print qq($n\\n)"));
    sandbox.ok("run stream --file narrow --file slow --mapper narrow|slow -o out line");
    assert_eq!(sandbox.shell("cat out/part-*"), "2097152\n");
}

#[test]
#[cfg(target_arch = "x86_64")]
fn a_program_runs_where_tracing_or_fallocate_is_forbidden() {
    let sandbox = Sandbox::new();
    sandbox.write("line", "word\n");
    // It runs its arguments under a seccomp filter that answers one call as Yama's scope 3 does `ptrace`.
    let forbidding = "import ctypes, os, struct, sys
rules = [(0x20, 0, 0, 0), (0x15, 0, 1, int(sys.argv.pop(1))), (6, 0, 0, 0x50001), (6, 0, 0, 0x7fff0000)]
rules = ctypes.create_string_buffer(b''.join(struct.pack('HBBI', *it) for it in rules))
prctl = ctypes.CDLL(None).prctl
assert prctl(38, 1, 0, 0, 0) == prctl(22, 2, struct.pack('HP', 4, ctypes.addressof(rules))) == 0
os.execv(sys.argv[1], sys.argv[1:])";
    sandbox.write("forbidding.py", forbidding);
    let (ptrace, fallocate) = (101, 285);
    for call in [ptrace, fallocate] {
        let run = format!("run stream --cluster= --mapper 'cat | cat' -o out-{call} line");
        sandbox.shell(&format!("timeout -s KILL 120 python3 forbidding.py {call} {SLUICE} {run}"));
        assert_eq!(sandbox.shell(&format!("cat out-{call}/part-*")), "word\n");
    }
}

#[test]
fn a_program_is_held_to_its_workers_memory() {
    let sandbox = Sandbox::with_cluster(
        "--schedulers 1 --workers 2 --threads 1 --memory 64MiB --allow-stream",
    );
    sandbox.write("line", "word\n");
    sandbox.write(
        "greedy",
        "#!/usr/bin/python3\nimport time; held = b'x' * (320 << 20); time.sleep(20)",
    );
    sandbox.fails("run stream --file greedy --mapper greedy -o out line", "of memory that it may");
}

#[test]
fn a_sandbox_that_is_still_being_made_ends_with_its_maker() {
    let sandbox = Sandbox::new();
    sandbox.write("line", "word\n");
    // Like bubblewrap between its fork and the child's request for a parent-death signal, but for long.
    let slow = r#"#!/bin/bash
sleep 240 & echo $! >HERE/pid.new; mv HERE/pid.new HERE/pid; wait"#;
    sandbox.write("bwrap", slow.replace("HERE", sandbox.path("").to_str().unwrap()));
    if !has_tool("unshare --user --map-root-user --mount true") {
        return;
    }
    sandbox.write(
        "inside",
        format!(
            "chmod +x bwrap && mount --bind bwrap $(command -v bwrap) || exit
             {SLUICE} run stream --cluster= --mapper cat -o out line &
             until test -e pid; do kill -0 $! || exit; sleep 0.1; done; kill -9 $!"
        ),
    );
    sandbox.shell("unshare --user --map-root-user --mount sh inside");
    let pid = fs::read_to_string(sandbox.path("pid")).unwrap();
    let status = format!("/proc/{}/status", pid.trim());
    until("its child has ended too", || {
        !fs::read_to_string(&status).is_ok_and(|it| it.contains("State:\tS"))
    });
}

#[test]
fn renderings_that_run_side_by_side_share_the_threads() {
    let sandbox = Sandbox::with_cluster("--schedulers 1 --workers 2 --threads 6");
    commit_huge_tables(&sandbox, 6);
    sandbox.signal("worker-2", sluice::local_cluster::Signal::KILL);
    let _clients =
        Vec::from_iter((1..=6).map(|it| sandbox.start(&format!("fetch {it} -o out-{it}"))));
    let of_threads = |pid: &str, file: &str| {
        let all = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        String::from_iter(all.flat_map(|it| fs::read_to_string(it.path().join(file))))
    };
    let rendering = || {
        let executors = of_threads(&worker_pids(&sandbox)[0], "children");
        let counts =
            executors.split(' ').map(|it| of_threads(it, "comm").matches("render").count());
        Vec::from_iter(counts.filter(|count| *count > 0))
    };
    until("all six are at it", || rendering().len() == 6);
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert!(rendering().iter().sum::<usize>() < 30, "{:?}", rendering());
}

#[test]
fn nodes_outlast_a_time_in_which_their_machines_can_start_no_thread() {
    let sandbox = Sandbox::unprivileged();
    sandbox.up("--schedulers 1 --workers 2 --threads 1");
    sandbox.write("reads/words", "a b a\n");
    sandbox.ok("credentials issue cluster/credentials --scheduler spare");
    let limit = |soft: &str| {
        for node in sandbox.cluster().nodes() {
            let pid = node.process.as_ref().unwrap().pid;
            sandbox.shell(&format!("prlimit --pid {pid} --nproc={soft}:"));
        }
    };
    // Tokio ends a thread that has been idle for ten seconds, unless it is told not to.
    std::thread::sleep(std::time::Duration::from_secs(11));
    limit("1");
    sandbox.ok("credentials revoke cluster/credentials scheduler-spare");
    for node in ["scheduler-1", "worker-1", "worker-2"] {
        until("it is stored", || sandbox.path(&format!("cluster/{node}/revoked")).exists());
    }
    let adoption = sandbox.start(&format!("data adopt reads {}", sandbox.path("reads").display()));
    std::thread::sleep(std::time::Duration::from_secs(1));
    limit("$(ulimit -Su)");
    adoption.ends_with(0);
}
