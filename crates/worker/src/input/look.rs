//! Telling the leader whether this worker's copies of adopted files are still what was adopted.
//!
//! The answer rests on each file's length and times, so it comes at once. A copy that has been
//! touched, or that has failed a read, is not called sound until all of it has been read. That is
//! done afterwards, and the leader asks again. A copy on which a drain relies is read in the same
//! way, but it counts meanwhile.

use super::watch;
use crate::files::doubts;
use crate::files::file_hashes::FileState;
use crate::files::findings::{Finding, note, recall};
use crate::files::plain::open_regular;
use crate::worker::Worker;
use sluice_mapreduce::Host;
use sluice_protocol::{AdoptedCopy, ContentHash, CopyState};
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// A copy that could not be read to its end is left alone for this long.
const READ_AGAIN_AFTER: Duration = Duration::from_secs(30);

/// Held while copies are being read, so that only one is at a time.
static READING: Mutex<()> = Mutex::new(());

/// The state of a copy, and whether it should then be read.
pub fn judge(worker: &Worker, copy: &AdoptedCopy) -> (CopyState, bool) {
    match state_of(&worker.host, copy) {
        Some(state) => (state, state == CopyState::Unchanged && copy.drain.is_some()),
        None => (CopyState::Unsound, true),
    }
}

/// Whether [`judge`] would call all of these copies sound. Those that it has come to are then watched.
///
/// To open a file by a checked path takes dozens of system calls. So that is done only for the first in each folder, and for
/// those that have been touched or read.
pub fn are_all_sound<'a>(
    worker: &Worker,
    mut copies: impl Iterator<Item = &'a AdoptedCopy>,
    beat: &dyn Fn(),
) -> bool {
    let mut last_folder = None;
    copies.all(|copy| {
        beat();
        let path = &copy.listed.path;
        let Ok(state) = std::fs::metadata(path).map(|now| FileState::of(&now)) else {
            return false;
        };
        let folder = path.rsplit_once('/').map_or("", |(folder, _)| folder);
        let is_plain = last_folder.replace(folder) == Some(folder)
            && state.is_as_listed(copy.listed.stamp, copy.bytes)
            && recall(path).is_none()
            && !doubts::is_doubted(path);
        let is_sound = is_plain || judge(worker, copy).0.is_sound();
        if is_sound {
            watch::add_in(path, Some(state));
        }
        is_sound
    })
}

/// Reads copies that are in doubt, unless others are being read.
pub fn read_all(worker: &Worker, copies: &[AdoptedCopy]) {
    let Ok(_reading) = READING.try_lock() else { return };
    for copy in copies {
        let failed = || Finding::Suspect(Instant::now() + READ_AGAIN_AFTER);
        let (path, finding) = (&copy.listed.path, read(worker, copy).unwrap_or_else(failed));
        match finding {
            Finding::Hashed(_, found, _) if copy.hash.is_none_or(|hash| hash == found) => {
                doubts::clear(path)
            }
            _ => doubts::raise(path),
        }
        note(path, finding);
    }
}

fn open(host: &Host, copy: &AdoptedCopy) -> Option<(File, FileState)> {
    // The listing was allowed to see this file, but not one that a link has since put in its place.
    let host = host.confined_to(&Some(vec![copy.listed.path.clone()]));
    let (file, metadata) = open_regular(&host, Path::new(&copy.listed.path)).ok()?;
    Some((file, FileState::of(&metadata)))
}

/// `None` if only reading the copy can tell.
fn state_of(host: &Host, copy: &AdoptedCopy) -> Option<CopyState> {
    let AdoptedCopy { listed, bytes, hash, drain } = copy;
    let Some((_, state)) = open(host, copy) else { return Some(CopyState::Unsound) };
    let is_untouched = listed.stamp.stands(state.stamp);
    if state.bytes != *bytes || (hash.is_none() && !is_untouched) {
        return Some(CopyState::Unsound);
    }
    match recall(&listed.path) {
        Some(Finding::Suspect(until)) => (Instant::now() < until).then_some(CopyState::Unsound),
        Some(Finding::Hashed(then, found, read_for)) if then == state => Some(match hash {
            Some(hash) if *hash != found && is_untouched => CopyState::Differs,
            Some(hash) if *hash != found => CopyState::Unsound,
            _ if drain.is_some() && *drain == read_for => CopyState::Read,
            _ => CopyState::Unchanged,
        }),
        _ => (is_untouched && !doubts::is_doubted(&listed.path)).then_some(CopyState::Unchanged),
    }
}

fn read(worker: &Worker, copy: &AdoptedCopy) -> Option<Finding> {
    let (path, (file, state)) = (&copy.listed.path, open(&worker.host, copy)?);
    // For a copy that was only touched, this pass is shared with the jobs that read it.
    if copy.drain.is_none() && !doubts::is_doubted(path) {
        let (state, hash) =
            worker.hashes.hash_while(&|| true, &file, Path::new(path), &drop).ok()?;
        return Some(Finding::Hashed(state, hash, None));
    }
    let hash = ContentHash::of_reads(state.bytes, |offset, buffer| file.read_at(buffer, offset));
    Some(Finding::Hashed(state, hash.ok()?, copy.drain))
}
