//! Runs each task of both plans on one thread, as a cluster would, and prints its time and the size
//! of its output. The files are dealt in turn to the workers.
//!
//! ```sh
//! cargo run --release --example time_tasks -- --reference cohort/reference.fa cohort/*.bam
//! ```

use clap::{Args, FromArgMatches};
use sluice_mapreduce::*;
use sluice_protocol::{MapOutputId, units::parse_bytes};
use sluice_variants::Variants;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Instant;

type Labels = BTreeSet<String>;

#[derive(Args)]
struct Cluster {
    #[arg(long, default_value_t = 20)]
    workers: usize,
    #[arg(long, default_value_t = 8)]
    partitions: usize,
    #[arg(long, default_value = "64MB", value_parser = parse_bytes)]
    split_size: u64,
    /// The memory of one thread
    #[arg(long, default_value = "64MiB", value_parser = parse_bytes)]
    memory: u64,
    /// The stages are short, so each is timed this often, and the least time is printed
    #[arg(long, default_value_t = 5)]
    repeats: usize,
    /// Also time a second night, on which so many of the last files are new
    // Gives the costs of a second night for the simulator; there is no measured gain. It is off
    // since only work on reuse needs them. Set it after a change there. See
    // journal/second-night.md.
    #[arg(long, default_value_t = 0)]
    new_files: usize,
    files: Vec<PathBuf>,
}

fn main() -> Result<()> {
    let registry = Registry::default().with::<Variants>();
    let arguments = Cluster::augment_args(registry.commands().remove(0)).get_matches();
    let cluster = Cluster::from_arg_matches(&arguments).expect("they were parsed");
    let host = Host { roots: vec!["/".into()], cache: Cache::of_user(), ..Host::default() };
    let job = &*registry.open(&registry.prepare("variants", &arguments, &[], true)?, &host)?;
    let folder = tempfile::tempdir().expect("a temporary folder");
    let workspace = &Workspace::new(folder.path().into(), cluster.memory as usize);
    let hints = job.bound_hints();
    let bounds = hints.iter().step_by(hints.len().div_ceil(cluster.partitions)).skip(1);
    let bounds = &PartitionBounds(bounds.cloned().collect());

    // Each worker has the runs of its old files, and after all of those come the new files'.
    let (workers, old_files) = (cluster.workers, cluster.files.len() - cluster.new_files);
    let mut accumulators = [(); 2].map(|()| Accumulators::default());
    let mut runs = Vec::from_iter((0..workers + cluster.new_files).map(|_| Vec::new()));
    let mut map_s = 0.0;
    for (index, path) in cluster.files.iter().enumerate() {
        let (file, name) = (&std::fs::read(path).map_err(disk(path))?, &path.to_string_lossy());
        let (file_bytes, mut first, began) = (file.len() as u64, None, Instant::now());
        let new = index.checked_sub(old_files);
        for start in (0..file_bytes).step_by(cluster.split_size as usize) {
            let range = start..file_bytes.min(start + cluster.split_size);
            let split = InputSplit { name, file, file_bytes, range, first, workspace };
            let mapped = map(job, &split, Some(bounds))?;
            accumulators[usize::from(new.is_some())].absorb(&mapped.accumulators);
            runs[new.map_or(index % workers, |new| workers + new)].push(mapped.run);
            first = Some(mapped.boundaries.next);
        }
        map_s += began.elapsed().as_secs_f64();
    }
    print("map", map_s, runs.iter().flatten().map(Run::bytes).sum());
    let mappers = runs.len() as u32;
    let flush_worker =
        |worker: u32| flush(job, std::mem::take(&mut runs[worker as usize]), bounds, workspace);
    let outputs = time("flush", 1, mappers, Run::bytes, flush_worker)?;

    let keys = &Vec::from_iter((0..bounds.partitions()).map(|it| bounds.keys_of(it)));
    let tasks = Tasks { job, keys, workspace, repeats: cluster.repeats };
    let [old, new] = accumulators.map(|it| it.labels);
    let parts = tasks.in_stages(&outputs[..workers], &old, Base::NONE.settled, &[])?;
    let direct =
        time("reduce in one stage", tasks.repeats, bounds.partitions(), part_bytes, |index| {
            let (mut part, segments) =
                (Vec::new(), tasks.input(index, &outputs[..workers], &[]).segments);
            reduce(job, &tasks.context(index, &old, Base::NONE), &segments, &mut part)?;
            Ok(part)
        })?;
    assert!(parts == direct, "the plans made different parts");
    if cluster.new_files > 0 {
        println!("on the second night:");
        tasks.in_stages(&outputs, &(&old | &new), &(&old - &new), &parts)?;
    }
    Ok(())
}

struct Tasks<'a> {
    job: &'a dyn Job,
    /// Those of each partition.
    keys: &'a [KeyRange],
    workspace: &'a Workspace,
    repeats: usize,
}

impl<'a> Tasks<'a> {
    fn context(&self, index: u32, labels: &'a Labels, base: Base<'a>) -> PartitionContext<'a> {
        PartitionContext {
            index,
            keys: &self.keys[index as usize],
            labels,
            base,
            exclusive: sluice_mapreduce::Exclusive::NONE,
            workspace: self.workspace,
        }
    }

    fn input(&self, partition: u32, runs: &[Run], broadcasts: &[Run]) -> StageInput {
        let segment = |run: &Run| Some((MapOutputId(0), run.extent(partition)?));
        let broadcast = broadcasts.get(partition as usize).and_then(segment);
        let keys = self.keys[partition as usize].clone();
        StageInput {
            partition,
            keys,
            segments: runs.iter().filter_map(segment).collect(),
            broadcast,
        }
    }

    /// Makes the parts from these map outputs, and from the parts of a base if it has any.
    fn in_stages(
        &self,
        outputs: &[Run],
        labels: &Labels,
        settled: &Labels,
        base: &[Vec<u8>],
    ) -> Result<Vec<Vec<u8>>> {
        let (&Tasks { job, workspace, repeats, .. }, partitions) = (self, self.keys.len() as u32);
        let context = |index: u32, settled| {
            let part =
                base.get(index as usize).map(|file| PartBytes { file, bytes: file.len() as u64 });
            self.context(index, labels, Base { settled, part })
        };
        let map_stage = |name, stage, broadcasts: &[Run]| {
            time(name, repeats, outputs.len() as u32, Run::bytes, |worker| {
                let own = &outputs[worker as usize..][..1];
                let inputs =
                    Vec::from_iter((0..partitions).map(|it| self.input(it, own, broadcasts)));
                Ok(stage_map(
                    job,
                    stage,
                    &inputs,
                    settled,
                    sluice_mapreduce::Exclusive::NONE,
                    workspace,
                )?
                .0)
            })
        };
        let alleles = map_stage("stage 0, map", 0, &[])?;
        let broadcasts = time("stage 0, reduce", repeats, partitions, Run::bytes, |index| {
            let context = context(index, Base::NONE.settled);
            Ok(stage_reduce(job, 0, &context, &self.input(index, &alleles, &[]))?.0)
        })?;
        let answers = map_stage("stage 1, map", 1, &broadcasts)?;
        time("finish", repeats, partitions, part_bytes, |index| {
            let (mut part, input) = (Vec::new(), self.input(index, &answers, &broadcasts));
            stage_finish(job, &context(index, settled), &input, &mut part)?;
            Ok(part)
        })
    }
}

#[expect(clippy::ptr_arg, reason = "it measures what a task returns")]
fn part_bytes(part: &Vec<u8>) -> u64 {
    part.len() as u64
}

/// Runs so many tasks, and returns what they made.
fn time<T>(
    name: &str,
    repeats: usize,
    tasks: u32,
    bytes: impl Fn(&T) -> u64,
    mut task: impl FnMut(u32) -> Result<T>,
) -> Result<Vec<T>> {
    let (mut least_s, mut made) = (f64::INFINITY, Vec::new());
    for _ in 0..repeats {
        let began = Instant::now();
        let fresh = (0..tasks).map(&mut task).collect::<Result<_>>()?;
        least_s = least_s.min(began.elapsed().as_secs_f64());
        made = fresh;
    }
    print(name, least_s, made.iter().map(bytes).sum());
    Ok(made)
}

fn print(name: &str, seconds: f64, bytes: u64) {
    println!("{name:20} {seconds:8.3} s {bytes:12} bytes");
}
