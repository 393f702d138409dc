//! A cohort that lies on shared storage, and what is promised of it.
//!
//! - Any worker that has the mount can read any file, so nights end though the hashers lose theirs for good.
//! - No file gets a stand-in, and none is read for a drain.
//! - A night that is accepted while a file is rewritten fails, or names that file as unchecked.

use super::DATASET;
use crate::world::World;
use rand::Rng;
use rand::seq::IteratorRandom;
use sluice_coordinator::{Change, Ending};
use sluice_protocol::{
    AdoptOptions, ContentHash, Edit, Failure, FileId, FoundFile, JobId, LookFor, MapTask,
    PlainFile, Request, RollCall, Source, StampCheck, StampsChecked, ToLeader, Verdict,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The folder in which the files arrive.
pub(crate) const FOLDER: &str = "/biobank";
/// This file is never dropped.
const FIRST_FILE: &str = "night0.0";

#[derive(Default)]
pub(crate) struct SharedFolder {
    /// The files that nights will adopt.
    pub arrived: Vec<FoundFile>,
    /// The nodes that have lost the mount for good.
    unmounted: BTreeSet<usize>,
    /// While the first file has other content, the jobs that have been accepted since.
    rewritten_for: Option<BTreeSet<JobId>>,
    was_rewritten: bool,
    /// Whether the workers get an error for that file meanwhile.
    hides_rewriting: bool,
    /// How much of each file each node has hashed by mapping it.
    hashed: BTreeMap<(usize, String), u64>,
    /// Whether any has been told to hash one.
    pub has_hashed: bool,
    /// The bytes that have been read from the folder, and those of the leader's questions about files.
    pub read_bytes: u64,
    pub asked_bytes: u64,
}

impl SharedFolder {
    /// Whether a job has failed for the rewritten file.
    pub fn explains(&self, reason: &str) -> bool {
        self.was_rewritten && reason.contains(FIRST_FILE) && reason.contains("has changed on")
    }

    /// What a worker that has the mount says of the file with other content.
    fn verdict_on_rewritten(&self) -> Verdict {
        match self.hides_rewriting {
            true => Verdict::Refused("permission denied".into()),
            false => Verdict::Rewritten,
        }
    }

    /// Counts what a map has read. Says whether it has hashed that too.
    pub fn note_mapped(&mut self, node: usize, task: &MapTask) -> bool {
        let (Source::Adopted(file, _) | Source::Unproved(file)) = &task.source else {
            return false;
        };
        if !file.path.starts_with(FOLDER) {
            return false;
        }
        self.read_bytes += task.split.bytes();
        let is_hashing = matches!(task.source, Source::Unproved(_));
        if is_hashing {
            *self.hashed.entry((node, file.path.clone())).or_default() += task.split.bytes();
        }
        is_hashing
    }

    /// How much of a file a worker still has to read for its hash.
    pub(super) fn hash(&mut self, node: usize, found: &FoundFile) -> u64 {
        self.has_hashed = true;
        let before = self.hashed.insert((node, found.file.path.clone()), found.bytes);
        let left = found.bytes.saturating_sub(before.unwrap_or(0));
        self.read_bytes += left;
        left
    }

    /// Why a worker cannot open a file, if it cannot.
    pub fn refusal(&self, node: usize, source: &Source) -> Option<Failure> {
        let (Source::Adopted(file, _) | Source::Unproved(file)) = source else { return None };
        (self.unmounted.contains(&node) && file.path.starts_with(FOLDER))
            .then(|| Failure::Unreadable(format!("{}: no such file", file.path)))
    }
}

/// A file of the shared storage, as any worker finds it.
pub(super) fn found(name: String, bytes: u64) -> FoundFile {
    let hash = ContentHash::of(name.as_bytes());
    let id =
        FileId { machine: None, device: 0, inode: hash.id().0, born_ns: None, real_path: None };
    FoundFile {
        file: PlainFile { path: format!("{FOLDER}/{name}"), ..PlainFile::default() },
        name,
        bytes,
        hash,
        id: Some(id),
        inspection: Default::default(),
        local_disk: None,
    }
}

impl World {
    /// Has some workers lose the mount, and perhaps a file rewritten for a while.
    pub(crate) fn disturb_shared_folder(&mut self, workers: usize) {
        // This one reaches all others, and is never drained.
        const KEEPS_MOUNT: usize = 1;
        let count = self.rng.random_range(0..workers);
        let others = (0..workers).filter(|node| *node != KEEPS_MOUNT);
        for node in others.choose_multiple(&mut self.rng, count) {
            let delay = self.between(0, 30_000);
            self.after(delay, move |world| _ = world.checker.stores.folder.unmounted.insert(node));
        }
        if self.rng.random_bool(0.3) {
            let (start, length) = (self.between(0, 60_000), self.between(1000, 30_000));
            self.after(start, move |world| {
                let folder = &mut world.checker.stores.folder;
                folder.hides_rewriting = length.as_millis().is_multiple_of(3);
                (folder.rewritten_for, folder.was_rewritten) = (Some(BTreeSet::new()), true);
            });
            self.after(start + length, |world| world.checker.stores.folder.rewritten_for = None);
        }
    }

    /// The request that adopts these files, each with its length, once they have arrived.
    pub(super) fn adoption_of(
        &mut self,
        token: &str,
        files: Vec<(String, u64)>,
        edit: Option<Edit>,
    ) -> Request {
        let only = Arc::new(files.iter().map(|(name, _)| name.clone()).collect());
        let arrived = &mut self.checker.stores.folder.arrived;
        for (name, bytes) in files {
            if arrived.iter().all(|file| file.name != name) {
                arrived.push(found(name, bytes));
            }
        }
        let options = AdoptOptions { only, roll_call: RollCall::AnyOne, ..AdoptOptions::default() };
        Request::Adopt {
            name: DATASET.into(),
            token: token.into(),
            folder: FOLDER.into(),
            options,
            edit,
        }
    }

    /// A worker lists some of the new files, and takes the time to hash them if it is asked to.
    pub(crate) fn list_arrived(&mut self, node: usize, number: u64, options: &AdoptOptions) {
        let folder = &self.checker.stores.folder;
        if folder.unmounted.contains(&node) {
            self.report(node, ToLeader::Unmounted((number, "it is not mounted".into())));
            return self.report(node, ToLeader::Listed(number, Ok(Vec::new())));
        }
        let named = folder.arrived.iter().filter(|file| options.only.contains(&file.name));
        let files = Vec::from_iter(named.cloned());
        match options.is_lazy {
            true => self.report(node, ToLeader::Listed(number, Ok(files))),
            false => self.hash_arrived(node, number, files),
        }
    }

    /// Brings a worker's list up to date, and says how many files it looks at and what it finds.
    pub(crate) fn check_stamps(
        &mut self,
        node: usize,
        StampCheck { list, update, digest, look_for }: StampCheck,
    ) -> (usize, StampsChecked) {
        if update.clears || !update.added.is_empty() {
            self.marks.note(if update.clears { "a list was sent" } else { "a list was updated" });
        }
        let worker = self.nodes[node].worker.as_mut().expect("only workers are asked");
        let (list, folder) = (worker.lists.entry(list).or_default(), &self.checker.stores.folder);
        list.apply(update);
        if list.digest() != digest {
            return (0, StampsChecked::OtherList(list.digest()));
        }
        let has_blind_spots = folder.unmounted.contains(&node);
        let shows =
            folder.rewritten_for.is_some() && !has_blind_spots && look_for == LookFor::Rewriting;
        let names = list.entries().iter().map(|entry| &entry.listed.name);
        let rewritten = names.filter(|name| shows && name.starts_with(FIRST_FILE));
        let suspects =
            rewritten.map(|name| (name.clone(), folder.verdict_on_rewritten())).collect();
        (
            list.entries().len(),
            StampsChecked::Looked { suspects, has_blind_spots, shows_objects: false },
        )
    }

    /// What a worker finds that is asked about this one file.
    pub(crate) fn verdict_on(&self, node: usize, copy: &PlainFile) -> Verdict {
        let folder = &self.checker.stores.folder;
        if folder.refusal(node, &Source::Unproved(copy.clone())).is_some() {
            Verdict::FolderGone
        } else if folder.rewritten_for.is_some() && copy.path.contains(FIRST_FILE) {
            folder.verdict_on_rewritten()
        } else {
            Verdict::Unchanged
        }
    }

    /// Follows a change that the catalog has just made.
    pub(super) fn check_shared_folder(&mut self, change: &Change) {
        let (meta, stores) = (&self.quorum.meta, &mut self.checker.stores);
        let folder = &mut stores.folder;
        match (change, &mut folder.rewritten_for) {
            (Change::StandIns { added, .. }, _) => {
                let has_one = |file: &FoundFile| added.iter().any(|new| new.hash == file.hash);
                assert!(!folder.arrived.iter().any(has_one), "a shared file has got a stand-in");
            }
            (Change::Submit { spec, .. }, Some(jobs)) => {
                let job = meta.job_of(spec);
                jobs.extend(job.filter(|job| !stores.expected.contains_key(job)));
            }
            (Change::End { job, ending: Ending::Version(_), .. }, Some(jobs))
                if jobs.contains(job) =>
            {
                let (.., report) = meta.jobs[job].end.as_ref().expect("it has ended");
                assert!(
                    report.unchecked_files.iter().any(|name| name.starts_with(FIRST_FILE)),
                    "job {job} has not noticed a rewritten file"
                );
                self.marks.note("a rewritten file could not be checked");
            }
            _ => {}
        }
    }
}
