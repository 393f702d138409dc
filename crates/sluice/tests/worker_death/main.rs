//! A worker's death at any point costs time only: the VCF is still, byte for byte, one machine's.
//!
//! Each test holds a worker in one phase, checks that the job is there, and kills it with SIGKILL.
//! The cluster's nodes and clients are this same binary, whose `variants` can be held at gates.

mod crashing;
#[path = "../sandbox/mod.rs"]
mod sandbox;
mod trap;

use libtest_mimic::{Arguments, Trial};
use sandbox::{Running, Sandbox, VARIANTS, until};
use sluice::local_cluster::Signal;
use sluice_protocol::{JobReport, JobState, Purpose};
use std::process::ExitCode;
use trap::{Gate, Gated, POISON_AT, Tripwire};

fn main() -> ExitCode {
    let arguments: Vec<_> = std::env::args().collect();
    if arguments.iter().any(|word| ["--json", "--config", "executor"].contains(&&**word)) {
        return sluice::main(sluice::registry().with::<Gated>().with::<crashing::Crashing>());
    }
    let tests = [
        ("while_it_maps", while_it_maps as fn(Scenario)),
        ("while_it_maps_and_returns_at_once", while_it_maps_and_returns_at_once),
        ("again_and_again_in_one_split", again_and_again_in_one_split),
        ("but_a_crash_fails_only_its_job", but_a_crash_fails_only_its_job),
        (
            "and_a_bad_file_fails_the_job_before_any_map",
            and_a_bad_file_fails_the_job_before_any_map,
        ),
        ("and_so_does_one_in_any_other_task", and_so_does_one_in_any_other_task),
        ("in_a_shuffle_transfer", in_a_shuffle_transfer),
        ("while_it_reduces", while_it_reduces),
        ("while_a_part_is_copied", while_a_part_is_copied),
        ("just_after_the_commit", just_after_the_commit),
        ("while_the_output_is_fetched", while_the_output_is_fetched),
        ("and_nobody_can_repeat_its_rendering", and_nobody_can_repeat_its_rendering),
    ];
    let trials = tests.map(|(name, test)| {
        Trial::test(name, move || {
            test(Scenario::begin());
            Ok(())
        })
    });
    libtest_mimic::run(&Arguments::from_args(), trials.into()).exit_code()
}

/// Four workers, a cohort of which they hold two copies, and its right answer.
struct Scenario {
    sandbox: Sandbox,
    expected: Vec<u8>,
}

impl Scenario {
    fn begin() -> Scenario {
        let sandbox = Sandbox::of(std::env::current_exe().unwrap());
        let expected = sandbox.cohort(24_000_000);
        sandbox.up("--workers 4 --threads 1");
        sandbox.ok("data put --copies 2 cohort --block-size 200kB cohort/*.bam");
        Scenario { sandbox, expected }
    }

    fn run(&self, input: &str) -> Running {
        let mut run = self
            .sandbox
            .start(&format!("run {VARIANTS} --split-size 200kB --reducers 4 -o out {input}"));
        run.until_it_says("job 1");
        run
    }

    /// Kills a worker while the job runs, and returns how far the job had come.
    fn kill(&self, worker: &str) -> JobReport {
        let status = self.sandbox.status(1);
        assert_eq!(status.state, JobState::Running);
        self.sandbox.signal(worker, Signal::KILL);
        status.report
    }

    fn ends_well(&self, client: Running) {
        client.ends_with(0);
        assert!(self.sandbox.vcf("out") == self.expected, "the VCF differs from one machine's");
    }
}

fn while_it_maps(scenario: Scenario) {
    let gate = Gate::close(&scenario.sandbox, "map");
    let run = scenario.run("data:cohort");
    let then = scenario.kill(&gate.caught(&scenario.sandbox));
    assert!((1..then.input_bytes).contains(&then.mapped_bytes), "{then:?}");
    gate.open();
    scenario.ends_well(run);
}

fn while_it_maps_and_returns_at_once(scenario: Scenario) {
    let gate = Gate::close(&scenario.sandbox, "map");
    let run = scenario.run("data:cohort");
    let then = scenario.kill(&gate.caught(&scenario.sandbox));
    assert!((1..then.input_bytes).contains(&then.mapped_bytes), "{then:?}");
    scenario.sandbox.restart();
    gate.open();
    scenario.ends_well(run);
}

/// Puts the first file under the name that the job looks out for. Its reads name their sample.
fn poison(sandbox: &Sandbox) {
    let first = sandbox.names("cohort").into_iter().find(|name| name.ends_with(".bam")).unwrap();
    std::fs::rename(sandbox.path("cohort").join(first), sandbox.path("cohort/poison.bam")).unwrap();
}

fn again_and_again_in_one_split(scenario: Scenario) {
    poison(&scenario.sandbox);
    let gate = Gate::close(&scenario.sandbox, "poison");
    let run = scenario.run("cohort/*.bam");
    for _ in 0..3 {
        scenario.kill(&gate.caught(&scenario.sandbox));
        scenario.sandbox.restart();
    }
    gate.open();
    scenario.ends_well(run);
}

fn but_a_crash_fails_only_its_job(scenario: Scenario) {
    let sandbox = &scenario.sandbox;
    poison(sandbox);
    std::fs::write(sandbox.path("cluster/deadly"), "").unwrap();
    scenario.run("cohort/*.bam").ends_with(1);
    assert!(sandbox.cluster().nodes().iter().all(|node| node.is_alive()));
    let reason = sandbox.status(1).message.unwrap();
    let (start, rest) =
        reason.split_once("poison.bam, bytes ").unwrap().1.split_once("..").unwrap();
    let range = start.parse().unwrap()..rest.split_once(',').unwrap().0.parse().unwrap();
    assert!(range.contains(&POISON_AT) && reason.contains("crashed with signal 6"), "{reason}");
    std::fs::remove_file(sandbox.path("cluster/deadly")).unwrap();
    scenario.ends_well(sandbox.start(&format!("run {VARIANTS} --reuse none -o out data:cohort")));
}

fn and_so_does_one_in_any_other_task(Scenario { sandbox, .. }: Scenario) {
    for (task, stages, doing) in [
        ("flush", 1, "merging map output"),
        ("reduce", 1, "reducing partition"),
        ("stage-map", 2, "stage 0"),
        ("stage-reduce", 2, "reducing partition"),
        ("finish", 2, "reducing partition"),
    ] {
        let plan = format!("--stages {stages} --split-size 200kB");
        let line = format!("run crashing --crash-in {task} {plan} data:cohort");
        let reason = sandbox.fails(&line, "crashed with signal 6")["error"].to_string();
        assert!(reason.contains(doing), "{task}: {reason}");
    }
    assert!(sandbox.cluster().nodes().iter().all(|node| node.is_alive()));
    sandbox.ok("run crashing --crash-in nothing --stages 2 data:cohort");
}

/// No worker dies here, but this needs the same gates.
fn and_a_bad_file_fails_the_job_before_any_map(Scenario { sandbox, .. }: Scenario) {
    let _gate = Gate::close(&sandbox, "start");
    let good = std::fs::read(sandbox.path("cohort/S001.bam")).unwrap();
    let foreign = vec![b'x'; good.len()];
    for (name, content, complaint) in
        [("foreign", &foreign[..], "not a BAM"), ("cut", &good[..good.len() - 1], "truncated")]
    {
        let folder = sandbox.path(name);
        std::fs::create_dir(&folder).unwrap();
        std::fs::write(folder.join("bad.bam"), content).unwrap();
        sandbox.ok(&format!("data put put-{name} --block-size 200kB {name}/bad.bam"));
        sandbox.ok(&format!("data adopt adopted-{name} {}", folder.display()));
        let inputs =
            [format!("{name}/bad.bam"), format!("data:put-{name}"), format!("data:adopted-{name}")];
        for input in inputs {
            let line = format!(
                "run {VARIANTS} --reuse none --split-size 200kB -o out data:cohort {input}"
            );
            sandbox.fails(&line, complaint);
        }
    }
}

fn in_a_shuffle_transfer(scenario: Scenario) {
    let tripwire = Tripwire::lay(&scenario.sandbox);
    tripwire.arm(true);
    // From shared storage no input crosses the switch, so the first transfers are the shuffle's.
    let run = scenario.run("cohort/*.bam");
    let then = scenario.kill(&tripwire.caught());
    assert!(then.flushed_bytes > then.delivered_bytes && then.copied == 0, "{then:?}");
    tripwire.arm(false);
    scenario.ends_well(run);
}

fn while_it_reduces(scenario: Scenario) {
    let gate = Gate::close(&scenario.sandbox, "reduce");
    let run = scenario.run("data:cohort");
    let then = scenario.kill(&gate.caught(&scenario.sandbox));
    assert!(then.mapped_bytes == then.input_bytes && then.reduced == 0, "{then:?}");
    gate.open();
    scenario.ends_well(run);
}

fn while_a_part_is_copied(scenario: Scenario) {
    let tripwire = Tripwire::lay(&scenario.sandbox);
    let gate = Gate::close(&scenario.sandbox, "reduce");
    let run = scenario.run("cohort/*.bam");
    gate.caught(&scenario.sandbox);
    until("the shuffle is over", || scenario.sandbox.status(1).report.shuffled_s.is_some());
    tripwire.arm(true);
    gate.open();
    let then = scenario.kill(&tripwire.caught());
    assert!(then.reduced > then.copied, "{then:?}");
    tripwire.arm(false);
    scenario.ends_well(run);
}

fn just_after_the_commit(scenario: Scenario) {
    let sandbox = &scenario.sandbox;
    sandbox.ok(&format!("run {VARIANTS} --copies 2 --reducers 4 cohort/*.bam"));
    let two_copies = || {
        let sets = sandbox.ok("data ls")["datasets"].as_array().unwrap().clone();
        !sets.is_empty() && sets.iter().all(|set| set["copies"] == 2)
    };
    assert!(two_copies());
    // The second loss is survived only if the copies lost in the first were made anew.
    for victim in ["worker-1", "worker-2"] {
        sandbox.signal(victim, Signal::KILL);
        std::fs::remove_dir_all(sandbox.path("cluster").join(victim)).unwrap();
        // Both begin at once, while the leader may still count on the dead worker.
        let download = sandbox.start("fetch 1 -o downloaded --overwrite --download");
        scenario.ends_well(sandbox.start("fetch 1 -o out --overwrite"));
        download.ends_with(0);
        assert!(sandbox.vcf("downloaded") == scenario.expected);
        until("it is missed", || {
            !sandbox.nodes().workers.iter().any(|worker| worker.up && worker.name == victim)
        });
        until("everything has two copies again", two_copies);
    }
    assert!(sandbox.nodes().bytes.contains_key(&Purpose::Repair));
}

fn while_the_output_is_fetched(scenario: Scenario) {
    let tripwire = Tripwire::lay(&scenario.sandbox);
    // A third of the output trips the wire, but a quarter may not. No third copy must trip it first.
    scenario.sandbox.ok(&format!("run {VARIANTS} --reducers 3 --copies 2 cohort/*.bam"));
    tripwire.arm(true);
    let fetch = scenario.sandbox.start("fetch 1 -o out --download");
    scenario.sandbox.signal(&tripwire.caught(), Signal::KILL);
    assert!(!scenario.sandbox.path("out").exists());
    tripwire.arm(false);
    scenario.ends_well(fetch);
}

/// The workers measure the parts, but the client has to write them, and gets other bytes.
fn and_nobody_can_repeat_its_rendering(scenario: Scenario) {
    let sandbox = &scenario.sandbox;
    sandbox.ok(&format!("run {VARIANTS} --reducers 4 cohort/*.bam"));
    std::fs::write(sandbox.path("cluster/other-compressor"), "").unwrap();
    sandbox.reconfigure_workers("s/^root = .*/root = []/");
    let mut fetch = sandbox.start("fetch 1 -o out");
    fetch.until_it_says("render the output differently");
    scenario.ends_well(fetch);
}
