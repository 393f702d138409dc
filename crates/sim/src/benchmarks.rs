//! The clusters and inputs of the benchmarks that run the nightly job. The lab builds them from real
//! processes and files, and the simulator models them.

use std::time::Duration;

/// Workers of mixed speeds that start one after another, their switch, and the reads on their disks.
#[derive(Clone, Copy, Debug)]
pub struct Benchmark {
    /// How many workers there are.
    pub workers: u32,
    /// What a port carries in a second, headers included.
    pub port_rate: u64,
    /// The input, for each worker.
    pub bytes_per_worker: u64,
    /// The samples, likewise.
    pub samples_per_worker: u32,
    /// The samples are cut by region into so many files for each worker. Without this, their files
    /// are as a sequencing centre delivers them: whole genomes, some in lanes and some unsorted.
    pub files_per_worker: Option<u32>,
    /// How many workers hold each file.
    pub copies: usize,
    /// The workers' disks are just fast enough to map the input in this time.
    pub map_time: Duration,
    /// The share of that time within which all workers start.
    pub starts_within: f64,
    /// The share of the samples that are replaced by new ones for a second night.
    pub replaced_share: f64,
}

impl Benchmark {
    /// The customer's proportions. Its files are small enough for even the slowest worker to hold its
    /// due share, within a few percent.
    pub const NIGHTLY: Benchmark = Benchmark {
        workers: 400,
        port_rate: 412_500,
        bytes_per_worker: 25_000_000,
        samples_per_worker: 1,
        files_per_worker: Some(16),
        copies: 2,
        map_time: Duration::from_secs(50),
        // 40 s of 50, as 13 minutes are of 17.
        starts_within: 0.8,
        replaced_share: 0.0,
    };
    /// The same on the largest cluster that Sluice is designed for.
    pub const THOUSAND: Benchmark =
        Benchmark { workers: 1000, port_rate: 250_000, ..Self::NIGHTLY };
    /// A switch through which one shuffle would take longer than the maps.
    pub const CONGESTED: Benchmark = Benchmark {
        workers: 100,
        port_rate: 625_000,
        bytes_per_worker: 100_000_000,
        samples_per_worker: 4,
        files_per_worker: None,
        map_time: Duration::from_secs(25),
        ..Self::NIGHTLY
    };
    /// The same with the customer's numbers of workers, slots and samples.
    pub const CONGESTED_400: Benchmark = Benchmark {
        port_rate: 75_000,
        samples_per_worker: 3,
        files_per_worker: None,
        ..Self::NIGHTLY
    };
    /// Input that cannot be shared out by speed without remote reads.
    pub const ONE_COPY: Benchmark = Benchmark { copies: 1, ..Self::CONGESTED };
    /// A cluster that is all up, and a cohort that changes a little.
    pub const SECOND_NIGHT: Benchmark = Benchmark {
        port_rate: 2_500_000,
        starts_within: 0.0,
        replaced_share: 0.02,
        ..Self::CONGESTED
    };
    /// Workers of many threads that are all up. Their input lies on shared storage, so none holds a copy.
    pub const BIG_MACHINES: Benchmark = Benchmark {
        bytes_per_worker: 40_000_000,
        copies: 0,
        map_time: Duration::from_secs(20),
        replaced_share: 0.0,
        ..Self::SECOND_NIGHT
    };

    /// The share of the map time for which `nightly-tight` needs the whole switch.
    pub const TIGHTNESS: f64 = 0.85;

    /// The slots for so many workers, in the customer's proportion.
    pub fn slots_for(workers: u32) -> u32 {
        (workers * 12).div_ceil(100)
    }

    /// The time between two workers' starts.
    pub fn stagger(&self) -> Duration {
        self.map_time.mul_f64(self.starts_within / f64::from(self.workers))
    }

    /// The size of the input.
    pub fn input_bytes(&self) -> u64 {
        u64::from(self.workers) * self.bytes_per_worker
    }

    /// How many people it has.
    pub fn samples(&self) -> u32 {
        self.workers * self.samples_per_worker
    }
}
