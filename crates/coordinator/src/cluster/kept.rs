//! Which workers have kept runs of which files, and the removal of those runs with their files.
//!
//! None of this is replicated. A worker lists its files when it joins, and is told to drop those
//! that have left the catalog. So a removal also reaches a worker that was down at the time.

use super::Cluster;
use rustc_hash::{FxHashMap, FxHashSet};
use sluice_catalog::{Entry, Origin};
use sluice_protocol::*;
use sluice_slots::NodeId;
use std::collections::BTreeMap;
use std::path::Path;

#[derive(Default)]
pub(crate) struct KeptFiles {
    /// The workers that have runs of each file, and the same by worker. One that is down is taken to
    /// have what it had.
    holders: FxHashMap<FileKey, Vec<NodeId>>,
    held: FxHashMap<NodeId, FxHashSet<FileKey>>,
    /// How many files of the catalog have each key.
    in_catalog: FxHashMap<FileKey, u32>,
}

/// How the runs of one of a job's input files are kept.
#[derive(Clone, Default)]
pub(crate) struct Keeping {
    /// The data set's owner, unless the file is on shared storage.
    owner: Option<String>,
    /// For an upload, what stands for its content.
    uploaded: Option<ContentHash>,
    pub is_for_all: bool,
}

impl Keeping {
    pub fn in_catalog(owner: &str, file: &DataFile, is_for_all: bool) -> Keeping {
        let uploaded = sluice_catalog::identity_of_upload(file);
        Keeping { owner: Some(owner.into()), uploaded, is_for_all }
    }

    /// All that a file's runs may be kept under.
    pub fn keys(&self, file: &DataFile) -> Vec<FileKey> {
        let identities = file.identities().chain(file.unproved_identities());
        identities.map(|identity| self.key(file, identity)).collect()
    }

    /// Those of them that stand for one content of the file.
    pub fn keys_of(&self, file: &DataFile, identity: ContentHash) -> Vec<FileKey> {
        let is_proved = identity == file.identity();
        let identities = if is_proved { file.identities().collect() } else { vec![identity] };
        identities.into_iter().map(|identity| self.key(file, identity)).collect()
    }

    /// The one under which new runs of that content are kept.
    pub fn key(&self, file: &DataFile, identity: ContentHash) -> FileKey {
        match &self.owner {
            Some(owner) => {
                FileKey::in_catalog(owner, file.labels.countable(self.uploaded.unwrap_or(identity)))
            }
            None => FileKey::of_shared(file),
        }
    }
}

impl Cluster {
    /// For each of a job's input files, how its runs are kept. Those of a job's output are
    /// not.
    pub fn keeping_of(&self, job: JobId, spec: &JobSpec) -> Vec<Option<Keeping>> {
        let (is_operators, mut all) = (spec.program.folders.is_none(), Vec::new());
        // A forecast's job has not been accepted, and reads the newest version of a data set.
        let accepted = self.meta.jobs.contains_key(&job).then_some(job);
        for input in &spec.inputs {
            let Input::Dataset(name) = input else {
                all.push(Some(Keeping { is_for_all: is_operators, ..Keeping::default() }));
                continue;
            };
            let Ok(entry) = self.meta.entry(name) else { continue };
            let is_for_all = is_operators || entry.owner == spec.user;
            let keeping = |file| {
                keeps_runs(entry).then(|| Keeping::in_catalog(&entry.owner, file, is_for_all))
            };
            all.extend(entry.files_for(accepted).into_iter().map(keeping));
        }
        all
    }

    /// The latest reread of a file that counts for a job.
    pub fn reread_of(&self, spec: &JobSpec, file: &DataFile, keeping: &Keeping) -> Reread {
        let asked =
            self.meta.rereads.latest(&spec.user, keeping.owner.as_deref(), &keeping.keys(file));
        asked.max(self.meta.reread_by_cold_start(file))
    }

    /// Whether some worker has runs of a file that it would offer to this job. The answer goes to the
    /// job's user, so it tells nothing of runs that serve others, or of files that she may not read.
    pub fn has_runs_for(&self, spec: &JobSpec, file: &DataFile, keeping: &Keeping) -> bool {
        let may_read = match (&file.location, &spec.program.folders) {
            (Location::Shared(plain), Some(folders)) => {
                folders.iter().any(|folder| Path::new(&plain.path).starts_with(folder))
            }
            _ => true,
        };
        let audiences = [Audience::ALL, Audience::of(&spec.user)];
        let mut keys =
            keeping.keys(file).into_iter().flat_map(|key| audiences.map(|it| key.serving(it)));
        may_read && keys.any(|key| !self.kept.holders(&key).is_empty())
    }
}

fn keeps_runs(entry: &Entry) -> bool {
    matches!(entry.origin, Origin::Client { .. })
}

/// The keys of a data set's files, without those that another version has at the same place.
fn keys_in(entry: Option<&Entry>, other: Option<&Entry>) -> Vec<FileKey> {
    let Some(entry) = entry.filter(|it| keeps_runs(it)) else { return Vec::new() };
    let is_alike = |other: &&Entry| other.owner == entry.owner && keeps_runs(other);
    let mut others = other.filter(is_alike).into_iter().flat_map(Entry::kept_files);
    let changed = entry.kept_files().filter(|file| others.next() != Some(file));
    changed.flat_map(|file| Keeping::in_catalog(&entry.owner, file, false).keys(file)).collect()
}

impl KeptFiles {
    pub fn holders(&self, file: &FileKey) -> &[NodeId] {
        self.holders.get(file).map_or(&[], Vec::as_slice)
    }

    pub fn is_held_by(&self, file: &FileKey, worker: NodeId) -> bool {
        self.held.get(&worker).is_some_and(|files| files.contains(file))
    }

    /// Whether a worker has spare runs of a file, and none of its own that would serve this user.
    pub fn has_only_spares(&self, file: FileKey, worker: NodeId, user: &str) -> bool {
        let serves = |audience| self.is_held_by(&file.serving(audience), worker);
        self.is_held_by(&file.spare(), worker)
            && !serves(Audience::ALL)
            && !serves(Audience::of(user))
    }

    pub fn held_by(&self, worker: NodeId) -> impl Iterator<Item = &FileKey> {
        self.held.get(&worker).into_iter().flatten()
    }

    /// Follows a change to a data set. Returns the keys that no file has any more.
    pub(super) fn follow(&mut self, before: Option<&Entry>, after: Option<&Entry>) -> Vec<FileKey> {
        self.hold(&keys_in(after, before));
        self.release(keys_in(before, after))
    }

    pub(super) fn is_in_catalog(&self, file: &FileKey) -> bool {
        self.in_catalog.contains_key(file)
    }

    /// Counts one more file for each of these keys.
    pub(super) fn hold(&mut self, keys: &[FileKey]) {
        keys.iter().for_each(|key| *self.in_catalog.entry(*key).or_default() += 1);
    }

    /// Counts one fewer. Returns the keys that no file has any more.
    pub(super) fn release(&mut self, mut gone: Vec<FileKey>) -> Vec<FileKey> {
        gone.retain(|key| {
            let count = self.in_catalog.get_mut(key).expect("it was counted");
            *count -= 1;
            *count == 0 && self.in_catalog.remove(key).is_some()
        });
        gone
    }

    pub(super) fn forget(&mut self, worker: NodeId) {
        self.held.remove(&worker).iter().flatten().for_each(|key| self.remove(worker, key));
    }

    fn add(&mut self, worker: NodeId, file: FileKey) {
        if self.held.entry(worker).or_default().insert(file) {
            self.holders.entry(file).or_default().push(worker);
        }
    }

    fn remove(&mut self, worker: NodeId, file: &FileKey) {
        self.held.entry(worker).and_modify(|files| _ = files.remove(file));
        let Some(holders) = self.holders.get_mut(file) else { return };
        holders.retain(|holder| *holder != worker);
        if holders.is_empty() {
            self.holders.remove(file);
        }
    }
}

impl Cluster {
    pub fn kept(&self) -> &KeptFiles {
        &self.kept
    }

    /// A worker says of which files it has runs, and of which it has none any more.
    pub(super) fn note_kept(&mut self, worker: NodeId, gained: &[FileKey], lost: &[FileKey]) {
        lost.iter().for_each(|file| self.kept.remove(worker, file));
        gained.iter().for_each(|file| self.kept.add(worker, *file));
        let is_removed = |it: &&FileKey| it.is_in_catalog && !self.kept.is_in_catalog(it);
        let removed = Vec::from_iter(gained.iter().filter(is_removed).copied());
        if !removed.is_empty() {
            self.send(worker, FromLeader::DropKept(removed, None));
        }
    }

    /// Has a worker that joins drop the runs that may name somebody who is withdrawn.
    pub(super) fn drop_telling_runs(&mut self, worker: NodeId) {
        let telling = self.meta.telling_runs().iter().copied();
        let held = Vec::from_iter(telling.filter(|file| self.kept.is_held_by(file, worker)));
        if !held.is_empty() {
            self.send(worker, FromLeader::DropKept(held, None));
        }
    }

    /// Has every worker drop its runs of these files.
    pub(super) fn drop_kept(&mut self, files: Vec<FileKey>) {
        let mut by_worker = BTreeMap::<_, Vec<_>>::new();
        for file in files {
            self.kept
                .holders(&file)
                .iter()
                .for_each(|it| by_worker.entry(*it).or_default().push(file));
        }
        for (worker, files) in by_worker {
            self.send(worker, FromLeader::DropKept(files, None));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_hash_that_an_upload_claims_leads_to_no_other_files_key() {
        let (sound, forged) = (ContentHash::of(b"sound"), ContentHash::of(b"forged"));
        let block = |hash| Block { blob: BlobId(1), hash, range: 0..5, holders: Vec::new() };
        let keys = |location| {
            let file = DataFile::new("reads".into(), 5, Some(sound), location);
            Keeping::in_catalog("ada", &file, true).keys(&file)
        };
        let upload = |hash| keys(Location::Blocks(vec![block(hash)]));
        assert_ne!(upload(forged), upload(sound));
        assert_ne!(upload(forged), keys(Location::Adopted(Vec::new())));
    }
}
