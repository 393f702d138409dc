//! The files that adoptions want mapped before they are hashed, so that shared storage is read only once.
//!
//! A worker hashes whatever its maps read, and keeps their runs. The adoption's hashing then finds nothing left to
//! read, and the night takes the runs up. It is only a saving: the runs count by the rules for all kept runs, and if
//! the mapping fails or stalls, the files are hashed and mapped as any others are.
//!
//! Runs are kept only of files in the catalog. These count as such until their request has ended.

use super::kept::Keeping;
use super::{Cluster, RequestId};
use sluice_protocol::{DataFile, FileKey, PlainFile};
use std::collections::BTreeMap;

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
    /// Asks for these files to be mapped for a data set's cohort store.
    pub fn map_ahead(&mut self, request: RequestId, dataset: &str, files: Vec<DataFile>) {
        let owner = &self.meta.datasets[dataset].owner;
        let keys = files.iter().flat_map(|file| Keeping::in_catalog(owner, file, true).keys(file));
        let keys = Vec::from_iter(keys);
        self.kept.hold(&keys);
        let (dataset, mapped_by) = (dataset.into(), BTreeMap::new());
        let ahead =
            MapAhead { dataset, files, mapped_by, keys, mapped_bytes: Some(0), is_open: true };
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
        self.maps_ahead.entry(request).and_modify(|ahead| ahead.mapped_by = mapped_by);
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
