//! What the benchmarks of one machine share: running a program and measuring what it cost.

use super::nightly::check;
use super::{Options, is_right};
use crate::program;
use anyhow::{Context, Result, ensure};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};
use sluice_cohort::Cohort;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};
use std::time::Instant;

/// Runs `variants`, and remembers whether every answer was right.
pub(super) struct Runner<'a> {
    options: &'a Options,
    scratch: &'a Path,
    /// Where the program remembers references, if not in the user's own cache.
    pub cache: Option<PathBuf>,
    /// How many cores a run on several has.
    pub cores: usize,
    pub correct: bool,
}

impl<'a> Runner<'a> {
    pub fn new(options: &'a Options, scratch: &'a Path) -> Result<Runner<'a>> {
        let cores = std::thread::available_parallelism()?.get().min(16);
        Ok(Runner { options, scratch, cache: None, cores, correct: true })
    }

    /// Counts these files, which hold the cohort's reads.
    pub fn count(&mut self, cohort: &Cohort, files: &[PathBuf], cores: usize) -> Result<Cost> {
        let folder = tempfile::tempdir_in(self.scratch)?;
        let output = folder.path().join("counts").display().to_string();
        let sluice = self.options.sluice.clone().map_or_else(|| program("sluice"), Ok)?;
        let cache = self.cache.as_ref().map(|it| format!("SLUICE_CACHE={}", it.display()));
        let (sluice, job) = (sluice.to_string_lossy(), self.options.variants(&cohort.reference));
        let mut words = Vec::from_iter(cache.iter().flat_map(|cache| ["env", cache]));
        words.extend([&*sluice, "run"]);
        words.extend(job.iter().map(String::as_str).chain(["-o", &output]));
        let cost = measure(Some(cores), &words, files)?;
        self.correct &= is_right(check(&cohort.truth, output.as_ref()));
        Ok(cost)
    }
}

/// Runs a program and prints what it cost. The kernel counts a parent's memory into the peak of a
/// program that it starts, so the benchmark, which is large, cannot do this itself.
#[derive(Debug, clap::Args)]
pub struct Measure {
    /// How many cores it may run on.
    cores: usize,
    #[arg(last = true, required = true)]
    command: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Cost {
    pub wall_s: f64,
    pub cpu_s: f64,
    pub peak_bytes: u64,
}

impl Measure {
    /// Runs it.
    pub fn run(self) -> Result<ExitCode> {
        let (allowed, mut chosen) = (sched_getaffinity(Pid::this())?, CpuSet::new());
        let cores = (0..CpuSet::count()).filter(|&core| allowed.is_set(core) == Ok(true));
        cores.take(self.cores).try_for_each(|core| chosen.set(core))?;
        sched_setaffinity(Pid::this(), &chosen)?;

        let (began, program) = (Instant::now(), &self.command[0]);
        let output = Command::new(program).args(&self.command[1..]).stdout(Stdio::null()).output();
        let output =
            output.with_context(|| format!("cannot start {program}: run scripts/setup.sh"))?;
        ensure!(output.status.success(), "{program}: {}", String::from_utf8_lossy(&output.stderr));
        let usage = getrusage(UsageWho::RUSAGE_CHILDREN)?;
        let cost = Cost {
            wall_s: began.elapsed().as_secs_f64(),
            cpu_s: (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6,
            peak_bytes: usage.max_rss() as u64 * 1024,
        };
        println!("{}", serde_json::to_string(&cost)?);
        Ok(ExitCode::SUCCESS)
    }
}

/// Measures `words` followed by `files`, on so many cores or on all.
pub(super) fn measure(
    cores: Option<usize>,
    words: &[&str],
    files: &[impl AsRef<OsStr>],
) -> Result<Cost> {
    let mut command = Command::new(program("sluice-lab")?);
    command
        .args(["measure", &cores.unwrap_or(usize::MAX).to_string(), "--"])
        .args(words)
        .args(files);
    let output = command.env_remove("SLUICE_CLUSTER").output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(serde_json::from_slice(&output.stdout)?)
}

/// The CPU seconds that `words` take on one core, for each of the files in turn.
pub(super) fn cpu_for_each(words: &[&str], files: &[PathBuf]) -> Result<f64> {
    files.iter().map(|file| Ok(measure(Some(1), words, &[file])?.cpu_s)).sum()
}
