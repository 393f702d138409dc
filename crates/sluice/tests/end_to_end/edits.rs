//! Data sets that gain and lose files.

use crate::integrity::cluster_with_own_disks;
use crate::sandbox::{Sandbox, until};
use sluice::local_cluster::Signal;

/// The words in the data set `text`, each of which is in it once.
fn words(sandbox: &Sandbox) -> String {
    sandbox.ok("run wordcount -o out --overwrite data:text");
    String::from_utf8(sandbox.parts("out")).unwrap().replace("\t1\n", " ")
}

#[test]
fn an_edit_is_made_whole_and_once_or_not_at_all() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    for (name, word) in [("a", "a"), ("b", "b"), ("c", "c"), ("newer/b", "B"), ("d", "d")] {
        sandbox.write(name, word);
    }
    sandbox.ok("data put text a b");
    sandbox.fails("data add text c newer/b", "--replace");
    sandbox.fails("data add text c --remove typo", "has no file typo");
    sandbox.fails("data drop text a b", "would be empty");
    sandbox.fails("data add nothing c", "no data set");
    assert_eq!(words(&sandbox), "a b ");
    sandbox.fails("data add job-1 c", "cannot be edited");

    let edit = "data add text c newer/b --replace --remove a --token first";
    assert_eq!(sandbox.ok(edit)["files"], 2);
    assert_eq!(words(&sandbox), "B c ");
    sandbox.ok("data drop text c");
    sandbox.ok(edit);
    sandbox.fails("data add text d --token first", "use a new token");
    assert_eq!(sandbox.ok("data ls text")["files"][0]["name"], "b");
    assert_eq!(words(&sandbox), "B ");
    assert!(sandbox.ok("audit").to_string().contains("upload of c, b; removal of a"));
}

#[test]
fn a_beginners_slips_are_answered_with_the_right_command() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.write("new/a", "a");
    sandbox.fails("data put text new", "this is a folder");
    sandbox.ok("data put text new/a");
    sandbox.fails("data put text new/a", "`sluice data add`");
    sandbox.fails("run wordcount -o out text", "write data:text");
    let file = sandbox.path("new/a");
    sandbox.fails(&format!("data add text --adopt {}", file.display()), "give its folder");
}

#[test]
fn a_job_keeps_its_version_under_a_new_leader_and_then_the_old_files_go() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    for name in ["a", "b"] {
        sandbox.write(name, name);
    }
    sandbox.ok("data put --copies 2 text a");
    let old_blobs = sandbox.blobs();
    sandbox.ok("data add text b");
    sandbox.signal("worker", Signal::KILL);
    sandbox.ok("submit wordcount --copies 2 data:text");
    sandbox.ok("data drop text a");
    sandbox.signal(&sandbox.leader(), Signal::KILL);
    sandbox.restart();
    sandbox.ok("wait 1 -o first");
    assert_eq!(sandbox.parts("first"), b"a\t1\nb\t1\n");
    until("the old block is gone", || sandbox.blobs().iter().all(|it| !old_blobs.contains(it)));
    let trashed = sandbox.trashed();
    assert!(!trashed.iter().any(|id| old_blobs[0].ends_with(id)), "it is in a trash");
    assert_eq!(words(&sandbox), "b ");
}

#[test]
fn named_files_are_adopted_while_an_unrelated_worker_is_down_and_none_is_left_out() {
    let sandbox = cluster_with_own_disks();
    for (worker, name) in [(1, "a"), (1, "b"), (1, "both"), (2, "both"), (2, "c")] {
        sandbox.write(&format!("root-{worker}/reads/{name}"), name);
    }
    sandbox.ok("data adopt text reads both");
    sandbox.fails("data add text --adopt reads a typo", "no worker has typo");
    sandbox.signal("worker-2", Signal::KILL);
    until("it has left", || sandbox.workers_up() == 1);
    sandbox.exits(3, "data add text --adopt reads --timeout 1s", "name the files");
    sandbox.exits(3, "data add text --adopt reads a c --timeout 1s", "has c in reads");
    assert_eq!(sandbox.ok("data add text --adopt reads a both --token t")["files"], 2);
    assert_eq!(sandbox.ok("data adopt other reads b")["files"], 1);

    sandbox.restart();
    sandbox.ok("data drop text a");
    assert_eq!(sandbox.ok("data ls")["datasets"][1]["copies"], 2, "a copy was forgotten");
    sandbox.ok("data add text --adopt reads --remove both");
    assert_eq!(words(&sandbox), "a b c ");
    sandbox.write("root-1/reads/a", "A");
    sandbox.fails("data add text --adopt reads a both --token t", "use a new token");
    sandbox.fails("data add text --adopt reads a", "--replace");
    sandbox.ok("data add text --adopt reads a --replace");
    assert_eq!(words(&sandbox), "A b c ");
}

#[test]
fn a_folder_that_is_below_two_roots_is_not_adopted_in_part() {
    let sandbox = cluster_with_own_disks();
    sandbox.write("root-1/reads/a", "a");
    sandbox.write("root-2/reads/b", "b");
    sandbox.reconfigure_workers(r#"s|"\([^"]*root-\)[12]"|"\11", "\12"|"#);
    sandbox.fails("data adopt text reads", "by its absolute path");
}

#[test]
fn an_adoption_leaves_an_equal_uploaded_file_as_it_is() {
    let sandbox = cluster_with_own_disks();
    sandbox.write("root-1/reads/old", "old");
    sandbox.write("root-1/reads/new", "new");
    sandbox.ok("data put text root-1/reads/old");
    for how in ["", "old", "old --replace", "old --remove old", "old --replace --trust-copies"] {
        sandbox.ok(&format!("data add text --adopt reads {how}"));
    }
    sandbox.ok("data drop text new");
    sandbox.shell("rm root-1/reads/old");
    assert_eq!(sandbox.ok("data ls")["datasets"][0]["copies"], 2);
    assert_eq!(words(&sandbox), "old ");
}

#[test]
fn an_adoption_does_not_claim_to_bring_back_an_uploaded_file_that_is_lost() {
    let sandbox = cluster_with_own_disks();
    ["a", "b"].iter().for_each(|name| sandbox.write(&format!("root-1/reads/{name}"), name));
    sandbox.ok("data put --copies 2 text root-1/reads/a");
    sandbox.ok("data add text --adopt reads");
    sandbox.signal("worker", Signal::KILL);
    until("they have left", || sandbox.workers_up() == 0);
    sandbox.shell("find cluster/worker-*/blobs -type f -delete");
    sandbox.restart();
    until("they are back", || sandbox.workers_up() == 2);
    sandbox.fails("data add text --adopt reads --replace", "no worker has all of that");
    sandbox.ok("data drop text a");
    sandbox.ok("data add text --adopt reads");
    assert_eq!(words(&sandbox), "a b ");
}

#[test]
fn an_adoption_finds_out_that_the_uploaded_file_which_it_would_leave_is_lost() {
    let sandbox = cluster_with_own_disks();
    sandbox.write("root-1/reads/a", "a");
    sandbox.ok("data put --copies 2 text root-1/reads/a");
    // A running worker could mend the first copy before the second is deleted.
    sandbox.signal("worker", Signal::STOP);
    sandbox.shell("find cluster/worker-*/blobs -type f -delete");
    sandbox.signal("worker", Signal::CONT);
    sandbox.fails("data add text --adopt reads", "no worker has all of that");
    sandbox.ok("data add text root-1/reads/a");
    sandbox.ok("data add text --adopt reads");
    assert_eq!(words(&sandbox), "a ");
}

#[test]
fn an_adoption_does_not_rely_on_an_uploaded_copy_that_it_cannot_have_read() {
    let sandbox = cluster_with_own_disks();
    sandbox.write("root-1/reads/a", "a");
    sandbox.ok("data put --copies 2 text root-1/reads/a");
    sandbox.signal("worker-2", Signal::KILL);
    until("it has left", || sandbox.workers_up() == 1);
    sandbox.ok("data add text --adopt reads a");
    sandbox.shell("find cluster/worker-*/blobs -type f -delete");
    sandbox.fails("data add text --adopt reads a", "no worker has all of that");
}

#[test]
fn an_adopting_edit_is_repeated_whatever_became_of_its_files_unless_they_have_changed() {
    let sandbox = cluster_with_own_disks();
    ["a", "b", "c"].iter().for_each(|name| sandbox.write(&format!("root-1/reads/{name}"), name));
    sandbox.write("c", "C");
    sandbox.ok("data adopt text reads a");
    let edit = "data add text --adopt reads b c --token t";
    sandbox.ok(edit);
    sandbox.ok("data add text c --replace --remove b");
    sandbox.ok(edit);
    sandbox.shell("rm root-1/reads/b");
    sandbox.ok(edit);
    assert_eq!(words(&sandbox), "C a ");
    sandbox.write("root-1/reads/c", "other");
    sandbox.fails(edit, "with other files");
}

#[test]
fn an_edits_token_does_not_edit_a_later_data_set_of_the_same_name() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    ["a", "b"].iter().for_each(|name| sandbox.write(name, name));
    for line in ["put text a b", "drop text a --token t", "rm text", "put text a b"] {
        sandbox.ok(&format!("data {line}"));
    }
    sandbox.fails("data drop text a --token t", "an earlier data set");
    assert_eq!(words(&sandbox), "a b ");
}

#[test]
fn a_request_that_made_a_data_set_is_confirmed_again_after_edits_and_undoes_none() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    for (name, word) in [("in/a", "a"), ("in/b", "b"), ("in/c", "c"), ("newer/c", "C")] {
        sandbox.write(name, word);
    }
    let adopt = format!("data adopt text {} --token anew", sandbox.path("in").display());
    for make in ["data put text in/a in/b in/c --token once", &adopt] {
        sandbox.ok(make);
        for (edit, left) in [("drop text b", "a c "), ("add text newer/c --replace", "C a ")] {
            sandbox.ok(&format!("data {edit}"));
            sandbox.ok(make);
            assert_eq!(words(&sandbox), left);
        }
        sandbox.write("in/b", "other");
        sandbox.fails(make, "this token");
        sandbox.write("in/b", "b");
        sandbox.ok("data rm text");
    }
}

#[test]
fn a_lazy_adoption_is_confirmed_again_after_edits_and_undoes_none() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    for (name, word) in [("in/a", "a"), ("in/b", "b"), ("in/c", "c"), ("newer/c", "C")] {
        sandbox.write(name, word);
    }
    let folder = sandbox.path("in");
    let adopt = format!("data adopt text {} --lazy --shared --token once", folder.display());
    sandbox.ok(&adopt);
    assert_eq!(words(&sandbox), "a b c ");
    for (edit, left) in [("drop text b", "a c "), ("add text newer/c --replace", "C a ")] {
        sandbox.ok(&format!("data {edit}"));
        sandbox.ok(&adopt);
        assert_eq!(words(&sandbox), left);
    }
    sandbox.write("in/b", "other");
    sandbox.fails(&adopt, "this token");
}

#[test]
fn files_to_adopt_may_be_named_by_their_absolute_paths() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    for name in ["a", "b", "c"] {
        sandbox.write(&format!("reads/run/{name}"), name);
    }
    let folder = sandbox.path("reads").display().to_string();
    sandbox.ok(&format!("data adopt text {folder}/ {folder}/run/a"));
    sandbox.ok(&format!("data add text --adopt {folder} {folder}/run/b run/a"));
    sandbox.fails(&format!("data add text --adopt {folder} /run/c"), "no worker has /run/c");
    assert_eq!(words(&sandbox), "a b ");
    sandbox.write("list", format!("{folder}/run/c\n"));
    sandbox.ok(&format!("run wordcount -o first --adopt {folder} --adopt-list list data:lazy"));
    assert_eq!(sandbox.parts("first"), b"c\t1\n");
}

#[test]
fn a_folder_of_the_clients_own_is_told_to_be_absolute() {
    let sandbox = cluster_with_own_disks();
    sandbox.write("here/a", "a");
    sandbox.fails("data adopt text here", "try its absolute path");
    sandbox.fails("run wordcount -o out --adopt here data:text", "try its absolute path");
}

#[test]
fn files_of_one_name_are_uploaded_through_a_link() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.write("ann/reads", "ann");
    sandbox.write("bob/reads", "bob");
    sandbox.fails("data put text ann/reads bob/reads", "give a link");
    sandbox.shell("ln -s bob/reads bobs");
    sandbox.ok("data put text ann/reads bobs");
    sandbox.fails("data add text bob/reads", "rename the new one to keep both");
    assert_eq!(words(&sandbox), "ann bob ");
}

#[test]
fn a_job_that_waits_for_another_copy_says_what_is_wrong_with_the_first() {
    let sandbox = cluster_with_own_disks();
    for worker in 1..=2 {
        sandbox.write(&format!("root-{worker}/reads/a"), b"\x1f\x8b\x08\0\0\0\0\0\0\x03");
    }
    sandbox.ok("data adopt text reads");
    sandbox.signal("worker-2", Signal::KILL);
    until("it has left", || sandbox.workers_up() == 1);
    sandbox.ok("submit wordcount data:text");
    until("it gives the cause", || sandbox.shell("sluice status 1").contains("decompress it"));
}
