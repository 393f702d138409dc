//! One timed job in one fresh lab, and the figures that every benchmark behind the switch gives.

use super::client::{Client, Committed};
use super::options::Name;
use super::{Figures, Options, is_right};
use crate::meter::mbit_s;
use crate::rivals::Policy;
use crate::{Calibration, Lab, Node, Reading, Shape, Transfer, Usage};
use anyhow::{Context, Result, ensure};
use rand::{SeedableRng, rngs::StdRng};
use serde_json::json;
use sluice_cohort::NextNight;
use sluice_plan::{Load, Mapper, Switch};
use sluice_protocol::JobId;
use sluice_sim::bound::{self, HeldFile};
use sluice_sim::fleet;
use sluice_slots::LeaseTerms;
use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant, SystemTime};
use tempfile::TempDir;

/// The data set that the job reads, and its folder on each worker.
pub const INPUT: &str = "reads";
/// The speed that the bound grants a worker whose reads are not throttled.
const UNTHROTTLED: f64 = 1e15;
/// How many of the fixed blocks of `--policy dynamic` there are for each worker.
const BLOCKS_PER_WORKER: u64 = 32;
const POLL: Duration = Duration::from_millis(20);

/// A lab whose workers hold the input, and whose schedulers have it in their catalog.
pub struct Trial<'a> {
    pub lab: Lab,
    pub options: &'a Options,
    /// Whether the output travels to shared storage under the switch's limits, and is timed.
    pub times_delivery: bool,
    /// Whether all input yields about the same map output for each byte.
    pub yields_alike: bool,
    /// The last job before the one that [`Trial::time`] runs.
    pub earlier_job: Option<JobId>,
    /// Names the trial's folder of logs.
    name: &'a str,
    calibration: Calibration,
    /// How long the adoption of the first night's files took.
    adopt_s: f64,
    files: Vec<HeldFile>,
    /// How a job names them.
    inputs: Vec<String>,
    folder: TempDir,
    limits_lifted: AtomicBool,
    /// The jobs whose pages are to be saved at the end, each with its folder. A page has the table of the samples,
    /// whose pieces would need minutes on slow ports, and would be metered.
    pages_due: Mutex<Vec<(JobId, PathBuf)>>,
}

/// What was seen of a timed job.
pub struct Outcome {
    pub job: Committed,
    /// How long the night's files took to be adopted, if that came before the submission.
    adopt_s: f64,
    /// From the submission until the output folder was whole.
    delivered_s: Option<f64>,
    /// The meter at the commit.
    pub reading: Reading,
    /// The meter at the end, which includes the delivery if that was timed.
    last_reading: Reading,
    pub transfers: Vec<Transfer>,
    /// The CPU time of the workers and schedulers from the submission to the commit.
    cpu_s: f64,
    /// What the workers read at their disks' speed meanwhile, as the lab counted it.
    read_bytes: u64,
    /// The leader at the commit: its CPU time during the job, and its memory.
    leader: Usage,
    mappers: Vec<Mapper>,
    /// The input that no earlier job has read.
    unread: Vec<HeldFile>,
}

/// What an analyst does while the clock runs.
struct Night<'a> {
    /// The job that was timed before, on the same cluster.
    earlier: Option<JobId>,
    /// How long it has already taken to adopt the night's files.
    adopt_s: f64,
    /// Files to take out of the data set first.
    dropped: &'a [PathBuf],
    /// The job, with its input.
    job: Vec<String>,
    output: PathBuf,
    unread: Vec<HeldFile>,
}

/// Lets what runs beside a job wait for its moment.
pub struct Watch {
    pub job: JobId,
    submitted: SystemTime,
    job_ended: AtomicBool,
}

impl Watch {
    /// The time since the submission.
    pub fn elapsed_s(&self) -> f64 {
        self.submitted.elapsed().unwrap_or_default().as_secs_f64()
    }

    pub fn has_ended(&self) -> bool {
        self.job_ended.load(Ordering::Relaxed)
    }

    /// Polls until `condition` holds. Fails if the job ends first, since a fault must not miss.
    pub fn until(&self, moment: &str, mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
        loop {
            let holds = condition()?;
            ensure!(!self.has_ended(), "the job ended before {moment}");
            if holds {
                return Ok(());
            }
            std::thread::sleep(POLL);
        }
    }
}

impl<'a> Trial<'a> {
    /// Builds the lab, lays the files on its workers, and has them adopted. On a first night that
    /// is left to the job, and no worker is started. Files of which no worker is to hold a copy stay
    /// on shared storage.
    pub fn prepare(
        options: &'a Options,
        name: &'a str,
        scratch: &Path,
        shape: Shape,
        files: &[PathBuf],
    ) -> Result<Trial<'a>> {
        eprintln!("{name}: building a lab of {} workers", shape.workers.len());
        let folder = tempfile::tempdir_in(scratch)?;
        let (speeds, sizes) = (speeds(&shape), sizes(files)?);
        let lab = Lab::start(options.dir.as_deref().unwrap_or(folder.path()), shape)?;
        let calibration = lab.calibration()?;
        if !options.untimed {
            calibration.require()?;
        }
        let rng = &mut StdRng::seed_from_u64(options.seed);
        let copies = options.name.nightly().copies;
        let domain_of = |worker| lab.shape().rack_number(Node::Worker(worker)).unwrap_or(worker);
        let mut holders = fleet::holders_apart(&sizes, &speeds, copies, domain_of, rng);
        for (file, holders) in files.iter().zip(&holders) {
            for &holder in holders {
                let folder = lab.input_dir(Node::Worker(holder)).join(INPUT);
                let copy = folder.join(file.file_name().context("an input file has no name")?);
                fs::create_dir_all(folder)
                    .and_then(|()| fs::hard_link(file, &copy))
                    .with_context(|| format!("linking {} to {}", copy.display(), file.display()))?;
            }
        }
        lab.deliver_input()?;
        let mut inputs = vec![format!("data:{INPUT}")];
        if copies == 0 {
            holders.fill((0..speeds.len()).collect());
            inputs = files.iter().map(|file| file.display().to_string()).collect();
        }
        let held = |(bytes, holders)| HeldFile { bytes, holders };
        let mut trial = Trial {
            lab,
            options,
            times_delivery: !options.skip_delivery,
            yields_alike: true,
            earlier_job: None,
            name,
            calibration,
            adopt_s: 0.0,
            files: sizes.into_iter().zip(holders).map(held).collect(),
            inputs,
            folder,
            limits_lifted: AtomicBool::new(false),
            pages_due: Mutex::default(),
        };
        trial.lab.start_schedulers()?;
        if options.name == Name::FirstNight {
            return Ok(trial);
        }
        trial.lab.shape().worker_nodes().try_for_each(|worker| trial.lab.start_node(worker))?;
        trial.lab.await_workers(speeds.len())?;
        if copies == 0 {
            return Ok(trial);
        }
        let began = Instant::now();
        match options.name {
            Name::SecondNight => trial.client().adopt(INPUT, INPUT)?,
            _ => trial.client().adopt_for_one_job(INPUT, INPUT)?,
        }
        trial.adopt_s = began.elapsed().as_secs_f64();
        Ok(trial)
    }

    /// How long the worker that needs longest takes to read each of its copies once.
    fn adopt_bound_s(&self) -> f64 {
        let speeds = speeds(self.lab.shape());
        let mut reading_s = vec![0.0; speeds.len()];
        for HeldFile { bytes, holders } in &self.files {
            holders.iter().for_each(|&holder| reading_s[holder] += *bytes as f64 / speeds[holder]);
        }
        reading_s.into_iter().fold(0.0, f64::max)
    }

    pub fn client(&self) -> Client<'_> {
        Client { lab: &self.lab, timeout: self.options.timeout, loud: true }
    }

    /// A new leader grants no slot until any earlier grant would have run out. On slow ports that
    /// takes longer than the lab's preparation, and it is no cost of the job's.
    pub fn await_grants(&self) {
        let LeaseTerms { length, margin, .. } = LeaseTerms::new(self.lab.shape().port_rate);
        std::thread::sleep(length + margin);
    }

    /// Stops every worker, and waits until the leader has noticed.
    pub fn stop_workers(&self) -> Result<()> {
        self.lab.shape().worker_nodes().try_for_each(|worker| self.lab.stop_node(worker))?;
        let began = Instant::now();
        while self.client().cluster()?.workers.iter().any(|worker| worker.up) {
            ensure!(
                began.elapsed() < self.options.timeout,
                "the leader still counts on dead workers"
            );
            std::thread::sleep(Duration::from_millis(100));
        }
        Ok(())
    }

    /// The timed job's output folder, on shared storage.
    pub fn output(&self) -> PathBuf {
        self.folder.path().join("output")
    }

    fn input_bytes(&self) -> u64 {
        self.files.iter().map(|file| file.bytes).sum()
    }

    /// Runs `job` on the input, beginning as the first of `starting` starts, with `beside` running
    /// alongside. Returns when both are done and [`Trial::output`] is whole. Fails if the job
    /// reused anything.
    pub fn time<T: Send>(
        &self,
        job: Vec<String>,
        starting: &[Node],
        beside: impl FnOnce(&Watch) -> Result<T> + Send,
    ) -> Result<(Outcome, T)> {
        let job = [job, self.scheduling_flags(), self.inputs.clone()].concat();
        let (output, unread) = (self.output(), self.files.clone());
        let night = Night {
            earlier: self.earlier_job,
            adopt_s: self.adopt_s,
            dropped: &[],
            job,
            output,
            unread,
        };
        let (outcome, beside) = self.time_night(night, starting, beside)?;
        outcome.job.require_nothing_reused()?;
        self.save_records(&outcome, "")?;
        Ok((outcome, beside))
    }

    /// Edits the data set that an `earlier` job has read, and runs `job` on it and on the added
    /// files, which lie on shared storage. Returns when `output` is whole.
    pub fn time_next_night(
        &self,
        earlier: &Outcome,
        job: Vec<String>,
        NextNight { dropped, added, .. }: &NextNight,
        output: &Path,
    ) -> Result<Outcome> {
        let mut job = [job, self.scheduling_flags(), vec![format!("data:{INPUT}")]].concat();
        job.extend(self.options.reuse.iter().map(|reuse| format!("--reuse={reuse}")));
        job.extend(added.iter().map(|file| file.display().to_string()));
        let holders = (0..self.lab.shape().workers.len()).collect();
        let unread = vec![HeldFile { bytes: sizes(added)?.iter().sum(), holders }];
        let earlier = Some(earlier.job.status.job);
        let night =
            Night { earlier, adopt_s: 0.0, dropped, job, output: output.to_owned(), unread };
        let (outcome, ()) = self.time_night(night, &[], |_| Ok(()))?;
        self.save_records(&outcome, "next-night")?;
        Ok(outcome)
    }

    /// One client runs the job as an analyst would, with `sluice run -o`. Another only waits for
    /// the commit.
    fn time_night<T: Send>(
        &self,
        night: Night,
        starting: &[Node],
        beside: impl FnOnce(&Watch) -> Result<T> + Send,
    ) -> Result<(Outcome, T)> {
        let before = self.usage()?;
        self.lab.reset_meter()?;
        self.lab.start_workers(starting.to_vec())?;
        let submitted = SystemTime::now();
        std::thread::scope(|scope| {
            let analyst = scope.spawn(|| {
                if !night.dropped.is_empty() {
                    self.client().drop_files(INPUT, night.dropped)?;
                }
                self.client().run_into(&night.job, &night.output)?;
                anyhow::Ok(submitted.elapsed()?.as_secs_f64())
            });
            let watched = loop {
                let has_returned = analyst.is_finished();
                match self.client().job_after(night.earlier) {
                    Ok(Some(id)) => break self.watch(id, submitted, &before, &night, beside),
                    Ok(None) if !has_returned => std::thread::sleep(POLL),
                    Ok(None) => break Err(anyhow::anyhow!("the cluster has no job")),
                    Err(error) => break Err(error),
                }
            };
            if watched.is_err() || !self.times_delivery {
                self.lift_limits()?;
            }
            let delivered_s = analyst.join().expect("it does not panic")?;
            let (mut outcome, beside) = watched?;
            if self.times_delivery {
                (outcome.delivered_s, outcome.last_reading) =
                    (Some(delivered_s), self.lab.meter()?);
            }
            Ok((outcome, beside))
        })
    }

    /// Saves the meter's and the job's records in this folder among the logs, if those are wanted.
    fn save_records(&self, outcome: &Outcome, folder: &str) -> Result<()> {
        if let Some(logs) = self.logs()?.map(|logs| logs.join(folder)) {
            fs::create_dir_all(&logs)?;
            fs::write(logs.join("meter.json"), serde_json::to_vec(&outcome.reading)?)?;
            fs::write(logs.join("transfers.json"), serde_json::to_vec(&outcome.transfers)?)?;
            self.client().save_trace(outcome.job.status.job, &logs)?;
            self.pages_due.lock().expect("no holder panics").push((outcome.job.status.job, logs));
        }
        Ok(())
    }

    fn scheduling_flags(&self) -> Vec<String> {
        let (options, workers) = (self.options, self.lab.shape().workers.len() as u64);
        let block = (self.input_bytes() / workers).div_ceil(BLOCKS_PER_WORKER);
        let split_size =
            options.split_size.or((options.policy == Policy::Dynamic).then_some(block));
        let mut flags = vec![format!("--token={}:{}", options.strategy(), rand::random::<u64>())];
        flags.extend(options.reducers.map(|reducers| format!("--reducers={reducers}")));
        flags.extend(options.stages.map(|stages| format!("--stages={stages}")));
        flags.extend(options.waves.map(|waves| format!("--waves={waves}")));
        flags.extend(split_size.map(|bytes| format!("--split-size={bytes}")));
        flags
    }

    /// Runs `beside` while the job does, and takes all readings at the commit.
    fn watch<T: Send>(
        &self,
        id: JobId,
        submitted: SystemTime,
        before: &BTreeMap<Node, Usage>,
        night: &Night,
        beside: impl FnOnce(&Watch) -> Result<T> + Send,
    ) -> Result<(Outcome, T)> {
        let watch = Watch { job: id, submitted, job_ended: AtomicBool::new(false) };
        let (at_commit, beside) = std::thread::scope(|scope| {
            let beside = scope.spawn(|| beside(&watch));
            let job = Client { loud: false, ..self.client() }.wait(id, submitted);
            watch.job_ended.store(true, Ordering::Relaxed);
            let at_commit = job
                .and_then(|job| Ok((job, self.lab.meter()?, self.lab.transfers()?, self.usage()?)));
            (at_commit, beside.join().expect("it does not panic"))
        });
        let ((job, reading, transfers, after), beside) = (at_commit?, beside?);
        // A node that was killed has taken its CPU time with it.
        let cpu_s = |node: &Node| (after[node].cpu_s - before[node].cpu_s).max(0.0);
        let leader = self.lab.leader()?;
        let outcome = Outcome {
            job,
            adopt_s: night.adopt_s,
            delivered_s: None,
            reading,
            last_reading: self.lab.meter()?,
            transfers,
            cpu_s: after.keys().map(cpu_s).sum(),
            read_bytes: after
                .iter()
                .map(|(node, it)| it.read_bytes - before[node].read_bytes)
                .sum(),
            leader: Usage { cpu_s: cpu_s(&leader), ..after[&leader] },
            mappers: self.mappers(submitted)?,
            unread: night.unread.clone(),
        };
        Ok((outcome, beside))
    }

    fn usage(&self) -> Result<BTreeMap<Node, Usage>> {
        let nodes = self.lab.shape().scheduler_nodes().chain(self.lab.shape().worker_nodes());
        nodes.map(|node| Ok((node, self.lab.usage([node])?))).collect()
    }

    /// When each worker could first read, and how fast.
    fn mappers(&self, submitted: SystemTime) -> Result<Vec<Mapper>> {
        let (starts, shape) = (self.lab.start_times()?, self.lab.shape());
        let head_start = Duration::from_nanos(sluice_lab_shim::BURST_NS as u64);
        let mapper = |(worker, speed)| {
            let start = starts[&worker].duration_since(submitted + head_start).unwrap_or_default();
            Mapper { start_s: start.as_secs_f64(), speed }
        };
        Ok(shape.worker_nodes().zip(speeds(shape)).map(mapper).collect())
    }

    /// Nothing can be timed or metered after this.
    fn lift_limits(&self) -> Result<()> {
        if self.limits_lifted.swap(true, Ordering::Relaxed) {
            Ok(())
        } else {
            self.lab.lift_limits()
        }
    }

    /// Lifts the lab's limits, fetches the output of some other job than the timed one, and says
    /// whether `check` accepts the folder.
    pub fn verify(&self, job: &Committed, check: impl FnOnce(&Path) -> Result<()>) -> Result<bool> {
        self.lift_limits()?;
        let output = self.folder.path().join(format!("output-{}", job.status.job));
        Client { loud: false, ..self.client() }.fetch(job.status.job, &output)?;
        Ok(is_right(check(&output)))
    }

    pub fn figures(&self, outcome: &Outcome) -> Result<Figures> {
        let Outcome { job, reading, last_reading, leader, mappers, unread, .. } = outcome;
        let (shape, report) = (self.lab.shape(), &job.status.report);
        let switch = Switch { slots: shape.slots, port_rate: shape.port_rate as f64 };
        let load = outcome.load(unread.iter().map(|file| file.bytes).sum());
        let map_bound_s = bound::local_map_time(mappers, unread);
        let mapping_s = match self.options.name.nightly().copies {
            1 => bound::remote_map_time(mappers, unread, load, switch),
            _ => map_bound_s,
        };
        let bound_s = mapping_s.max(bound::crossing_time(mappers, load, switch, self.yields_alike));
        let bytes_before_commit = reading.payload_bytes + reading.left_out_bytes;
        let long_transfers = self.calibration.goodput_bytes_per_s;
        let crashes = self.lab.exits()?;
        crashes.iter().for_each(|(node, how)| eprintln!("{node} {how}"));
        let setting = json!({
            "policy": self.options.policy, "strategy": self.options.strategy(), "tls": shape.tls,
            "buffers": self.options.buffers, "workers": shape.workers.len(), "slots": shape.slots,
            "port_mbit_s": mbit_s(shape.port_rate as f64), "input_bytes": self.input_bytes(),
            "files": self.files.len(), "stagger_s": shape.stagger.as_secs_f64(),
            "storage_behind_switch": self.options.storage_behind_switch,
            "control_through_switch": shape.shapes_control,
            "switch_calibrated": self.calibration.require().is_ok(),
        });
        let night_s = outcome.delivered_s.map(|delivered_s| outcome.adopt_s + delivered_s);
        let times = json!({
            "night_s": night_s, "night_over_map_bound": night_s.map(|night_s| night_s / map_bound_s),
            "wall_s": job.wall_s, "bound_s": bound_s, "wall_over_bound": job.wall_s / bound_s,
            "map_bound_s": map_bound_s, "wall_over_map_bound": job.wall_s / map_bound_s,
            "delivered_s": outcome.delivered_s, "cpu_s": outcome.cpu_s, "adopt_s": outcome.adopt_s,
            "adopt_bound_s": self.adopt_bound_s(),
            "delivered_over_map_bound": outcome.delivered_s.map(|it| it / map_bound_s),
            "network_bound_s": (load.shuffle_bytes + load.output_bytes) / switch.capacity(),
            "mapped_s": report.mapped_s, "shuffled_s": report.shuffled_s,
        });
        let metered = json!({
            "peak_transfers": last_reading.peak_transfers, "transfers": reading.transfers,
            "peak_unweighted": last_reading.peak_unweighted,
            "swept_transfers": reading.swept_transfers,
            "slot_use": outcome.shuffle_rate(load).map(|rate| rate / long_transfers),
            "slot_use_overall": reading.goodput_bytes_per_s / long_transfers,
            "metered_bytes": reading.payload_bytes, "resent_bytes": reading.resent_bytes,
            "left_out_bytes": reading.left_out_bytes, "control_bytes": reading.control_bytes,
            "bytes_before_commit": bytes_before_commit,
            "bytes_before_commit_over_input": bytes_before_commit as f64 / report.input_bytes as f64,
            "read_bytes": outcome.read_bytes, "drops": reading.core_drops + reading.port_drops,
        });
        let engine = json!({
            "bytes": report.bytes, "transfers_by_purpose": report.transfers,
            "reducers": report.reducers, "output_bytes": report.output_bytes,
            "stages": report.stages.len(), "waves": report.waves.len(),
            "partitions": report.partitions, "installments": report.map_outputs,
            "remapped_bytes": report.remapped_bytes, "crashes": crashes.len(),
            "reused_bytes": report.reused_bytes,
            // They follow the commit, so they are in none of the times and metered bytes above.
            "third_copy_bytes_due": if shape.workers.len() > 2 { report.output_bytes } else { 0 },
            "workers_dropped": self.client().departures(job.status.job)?,
            "leader_cpu_s": leader.cpu_s, "leader_cores": leader.cpu_s / job.wall_s,
            "leader_peak_bytes": leader.peak_resident_bytes,
        });
        let uplinks = json!(shape.uplink_slots.map(|slots| json!({
            "racks": shape.racks, "uplink_slots": slots,
            "peak_uplink_transfers": last_reading.peak_uplink_transfers,
        })));
        Ok(Figures::default().with(setting).with(times).with(metered).with(uplinks).with(engine))
    }

    fn logs(&self) -> std::io::Result<Option<PathBuf>> {
        let folder = self.options.logs.as_ref().map(|logs| logs.join(self.name));
        folder.map(|folder| fs::create_dir_all(&folder).map(|()| folder)).transpose()
    }
}

/// Saves the logs however the trial ended: they matter most when it failed.
impl Drop for Trial<'_> {
    fn drop(&mut self) {
        if let Ok(Some(logs)) = self.logs() {
            self.lab.save_logs(&logs);
        }
        for (job, folder) in self.pages_due.lock().iter().flat_map(|due| due.iter()) {
            let saved = self.lift_limits().and_then(|()| self.client().save_page(*job, folder));
            if let Err(error) = saved {
                eprintln!("the page of job {job} was not saved: {error:#}");
            }
        }
    }
}

impl Outcome {
    /// What had to cross the switch. Remote reads and what a fault made the engine send twice did
    /// not have to.
    pub fn load(&self, input_bytes: u64) -> Load {
        let report = &self.job.status.report;
        let others = 1.0 - 1.0 / f64::from(report.reducers.max(1));
        let first_time = input_bytes as f64 / (input_bytes + report.remapped_bytes) as f64;
        // An engine that overstated its bytes would loosen its own bound, so the meter has the last
        // word.
        let metered = self.reading.payload_bytes.saturating_sub(report.bytes_for("remote_read"));
        // Text is compressed on its way, so its copy counts as what it then took.
        let others_sent = report.bytes_for("shuffle") + report.bytes_for("broadcast");
        let output_bytes = report.output_bytes.min(metered.saturating_sub(others_sent));
        let metered = (metered - output_bytes) as f64;
        Load {
            input_bytes: input_bytes as f64,
            shuffle_bytes: (report.flushed_bytes as f64 * others * first_time).min(metered),
            output_bytes: output_bytes as f64,
        }
    }

    /// Shuffle payload a second, from the first transfer at the meter until the last segment had
    /// arrived.
    fn shuffle_rate(&self, load: Load) -> Option<f64> {
        let status = &self.job.status;
        let end_unix_s = status.submitted_unix_ms as f64 / 1e3 + status.report.shuffled_s?;
        Some(load.shuffle_bytes / (end_unix_s - self.reading.first_unix_s))
    }

    /// The time by which runs are compared: until the delivery, if that was timed.
    pub fn time_s(&self) -> f64 {
        self.delivered_s.unwrap_or(self.job.wall_s)
    }

    /// What the job sent to make and copy its output, in however many exchanges.
    pub fn sent_bytes(&self) -> u64 {
        let report = &self.job.status.report;
        report.bytes.values().sum::<u64>()
            - report.bytes_for("remote_read")
            - report.bytes_for("download")
    }
}

pub fn sizes(files: &[PathBuf]) -> Result<Vec<u64>> {
    files
        .iter()
        .map(|file| Ok(file.metadata().with_context(|| file.display().to_string())?.len()))
        .collect()
}

fn speeds(shape: &Shape) -> Vec<f64> {
    shape
        .workers
        .iter()
        .map(|worker| worker.read_rate.map_or(UNTHROTTLED, |rate| rate as f64))
        .collect()
}
