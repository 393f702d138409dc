//! `--overwrite` never costs the user the output before it, or a file that is in use.

use crate::output_folder::{outputs, overwrite_with};
use crate::sandbox::{Sandbox, has_tool, until};
use sluice::local_cluster::Signal;

const SMALL: &str = "--threads 1 --schedulers 1 --workers 2";

#[test]
fn a_repeat_is_no_second_overwrite_wherever_its_first_try_has_ended() {
    if !has_tool("strace -o /dev/null true") {
        return;
    }
    let both = "out.previous/part-00000.tsv:two\nout/part-00000.tsv:three\n";
    let kills = [
        "",
        "strace -f -o trace -P $(pwd -P) -e inject=fsync:signal=KILL",
        "strace -f -o trace -P $(pwd -P)/out.previous -e inject=rename:signal=KILL:when=2",
    ];
    for sandbox in [Sandbox::new(), Sandbox::with_cluster(SMALL)] {
        for (token, kill) in kills.iter().enumerate() {
            overwrite_with(&sandbox, "one");
            overwrite_with(&sandbox, "two");
            let run = format!("sluice run wordcount -o out --overwrite text --token t{token}");
            sandbox.shell(&format!("echo three >text; {kill} {run} || true; {run}; {run}"));
            assert_eq!(outputs(&sandbox), both, "{kill}");
        }
    }
}

#[test]
fn a_repeat_without_a_cluster_is_known_though_its_input_was_touched() {
    let sandbox = Sandbox::new();
    overwrite_with(&sandbox, "one");
    let run = "sluice run wordcount -o out --overwrite text --token t";
    sandbox.shell(&format!("echo two >text; {run}; touch -d yesterday text; {run}"));
    assert_eq!(sandbox.shell("cat out.previous/*"), "one\t1\n");
}

#[test]
fn a_repeat_mends_an_output_that_has_lost_a_part_and_keeps_the_one_before() {
    let sandbox = Sandbox::with_cluster(SMALL);
    overwrite_with(&sandbox, "one");
    sandbox.shell("seq 100000 >numbers");
    sandbox.ok("run wordcount --reducers 2 numbers -o out --overwrite");
    let whole = sandbox.parts("out");
    sandbox.shell("rm out/part-00001.tsv");
    sandbox.ok("fetch 2 -o out --overwrite");
    assert!(sandbox.parts("out") == whole);
    assert_eq!(sandbox.shell("head -n 1 out.previous/*"), "one\t1\n");
}

#[test]
fn overwrite_spares_the_folder_of_an_adoption_that_no_worker_has_listed() {
    let sandbox = Sandbox::with_cluster(SMALL);
    overwrite_with(&sandbox, "one");
    sandbox.shell("sluice fetch 1 -o other; ln -s out link; echo part-00000.tsv >list");
    sandbox.signal("worker", Signal::KILL);
    until("the workers have left", || sandbox.workers_up() == 0);
    let [out, link] = ["out", "link"].map(|name| sandbox.path(name).display().to_string());
    for folder in [&out, &out[1..], &link, &format!("{} --input-list list", &out[1..])] {
        sandbox.ok(&format!("data adopt --lazy kept {folder} --timeout 3s"));
        // No such job exists, which is found only after the destination has passed.
        sandbox.fails("wait 99 -o out --overwrite", "which is input");
        sandbox.fails("wait 99 -o other --overwrite", "no job");
        sandbox.ok("data rm kept");
    }
    // This folder has the output's name, but no root leads from it to the output.
    sandbox.ok("data adopt --lazy kept other --timeout 3s");
    sandbox.fails("wait 99 -o other --overwrite", "no job");
}

#[test]
fn an_output_gets_its_note_whatever_lies_beside_it_and_only_if_it_is_adopted() {
    let sandbox = Sandbox::with_cluster(SMALL);
    overwrite_with(&sandbox, "one");
    let out = sandbox.path("out").display().to_string();
    sandbox.fails(&format!("data adopt kept {out} part-00000.tsv absent"), "absent");
    assert_eq!(sandbox.names("out"), ["part-00000.tsv"]);
    sandbox.shell(&format!("echo mine >out/README; sluice data adopt kept {out}; rm out/README"));
    sandbox.fails("--cluster= run wordcount -o out --overwrite text", "adopted as data:kept");
}

#[test]
fn the_note_is_there_before_the_adoption_takes_effect() {
    let sandbox = Sandbox::with_cluster(SMALL);
    overwrite_with(&sandbox, "one");
    sandbox.signal("worker", Signal::STOP);
    let out = sandbox.path("out").display().to_string();
    for (name, folder) in [("relative", &out[1..]), ("absolute", &out)] {
        let killed = sandbox.start(&format!("data adopt {name} {folder}"));
        let waiting = format!("test -s .state/sluice/adoptions/.adopted*-{name}");
        let note = format!("if {waiting} || test -e out/.adopted*-{name}; then echo yes; fi");
        until("there is a note", || !sandbox.shell(&note).is_empty());
        drop(killed);
        sandbox.fails("--cluster= run wordcount -o out --overwrite text", "a cluster has adopted");
    }
}

#[test]
fn a_colleagues_previous_output_is_left_to_her_since_its_writers_cannot_be_seen() {
    let sandbox = Sandbox::unprivileged();
    overwrite_with(&sandbox, "one");
    if std::os::unix::fs::chown(sandbox.path("out/part-00000.tsv"), Some(4005), None).is_err() {
        return sluice_testing::skip("only root can play two users");
    }
    overwrite_with(&sandbox, "two");
    let said = overwrite_with(&sandbox, "three");
    assert!(said.contains("only an overwrite by the owner"), "{said}");
    assert_eq!(sandbox.shell("cat out.previous/*"), "one\t1\n");
}

#[test]
fn a_repeat_mends_the_empty_receipt_of_its_first_try() {
    if !has_tool("strace -o /dev/null true") {
        return;
    }
    let sandbox = Sandbox::new();
    overwrite_with(&sandbox, "one");
    let run = "sluice run wordcount -o out --overwrite text --token second";
    let kill = "strace -f -o trace -P $(pwd -P) -e inject=fsync:signal=KILL";
    sandbox.shell(&format!("echo two >text; {kill} {run} || true"));
    sandbox.shell(&format!("truncate -s 0 out.previous-*/{}", sluice_mapreduce::folder::RECEIPT));
    sandbox.shell(run);
    overwrite_with(&sandbox, "three");
    assert_eq!(outputs(&sandbox), "out.previous/part-00000.tsv:two\nout/part-00000.tsv:three\n");
}
