//! The clusters and jobs that `sluice-lab simulate` knows by name. `journal/simulator.md` says where
//! their numbers come from, and how well they match real runs.

use crate::shared_storage::RENDERED_PER_PART_BYTE;
use crate::stages::{MAP_SPEED, REDUCE_SPEED, Speedups, StagedWork};
use crate::world::ms;
use crate::{Benchmark, Cores, Disturbance, Machines, NightlyJob, Overheads};
use sluice_plan::{Load, Switch};
use std::time::Duration;

/// The map output for each byte of the synthetic cohorts.
const SELECTIVITY: f64 = 0.0385;
/// Such a cohort has so many rows for each byte of one sample, times the root of its samples.
const ROWS_PER_BYTE: f64 = 3.88e-5;
/// What a file answers for one row.
const ANSWER_BYTES: f64 = 1.05;
/// What a part holds for one row of one sample.
const CELL_BYTES: f64 = 1.05;
/// What a core takes to render that as VCF.
const RENDERING_S: f64 = 58e-9;
/// A third of the samples are in lanes, of which they have three on average.
const LANED_SHARE: f64 = 1.0 / 3.0;
/// The share of a full packet that is payload.
const PAYLOAD_SHARE: f64 = 0.956;

/// Processes on one host.
const LAB: Overheads = Overheads {
    round_trip: Duration::from_micros(600),
    transfer_bytes: 84,
    handshake: Duration::from_micros(500),
    leader_message: Duration::from_micros(7),
};

struct Cohort {
    samples: f64,
    sample_bytes: f64,
    rows: f64,
}

impl Cohort {
    fn new(samples: u32, sample_bytes: f64) -> Cohort {
        let samples = f64::from(samples);
        Cohort { samples, sample_bytes, rows: ROWS_PER_BYTE * sample_bytes * samples.sqrt() }
    }
}

impl NightlyJob {
    /// The cluster and job of this name: `customer`, `customer-first-night`, `customer-10g`,
    /// `customer-fast`, `customer-16`, `customer-16-gigabit`, `customer-64`, `biobank-night`, `biobank-night-uncached`, `biobank-rebuild`,
    /// `biobank-three-rounds`,
    /// `thousand`, `thousand-16` or `four-thousand`
    /// at full size, `machines-64`, `machines-192`, `machines-240`, that with `-lazy`, `-rack` or `-store`, or `lab-` and the name of a benchmark.
    pub fn named(name: &str) -> Option<NightlyJob> {
        let customer = Self::customer(400);
        let nightly = Self::in_lab(Benchmark::NIGHTLY);
        let with_ports = |job: NightlyJob, port_rate| NightlyJob {
            switch: Switch { port_rate, ..job.switch },
            ..job
        };
        let first_night = |job| NightlyJob { is_first_night: true, ..job };
        let in_racks = NightlyJob { racks: 10, keeps_runs: true, ..customer.clone() };
        let disturbed = |by| NightlyJob { disturbance: Some(by), ..in_racks.clone() };
        Some(match name {
            "customer" => customer,
            "customer-second-night" => NightlyJob {
                stagger: Duration::ZERO,
                replaced_share: Benchmark::SECOND_NIGHT.replaced_share,
                ..customer
            },
            "customer-undisturbed" => in_racks,
            "customer-worker-lost" => disturbed(Disturbance::WorkerLost(0.95)),
            "customer-worker-and-leader-lost" => {
                disturbed(Disturbance::WorkerAndLeaderLost(0.9, ms(30_000)))
            }
            "customer-rack-and-leader-lost" => disturbed(Disturbance::RackAndLeaderLost(0.95)),
            "customer-rack-lost" => disturbed(Disturbance::RackLost(0.95)),
            "customer-rack-cut" => disturbed(Disturbance::RackCut(0.95)),
            "customer-rolling-restart" => disturbed(Disturbance::RollingRestart(0.3)),
            "customer-lost-between-nights" => NightlyJob {
                stagger: Duration::ZERO,
                replaced_share: Benchmark::SECOND_NIGHT.replaced_share,
                ..disturbed(Disturbance::WorkerLostBetweenNights)
            },
            "customer-first-night" => first_night(customer),
            "customer-10g" => with_ports(customer, 1250e6),
            // Mapping takes seven tenths of these machines' cores.
            "customer-fast" => NightlyJob { mean_speed: 1e9, threads: 8, ..customer },
            "customer-16" => customer.on_large_machines(16, 2e9, 1250e6),
            "customer-16-gigabit" => customer.on_large_machines(16, 2e9, 125e6),
            "customer-64" => customer.on_large_machines(64, 4e9, 3125e6),
            "biobank-night" => Self::named("customer-64")?.at_a_biobank(crate::Biobank::Night),
            "biobank-night-uncached" => {
                Self::named("customer-64")?.at_a_biobank(crate::Biobank::UncachedNight)
            }
            "biobank-rebuild" => Self::named("customer-64")?.at_a_biobank(crate::Biobank::Rebuild),
            "biobank-three-rounds" => {
                Self::named("customer-64")?.at_a_biobank(crate::Biobank::ThreeRounds)
            }
            "thousand" => Self::customer(1000),
            "thousand-16" => Self::customer(1000).on_large_machines(16, 2e9, 1250e6),
            "four-thousand" => Self::customer(4000),
            "machines-64" => Self::on_separate_machines(64),
            "machines-192" => Self::on_separate_machines(192),
            "machines-240" => Self::on_240_machines(),
            "machines-240-lazy" => first_night(Self::on_240_machines()),
            "machines-240-rack" => NightlyJob {
                disturbance: Some(Disturbance::RackAndLeaderLost(0.72)),
                ..Self::on_240_machines()
            },
            "machines-240-store" => Self::on_240_machines().through_a_store(),
            "lab-nightly" => nightly,
            "lab-tight" => {
                let Load { shuffle_bytes, output_bytes, .. } = nightly.load;
                let busy_s = Benchmark::TIGHTNESS * Benchmark::NIGHTLY.map_time.as_secs_f64();
                let slot_s = f64::from(nightly.switch.slots) * busy_s;
                with_ports(nightly, (shuffle_bytes + output_bytes) / slot_s * PAYLOAD_SHARE)
            }
            "lab-thousand" => Self::in_lab(Benchmark::THOUSAND),
            "lab-congested" => Self::in_lab(Benchmark::CONGESTED),
            "lab-congested-loss-late" => NightlyJob {
                keeps_runs: true,
                disturbance: Some(Disturbance::WorkerLost(0.98)),
                ..Self::in_lab(Benchmark::CONGESTED)
            },
            "lab-rack-loss" => NightlyJob {
                racks: 5,
                uplink_slots: Some(3),
                disturbance: Some(Disturbance::RackLost(0.95)),
                ..Self::named("lab-congested-loss-late")?
            },
            "lab-first-night" => first_night(Self::in_lab(Benchmark::CONGESTED)),
            "lab-congested-400" => Self::in_lab(Benchmark::CONGESTED_400),
            "lab-second-night" => Self::in_lab(Benchmark::SECOND_NIGHT),
            "lab-one-copy" => Self::in_lab(Benchmark::ONE_COPY),
            _ => return None,
        })
    }

    /// The same night on so many workers, with data and slots in step.
    pub fn scaled_to(self, workers: u32) -> NightlyJob {
        let factor = f64::from(workers) / f64::from(self.workers);
        let slots = (f64::from(self.switch.slots) * factor).ceil() as u32;
        NightlyJob {
            workers,
            stagger: self.stagger * self.workers / workers,
            disturbance: self.disturbance.map(|disturbance| disturbance.scaled_by(factor)),
            switch: Switch { slots, ..self.switch },
            load: Load {
                input_bytes: self.load.input_bytes * factor,
                shuffle_bytes: self.load.shuffle_bytes * factor,
                output_bytes: self.load.output_bytes * factor,
            },
            ..self
        }
    }

    /// A cohort as it is delivered, on workers that are all up, alike, and bound by their one thread.
    fn on_cohort(workers: u32, cohort: Cohort, selectivity: f64) -> NightlyJob {
        let Cohort { samples, sample_bytes, rows } = cohort;
        let input_bytes = samples * sample_bytes;
        let map_output_bytes = input_bytes * selectivity;
        let files = samples * (1.0 + 2.0 * LANED_SHARE);
        NightlyJob {
            workers,
            threads: 1,
            stagger: Duration::ZERO,
            mean_speed: MAP_SPEED,
            cores: Cores::Limiting,
            machines: None,
            merge_speedup: REDUCE_SPEED / MAP_SPEED,
            switch: Switch { slots: Benchmark::slots_for(workers), port_rate: 125e6 },
            overheads: Overheads { round_trip: ms(1), transfer_bytes: 400, ..LAB },
            is_charged: false,
            storage_rate: None,
            load: Load {
                input_bytes,
                shuffle_bytes: map_output_bytes,
                output_bytes: CELL_BYTES * rows * samples,
            },
            file_bytes: sample_bytes as u64,
            laned_share: LANED_SHARE,
            unsplittable_bytes: None,
            block_bytes: u64::MAX,
            is_first_night: false,
            copies: 2,
            files_together: 1,
            files_per_sample: 1,
            strategy: "installments",
            straggling: 1.0,
            overloading: 0.0,
            sickness: None,
            disturbance: None,
            racks: 0,
            uplink_slots: None,
            keeps_runs: false,
            compares_reads: false,
            reads_chunks: false,
            hot_share: 0.0,
            unsampled_share: 0.0,
            staged: Some(StagedWork {
                stages: 2,
                early_part: 0.035,
                last_part: ANSWER_BYTES * rows * files / map_output_bytes,
                rows,
                broadcast_bytes_per_row: 1.6,
                is_deterministic: true,
                speedups: Speedups::MEASURED,
            }),
            rendering_work: RENDERING_S / CELL_BYTES * MAP_SPEED,
            unsorted_every: 20,
            unsorted_slowdown: 1.5,
            overstated: 1.0,
            replaced_share: 0.0,
            biobank: None,
            store_ranges: None,
            stored_samples: 0,
            round_files: sluice_plan::merging::MAX_BATCH_MEMBERS,
            round_files_per_worker: sluice_coordinator::Settings::default().round_files_per_worker,
            batch_growth: 1.0,
            forced_plan: (None, None),
        }
    }

    /// Three genomes of 50 GB for each worker, of which a twelfth has to be regrouped. The workers
    /// start within 800 s. A larger cluster has more samples, but is given the same rows.
    fn customer(workers: u32) -> NightlyJob {
        let (cohort, rows) = (Cohort::new(3 * workers, 50e9), Cohort::new(1200, 50e9).rows);
        NightlyJob {
            threads: 2,
            stagger: ms(800_000) / workers,
            mean_speed: 163e6,
            cores: Cores::Mixed(MAP_SPEED),
            // A larger genome gains less from sorting reads in memory (`journal/unsorted-reads.md`).
            unsorted_slowdown: 3.3,
            storage_rate: Some(100e9),
            ..Self::on_cohort(workers, Cohort { rows, ..cohort }, 1.0 / 12.0)
        }
    }

    /// The same job on machines that are all up, and whose disks set their speed.
    fn on_large_machines(self, threads: u32, mean_speed: f64, port_rate: f64) -> NightlyJob {
        NightlyJob {
            threads,
            mean_speed,
            stagger: Duration::ZERO,
            switch: Switch { port_rate, ..self.switch },
            overheads: Overheads { round_trip: Duration::from_micros(200), ..self.overheads },
            ..self
        }
    }

    /// Virtual machines of two cores, with three samples of 1 GB each and ports of 160 Mbit/s.
    fn on_separate_machines(workers: u32) -> NightlyJob {
        let job = Self::on_cohort(workers, Cohort::new(3 * workers, 1.03e9), SELECTIVITY);
        NightlyJob {
            switch: Switch { slots: workers / 8, port_rate: 20e6 },
            overheads: Overheads { round_trip: ms(3), ..job.overheads },
            ..job
        }
    }

    /// Virtual machines of one core in eight racks, with 24 sorted files each. They deliver to six machines of S3.
    fn on_240_machines() -> NightlyJob {
        let cohort = Cohort { samples: 5760.0, sample_bytes: 224e6, rows: 60e3 };
        let job = Self::on_cohort(240, cohort, 0.032);
        let output_bytes = 143e6;
        // The storage takes 3.4 GB of text at its ports' rate. The model writes fewer bytes, and reads them back.
        let storing_s = 3.4e9 / (6.0 * job.switch.port_rate);
        let staged = |work| StagedWork { early_part: 0.007, last_part: 0.0088, ..work };
        NightlyJob {
            machines: Some(Machines::MEASURED),
            mean_speed: 157e6,
            switch: Switch { slots: 29, ..job.switch },
            overheads: Overheads { round_trip: Duration::from_micros(1600), ..job.overheads },
            storage_rate: Some(2.0 * RENDERED_PER_PART_BYTE * output_bytes / storing_s),
            load: Load { output_bytes, ..job.load },
            rendering_work: job.rendering_work * job.load.output_bytes / output_bytes,
            laned_share: 0.0,
            unsorted_every: 0,
            racks: 8,
            files_together: 12,
            keeps_runs: true,
            staged: job.staged.map(staged),
            ..job
        }
    }

    fn in_lab(benchmark: Benchmark) -> NightlyJob {
        let Benchmark { workers, port_rate, copies, .. } = benchmark;
        let input_bytes = benchmark.input_bytes() as f64;
        let working_s = benchmark.map_time.as_secs_f64() * (1.0 - benchmark.starts_within / 2.0);
        let cohort = Cohort::new(benchmark.samples(), input_bytes / f64::from(benchmark.samples()));
        let job = Self::on_cohort(workers, cohort, SELECTIVITY);
        let job = NightlyJob {
            stagger: benchmark.stagger(),
            mean_speed: benchmark.bytes_per_worker as f64 / working_s,
            cores: Cores::Alike(MAP_SPEED),
            switch: Switch { port_rate: port_rate as f64 * PAYLOAD_SHARE, ..job.switch },
            overheads: LAB,
            reads_chunks: true,
            replaced_share: benchmark.replaced_share,
            copies,
            ..job
        };
        let Some(files) = benchmark.files_per_worker else { return job };
        // This cohort's population has not grown, and it is modelled in one stage.
        NightlyJob {
            load: Load {
                input_bytes,
                shuffle_bytes: input_bytes * 0.0345,
                output_bytes: input_bytes * 0.0007,
            },
            file_bytes: benchmark.bytes_per_worker / u64::from(files),
            laned_share: 0.0,
            files_per_sample: files / benchmark.samples_per_worker,
            staged: None,
            unsorted_every: 0,
            ..job
        }
    }
}
