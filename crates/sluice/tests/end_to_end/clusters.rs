//! Starting, running and stopping a cluster.

use crate::sandbox::{Sandbox, VARIANTS, has_tool, until};
use sluice::local_cluster::Signal;
use std::collections::BTreeSet;
use std::path::Path;
use std::process::{Command, Stdio};

#[test]
fn down_leaves_nothing_and_spares_other_clusters() {
    let [first, second] = [Sandbox::new(), Sandbox::new()];
    first.up("--threads 1");
    second.up("--threads 1 --schedulers 1 --workers 2");
    first.fails("cluster up --dir cluster", "holds a cluster");
    let processes = first.cluster();
    first.signal("worker-1", Signal::STOP);
    first.ok("cluster down --dir cluster");
    assert!(first.names(".").is_empty() && !processes.nodes().iter().any(|node| node.is_alive()));
    assert_eq!(second.workers_up(), 2);
}

#[test]
fn a_folder_with_other_things_in_it_is_never_taken_or_deleted() {
    let sandbox = Sandbox::new();
    sandbox.write("thesis", "");
    sandbox.fails("cluster up --dir .", "not empty");
    sandbox.fails("cluster down --dir .", "no cluster");
    sandbox.fails("cluster up --dir cluster --memory 1kB", "memory");
    assert_eq!(sandbox.names("."), ["thesis"]);
}

#[test]
fn up_leaves_a_folder_alone_in_which_another_up_is_at_work() {
    let sandbox = Sandbox::new();
    sandbox.shell("mkdir cluster");
    let other = std::fs::File::open(sandbox.path("cluster")).unwrap();
    other.lock().unwrap();
    sandbox.fails("cluster up --dir cluster --threads 1", "another `cluster up`");
    assert!(sandbox.names("cluster").is_empty());
}

#[test]
fn up_starts_the_cluster_that_its_folder_holds() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("text", "word");
    sandbox.ok("data put text text");
    ["scheduler", "worker"].into_iter().for_each(|node| sandbox.signal(node, Signal::KILL));
    // A start that fails deletes nothing either.
    sandbox.shell("cp cluster/worker-1.toml saved; echo 'unknown = 1' >>cluster/worker-1.toml");
    sandbox.fails("cluster up --dir cluster", "worker-1");
    sandbox.shell("cp saved cluster/worker-1.toml");
    sandbox.ok("cluster up --dir cluster");
    sandbox.ok("data get text -o copy");
    assert_eq!(sandbox.parts("copy"), b"word");
}

#[test]
fn settings_and_credentials_are_on_the_disk_before_they_are_confirmed() {
    if !has_tool("strace true") {
        return;
    }
    let sandbox = Sandbox::new();
    let top = sandbox.path("").canonicalize().unwrap();
    for command in [
        "cluster init new/secrets --schedulers a,b,c",
        "credentials renew new/secrets",
        "cluster up --dir cluster --threads 1 --schedulers 1 --workers 2",
    ] {
        // The main thread writes them all, so the nodes need not be followed.
        let calls = "fsync,openat,/^mkdir,/^rename";
        let trace = sandbox
            .shell(&format!("strace -yz -o trace -e {calls} sluice {command} >&2; cat trace"));
        let (mut unsynced, mut written) = (BTreeSet::new(), 0);
        for call in trace.lines() {
            let path = |nth| top.join(call.split('"').nth(nth).unwrap());
            if call.starts_with("fsync") {
                unsynced.remove(Path::new(call.split(['<', '>']).nth(1).unwrap()));
            } else if call.starts_with("rename") {
                assert!(!unsynced.contains(&path(1)), "`{command}` renames too soon: {call}");
                // The record of the processes is of no use after a power cut, once there is one.
                if !call.contains("sluice-cluster.json") {
                    unsynced.insert(path(3).parent().unwrap().to_owned());
                }
            } else if call.starts_with("mkdir") {
                unsynced.insert(path(1).parent().unwrap().to_owned());
            } else if call.contains("O_CREAT") && !call.contains(".log\"") {
                unsynced.extend([path(1).parent().unwrap().to_owned(), path(1)]);
                written += 1;
            }
        }
        assert!(written > 0 && unsynced.is_empty(), "`{command}` does not sync {unsynced:?}");
    }
}

#[test]
fn a_cluster_that_is_stopped_comes_up_again_with_its_data() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("text", "a b a");
    sandbox.ok("data put words text");
    sandbox.ok("cluster stop --dir cluster");
    assert!(!sandbox.cluster().nodes().iter().any(|node| node.is_alive()));
    sandbox.ok("cluster up --dir cluster");
    sandbox.ok("data get words -o back");
    assert_eq!(sandbox.shell("cat back/text"), "a b a");
}

#[test]
fn down_ends_and_deletes_only_what_is_its_own() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.shell("mkdir copy; cp -a cluster/{*.json,*.toml,credentials} copy");
    sandbox.fails("cluster up --dir copy", "starts only there");
    sandbox.ok("cluster down --dir copy");
    assert!(sandbox.cluster().nodes().iter().all(|node| node.is_alive()));

    sandbox.signal("worker-1", Signal::KILL);
    // This is what a worker that was started by hand holds.
    let by_hand = std::fs::File::open(sandbox.path("cluster/worker-1/lock")).unwrap();
    by_hand.lock().unwrap();
    sandbox.fails("cluster down --dir cluster", "worker-1 was started by hand");
    by_hand.unlock().unwrap();
    sandbox.write("cluster/results/thesis", "");
    sandbox.ok("cluster down --dir cluster");
    assert_eq!(sandbox.names("cluster"), ["results"]);
}

#[test]
fn down_spares_what_a_user_has_put_into_the_folders_of_nodes_and_credentials() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    let folders = ["credentials", "scheduler-1", "worker-1"];
    folders.iter().for_each(|it| sandbox.write(&format!("cluster/{it}/hers/thesis"), ""));
    sandbox.ok("cluster down --dir cluster");
    assert_eq!(sandbox.names("cluster"), folders);
    folders.iter().for_each(|it| assert_eq!(sandbox.names(&format!("cluster/{it}")), ["hers"]));
}

#[test]
fn down_spares_what_a_user_has_put_among_a_nodes_own_files() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.cohort(6_000_000);
    sandbox.shell(&format!(
        "sluice data adopt cohort $PWD/cohort $(cd cohort; ls *.bam); sluice data put copy cohort/*.bam
        sluice run {VARIANTS} -o out data:cohort"
    ));
    let folders = "blobs blobs/2027 cache chunk-hashes damaged kept kept/in-use mismatched scratch \
                   scratch/ada small-cache";
    let mut hers = Vec::from_iter(folders.split(' ').map(|it| format!("worker-1/{it}/notes")));
    hers.extend(["worker-1/kept/2027-01", "scheduler-1/raft.redb.mine"].map(String::from));
    hers.iter().for_each(|it| sandbox.write(&format!("cluster/{it}"), "mine"));
    sandbox.ok("cluster down --dir cluster");
    let left = sandbox.shell("find cluster -type f -printf '%P\\n'");
    assert_eq!(BTreeSet::from_iter(left.lines()), hers.iter().map(String::as_str).collect());
    assert!(!sandbox.path("cluster/worker-2").exists());
}

#[test]
fn down_deletes_only_the_credentials_that_its_authority_has_written() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    let hers = ["mine.pem", "worker-9.pem"];
    hers.iter().for_each(|it| sandbox.write(&format!("cluster/credentials/{it}"), "her key"));
    sandbox.shell("mv cluster/credentials/authority.pem .");
    sandbox.ok("cluster down --dir cluster");
    assert_eq!(sandbox.names("cluster/credentials"), hers);
}

#[test]
fn down_spares_a_users_file_that_has_the_name_of_one_of_the_clusters() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.shell(
        "sluice credentials init theirs; cp theirs/{operator,authority}.pem cluster/credentials",
    );
    let hers = ["credentials/worker.pem", "worker-1.log", "worker-1.toml", "worker-2.log/notes"];
    sandbox.shell("rm cluster/worker-?.log");
    hers.iter().for_each(|name| sandbox.write(&format!("cluster/{name}"), "mine"));
    sandbox.ok("cluster down --dir cluster");
    let left = sandbox.shell("find cluster -type f -printf '%P\\n'");
    let theirs = ["credentials/authority.pem", "credentials/operator.pem"];
    assert_eq!(BTreeSet::from_iter(left.lines()), hers.into_iter().chain(theirs).collect());
}

#[test]
fn a_worker_removes_only_its_own_files_from_a_folder_that_it_has() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.signal("worker-1", Signal::KILL);
    let own = "scratch/job-1.0123456789abcdef/run";
    let path = |name: &str| format!("cluster/worker-1/{name}");
    let hers = ["scratch/ada/reads", "scratch/job-7", "kept/notes", "kept/2027-01/reads"];
    hers.iter().chain([&own]).for_each(|name| sandbox.write(&path(name), ""));
    sandbox.restart();
    until("its own are gone", || !sandbox.path(&path(own)).exists());
    assert!(hers.iter().all(|name| sandbox.path(&path(name)).exists()));
}

#[test]
fn each_job_has_its_own_description() {
    let help = Sandbox::new().shell("sluice run --help; sluice submit --help");
    let about = |job| Vec::from_iter(help.lines().filter_map(|it| it.trim().strip_prefix(job)));
    let (sort, kmers) = (about("sort  "), about("kmers  "));
    assert!(sort.len() == 2 && sort[0] == sort[1] && sort[0].trim() != kmers[0].trim(), "{help}");
}

#[test]
fn an_analyst_runs_jobs_and_only_an_operator_changes_the_cluster() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    sandbox.write("text", "words");
    sandbox.ok("credentials issue cluster/credentials --user ada");
    sandbox.ok("share / ada");
    let ada = "--credential cluster/credentials/client-ada.pem";
    assert_eq!(sandbox.ok(&format!("{ada} run wordcount --user eve -o out text"))["user"], "ada");
    sandbox.fails(&format!("admin slots 9 {ada}"), "operator");
    sandbox.fails(
        &format!("{ada} run wordcount cluster/credentials/authority.pem"),
        "no job may read",
    );
    sandbox.ok("admin slots 7");
    assert_eq!(sandbox.nodes().slots, 7);

    sandbox.ok("credentials init others");
    assert_eq!(
        sandbox.start("jobs --credential others/operator.pem").ends_with(1)["error_kind"],
        "denied"
    );
}

#[test]
fn a_drained_worker_can_go_without_costing_a_copy() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    sandbox.write("text", "word ".repeat(400_000));
    sandbox.ok("data put text --block-size 100kB text");
    let holder =
        sandbox.nodes().workers.into_iter().max_by_key(|worker| worker.stored_bytes).unwrap().name;
    sandbox.ok(&format!("admin drain {holder}"));
    until("it is drained", || sandbox.nodes().workers.iter().any(|worker| worker.drained));
    sandbox.signal(&holder, Signal::KILL);
    until("it is missed", || sandbox.workers_up() == 2);
    assert_eq!(sandbox.ok("data ls")["datasets"][0]["copies"], 2);
    sandbox.ok("run wordcount -o out data:text");
    assert_eq!(sandbox.parts("out"), b"word\t400000\n");

    sandbox.ok("admin keep-outputs 1ms");
    until("the output has expired", || sandbox.status(1).output.is_none());
    sandbox.fails("fetch 1 -o again", "removed");
}

#[test]
fn an_adoption_waits_for_a_worker_that_this_leader_has_never_seen() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    sandbox.write("texts/one", "word");
    // Its commit follows those that name the workers.
    sandbox.ok("admin slots 7");
    sandbox.signal("worker-2", Signal::KILL);
    sandbox.signal(&sandbox.leader(), Signal::KILL);
    until("another leads", || sandbox.workers_up() == 2);
    let adopt = |options| format!("data adopt {options} {}", sandbox.path("texts").display());
    let refusal = sandbox.start(&adopt("--timeout 3s all")).ends_with(3);
    assert!(refusal["error"].as_str().unwrap().contains("(worker-2)"), "{refusal}");
    sandbox.ok(&adopt("--without worker-2 some"));
    sandbox.ok("admin forget worker-2");
    // Another worker is expected in its place, until the schedulers are told otherwise.
    sandbox.exits(3, &adopt("--timeout 3s all"), "(1 of --expect-workers");
    let cluster = sandbox.cluster();
    let schedulers = || cluster.nodes().iter().filter(|it| it.name.starts_with("scheduler"));
    schedulers().filter(|it| it.is_alive()).for_each(|it| sandbox.signal(&it.name, Signal::KILL));
    sandbox.shell("sed -i 's/^\\(expect.workers\\) = 3/\\1 = 2/' cluster/scheduler-*.toml");
    for scheduler in schedulers() {
        sandbox.cluster().start_node(&scheduler.name).unwrap();
    }
    sandbox.ok(&adopt("all"));
}

#[test]
fn mistakes_are_reported_in_json_too() {
    let sandbox = Sandbox::new();
    assert_eq!(sandbox.start("run wordcount --no-such-option").ends_with(2)["error_kind"], "usage");
    sandbox.fails("jobs", "SLUICE_CLUSTER");
    sandbox.fails("jobs --cluster nowhere", "nowhere");
}

#[test]
fn a_closed_pipe_is_no_error() {
    for arguments in [&["completions", "bash"][..], &["--help"]] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let mut command = Command::new(env!("CARGO_BIN_EXE_sluice"));
        let output =
            command.args(arguments).stdout(writer).stderr(Stdio::piped()).output().unwrap();
        assert!(output.status.success() && output.stderr.is_empty(), "{output:?}");
    }
}
