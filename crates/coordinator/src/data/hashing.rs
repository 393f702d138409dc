//! Has each file of shared storage hashed by one worker, and not by all that can read it.
//!
//! The workers first list the folder without hashing. Those that find one path with one length and stamp are
//! taken to see one file, unless it lies on a disk of each one's own, and the one that has least to do hashes it. Any
//! other hashes the file before it reads any of it for a job, so a wrong guess here cannot change an answer.
//!
//! An adoption that trusts copies goes further. Its listing has the hashes of the files' ends, and of the copies that
//! agree in those it has only one hashed. The others are recorded with that hash, and are held to it when they are read.

use crate::cluster::Cluster;
use sluice_protocol::{DataFile, FoundFile, Refusal, SESSION_TIMEOUT};
use sluice_slots::NodeId;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// What each worker has found under each name.
pub(super) type Found = BTreeMap<String, Vec<(NodeId, FoundFile)>>;

/// The names of the files that each worker is to hash.
pub(super) type Orders = BTreeMap<NodeId, BTreeSet<String>>;

pub(super) struct Hashing {
    trusts_copies: bool,
    ordered: Orders,
    /// The workers that have hashed the file of each name.
    hashers: BTreeMap<String, Vec<NodeId>>,
}

fn are_one(one: &FoundFile, other: &FoundFile) -> bool {
    // Machines that were made from one image have equal stamps on different disks.
    (&one.file, one.bytes) == (&other.file, other.bytes)
        && one.local_disk.zip(other.local_disk).is_none_or(|(one, other)| one == other)
}

/// Whether all who have found a file see one on shared storage. That `is_expected` or not, and its user may have
/// `said` so.
///
/// Nothing would protect a file that is wrongly taken for shared. So several machines must have found it, or its user must say so of
/// a file that is on no local disk. Unless it is expected, machines that see one kernel's disk count as the file's holders.
pub(super) fn is_on_shared_storage(
    cluster: &Cluster,
    copies: &[(NodeId, FoundFile)],
    is_expected: bool,
    said: bool,
) -> bool {
    let local_disks = BTreeSet::from_iter(copies.iter().filter_map(|(_, copy)| copy.local_disk));
    let is_mounted = copies.iter().any(|(_, copy)| copy.local_disk.is_none());
    let are_several = cluster.workers().machines(copies.iter().map(|(id, _)| *id)) > 1;
    local_disks.len() <= 1
        && copies.iter().all(|(_, copy)| are_one(copy, &copies[0].1))
        && (are_several && (is_expected || is_mounted) || said && local_disks.is_empty())
}

impl Hashing {
    pub fn new(trusts_copies: bool) -> Hashing {
        Hashing { trusts_copies, ordered: Orders::new(), hashers: BTreeMap::new() }
    }

    /// Whether the hash of one of two listed files is taken for the other's.
    fn are_alike(&self, one: &FoundFile, other: &FoundFile) -> bool {
        are_one(one, other)
            || self.trusts_copies && (one.bytes, one.hash) == (other.bytes, other.hash)
    }

    /// Shares out the files that nobody has hashed, each to so `many` workers. One that is `present` in the data
    /// set goes to the worker that has hashed it, which may still know its hash. So does one that a worker has mapped.
    pub fn order(
        &mut self,
        cluster: &Cluster,
        found: &Found,
        present: &BTreeMap<&String, &DataFile>,
        mapped_by: &BTreeMap<String, String>,
        many: usize,
    ) -> Result<&Orders, Refusal> {
        // Any that is still open is that of a worker which has left.
        self.ordered.clear();
        let (workers, mut largest_first) = (cluster.workers(), Vec::from_iter(found));
        let mut loads = vec![0u64; workers.len()];
        largest_first.sort_by_key(|(_, copies)| Reverse(copies[0].1.bytes));
        for (name, copies) in largest_first {
            let mut copies = Vec::from_iter(copies);
            copies.sort_by_key(|(_, copy)| (copy.bytes, copy.hash, &copy.file, copy.local_disk));
            let had_it = |worker: NodeId| {
                let worker = &workers[worker].name;
                // A trusted copy may differ, and must not become the file's content.
                present.get(name).is_some_and(|file| {
                    file.ids.contains_key(worker)
                        && file.trusted_copies().all(|(holder, _)| holder != worker)
                })
            };
            for file in
                Vec::from_iter(copies.chunk_by(|one, other| self.are_alike(&one.1, &other.1)))
            {
                let mut finders = Vec::from_iter(file.iter().map(|(worker, _)| *worker));
                if finders.iter().any(|worker| self.has_hashed(*worker, name)) {
                    continue;
                }
                finders.retain(|worker| workers[*worker].up);
                if finders.is_empty() {
                    let reason =
                        format!("{} left before it had hashed its files", workers[file[0].0].name);
                    return Err(Refusal::unavailable(reason, SESSION_TIMEOUT));
                }
                finders.sort_by_cached_key(|&id| {
                    let load = loads[id.0 as usize].saturating_add(file[0].1.bytes)
                        / u64::from(workers[id].threads.max(1));
                    let has_mapped = mapped_by.get(name) == Some(&workers[id].name);
                    (!has_mapped, !workers[id].may_map(cluster.now()), !had_it(id), load, id)
                });
                let is_shared = file.iter().all(|(_, copy)| are_one(copy, &file[0].1));
                for worker in finders.into_iter().take(if is_shared { many } else { 1 }) {
                    let load = &mut loads[worker.0 as usize];
                    *load = load.saturating_add(if had_it(worker) { 0 } else { file[0].1.bytes });
                    self.ordered.entry(worker).or_default().insert(name.clone());
                }
            }
        }
        Ok(&self.ordered)
    }

    pub fn has_ordered(&self, worker: NodeId) -> bool {
        self.ordered.contains_key(&worker)
    }

    fn has_hashed(&self, worker: NodeId, name: &str) -> bool {
        self.hashers.get(name).is_some_and(|hashers| hashers.contains(&worker))
    }

    /// Takes in a worker's answer to its order. The adoption must begin again if a file has gone.
    pub fn take(
        &mut self,
        found: &mut Found,
        worker: NodeId,
        hashed: &[FoundFile],
    ) -> Result<(), Refusal> {
        let mut names = self.ordered.remove(&worker).unwrap_or_default();
        for file in hashed.iter().filter(|file| names.remove(&file.name)) {
            let copies = found.get_mut(&file.name).expect("it was ordered");
            let listed = copies
                .iter()
                .find(|(finder, _)| *finder == worker)
                .expect("it found that")
                .1
                .clone();
            for (finder, copy) in copies {
                let has_own =
                    self.has_hashed(*finder, &file.name) || self.is_to_hash(*finder, &file.name);
                if *finder == worker || !has_own && are_one(copy, &listed) {
                    *copy = FoundFile { local_disk: copy.local_disk, ..file.clone() };
                } else if !has_own && self.are_alike(copy, &listed) {
                    copy.hash = file.hash;
                    copy.inspection = file.inspection.clone();
                }
            }
            self.hashers.entry(file.name.clone()).or_default().push(worker);
        }
        names.first().map_or(Ok(()), |name| {
            Err(Refusal::unavailable(
                format!("{name} went away before it was hashed"),
                SESSION_TIMEOUT,
            ))
        })
    }

    fn is_to_hash(&self, worker: NodeId, name: &str) -> bool {
        self.ordered.get(&worker).is_some_and(|names| names.contains(name))
    }

    /// The copies of a file that the catalog records, first those that were hashed. Of a shared file it has no others.
    pub fn to_record(
        &self,
        name: &str,
        copies: &[(NodeId, FoundFile)],
        is_shared: bool,
    ) -> Vec<(NodeId, FoundFile)> {
        let (hashed, mut others): (Vec<_>, Vec<_>) =
            copies.iter().partition(|(worker, _)| self.has_hashed(*worker, name));
        // A worker that left with its order still has the file as it was listed, without a hash.
        others.retain(|(_, copy)| {
            let mut very_files = hashed.iter().filter(|(_, own)| are_one(own, copy)).peekable();
            let is_trusted = self.trusts_copies && very_files.peek().is_none();
            !is_shared && (is_trusted || very_files.any(|(_, own)| own.hash == copy.hash))
        });
        hashed.into_iter().chain(others).cloned().collect()
    }
}
