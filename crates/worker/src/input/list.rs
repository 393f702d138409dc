//! Finding the files of a folder that is to be adopted as a data set.
//!
//! It takes what [is input](is_input), as a job does of a folder. Whatever cannot be listed fails the
//! listing: a data set that quietly lacks a file would give wrong answers for ever. If it is the storage
//! that fails, the worker reports itself absent, as it does when the folder is not mounted.

use super::{inspections, objects};
use crate::files::file_hashes::FileState;
use crate::files::plain::{open_regular, unreadable};
use crate::worker::Worker;
use crate::{files::mounts, lock};
use rustix::fs::{AtFlags, Dir, FileType, OFlags, StatxFlags, statat, statx};
use rustix::io::Errno;
use sluice_mapreduce::folder::{
    HEAD_BYTES, RECEIPT, doubt_of_empty, is_hidden, is_input, is_left_by_overwrite, shows_use,
};
use sluice_mapreduce::{Host, Result, hidden_content, local_disk};
use sluice_protocol::{
    AdoptOptions, ContentHash, Failure, FileId, FileKind, FoundFile, HashProgress, PlainFile,
    Subfolders, ToLeader,
};
use sluice_wire::{PerUser, Uplink};
use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::Read;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Component, Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;

/// What is read at each end of a file if copies are trusted.
const END_BYTES: u64 = 4096;
const REPORT_EVERY: Duration = Duration::from_secs(1);
/// Keeps the answer within one frame, and ends a walk that links have made endless.
const MAX_ENTRIES: usize = 100_000;
/// How often a walk is begun again because mounts have changed under it.
const MAX_REPEATS: usize = 3;

/// A listing can take hours, so only a few of one user's run at once.
const LISTINGS_PER_USER: usize = 4;

/// The listings that were ordered in this session, by their numbers.
pub struct Listings {
    tasks: BTreeMap<u64, JoinHandle<()>>,
    turns: PerUser,
}

impl Default for Listings {
    fn default() -> Listings {
        Listings { tasks: BTreeMap::new(), turns: PerUser::new(LISTINGS_PER_USER) }
    }
}

impl Listings {
    pub fn start(&mut self, listing: Listing, user: &str, uplink: Uplink) {
        self.tasks.retain(|_, task| !task.is_finished());
        self.stop(listing.number);
        self.tasks.insert(listing.number, tokio::spawn(listing.run(self.turns.of(user), uplink)));
    }

    pub fn is_any_running(&self) -> bool {
        self.tasks.values().any(|task| !task.is_finished())
    }

    pub fn stop(&mut self, number: u64) {
        self.tasks.remove(&number).inspect(JoinHandle::abort);
    }

    pub fn stop_all(&mut self) {
        std::mem::take(&mut self.tasks).values().for_each(JoinHandle::abort);
    }
}

/// One order to list a folder.
pub struct Listing {
    pub number: u64,
    pub folder: String,
    pub options: AdoptOptions,
    /// What the user may see.
    pub host: Host,
    pub worker: Arc<Worker>,
}

#[derive(Default)]
struct Progress {
    bytes: AtomicU64,
    total_bytes: AtomicU64,
}

impl Listing {
    /// Lists the folder, and tells the leader of the progress and the result. If this future is
    /// dropped, hashing stops within one read. What has been hashed is kept for the next listing.
    async fn run(self, turns: Arc<Semaphore>, uplink: Uplink) {
        let (number, permit) = (self.number, turns.acquire_owned().await);
        let (progress, wanted) = (Arc::new(Progress::default()), Arc::new(()));
        let (counter, is_wanted) = (progress.clone(), Arc::downgrade(&wanted));
        let warning = uplink.clone();
        let list = move || {
            let _permit = permit;
            if let Some(storage) = self.worker.mounts.news(&self.worker.host) {
                warning.send(ToLeader::Storage(storage));
            }
            let (files, doubt) = self.find_files()?;
            if let Some(why) = doubt {
                warning.send(ToLeader::Unmounted((number, why)));
            }
            self.hash_all(files, &counter, &|| is_wanted.strong_count() > 0)
        };
        // It has a thread of its own, so that no number of listings holds up the disk's other work.
        let (sender, mut work) = tokio::sync::oneshot::channel();
        let unstarted = Arc::new(Mutex::new(Some(move || sender.send(list()))));
        let mut has_thread = false;
        let found = loop {
            // The machine may have none to spare for a while.
            if !has_thread {
                let (unstarted, thread) = (unstarted.clone(), std::thread::Builder::new());
                let run = move || lock(&unstarted).take().map(|list| list());
                has_thread = thread.name("listing".into()).spawn(run).is_ok();
            }
            match tokio::time::timeout(REPORT_EVERY, &mut work).await {
                Ok(Ok(Err(Failure::Outage(why)))) => {
                    uplink.send(ToLeader::Unmounted((number, why)));
                    break Ok(Vec::new());
                }
                Ok(Ok(found)) => break found.map_err(|failure| failure.to_string()),
                Ok(Err(_)) => break Err("the worker could not run the listing".into()),
                Err(_) => {
                    let [bytes, total_bytes] =
                        [&progress.bytes, &progress.total_bytes].map(|count| count.load(Relaxed));
                    uplink.send(ToLeader::Hashed(number, HashProgress { bytes, total_bytes }));
                }
            }
        };
        uplink.send(ToLeader::Listed(number, found));
    }

    /// The input in the folder, which is not yet hashed, and why there may be more.
    fn find_files(&self) -> Result<(Vec<FoundFile>, Option<String>)> {
        let Listing { folder, options, host, worker, .. } = self;
        if sluice_storage::is_s3(folder) {
            return Ok((objects::list(host, folder, options, MAX_ENTRIES)?, None));
        }
        let mut repeats = 0..MAX_REPEATS;
        loop {
            // A mount may come or go during the walk, which may itself set off an automount.
            let (mounted, top) = (mounts::mounted(), find(host, folder)?);
            let walked = top.as_ref().map(|top| walk(host, &top.real, options));
            let walked = walked.transpose()?.unwrap_or_default();
            let files = top.map_or(Ok(Vec::new()), |top| self.input_among(&top, &walked.files));
            let covered = covered_since(host, &walked.folders)
                .map(|point| format!("what is mounted at {} keeps changing", point.display()));
            let has_changed = covered.is_some() || mounts::mounted() != mounted;
            let has_files = !walked.files.is_empty() || walked.has_skipped_some;
            let doubt = worker
                .mounts
                .doubt(host, folder, &walked.linked, has_files, &mounted)
                .or(covered)
                .or(walked.doubt);
            if (files.is_ok() && doubt.is_none()) || !has_changed || repeats.next().is_none() {
                return Ok((files?, doubt));
            }
        }
    }

    /// Describes the input among the files at these paths below `top`.
    fn input_among(
        &self,
        Top { real: top, given }: &Top,
        paths: &[PathBuf],
    ) -> Result<Vec<FoundFile>> {
        let Listing { options, host, .. } = self;
        let kind = match &options.kind {
            _ if !options.only.is_empty() => FileKind::Any,
            Some(kind) => kind.clone(),
            None => FileKind::implied_by(paths.iter().filter_map(|below| below.to_str())),
        };
        let is_named = |below: &&PathBuf| {
            options.only.is_empty()
                || below.to_str().is_some_and(|name| options.only.contains(name))
        };
        let mut files = Vec::new();
        for below in paths.iter().filter(is_named) {
            let path = top.join(below);
            if is_input(&kind, Subfolders::Read, top, below, || head(host, &path))? {
                files.push(describe(host, &path, given, below)?);
            }
        }
        Ok(files)
    }

    fn hash_all(
        &self,
        mut files: Vec<FoundFile>,
        progress: &Progress,
        is_wanted: &(dyn Fn() -> bool + Sync),
    ) -> Result<Vec<FoundFile>> {
        // The largest first, so that the threads end at about the same time.
        files.sort_by_key(|file| Reverse(file.bytes));
        progress.total_bytes.store(files.iter().map(|file| file.bytes).sum(), Relaxed);
        let threads = self.worker.budget.threads.min(files.len());
        let (queue, failure) = (Mutex::new(files.iter_mut()), Mutex::new(None));
        let hash_some = || {
            while is_wanted() && lock(&failure).is_none() {
                let Some(file) = lock(&queue).next() else { break };
                if let Err(failed) = self.hash(file, progress, is_wanted) {
                    *lock(&failure) = Some(failed);
                }
            }
        };
        std::thread::scope(|scope| {
            (1..threads)
                .for_each(|_| _ = std::thread::Builder::new().spawn_scoped(scope, hash_some));
            hash_some()
        });
        if let Some(failure) = lock(&failure).take() {
            return Err(failure);
        }
        files.sort_by(|a, b| a.name.cmp(&b.name));
        Ok(files)
    }

    /// Fills in the file's hash, unless the listing is lazy, with the length and the times that go with it.
    fn hash(
        &self,
        found: &mut FoundFile,
        progress: &Progress,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<()> {
        if sluice_storage::is_s3(&found.file.path) {
            let read = |bytes| {
                progress.bytes.fetch_add(bytes, Relaxed);
                is_wanted()
                    .then_some(())
                    .ok_or_else(|| Failure::Retryable("the listing has ended".into()))
            };
            return if self.options.is_lazy {
                Ok(())
            } else {
                objects::hash(&self.worker, found, &read)
            };
        }
        let path = Path::new(&found.file.path);
        let (file, metadata) = open_regular(&self.host, path)?;
        if let Some(why) = hidden_content(&file) {
            let path = path.display();
            return Err(Failure::Fatal(format!("{path}: {why}; copy it, and adopt the copy")));
        }
        let hashed = if self.options.is_lazy {
            Ok((FileState::of(&metadata), ContentHash::default()))
        } else if self.options.trust_copies {
            let hash = hash_ends(&file, metadata.len()).map_err(|error| unreadable(path, error));
            hash.map(|hash| (FileState::of(&metadata), hash))
        } else {
            self.worker.hashes.hash_while(is_wanted, &file, path, &|more| {
                progress.total_bytes.fetch_add(more.total_bytes, Relaxed);
                progress.bytes.fetch_add(more.bytes, Relaxed);
            })
        };
        // A read that meets the end of a file which has shrunk is no fault of the storage.
        let has_changed =
            || file.metadata().is_ok_and(|now| FileState::of(&now) != FileState::of(&metadata));
        let state;
        (state, found.hash) = hashed.map_err(|failure| match failure {
            Failure::Outage(_) if has_changed() => {
                Failure::Input(format!("{} has changed while it was being hashed", path.display()))
            }
            failure => failure,
        })?;
        found.bytes = state.bytes;
        let real_path = found.id.take().and_then(|id| id.real_path);
        found.id = Some(FileId { real_path, ..FileId::of(Some(self.worker.machine), &metadata) });
        found.file.stamp = state.stamp;
        if !self.options.is_lazy && !self.options.trust_copies {
            found.inspection = inspections::inspect(&self.worker.registry, found, &file);
        }
        Ok(())
    }
}

fn hash_ends(file: &File, bytes: u64) -> std::io::Result<ContentHash> {
    let end_bytes = bytes.min(END_BYTES);
    let mut ends = vec![0; 2 * end_bytes as usize];
    let (first, last) = ends.split_at_mut(end_bytes as usize);
    file.read_exact_at(first, 0)?;
    file.read_exact_at(last, bytes - end_bytes)?;
    Ok(ContentHash::of(&ends))
}

/// A mount's device and its id, which is 0 on kernels that do not give one.
type Mount = (u32, u32, u64);

fn mount_of(folder: &OwnedFd) -> Option<Mount> {
    let found = statx(folder, "", AtFlags::EMPTY_PATH, StatxFlags::MNT_ID).ok()?;
    Some((found.stx_dev_major, found.stx_dev_minor, found.stx_mnt_id))
}

/// A folder that was read on another mount than it is on now. The table of mounts would not show a disk
/// that went and came back.
fn covered_since(host: &Host, read: &[(PathBuf, Mount)]) -> Option<PathBuf> {
    let now = |path| mount_of(&host.open(path, OFlags::PATH | OFlags::DIRECTORY).ok()?.1);
    read.iter().find(|(path, then)| now(path).is_some_and(|it| it != *then)).map(|it| it.0.clone())
}

/// What lies below a folder, and is not hidden.
#[derive(Default)]
struct Walked {
    /// The path below it of all that is no folder.
    files: Vec<PathBuf>,
    /// The places to which links have led.
    linked: Vec<PathBuf>,
    /// The folders that were read.
    folders: Vec<(PathBuf, Mount)>,
    has_skipped_some: bool,
    /// Why an empty subfolder may lack files.
    doubt: Option<String>,
}

fn walk(host: &Host, top: &Path, options: &AdoptOptions) -> Result<Walked> {
    // A night names its few new files, and must not pay for the old ones beside them.
    let wanted =
        HashSet::<_>::from_iter(options.only.iter().flat_map(|name| Path::new(name).ancestors()));
    let mut by_folder = HashMap::<_, Vec<_>>::new();
    for (folder, name) in wanted.iter().filter_map(|path| path.parent().zip(path.file_name())) {
        by_folder.entry(folder).or_default().push(name);
    }
    let (mut walked, mut folders, mut entries) = (Walked::default(), vec![PathBuf::new()], 0);
    while let Some(below) = folders.pop() {
        let (here, opened) =
            host.open_to_list(&top.join(&below), OFlags::RDONLY | OFlags::DIRECTORY)?;
        walked.folders.extend(mount_of(&opened).map(|mount| (here.clone(), mount)));
        let failed = |error: Errno| unreadable(&here, error.into());
        // A file that is named is missed anyway.
        let mut may_be_bare = wanted.is_empty() && !below.as_os_str().is_empty();
        let mut found = Vec::new();
        for entry in Dir::read_from(&opened).map_err(failed)? {
            let entry = entry.map_err(failed)?;
            let name = OsStr::from_bytes(entry.file_name().to_bytes());
            may_be_bare &= !shows_use(name);
            if is_hidden(name.as_ref()) {
                continue;
            } else if !wanted.is_empty() && !wanted.contains(&*below.join(name)) {
                walked.has_skipped_some = true;
                found = look_up(&opened, by_folder.get(&*below).map_or(&[], Vec::as_slice))
                    .map_err(failed)?;
                break;
            } else if found.len() > MAX_ENTRIES {
                break;
            }
            found.push((name.to_owned(), entry.file_type()));
        }
        for (name, file_type) in &found {
            let below = below.join(name);
            let path = here.join(name);
            entries += 1;
            if entries > MAX_ENTRIES {
                return Err(Failure::Fatal(format!(
                    "{} has over {MAX_ENTRIES} files; adopt it in parts",
                    top.display()
                )));
            } else if host.is_private(&path) {
                continue;
            } else if *file_type == FileType::RegularFile {
                walked.files.push(below);
                continue;
            }
            match host.open_to_list(&path, OFlags::PATH | OFlags::DIRECTORY) {
                Ok(_) if options.is_flat => walked.has_skipped_some = true,
                Ok((real, _))
                    if wanted.is_empty() && is_left_by_overwrite(&path, || has_receipt(&real))? =>
                {
                    walked.has_skipped_some = true
                }
                Ok((real, _)) => {
                    walked.linked.extend((real != path).then_some(real));
                    folders.push(below);
                }
                Err(fault @ Failure::Outage(_)) => return Err(fault),
                Err(_) => {
                    walked.linked.extend(host.admit(&path).ok().filter(|real| *real != path));
                    walked.files.push(below);
                }
            }
        }
        if may_be_bare && walked.doubt.is_none() {
            walked.doubt = doubt_of_empty(&here);
        }
    }
    Ok(walked)
}

/// Those of these names that a folder has, and are not hidden, without reading its other entries.
fn look_up(folder: &OwnedFd, names: &[&OsStr]) -> rustix::io::Result<Vec<(OsString, FileType)>> {
    let mut found = Vec::new();
    for name in names.iter().filter(|name| !is_hidden(name.as_ref())) {
        match statat(folder, *name, AtFlags::SYMLINK_NOFOLLOW) {
            Ok(entry) => found.push((name.into(), FileType::from_raw_mode(entry.st_mode))),
            Err(Errno::NOENT | Errno::NAMETOOLONG | Errno::INVAL) => {}
            Err(other) => return Err(other),
        }
    }
    Ok(found)
}

/// It follows no link, which might lead where the user may not look.
fn has_receipt(folder: &Path) -> std::io::Result<bool> {
    match folder.join(RECEIPT).symlink_metadata() {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(false),
        found => found.map(|_| true),
    }
}

/// The folder that is listed.
struct Top {
    real: PathBuf,
    /// The path that its user knows, which may go through links.
    given: PathBuf,
}

/// Where `folder` is on this worker. It is absolute, or below the one root that has it. Roots in which
/// it would not be shared are passed over, unless that is all of them.
fn find(host: &Host, folder: &str) -> Result<Option<Top>> {
    if Path::new(folder).components().any(|step| step == Component::ParentDir) {
        return Err(Failure::Fatal(format!("{folder}: name the folder without `..`")));
    }
    let (mut found, mut refusal, mut is_missing) = (BTreeMap::new(), None, false);
    // Joining an absolute path gives that path.
    for path in host.roots.iter().map(|root| root.join(folder)) {
        match host.open_to_list(&path, OFlags::PATH) {
            Ok((real, _)) if real.is_file() => {
                return Err(Failure::Fatal(format!(
                    "{folder} is a file; give its folder, and after that its name"
                )));
            }
            Ok((real, _)) => _ = found.entry(real).or_insert(path),
            // Any other error, such as that of a stale mount, may be hiding files.
            Err(Failure::Input(_)) if host.is_missing(&path) => is_missing = true,
            Err(failure @ Failure::NotShared(_)) => refusal = refusal.or(Some(failure)),
            Err(failure) => return Err(failure),
        }
    }
    match (found.pop_first(), found.first_key_value()) {
        (Some((one, _)), Some((other, _))) => Err(Failure::Fatal(format!(
            "{folder} could be {} or {}; adopt one by its absolute path, and add the other",
            one.display(),
            other.display()
        ))),
        (None, _) => refusal.filter(|_| !is_missing).map_or(Ok(None), Err),
        (Some((real, given)), None) => Ok(Some(Top { real, given })),
    }
}

/// The first bytes of a file whose name is not that of input. One that cannot be followed is an error,
/// since it may be a link to a folder.
fn head(host: &Host, path: &Path) -> Result<Vec<u8>> {
    let (mut head, (_, place)) = (Vec::new(), host.open_to_list(path, OFlags::PATH)?);
    if File::from(place).metadata().map_err(|error| unreadable(path, error))?.is_file() {
        let read = open_regular(host, path)?.0.take(HEAD_BYTES).read_to_end(&mut head);
        read.map_err(|error| unreadable(path, error))?;
    }
    Ok(head)
}

fn describe(host: &Host, path: &Path, given_folder: &Path, name: &Path) -> Result<FoundFile> {
    // An attempt to read a socket or a loop of links would pass for a fault of the storage.
    let (real, place) = host.open_to_list(path, OFlags::PATH)?;
    if !File::from(place).metadata().map_err(|error| unreadable(path, error))?.is_file() {
        return Err(Failure::Fatal(format!("{} is not a regular file", path.display())));
    }
    let (opened, metadata) = open_regular(host, path)?;
    let text = |path: &Path| {
        let text = path.to_str().map(str::to_owned);
        text.ok_or_else(|| {
            Failure::Fatal(format!("{}: its name is not UTF-8; rename it", path.display()))
        })
    };
    let file = PlainFile { path: text(&real)?, ..PlainFile::default() };
    let given = given_folder.join(name);
    let link = (real != given).then(|| text(&given)).transpose()?;
    Ok(FoundFile {
        name: text(name)?,
        bytes: metadata.len(),
        hash: ContentHash::default(),
        file,
        id: Some(FileId { real_path: link, ..FileId::of(None, &metadata) }),
        inspection: Default::default(),
        local_disk: local_disk(&opened),
    })
}
