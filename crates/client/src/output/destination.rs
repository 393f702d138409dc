//! An output folder that appears whole or not at all.
//!
//! The files are made in a hidden folder on the same file system, synced, and moved into place by
//! one `rename`, which the kernel refuses if anything but an empty folder is there by then. To
//! overwrite, the two folders are exchanged, also in one step, and the old one is
//! [kept](crate::output::folder::previous). Only a folder in which every file has its
//! [mark](crate::output::folder::marks), and none is input, is overwritten. For S3, see
//! [`s3`](crate::output::s3).
//!
//! Workers run as another user than the analyst, and yet must fill her files. So the hidden folder
//! can be entered but not listed, and holds one folder with a random name. The files in that are
//! open to everyone until they are published, but only the workers are told where they are.
//! What they have written is [read back](crate::output::read_back) before it is published.
//!
//! Whoever writes a file says what it has written. Exactly those files are published, so one that has
//! gone meanwhile is an error.

use crate::blocking;
use crate::error::{Error, Result, at};
use crate::output::folder::disguised::Disguised;
use crate::output::folder::marks::{self, not_ours};
use crate::output::folder::previous::{Label, Replaced};
use crate::output::read_back::{self, LastCheck, Piece};
use crate::output::s3::{S3Output, object_size};
use crate::output::takeover::{DeliveryLog, Intent, hash_of};
use crate::{Client, LocalFile, output::folder::adoption_notes};
use rayon::prelude::*;
use sluice_mapreduce::{Host, Manifest, OutputFormat, remove_tree};
use sluice_protocol::{
    Dataset, FileStamp, JobId, JobStatus, MultipartUpload, STAGING_PREFIX, Secret, Target, UploadAs,
};
use sluice_storage::{Object, is_s3};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

/// Once its output is published, a command waits so long to hear whether an older one is input.
const ASK_TIMEOUT: Duration = Duration::from_secs(30);

/// How often an output is uploaded to a store that discards the uploads.
const MAX_UPLOADS: u32 = 3;

/// The name of the folder that will be published, while it is staged.
const OUTPUT: &str = "output";

/// The error of an output whose files, as this machine sees them, differ from its parts.
pub(crate) const LOST_WRITE: &str = "the output's files do not hold what was written to them";

/// What is delivered of a job's output.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Deliver {
    /// The whole of it.
    #[default]
    All,
    /// What has changed since an earlier job. The job must have been [asked](sluice_protocol::JobSpec::changes) for that.
    Changes,
}

/// Where output is to appear: a folder, or `s3://bucket/prefix`.
#[derive(Clone, Debug)]
pub struct Destination {
    path: PathBuf,
    /// The path as the user wrote it.
    given: PathBuf,
    overwrite: bool,
    /// Whether the output goes through this machine, even if the workers could write it.
    pub through_client: bool,
    /// Whether to overwrite on an S3 store that neither heeds conditions nor keeps versions.
    pub allows_unguarded: bool,
    /// What is to appear there.
    pub deliver: Deliver,
    /// The [name](OutputFormat::name) of a format for all of the output, in place of its job's. Such a copy
    /// does not count as the job's delivery.
    pub format: Option<String>,
    shard_bytes: Option<u64>,
    /// What this command has been told to [spare](Destination::spare).
    inputs: Vec<PathBuf>,
    disguised: Disguised,
}

impl Destination {
    /// Checks that output could be published at `path`, so that no work is done in vain. Leaves
    /// nothing.
    pub async fn new(path: &Path, overwrite: bool) -> Result<Destination> {
        Destination::unread(path, overwrite)?.read_old_output().await
    }

    /// The checks of [`Destination::new`] that come before [`Destination::read_old_output`].
    pub fn unread(path: &Path, overwrite: bool) -> Result<Destination> {
        sluice_storage::refuse_other_url(path)?;
        let given = path.to_owned();
        let path = match is_s3(path) {
            true => Object::parse(crate::local_file::text(path)?)?.url().into(),
            false => resolve(path).map_err(at(path))?,
        };
        let (through_client, allows_unguarded, deliver, shard_bytes, inputs) = Default::default();
        let destination = Destination {
            path,
            given,
            overwrite,
            through_client,
            allows_unguarded,
            deliver,
            format: None,
            shard_bytes,
            inputs,
            disguised: Disguised::default(),
        };
        destination.stage()?.s3.as_ref().map(S3Output::try_writing).transpose()?;
        Ok(destination)
    }

    /// Refuses if what would be replaced is not an earlier output, or if its store cannot guard it.
    pub async fn read_old_output(self) -> Result<Destination> {
        blocking(move || {
            self.check_old_folder()?;
            if self.overwrite && is_s3(&self.path) {
                self.stage()?.s3.as_ref().map(S3Output::try_overwriting).transpose()?;
            }
            Ok(self)
        })
        .await
    }

    /// The folder's absolute path, or the prefix's URL.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Has a file such as a VCF cut into [shards](sluice_mapreduce::Shards) of at most this length.
    pub fn cut_into_shards(&mut self, max_bytes: u64) -> Result<()> {
        if is_s3(&self.path) {
            object_size::check("a shard", max_bytes)?;
        }
        self.shard_bytes = Some(max_bytes);
        Ok(())
    }

    /// The length that [`Destination::cut_into_shards`] was given.
    pub fn shard_bytes(&self) -> Option<u64> {
        self.shard_bytes
    }

    /// Refuses shards, unless one of these formats can have them.
    pub fn check_shards<'f>(
        &self,
        formats: impl IntoIterator<Item = &'f dyn OutputFormat>,
    ) -> Result<()> {
        if self.shard_bytes.is_none() || formats.into_iter().any(|format| format.can_be_sharded()) {
            return Ok(());
        }
        let why = "--shard-size is for an output that is one file, such as a VCF; leave it out, \
                   or run the job with --format vcf (from Python, with format=\"vcf\")";
        Err(Error::Local(why.into()))
    }

    /// Refuses changes, unless this job tells them.
    pub fn check_job(&self, JobStatus { job, tells_changes, .. }: &JobStatus) -> Result<()> {
        if self.deliver == Deliver::Changes && !tells_changes {
            return Err(Error::Local(format!(
                "job {job} was not submitted with --deliver changes; leave that out, or run a new job with it"
            )));
        }
        Ok(())
    }

    /// Refuses what cannot be done with a data set that no job has made.
    pub(crate) fn check_files(&self, Dataset { name, files, .. }: &Dataset) -> Result<()> {
        if self.deliver == Deliver::Changes {
            return Err(Error::Local(format!("no job made data:{name}; leave out --deliver")));
        }
        let mut objects = files.iter().filter(|_| is_s3(&self.path));
        objects.try_for_each(|file| object_size::check(&file.name, file.bytes))?;
        self.check_shards([])
    }

    /// Whether publishing may replace anything. A folder that cannot be read just now may be full.
    pub(crate) fn may_replace(&self) -> bool {
        let is_full = || match fs::read_dir(&self.path) {
            Ok(mut entries) => entries.next().is_some(),
            Err(error) => !is_absent(&error),
        };
        self.overwrite && (is_s3(&self.path) || is_full())
    }

    /// The folder that publishing would replace, and all that lies below it. An error fails this,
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

    /// Refuses if publishing would replace one of these files or folders, under whatever name.
    /// They are also spared if they lie in what an earlier overwrite has kept.
    pub fn spare(&mut self, inputs: impl IntoIterator<Item: AsRef<Path>>) -> Result<()> {
        let known = self.inputs.len();
        self.inputs.extend(inputs.into_iter().map(|input| input.as_ref().to_owned()));
        self.check_holds_none_of(&self.inputs[known..])
    }

    /// Refuses if the folder holds one of these files or folders, under whatever name. `data:NAME`
    /// stands for the notes of that adoption.
    pub(crate) fn check_holds_none_of(&self, inputs: &[impl AsRef<Path>]) -> Result<()> {
        let inode = |found: &fs::Metadata| (found.dev(), found.ino());
        let contents = self.old_contents()?;
        // A file with a second name outlasts the folder, unless it is given by the first.
        let doomed = contents.iter().filter(|(found, _)| found.is_dir() || found.nlink() == 1);
        let doomed = BTreeSet::from_iter(doomed.map(|(found, _)| inode(found)));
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
        for input in inputs.iter().map(AsRef::as_ref) {
            let is_held = match is_s3(input) {
                true => input.starts_with(&self.path),
                false if doomed.is_empty() => false,
                false => resolve(input).is_ok_and(|real| {
                    self.disguised.note(&real);
                    real.ancestors().take(2).any(is_doomed) || has_doomed_stamp(&real)
                }),
            };
            let is_noted = |dataset: &str| {
                let mut notes =
                    contents.iter().filter_map(|(found, path)| adoption_notes::read(path, found));
                notes.any(|(_, name)| name == dataset)
            };
            if is_held
                || input.to_str().and_then(|text| text.strip_prefix("data:")).is_some_and(is_noted)
            {
                return Err(self.holds_input(input));
            }
        }
        Ok(())
    }

    /// Refuses if publishing would replace files that are noted as adopted,
    /// unless by the cluster that has been `asked`.
    pub fn spare_adopted(&self, asked: Option<u128>) -> Result<()> {
        let contents = self.old_contents()?;
        if let Some(note) = adoption_notes::waiting_for(&contents, asked)? {
            return Err(self.refuse(format!(
                "may hold files that a cluster has adopted; run this on that cluster or choose \
                 another folder, or if they are not adopted, remove {}",
                note.display()
            )));
        }
        for (found, path) in &contents {
            let note = adoption_notes::read(path, found);
            if let Some((_, name)) = note.filter(|(cluster, _)| Some(*cluster) != asked) {
                return Err(self.refuse(format!(
                    "holds files that a cluster has adopted as data:{name}; run this on that cluster \
                     or choose another folder, or if they are no longer adopted, remove {}",
                    path.display()
                )));
            }
        }
        Ok(())
    }

    /// The files that publishing would replace, as the cluster may know them under another path.
    pub(crate) fn doomed_files(&self) -> Result<Vec<FileStamp>> {
        Ok(doomed_stamps(&self.old_contents()?))
    }

    /// Like [`Destination::spare`], for all files below a folder, which may be relative to a root of the workers.
    pub fn spare_all_below(&mut self, folder: &Path) -> Result<()> {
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
        if !self.may_replace() || is_s3(&self.path) {
            return Ok(());
        }
        match marks::first_foreign(&self.path).map_err(at(&self.path))? {
            Some(name) => Err(self.refuse(not_ours(self.given.join(name).display()))),
            None => Ok(()),
        }
    }

    /// Creates the staging folder.
    pub fn stage(&self) -> Result<StagingFolder> {
        if is_s3(&self.path) {
            let url = crate::local_file::text(&self.path)?;
            let s3 = S3Output::new(url, self.overwrite, self.allows_unguarded)?;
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
            last_checks: Vec::new(),
            s3,
            label: Label::new(hash_of(&crate::new_token())),
            uploads: 0,
        };
        for folder in [staging.folder(), staging.scratch(), staging.host().folder] {
            fs::create_dir_all(&folder).map_err(at(&folder))?;
        }
        Ok(staging)
    }

    /// What a refusal says of the folder, without its advice on where else to deliver.
    fn reason_to_keep(&self, refusal: Error) -> String {
        let said = refusal.to_string().replacen(&self.refuse("").to_string(), "it ", 1);
        said.split_once("; ").map_or(&*said, |(reason, _)| reason).into()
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
    expected: BTreeMap<String, Vec<Piece>>,
    last_checks: Vec<LastCheck>,
    s3: Option<S3Output>,
    label: Label,
    /// How often it has been uploaded to S3.
    uploads: u32,
}

impl StagingFolder {
    /// Says what all tries of this delivery have in common, and no other delivery has. A try that finds
    /// an earlier one's output in the folder is then no further overwrite.
    pub fn identify(&mut self, delivery: &impl serde::Serialize) {
        self.label = Label::new(hash_of(delivery));
    }

    /// The folder that will be published.
    pub fn folder(&self) -> PathBuf {
        self.secret.join(OUTPUT)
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

    /// Where the files of a killed client wait until they are [created](StagingFolder::create) again.
    fn inherited(&self) -> PathBuf {
        self.secret.join("inherited")
    }

    /// Begins the log of a delivery, or takes over a killed client's, with its files.
    pub(crate) fn open_log(&self, intent: &Intent) -> Result<DeliveryLog> {
        let Some((log, secret)) = DeliveryLog::take_over(&self.secret, intent) else {
            return DeliveryLog::create(&self.secret).map_err(at(&self.destination.path));
        };
        // Without its files, every check fails, and all is written again.
        let _ = fs::rename(secret.join(OUTPUT), self.inherited());
        let _ = remove_tree(&secret).and_then(|()| fs::remove_dir(secret.with_file_name("")));
        Ok(log)
    }

    /// Whether the store has listed these chunks, with these ETags, in an upload that was taken over.
    pub(crate) fn has_chunks(&self, upload: &MultipartUpload, chunks: &[(u32, String)]) -> bool {
        self.s3.as_ref().is_some_and(|s3| s3.has_chunks(upload, chunks))
    }

    /// Makes files for the workers to fill, given their names. They are empty, unless they are taken over
    /// with the `log`. What a part becomes in an upload is left for the caller to set.
    pub(crate) fn create(
        &mut self,
        mut files: Vec<String>,
        log: &DeliveryLog,
    ) -> Result<BTreeMap<String, Target>> {
        if let Some(s3) = &mut self.s3 {
            let earlier = files
                .iter()
                .filter_map(|name| Some((name.clone(), log.uploads.get(name)?.0.clone())));
            let mut uploads = s3.take_over(earlier.collect())?;
            files.retain(|name| !s3.has(name));
            uploads.extend(s3.begin(files)?);
            if !self.destination.through_client {
                uploads.par_iter().try_for_each(|(_, it)| sluice_storage::open_to_workers(it))?;
            }
            return Ok(uploads
                .into_iter()
                .map(|(name, upload)| {
                    (name, Target::Upload(upload, UploadAs::Cut(Default::default())))
                })
                .collect());
        }
        let mut targets = BTreeMap::new();
        for name in files {
            let path = crate::transfer::download::below(&self.folder(), &name)?;
            let made = fs::create_dir_all(path.with_file_name(""));
            let made = made.and_then(|()| File::create_new(&path)?.metadata());
            let permissions = made.map_err(at(&self.destination.path))?.permissions();
            if fs::rename(self.inherited().join(&name), &path).is_ok() {
                fs::set_permissions(&path, permissions).map_err(at(&self.destination.path))?;
            }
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
    pub(crate) fn record(&mut self, name: &str, pieces: &[Piece], chunks: Vec<(u32, String)>) {
        match &mut self.s3 {
            Some(s3) => s3.record(name, pieces, chunks),
            None => self.expected.entry(name.into()).or_default().extend(pieces),
        }
    }

    /// Has the workers read some pieces again, just before they are published.
    pub(crate) fn check_at_last(&mut self, check: LastCheck) {
        self.last_checks.extend((!check.pieces.is_empty()).then_some(check));
    }

    /// Lets `fill` finish the folder, on a thread that may block, and publishes it. If this future
    /// is dropped before it is ready, nothing is published, even though `fill` runs on.
    pub async fn publish(
        self,
        fill: impl FnOnce(&Path) -> sluice_mapreduce::Result<Manifest> + Send + 'static,
    ) -> Result<()> {
        self.publish_if(fill, None).await
    }

    /// The same, for a command that has a cluster to ask which files are input.
    pub(crate) async fn publish_if(
        mut self,
        fill: impl FnOnce(&Path) -> sluice_mapreduce::Result<Manifest> + Send + 'static,
        cluster: Option<(&mut Client, Option<JobId>)>,
    ) -> Result<()> {
        let filled = self.fill(fill).await?;
        self.publish_filled(filled, cluster).await
    }

    /// Publishes files that were all made on this machine.
    pub(crate) async fn publish_filled(
        mut self,
        filled: Arc<Filled>,
        mut cluster: Option<(&mut Client, Option<JobId>)>,
    ) -> Result<()> {
        while !self.try_to_publish(filled.clone(), &mut cluster).await? {}
        Ok(())
    }

    /// Lets `fill` finish the folder, and checks it.
    pub(crate) async fn fill(
        &mut self,
        fill: impl FnOnce(&Path) -> sluice_mapreduce::Result<Manifest> + Send + 'static,
    ) -> Result<Arc<Filled>> {
        let (folder, mut files) = (self.folder(), std::mem::take(&mut self.expected));
        blocking(move || {
            for (name, content) in fill(&folder)? {
                files.entry(name).or_default().push(content.into());
            }
            let check = |(name, pieces): (&String, &Vec<Piece>)| {
                let path = folder.join(name);
                read_back::check(&path, pieces).map(|crc| (path, crc))
            };
            let crcs = files.par_iter().map(check).collect::<Result<_>>()?;
            Ok(Arc::new(Filled { files, crcs }))
        })
        .await
    }

    /// Closes the folder to the workers after their last check, marks it and syncs it.
    async fn close(&mut self, filled: Arc<Filled>, client: Option<&mut Client>) -> Result<()> {
        if let Some(client) = client {
            for check in std::mem::take(&mut self.last_checks) {
                check.run(client).await?;
            }
        }
        let (folder, opened, label) =
            (self.folder(), std::mem::take(&mut self.opened), self.label.text());
        let (destination, clock) = (self.destination.clone(), self.secret.join("clock"));
        blocking(move || {
            for (path, permissions) in opened {
                fs::set_permissions(&path, permissions).map_err(at(&path))?;
            }
            let mut paths = walk(&folder).map_err(at(&folder))?;
            let files = files_among(&paths).map_err(at(&folder))?;
            if let Some(stray) = files.iter().find(|path| !filled.crcs.contains_key(**path)) {
                return Err(Error::Local(format!("{} is no file of the output", stray.display())));
            }
            paths.extend(marks::mark(&folder, &paths, &filled.crcs, &label).map_err(at(&folder))?);
            let old = &destination.path;
            crate::output::folder::permissions::inherit(old, &folder, &paths).map_err(at(old))?;
            sync_all(&paths).map_err(at(&folder))?;
            marks::seal(&folder, &clock).map_err(at(&folder))?;
            destination.check_old_folder()
        })
        .await
    }

    /// Returns false if S3 has discarded an upload. All files must then be written again.
    pub(crate) async fn try_to_publish(
        &mut self,
        filled: Arc<Filled>,
        cluster: &mut Option<(&mut Client, Option<JobId>)>,
    ) -> Result<bool> {
        // What it replaces may have become input on the way.
        if let Some(mut s3) = self.s3.take() {
            let indexes = self.upload(&mut s3, filled).await?;
            check_is_unused(&self.destination, cluster).await?;
            self.uploads += 1;
            match s3.publish(&indexes) {
                Err(_) if s3.is_spoiled() && self.uploads < MAX_UPLOADS => {
                    self.s3 = Some(s3.begin_again()?)
                }
                published => published?,
            }
            return Ok(self.s3.is_none());
        }
        self.close(filled.clone(), cluster.as_mut().map(|(client, _)| &mut **client)).await?;
        check_is_unused(&self.destination, cluster).await?;
        // The leader may have taken long to answer.
        filled.check_lengths(&self.folder())?;
        let Some(replaced) = self.rename()? else { return Ok(true) };

        let mut uses = Vec::new();
        for path in replaced.older.iter().cloned() {
            let older = Destination { path, ..self.destination.clone() };
            let asked = tokio::time::timeout(ASK_TIMEOUT, check_is_unused(&older, cluster));
            let silence = || Error::Local("the cluster does not say whether it is input".into());
            let checked = asked.await.unwrap_or_else(|_| Err(silence()));
            let checked = checked.and_then(|()| older.check_holds_none_of(&older.inputs));
            uses.push(checked.err().map(|refusal| older.reason_to_keep(refusal)));
        }
        let input = self.destination.disguised.clone();
        for warning in blocking(move || Ok(replaced.clear_up(uses, &input))).await? {
            crate::warn(&warning);
        }
        Ok(true)
    }

    /// Adds the files that were made on this machine to those on S3, and names the indexes among them.
    async fn upload(&self, s3: &mut S3Output, filled: Arc<Filled>) -> Result<BTreeSet<String>> {
        let (folder, uploads) = (self.folder(), s3.begin(filled.files.keys().cloned().collect())?);
        let send = move |(name, upload): (String, _)| {
            let (path, pieces) = (folder.join(&name), filled.files[&name].clone());
            let file = File::open(&path).map_err(at(&path))?;
            let chunks = sluice_storage::upload(file, length_of(&pieces), upload)?.chunks;
            // It may have been damaged while it waited for its turn.
            read_back::check(&path, &pieces)?;
            Ok((name, (pieces, chunks)))
        };
        let sent: Vec<_> = blocking(move || uploads.into_par_iter().map(send).collect()).await?;
        // An index goes first, so that a file which exists can be queried.
        let mut indexes = BTreeSet::from_iter(sent.iter().map(|(name, _)| name.clone()));
        indexes.retain(|name| s3.has(&Path::new(name).with_extension("").to_string_lossy()));
        sent.into_iter().for_each(|(name, (pieces, chunks))| s3.record(&name, &pieces, chunks));
        Ok(indexes)
    }

    /// Takes the place of the folder that is there, unless that is this very output.
    fn replace(&self) -> io::Result<Option<Replaced>> {
        let (new, path) = (&self.folder(), &self.destination.path);
        let input = &self.destination.disguised;
        let Some(first_try) = self.label.of_first_try(path)? else {
            return Replaced::exchange(new, path, &self.label, input).map(Some);
        };
        if matches!(marks::has_same_files(path, new), Ok(true)) {
            return Ok(Replaced::unfinished(path, &first_try, input));
        }
        // What the first try has replaced is among the older folders.
        Ok(Some(Replaced::exchange(new, path, &self.label, input)?.only_tries_of(&self.label)))
    }

    /// Moves the output into place for good.
    fn rename(&self) -> Result<Option<Replaced>> {
        let Destination { path, overwrite, .. } = &self.destination;
        fs::create_dir_all(path.with_file_name("")).map_err(at(path))?;
        let is_full = |error: &io::Error| {
            matches!(error.kind(), ErrorKind::DirectoryNotEmpty | ErrorKind::AlreadyExists)
        };
        let replaced = match fs::rename(self.folder(), path) {
            Err(error) if is_full(&error) && !overwrite => return Err(self.destination.occupied()),
            Err(error) if is_full(&error) => self.replace(),
            renamed => renamed.map(|()| None),
        };
        let replaced = replaced.map_err(at(path))?;
        let mut parents = path
            .ancestors()
            .skip(1)
            .take_while(|parent| parent.starts_with(self.root.with_file_name("")));
        match (parents.try_for_each(|parent| File::open(parent)?.sync_all()), replaced) {
            (Err(error), Some(replaced)) => Err(Error::Local(format!(
                "{}; the folder that was there is now {}",
                at(path)(error),
                replaced.old().display()
            ))),
            (synced, replaced) => synced.map(|()| replaced).map_err(at(path)),
        }
    }
}

/// The files of a staging folder, which have been found to hold what was written to them.
pub(crate) struct Filled {
    files: BTreeMap<String, Vec<Piece>>,
    crcs: BTreeMap<PathBuf, u64>,
}

impl Filled {
    pub fn manifest(&self) -> Manifest {
        let files = self.files.iter();
        files
            .flat_map(|(name, pieces)| pieces.iter().map(|piece| (name.clone(), piece.expected)))
            .collect()
    }

    fn check_lengths(&self, folder: &Path) -> Result<()> {
        self.files.iter().try_for_each(|(name, pieces)| {
            let path = folder.join(name);
            let is_whole = path.metadata().map_err(at(&path))?.len() == length_of(pieces);
            is_whole.then_some(()).ok_or_else(|| Error::Local(LOST_WRITE.into()))
        })
    }
}

fn length_of(pieces: &[Piece]) -> u64 {
    pieces.iter().map(|piece| piece.expected.bytes).fold(0, u64::saturating_add)
}

/// Refuses a folder in which a data set or a job names a file, as far as the `cluster` or a note tells.
async fn check_is_unused(
    folder: &Destination,
    cluster: &mut Option<(&mut Client, Option<JobId>)>,
) -> Result<()> {
    match cluster {
        Some((client, job)) => client.spare_inputs(*job, folder).await,
        None => folder.spare_adopted(None),
    }
}

impl Drop for StagingFolder {
    fn drop(&mut self) {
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

/// Follows the links in as much of `path` as exists.
fn resolve(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    path.canonicalize().or_else(|error| match (path.parent(), path.file_name()) {
        (Some(parent), Some(name)) => Ok(resolve(parent)?.join(name)),
        _ => Err(error),
    })
}

/// A folder, and all that lies below it.
pub(crate) fn walk(root: &Path) -> io::Result<Vec<PathBuf>> {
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
    use sluice_mapreduce::folder::RECEIPT;
    use sluice_mapreduce::{Failure, disk};

    fn names(folder: &Path) -> Vec<String> {
        let names = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().file_name());
        let names = BTreeSet::from_iter(names.map(|name| name.into_string().unwrap()));
        names.into_iter().filter(|name| name != RECEIPT).collect()
    }

    async fn publish(staging: StagingFolder, name: &'static str) -> Result<()> {
        staging.publish(move |folder| write(folder, &[name], b"")).await
    }

    fn write(folder: &Path, names: &[&str], content: &[u8]) -> sluice_mapreduce::Result<Manifest> {
        let written = names.iter().try_for_each(|name| fs::write(folder.join(name), content));
        written.map_err(disk(folder))?;
        let content = sluice_protocol::Rendering::of(content);
        Ok(names.iter().map(|name| (name.to_string(), content)).collect())
    }

    #[tokio::test]
    async fn exactly_the_files_that_were_written_are_published_or_none() {
        let harms: [fn(&Path) -> io::Result<()>; 3] = [
            |folder| fs::remove_file(folder.join("b")),
            |folder| fs::write(folder.join("b"), "harm"),
            |folder| fs::write(folder.join("c"), "ours"),
        ];
        for harm in harms {
            let parent = tempfile::tempdir().unwrap();
            let destination = Destination::new(&parent.path().join("out"), false).await.unwrap();
            let fill = move |folder: &Path| {
                write(folder, &["a", "b"], b"ours").inspect(|_| harm(folder).unwrap())
            };
            destination.stage().unwrap().publish(fill).await.unwrap_err();
            assert!(names(parent.path()).is_empty());
        }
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
        assert_eq!(names(parent.path()), ["out", "out.previous"]);
        assert_eq!(names(&path), ["third"]);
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
        let fill = |content: Vec<u8>| move |folder: &Path| write(folder, &["part"], &content);
        stage().await.publish(fill(content.clone())).await.unwrap();
        let staging = stage().await;
        content[5 << 20] = 1;
        fs::write(path.join("part"), &content).unwrap();
        assert!(publish(staging, "part").await.unwrap_err().to_string().contains("out/part"));
        assert!(fs::read(path.join("part")).unwrap() == content);
    }

    /// Overwrites `path` with an output of these files.
    async fn overwrite(path: &Path, files: &'static [&str]) {
        let staging = Destination::new(path, true).await.unwrap().stage().unwrap();
        staging.publish(|folder| write(folder, files, b"ours")).await.unwrap();
    }

    /// The names in each folder of `parent`, in the order of the folders' names.
    fn all_names(parent: &Path) -> Vec<Vec<String>> {
        Vec::from_iter(names(parent).iter().map(|name| names(&parent.join(name))))
    }

    #[tokio::test]
    async fn what_is_written_to_a_folder_after_its_last_check_outlasts_later_overwrites() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("out");
        overwrite(&path, &["a", "b", "c"]).await;
        let staging = Destination::new(&path, true).await.unwrap().stage().unwrap();
        for name in ["b", "before"] {
            fs::write(path.join(name), "mine").unwrap();
        }
        let replaced = staging.rename().unwrap().unwrap();
        for name in ["c", "during"] {
            fs::write(replaced.old().join(name), "mine").unwrap();
        }
        assert_eq!(replaced.clear_up(Vec::new(), &Disguised::default()), [""; 0]);
        drop(staging);
        for files in [&["second"], &["third"], &["fourth"]] {
            overwrite(&path, files).await;
        }
        let kept = vec!["b", "before", "c", "during"];
        assert_eq!(all_names(parent.path()), [vec!["fourth"], kept, vec!["third"]]);
    }

    #[tokio::test]
    async fn an_overwrite_that_another_overtakes_loses_neither_its_output_nor_a_users_file() {
        let parent = tempfile::tempdir().unwrap();
        let path = parent.path().join("out");
        let first = Destination::new(&path, true).await.unwrap().stage().unwrap();
        fs::create_dir(&path).and_then(|()| fs::write(path.join("notes"), "")).unwrap();
        fs::write(first.folder().join("first"), "").unwrap();
        marks::mark(
            &first.folder(),
            &[first.folder().join("first")],
            &BTreeMap::new(),
            &first.label.text(),
        )
        .unwrap();
        let replaced = first.rename().unwrap().unwrap();
        overwrite(&path, &["second"]).await;
        replaced.clear_up(Vec::new(), &Disguised::default());
        drop(first);
        assert_eq!(all_names(parent.path()), [["second"], ["notes"], ["first"]]);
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
