//! The cluster's figures in Prometheus's text format.
//!
//! No series is by worker, and only running jobs have their own, so their number does not grow with
//! the cluster.

use crate::SchedulerHealth;
use crate::health::{self, Safety};
use serde::Serialize;
use sluice_protocol::*;
use std::fmt::Write;

#[derive(Default)]
pub(crate) struct Exposition(pub String);

impl Exposition {
    pub fn scheduler(&mut self, health: SchedulerHealth) {
        let SchedulerHealth { ready, leads, expires_unix_s } = health;
        self.singles([
            ("scheduler_ready", "Whether it has caught up and knows a leader.", ready.into()),
            ("scheduler_leads", "Whether it is the leader.", leads.into()),
        ]);
        if let Some(time) = expires_unix_s {
            self.singles([(
                "credential_expiry_timestamp_seconds",
                "When its credential ends.",
                time,
            )]);
        }
    }

    pub fn cluster(&mut self, cluster: &ClusterStatus) {
        let up = || cluster.workers.iter().filter(|worker| worker.up);
        let sum = |figure: fn(&WorkerStatus) -> u64| up().map(figure).fold(0, u64::saturating_add);
        let by_state = |up: usize, all: usize| {
            [("up", up), ("down", all - up)]
                .map(|(state, count)| (label("state", state), count as f64))
        };
        let schedulers_up = cluster.schedulers.iter().filter(|scheduler| scheduler.up).count();
        self.family("schedulers", "Schedulers.", by_state(schedulers_up, cluster.schedulers.len()));
        let workers = by_state(up().count(), cluster.workers.len());
        self.family("workers", "Workers that are up or hold data.", workers);
        self.singles([
            ("term", "The leader's term, which rises with every election.", cluster.term),
            ("threads", "Threads of the workers that are up.", sum(|it| it.threads.into())),
            ("threads_mapping", "Threads that have a split.", sum(|it| it.mapping.into())),
            ("stored_bytes", "Blocks and parts on workers that are up.", sum(|it| it.stored_bytes)),
            ("free_bytes", "Room on their disks.", sum(|it| it.free_bytes)),
            (
                "failed_disks",
                "Disks that they do without.",
                sum(|worker| worker.failed_disks.into()),
            ),
            ("set_aside_blobs", "Blobs that the catalog lacks.", sum(|it| it.set_aside_blobs)),
            ("slots", "Transfers that may run at once.", cluster.slots.into()),
            ("slots_busy", "Slots in use.", cluster.busy_slots.into()),
            ("port_rate_bytes", "What a slot carries in a second.", cluster.port_rate),
            ("transfers_waiting", "Pairs that wait for a slot.", cluster.waiting_transfers),
            ("transfers_total", "Transfers completed in this term.", cluster.transfers),
        ]);
        let moved =
            cluster.bytes.iter().map(|(purpose, bytes)| (label("purpose", purpose), *bytes as f64));
        self.family("transferred_bytes_total", "Their bytes.", moved);
        let SlotTimes { transfer, idle } = &*cluster.slot_times;
        self.histogram("transfer_seconds", "From a transfer's grant to its last byte.", transfer);
        self.histogram("slot_idle_seconds", "How long a slot was free while bytes waited.", idle);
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
        self.singles([
            (
                "jobs_held_up",
                "Running jobs that wait for a worker, input or room.",
                health::held_up(jobs).len() as u64,
            ),
            (
                "nights_undelivered",
                "Users' latest nights whose changes are not known to be delivered.",
                health::undelivered(jobs).len() as u64,
            ),
        ]);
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
        let with = |safety| all.iter().filter(|set| Safety::of(set) == safety).count() as u64;
        let unreadable = with(Safety::Unreadable);
        let at_risk = with(Safety::AtRisk) + unreadable;
        let unfinished = with(Safety::AwaitsThirdCopies);
        let unproved = all.iter().map(|it| it.unproved_copies).sum();
        let differing = all.iter().map(|it| it.differing_files).sum();
        self.singles([
            ("datasets", "Data sets, outputs included.", all.len() as u64),
            ("datasets_at_risk", "Those of which some part has too few copies.", at_risk),
            ("datasets_unreadable", "Those of which some part has no copy.", unreadable),
            ("datasets_awaiting_third_copies", "Those that lack only third copies.", unfinished),
            ("unproved_copies", "Copies of adopted files that have yet to be hashed.", unproved),
            ("differing_files", "Adopted files whose copies were found to differ.", differing),
        ]);
    }

    /// Series without labels, each with its name, its help and its value.
    fn singles<const N: usize>(&mut self, series: [(&str, &str, u64); N]) {
        for (name, help, value) in series {
            self.family(name, help, [(String::new(), value as f64)]);
        }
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
            let _ = writeln!(self.0, "sluice_{name}{labels} {value}");
        }
    }
}

/// The values are our own plain words, which are quoted here as they are in JSON.
fn label(name: &str, value: impl Serialize) -> String {
    format!("{{{name}={}}}", serde_json::json!(value))
}
