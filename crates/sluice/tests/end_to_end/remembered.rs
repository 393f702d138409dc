//! What is taken away stays so, and the workers remember it for a restore or a rollback.

use crate::backup::wipe_and_restore;
use crate::samples::{columns, write_file};
use crate::sandbox::{Sandbox, VARIANTS, until};
use sluice::local_cluster::Signal;

/// Afterwards only the catalog can tell whose those reads were.
fn until_erased(sandbox: &Sandbox) {
    until("the withdrawn reads are erased", || {
        let store = sandbox.ok("data ls cohort")["stores"][0].take();
        store["former_files"] == 0 && store["files_to_erase"] == 0
    });
}

#[test]
fn changes_name_whom_a_restore_withdraws_again_though_the_last_output_is_removed() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 2");
    for sample in ["S1", "S2", "S3"] {
        write_file(&sandbox, sample, &[sample]);
    }
    sandbox.ok("data put cohort cohort/S1.sam cohort/S2.sam cohort/S3.sam");
    let night = format!("run {VARIANTS} --deliver changes --overwrite -o night data:cohort");
    let first = sandbox.ok(&night)["job"].take();
    sandbox.ok("admin backup before");
    sandbox.ok("data withdraw cohort S2");
    // The workers have heard of it by the time that they have stored this.
    sandbox.ok("data put later cohort/S1.sam");

    wipe_and_restore(&sandbox, "before");
    until("the withdrawal is made again", || {
        sandbox.ok("data ls cohort")["files"].as_array().unwrap().len() == 2
    });
    sandbox.ok(&format!("data rm job-{first}"));
    until_erased(&sandbox);
    sandbox.ok(&night);
    assert_eq!(sandbox.shell("tail -n +3 night/changes.tsv").trim(), "S2\twithdrawn");
}

#[test]
fn changes_never_omit_a_sample_whose_reads_a_relabel_has_given_to_a_withdrawn_one() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 2");
    for sample in ["S1", "S2", "S3"] {
        write_file(&sandbox, sample, &[sample]);
    }
    sandbox.ok("data put cohort cohort/S1.sam cohort/S2.sam cohort/S3.sam");
    sandbox.ok("data withdraw cohort S3");
    let night = format!("run {VARIANTS} --deliver changes data:cohort");
    let first = sandbox.ok(&format!("{night} -o first"))["job"].take();
    sandbox.shell("printf 'file\\tsample\\nS1.sam\\tS1\\nS2.sam\\tS3\\n' > sheet.tsv");
    sandbox.ok("data relabel cohort --sample-sheet sheet.tsv");
    sandbox.ok(&format!("data rm job-{first}"));
    until_erased(&sandbox);

    sandbox.ok(&format!("{night} -o second"));
    assert_eq!(sandbox.shell("tail -n +3 second/changes.tsv"), "S2\twithdrawn\n");
}

#[test]
fn a_withdrawal_outlasts_a_restore_and_a_rollback() {
    for is_rollback in [false, true] {
        let sandbox = Sandbox::with_cluster("--threads 1 --workers 2");
        for (stem, samples) in [("S1", &["S1"][..]), ("S2", &["S2"]), ("mixed", &["S2", "S3"])] {
            write_file(&sandbox, stem, samples);
        }
        let folder = sandbox.path("cohort").display().to_string();
        sandbox.ok(&format!("data adopt cohort {folder}"));
        let night = format!("run {VARIANTS} --deliver changes --overwrite -o night data:cohort");
        sandbox.ok(&night);
        sandbox.ok("admin backup before");
        sandbox.signal("scheduler", Signal::KILL);
        sandbox.shell("mkdir old; cp -a cluster/scheduler-? old");
        sandbox.restart();
        sandbox.ok("data withdraw cohort S1 S2");
        sandbox.ok("data readmit cohort S1");
        // The workers have heard of both by the time that they have stored this.
        sandbox.ok("data put later cohort/S1.sam");

        if is_rollback {
            sandbox.signal("scheduler", Signal::KILL);
            sandbox.shell("rm -r cluster/scheduler-?/*; cp -a old/* cluster");
            sandbox.restart();
        } else {
            wipe_and_restore(&sandbox, "before");
        }
        assert_eq!(columns(&sandbox, &sandbox.ok(&night)), "S1 S3");
        assert!(sandbox.shell("cat night/changes.tsv").contains("S2\twithdrawn"));
        assert!(sandbox.shell("sluice data add cohort cohort/S2.sam 2>&1").contains("stay out"));
    }
}

#[test]
fn a_restore_knows_the_rack_of_a_worker_that_is_away() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 3");
    sandbox.ok("admin backup before");
    sandbox.signal("worker", Signal::KILL);
    sandbox
        .shell("for n in 1 2 3; do echo \"rack = 'r$((n / 3))'\" >> cluster/worker-$n.toml; done");
    sandbox.restart();
    sandbox.write("reads", "genome\n");
    sandbox.ok("data put --copies 3 first reads");

    sandbox.signal("worker-3", Signal::STOP);
    sandbox.signal("scheduler", Signal::KILL);
    let _schedulers = restored_schedulers(&sandbox);
    until("two workers are back", || sandbox.workers_up() == 2);
    let away = sandbox.nodes().workers.into_iter().find(|worker| worker.name == "worker-3");
    assert_eq!(away.and_then(|worker| worker.rack).as_deref(), Some("r1"));
}

#[test]
fn a_folder_is_unshared_with_those_below_it_also_by_way_of_a_link() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1");
    sandbox.write("tumours/2026/jane", "genome\n");
    sandbox.shell("ln -s tumours link");
    sandbox.ok("credentials issue cluster/credentials --user ada");
    let path = |name| sandbox.path(name).display().to_string();
    let job = "--credential cluster/credentials/client-ada.pem run wordcount tumours/2026/jane";
    for above in ["tumours", "link"] {
        sandbox.ok(&format!("share {} ada bob", path("tumours/2026")));
        sandbox.ok(job);
        let said = sandbox.shell(&format!("sluice unshare {} ada", path(above)));
        assert!(said.ends_with("2026 is still shared with bob\n"), "{said}");
        sandbox.fails(job, "shared");
    }
}

#[test]
fn a_restored_cluster_does_not_count_from_before_changes_that_it_has_lost() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 2");
    ["S1", "S2"].iter().for_each(|name| write_file(&sandbox, name, &[name]));
    sandbox.ok("data put cohort cohort/S1.sam");
    let night = format!("run {VARIANTS} --deliver changes --overwrite -o night data:cohort");
    sandbox.ok(&night);
    sandbox.ok("admin backup before");
    sandbox.ok("data add cohort cohort/S2.sam");
    sandbox.ok(&night);
    wipe_and_restore(&sandbox, "before");
    sandbox.fails(&night, "you may have the changes of job 2");
    sandbox.ok(&format!("{night} --since none"));
    sandbox.ok(&night);
}

#[test]
fn a_worker_that_has_missed_a_readmission_does_not_undo_it_after_a_restore() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 3");
    ["S1", "S2"].iter().for_each(|name| write_file(&sandbox, name, &[name]));
    write_file(&sandbox, "mixed", &["S3", "S4"]);
    sandbox.ok("data put cohort cohort/mixed.sam");
    sandbox.ok("admin backup before");
    sandbox.ok("data withdraw cohort S3");
    sandbox.ok("data put --copies 3 first cohort/S1.sam");
    sandbox.signal("worker-3", Signal::KILL);
    sandbox.ok("data readmit cohort S3");
    sandbox.ok("data put second cohort/S2.sam");

    ["scheduler", "worker-1", "worker-2"]
        .iter()
        .for_each(|name| sandbox.signal(name, Signal::KILL));
    let _schedulers = restored_schedulers(&sandbox);
    let _workers = [3, 2, 1].map(|id| {
        let worker = sandbox.start(&format!("worker --config cluster/worker-{id}.toml"));
        until("it has joined", || sandbox.workers_up() == 4 - id);
        worker
    });
    assert_eq!(columns(&sandbox, &sandbox.ok(&format!("run {VARIANTS} data:cohort"))), "S3 S4");
}

const EVE_GETS: &str = "--credential eve.pem data get cohort -o got";
const REVOKE: &str = "credentials revoke cluster/credentials client-eve";
const UNSHARE: &str = "unshare data:cohort eve";
const WITHDRAW: &str = "data withdraw cohort S2";

/// Each of three workers has all of a data set that Eve may read.
fn shared_with_eve() -> Sandbox {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 3");
    ["S1", "S2"].iter().for_each(|name| write_file(&sandbox, name, &[name]));
    sandbox.ok("data put --copies 3 cohort cohort/S1.sam cohort/S2.sam");
    sandbox.ok("credentials issue cluster/credentials --user eve");
    sandbox.shell("cp cluster/credentials/client-eve.pem eve.pem");
    sandbox.ok("share data:cohort eve");
    sandbox
}

#[test]
fn a_worker_that_has_missed_a_withdrawal_does_not_end_the_wait_after_a_rollback() {
    for command in [REVOKE, UNSHARE, WITHDRAW] {
        let sandbox = shared_with_eve();
        sandbox.signal("scheduler", Signal::KILL);
        sandbox.shell("cp -a cluster/scheduler-1 old");
        sandbox.restart();
        sandbox.signal("worker-3", Signal::KILL);
        sandbox.ok(command);
        for node in ["worker-1", "worker-2", "scheduler"] {
            sandbox.signal(node, Signal::KILL);
        }
        sandbox.shell("rm -r cluster/scheduler-1 cluster/worker-2; mv old cluster/scheduler-1");
        let start = |kind, id| sandbox.start(&format!("{kind} --config cluster/{kind}-{id}.toml"));
        // Nor does one that has lost its disk.
        let _nodes = [start("scheduler", 1), start("worker", 2), start("worker", 3)];
        until("it names the worker that it waits for", || {
            let said = sandbox.shell(&format!("sluice --timeout 1s {EVE_GETS} 2>&1 || true"));
            assert!(!sandbox.path("got/S2.sam").exists(), "`{command}` is undone");
            said.contains("such as worker-1)")
        });
        let _witness = start("worker", 1);
        match command {
            REVOKE => sandbox.fails(EVE_GETS, "revoked"),
            UNSHARE => sandbox.fails(EVE_GETS, "share"),
            _ => sandbox.ok(EVE_GETS),
        };
        assert!(!sandbox.path("got/S2.sam").exists());
    }
}

#[test]
fn a_withdrawal_is_in_force_at_once_but_confirmed_only_when_most_workers_have_stored_it() {
    let sandbox = shared_with_eve();
    ["worker-1", "worker-2"].iter().for_each(|name| sandbox.signal(name, Signal::KILL));
    for command in [UNSHARE, REVOKE, WITHDRAW] {
        sandbox.exits(4, &format!("--timeout 5s {command}"), "could still undo it");
    }
    sandbox.fails(EVE_GETS, "revoked");
    sandbox.restart();
    [UNSHARE, REVOKE, WITHDRAW].iter().for_each(|command| _ = sandbox.ok(command));
}

#[test]
fn pileups_that_were_kept_by_path_go_with_a_withdrawal_also_on_a_worker_that_was_down() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 3");
    write_file(&sandbox, "S1", &["S1"]);
    write_file(&sandbox, "hers", &["Wanda_Example"]);
    let holders =
        || sandbox.shell("grep -rlas Wanda_Example cluster/worker-?/kept | cut -d/ -f2 || true");
    until("her pileups are kept", || {
        sandbox.ok(&format!("run {VARIANTS} cohort/hers.sam"));
        !holders().is_empty()
    });
    sandbox.ok("data put cohort cohort/S1.sam cohort/hers.sam");
    sandbox.signal(holders().lines().next().unwrap(), Signal::KILL);
    sandbox.ok("data withdraw cohort Wanda_Example");
    sandbox.restart();
    until("her pileups are gone", || holders().is_empty());
}

#[test]
fn a_restore_does_not_bring_back_a_file_that_had_left_before_her_withdrawal() {
    let sandbox = Sandbox::with_cluster("--threads 1 --workers 2");
    for (stem, sample) in [("S1", "S1"), ("S2", "S2"), ("lane", "S2")] {
        write_file(&sandbox, stem, &[sample]);
        sandbox.shell(&format!("sed -i '1a @CO\t{stem}' cohort/{stem}.sam"));
    }
    sandbox.ok("data put cohort cohort/S1.sam cohort/S2.sam cohort/lane.sam");
    sandbox.ok("admin backup before");
    sandbox.shell("sed -i '1a @CO\tagain' cohort/S2.sam");
    sandbox.ok("data add cohort --replace cohort/S2.sam");
    sandbox.ok("data drop cohort lane.sam");
    sandbox.ok("data withdraw cohort S2");
    wipe_and_restore(&sandbox, "before");
    let listed = sandbox.shell("sluice data ls cohort");
    assert_eq!(
        ["S1.sam", "S2.sam", "lane.sam"].map(|name| listed.contains(name)),
        [true, false, false]
    );
}

#[test]
fn a_revoked_users_jobs_fail_unless_she_keeps_a_credential() {
    let sandbox = shared_with_eve();
    (1..=3).for_each(|worker| _ = sandbox.ok(&format!("admin drain worker-{worker}")));
    sandbox.ok("--credential eve.pem submit wordcount data:cohort");
    sandbox.ok("submit wordcount data:cohort");
    let has_failed = |job: usize| sandbox.ok("jobs")["jobs"][job - 1]["state"] == "failed";
    sandbox.ok("credentials issue cluster/credentials --user eve");
    sandbox.ok(&format!("{REVOKE} --keep-newest"));
    assert_eq!([1, 2].map(has_failed), [false, false]);
    sandbox.ok(REVOKE);
    assert_eq!([1, 2].map(has_failed), [true, false]);
}

#[test]
fn a_revoked_operators_jobs_are_told_by_his_credential_and_not_by_his_login_name() {
    let sandbox = shared_with_eve();
    (1..=3).for_each(|worker| _ = sandbox.ok(&format!("admin drain worker-{worker}")));
    for (holder, login) in [("bob", "rsmith"), ("ada", "bob")] {
        sandbox.ok(&format!("credentials issue cluster/credentials --operator {holder}"));
        let credential = format!("--credential cluster/credentials/operator-{holder}.pem");
        sandbox.shell(&format!("USER={login} sluice {credential} submit wordcount data:cohort"));
    }
    sandbox.ok("credentials revoke cluster/credentials operator-bob");
    let has_failed = |job: usize| sandbox.ok("jobs")["jobs"][job - 1]["state"] == "failed";
    assert_eq!([1, 2].map(has_failed), [true, false]);
}

#[test]
fn the_jobs_of_the_shared_operator_credential_fail_when_it_is_revoked() {
    for holder in ["operator", "cluster/credentials/operator.pem"] {
        let sandbox = shared_with_eve();
        (1..=3).for_each(|worker| _ = sandbox.ok(&format!("admin drain worker-{worker}")));
        sandbox.ok("credentials issue cluster/credentials --operator ada");
        let ada = "--credential cluster/credentials/operator-ada.pem";
        for credential in ["", ada] {
            sandbox.shell(&format!("USER=ada sluice {credential} submit wordcount data:cohort"));
        }
        sandbox.ok(&format!("{ada} credentials revoke cluster/credentials {holder}"));
        let jobs = sandbox.ok(&format!("{ada} jobs"))["jobs"].take();
        assert_eq!([0, 1].map(|job| jobs[job]["state"] == "failed"), [true, false]);
    }
}

#[test]
fn pileups_that_an_earlier_job_keeps_by_path_go_when_it_has_ended() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 2");
    write_file(&sandbox, "S1", &["S1"]);
    write_file(&sandbox, "hers", &["Wanda_Example"]);
    let is_kept =
        || !sandbox.shell("grep -rlas Wanda_Example cluster/worker-?/kept || true").is_empty();
    until("her pileups are kept", || {
        sandbox.ok(&format!("run {VARIANTS} cohort/hers.sam"));
        is_kept()
    });
    sandbox.ok("data put cohort cohort/S1.sam cohort/hers.sam");
    (1..=2).for_each(|worker| _ = sandbox.ok(&format!("admin drain worker-{worker}")));
    let job = sandbox.ok(&format!("submit {VARIANTS} cohort/hers.sam"))["job"].clone();
    sandbox.ok("data withdraw cohort Wanda_Example");
    (1..=2).for_each(|worker| _ = sandbox.ok(&format!("admin undrain worker-{worker}")));
    sandbox.ok(&format!("wait {job}"));
    until("her pileups are gone", || !is_kept());
}

#[test]
fn a_worker_stores_a_withdrawal_as_soon_as_it_can() {
    let sandbox = shared_with_eve();
    let draft = sandbox.path("cluster/worker-1/withdrawals.new");
    until("a folder is in the way of its draft", || std::fs::create_dir(&draft).is_ok());
    sandbox.ok("share data:cohort Wanda_Example");
    sandbox.ok("unshare data:cohort Wanda_Example");
    std::fs::remove_dir(draft).unwrap();
    let search = "grep -las Wanda_Example cluster/worker-1/withdrawals || true";
    until("it is stored", || !sandbox.shell(search).is_empty());
}

pub fn restored_schedulers(sandbox: &Sandbox) -> impl Sized + use<> {
    sandbox.shell("rm -r cluster/scheduler-?");
    [1, 2, 3].map(|id| {
        sandbox.start(&format!("scheduler --config cluster/scheduler-{id}.toml --restore before"))
    })
}

#[test]
fn only_the_holder_of_the_authority_goes_on_without_workers_that_may_know_of_a_revocation() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 3");
    sandbox.ok("credentials issue cluster/credentials --operator eve");
    sandbox.shell("mv cluster/credentials/operator-eve.pem eve.pem");
    sandbox.ok("data put --copies 3 any cluster/credentials/ca.pem");
    ["scheduler", "worker-2", "worker-3"]
        .iter()
        .for_each(|name| sandbox.signal(name, Signal::KILL));
    let _scheduler = sandbox.start("scheduler --config cluster/scheduler-1.toml");
    sandbox.fails("--credential eve.pem admin drain worker-2", "--operator recovery-");
    (2..=3).for_each(|worker| _ = sandbox.ok(&format!("admin drain worker-{worker}")));
    sandbox.ok("data ls");
}

#[test]
fn a_revoked_users_job_fails_again_after_a_rollback() {
    let sandbox = shared_with_eve();
    (1..=3).for_each(|worker| _ = sandbox.ok(&format!("admin drain worker-{worker}")));
    sandbox.ok("--credential eve.pem submit wordcount data:cohort");
    sandbox.ok("submit wordcount data:cohort");
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.shell("mkdir old; cp -a cluster/scheduler-? old");
    sandbox.restart();
    sandbox.ok(REVOKE);
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.shell("rm -r cluster/scheduler-?/*; cp -a old/* cluster");
    sandbox.restart();
    let has_failed = |job: usize| sandbox.ok("jobs")["jobs"][job - 1]["state"] == "failed";
    until("her job fails", || has_failed(1));
    assert!(!has_failed(2));
}

#[test]
fn a_revoked_users_job_does_not_commit_on_the_workers_that_have_missed_the_revocation() {
    let sandbox = Sandbox::with_cluster("--threads 1 --schedulers 1 --workers 5");
    let kill = |workers: &[u32]| {
        workers.iter().for_each(|id| sandbox.signal(&format!("worker-{id}"), Signal::KILL));
    };
    let start = |id: u32| sandbox.start(&format!("worker --config cluster/worker-{id}.toml"));
    sandbox.ok("credentials issue cluster/credentials --user eve");
    sandbox.shell("mkdir text; echo some words >text/a; sluice share $PWD/text eve");
    kill(&[1, 2, 3, 4, 5]);
    until("no worker is up", || sandbox.workers_up() == 0);
    sandbox.ok("--credential cluster/credentials/client-eve.pem submit wordcount text/a");
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.shell("cp -a cluster/scheduler-1 old");

    // These three store the revocation, and cannot read the job's input.
    sandbox.shell(r#"sed -i "s|^root = .*|root = [\"$PWD/cluster\"]|" cluster/worker-[345].toml"#);
    let scheduler = sandbox.start("scheduler --config cluster/scheduler-1.toml");
    let informed = [3, 4, 5].map(start);
    sandbox.ok(REVOKE);
    assert_eq!(sandbox.ok("jobs")["jobs"][0]["state"], "failed");
    drop((scheduler, informed));

    sandbox.shell("rm -r cluster/scheduler-1; mv old cluster/scheduler-1");
    let _scheduler = sandbox.start("scheduler --config cluster/scheduler-1.toml");
    let _uninformed = [1, 2].map(start);
    until("its part has two copies", || sandbox.blobs().len() >= 2);
    let _informed = [3, 4, 5].map(start);
    until("her job ends", || sandbox.status(1).state.is_final());
    assert_eq!(sandbox.ok("jobs")["jobs"][0]["state"], "failed");
}

#[test]
fn a_revoked_users_cancelled_job_does_not_run_after_a_rollback() {
    let sandbox = shared_with_eve();
    (1..=3).for_each(|worker| _ = sandbox.ok(&format!("admin drain worker-{worker}")));
    sandbox.ok("--credential eve.pem submit wordcount data:cohort");
    sandbox.ok("submit wordcount data:cohort");
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.shell("mkdir old; cp -a cluster/scheduler-? old");
    sandbox.restart();
    sandbox.ok("cancel 1");
    sandbox.ok(REVOKE);
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.shell("rm -r cluster/scheduler-?/*; cp -a old/* cluster");
    sandbox.restart();
    (1..=3).for_each(|worker| _ = sandbox.ok(&format!("admin undrain worker-{worker}")));
    sandbox.ok("wait 2");
    until("her job ends", || sandbox.status(1).state.is_final());
    assert_eq!(sandbox.ok("jobs")["jobs"][0]["state"], "failed");
}

#[test]
fn the_job_of_a_user_who_was_revoked_and_let_in_again_outlasts_a_restart() {
    let sandbox = shared_with_eve();
    sandbox.ok(REVOKE);
    sandbox.ok("credentials issue cluster/credentials --user eve");
    (1..=3).for_each(|worker| _ = sandbox.ok(&format!("admin drain worker-{worker}")));
    sandbox.ok("--credential cluster/credentials/client-eve.pem submit wordcount data:cohort");
    sandbox.signal("scheduler", Signal::KILL);
    sandbox.restart();
    (1..=3).for_each(|worker| _ = sandbox.ok(&format!("admin undrain worker-{worker}")));
    sandbox.ok("wait 1");
}
