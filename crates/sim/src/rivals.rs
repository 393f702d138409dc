//! The simpler ways to share input out that Sluice's own is compared with, here and in the lab.
//!
//! The shipped scheduler has none of them, and no message can ask for one. The leaders of the
//! simulator and of `sluice-lab rival` take a job's strategy from its token, so that a job
//! submitted with `--token equal:7` gets equal shares.

use sluice_coordinator::{Installments, JobView, MIN_SPLIT_BYTES, Strategy};
use sluice_plan::{Mapper, one_installment};
use sluice_protocol::JobSpec;
use sluice_slots::{Admission, Limits, NodeId, Slotted, Sweeping, TransferCounts};

/// Sweeps whatever can be, so that a small cluster does what only a large one would.
pub struct EagerSweeps;

impl Admission for EagerSweeps {
    fn limits(&self, slots: u32) -> Limits {
        Limits { sweeping: Sweeping::Always, ..Slotted.limits(slots) }
    }

    fn ceiling(&self, slots: u32, counts: TransferCounts) -> usize {
        Slotted.ceiling(slots, counts)
    }
}

/// The name of Sluice's own strategy, and then those of its rivals.
pub const STRATEGIES: [&str; 4] = ["installments", "one-installment", "equal", "dynamic"];

/// The strategy that a job's token names before a colon, or else Sluice's own.
pub fn strategy_of(spec: &JobSpec) -> &'static dyn Strategy {
    match &spec.token {
        token if token.starts_with("one-installment:") => &FixedShares { are_equal: false },
        token if token.starts_with("equal:") => &FixedShares { are_equal: true },
        token if token.starts_with("dynamic:") => &Dynamic,
        _ => &Installments,
    }
}

/// As in Hadoop and Spark: an idle thread takes a block of a fixed size that its worker holds, and
/// each task's output is sent when the task ends.
struct Dynamic;

impl Strategy for Dynamic {
    fn next_group(&self, job: &dyn JobView, worker: NodeId) -> Option<usize> {
        job.any_group(worker)
    }

    fn split_bytes(&self, job: &dyn JobView, _: usize, worker: NodeId) -> u64 {
        job.spec().split_bytes.unwrap_or_else(|| job.best_split_bytes(worker))
    }

    fn early_flushes(&self, _: &dyn JobView, workers: Vec<NodeId>) -> Vec<NodeId> {
        workers
    }
}

/// Each mapper sends once, when its share is done. The shares are either equal whatever the speeds,
/// or the classic split of divisible-load theory.
struct FixedShares {
    are_equal: bool,
}

/// A worker that has sent its one map output counts as this many times full, so that it gets only
/// what no other can take.
const FULL: f64 = 1e3;

impl Strategy for FixedShares {
    fn quotas(&self, job: &dyn JobView, mappers: &[Mapper]) -> Option<Vec<Mapper>> {
        let (load, switch) = job.load_and_switch();
        let workers = || (0..).map(NodeId).zip(mappers);
        let from_the_start = |(worker, mapper): (NodeId, &Mapper)| match mapper.start_s {
            f64::INFINITY => *mapper,
            start_s => Mapper { start_s: job.joins_s(worker, start_s), ..*mapper },
        };
        let quotas = if self.are_equal {
            vec![1.0; mappers.len()]
        } else {
            one_installment(&Vec::from_iter(workers().map(from_the_start)), load, switch).shares
        };
        let quota_per_byte = quotas.iter().sum::<f64>().max(1.0) / load.input_bytes.max(1.0);
        let taken = job.taken(mappers.len());
        let by_quota = |(index, (worker, mapper)): (usize, (NodeId, &Mapper))| {
            let speed = (quotas[index] / quota_per_byte).max(1.0);
            let filled = if job.has_flushed(worker) { FULL } else { taken[index] / speed };
            let start_s = if mapper.start_s.is_finite() { filled } else { f64::INFINITY };
            Mapper { start_s, speed }
        };
        Some(workers().enumerate().map(by_quota).collect())
    }

    fn races_stragglers(&self) -> bool {
        false
    }

    fn split_bytes(&self, job: &dyn JobView, group: usize, worker: NodeId) -> u64 {
        job.best_split_bytes(worker).min((job.share(group, worker) as u64).max(MIN_SPLIT_BYTES))
    }

    fn early_flushes(&self, _: &dyn JobView, _: Vec<NodeId>) -> Vec<NodeId> {
        Vec::new()
    }
}
