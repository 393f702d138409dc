//! Looking at all files of a [list of copies](sluice_protocol::ListedCopy), for a night that reads none of them.
//!
//! An untouched copy costs one `statx`, and its link another. Any other gets a [verdict](super::verdicts). If it has
//! its old content, the new stamp is remembered. The lists are only in memory, since the leader can send them again.

use super::examination::is_deleted;
use super::objects;
use super::verdicts::{Judge, places_of_link};
use crate::lock;
use crate::worker::Worker;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, StatxTimestamp, statx};
use rustix::io::Errno;
use sluice_protocol::{
    AdoptedCopy, KeptCopy, KeptList, ListedCopy, LookFor, MAX_SUSPECTS, Stamp, StampCheck,
    StampsChecked, Verdict,
};
use sluice_storage::{Presence, is_s3};
use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// A list that no night has asked for in so long is dropped.
const KEEP_UNUSED_FOR: Duration = Duration::from_secs(8 * 24 * 3600);

type SharedList = Arc<Mutex<KeptList>>;

/// By their numbers, each with when it was last asked for.
static LISTS: Mutex<BTreeMap<u64, (SharedList, Instant)>> = Mutex::new(BTreeMap::new());

/// The numbers of the lists in which deleted files are being sought.
static SOUGHT: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());

/// The only such search in its list. The leader asks again and again, and a mount that hangs would take a thread each time.
struct Search(u64);

impl Search {
    fn begin(list: u64) -> Option<Search> {
        let is_first = lock(&SOUGHT).insert(list);
        is_first.then(|| Search(list))
    }
}

impl Drop for Search {
    fn drop(&mut self) {
        lock(&SOUGHT).remove(&self.0);
    }
}

pub fn check(
    worker: &Worker,
    StampCheck { list, update, digest, look_for }: StampCheck,
    judge: &mut Judge,
    beat: &dyn Fn(),
) -> StampsChecked {
    // No lock is held while files are looked at, since a mount may hang.
    let entries = {
        let list = find(list);
        let mut list = lock(&list);
        list.apply(update);
        if list.digest() != digest {
            return StampsChecked::OtherList(list.digest());
        }
        list.entries().to_vec()
    };
    let mut suspects = Vec::new();
    if look_for == LookFor::Doubt {
        let copies = entries.iter().map(|entry| &entry.listed.copy);
        let has_blind_spots = !super::look::are_all_sound(worker, copies, beat);
        return StampsChecked::Looked { suspects, has_blind_spots, shows_objects: false };
    }
    let seeks_deleted = look_for == LookFor::Deletion;
    let search = seeks_deleted.then(|| Search::begin(list));
    if let Some(None) = search {
        return StampsChecked::Looked { suspects, has_blind_spots: true, shows_objects: false };
    }
    let (on_s3, files): (Vec<&Arc<KeptCopy>>, Vec<_>) =
        entries.iter().partition(|entry| is_s3(&entry.listed.copy.listed.path));
    // Each look at an object is a request that costs money, so only a night makes it.
    let on_s3 = if seeks_deleted { Vec::new() } else { on_s3 };
    let copies = on_s3.iter().map(|entry| &entry.listed.copy);
    let presences = objects::presences(worker, copies.collect(), beat);
    let shows_objects = presences.iter().any(|presence| matches!(presence, Ok(Presence::There(_))));
    let objects = on_s3.into_iter().zip(presences.into_iter().map(Some));

    let mut has_blind_spots = false;
    let mut folders_in_use = BTreeMap::new();
    let mut folder = OpenFolder::default();
    let (mut ending, mut away, mut hidden) = (0, 0, 0);
    for (entry, presence) in files.into_iter().map(|entry| (entry, None)).chain(objects) {
        beat();
        let verdict = match presence {
            Some(presence) => look_at_object(entry, judge, &presence),
            None if seeks_deleted => seek(entry, worker, &mut folders_in_use),
            None => look(entry, worker, judge, &mut folder),
        };
        has_blind_spots |= verdict.shows_no_folder();
        let count = match verdict {
            Verdict::Unchanged | Verdict::FolderGone => continue,
            Verdict::Gone if !seeks_deleted => continue,
            _ if verdict.ends_checks() => &mut ending,
            Verdict::Away => &mut away,
            _ => &mut hidden,
        };
        if *count < MAX_SUSPECTS {
            *count += 1;
            suspects.push((entry.listed.name.clone(), verdict));
        }
        if ending == MAX_SUSPECTS {
            break;
        }
    }
    StampsChecked::Looked { suspects, has_blind_spots, shows_objects }
}

fn find(number: u64) -> SharedList {
    let mut lists = lock(&LISTS);
    lists.retain(|_, (_, asked)| asked.elapsed() < KEEP_UNUSED_FOR);
    let (list, asked) = lists.entry(number).or_insert_with(|| (Arc::default(), Instant::now()));
    *asked = Instant::now();
    list.clone()
}

fn seek(
    entry: &KeptCopy,
    worker: &Worker,
    folders_in_use: &mut BTreeMap<PathBuf, bool>,
) -> Verdict {
    let listed = &entry.listed.copy.listed;
    // It needs no times, and so a trace tells this call from a night's.
    let found = match statx(CWD, &listed.path, AtFlags::STATX_FORCE_SYNC, StatxFlags::TYPE) {
        Err(Errno::NOSYS) => std::fs::metadata(&listed.path).map(drop),
        found => found.map(drop).map_err(std::io::Error::from),
    };
    // What a link that has taken its place leads to is nobody's business.
    let is_missing_itself = || {
        worker.host.confined_to(&Some(vec![listed.path.clone()])).is_missing(listed.path.as_ref())
    };
    match found {
        Ok(()) => Verdict::Unchanged,
        Err(why) if is_deleted(worker, listed, &why, folders_in_use) && is_missing_itself() => {
            Verdict::Gone
        }
        Err(_) => Verdict::FolderGone,
    }
}

fn look<'a>(
    entry: &'a KeptCopy,
    worker: &Worker,
    judge: &mut Judge,
    folder: &mut OpenFolder<'a>,
) -> Verdict {
    let ListedCopy { copy, link, .. } = &entry.listed;
    let leads_to_copy =
        |place: PathBuf| State::at(&place).is_ok_and(|now| is_untouched(entry, &now));
    let of_link = match link {
        Some(link) if !places_of_link(worker, link).any(leads_to_copy) => judge.of_link(copy, link),
        _ => Verdict::Unchanged,
    };
    let by_path = || State::at(copy.listed.path.as_ref()).ok();
    let now = folder.state_of(&copy.listed.path).filter(|now| is_untouched(entry, now));
    let now = now.or_else(by_path);
    if now.as_ref().is_some_and(|now| is_untouched(entry, now)) {
        return of_link;
    }
    let of_file = judge.of_file(copy);
    if of_file == Verdict::Unchanged {
        // Had it been touched during the hashing, it would never have this stamp again.
        *lock(&entry.later_stamp) = now.map(|now| now.stamp);
    }
    of_file.max(of_link)
}

fn look_at_object(
    entry: &KeptCopy,
    judge: &Judge,
    presence: &sluice_mapreduce::Result<Presence>,
) -> Verdict {
    let Ok(Presence::There(now)) = presence else {
        return judge.of_object(&entry.listed.copy, presence);
    };
    if is_untouched(entry, &State { bytes: now.bytes, stamp: now.stamp() }) {
        return Verdict::Unchanged;
    }
    let verdict = judge.of_object(&entry.listed.copy, presence);
    if verdict == Verdict::Unchanged {
        *lock(&entry.later_stamp) = Some(now.stamp());
    }
    verdict
}

/// A file's length and stamp, as its storage has them.
pub(super) struct State {
    pub bytes: u64,
    stamp: Stamp,
}

/// The folder of the last file. Walking the whole path takes as long as all else that `statx` does.
#[derive(Default)]
struct OpenFolder<'a> {
    path: &'a str,
    /// How many files in a row have been in it.
    files: usize,
    opened: Option<OwnedFd>,
}

impl<'a> OpenFolder<'a> {
    /// Opening a folder is worth it after so many files. It is opened anew as often, since another may have taken its place.
    const AFTER_FILES: usize = 64;

    /// The state of a file, unless it must be asked for by its whole path.
    fn state_of(&mut self, path: &'a str) -> Option<State> {
        let (folder, name) = path.rsplit_once('/')?;
        if folder != self.path {
            *self = OpenFolder { path: folder, files: 0, opened: None };
        }
        self.files += 1;
        if self.files.is_multiple_of(Self::AFTER_FILES) {
            let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
            self.opened = rustix::fs::open(folder, flags, Mode::empty()).ok();
        }
        State::below(self.opened.as_ref()?.as_fd(), name.as_ref()).ok()
    }
}

impl State {
    pub fn is_as_listed(&self, copy: &AdoptedCopy) -> bool {
        self.bytes == copy.bytes && copy.listed.stamp.stands(self.stamp)
    }

    pub fn at(path: &Path) -> std::io::Result<State> {
        match State::below(CWD, path) {
            Err(Errno::NOSYS) => {
                let metadata = path.metadata()?;
                Ok(State { bytes: metadata.len(), stamp: Stamp::of(&metadata) })
            }
            found => Ok(found?),
        }
    }

    /// The server of a network file system is asked. A plain `stat` may answer from a cache that is a minute old.
    fn below(folder: BorrowedFd<'_>, path: &Path) -> Result<State, Errno> {
        let wanted = StatxFlags::SIZE | StatxFlags::INO | StatxFlags::MTIME | StatxFlags::CTIME;
        let found = statx(folder, path, AtFlags::STATX_FORCE_SYNC, wanted)?;
        let ns = |time: StatxTimestamp| {
            time.tv_sec.saturating_mul(1_000_000_000).saturating_add(time.tv_nsec.into())
        };
        let (changed_ns, modified_ns) = (ns(found.stx_ctime), ns(found.stx_mtime));
        let stamp = Stamp::File { changed_ns, modified_ns, inode: Some(found.stx_ino) };
        Ok(State { bytes: found.stx_size, stamp })
    }
}

fn is_untouched(entry: &KeptCopy, now: &State) -> bool {
    let copy = &entry.listed.copy;
    now.bytes == copy.bytes
        && (copy.listed.stamp.stands(now.stamp) || *lock(&entry.later_stamp) == Some(now.stamp))
}
