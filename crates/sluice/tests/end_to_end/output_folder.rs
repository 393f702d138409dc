//! `-o DIR` appears whole or not at all, and is never overwritten unasked. Bad input leaves no
//! output.

use crate::sandbox::{Sandbox, VARIANTS, has_tool, until};
use sluice::local_cluster::Signal;
use std::fs;

fn is_never_overwritten_unasked(sandbox: &Sandbox) {
    sandbox.write("text", "to be or not to be");
    fs::create_dir(sandbox.path("out")).unwrap();
    sandbox.ok("run wordcount -o out text");
    let counts = b"be\t2\nnot\t1\nor\t1\nto\t2\n";
    assert_eq!(sandbox.parts("out"), counts);

    sandbox.write("out/precious", "!");
    sandbox.fails("run wordcount -o out text", "--overwrite");
    sandbox.fails("run wordcount -o out --overwrite missing", "missing");
    sandbox.fails("run wordcount -o out --overwrite out/precious", "holds out/precious");
    sandbox.fails("run wordcount -o . --overwrite text", "current folder");
    sandbox.fails("run wordcount -o text --overwrite out/precious", "not a folder");
    sandbox.fails("run wordcount -o text/below text", "cannot be made");
    assert_eq!(sandbox.parts("out"), [counts.as_slice(), b"!"].concat());

    sandbox.fails("run wordcount -o out --overwrite text", "holds out/precious");
    fs::remove_file(sandbox.path("out/precious")).unwrap();
    sandbox.ok("run wordcount -o out --overwrite text");
    assert_eq!(sandbox.parts("out"), counts);
    assert!(!sandbox.names(".").iter().any(|name| name.starts_with('.')));
}

#[test]
fn a_folder_is_never_overwritten_unasked_on_one_machine() {
    is_never_overwritten_unasked(&Sandbox::new());
}

#[test]
fn a_folder_is_never_overwritten_unasked_from_a_cluster() {
    let sandbox = Sandbox::with_cluster("--threads 1");
    is_never_overwritten_unasked(&sandbox);
    assert_eq!(sandbox.job_count(), 2, "refusals come before the work");
    sandbox.fails("fetch 1 -o out", "--overwrite");
    sandbox.fails("report 1 --html text", "no report");
}

#[test]
fn overwrite_replaces_nothing_but_what_sluice_delivered() {
    let sandbox = Sandbox::new();
    sandbox.write("text", "word");
    let changes = [
        ("echo mine >out/part-00099.tsv", "part-00099.tsv"),
        ("echo mine >>out/part-00000.tsv", "part-00000.tsv"),
        ("printf mine 1<>out/part-00000.tsv", "part-00000.tsv"),
        ("cp -a out/part-00000.tsv out/monday.tsv", "monday.tsv"),
        ("echo mine >out/.delivered-by-sluice", ".delivered-by-sluice"),
        ("ln -s ../text out/link", "link"),
        ("sluice run wordcount -o out/monday text", "monday/part-00000.tsv"),
        ("rm out/*; echo mine >out/variants.vcf.gz", "variants.vcf.gz"),
    ];
    for (change, file) in changes {
        sandbox.shell(&format!("sluice run wordcount -o out text; {change}"));
        sandbox.fails("run wordcount -o out --overwrite text", &format!("holds out/{file}"));
        sandbox.shell(&format!("test -e out/{file}; rm -r out"));
    }
}

#[test]
fn overwrite_spares_a_file_that_was_edited_in_the_middle_with_its_time_kept() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.shell("seq 100000 >text");
    sandbox.ok("run wordcount --reducers 1 -o out text");
    sandbox.ok("data put set text");
    sandbox.shell(
        "touch -r out/part-00000.tsv then
        printf mine | dd of=out/part-00000.tsv bs=1 seek=400000 conv=notrunc status=none
        touch -r then out/part-00000.tsv",
    );
    let runs = ["run wordcount text", "run wordcount text --cluster="];
    for command in runs.into_iter().chain(["wait 1", "fetch 1", "data get set"]) {
        sandbox.fails(&format!("{command} -o out --overwrite"), "holds out/part-00000.tsv");
    }
    sandbox.shell("grep -q mine out/part-00000.tsv");
    assert_eq!(sandbox.job_count(), 1);
}

#[test]
fn overwrite_spares_an_earlier_output_that_is_input_or_adopted() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("text", "word");
    sandbox.ok("run wordcount -o out text");
    sandbox.shell("ln -s out/part-00000.tsv link");
    let out = sandbox.path("out").display().to_string();
    sandbox.fails("run wordcount -o out --overwrite link", "input");
    sandbox.fails(&format!("run wordcount --adopt {out} -o out --overwrite data:new"), "input");
    sandbox.ok("submit wordcount link");
    sandbox.fails("wait 2 -o out --overwrite", "input");
    sandbox.ok("wait 2");
    for command in ["wait 2", "fetch 2", "data get job-2"] {
        sandbox.fails(&format!("{command} -o out --overwrite"), "input");
    }
    sandbox.ok(&format!("data adopt counts {out}"));
    for command in ["run wordcount data:counts", "run wordcount text", "fetch 1"] {
        sandbox.fails(&format!("{command} -o out --overwrite"), "part-00000.tsv");
    }
    assert_eq!((sandbox.job_count(), sandbox.parts("out")), (2, b"word\t1\n".into()));
    sandbox.ok("data rm counts");
    sandbox.ok("fetch 1 -o out --overwrite");
}

#[test]
fn overwrite_spares_an_adopted_output_without_asking_its_cluster() {
    let [sandbox, other] =
        [(); 2].map(|()| Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2"));
    sandbox.shell("echo old >old; echo new >new; mkdir links; ln -s ../out/part-00000.tsv links");
    let local = |text: &str| format!("--cluster= run wordcount -o out --overwrite {text}");
    let [out, links, new] =
        ["out", "links", "new"].map(|it| sandbox.path(it).display().to_string());
    let adoptions = [
        format!("data adopt kept {out}"),
        format!("data adopt kept {links}"),
        format!("run wordcount --adopt {out} data:kept"),
    ];
    for adoption in adoptions {
        sandbox.ok(&local("old"));
        sandbox.ok(&adoption);
        sandbox.fails(&local("new"), "adopted as data:kept");
        other.fails(&format!("run wordcount -o {out} --overwrite {new}"), "adopted as data:kept");
        assert_eq!(sandbox.shell("cat out/*"), "old\t1\n");
        sandbox.ok("data rm kept");
        sandbox.ok(&local("new"));
    }
    // A note that has outlived its data set does not stop a command that asks the leader.
    sandbox.ok(&format!("data adopt kept {out}"));
    sandbox.shell("cp -a out copy; sluice data rm kept; cp copy/.adopted* out");
    sandbox.ok("run wordcount -o out --overwrite old");
    assert_eq!(sandbox.names("out"), ["part-00000.tsv"]);
}

#[test]
fn a_lazy_adoption_leaves_notes_wherever_it_finds_an_output_and_a_removal_takes_them_all() {
    let sandbox = Sandbox::unprivileged();
    sandbox.up("--threads 1 --schedulers 1 --workers 2");
    sandbox.shell(
        "echo old >old; sluice run wordcount -o top/out old
        mkdir top/.snapshot links; cp -a top/out top/.snapshot; mkdir -m 0 top/.private
        ln -s top link; ln -s ../top/out links",
    );
    let notes = || sandbox.shell("find top -name .private -prune -o -name '.adopted*' -printf %h");
    let [top, link, links] =
        ["top", "link", "links"].map(|it| sandbox.path(it).display().to_string());
    // The last is relative to the workers' root.
    for folder in [&top, &link, &links, &top[1..]] {
        sandbox.ok(&format!("run wordcount --adopt {folder} data:kept"));
        assert_eq!(notes(), "top/out", "{folder}");
        sandbox
            .fails("--cluster= run wordcount -o top/out --overwrite old", "adopted as data:kept");
        sandbox
            .shell("mv top/out/part-00000.tsv .; sluice data rm kept; mv part-00000.tsv top/out");
        assert_eq!(notes(), "", "{folder}");
    }
    sandbox.shell("rmdir top/.private");
}

#[test]
fn a_lazy_adoption_of_a_relative_path_waits_for_the_listings_and_leaves_a_note() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("old", "old");
    for (name, adoption) in [("a", "data adopt --lazy a"), ("b", "submit wordcount data:b --adopt")]
    {
        let run = format!("--cluster= run wordcount -o {name} --overwrite old");
        sandbox.ok(&run);
        let folder = sandbox.path(name).display().to_string();
        sandbox.ok(&format!("{adoption} {}", &folder[1..]));
        // On a very busy machine the command may give up on the listings, and its note still waits.
        sandbox.fails(&run, "files that a cluster has adopted");
    }
}

#[test]
fn an_adoption_whose_workers_list_it_late_still_keeps_a_run_without_the_cluster_away() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("old", "old");
    let run = "--cluster= run wordcount -o out --overwrite old";
    sandbox.ok(run);
    sandbox.signal("worker", Signal::STOP);
    let folder = sandbox.path("out").display().to_string();
    sandbox.ok(&format!("data adopt --lazy kept {} --timeout 2s", &folder[1..]));
    sandbox.signal("worker", Signal::CONT);
    sandbox.fails(run, "may hold files that a cluster has adopted");
    sandbox.ok("data rm kept");
    sandbox.write(".state/sluice/adoptions/half-written", "");
    sandbox.ok(run);
}

#[test]
fn an_output_that_is_read_only_gets_its_note_or_is_not_adopted() {
    let sandbox = Sandbox::unprivileged();
    sandbox.up("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("old", "old");
    let run = "--cluster= run wordcount -o out --overwrite old";
    let adopt = format!("data adopt kept {}", sandbox.path("out").display());
    sandbox.shell(&format!("sluice {run}; chmod a-w out; sluice {adopt}; test ! -w out"));
    sandbox.fails(run, "adopted as data:kept");
    sandbox.shell("sluice data rm kept; chmod u+w out");
    assert_eq!(sandbox.names("out"), ["part-00000.tsv"]);

    if std::os::unix::fs::chown(sandbox.path("out"), Some(4005), None).is_err() {
        return sluice_testing::skip("only root can play two users");
    }
    sandbox.fails(&adopt, "--allow-unguarded");
    let out = sandbox.path("out").display().to_string();
    sandbox.fails(&format!("run wordcount --adopt {out} data:kept"), "--allow-unguarded");
    sandbox.ok(&format!("{adopt} --allow-unguarded"));
}

#[test]
fn a_later_delivery_spares_a_file_among_the_options_and_each_of_many_inputs() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.write("ref.fa", ">chr1\nACGTACGTAC\n");
    sandbox.write("x.sam", "@SQ\tSN:chr1\tLN:10\nr\t0\tchr1\t1\t60\t4M\t*\t0\t0\tATGT\tIIII\n");
    let variants = "variants --reference ref.fa --min-alt-reads 1 x.sam";
    sandbox.ok(&format!("run {variants} -o sites"));
    sandbox.ok(&format!("run {variants} --sites sites/variants.vcf.gz"));
    sandbox.fails("wait 2 -o sites --overwrite", "variants.vcf.gz, which is input");

    let long = "x".repeat(200);
    sandbox.shell(&format!(
        "for day in $(seq 10 40); do sluice --cluster '' run wordcount -o days/{long}$day ref.fa; done
        sluice run wordcount days/*/part-*"
    ));
    sandbox.fails(&format!("fetch 3 -o days/{long}40 --overwrite"), "which is input");
    sandbox.ok("fetch 3 -o sites --overwrite");
}

#[test]
fn overwrite_works_night_after_night_without_extended_attributes() {
    if !has_tool("unshare -rm true") {
        return;
    }
    let sandbox = Sandbox::new();
    sandbox.write("text", "word");
    let run = "sluice run wordcount -o bare/out --overwrite text";
    let said = sandbox.shell(&format!(
        "mkdir bare; unshare -rm sh -ec 'mount -t ramfs none bare; {run}; touch bare/out/*; {run}
        test -e bare/out/.delivered-by-sluice; printf mine 1<>bare/out/part-00000.tsv; ! {run} 2>&1'"
    ));
    assert!(said.contains("holds bare/out/part-00000.tsv"), "{said}");
}

#[test]
fn overwrite_knows_its_input_under_a_second_mount() {
    if !has_tool("unshare -rm true") {
        return;
    }
    let sandbox = Sandbox::new();
    sandbox.write("text", "word");
    let run = "sluice run wordcount -o mount/out --overwrite data/out/part-00000.tsv";
    let said = sandbox.shell(&format!(
        "mkdir mount; sluice run wordcount -o data/out text
        unshare -rm sh -c 'mount --bind data mount; ! {run} 2>&1'"
    ));
    assert!(said.contains("which is input"), "{said}");
}

#[test]
fn overwrite_knows_its_input_through_an_overlay_and_tells_it_from_a_copy() {
    let sandbox = Sandbox::new();
    sandbox.write("text", "word");
    sandbox.shell("mkdir empty view; sluice run wordcount -o data/out text");
    let mount = "mount -t overlay -o lowerdir=data:empty overlay view";
    if sandbox.shell(&format!("unshare -rm {mount} && echo mounted || true")).is_empty() {
        return sluice_testing::skip("it needs an overlay mount in a user namespace");
    }
    let run = "sluice run wordcount -o data/out --overwrite";
    let said = sandbox.shell(&format!("unshare -rm sh -c '{mount}; {run} view/out 2>&1 || true'"));
    assert!(said.contains("which is input"), "{said}");
    let alone = format!("{mount}; touch alone; mount --bind view/out/part-00000.tsv alone");
    let said = sandbox.shell(&format!("unshare -rm sh -c '{alone}; {run} alone 2>&1 || true'"));
    assert!(said.contains("which is input"), "{said}");
    sandbox.shell(&format!("sleep 0.05; cp -a data/out copy; {run} copy"));
}

#[test]
fn a_hangup_leaves_nothing_unless_it_is_ignored() {
    let sandbox = Sandbox::new();
    fs::File::create(sandbox.path("endless")).unwrap().set_len(1_000_000_000_000).unwrap();
    let cases = [("default", "HUP", 129), ("default", "QUIT", 131), ("ignore", "HUP TERM", 130)];
    for (handling, signals, status) in cases {
        let ended = sandbox.shell(&format!(
            "env --{handling}-signal=HUP,QUIT \
                sluice run sort --threads 1 --memory 64MiB -o out endless 2>said &
            until grep -qs mapped said; do sleep 0.05; done
            for signal in {signals}; do kill -$signal $!; done
            wait $! || echo $?; rm said"
        ));
        assert_eq!((ended, sandbox.names(".")), (format!("{status}\n"), vec!["endless".into()]));
    }
}

#[test]
fn the_signals_of_a_batch_system_or_a_limit_leave_nothing() {
    use libc::{SIGALRM, SIGRTMAX, SIGUSR1, SIGUSR2, SIGXCPU, SIGXFSZ};
    let sandbox = Sandbox::new();
    fs::File::create(sandbox.path("endless")).unwrap().set_len(1_000_000_000_000).unwrap();
    for signal in [SIGUSR1, SIGUSR2, SIGALRM, SIGXCPU, SIGXFSZ, SIGRTMAX()] {
        let ended = sandbox.shell(&format!(
            "ulimit -c 0; env --default-signal={signal} \
                sluice run sort --threads 1 --memory 64MiB -o out endless 2>said &
            until grep -qs mapped said; do sleep 0.05; done
            kill -{signal} $!
            wait $! || echo $?; rm said"
        ));
        let status = 128 + signal;
        assert_eq!((ended, sandbox.names(".")), (format!("{status}\n"), vec!["endless".into()]));
    }
}

#[test]
fn ctrl_c_on_one_machine_leaves_nothing() {
    let sandbox = Sandbox::new();
    // A terabyte of zeros takes no room, and is far more than can be read before the signal comes.
    fs::File::create(sandbox.path("endless")).unwrap().set_len(1_000_000_000_000).unwrap();
    let mut run = sandbox.start("run sort --threads 2 --memory 64MiB -o out endless");
    run.until_it_says("mapped");
    run.press_ctrl_c();
    run.ends_with(130);
    assert_eq!(sandbox.names("."), ["endless"]);
}

#[test]
fn bad_input_is_named_and_costs_neither_output_nor_a_worker() {
    let sandbox = Sandbox::new();
    let expected = sandbox.cohort(4_000_000);
    let good = fs::read(sandbox.path("cohort/S001.bam")).unwrap();
    let mut corrupt = good.clone();
    corrupt[good.len() / 2] ^= 0x10;
    let bad: [(&str, &[u8]); 5] = [
        ("empty.bam", b""),
        ("cut.bam", &good[..good.len() / 2]),
        ("unfinished.bam", &good[..good.len() - 28]),
        ("corrupt.bam", &corrupt),
        ("picture.bam", b"\x89PNG\r\n\x1a\n and so on, for more bytes than a header has"),
    ];
    bad.iter().for_each(|(name, bytes)| fs::write(sandbox.path(name), bytes).unwrap());
    std::os::unix::fs::symlink("cohort/S002.bam", sandbox.path("link.bam")).unwrap();
    sandbox.up("--threads 2");
    sandbox.ok("data put damaged --block-size 100kB corrupt.bam");
    let before = sandbox.names(".");

    for place in ["--cluster=", ""] {
        let run = format!("run {VARIANTS} {place} --split-size 100kB -o out cohort/S002.bam");
        for name in
            bad.iter().map(|(name, _)| *name).chain(["missing.bam", "link.bam", "cohort/S002.bam"])
        {
            sandbox.fails(&format!("{run} {name}"), name);
        }
    }
    let failed = sandbox.fails(&format!("run {VARIANTS} -o out data:damaged"), "corrupt.bam");
    assert_eq!((&failed["state"], failed["output"].is_null()), (&"failed".into(), true));
    sandbox.fails(&format!("fetch {} -o out", failed["job"]), "corrupt.bam");
    assert_eq!(sandbox.names("."), before);
    assert_eq!(sandbox.ok("data ls")["datasets"].as_array().unwrap().len(), 1);

    assert_eq!(sandbox.workers_up(), 3);
    sandbox.ok(&format!("run {VARIANTS} -o out cohort/*.bam"));
    assert!(sandbox.vcf("out") == expected);
}

#[test]
fn overwrite_spares_an_output_that_became_input_while_the_next_was_on_its_way() {
    let sandbox = Sandbox::with_cluster("--schedulers 1 --workers 3 --threads 1");
    sandbox.shell("echo old >old; echo new >new");
    sandbox.ok("run wordcount new");
    sandbox.ok("data put text new");
    sandbox.ok("run wordcount -o out old");
    // A job that wants three copies cannot end then.
    sandbox.ok("admin drain worker-3");
    for (job, delivery) in (3..).zip(["fetch 1", "data get text"]) {
        sandbox.signal("worker", Signal::STOP);
        let mut delivery = sandbox.start(&format!("{delivery} -o out --overwrite"));
        let made = "find .sluice-*/*/{job,output} -mindepth 1 2>/dev/null || true";
        until("the delivery has begun", || !sandbox.shell(made).is_empty());
        sandbox.ok("submit wordcount out/part-00000.tsv --copies 3");
        sandbox.signal("worker", Signal::CONT);
        let answer = delivery.ends();
        assert!(answer["error"].to_string().contains("which is input"), "{answer}");
        assert_eq!(sandbox.parts("out"), b"old\t1\n");
        sandbox.ok(&format!("cancel {job}"));
    }
}

/// Overwrites `out` with the count of one word, and returns what that says.
pub fn overwrite_with(sandbox: &Sandbox, word: &str) -> String {
    sandbox.shell(&format!("echo {word} >text; sluice run wordcount -o out --overwrite text 2>&1"))
}

/// Each line of each visible file in `out` and in the folders beside it, without their random digits.
pub fn outputs(sandbox: &Sandbox) -> String {
    let lines = "grep -r '' out* --exclude='.*' | sed -E 's/-[0-9a-f]{10}/-X/; s/\\t1$//'";
    sandbox.shell(&format!("{lines} | LC_ALL=C sort"))
}

#[test]
fn overwrite_keeps_the_old_output_until_the_next_time() {
    for sandbox in [Sandbox::new(), Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2")]
    {
        for word in ["one", "two", "three", "four"] {
            let said = overwrite_with(&sandbox, word);
            assert!(!said.contains("warning"), "{said}");
        }
        assert_eq!(
            outputs(&sandbox),
            "out.previous/part-00000.tsv:three\nout/part-00000.tsv:four\n"
        );
        sandbox.shell("rm -r out; mv out.previous out");
        overwrite_with(&sandbox, "five");
        overwrite_with(&sandbox, "six");
        assert_eq!(sandbox.shell("ls -d out*; cat out*/*"), "out\nout.previous\nfive\t1\nsix\t1\n");
    }
}

#[test]
fn what_no_overwrite_of_this_folder_has_put_into_the_previous_one_is_kept_and_named() {
    let in_place = "out.previous-X/part-00000.tsv:four\nout.previous/part-00000.tsv";
    let aside = |kept: &str| format!("out.kept-X/{kept}\nout.previous/part-00000.tsv:four");
    let other = "sluice run wordcount -o other --overwrite text";
    let scenes = [
        ("echo mine >out.previous/notes".into(), "notes", aside("notes:mine")),
        (
            "printf own 1<>out.previous/part-00000.tsv".into(),
            "part-00000.tsv",
            aside("part-00000.tsv:own"),
        ),
        (
            "rm out.previous/*; cp -a out/* out.previous".into(),
            "part-00000.tsv",
            aside("part-00000.tsv:two"),
        ),
        (
            "rm -r out.previous; cp -a out out.previous".into(),
            "out.previous is kept",
            format!("{in_place}:two"),
        ),
        (
            format!("rm -r out.previous; {other}; {other}; mv other.previous out.previous"),
            "out.previous is kept",
            format!("{in_place}:two"),
        ),
    ];
    for (change, named, left) in scenes {
        let sandbox = Sandbox::new();
        overwrite_with(&sandbox, "one");
        overwrite_with(&sandbox, "two");
        sandbox.shell(&change);
        let said = overwrite_with(&sandbox, "three");
        assert!(said.contains("warning: ") && said.contains(named), "{change}: {said}");
        overwrite_with(&sandbox, "four");
        overwrite_with(&sandbox, "five");
        assert_eq!(outputs(&sandbox), format!("{left}\nout/part-00000.tsv:five\n"), "{change}");
    }
}

#[test]
fn a_previous_output_stays_in_place_while_a_data_set_or_a_job_names_it() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 3");
    // This job cannot end while it lacks a worker for its third copy.
    let submit = "sluice admin drain worker-3; sluice submit wordcount --copies 3 out.previous";
    let adopt = "sluice data adopt kept $PWD/out.previous";
    let scenes = [
        (submit, "text", "sluice cancel 3; sluice admin undrain worker-3"),
        (adopt, "text", "sluice data rm kept"),
        (adopt, "--cluster= text", "sluice data rm kept"),
        ("true", "out.previous", "true"),
        ("true", "--cluster= out.previous", "true"),
    ];
    for (begin, arguments, end) in scenes {
        overwrite_with(&sandbox, "one");
        overwrite_with(&sandbox, "two");
        let run = format!("sluice run wordcount -o out --overwrite {arguments} 2>&1");
        let said = sandbox.shell(&format!("{begin}; {run}; {run}"));
        assert!(said.contains("out.previous is kept"), "{begin} {arguments}: {said}");
        assert_eq!(sandbox.shell("cat out.previous/*"), "one\t1\n");
        sandbox.shell(end);
        overwrite_with(&sandbox, "three");
        assert_eq!(sandbox.shell("ls -d out*"), "out\nout.previous\n");
    }
}

#[test]
fn a_large_output_is_not_read_again_and_is_kept_if_anything_was_done_to_it() {
    if !has_tool("strace -o /dev/null true") {
        return;
    }
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    sandbox.shell(
        "truncate -s 65M large; echo small >small; sluice data put set large small
        sluice data put little small; sluice data put other small; sluice data get set -o out",
    );
    let get = "sluice data get little -o out --overwrite 2>&1";
    let traced = format!("strace -f -y -A -o trace -e trace=read,pread64,mmap {get}");
    let [next, traced_next] = [get, &traced].map(|command| command.replace("little", "other"));
    sandbox.shell(&format!(
        "{traced}; {traced}; test -e out.previous/large; {traced_next}; ! grep /large trace"
    ));
    assert_eq!(sandbox.shell("ls out*/*"), "out.previous/small\nout/small\n");

    let said = sandbox.shell(&format!(
        "sluice data get set -o out --overwrite; touch -r out/large then
        printf mine | dd of=out/large bs=1 seek=40000000 conv=notrunc status=none
        touch -r then out/*; {get}; {next}"
    ));
    assert!(said.contains("until you remove it: large\n"), "{said}");
    sandbox.shell("grep -q mine out.kept-*/large");
}

/// The command is killed before each of its renames and deletions in turn, with or without the exchange
/// that NFS lacks.
#[test]
fn an_overwrite_that_is_killed_at_any_step_loses_nothing() {
    if !has_tool("strace -o /dev/null true") {
        return;
    }
    let run = "sluice run wordcount --threads 1 -o out --overwrite text";
    let steps = (1..=5).flat_map(|nth| ["rename", "renameat2", "unlink"].map(|call| (call, nth)));
    let mut kills = 0;
    for ((call, nth), has_exchange) in steps.flat_map(|step| [(step, true), (step, false)]) {
        let sandbox = Sandbox::new();
        overwrite_with(&sandbox, "one");
        overwrite_with(&sandbox, "two");
        let nfs = if has_exchange { "" } else { "-e inject=renameat2:error=EINVAL" };
        let kill = format!("-e inject={call}:signal=KILL:when={nth}");
        let killed = sandbox.shell(&format!(
            "echo mine >out.previous/notes; echo three >text
            strace -f -o trace {kill} {nfs} {run} >&2 || echo killed; rm -rf .sluice-*"
        ));
        kills += killed.lines().count();
        let left = outputs(&sandbox);
        assert!(left.contains(":two\n") && left.contains(":mine\n"), "{call} {nth}: {left}");
        assert!(!has_exchange || left.contains("out/part-00000.tsv"), "{call} {nth}: {left}");
        overwrite_with(&sandbox, "four");
        assert!(outputs(&sandbox).contains(":mine\n"), "{call} {nth}");
    }
    assert!(kills >= 8, "{kills}");
}

#[test]
fn a_late_write_to_an_old_output_outlasts_every_overwrite() {
    let sandbox = Sandbox::new();
    sandbox.shell("echo old >old; echo new >new");
    sandbox.write(
        "edit.py",
        r#"
import ctypes, mmap, os, subprocess, sys
way = sys.argv[1]
# The command cannot see the writer.
alone = "unshare --pid --fork --mount-proc "
if subprocess.run(alone + "true", shell=True).returncode:
    alone = ""
file = os.open("out/part-00000.tsv", os.O_RDONLY if way == "read" else os.O_RDWR)
if way == "map":
    map_file = ctypes.CDLL(None).mmap
    map_file.restype = ctypes.c_void_p
    page = map_file(None, ctypes.c_size_t(3), mmap.PROT_WRITE, mmap.MAP_SHARED, file, ctypes.c_long(0))
    os.close(file)
run = lambda: subprocess.run(alone + "sluice run wordcount -o out --overwrite new 2>&1", shell=True, check=True)
for _ in range(int(sys.argv[2])): run()
if way == "map": ctypes.memmove(page, b"own", 3)
if way == "write": os.write(file, b"own")
run()
run()
"#,
    );
    for (way, overwrites) in [("write", 1), ("map", 1), ("read", 1), ("write", 2), ("map", 2)] {
        sandbox.shell("rm -rf out*; sluice run wordcount -o out old");
        let said = sandbox.shell(&format!("python3 edit.py {way} {overwrites}"));
        let kept = if way == "read" { "" } else { "out.kept-X/part-00000.tsv:own\n" };
        let others = "out.previous/part-00000.tsv:new\nout/part-00000.tsv:new\n";
        assert_eq!(outputs(&sandbox), format!("{kept}{others}"), "{way}");
        assert_eq!(said.contains("out.kept-"), way != "read", "{said}");
    }
}

#[test]
fn an_old_output_is_kept_in_sight_if_the_exchange_cannot_be_synced() {
    let sandbox = Sandbox::unprivileged();
    sandbox.shell("echo word >text");
    sandbox.ok("run wordcount -o drop/out text");
    sandbox.shell("chmod 333 drop");
    sandbox.fails("run wordcount -o drop/out --overwrite text", "drop/out.previous-");
    sandbox.shell("chmod 755 drop");
    assert!(!sandbox.names("drop").iter().any(|name| name.starts_with('.')));
}

#[test]
fn a_folder_that_is_replaced_keeps_its_mode_and_its_group() {
    let sandbox = Sandbox::new();
    let script = r#"
        umask 022; echo word >text; run() { sluice run wordcount text "$@" >&2; }
        mkdir -m 700 empty; run -o empty
        run -o earlier; chmod 750 earlier; run -o earlier --overwrite
        # Root can give a folder any group, and others one of their own.
        mkdir team; chgrp 4005 team 2>/dev/null || chgrp "$(id -G | awk '{ print $NF }')" team
        chmod 2770 team; group=$(stat -c %g team); run -o team
        stat -c %a empty earlier team; stat -c %g team team/* | grep -vx "$group" || true"#;
    assert_eq!(sandbox.shell(script), "700\n750\n2770\n");
}

#[test]
fn a_folder_that_is_replaced_keeps_its_access_list() {
    let sandbox = Sandbox::new();
    // Besides the owner, user 4005 may read. The mode is then 750, though the group may not.
    let script = r#"
import os, struct, subprocess
entries = [(1, 7, -1), (2, 5, 4005), (4, 0, -1), (16, 5, -1), (32, 0, -1)]
name, acl = "system.posix_acl_access", b"\2\0\0\0" + b"".join(struct.pack("<HHi", *it) for it in entries)
os.mkdir("out")
try:
    os.setxattr("out", name, acl)
except OSError:
    exit()
subprocess.run("echo word >text; sluice run wordcount text -o out", shell=True, check=True)
assert os.getxattr("out", name) == acl

# In a container without that user, the list can be read but not set.
if subprocess.run("unshare -Ur true", shell=True).returncode == 0:
    os.mkdir("team")
    os.setxattr("team", "system.posix_acl_default", acl)
    os.mkdir("team/out")
    for folder in ["out", "team/out"]:
        subprocess.run(f"unshare -Ur sluice run wordcount text -o {folder} --overwrite", shell=True, check=True)
        assert os.stat(folder).st_mode & 0o777 == 0o700, folder
"#;
    sandbox.write("acl.py", script);
    sandbox.shell("python3 acl.py");
}

#[test]
fn a_folder_that_is_replaced_in_a_container_takes_no_user_from_the_folder_above() {
    let sandbox = Sandbox::new();
    let script = r#"
import os, struct, subprocess
def acl(user):
    entries = [(1, 7, -1), (2, 5, user), (4, 0, -1), (16, 5, -1), (32, 0, -1)]
    return b"\2\0\0\0" + b"".join(struct.pack("<HHi", *it) for it in entries)
access = "system.posix_acl_access"
try:
    os.mkdir("team")
    os.setxattr("team", "system.posix_acl_default", acl(4005))
    os.mkdir("team/out")
    os.setxattr("team/out", access, acl(4006))
    subprocess.run("unshare -Ur true", shell=True, check=True)
except (OSError, subprocess.CalledProcessError):
    exit()
subprocess.run("echo word >text; unshare -Ur sluice run wordcount text -o team/out >&2", shell=True, check=True)
# The group's bits are the most that any entry of the list may give.
if os.stat("team/out").st_mode & 0o077:
    print("it is open to 4005")
"#;
    sandbox.write("acl.py", script);
    let said = sandbox.shell("python3 acl.py");
    assert!(said.is_empty(), "the output is open to another user: {said}");
}

/// Each of the first calls of each kind fails in turn, as on NFS.
#[test]
fn a_passing_error_in_reading_the_old_folder_does_not_let_overwrite_delete_the_input() {
    if !has_tool("strace -o /dev/null true") {
        return;
    }
    let sandbox = Sandbox::new();
    sandbox.write("text", "one two two");
    sandbox.ok("run wordcount -o words text");
    let before = sandbox.parts("words");
    for call in ["openat", "getdents64"] {
        for nth in 1..=6 {
            sandbox.shell(&format!(
                "strace -f -o trace-{call}-{nth} -P \"$(realpath words)\" -e trace={call} \
                 -e inject={call}:error=ESTALE:when={nth} \
                 sluice run wordcount --threads 1 -o words --overwrite words || true"
            ));
            assert_eq!(sandbox.parts("words"), before, "{call} {nth}");
        }
        sandbox.shell(&format!("grep -q INJECTED trace-{call}-1"));
    }
}

#[test]
fn an_error_in_reading_a_folders_permissions_publishes_nothing_in_its_place() {
    if !has_tool("strace -o /dev/null true") {
        return;
    }
    let sandbox = Sandbox::new();
    sandbox.write("text", "secret");
    for call in ["statx", "getxattr"] {
        sandbox.shell(&format!(
            "mkdir -m 700 {call}
            strace -f -o trace -P \"$(realpath {call})\" -e trace={call} -e inject={call}:error=EIO \
                sluice run wordcount -o {call} text || true
            grep -q INJECTED trace"
        ));
        assert!(sandbox.names(call).is_empty(), "{call}");
    }
}
