//! The engine's command line, run on one of the lab's clients.

use super::status::{Catalog, ClusterStatus, JobList, JobReport, JobStatus, StoreStatus};
use crate::{Lab, Node, Shape};
use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use sluice_protocol::{JobId, JobState};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant, SystemTime};

/// A committed job, as its client saw it.
pub struct Committed {
    /// Just before the client was started.
    pub submitted: SystemTime,
    /// From then until the client had heard of the commit.
    pub wall_s: f64,
    pub status: JobStatus,
}

impl Committed {
    /// Fails if the job's time says nothing about a cluster that starts with nothing kept.
    pub fn require_nothing_reused(&self) -> Result<()> {
        let JobStatus { job, report: JobReport { reused_bytes, base, .. }, .. } = &self.status;
        ensure!(*reused_bytes == 0, "job {job} reused the pileups of {reused_bytes} bytes");
        ensure!(base.is_none(), "job {job} built on the output of another");
        Ok(())
    }
}

/// Whether a command of the program that is measured has this flag. An older one may not.
pub fn knows(shape: &Shape, command: &[&str], flag: &str) -> Result<bool> {
    let Some(program) = &shape.sluice else { return Ok(true) };
    let help = Command::new(program).args(command).arg("--help").output()?.stdout;
    Ok(String::from_utf8_lossy(&help).contains(flag))
}

#[derive(Clone, Copy)]
pub struct Client<'a> {
    pub lab: &'a Lab,
    /// How long any one command may take.
    pub timeout: Duration,
    /// Whether the commands' progress is shown.
    pub loud: bool,
}

impl Client<'_> {
    /// Submits a job and waits for it. Fails unless it does all of its work and commits.
    pub fn run(self, job: &[String]) -> Result<Committed> {
        let submitted = SystemTime::now();
        let accepted: JobStatus = self.ask(self.lab.sluice()?.arg("submit").args(job))?;
        let committed = self.wait(accepted.job, submitted)?;
        committed.require_nothing_reused().map(|()| committed)
    }

    /// Runs a job as an analyst does, and returns when `output` is whole.
    pub fn run_into(self, job: &[String], output: &Path) -> Result<()> {
        self.output(self.lab.sluice()?.arg("run").args(job).arg("-o").arg(output)).map(drop)
    }

    /// The first job that the cluster has accepted after this one, or at all.
    pub fn job_after(self, earlier: Option<JobId>) -> Result<Option<JobId>> {
        let list: JobList = self.ask(self.lab.sluice()?.arg("jobs"))?;
        Ok(list.jobs.iter().map(|status| status.job).filter(|&job| Some(job) > earlier).min())
    }

    /// The seconds that `sluice plan` predicts for a job.
    pub fn plan(self, job: &[String]) -> Result<f64> {
        let forecast: serde_json::Value = self.ask(self.lab.sluice()?.arg("plan").args(job))?;
        forecast["predicted_s"].as_f64().context("the plan has no time")
    }

    pub fn status(self, job: JobId) -> Result<JobStatus> {
        self.ask(self.lab.sluice()?.args(["status", &job.to_string()]))
    }

    /// The workers that the job's trace shows to have received some of its shuffle.
    pub fn reducers(self, job: JobId) -> Result<Vec<Node>> {
        Ok(self.traced::<Vec<Node>>(job, "/trace/matrix/reducers")?.concat())
    }

    /// How often the job's trace shows a worker to have left the cluster.
    pub fn departures(self, job: JobId) -> Result<usize> {
        let faults = self.traced::<serde_json::Value>(job, "/trace/faults")?;
        Ok(faults.iter().filter(|fault| fault["what"] == "left the cluster").count())
    }

    /// A list in the job's report, which is empty if the report lacks it.
    fn traced<T: DeserializeOwned>(self, job: JobId, pointer: &str) -> Result<Vec<T>> {
        let mut report: serde_json::Value =
            self.ask(self.lab.sluice()?.args(["report", &job.to_string()]))?;
        let list = report.pointer_mut(pointer).map(serde_json::Value::take);
        Ok(list.map_or(Ok(Vec::new()), serde_json::from_value)?)
    }

    /// Saves the job's report, with its trace, as a page and as JSON.
    pub fn save_report(self, job: JobId, folder: &Path) -> Result<()> {
        self.save_trace(job, folder).and_then(|()| self.save_page(job, folder))
    }

    /// Saves only the JSON, which the leader gives by itself.
    pub fn save_trace(self, job: JobId, folder: &Path) -> Result<()> {
        let report = self.output(self.lab.sluice()?.args(["report", &job.to_string()]))?;
        Ok(std::fs::write(folder.join("report.json"), report)?)
    }

    /// Saves only the page, for which the holder of each part is asked about the samples.
    pub fn save_page(self, job: JobId, folder: &Path) -> Result<()> {
        let mut command = self.lab.sluice()?;
        command.args(["report", &job.to_string(), "--html"]).arg(folder.join("report.html"));
        self.output(&mut command).map(drop)
    }

    /// Waits for a job's end. Fails unless it commits.
    pub fn wait(self, job: JobId, submitted: SystemTime) -> Result<Committed> {
        let status: JobStatus = self.ask(self.lab.sluice()?.args(["wait", &job.to_string()]))?;
        ensure!(
            status.state == JobState::Committed,
            "the job is {:?}: {:?}",
            status.state,
            status.message
        );
        Ok(Committed { submitted, wall_s: submitted.elapsed()?.as_secs_f64(), status })
    }

    /// Makes a data set of all that the workers have in their input folders.
    pub fn adopt(self, name: &str, folder: &str) -> Result<()> {
        self.output(self.lab.sluice()?.args(["data", "adopt", name, folder])).map(drop)
    }

    /// The same for one timed job, beside which the cluster is to make no stand-in and fill no cohort store. Every copy
    /// is hashed now, since a trusted one would be hashed on the job's time.
    pub fn adopt_for_one_job(self, name: &str, folder: &str) -> Result<()> {
        // An older program, which is run for comparison, may have neither.
        if knows(self.lab.shape(), &["admin"], "store-room")? {
            self.output(self.lab.sluice()?.args(["admin", "store-room", "0"]))?;
        }
        let flag = knows(self.lab.shape(), &["data", "adopt"], "--copies")?.then_some("--copies=1");
        self.output(self.lab.sluice()?.args(["data", "adopt", name, folder]).args(flag)).map(drop)
    }

    /// In one edit, adopts some files of the workers' folder and drops others. Only their names count.
    pub fn edit(self, name: &str, folder: &str, add: &[PathBuf], drop: &[PathBuf]) -> Result<()> {
        let mut command = self.lab.sluice()?;
        command.args(["data", "add", name, "--adopt", folder]);
        command.args(add.iter().filter_map(|file| file.file_name()));
        for file in drop.iter().filter_map(|file| file.file_name()) {
            command.arg("--remove").arg(file);
        }
        self.output(&mut command).map(|_| ())
    }

    /// Runs a job, and delivers only its changes. Without a folder it delivers nothing.
    pub fn run_for_changes(self, job: &[String], output: Option<&Path>) -> Result<JobStatus> {
        let mut command = self.lab.sluice()?;
        command.arg("run").args(job);
        if let Some(output) = output {
            command.args(["--deliver", "changes", "-o"]).arg(output);
        }
        self.ask(&mut command)
    }

    pub fn remove_output(self, job: JobId) -> Result<()> {
        self.output(self.lab.sluice()?.args(["data", "rm", &format!("job-{job}")])).map(drop)
    }

    /// Waits until all copies of a data set's files have been compared. Fails if any differ.
    pub fn await_proof(self, name: &str) -> Result<()> {
        let began = Instant::now();
        loop {
            let catalog: Catalog = self.ask(self.lab.sluice()?.args(["data", "ls"]))?;
            let dataset = catalog.datasets.iter().find(|dataset| dataset.name == name);
            let dataset = dataset.with_context(|| format!("there is no data set {name}"))?;
            ensure!(dataset.differing_files == 0, "equal copies are said to differ");
            if dataset.unproved_copies == 0 {
                return Ok(());
            }
            ensure!(began.elapsed() < self.timeout, "the copies are never compared");
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    /// Waits until a job's output has all of its copies.
    pub fn await_copies(self, job: JobId) -> Result<()> {
        let (began, name) = (Instant::now(), format!("job-{job}"));
        loop {
            let catalog: Catalog = self.ask(self.lab.sluice()?.args(["data", "ls"]))?;
            let mut outputs = catalog.datasets.iter().filter(|dataset| dataset.name == name);
            if outputs.all(|output| output.copies >= output.wanted_copies.into()) {
                return Ok(());
            }
            ensure!(began.elapsed() < self.timeout, "the third copies are never made");
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    /// Waits until a data set has a cohort store in which nothing is pending.
    pub fn await_store(self, name: &str) -> Result<StoreStatus> {
        let began = Instant::now();
        loop {
            let catalog: Catalog = self.ask(self.lab.sluice()?.args(["data", "ls"]))?;
            let datasets = catalog.datasets.into_iter().filter(|dataset| dataset.name == name);
            if let Some(store) =
                datasets.flat_map(|dataset| dataset.stores).find(StoreStatus::has_nothing_pending)
            {
                return Ok(store);
            }
            ensure!(began.elapsed() < self.timeout, "the cohort store never comes to rest");
            std::thread::sleep(Duration::from_millis(200));
        }
    }

    /// The bytes of the third copies that the present leader has had made.
    pub fn third_copy_bytes(self) -> Result<u64> {
        Ok(self.cluster()?.bytes.get("third_copy").copied().unwrap_or(0))
    }

    /// Takes the files of these names out of a data set.
    pub fn drop_files(self, name: &str, files: &[PathBuf]) -> Result<()> {
        let names = files.iter().filter_map(|file| file.file_name());
        self.output(self.lab.sluice()?.args(["data", "drop", name]).args(names)).map(drop)
    }

    pub fn fetch(self, job: JobId, folder: &Path) -> Result<()> {
        self.fetch_piece(job, &[], folder)
    }

    /// Fetches what these flags select.
    pub fn fetch_piece(self, job: JobId, flags: &[String], folder: &Path) -> Result<()> {
        self.output(
            self.lab.sluice()?.args(["fetch", &job.to_string(), "-o"]).arg(folder).args(flags),
        )
        .map(drop)
    }

    pub fn cluster(self) -> Result<ClusterStatus> {
        self.ask(self.lab.sluice()?.arg("nodes"))
    }

    fn ask<T: DeserializeOwned>(self, command: &mut Command) -> Result<T> {
        let output = self.output(command)?;
        serde_json::from_str(&output).with_context(|| format!("{command:?} printed {output:.200}"))
    }

    /// Runs a command with `--json`, so that even a quiet one says why it failed.
    fn output(self, command: &mut Command) -> Result<String> {
        command.arg("--json");
        let errors = if self.loud { Stdio::inherit() } else { Stdio::null() };
        let mut child =
            command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(errors).spawn()?;
        let (mut pipe, (sender, output)) =
            (child.stdout.take().expect("it is piped"), mpsc::channel());
        std::thread::spawn(move || {
            let mut text = String::new();
            let _ = sender.send(pipe.read_to_string(&mut text).map(|_| text));
        });
        let output = output.recv_timeout(self.timeout).inspect_err(|_| drop(child.kill()));
        let exit = child.wait()?;
        let output =
            output.with_context(|| format!("{command:?} took over {:?}", self.timeout))??;
        ensure!(exit.success(), "{command:?} ended with {exit}: {output:.1000}");
        Ok(output)
    }
}
