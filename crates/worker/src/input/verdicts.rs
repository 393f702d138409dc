//! Whether an adopted copy, or the link by which it was adopted, has been given other content.
//!
//! Every look asks the storage itself, past all caches. An error is reported as such, and is never taken for
//! "unchanged" or "gone". A path that an analyst can redirect is followed only within her folders, so no verdict
//! depends on what lies outside them.

use super::examination::is_deleted;
use super::objects;
use super::stamps::State;
use crate::files::plain::open_regular;
use crate::worker::Worker;
use rustix::io::Errno;
use sluice_mapreduce::{Host, Result};
use sluice_protocol::{AdoptedCopy, ContentHash, Failure, Inspection, PlainFile, Stamp, Verdict};
use sluice_storage::Presence;
use std::collections::BTreeMap;
use std::fs::{File, Metadata};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

/// Gives the verdicts of one examination.
pub struct Judge<'a> {
    worker: &'a Worker,
    /// The folders of the analysts who may learn of the verdicts, unless only operators do.
    folders: &'a Option<Vec<String>>,
    /// Shows the leader that a long look is getting on.
    beat: &'a dyn Fn(),
    /// What it means that a file is missing from each of these folders.
    absences: BTreeMap<PathBuf, Verdict>,
}

/// What lies at a path.
enum Found {
    File(File, Metadata),
    /// Nothing that could be read, which has this meaning for the copy.
    Other(Verdict),
}

impl<'a> Judge<'a> {
    pub fn new(worker: &'a Worker, folders: &'a Option<Vec<String>>, beat: &'a dyn Fn()) -> Self {
        Judge { worker, folders, beat, absences: BTreeMap::new() }
    }

    /// The verdict on a copy in a file system.
    pub fn of_file(&mut self, copy: &AdoptedCopy) -> Verdict {
        let path = Path::new(&copy.listed.path);
        let state = State::at(path);
        if state.as_ref().is_ok_and(|now| now.is_as_listed(copy)) {
            return Verdict::Unchanged;
        }
        match self.open(copy, path, state) {
            Found::File(file, now) if self.is_cut_short(copy, &file, &now) => Verdict::CutShort,
            Found::File(file, now) => self.compare(copy, path, &file, &now),
            Found::Other(verdict) => verdict,
        }
    }

    /// The verdict on the link by which a copy was adopted. One that leads nowhere has not changed.
    pub fn of_link(&mut self, copy: &AdoptedCopy, link: &str) -> Verdict {
        let mut worst = Verdict::Unchanged;
        for path in places_of_link(self.worker, link) {
            let state = State::at(&path);
            let verdict = match self.open(copy, &path, state) {
                // What is wrong with the copy itself is not the link's fault.
                _ if path.canonicalize().is_ok_and(|real| real == Path::new(&copy.listed.path)) => {
                    Verdict::Unchanged
                }
                // An empty file is what a fault leaves, and nobody's correction.
                Found::File(_, now) if now.len() == 0 => continue,
                Found::File(file, now) => self.compare(copy, &path, &file, &now),
                Found::Other(Verdict::Gone | Verdict::FolderGone | Verdict::Away) => continue,
                Found::Other(verdict) => verdict,
            };
            if verdict == Verdict::Unchanged {
                return verdict;
            }
            worst = worst.max(verdict);
        }
        worst
    }

    /// The verdict on an object, given what S3 has said of it.
    pub fn of_object(&self, copy: &AdoptedCopy, presence: &Result<Presence>) -> Verdict {
        let now = match presence {
            Ok(Presence::There(now)) => now,
            Ok(Presence::Absent) => return Verdict::Gone,
            Ok(Presence::Hidden(why)) => return Verdict::Hidden(why.clone()),
            Err(Failure::OutsideRoots(_)) => return Verdict::Away,
            Err(failure) => return Verdict::Refused(failure.to_string()),
        };
        let worker = self.worker;
        let compare = || objects::is_rewritten(worker, copy, now);
        let is_rewritten = match now.bytes == copy.bytes && now.stamp() != copy.listed.stamp {
            true => objects::beating(self.beat, compare),
            false => compare(),
        };
        match is_rewritten {
            Ok(true) => Verdict::Rewritten,
            Ok(false) => Verdict::Unchanged,
            // A copy into an archive's class of storage has another ETag, and cannot be read.
            Err(failure) if sluice_storage::is_in_cold_storage(&failure) => Verdict::Away,
            Err(failure) => Verdict::Refused(failure.to_string()),
        }
    }

    /// Opens what lies at a path, whose `state` has just been asked for.
    fn open(&mut self, copy: &AdoptedCopy, path: &Path, state: std::io::Result<State>) -> Found {
        let mut host = self.worker.host.confined_to(self.folders);
        host.shared.iter_mut().for_each(|shared| shared.push(copy.listed.path.clone().into()));
        let opened = match open_regular(&host, path) {
            Err(Failure::NotShared(_)) if self.passes_through_folders(path) => {
                return Found::Other(Verdict::Rewritten);
            }
            Err(Failure::NotShared(_)) => open_regular(&self.worker.host, path),
            opened => opened,
        };
        let verdict = match (opened, state) {
            (_, Err(error)) => self.of_error(&copy.listed, path, &error),
            (Ok((file, now)), Ok(_)) => return Found::File(file, now),
            (Err(_), Ok(_)) if path.metadata().is_ok_and(|now| !now.is_file()) => Verdict::Gone,
            // Its length tells even if the worker may not read what is there.
            (Err(_), Ok(now)) if now.bytes != copy.bytes && now.bytes > 0 => Verdict::Rewritten,
            (Err(_), Ok(_)) if is_outside_roots(&self.worker.host, path) => Verdict::Away,
            // Its disk has just answered, so it cannot pass for a dead one.
            (Err(failure), Ok(_)) => Verdict::Refused(failure.to_string()),
        };
        Found::Other(verdict)
    }

    /// Whether an analyst can have redirected this path. That does not depend on where it then leads.
    fn passes_through_folders(&self, path: &Path) -> bool {
        let host = self.worker.host.confined_to(self.folders);
        path.ancestors().flat_map(Path::canonicalize).any(|real| host.is_shared(&real))
    }

    fn of_error(&mut self, listed: &PlainFile, path: &Path, error: &std::io::Error) -> Verdict {
        if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) {
            let why = format!("{}: {error}", path.display());
            return match says_nothing_of_disk(error) {
                true => Verdict::Refused(why),
                false => of_failure(&Failure::of_storage(error, why)),
            };
        }
        if path != Path::new(&listed.path) {
            return Verdict::Gone;
        }
        let worker = self.worker;
        let absence = || {
            if is_deleted(worker, listed, error, &mut BTreeMap::new()) {
                Verdict::Gone
            } else if worker.mounts.lacks_storage_of(&worker.host, path) {
                Verdict::Away
            } else {
                Verdict::FolderGone
            }
        };
        self.absences.entry(path.with_file_name("")).or_insert_with(absence).clone()
    }

    fn is_cut_short(&self, copy: &AdoptedCopy, file: &File, now: &Metadata) -> bool {
        let inspect = || self.worker.registry.inspect(&copy.listed.path, file, now.len());
        now.len() < copy.bytes && (now.len() == 0 || inspect() == Inspection::Truncated)
    }

    /// Compares an open file with the copy as it was adopted. It is read only if its length and its stamp cannot tell.
    fn compare(&self, copy: &AdoptedCopy, path: &Path, file: &File, now: &Metadata) -> Verdict {
        let stamp = Stamp::of(now);
        if now.len() != copy.bytes {
            return Verdict::Rewritten;
        }
        if copy.listed.stamp.stands(stamp) {
            return Verdict::Unchanged;
        }
        let adopted = || copy.hash.or_else(|| self.hash_as_listed(&copy.listed));
        match self.worker.hashes.hash_while(&|| true, file, path, &|_| (self.beat)()) {
            Ok((_, hash)) if Some(hash) == adopted() => Verdict::Unchanged,
            Ok(_) => Verdict::Rewritten,
            // It is being written.
            Err(_) if file.metadata().is_ok_and(|later| !stamp.stands(Stamp::of(&later))) => {
                Verdict::Rewritten
            }
            Err(failure) => of_failure(&failure),
        }
    }

    /// The hash of an unproved copy, unless it has been touched.
    fn hash_as_listed(&self, listed: &PlainFile) -> Option<ContentHash> {
        let path = Path::new(&listed.path);
        let (file, _) = open_regular(&self.worker.host, path).ok()?;
        let hashed = self.worker.hashes.hash_while(&|| true, &file, path, &|_| (self.beat)());
        let (state, hash) = hashed.ok()?;
        listed.stamp.stands(state.stamp).then_some(hash)
    }
}

/// A relative link may lie below any root.
pub fn places_of_link(worker: &Worker, link: &str) -> impl Iterator<Item = PathBuf> {
    let roots = if Path::new(link).is_absolute() { 1 } else { usize::MAX };
    worker.host.roots.iter().take(roots).map(move |root| root.join(link))
}

/// Whether the worker has lost the root of this very path, and no link has led it astray.
fn is_outside_roots(host: &Host, path: &Path) -> bool {
    host.is_outside_roots(path) && path.canonicalize().is_ok_and(|real| real == path)
}

/// Whether the path or the worker's own state has caused this error. Another copy excuses only a disk that has failed.
fn says_nothing_of_disk(error: &std::io::Error) -> bool {
    let of_sound_disks = [Errno::LOOP, Errno::NAMETOOLONG, Errno::NOMEM, Errno::INTR, Errno::AGAIN];
    Errno::from_io_error(error).is_some_and(|number| of_sound_disks.contains(&number))
}

fn of_failure(failure: &Failure) -> Verdict {
    match failure {
        Failure::Outage(why) | Failure::Disk(why) => Verdict::Faulty(why.clone()),
        other => Verdict::Refused(other.to_string()),
    }
}
