//! `sluice-lab simulate`: the real planner and slot table in virtual time, at full size.

use anyhow::{Context, Result};
use sluice_protocol::{JobId, JobState, JobStatus};
use sluice_sim::{Disturbance, NightlyJob, NightlyResult};
use sluice_web::JobView;
use std::path::PathBuf;
use std::time::UNIX_EPOCH;

/// Run the nightly job in virtual time, with the real planner and slot table
#[derive(Debug, clap::Args)]
pub struct Simulate {
    /// customer, customer-first-night, customer-second-night, customer-10g, customer-fast,
    /// customer-undisturbed, customer-worker-lost, customer-worker-and-leader-lost, customer-rack-lost,
    /// customer-rack-and-leader-lost, customer-rack-cut, customer-rolling-restart, customer-lost-between-nights,
    /// customer-16, customer-16-gigabit, customer-64, biobank-night, biobank-night-uncached,
    /// biobank-rebuild (one rack's share of it), biobank-three-rounds (its start, at full size),
    /// thousand, thousand-16 or four-thousand; machines-64, machines-192,
    /// machines-240, machines-240-lazy, machines-240-rack or machines-240-store; or, to compare with `bench`, lab-congested,
    /// lab-congested-loss-late, lab-rack-loss,
    /// lab-congested-400, lab-first-night, lab-second-night, lab-one-copy, lab-nightly, lab-tight
    /// or lab-thousand
    name: String,
    /// Draws the speeds, the order of starts and the places of the blocks
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Let the processor time that the leader takes on this machine pass too
    // Shows when the leader is the limit. It is off since the result then depends on the host, and
    // no longer on the seed alone. Turn it on for any figure of a large cluster. See
    // journal/leader-under-load.md.
    #[arg(long)]
    charged: bool,
    /// Put the workers in so many racks [default: as the scenario has them]
    #[arg(long, value_name = "R")]
    racks: Option<u32>,
    /// Give each rack an uplink of so many slots
    // Shows what uplinks cost or gain at full size. It is off since the scenarios have one switch. See
    // journal/links.md.
    #[arg(long, value_name = "U", value_parser = clap::value_parser!(u32).range(1..))]
    uplink_slots: Option<u32>,
    /// How the input is shared out
    // The other strategies show what Sluice's own gains, and are off since they do not ship. Choose
    // one for that comparison. journal/policies.md has the lab's figures for equal shares; no gain
    // over the default is recorded.
    #[arg(long, default_value = "installments", value_parser = crate::rivals::strategy())]
    strategy: &'static str,
    /// Give every split keys from all over, so that every mapper sends to every reducer
    // Shows the planner's hard case, in which no wave can end early. It gains a test case, and
    // nothing measured. It is off so that each scenario keeps its own input. Turn it on after a
    // change to waves. See journal/unsorted-reads.md.
    #[arg(long)]
    unsorted: bool,
    /// 1 for one shuffle, 2 for the job's own stages [default: the planner's choice]
    // This and --waves are off so that the planner that ships is simulated. Give them to compare
    // layouts; journal/layout.md has such runs, and records no gain over the planner's choice.
    #[arg(long)]
    stages: Option<u32>,
    /// In how many waves a job with several stages finishes its keys [default: the planner's
    /// choice]
    // Off by default: see --stages above, and journal/layout.md.
    #[arg(long)]
    waves: Option<u32>,
    /// Lose the fastest reducer when this share of the input is mapped, such as 0.98
    // Shows what a loss costs: at 98%, `lab-congested` took 1.01 to 1.08 times as long (six seeds).
    // It is off so that a scenario gives the undisturbed time. Give it after a change to recovery.
    // See journal/recomputation.md.
    #[arg(long, value_name = "SHARE")]
    lose_at: Option<f64>,
    /// Run a disturbed night alone, without the undisturbed one that it is compared with
    #[arg(long)]
    alone: bool,
    /// Run it on so many workers, with data and slots in step
    #[arg(long, value_parser = clap::value_parser!(u32).range(2..))]
    workers: Option<u32>,
    /// How many samples a biobank's store has before its night [default: 100000]
    #[arg(long, value_parser = clap::value_parser!(u32).range(10..=1_000_000))]
    samples: Option<u32>,
    /// How many times faster than it maps input a core reduces a byte, in a plan of one stage
    #[arg(long)]
    merge_speedup: Option<f64>,
    /// Write the job's charts, as `sluice report --html` does
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

impl Simulate {
    pub fn run(self) -> Result<()> {
        let mut night = NightlyJob::named(&self.name)
            .with_context(|| format!("no simulation {}; see --help", self.name))?;
        night.strategy = self.strategy;
        night.merge_speedup = self.merge_speedup.unwrap_or(night.merge_speedup);
        night.files_per_sample = if self.unsorted { 0 } else { night.files_per_sample };
        night.is_charged = self.charged;
        night.racks = self.racks.unwrap_or(night.racks);
        night.uplink_slots = self.uplink_slots.or(night.uplink_slots);
        anyhow::ensure!(night.racks > 0 || night.uplink_slots.is_none(), "give --racks too");
        night.disturbance = self.lose_at.map(Disturbance::WorkerLost).or(night.disturbance);
        if let Some(workers) = self.workers {
            night = night.scaled_to(workers);
        }
        if let Some(samples) = self.samples {
            anyhow::ensure!(night.stored_samples > 0, "--samples is for a biobank's night");
            night.stored_samples = samples as usize;
        }
        night.forced_plan = (self.stages, self.waves);
        let timing =
            if self.alone { night.run(self.seed) } else { night.run_beside_undisturbed(self.seed) };
        if let Some(path) = self.html {
            let report = sluice_web::report(&view(self.name, &timing), Default::default());
            std::fs::write(&path, report)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        if self.json {
            println!("{}", serde_json::to_string(&timing)?);
        } else {
            let NightlyResult { wall_s, delivered_s, map_bound_s, peak_transfers, report, .. } =
                timing;
            println!(
                "committed after {wall_s:.1} s and delivered after {delivered_s:.1} s, which is {:.3} \
                 times the map time of {map_bound_s:.1} s",
                delivered_s / map_bound_s,
            );
            if let Some(undisturbed_s) = timing.undisturbed_s {
                let ratio = delivered_s / undisturbed_s;
                println!("that is {ratio:.3} times the undisturbed {undisturbed_s:.1} s");
            }
            if let Some(first_s) = timing.first_delivered_s {
                println!(
                    "that is {:.3} of the first night's {first_s:.1} s",
                    delivered_s / first_s
                );
            }
            println!(
                "mapped at {:.1} s, shuffled at {:.1} s; stages {}, waves {}, reducers {}, map \
                 outputs {}; {} transfers, at most {peak_transfers} at once",
                report.mapped_s.unwrap_or(0.0),
                report.shuffled_s.unwrap_or(0.0),
                report.stages.len(),
                report.waves.len(),
                report.reducers,
                report.map_outputs,
                report.transfers.values().sum::<u64>(),
            );
            if let Some(cost) = timing.leader_cost {
                println!(
                    "the leader took {:.1} s of CPU with its {} messages, and {:.3} s for its \
                     longest step",
                    cost.leader_cpu_s, cost.messages, cost.longest_step_s,
                );
            }
        }
        Ok(())
    }
}

fn view(name: String, timing: &NightlyResult) -> JobView {
    let status = JobStatus {
        job: JobId(1),
        user: "simulated".into(),
        kind: name,
        state: JobState::Committed,
        message: None,
        submitted_unix_ms: UNIX_EPOCH.elapsed().map_or(0, |now| now.as_millis() as u64),
        output: None,
        report: timing.report.clone(),
        wanted: Vec::new(),
        to_keep: Vec::new(),
        is_version: false,
        tells_changes: false,
        delivered: None,
        is_made_up_for: false,
        dataset: None,
        may_cancel: false,
        names: Default::default(),
    };
    JobView::new(status, timing.trace.clone(), &[])
}
