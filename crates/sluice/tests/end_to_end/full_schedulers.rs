//! Something else fills a scheduler's disk: a small file system, in a namespace of the test's own.

use crate::sandbox::{Sandbox, until};
use sluice::local_cluster::Signal;
use std::process::Command;
use std::{env, fs, thread};

const IS_INSIDE: &str = "SLUICE_TEST_MAY_MOUNT";

/// Whether this test may mount. If not, it has been run again in a process that may.
pub fn may_mount() -> bool {
    if env::var_os(IS_INSIDE).is_some() {
        return true;
    }
    let unshared = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount"]).env(IS_INSIDE, "1");
        command
    };
    if unshared().arg("true").status().is_ok_and(|status| status.success()) {
        let (program, test) = (env::current_exe().unwrap(), thread::current());
        let status = unshared().arg(program).args(["--exact", test.name().unwrap()]).status();
        assert!(status.unwrap().success());
    } else {
        sluice_testing::skip("it needs user namespaces");
    }
    false
}

struct SmallDisks(Sandbox);

impl SmallDisks {
    fn under(schedulers: u32) -> SmallDisks {
        let options = format!("--schedulers {schedulers} --workers 2 --threads 1");
        let sandbox = Sandbox::with_cluster(&options);
        sandbox.signal("scheduler", Signal::KILL);
        sandbox.shell(
            "for dir in cluster/scheduler-?; do mv $dir was && mkdir $dir && \
             mount -t tmpfs -o size=32m tmpfs $dir && cp -a was/. $dir && rm -r was || exit; done",
        );
        sandbox.restart();
        sandbox.write("text", "word");
        sandbox.ok("data put old text");
        // The log's file shrinks now and then. That must not be enough to make a reserve whole again.
        sandbox.shell("truncate --no-create --size '<2M' cluster/scheduler-?/reserve");
        SmallDisks(sandbox)
    }

    /// Fills a scheduler's disk, and has it write until its log says `words`. Returns the shares that
    /// were confirmed meanwhile.
    fn fill_until(&self, scheduler: &str, words: &str) -> Vec<String> {
        let log = self.0.path(&format!("cluster/{scheduler}.log"));
        let mut confirmed = Vec::new();
        for round in 0.. {
            self.0.shell(&format!("cat /dev/zero >>cluster/{scheduler}/filler || true"));
            if fs::read_to_string(&log).unwrap().contains(words) {
                break;
            }
            assert!(round < 1000, "{scheduler} never said: {words}");
            let folder = format!("/in/{scheduler}/{round}/{}", "x".repeat(200));
            let users = String::from_iter((0..40).map(|user| format!(" user-{round}-{user}")));
            let answer = self.0.start(&format!("share {folder}{users} --timeout 2s")).ends();
            confirmed.extend(answer["error"].is_null().then_some(folder));
            // This insists that all of them are alive.
            self.0.signal("scheduler", Signal::CONT);
        }
        confirmed
    }

    fn make_room(&self) {
        self.0.shell("rm -f cluster/scheduler-?/filler*");
    }
}

impl Drop for SmallDisks {
    fn drop(&mut self) {
        self.0.shell("umount -l cluster/scheduler-?");
    }
}

#[test]
fn on_a_full_disk_the_operator_can_cancel_and_remove_and_new_work_waits_for_room() {
    if !may_mount() {
        return;
    }
    let disks @ SmallDisks(sandbox) = &SmallDisks::under(1);
    sandbox.signal("worker", Signal::KILL);
    let job = sandbox.ok("submit wordcount data:old")["job"].clone();
    disks.fill_until("scheduler-1", "is full");
    sandbox.exits(3, "submit wordcount data:old --timeout 2s", "is full");
    sandbox.ok(&format!("cancel {job}"));
    sandbox.ok("data rm old");

    disks.make_room();
    sandbox.restart();
    sandbox.ok("run wordcount -o out text");
}

#[test]
fn a_scheduler_without_any_room_confirms_nothing_and_resumes_by_itself() {
    if !may_mount() {
        return;
    }
    let disks @ SmallDisks(sandbox) = &SmallDisks::under(1);
    sandbox.shell("truncate -s 0 cluster/scheduler-1/reserve");
    let confirmed = disks.fill_until("scheduler-1", "takes no part until there is room");
    sandbox.exits(3, "admin slots 7 --timeout 2s", "waits for room on its disk");

    disks.make_room();
    sandbox.ok("admin slots 9");
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.restart();
    let shares = sandbox.ok("shares").to_string();
    assert!(confirmed.iter().all(|folder| shares.contains(folder)) && sandbox.nodes().slots == 9);
}

#[test]
fn a_leader_whose_disk_is_full_hands_over_and_takes_part_again_when_there_is_room() {
    if !may_mount() {
        return;
    }
    let disks @ SmallDisks(sandbox) = &SmallDisks::under(3);
    let full = sandbox.leader();
    disks.fill_until(&full, "is full");
    until("another leads", || sandbox.leader() != full);
    // If the reserve's room were freed, the scheduler might take it back first.
    sandbox.shell(&format!("mv cluster/{full}/reserve cluster/{full}/filler-2"));
    disks.fill_until(&full, "takes no part until there is room");
    sandbox.write("more", "word");
    sandbox.ok("data put during more");

    disks.make_room();
    sandbox.signal(&sandbox.leader(), Signal::KILL);
    sandbox.ok("run wordcount -o out data:old data:during");
}
