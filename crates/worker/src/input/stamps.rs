//! Looking at all files of a [list of copies](sluice_protocol::ListedCopy), for a night that reads none of them.
//!
//! An untouched copy costs one `statx`, and its link another. A copy with another stamp is hashed. If it has its
//! old content, the new stamp is remembered. The lists are only in memory, since the leader can send them again.

use super::examination::{is_cut_short, is_deleted, is_relinked, is_rewritten};
use super::objects;
use crate::lock;
use crate::worker::Worker;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, StatxTimestamp, statx};
use rustix::io::Errno;
use sluice_protocol::{
    Alteration, KeptCopy, KeptList, ListedCopy, LookFor, MAX_SUSPECTS, Stamp, StampCheck,
    StampsChecked,
};
use sluice_storage::{ObjectInfo, REQUESTS_AT_ONCE, is_s3, side_by_side};
use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

/// A list that no night has asked for in so long is dropped.
const KEEP_UNUSED_FOR: Duration = Duration::from_secs(8 * 24 * 3600);

/// So many objects are asked about between two signs of life.
const OBJECTS_PER_STEP: usize = 256;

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

enum Sight {
    Unchanged,
    Changed(Alteration),
    Unseen,
}

pub fn check(
    worker: &Worker,
    StampCheck { list, update, digest, look_for }: StampCheck,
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
        return StampsChecked::Looked { suspects, has_blind_spots };
    }
    let seeks_deleted = look_for == LookFor::Deletion;
    let search = seeks_deleted.then(|| Search::begin(list));
    if let Some(None) = search {
        return StampsChecked::Looked { suspects, has_blind_spots: true };
    }
    let mut has_blind_spots = false;
    let mut folders_in_use = BTreeMap::new();
    let (on_s3, files): (Vec<&Arc<KeptCopy>>, Vec<_>) =
        entries.iter().partition(|entry| is_s3(&entry.listed.copy.listed.path));
    let mut folder = OpenFolder::default();
    let sights = files.into_iter().map(|entry| match seeks_deleted {
        true => (entry, seek(entry, worker, &mut folders_in_use)),
        false => (entry, look(entry, worker, (&mut folder, &mut folders_in_use), beat)),
    });
    // Each look at an object is a request that costs money, so only a night makes it.
    let on_s3 = if seeks_deleted { Vec::new() } else { on_s3 };
    let of_objects = on_s3.chunks(OBJECTS_PER_STEP).flat_map(|step| {
        let find = |entry: &&Arc<KeptCopy>| Ok(objects::find(worker, &entry.listed.copy));
        let found = side_by_side(REQUESTS_AT_ONCE, step, find).expect("each keeps its own failure");
        step.iter()
            .zip(found)
            .map(|(entry, now)| (*entry, look_at_object(entry, worker, now, beat)))
    });
    for (entry, sight) in sights.chain(of_objects) {
        beat();
        match sight {
            Sight::Unchanged => {}
            Sight::Changed(how) => suspects.push((entry.listed.name.clone(), how)),
            Sight::Unseen => has_blind_spots = true,
        }
        if suspects.len() == MAX_SUSPECTS {
            break;
        }
    }
    StampsChecked::Looked { suspects, has_blind_spots }
}

fn find(number: u64) -> SharedList {
    let mut lists = lock(&LISTS);
    lists.retain(|_, (_, asked)| asked.elapsed() < KEEP_UNUSED_FOR);
    let (list, asked) = lists.entry(number).or_insert_with(|| (Arc::default(), Instant::now()));
    *asked = Instant::now();
    list.clone()
}

fn seek(entry: &KeptCopy, worker: &Worker, folders_in_use: &mut BTreeMap<PathBuf, bool>) -> Sight {
    let listed = &entry.listed.copy.listed;
    // It needs no times, and so a trace tells this call from a night's.
    let found = match statx(CWD, &listed.path, AtFlags::STATX_FORCE_SYNC, StatxFlags::TYPE) {
        Err(Errno::NOSYS) => std::fs::metadata(&listed.path).map(drop),
        found => found.map(drop).map_err(std::io::Error::from),
    };
    match found {
        Ok(()) => Sight::Unchanged,
        Err(why) if is_deleted(worker, listed, &why, folders_in_use) => {
            Sight::Changed(Alteration::Deleted)
        }
        Err(_) => Sight::Unseen,
    }
}

fn look<'a>(
    entry: &'a KeptCopy,
    worker: &Worker,
    (folder, folders_in_use): (&mut OpenFolder<'a>, &mut BTreeMap<PathBuf, bool>),
    beat: &dyn Fn(),
) -> Sight {
    let ListedCopy { copy, link, .. } = &entry.listed;
    if let Some(link) = link
        && !is_all_that_link_leads_to(entry, worker, link)
        && is_relinked(worker, copy, link, beat)
    {
        return Sight::Changed(Alteration::Rewritten);
    }
    if folder.state_of(&copy.listed.path).is_some_and(|now| is_untouched(entry, &now)) {
        return Sight::Unchanged;
    }
    let path = Path::new(&copy.listed.path);
    let now = match State::at(path) {
        Ok(now) if is_untouched(entry, &now) => return Sight::Unchanged,
        Ok(now) => now,
        Err(why) if is_deleted(worker, &copy.listed, &why, folders_in_use) => {
            return Sight::Unchanged;
        }
        Err(_) => return Sight::Unseen,
    };
    if is_cut_short(worker, copy) {
        return Sight::Changed(Alteration::CutShort);
    }
    match is_rewritten(worker, copy, path, beat) {
        Ok(true) => Sight::Changed(Alteration::Rewritten),
        Ok(false) => {
            // Had it been touched during the hashing, it would never have this stamp again.
            *lock(&entry.later_stamp) = Some(now.stamp);
            Sight::Unchanged
        }
        Err(_) => Sight::Unseen,
    }
}

fn look_at_object(
    entry: &KeptCopy,
    worker: &Worker,
    now: sluice_mapreduce::Result<Option<ObjectInfo>>,
    beat: &dyn Fn(),
) -> Sight {
    let now = match now {
        Ok(Some(now)) if !is_untouched(entry, &State { bytes: now.bytes, stamp: now.stamp() }) => {
            now
        }
        Ok(_) => return Sight::Unchanged,
        Err(_) => return Sight::Unseen,
    };
    match objects::is_rewritten(worker, &entry.listed.copy, &now, beat) {
        Ok(true) => Sight::Changed(Alteration::Rewritten),
        Ok(false) => {
            *lock(&entry.later_stamp) = Some(now.stamp());
            Sight::Unchanged
        }
        Err(_) => Sight::Unseen,
    }
}

struct State {
    bytes: u64,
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
    fn at(path: &Path) -> std::io::Result<State> {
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

/// A relative link may lie below any root.
fn is_all_that_link_leads_to(entry: &KeptCopy, worker: &Worker, link: &str) -> bool {
    let roots = if Path::new(link).is_absolute() { 1 } else { usize::MAX };
    let paths = worker.host.roots.iter().take(roots).map(|root| root.join(link));
    paths.flat_map(|path| State::at(&path)).all(|target| is_untouched(entry, &target))
}
