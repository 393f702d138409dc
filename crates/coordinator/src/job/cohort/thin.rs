//! Steps whose input is spread *thin*: the cluster is large, and each worker has little to map.
//!
//! Every mapper of a round sends to every reducer, so such a step would consist of short transfers, each of which holds its
//! slot for far longer than its bytes need. Three things make them longer. See `journal/a-stores-first-night.md`.
//!
//! - A round has [more files](files_of_a_round).
//! - One home receives for all ranges of its set (`policy/sites.rs`).
//! - It forwards the segments to the second homes in bulk (`stage/forwarding.rs`). That keeps the switch busy, so the mappers
//!   flush less often, and the copies need not wait for the round's end.

use crate::cluster::Cluster;
use crate::tuning::{MAX_THIN_BYTES_PER_WORKER, MAX_THIN_ROUND_FACTOR};

/// Whether so much input is spread thin.
pub(super) fn is_thin(cluster: &Cluster, input_bytes: u64) -> bool {
    most_files(cluster) > cluster.settings().round_files && input_bytes <= most_bytes(cluster)
}

/// How many files of about this size a round may have.
pub(super) fn files_of_a_round(cluster: &Cluster, mean_bytes: u64) -> usize {
    let by_size = most_bytes(cluster) / mean_bytes.max(1);
    let thin_files = most_files(cluster).min(by_size.try_into().unwrap_or(usize::MAX));
    thin_files.max(cluster.settings().round_files)
}

fn most_files(cluster: &Cluster) -> usize {
    let settings = cluster.settings();
    let shares = cluster.workers().len() * settings.round_files_per_worker;
    shares.min(settings.round_files * MAX_THIN_ROUND_FACTOR)
}

/// Records are far smaller than their input, so disks that could take that have room for all of their copies.
fn most_bytes(cluster: &Cluster) -> u64 {
    let workers = cluster.workers().schedulable(cluster.now());
    workers.map(|(_, worker)| worker.free_bytes.min(MAX_THIN_BYTES_PER_WORKER)).sum()
}
