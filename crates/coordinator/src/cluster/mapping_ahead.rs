//! The files that adoptions want mapped before they are hashed, so that shared storage is read only once.
//!
//! A worker hashes whatever its maps read, and keeps their runs. The adoption's hashing then finds nothing left to
//! read, and the night takes the runs up. It is only a saving: the runs count by the rules for all kept runs, and if
//! the mapping fails or stalls, the files are hashed and mapped as any others are.
//!
//! Runs are kept only of files in the catalog. These count as such until their request has ended.
//!
//! A new leader knows no such request, but its client repeats it at once. The runs that the workers bring are therefore held
//! for a moment as *leftovers*. Their worker goes on with each file. One that they cover is only hashed.

use super::kept::Keeping;
use super::{Cluster, RequestId};
use sluice_protocol::{DataFile, FileKey, FoundFile, Location, PlainFile};
use sluice_slots::NodeId;
use std::collections::BTreeMap;
use std::time::Duration;

/// Leftovers are held for so much of the start of a term.
const LEFTOVERS_STAY: Duration = Duration::from_secs(20);

/// An adoption tries so many pairs of a file and a worker for them at most, since each takes a hash.
const MAX_LEFTOVER_TRIES: usize = 100_000;

/// The keys of each worker's leftovers, with the input bytes that they cover.
pub(super) type Leftovers = BTreeMap<NodeId, BTreeMap<FileKey, u64>>;

pub(crate) type MapsAhead = BTreeMap<RequestId, MapAhead>;

pub(crate) struct MapAhead {
    pub dataset: String,
    /// Each has an unproved copy on the worker that is meant to map it, and on a few that can take its place.
    pub files: Vec<DataFile>,
    /// Who has mapped each, by their names, once the mapping is over. That worker hashes it.
    pub mapped_by: BTreeMap<String, String>,
    pub keys: Vec<FileKey>,
    /// How much has been mapped, until the mapping is over.
    pub mapped_bytes: Option<u64>,
    /// Whether its adoption has yet to end.
    is_open: bool,
}

impl Cluster {
    /// Asks for these files to be mapped for a data set's cohort store, but for those that are `mapped_by` somebody.
    pub fn map_ahead(
        &mut self,
        request: RequestId,
        dataset: &str,
        mut files: Vec<DataFile>,
        mapped_by: BTreeMap<String, String>,
    ) {
        let owner = &self.meta.datasets[dataset].owner;
        let keys = files.iter().flat_map(|file| Keeping::in_catalog(owner, file, true).keys(file));
        let keys = Vec::from_iter(keys);
        self.kept.hold(&keys);
        files.retain(|file| !mapped_by.contains_key(&file.name));
        let (dataset, mapped_bytes) = (dataset.into(), (!files.is_empty()).then_some(0));
        let ahead = MapAhead { dataset, files, mapped_by, keys, mapped_bytes, is_open: true };
        if let Some(earlier) = self.maps_ahead.insert(request, ahead) {
            let gone = self.kept.release(earlier.keys);
            self.drop_kept(gone);
        }
    }

    pub fn maps_ahead(&self) -> &MapsAhead {
        &self.maps_ahead
    }

    /// Notes how much of a request's files is mapped, or that no more will be.
    pub fn note_mapped_ahead(&mut self, request: RequestId, mapped_bytes: Option<u64>) {
        self.maps_ahead.entry(request).and_modify(|ahead| ahead.mapped_bytes = mapped_bytes);
    }

    /// Notes who has mapped each of a request's files.
    pub fn note_mappers(&mut self, request: RequestId, mapped_by: BTreeMap<String, String>) {
        self.maps_ahead.entry(request).and_modify(|ahead| ahead.mapped_by.extend(mapped_by));
    }

    /// Whether a request's files are being mapped, or one of their mappers is worth waiting for. Any other would have to read them.
    pub fn awaits_mappers(&self, request: RequestId) -> bool {
        self.maps_ahead.get(&request).is_some_and(|ahead| {
            let restarting = self.workers.iter().filter(|(_, it)| it.may_be_restarting(self.now));
            let mut restarting = restarting.map(|(_, worker)| &worker.name);
            ahead.mapped_bytes.is_some()
                || restarting.any(|name| ahead.mapped_by.values().any(|mapper| mapper == name))
        })
    }

    /// Takes in what a worker that joins has [lately kept](sluice_protocol::Inventory::lately_kept).
    pub(super) fn note_leftovers(&mut self, worker: NodeId, files: &[(FileKey, u64)]) {
        if self.now - self.term.began() >= LEFTOVERS_STAY {
            return;
        }
        for &(key, bytes) in files {
            if !self.kept.is_in_catalog(&key) {
                self.kept.hold(&[key]);
                self.leftovers.entry(worker).or_default().insert(key, bytes);
            }
        }
    }

    pub fn has_leftovers(&self) -> bool {
        !self.leftovers.is_empty()
    }

    /// For the files that are found for a data set of this owner, the worker with leftovers of each, and whether they cover it.
    pub fn earlier_mappers<'a>(
        &self,
        owner: &str,
        found: impl Iterator<Item = &'a Vec<(NodeId, FoundFile)>>,
    ) -> BTreeMap<String, (String, bool)> {
        let copies = found.take_while(|_| !self.leftovers.is_empty()).flatten();
        let copies = copies.filter(|(worker, _)| self.leftovers.contains_key(worker));
        let with_leftovers = |(worker, found): &(NodeId, FoundFile)| {
            let (name, nowhere) = (&self.workers[*worker].name, Location::Adopted(Vec::new()));
            let mut file = DataFile::new(found.name.clone(), found.bytes, None, nowhere);
            file.unproved.copies.push((name.clone(), found.file.clone()));
            let keys = Keeping::in_catalog(owner, &file, true).keys(&file);
            let mut held = keys.iter().filter(|key| self.kept.is_held_by(key, *worker));
            let bytes = held.find_map(|key| self.leftovers[worker].get(key))?;
            Some((file.name, (name.clone(), *bytes == found.bytes)))
        };
        copies.take(MAX_LEFTOVER_TRIES).filter_map(with_leftovers).collect()
    }

    /// Whether a copy is one of those files.
    pub fn is_mapped_ahead(&self, listed: &PlainFile) -> bool {
        let mut files = self.maps_ahead.values().flat_map(|ahead| &ahead.files);
        files.any(|file| file.adopted_copies().any(|(_, copy)| copy == listed))
    }

    /// An adoption has failed, or is about to propose its edit.
    pub fn end_mapping_ahead(&mut self, request: RequestId) {
        if let Some(ahead) = self.maps_ahead.get_mut(&request) {
            (ahead.mapped_bytes, ahead.is_open) = (None, false);
        }
    }

    /// Has the runs dropped of the files that have not entered the catalog after all.
    pub fn release_maps_ahead(&mut self) {
        if self.now - self.term.began() >= LEFTOVERS_STAY {
            let keys = std::mem::take(&mut self.leftovers).into_values().flatten();
            let gone = self.kept.release(keys.map(|(key, _)| key).collect());
            self.drop_kept(gone);
        }
        let is_settled = |(request, ahead): &(&RequestId, &MapAhead)| {
            !ahead.is_open && self.proposers().all(|waiting| waiting != **request)
        };
        let settled = Vec::from_iter(self.maps_ahead.iter().filter(is_settled).map(|(id, _)| *id));
        for request in settled {
            let ahead = self.maps_ahead.remove(&request).expect("it was just found");
            let gone = self.kept.release(ahead.keys);
            self.drop_kept(gone);
        }
    }
}
