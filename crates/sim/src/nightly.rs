//! The nightly job at any size, without faults.

use crate::client::{Client, spec};
use crate::consensus::LeaderWork;
use crate::sickness::Sickness;
use crate::stages::{MAP_SPEED, REDUCE_SPEED, Speedups, StagedWork};
use crate::transfers::Overheads;
use crate::worker::{Worker, Workload, key};
use crate::world::{Node, World, ms};
use rand::Rng;
use rand::distr::{Distribution, weighted::WeightedIndex};
use rand::seq::SliceRandom;
use serde::Serialize;
use sluice_coordinator::Settings;
use sluice_plan::{Load, Mapper, Switch, lower_bound, map_time};
use sluice_protocol::*;
use std::sync::Arc;
use std::time::Duration;

/// A cluster, and one job for it.
#[derive(Clone, Debug)]
pub struct NightlyJob {
    /// Workers. Their speeds are as 1 : 2 : 4, each off by up to 15%, and they start in random
    /// order.
    pub workers: u32,
    /// Splits that each maps at once.
    pub threads: u32,
    /// The time between two starts.
    pub stagger: Duration,
    /// The input bytes that an average worker maps in a second.
    pub mean_speed: f64,
    /// The processors. A worker has a core for each thread.
    pub cores: Cores,
    /// How many times faster than it maps input a core reduces a byte, in a plan of one stage.
    pub merge_speedup: f64,
    /// The switch.
    pub switch: Switch,
    /// What the network costs besides the payload.
    pub overheads: Overheads,
    /// The job's sizes.
    pub load: Load,
    /// The input is in files of about this size.
    pub file_bytes: u64,
    /// They lie in blocks of this size, each on two workers that are chosen by speed.
    pub block_bytes: u64,
    /// Each file is sorted, and so many of them make up one sample's genome. With 0, the input is
    /// unsorted.
    pub files_per_sample: u32,
    /// How the input is shared out.
    pub strategy: Strategy,
    /// The first worker maps this many times slower than its share of the input would suggest.
    pub straggling: f64,
    /// Machines that become slow while it runs.
    pub sickness: Option<Sickness>,
    /// The part of the map output that has one and the same key.
    pub hot_share: f64,
    /// What the job does in a plan of several stages, if it can have one.
    pub staged: Option<StagedWork>,
    /// One file in so many is not sorted. With 0, none is.
    pub unsorted_every: u32,
    /// The job tells the planner that a cell costs this many times the bytes that it does.
    pub overstated: f64,
    /// The stages and the waves, where they are not left to the planner.
    pub forced_plan: (Option<u32>, Option<u32>),
}

/// How much input a core could map in a second, if it never waited for its disk.
#[derive(Clone, Copy, Debug)]
pub enum Cores {
    /// So much on every worker. Only their disks differ, as in the lab.
    Alike(f64),
    /// So much on an average worker, and on the others in proportion to their speeds.
    Mixed(f64),
}

/// How a [`NightlyJob`] went.
#[derive(Clone, Debug, Serialize)]
pub struct NightlyResult {
    /// From submission to commit.
    pub wall_s: f64,
    /// The lower bound, by the true speeds and starts.
    pub bound_s: f64,
    /// The time that mapping alone needs, if each block is mapped by a worker that holds it.
    pub map_bound_s: f64,
    /// The most transfers that ran at once.
    pub peak_transfers: usize,
    /// The work that it took of the leader.
    pub leader_work: LeaderWork,
    /// What the leader says of the job.
    pub report: JobReport,
    /// The time that `plan` then predicts for the same job, with all workers up from the start.
    pub predicted_again_s: Option<f64>,
    /// What it saw of it.
    #[serde(skip)]
    pub trace: Option<Arc<JobTrace>>,
}

impl NightlyJob {
    /// The cluster and job of this name: `customer`, `customer-10g`, `customer-fast` or `thousand`
    /// at full size, or `lab-` and the name of one of the lab's benchmarks.
    pub fn named(name: &str) -> Option<NightlyJob> {
        // 1,200 genomes. The sizes for each cell and row are those of `journal/sites-first.md`.
        let (samples, rows, map_output_bytes) = (1200.0, 64e6, 5e12);
        let customer = NightlyJob {
            workers: 400,
            threads: 2,
            stagger: ms(2000),
            mean_speed: 163e6,
            cores: Cores::Mixed(MAP_SPEED),
            merge_speedup: REDUCE_SPEED / MAP_SPEED,
            switch: Switch { slots: 48, port_rate: 125e6 },
            overheads: Overheads { round_trip: ms(1), transfer_bytes: 400 },
            load: Load { input_bytes: 60e12, shuffle_bytes: map_output_bytes, output_bytes: 230e9 },
            file_bytes: (60e12 / samples) as u64,
            block_bytes: 256 << 20,
            files_per_sample: 1,
            strategy: Strategy::Installments,
            straggling: 1.0,
            sickness: None,
            hot_share: 0.0,
            staged: Some(StagedWork {
                stages: 2,
                early_part: 0.035,
                last_part: 1.09 * rows * samples / map_output_bytes,
                rows,
                broadcast_bytes_per_row: 1.6,
                speedups: Speedups::MEASURED,
            }),
            unsorted_every: 20,
            overstated: 1.0,
            forced_plan: (None, None),
        };
        let lab = NightlyJob {
            threads: 1,
            stagger: ms(100),
            mean_speed: 10e9 / 400.0 / 30.0,
            cores: Cores::Alike(MAP_SPEED),
            switch: Switch { slots: 48, port_rate: 3.3e6 / 8.0 * 0.93 },
            overheads: Overheads { round_trip: ms(1), transfer_bytes: 84 },
            load: Load { input_bytes: 10e9, shuffle_bytes: 345e6, output_bytes: 20e6 },
            file_bytes: 1_562_500,
            files_per_sample: 16,
            staged: None,
            unsorted_every: 0,
            ..customer
        };
        // The sizes are those of `bench congested --seed 1`.
        let congested = NightlyJob {
            workers: 100,
            stagger: ms(200),
            mean_speed: 10e9 / 100.0 / 15.1,
            switch: Switch { slots: 12, port_rate: 5e6 / 8.0 * 0.93 },
            load: Load { input_bytes: 10e9, shuffle_bytes: 394e6, output_bytes: 27.6e6 },
            file_bytes: 15_000_000,
            files_per_sample: 1,
            unsorted_every: 20,
            staged: Some(StagedWork {
                stages: 2,
                early_part: 13.7 / 394.0,
                last_part: 14.9 / 394.0,
                rows: 19.4e3,
                broadcast_bytes_per_row: 1.6,
                speedups: Speedups::MEASURED,
            }),
            ..lab
        };
        let larger = |night: NightlyJob, port_rate: f64| {
            let Load { input_bytes, shuffle_bytes, output_bytes } = night.load;
            let load = Load {
                input_bytes: 2.5 * input_bytes,
                shuffle_bytes: 2.5 * shuffle_bytes,
                output_bytes: 2.5 * output_bytes,
            };
            NightlyJob {
                workers: 1000,
                stagger: night.stagger.mul_f64(0.4),
                switch: Switch { slots: 120, port_rate },
                load,
                ..night
            }
        };
        Some(match name {
            "customer" => customer,
            "customer-10g" => {
                NightlyJob { switch: Switch { slots: 48, port_rate: 1250e6 }, ..customer }
            }
            // Mapping takes seven tenths of these machines' cores.
            "customer-fast" => NightlyJob { mean_speed: 1e9, threads: 8, ..customer },
            "thousand" => larger(customer, 125e6),
            "lab-nightly" => lab,
            "lab-congested" => congested,
            "lab-congested-sick" => {
                let sickness = Sickness { after: ms(6000), port_slowdown: 10.0, sync: ms(30_000) };
                NightlyJob { sickness: Some(sickness), ..congested }
            }
            "lab-congested-400" => NightlyJob {
                workers: 400,
                stagger: ms(100),
                mean_speed: 10e9 / 400.0 / 30.0,
                switch: Switch { slots: 48, port_rate: 0.6e6 / 8.0 * 0.93 },
                file_bytes: 5_000_000,
                staged: congested.staged.map(|work| StagedWork { rows: 11e3, ..work }),
                ..congested
            },
            "lab-tight" => {
                let port_rate =
                    (lab.load.shuffle_bytes + lab.load.output_bytes) / 48.0 / (0.85 * 50.0) * 0.956;
                NightlyJob { switch: Switch { slots: 48, port_rate }, ..lab }
            }
            "lab-thousand" => larger(lab, 2e6 / 8.0 * 0.93),
            _ => return None,
        })
    }

    /// Runs it. Every promise is checked as in a randomized run.
    pub fn run(&self, seed: u64) -> NightlyResult {
        let NightlyJob { load, switch, stagger, .. } = *self;
        let settings = Settings {
            slots: switch.slots,
            port_rate: switch.port_rate as u64,
            expect_workers: self.workers,
            stagger,
            ..Settings::default()
        };
        let workload = Workload {
            poison: None,
            selectivity: load.selectivity(),
            output: load.output_bytes / load.shuffle_bytes,
            files_per_sample: self.files_per_sample,
            merge_speedup: self.merge_speedup,
            reading: 0.0,
            overhead_bytes: 15e3,
            hot_share: self.hot_share,
            staged: self.staged,
            unsorted_every: self.unsorted_every,
            lying_file: None,
        };
        let mut world = World::new(seed, settings, workload);
        world.transfers.overheads = self.overheads;
        world.checks_invariants = self.workers <= 10;
        let speed = |index: u32| {
            self.mean_speed * 3.0 / 7.0
                * f64::from(1 << (index % 3))
                * world.rng.random_range(0.85..1.15)
        };
        let mut speeds: Vec<f64> = (0..self.workers).map(speed).collect();
        speeds.shuffle(&mut world.rng);
        for (index, speed) in speeds.iter().enumerate() {
            world.add(Node::worker(index, index, Worker::new(*speed, self.threads)));
            world.worker(index).core_speed = Some(match self.cores {
                Cores::Alike(core_speed) => core_speed,
                Cores::Mixed(mean) => mean * speed / self.mean_speed,
            });
        }
        let by_first_holder = self.place_input(&mut world, &speeds);
        speeds[0] /= self.straggling;
        world.worker(0).speed = speeds[0];
        world.elect();
        world.run(ms(10_000), |_| false);

        let bound_hints = (0..4096).map(|step| key(f64::from(step) / 4096.0)).collect();
        let spec = JobSpec {
            bound_hints,
            staged: self.staged.map(|work| {
                let samples = load.input_bytes
                    / self.file_bytes as f64
                    / f64::from(self.files_per_sample.max(1));
                let cells = work.rows * samples / self.overstated;
                work.cost(load.shuffle_bytes / cells, load.output_bytes / cells)
            }),
            strategy: self.strategy,
            stages: self.forced_plan.0,
            waves: self.forced_plan.1,
            ..spec("nightly".into(), vec![Input::Dataset("input".into())])
        };
        let script = [Request::Submit(spec.clone()), Request::Trace(JobId(1)), Request::Plan(spec)];
        let client = world.add(Node::client("analyst", "client", Client::new(script)));
        let submitted = world.now;
        world.start(client);
        if let Some(sickness) = self.sickness {
            world.after(sickness.after, move |world| world.fall_sick(sickness));
        }
        (0..speeds.len()).for_each(|index| {
            world.after(ms(10) + stagger * index as u32, move |world| world.start(index))
        });
        let ended = world.run(ms(100_000_000), |world| world.client(client).is_done());
        let Client { status, trace, forecast, .. } = std::mem::take(world.client_mut(client));
        let report = status.filter(|_| ended).expect("a job without faults ends").report;

        let mapper =
            |(index, speed): (u32, f64)| Mapper { start_s: (stagger * index).as_secs_f64(), speed };
        let crossed = |purpose| report.bytes.get(&purpose).map_or(0.0, |bytes| *bytes as f64);
        let mut load = Load {
            input_bytes: report.input_bytes as f64,
            shuffle_bytes: crossed(Purpose::Shuffle),
            output_bytes: crossed(Purpose::OutputCopy),
        };
        // Output that is finished in waves need not wait for the last map.
        if report.waves.len() > 1 {
            load.shuffle_bytes += std::mem::take(&mut load.output_bytes);
        }
        let mappers = Vec::from_iter((0..).zip(speeds).map(mapper));
        let with_remote_reads = holders_map_time(&mappers, &by_first_holder, switch.port_rate);
        let bound_s = lower_bound(&mappers, load, switch).max(with_remote_reads);
        NightlyResult {
            wall_s: (world.now - submitted).as_secs_f64(),
            bound_s,
            map_bound_s: holders_map_time(&mappers, &by_first_holder, 0.0),
            peak_transfers: world.checker.peak,
            leader_work: world.quorum.work,
            report,
            predicted_again_s: forecast.map(|it| it.predicted_s),
            trace,
        }
    }

    /// Returns, for each worker, the bytes of which it is the first holder to start.
    fn place_input(&self, world: &mut World, speeds: &[f64]) -> Vec<f64> {
        let mut by_first_holder = vec![0.0; speeds.len()];
        let by_speed = WeightedIndex::new(speeds).expect("speeds are positive");
        let (mut files, mut held, mut next_blob) = (Vec::new(), vec![0.0; speeds.len()], 0..);
        for index in 0..(self.load.input_bytes / self.file_bytes as f64) as u64 {
            let bytes = (self.file_bytes as f64 * world.rng.random_range(0.7..1.3)) as u64;
            let block = |start: u64| {
                let (blob, range) = (
                    BlobId(next_blob.next().unwrap_or(0)),
                    start..bytes.min(start + self.block_bytes),
                );
                let mut holders: Vec<usize> = Vec::new();
                while holders.len() < 2 {
                    // Choosing the emptiest of a few keeps each worker's share close to its
                    // speed's, and the pairs of holders varied.
                    let drawn = (0..8)
                        .map(|_| by_speed.sample(&mut world.rng))
                        .filter(|it| !holders.contains(it));
                    let Some(holder) = drawn.min_by(|a, b| f64::total_cmp(&held[*a], &held[*b]))
                    else {
                        continue;
                    };
                    held[holder] += (range.end - range.start) as f64 / speeds[holder];
                    world.store(holder, blob);
                    holders.push(holder);
                }
                by_first_holder[holders[0].min(holders[1])] += (range.end - range.start) as f64;
                Block {
                    blob,
                    hash: ContentHash::default(),
                    range,
                    holders: holders.iter().map(|holder| format!("w{holder}")).collect(),
                }
            };
            let blocks = (0..bytes).step_by(self.block_bytes as usize).map(block).collect();
            files.push(DataFile {
                name: format!("f{index}"),
                bytes,
                hash: None,
                location: Location::Blocks(blocks),
            });
            world.checker.input.push(bytes);
        }
        let dataset = Arc::new(Dataset { name: "input".into(), files, copies: DEFAULT_COPIES });
        world.add_public(dataset);
        by_first_holder
    }
}

/// A lower bound on the time to map everything, for mappers in the order of their starts. What only
/// the later ones hold waits for them to map it, or to send it to others at `send_rate` each.
fn holders_map_time(mappers: &[Mapper], by_first_holder: &[f64], send_rate: f64) -> f64 {
    let from = |first: usize| {
        let send_rate = if first == 0 { 0.0 } else { send_rate };
        let later = mappers[first..].iter().map(|it| Mapper { speed: it.speed + send_rate, ..*it });
        let bytes: f64 = by_first_holder[first..].iter().sum();
        if bytes > 0.0 { map_time(&Vec::from_iter(later), bytes) } else { 0.0 }
    };
    (0..mappers.len()).map(from).fold(0.0, f64::max)
}
