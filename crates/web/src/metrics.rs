//! The cluster's figures in Prometheus's text format.
//!
//! No series is by worker, and only running jobs have their own, so their number does not grow with
//! the cluster.

use crate::SchedulerHealth;
use serde::Serialize;
use sluice_protocol::*;
use std::fmt::Write;

#[derive(Default)]
pub(crate) struct Exposition(pub String);

impl Exposition {
    pub fn scheduler(&mut self, SchedulerHealth { ready, leads }: SchedulerHealth) {
        self.single(
            "scheduler_ready",
            "Whether this scheduler has caught up and knows a leader.",
            ready.into(),
        );
        self.single("scheduler_leads", "Whether this scheduler is the leader.", leads.into());
    }

    pub fn cluster(&mut self, cluster: &ClusterStatus) {
        let up = || cluster.workers.iter().filter(|worker| worker.up);
        let sum = |figure: fn(&WorkerStatus) -> u64| up().map(|worker| figure(worker) as f64).sum();
        let by_state = |up: usize, all: usize| {
            [("up", up), ("down", all - up)]
                .map(|(state, count)| (label("state", state), count as f64))
        };
        let schedulers_up = cluster.schedulers.iter().filter(|scheduler| scheduler.up).count();
        self.single(
            "term",
            "The leader's term, which rises with every election.",
            cluster.term as f64,
        );
        self.family("schedulers", "Schedulers.", by_state(schedulers_up, cluster.schedulers.len()));
        self.family(
            "workers",
            "Workers that are up or hold data.",
            by_state(up().count(), cluster.workers.len()),
        );
        self.single(
            "threads",
            "Threads of the workers that are up.",
            sum(|worker| worker.threads.into()),
        );
        self.single(
            "threads_mapping",
            "Threads that have a split.",
            sum(|worker| worker.mapping.into()),
        );
        self.single(
            "stored_bytes",
            "Blocks and parts on workers that are up.",
            sum(|worker| worker.stored_bytes),
        );
        self.single("free_bytes", "Room on their disks.", sum(|worker| worker.free_bytes));
        self.single("slots", "Transfers that may run at once.", cluster.slots.into());
        self.single("slots_busy", "Slots in use.", cluster.busy_slots.into());
        self.single(
            "port_rate_bytes",
            "What a slot carries in a second.",
            cluster.port_rate as f64,
        );
        self.single(
            "transfers_waiting",
            "Pairs of nodes that wait for a slot.",
            cluster.waiting_transfers as f64,
        );
        self.single(
            "transfers_total",
            "Transfers completed in this term.",
            cluster.transfers as f64,
        );
        let moved =
            cluster.bytes.iter().map(|(purpose, bytes)| (label("purpose", purpose), *bytes as f64));
        self.family("transferred_bytes_total", "Their bytes.", moved);
        let SlotTimes { transfer, idle } = &*cluster.slot_times;
        self.histogram("transfer_seconds", "From a transfer's grant to its last byte.", transfer);
        self.histogram("slot_idle_seconds", "How long a slot was free while bytes waited.", idle);
        self.single(
            "set_aside_blobs",
            "Blobs that workers keep although the catalog does not know them.",
            sum(|worker| worker.set_aside_blobs),
        );
    }

    pub fn jobs(&mut self, jobs: &[JobStatus]) {
        use JobState::*;
        let with = |state| jobs.iter().filter(move |job| job.state == state);
        let count = |state| (label("state", state), with(state).count() as f64);
        self.family(
            "jobs",
            "Jobs that are remembered.",
            [Queued, Running, Committed, Failed, Cancelled].map(count),
        );
        let held_up = with(Running).filter(|job| job.message.is_some()).count();
        self.single(
            "jobs_held_up",
            "Running jobs that wait for a worker, input or room.",
            held_up as f64,
        );
        let mut each = |name, help, figure: fn(&JobReport) -> Option<f64>| {
            let sample =
                |job: &JobStatus| Some((label("id", job.job.to_string()), figure(&job.report)?));
            self.family(name, help, with(Running).filter_map(sample));
        };
        each("job_elapsed_seconds", "Time since a running job's submission.", |job| {
            Some(job.elapsed_s)
        });
        each("job_remaining_seconds", "The planner's estimate of the time to come.", |job| {
            job.remaining_s
        });
        each("job_bound_seconds", "The lower bound on its time.", |job| job.bound_s);
        each("job_input_bytes", "Its input.", |job| Some(job.input_bytes as f64));
        each("job_mapped_bytes", "How much of that is mapped.", |job| {
            Some(job.mapped_bytes as f64)
        });
    }

    pub fn datasets(&mut self, all: &[DatasetSummary]) {
        let at_risk = all
            .iter()
            .filter(|dataset| dataset.copies < dataset.wanted_copies.into() && dataset.files > 0)
            .count();
        self.single("datasets", "Data sets, outputs included.", all.len() as f64);
        self.single(
            "datasets_at_risk",
            "Those of which some part has fewer copies than it should.",
            at_risk as f64,
        );
        let sum = |count: fn(&DatasetSummary) -> u64| all.iter().map(count).sum::<u64>() as f64;
        self.single(
            "unproved_copies",
            "Copies of adopted files that have yet to be hashed and compared.",
            sum(|it| it.unproved_copies),
        );
        self.single(
            "differing_files",
            "Adopted files whose copies have been found to differ.",
            sum(|it| it.differing_files),
        );
    }

    fn single(&mut self, name: &str, help: &str, value: f64) {
        self.family(name, help, [(String::new(), value)]);
    }

    fn histogram(&mut self, name: &str, help: &str, Histogram { counts, sum_us }: &Histogram) {
        let _ = writeln!(self.0, "# HELP sluice_{name} {help}\n# TYPE sluice_{name} histogram");
        let bounds = Histogram::BOUNDS_US.map(|us| (us as f64 / 1e6).to_string());
        let mut total = 0;
        for (bound, count) in bounds.iter().map(String::as_str).chain(["+Inf"]).zip(counts) {
            total += count;
            let _ = writeln!(self.0, "sluice_{name}_bucket{} {total}", label("le", bound));
        }
        let sum_s = *sum_us as f64 / 1e6;
        let _ = writeln!(self.0, "sluice_{name}_sum {sum_s}\nsluice_{name}_count {total}");
    }

    fn family(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (String, f64)>) {
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        let _ = writeln!(self.0, "# HELP sluice_{name} {help}\n# TYPE sluice_{name} {kind}");
        for (labels, value) in samples {
            // The sum of no numbers is a negative zero.
            let _ = writeln!(self.0, "sluice_{name}{labels} {}", value + 0.0);
        }
    }
}

/// The values are our own plain words, which are quoted here as they are in JSON.
fn label(name: &str, value: impl Serialize) -> String {
    format!("{{{name}={}}}", serde_json::json!(value))
}
