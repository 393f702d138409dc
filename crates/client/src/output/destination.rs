//! An output folder that appears whole or not at all.
//!
//! The files are made in a hidden folder on the same file system, synced, and moved into place by
//! one `rename`, which the kernel refuses if anything but an empty folder is there by then. To
//! overwrite, the two folders are exchanged, also in one step. For S3, see
//! [`s3_output`](crate::output::s3). Only a folder in which every file has its
//! [mark](crate::output::folder::marks) is overwritten.
//!
//! Workers run as another user than the analyst, and yet must fill her files. So the hidden folder
//! can be entered but not listed, and holds one folder with a random name. The files in that are
//! open to everyone until they are published, but only the workers are told where they are.
//! What they have written is read back and checked against its hashes before it is published.

use crate::error::{Error, Result, at};
use crate::output::export::blocking;
use crate::output::folder::marks::{self, not_ours};
use crate::output::read_back::consists_of;
use crate::output::s3::S3Output;
use crate::{LocalFile, output::folder::adoption_notes};
use rayon::prelude::*;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use sluice_mapreduce::{Host, remove_tree};
use sluice_protocol::{FileStamp, Rendering, STAGING_PREFIX, Secret, Target, UploadAs};
use sluice_storage::{Object, is_s3};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions};
use std::io::{self, BufRead, BufReader, ErrorKind, Read};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

/// The error of an output whose files, as this machine sees them, differ from its parts.
pub(crate) const LOST_WRITE: &str = "the output's files do not hold what was written to them";

/// Where output is to appear: a folder, or `s3://bucket/prefix`.
#[derive(Clone, Debug)]
pub struct Destination {
    path: PathBuf,
    /// The path as the user wrote it.
    given: PathBuf,
    overwrite: bool,
    /// Whether the output goes through this machine, even if the workers could write it.
    pub through_client: bool,
}

impl Destination {
    /// Checks that output could be published at `path`, so that no work is done in vain. Leaves
    /// nothing. An earlier output that is to be overwritten is read in full.
    pub async fn new(path: &Path, overwrite: bool) -> Result<Destination> {
        Destination::unread(path, overwrite)?.read_old_output().await
    }

    /// The checks of [`Destination::new`] that come before [`Destination::read_old_output`].
    pub fn unread(path: &Path, overwrite: bool) -> Result<Destination> {
        let given = path.to_owned();
        let path = match is_s3(path) {
            true => Object::parse(crate::input::text(path)?)?.url().into(),
            false => resolve(path).map_err(at(path))?,
        };
        let destination = Destination { path, given, overwrite, through_client: false };
        destination.stage()?.s3.as_ref().map(S3Output::try_writing).transpose()?;
        Ok(destination)
    }

    /// Refuses if the folder that would be replaced is not an earlier output, which takes reading it.
    pub async fn read_old_output(self) -> Result<Destination> {
        blocking(move || self.check_old_folder().map(|()| self)).await
    }

    /// The folder's absolute path, or the prefix's URL.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether publishing may delete anything. A folder that cannot be read just now may be full.
    pub(crate) fn may_replace(&self) -> bool {
        let is_full = || match fs::read_dir(&self.path) {
            Ok(mut entries) => entries.next().is_some(),
            Err(error) => !is_absent(&error),
        };
        self.overwrite && (is_s3(&self.path) || is_full())
    }

    /// The folder that publishing would delete, and all that lies below it. An error fails this,
    /// since what it hides may be input.
    fn old_contents(&self) -> Result<Vec<(fs::Metadata, PathBuf)>> {
        let is_at_risk = self.may_replace() && !is_s3(&self.path);
        let mut unread = Vec::from_iter(is_at_risk.then(|| self.path.clone()));
        let mut contents = Vec::new();
        let is_staged = |path: &Path| {
            let mut steps = path.iter().skip(self.path.iter().count());
            steps.any(|it| it.as_encoded_bytes().starts_with(STAGING_PREFIX.as_bytes()))
        };
        while let Some(path) = unread.pop() {
            let listed = path.symlink_metadata().and_then(|found| {
                let is_folder = found.is_dir();
                contents.push((found, path.clone()));
                let entries = is_folder.then(|| fs::read_dir(&path)).transpose()?;
                entries.into_iter().flatten().try_for_each(|it| it.map(|it| unread.push(it.path())))
            });
            match listed {
                // Another command may be replacing the folder.
                Err(error) if is_absent(&error) => {}
                // What an interrupted job has left may have any permissions.
                Err(error) if error.kind() == ErrorKind::PermissionDenied && is_staged(&path) => {}
                listed => listed.map_err(at(&path))?,
            }
        }
        Ok(contents)
    }

    /// Refuses if publishing would delete one of these files or folders, under whatever name.
    pub fn spare(&self, inputs: impl IntoIterator<Item: AsRef<Path>>) -> Result<()> {
        let inode = |found: &fs::Metadata| (found.dev(), found.ino());
        let (mut doomed, mut by_length) = (BTreeSet::new(), BTreeMap::<_, Vec<_>>::new());
        let contents = self.old_contents()?;
        // A file with a second name outlasts the folder, unless it is given by the first.
        for (found, path) in contents.iter().filter(|(it, _)| it.is_dir() || it.nlink() == 1) {
            if found.is_file() && found.len() > 0 {
                by_length.entry(found.len()).or_default().push((found.dev(), path));
            }
            doomed.insert(inode(found));
        }
        let is_doomed = |path: &Path| path.metadata().is_ok_and(|it| doomed.contains(&inode(&it)));
        // Through an overlay or a network mount, the same file has another device or inode.
        let key = |it: &FileStamp| (it.bytes, it.modified_ns, it.changed_ns);
        let mut stamps = doomed_stamps(&contents);
        stamps.sort_by_key(key);
        let has_doomed_stamp = |path: &Path| {
            let Ok(found) = path.metadata() else { return false };
            let Some(own) = LocalFile::new(path.into(), &found).stamp() else { return false };
            // A file that is mounted by itself may have any name.
            let is_mounted =
                || path.with_file_name("").metadata().is_ok_and(|it| it.dev() != found.dev());
            let from = stamps.partition_point(|it| key(it) < key(&own));
            let mut alike = stamps[from..].iter().take_while(|it| key(it) == key(&own));
            alike.any(|it| it.name == own.name || is_mounted())
        };
        // FUSE may show a file with any name and times, so that only its bytes are left to compare.
        let has_doomed_bytes = |path: &Path| {
            let Some(found) = path.metadata().ok().filter(|it| it.is_file()) else { return false };
            by_length.get(&found.len()).into_iter().flatten().any(|(device, other)| {
                *device != found.dev()
                    && (is_on_fuse(path) || is_on_fuse(other))
                    && begins_with(path, other).unwrap_or(true)
            })
        };
        let holds = |input: &Path| match is_s3(input) {
            true => input.starts_with(&self.path),
            false if doomed.is_empty() => false,
            false => resolve(input).is_ok_and(|real| {
                real.ancestors().take(2).any(is_doomed)
                    || has_doomed_stamp(&real)
                    || has_doomed_bytes(&real)
            }),
        };
        match inputs.into_iter().find(|input| holds(input.as_ref())) {
            Some(input) => Err(self.holds_input(input.as_ref())),
            None => Ok(()),
        }
    }

    /// Refuses if publishing would delete files that are noted as adopted,
    /// unless by the cluster that has been `asked`.
    pub fn spare_adopted(&self, asked: Option<u128>) -> Result<()> {
        for (_, path) in &self.old_contents()? {
            if let Some((_, name)) = adoption_notes::read(path).filter(|it| Some(it.0) != asked) {
                return Err(self.refuse(format!(
                    "holds files that a cluster has adopted as data:{name}; run this on that cluster \
                     or choose another folder, or if they are no longer adopted, remove {}",
                    path.display()
                )));
            }
        }
        Ok(())
    }

    /// The files that publishing would delete, as the cluster may know them under another path.
    pub(crate) fn doomed_files(&self) -> Result<Vec<FileStamp>> {
        Ok(doomed_stamps(&self.old_contents()?))
    }

    /// Like [`Destination::spare`], for all files below a folder, which may be relative to a root of the workers.
    pub fn spare_all_below(&self, folder: &Path) -> Result<()> {
        self.spare([folder])?;
        let inode = |path: &Path| path.metadata().map(|it| (it.dev(), it.ino())).ok();
        let is_it = |above: &Path| match folder.is_absolute() {
            true => inode(above).is_some() && inode(above) == inode(folder),
            false => above.ends_with(folder),
        };
        match self.may_replace() && !is_s3(&self.path) && self.path.ancestors().any(is_it) {
            true => Err(self.holds_input(folder)),
            false => Ok(()),
        }
    }

    fn holds_input(&self, input: &Path) -> Error {
        let what = match input == self.path {
            true => "a file".into(),
            false => input.to_string_lossy(),
        };
        self.refuse(format!("holds {what}, which is input; choose another folder"))
    }

    /// Refuses if the folder that would be replaced holds something that is not Sluice's.
    fn check_old_folder(&self) -> Result<()> {
        match self.may_replace() && !is_s3(&self.path) {
            true => self.check_marks(marks::first_unmarked_in_use(&self.path)),
            false => Ok(()),
        }
    }

    /// Refuses if a search of the folder has found something that is not Sluice's.
    fn check_marks(&self, unmarked: io::Result<Option<PathBuf>>) -> Result<()> {
        match unmarked.map_err(at(&self.path))? {
            Some(name) => Err(self.refuse(not_ours(self.given.join(name).display()))),
            None => Ok(()),
        }
    }

    /// Creates the staging folder.
    pub fn stage(&self) -> Result<StagingFolder> {
        if is_s3(&self.path) {
            let s3 = S3Output::new(crate::input::text(&self.path)?, self.overwrite)?;
            return self.stage_in(&std::env::temp_dir(), Some(s3));
        }
        let beside =
            self.path.ancestors().skip(1).find(|folder| folder.exists()).unwrap_or(&self.path);
        if let Ok(found) = self.path.symlink_metadata() {
            if !found.is_dir() {
                return Err(self.refuse("exists and is not a folder; choose another name"));
            }
            if std::env::current_dir().is_ok_and(|here| here.starts_with(&self.path)) {
                return Err(
                    self.refuse("is the current folder, or holds it; name a new folder inside it")
                );
            }
            if found.dev() != beside.metadata().map_err(at(beside))?.dev() {
                return Err(self.refuse("is a mount point; name a new folder inside it"));
            }
            if !self.overwrite && fs::read_dir(&self.path).map_err(at(&self.path))?.next().is_some()
            {
                return Err(self.occupied());
            }
        }
        self.stage_in(beside, None)
    }

    fn stage_in(&self, beside: &Path, s3: Option<S3Output>) -> Result<StagingFolder> {
        let mut builder = tempfile::Builder::new();
        builder.prefix(STAGING_PREFIX).permissions(Permissions::from_mode(0o700));
        let root = builder.tempdir_in(beside);
        let root = root.map_err(|error| self.refuse(format!("cannot be made: {error}")))?.keep();
        let staging = StagingFolder {
            destination: self.clone(),
            secret: root.join(crate::new_token()),
            root,
            opened: BTreeMap::new(),
            expected: BTreeMap::new(),
            s3,
            is_kept: false,
        };
        for folder in [staging.folder(), staging.scratch(), staging.host().folder] {
            fs::create_dir_all(&folder).map_err(at(&folder))?;
        }
        Ok(staging)
    }

    fn occupied(&self) -> Error {
        self.refuse(
            "exists and is not empty; choose another folder, or pass --overwrite to replace it",
        )
    }

    fn refuse(&self, why: impl std::fmt::Display) -> Error {
        Error::Local(format!("the output folder {} {why}", self.path.display()))
    }
}

/// A hidden folder in which output is written. If it is dropped unpublished, it is deleted.
pub struct StagingFolder {
    destination: Destination,
    root: PathBuf,
    /// The one folder in `root`.
    secret: PathBuf,
    /// What has been opened to the workers, and the permissions to restore.
    opened: BTreeMap<PathBuf, Permissions>,
    /// What each file that was made for the workers must consist of.
    expected: BTreeMap<String, Vec<Rendering>>,
    s3: Option<S3Output>,
    /// Whether it holds files of the user's that could not be put back.
    is_kept: bool,
}

impl StagingFolder {
    pub(crate) fn destination(&self) -> &Destination {
        &self.destination
    }

    /// The folder that will be published.
    pub fn folder(&self) -> PathBuf {
        self.secret.join("output")
    }

    /// A folder for temporary files, from which they can be renamed into the output.
    pub fn scratch(&self) -> PathBuf {
        self.secret.join("scratch")
    }

    /// What a job may do on its user's own machine.
    pub fn host(&self) -> Host {
        Host { folder: self.secret.join("job"), ..Host::of_user() }
    }

    /// Refuses a file that cannot have this name at the destination.
    pub(crate) fn check_name(&self, name: &str) -> Result<()> {
        self.s3.as_ref().map_or(Ok(()), |s3| s3.check_name(name))
    }

    /// Makes empty files for the workers to fill, given their names. What a part becomes in an
    /// upload is left for the caller to set.
    pub(crate) fn create(&mut self, files: Vec<String>) -> Result<BTreeMap<String, Target>> {
        if let Some(s3) = &mut self.s3 {
            let uploads = s3.begin(files)?;
            if !self.destination.through_client {
                uploads.par_iter().try_for_each(|(_, it)| sluice_storage::open_to_workers(it))?;
            }
            return Ok(uploads
                .into_iter()
                .map(|(name, upload)| (name, Target::Upload(upload, UploadAs::Fragment)))
                .collect());
        }
        let mut targets = BTreeMap::new();
        for name in files {
            let path = crate::transfer::download::below(&self.folder(), &name)?;
            let made = fs::create_dir_all(path.with_file_name(""));
            made.and_then(|()| File::create_new(&path)).map_err(at(&self.destination.path))?;
            if !self.destination.through_client {
                self.open_to_workers(&path);
            }
            targets.insert(name, Target::File(Secret(path.to_string_lossy().into_owned())));
        }
        Ok(targets)
    }

    /// Lets everyone write a file, and pass through the folders above it. On a file system that
    /// has no permissions this fails, and the workers may get in even so.
    fn open_to_workers(&mut self, file: &Path) {
        for path in file.ancestors().take_while(|path| path.starts_with(&self.root)) {
            let Ok(before) = path.metadata().map(|found| found.permissions()) else { continue };
            let open = before.mode() | if path == file { 0o666 } else { 0o111 };
            if open != before.mode()
                && fs::set_permissions(path, Permissions::from_mode(open)).is_ok()
            {
                self.opened.insert(path.to_owned(), before);
            }
        }
    }

    /// Notes that the next pieces of a file have been written, and on S3 as which chunks.
    pub(crate) fn record(&mut self, name: &str, pieces: &[Rendering], chunks: Vec<(u32, String)>) {
        match &mut self.s3 {
            Some(s3) => s3.record(name, chunks),
            None => self.expected.entry(name.into()).or_default().extend(pieces),
        }
    }

    /// Lets `fill` finish the folder, on a thread that may block, and publishes it. If this future
    /// is dropped before it is ready, nothing is published, even though `fill` runs on.
    pub async fn publish(
        self,
        fill: impl FnOnce(&Path) -> sluice_mapreduce::Result<()> + Send + 'static,
    ) -> Result<()> {
        let destination = self.destination.clone();
        self.publish_if(fill, async { destination.spare_adopted(None) }).await
    }

    /// The same, with the caller's `last_check` for input. That runs when all the slow work is done.
    pub(crate) async fn publish_if(
        mut self,
        fill: impl FnOnce(&Path) -> sluice_mapreduce::Result<()> + Send + 'static,
        last_check: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (folder, opened) = (self.folder(), std::mem::take(&mut self.opened));
        let (expected, is_local) = (std::mem::take(&mut self.expected), self.s3.is_none());
        let destination = self.destination.clone();
        let filled = blocking(move || {
            for (path, permissions) in opened {
                fs::set_permissions(&path, permissions).map_err(at(&path))?;
            }
            expected.par_iter().try_for_each(|(name, pieces)| {
                let is_intact = consists_of(&folder.join(name), pieces).map_err(at(&folder))?;
                is_intact.then_some(()).ok_or_else(|| Error::Local(LOST_WRITE.into()))
            })?;
            fill(&folder)?;
            let mut paths = walk(&folder).map_err(at(&folder))?;
            if is_local {
                paths.extend(marks::mark(&folder, &paths).map_err(at(&folder))?);
                let old = &destination.path;
                crate::output::folder::permissions::inherit(old, &folder, &paths)
                    .map_err(at(old))?;
                sync_all(&paths).map_err(at(&folder))?;
                destination.check_old_folder()?;
            }
            Ok(paths)
        });
        let paths = filled.await?;
        match self.s3.take() {
            Some(mut s3) => {
                let indexes = self.upload(&mut s3, paths).await?;
                last_check.await.and_then(|()| s3.publish(&indexes))
            }
            None => last_check.await.and_then(|()| self.rename()),
        }
    }

    /// Adds the files that were made on this machine to those on S3, and names the indexes among them.
    async fn upload(&self, s3: &mut S3Output, paths: Vec<PathBuf>) -> Result<BTreeSet<String>> {
        let folder = self.folder();
        let describe = |path: &PathBuf| {
            let name = crate::input::text(path.strip_prefix(&folder).unwrap_or(path))?;
            Ok(name.to_owned())
        };
        let files = files_among(&paths).map_err(at(&folder))?.into_iter().map(describe);
        let uploads = s3.begin(files.collect::<Result<_>>()?)?;
        let send = move |(name, upload): (String, _)| {
            let file = File::open(folder.join(&name)).map_err(at(&folder))?;
            let bytes = file.metadata().map_err(at(&folder))?.len();
            Ok((name, sluice_storage::upload(file, bytes, upload)?.chunks))
        };
        let sent: Vec<_> = blocking(move || uploads.into_par_iter().map(send).collect()).await?;
        // An index goes first, so that a file which exists can be queried.
        let mut indexes = BTreeSet::from_iter(sent.iter().map(|(name, _)| name.clone()));
        indexes.retain(|name| s3.has(&Path::new(name).with_extension("").to_string_lossy()));
        sent.into_iter().for_each(|(name, chunks)| s3.record(&name, chunks));
        Ok(indexes)
    }

    fn rename(&mut self) -> Result<()> {
        let Destination { path, overwrite, .. } = &self.destination.clone();
        fs::create_dir_all(path.with_file_name("")).map_err(at(path))?;
        match fs::rename(self.folder(), path) {
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::DirectoryNotEmpty | ErrorKind::AlreadyExists
                ) =>
            {
                if !overwrite {
                    return Err(self.destination.occupied());
                }
                self.replace(path)?
            }
            renamed => renamed.map_err(at(path))?,
        }
        let mut parents = path
            .ancestors()
            .skip(1)
            .take_while(|parent| parent.starts_with(self.root.with_file_name("")));
        parents.try_for_each(|parent| File::open(parent)?.sync_all()).map_err(at(path))
    }

    /// Puts the output in the place of the folder at `path`, and deletes that.
    fn replace(&mut self, path: &Path) -> Result<()> {
        // This is for a command that is killed. It also keeps a delivery to the folder above from
        // taking this one for a leftover.
        let note = "This folder may hold a user's own files. Look into it before you remove it.\n";
        let _ = fs::write(self.root.join("README"), note);
        let output = File::open(self.folder()).map_err(at(path))?;
        self.exchange(path).map_err(at(path))?;
        self.settle(path, &output)
    }

    /// Undoes the exchange that has put `output` at `path` if need be, and deletes the other folder.
    fn settle(&mut self, path: &Path, output: &File) -> Result<()> {
        // A file may have been added or edited since the last check.
        let checked = self.destination.check_marks(marks::first_unmarked(&self.folder()));
        // That takes time. If another command has published meanwhile, its output must stay.
        let undone = match checked.is_err() && is_at(output, path) {
            true => self.undo(path, output),
            false => Ok(false),
        };
        self.is_kept |= undone.is_err();
        let checked = if undone.map_err(at(&self.folder()))? { checked } else { Ok(()) };
        // A power cut must not bring back a folder whose files have been deleted.
        if let Err(error) = File::open(path.with_file_name("")).and_then(|it| it.sync_all()) {
            let (kept, error) = (self.keep(path), at(path)(error));
            return Err(Error::Local(format!(
                "{error}; see also what is kept in {}",
                kept.display()
            )));
        }
        // Whichever folder is now hidden has been visible, so someone may still be writing to it.
        match (checked, self.remove_hidden(path)) {
            (checked, None) => checked,
            (Err(refusal), Some(kept)) => {
                Err(Error::Local(format!("{refusal}; see also what is kept in {}", kept.display())))
            }
            (Ok(()), Some(kept)) => {
                tracing::error!(
                    "{} is replaced, but files of the old folder were being written to, or may have \
                     been, or could not be deleted; they are kept in {}",
                    path.display(),
                    kept.display()
                );
                Ok(())
            }
        }
    }

    /// Takes `output` back from `path`, and returns whether it was there. No rename can depend on that,
    /// so another command's output that has come in its place is put back.
    fn undo(&mut self, path: &Path, output: &File) -> io::Result<bool> {
        self.exchange(path)?;
        if is_at(output, &self.folder()) {
            return Ok(true);
        }
        self.exchange(path).map(|()| false)
    }

    /// Deletes what is Sluice's of the folder that was at `path`. Returns where the rest is kept.
    fn remove_hidden(&mut self, path: &Path) -> Option<PathBuf> {
        let (folder, aside) = (self.folder(), self.secret.join("aside"));
        let removed = fs::create_dir(&aside).and_then(|()| marks::remove_marked(&folder, &aside));
        if matches!(removed, Ok(true)) {
            return None;
        }
        self.is_kept = removed.is_err() && fs::read_dir(&aside).is_ok_and(|it| it.count() > 0);
        Some(self.keep(path))
    }

    /// Gives the hidden folder a name beside `path` if it can, and returns where it is.
    fn keep(&mut self, path: &Path) -> PathBuf {
        let kept = path.with_added_extension(format!("kept-{:.8}", crate::new_token()));
        self.is_kept = self.is_kept || fs::rename(self.folder(), &kept).is_err();
        if self.is_kept { self.secret.clone() } else { kept }
    }

    fn exchange(&mut self, path: &Path) -> io::Result<()> {
        match renameat_with(CWD, self.folder(), CWD, path, RenameFlags::EXCHANGE) {
            // NFS cannot exchange. There the name is briefly absent, but still never half filled.
            Err(Errno::INVAL | Errno::NOSYS) => {
                let (aside, folder) = (self.root.join("old"), self.folder());
                fs::rename(path, &aside)?;
                let moved = fs::rename(&folder, path);
                let settled = fs::rename(&aside, if moved.is_ok() { &folder } else { path });
                self.is_kept = settled.is_err();
                moved.and(settled)
            }
            exchanged => Ok(exchanged?),
        }
    }
}

impl Drop for StagingFolder {
    fn drop(&mut self) {
        if self.is_kept {
            return;
        }
        // After Ctrl-C, threads may still be making files here. The new name is one that they do
        // not know.
        let hidden = self.root.with_extension("gone");
        let doomed = if fs::rename(&self.root, &hidden).is_ok() { &hidden } else { &self.root };
        let _ = remove_tree(doomed).or_else(|_| remove_tree(doomed));
    }
}

/// The stamps of those of a folder's contents that are files, and have no second name.
fn doomed_stamps(contents: &[(fs::Metadata, PathBuf)]) -> Vec<FileStamp> {
    let files = contents.iter().filter(|(it, _)| it.is_file() && it.nlink() == 1);
    files.filter_map(|(found, path)| LocalFile::new(path.clone(), found).stamp()).collect()
}

/// Whether an error proves that nothing is at the path.
pub(crate) fn is_absent(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

/// Whether an open folder has this name.
fn is_at(folder: &File, path: &Path) -> bool {
    let inode = |found: io::Result<fs::Metadata>| found.ok().map(|it| it.ino());
    inode(folder.metadata()) == inode(path.symlink_metadata())
}

fn is_on_fuse(path: &Path) -> bool {
    const FUSE: u32 = 0x6573_5546;
    rustix::fs::statfs(path).is_ok_and(|it| it.f_type as u32 == FUSE)
}

/// Whether a file begins with all the bytes of another.
fn begins_with(path: &Path, other: &Path) -> io::Result<bool> {
    let (mut file, mut other) = (File::open(path)?, BufReader::new(File::open(other)?));
    let mut own = Vec::new();
    loop {
        let expected = other.fill_buf()?;
        own.resize(expected.len(), 0);
        file.read_exact(&mut own)?;
        if own.is_empty() || own != expected {
            return Ok(own.is_empty());
        }
        other.consume(own.len());
    }
}

/// Follows the links in as much of `path` as exists.
fn resolve(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    path.canonicalize().or_else(|error| match (path.parent(), path.file_name()) {
        (Some(parent), Some(name)) => Ok(resolve(parent)?.join(name)),
        _ => Err(error),
    })
}

/// A folder, and all that lies below it.
fn walk(root: &Path) -> io::Result<Vec<PathBuf>> {
    let (mut paths, mut listed) = (vec![root.to_owned()], 0);
    while let Some(path) = paths.get(listed) {
        if path.symlink_metadata()?.is_dir() {
            fs::read_dir(path)?
                .try_for_each(|entry| entry.map(|entry| paths.push(entry.path())))?;
        }
        listed += 1;
    }
    Ok(paths)
}

/// The ordinary files among these paths. `Path::is_file` would leave out one that it cannot look at.
pub(crate) fn files_among(paths: &[PathBuf]) -> io::Result<Vec<&PathBuf>> {
    let if_file = |path| fs::metadata(path).map(|it| it.is_file().then_some(path)).transpose();
    paths.iter().filter_map(if_file).collect()
}

fn sync_all(paths: &[PathBuf]) -> io::Result<()> {
    /// Syncs that wait at the same time share one commit of the file system's journal.
    const SYNCS_AT_ONCE: usize = 16;
    let sync = |paths: &[PathBuf]| paths.iter().try_for_each(|path| File::open(path)?.sync_all());
    std::thread::scope(|scope| {
        let shares = paths.chunks(paths.len().div_ceil(SYNCS_AT_ONCE));
        let threads = Vec::from_iter(shares.map(|share| scope.spawn(move || sync(share))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("syncing does not panic"))
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use sluice_mapreduce::{Failure, disk};

    fn names(folder: &Path) -> Vec<String> {
        fs::read_dir(folder)
            .unwrap()
            .map(|entry| entry.unwrap().file_name().into_string().unwrap())
            .collect()
    }

    async fn publish(staging: StagingFolder, name: &'static str) -> Result<()> {
        staging.publish(move |folder| fs::write(folder.join(name), "").map_err(disk(folder))).await
    }

    #[tokio::test]
    async fn of_two_that_race_for_a_folder_only_the_first_is_published() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("out");
        let destination = Destination::new(&path, false).await.unwrap();
        let [first, second] = [(); 2].map(|()| destination.stage().unwrap());
        publish(first, "first").await.unwrap();
        assert!(publish(second, "second").await.unwrap_err().to_string().contains("--overwrite"));
        assert_eq!(
            (names(parent.path()), names(&path)),
            (vec!["out".into()], vec!["first".into()])
        );

        publish(Destination::new(&path, true).await.unwrap().stage().unwrap(), "third")
            .await
            .unwrap();
        assert_eq!(
            (names(parent.path()), names(&path)),
            (vec!["out".into()], vec!["third".into()])
        );
    }

    #[tokio::test]
    async fn a_file_that_is_added_during_the_work_is_not_overwritten() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("out");
        let staging = Destination::new(&path, true).await.unwrap().stage().unwrap();
        fs::create_dir(&path).and_then(|()| fs::write(path.join("notes"), "")).unwrap();
        assert!(publish(staging, "part").await.unwrap_err().to_string().contains("out/notes"));
        assert_eq!(names(&path), ["notes"]);
    }

    #[tokio::test]
    async fn a_file_that_is_edited_during_the_work_is_not_overwritten() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("out");
        let stage = async || Destination::new(&path, true).await.unwrap().stage().unwrap();
        let mut content = vec![0; 9 << 20];
        let fill = |content| |it: &Path| fs::write(it.join("part"), content).map_err(disk(it));
        stage().await.publish(fill(content.clone())).await.unwrap();
        let staging = stage().await;
        content[5 << 20] = 1;
        fs::write(path.join("part"), &content).unwrap();
        assert!(publish(staging, "part").await.unwrap_err().to_string().contains("out/part"));
        assert!(fs::read(path.join("part")).unwrap() == content);
    }

    #[tokio::test]
    async fn an_exchange_that_is_undone_loses_a_file_from_neither_folder() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("out");
        let mut staging = Destination::new(&path, true).await.unwrap().stage().unwrap();
        fs::create_dir(&path).and_then(|()| fs::write(path.join("before"), "")).unwrap();
        fs::write(staging.folder().join("during"), "").unwrap();
        let refusal = staging.replace(&path).unwrap_err().to_string();
        drop(staging);
        assert!(refusal.contains("out/before") && names(&path) == ["before"]);
        assert_eq!(names(refusal.split_once("is kept in ").unwrap().1.as_ref()), ["during"]);
    }

    #[tokio::test]
    async fn an_exchange_is_not_undone_once_another_command_has_published() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("out");
        let stage = async || Destination::new(&path, true).await.unwrap().stage().unwrap();
        let mut first = stage().await;
        fs::create_dir(&path).and_then(|()| fs::write(path.join("notes"), "")).unwrap();
        let output = File::open(first.folder()).unwrap();
        first.exchange(&path).unwrap();
        publish(stage().await, "second").await.unwrap();
        first.settle(&path, &output).unwrap();
        drop(first);
        assert_eq!(names(&path), ["second"]);
        let kept = names(parent.path()).into_iter().find(|name| name.starts_with("out.kept-"));
        assert_eq!(names(&parent.path().join(kept.unwrap())), ["notes"]);
    }

    #[tokio::test]
    async fn an_output_that_is_published_just_before_an_exchange_is_undone_is_put_back() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("out");
        let stage = async || Destination::new(&path, true).await.unwrap().stage().unwrap();
        let mut first = stage().await;
        fs::create_dir(&path).and_then(|()| fs::write(path.join("notes"), "")).unwrap();
        let output = File::open(first.folder()).unwrap();
        first.exchange(&path).unwrap();
        publish(stage().await, "second").await.unwrap();
        assert!(!first.undo(&path, &output).unwrap());
        assert_eq!([names(&path), names(&first.folder())], [["second"], ["notes"]]);
    }

    #[tokio::test]
    async fn what_is_written_from_within_a_folder_after_its_last_check_is_kept() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("out");
        let stage = async || Destination::new(&path, true).await.unwrap().stage().unwrap();
        let fill =
            |it: &Path| ["a", "b"].iter().try_for_each(|name| fs::write(it.join(name), "ours"));
        stage().await.publish(move |it| fill(it).map_err(disk(it))).await.unwrap();
        let mut staging = stage().await;
        staging.exchange(&path).unwrap();
        for name in ["b", "notes"] {
            fs::write(staging.folder().join(name), "mine").unwrap();
        }
        let kept = staging.remove_hidden(&path).unwrap();
        drop(staging);
        assert_eq!(BTreeSet::from_iter(names(&kept)), ["b", "notes"].map(String::from).into());
        assert_eq!(fs::read(kept.join("b")).unwrap(), b"mine");
    }

    #[tokio::test]
    async fn a_failure_leaves_not_even_the_folders_above() {
        let parent = tempfile::tempdir().unwrap();
        let destination = Destination::new(&parent.path().join("a/b/out"), false).await.unwrap();
        destination.stage().unwrap().publish(|_| Err(Failure::Indivisible)).await.unwrap_err();
        assert!(names(parent.path()).is_empty());
        publish(destination.stage().unwrap(), "part").await.unwrap();
        assert_eq!(names(destination.path()), ["part"]);
    }
}
