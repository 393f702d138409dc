//! Fills a cohort store in memory, runs some nights on it, and prints the CPU time of each step and of
//! each kind of export. The last files are the nights' new ones.
//!
//! ```sh
//! cargo run --release --example time_store -- --reference cohort/reference.fa cohort/*.bam
//! ```

use clap::{Args, FromArgMatches};
use sluice_mapreduce::cohort::{LocalStore, Members};
use sluice_mapreduce::{
    Host, Job, JobFactory, LocalHolders, PartBytes, Registry, Result, Workspace, disk,
};
use sluice_protocol::{Baseline, JobId};
use sluice_variants::Variants;
use std::path::PathBuf;
use std::time::Instant;

#[derive(Args)]
struct Cohort {
    #[arg(long, default_value_t = 1)]
    nights: usize,
    /// The files of each night
    #[arg(long, default_value_t = 100)]
    new_files: usize,
    /// Options of `sluice fetch` to time, such as --fetch='--carriers --regions chr1:1-99'
    #[arg(long)]
    fetch: Vec<String>,
    files: Vec<PathBuf>,
}

/// The CPU time of all threads.
fn cpu_s() -> f64 {
    // This has the kernel bring the figure up to date.
    std::thread::yield_now();
    let of_thread = |thread: std::fs::DirEntry| {
        let figures = std::fs::read_to_string(thread.path().join("schedstat")).ok()?;
        figures.split(' ').next()?.parse::<f64>().ok()
    };
    let threads = std::fs::read_dir("/proc/self/task").expect("this is Linux");
    threads.flatten().filter_map(of_thread).sum::<f64>() / 1e9
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (before, began) = (cpu_s(), Instant::now());
    let result = work();
    let (cpu_s, wall_s) = (cpu_s() - before, began.elapsed().as_secs_f64());
    println!("{what}: {cpu_s:.4} s of CPU, in {wall_s:.4} s");
    result
}

fn append(store: &mut LocalStore, job: &dyn Job, paths: &[PathBuf]) -> Result<Members> {
    paths.chunks(1024).try_fold(Members::default(), |members, paths| {
        let read = |path: &PathBuf| {
            Ok((path.display().to_string(), std::fs::read(path).map_err(disk(path))?))
        };
        let files = paths.iter().map(read).collect::<Result<Vec<_>>>()?;
        let files = Vec::from_iter(files.iter().map(|(name, file)| (name.as_str(), file)));
        Ok(members.union(&store.append(job, &files)?))
    })
}

fn whole(file: &Vec<u8>) -> PartBytes<'_> {
    PartBytes { file, bytes: file.len() as u64 }
}

fn main() -> std::result::Result<(), Box<dyn std::error::Error>> {
    let registry = Registry::default().with::<Variants>();
    let arguments = Cohort::augment_args(registry.commands().remove(0)).get_matches();
    let cohort = Cohort::from_arg_matches(&arguments)?;
    let job =
        &*registry.open(&registry.prepare("variants", &arguments, &[], true)?, &Host::of_user())?;
    let folder = tempfile::tempdir()?;
    let store = &mut LocalStore::new(job, Workspace::new(folder.path().into(), 64 << 20))?;

    let (old, new) = cohort.files.split_at(cohort.files.len() - cohort.nights * cohort.new_files);
    let members = timed("map and append the old files", || append(store, job, old))?;
    let first = timed("their sums", || store.version(job, members, None, None))?;
    let mut version = first.expect("the same job has labelled them");
    for files in new.chunks(cohort.new_files) {
        let members = timed("map and append a night's files", || append(store, job, files))?;
        let since = Some(Baseline::Version(JobId(1), version.members.clone(), None));
        let update = || store.version(job, members.union(&version.members), Some(&version), since);
        version = timed("its sums", update)?.expect("the same job has labelled them");
    }
    let (parts, bytes) = (store.parts(&version), |all: &[Vec<u8>]| all.iter().map(Vec::len).sum());
    let [all, summaries]: [usize; 2] = [bytes(&parts), bytes(&version.summaries)];
    println!("{} bytes of batches, and {summaries} of summaries", all - summaries);

    for name in ["sites", "new-samples", "vcf"] {
        let (format, mut file) = (Variants::output_format(name), Vec::new());
        let write = |part| format.write_part(whole(part), &[], &mut file).map(drop);
        timed(name, || parts.iter().try_for_each(write))?;
        println!("  {} bytes", file.len());
    }
    let parts = &Vec::from_iter(parts.iter().map(whole));
    for options in cohort.fetch {
        let fetch = Variants::look_up_options(clap::Command::new("").no_binary_name(true));
        let look_up = Variants::look_up(&fetch.get_matches_from(options.split_whitespace()))?;
        let scratch = tempfile::tempdir().map_err(disk(&std::env::temp_dir()))?;
        let holders =
            &mut LocalHolders { parts, scratch: scratch.path(), format: job.output_format() };
        timed(&options, || look_up.map(|look_up| look_up.answer(holders, true)).transpose())?;
    }
    Ok(())
}
