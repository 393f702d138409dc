//! The folder in which runs are [kept](crate::state::KeptRun) for later jobs.
//!
//! A run's file has its name, so listing the folder is all that a restart needs. It is a second
//! link to the file that the map wrote, and so costs no second write. A job that takes a run up
//! makes a link of its own, which outlasts any deletion.

use crate::files::chunks_read::ChunksRead;
use crate::state::{Audience, KeptRun};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::kept::{Contents, ReusedRun, read_trailer, write_trailer};
use sluice_mapreduce::remove_tree;
use sluice_protocol::{Accumulators, FileKey, JobId, Mapped, PlainFile, RecordBoundaries, Split};
use sluice_store::{Store, Use};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};
use tempfile::NamedTempFile;

/// Raise this if a run's name changes after a release, or its [`Trailer`] does in a way that the
/// [versioned encoding](sluice_protocol::encoding) does not cover. Runs of another format are deleted.
const FORMAT: &str = "2";
const KEPT: &str = "kept";
const IN_USE: &str = "in-use";
/// Ends the name of a spare run, whose bytes are those of the original.
const SPARE: &str = "-1";

/// All that is known of a kept run besides its name.
#[derive(Serialize, Deserialize)]
pub struct Trailer {
    pub contents: Contents,
    boundaries: RecordBoundaries,
    watermark: Option<Vec<u8>>,
    took: Duration,
    reading: Duration,
    pub accumulators: Accumulators,
    /// The file as this worker found it, unless every read of it was checked against a hash.
    pub stamp: Option<PlainFile>,
    /// What was read of it, if it was a copy that had yet to be hashed.
    pub chunks_read: Option<ChunksRead>,
}

impl Trailer {
    pub fn new(
        contents: Contents,
        mapped: &Mapped,
        accumulators: &Accumulators,
        stamp: Option<PlainFile>,
        chunks_read: Option<ChunksRead>,
    ) -> Trailer {
        let Mapped { boundaries, took, reading, .. } = *mapped;
        let (watermark, accumulators) = (mapped.watermark.clone(), accumulators.clone());
        Trailer { contents, boundaries, watermark, took, reading, accumulators, stamp, chunks_read }
    }

    /// What the map reported, without its samples.
    pub fn mapped(&self, split: Split) -> Mapped {
        let Trailer { boundaries, ref watermark, took, reading, .. } = *self;
        Mapped {
            split,
            boundaries,
            watermark: watermark.clone(),
            took,
            reading,
            ..Mapped::default()
        }
    }
}

#[derive(Clone)]
pub struct KeptFolder(Store);

impl KeptFolder {
    /// The folders of all sound disks, as one.
    pub fn new(store: &Store) -> KeptFolder {
        KeptFolder(store.clone())
    }

    /// Returns the runs that are on one disk, and removes all else there that a worker has named.
    pub fn clear(root: &Path) -> io::Result<Vec<KeptRun>> {
        let path = root.join(KEPT);
        let mut private = fs::DirBuilder::new();
        private.recursive(true).mode(0o700).create(&path)?;
        let (mut runs, mut obsolete) = (Vec::new(), Vec::new());
        for entry in fs::read_dir(&path)? {
            let entry = entry?;
            if entry.file_name().to_str().is_some_and(is_of_format_1) {
                obsolete.push(entry.path());
                continue;
            }
            match entry.file_name().to_str().and_then(parse) {
                Some(run) => runs.push(run),
                None if is_own(&entry) => remove_tree(&entry.path())?,
                None => {}
            }
        }
        private.create(path.join(IN_USE))?;
        // There may be millions, and the worker does not wait for them. Nor need it fail for them.
        let remove = move || obsolete.into_iter().for_each(|path| _ = fs::remove_file(path));
        _ = std::thread::Builder::new().spawn(remove);
        Ok(runs)
    }

    /// Removes all runs from one disk, and syncs that.
    pub fn wipe(root: &Path) -> io::Result<()> {
        make_folders(root)?;
        for entry in fs::read_dir(root.join(KEPT))? {
            let entry = entry?;
            if entry.file_name().to_str().is_some_and(is_own_name) {
                remove_tree(&entry.path())?;
            }
        }
        fs::File::open(root.join(KEPT))?.sync_all()
    }

    /// Whether any run is on this disk.
    pub fn has_runs(root: &Path) -> bool {
        let mut entries = fs::read_dir(root.join(KEPT)).into_iter().flatten().map_while(Result::ok);
        entries.any(|entry| entry.file_name().to_str().and_then(parse).is_some())
    }

    /// Keeps the run in the file at `path`, and counts the trailer in its size.
    pub fn add(&self, path: &Path, mut run: KeptRun, trailer: &Trailer) -> io::Result<KeptRun> {
        write_trailer(path, &name(&KeptRun { bytes: 0, ..run }), trailer)?;
        run.bytes = fs::metadata(path)?.len();
        self.link(path, name(&run).as_ref()).map(|_| run)
    }

    pub fn trailer(&self, run: &KeptRun) -> io::Result<Trailer> {
        read_trailer(
            &self.path(run),
            &name(&KeptRun { bytes: 0, is_spare: false, ..*run }),
            sluice_migrations::kept_trailer,
        )
    }

    /// Takes a run up for a job.
    pub fn attach(&self, run: &KeptRun, contents: Contents) -> io::Result<ReusedRun> {
        let link = Path::new(IN_USE).join(format!("{:032x}", rand::random::<u128>()));
        contents.attach(self.link(&self.path(run), &link)?)
    }

    /// The file of a run that is to be sent.
    pub fn read(&self, run: &KeptRun) -> io::Result<fs::File> {
        fs::File::open(self.path(run))
    }

    /// A file for a spare run that is arriving.
    pub fn draft(&self) -> io::Result<NamedTempFile> {
        NamedTempFile::new_in(make_folders(self.0.place(Use::Scratch).root())?)
    }

    pub fn add_spare(&self, draft: NamedTempFile, run: &KeptRun) -> io::Result<()> {
        let beside = draft.path().with_file_name("..").join(name(run));
        Ok(draft.persist(beside).map(drop)?)
    }

    /// Reads all of a run.
    pub fn verify(&self, run: &KeptRun) -> io::Result<()> {
        self.trailer(run)?.contents.verify(&self.path(run))
    }

    pub fn delete(&self, runs: &[KeptRun]) {
        // One disk that hangs must not keep them on the others.
        std::thread::scope(|scope| {
            for volume in self.0.sound() {
                let path = move |run| volume.root().join(KEPT).join(name(run));
                let delete = move || runs.iter().for_each(|run| volume.unlink(&path(run)));
                if std::thread::Builder::new().spawn_scoped(scope, delete).is_err() {
                    delete();
                }
            }
        });
    }

    /// Gives a file a further name, in the folder of its own disk. That is made again if need be, since
    /// an operator may remove it to make room.
    fn link(&self, from: &Path, name: &Path) -> io::Result<PathBuf> {
        let volume = self.0.sound().into_iter().find(|volume| from.starts_with(volume.root()));
        let root = volume.ok_or(io::ErrorKind::NotFound)?.root();
        let to = root.join(KEPT).join(name);
        let linked = fs::hard_link(from, &to);
        linked.or_else(|_| make_folders(root).and_then(|_| fs::hard_link(from, &to))).map(|()| to)
    }

    /// Whether a run is on a sound disk.
    pub fn has(&self, run: &KeptRun) -> bool {
        self.paths(run).iter().any(|path| path.exists())
    }

    fn path(&self, run: &KeptRun) -> PathBuf {
        let mut paths = self.paths(run);
        let last = paths.pop().expect("some disk is sound");
        paths.into_iter().find(|path| path.exists()).unwrap_or(last)
    }

    /// Where a run may be.
    fn paths(&self, run: &KeptRun) -> Vec<PathBuf> {
        self.0.sound().iter().map(|volume| volume.root().join(KEPT).join(name(run))).collect()
    }
}

/// Returns the folder of the runs in use.
fn make_folders(root: &Path) -> io::Result<PathBuf> {
    let in_use = root.join(KEPT).join(IN_USE);
    fs::DirBuilder::new().recursive(true).mode(0o700).create(&in_use).map(|()| in_use)
}

fn name(run: &KeptRun) -> String {
    let KeptRun { file, audience, recipe, start, end, bytes, job, serial, is_spare } = *run;
    let kind = if is_spare { SPARE } else { "" };
    let (is_in_catalog, file) = (u8::from(file.is_in_catalog), u128::from_be_bytes(file.hash));
    let whose = format!("{is_in_catalog}-{file:x}-{:x}-{recipe:x}", audience.0);
    format!("{FORMAT}-{whose}-{start:x}-{end:x}-{bytes:x}-{:x}-{serial:x}{kind}", job.0)
}

/// Whether this is a run of any format, or the folder of those in use.
fn is_own(entry: &fs::DirEntry) -> bool {
    let name = entry.file_name().to_string_lossy().into_owned();
    let has_numbers = name.split('-').all(|number| u128::from_str_radix(number, 16).is_ok());
    let is_run =
        has_numbers && name.contains('-') && entry.file_type().is_ok_and(|it| it.is_file());
    is_run || name == IN_USE
}

/// Whether this is exactly the name of a run, or that of the folder of those in use.
pub fn is_own_name(name: &str) -> bool {
    parse(name).is_some() || is_of_format_1(name) || name == IN_USE
}

fn parse(text: &str) -> Option<KeptRun> {
    let is_spare = text.split('-').count() > 10;
    let numbers =
        text.split('-').skip(1).take(9).map(|number| u128::from_str_radix(number, 16).ok());
    let [is_in_catalog, file, audience, recipe, rest @ ..]: [u128; 9] =
        numbers.collect::<Option<Vec<_>>>()?.try_into().ok()?;
    let [start, end, bytes, job, serial] = rest.map(|number| number as u64);
    let file = FileKey { hash: file.to_be_bytes(), is_in_catalog: is_in_catalog == 1 };
    let (audience, job) = (Audience(audience), JobId(job));
    let run = KeptRun { file, audience, recipe, start, end, bytes, job, serial, is_spare };
    (name(&run) == text && start < end).then_some(run)
}

/// Such runs may have wrong counts, and nothing bounded their number.
fn is_of_format_1(name: &str) -> bool {
    name.strip_prefix("1-").is_some_and(|rest| parse(&format!("{FORMAT}-{rest}-0")).is_some())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restart_finds_the_runs_by_their_names_and_removes_all_else() {
        let (folder, file) =
            (tempfile::tempdir().unwrap(), FileKey::in_catalog("", <_>::default()));
        let (audience, recipe) = (Audience::of("ada"), u128::MAX);
        let run = KeptRun {
            file,
            audience,
            recipe,
            start: 0,
            end: 1 << 40,
            bytes: 9,
            job: JobId(3),
            serial: 7,
            is_spare: true,
        };
        let open = || KeptFolder::clear(folder.path()).unwrap();
        assert_eq!(open(), []);
        let others = [name(&run).replacen(FORMAT, "0", 1), format!("{IN_USE}/link"), "1-2".into()];
        for name in others.iter().chain([&name(&run)]) {
            fs::write(folder.path().join(KEPT).join(name), "").unwrap();
        }
        assert_eq!(open(), [run]);
        assert!(others.iter().all(|name| !folder.path().join(KEPT).join(name).exists()));
    }
}

/// Those of version 4 have another [`FORMAT`].
#[cfg(test)]
#[test]
fn the_runs_that_version_5_has_kept_can_be_read() {
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/../../golden/released/5-cluster.tar.gz");
    let (old, mut tar) = (tempfile::tempdir().unwrap(), std::process::Command::new("tar"));
    tar.args(["--extract", "--no-same-owner", "-f", archive]).current_dir(&old);
    assert!(tar.status().unwrap().success());
    let root = old.path().join("cluster/worker-1");
    let (folder, runs) =
        (KeptFolder::new(&Store::open(&root).unwrap()), KeptFolder::clear(&root).unwrap());
    assert_eq!(runs.len(), 4);
    runs.iter().for_each(|run| folder.verify(run).unwrap());
}
