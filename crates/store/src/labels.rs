//! The [labels](BlobLabel) of the blobs on one disk.
//!
//! All blobs of one owner share one file, which names a range of ids. It is durable before the first of them is, and
//! stays until the last has left the disk. So a blob keeps its label when it is damaged or in the trash, and only an
//! owner's first blob pays for it. No such file is ever changed. Where two name an id, the later one counts.
//!
//! An id has one label on a disk. If a clone of a scheduler has given it to another owner too, the blob that was
//! there first is moved to `mismatched`.

use crate::folder::sync_folder;
use crate::volume::{Volume, lock};
use sluice_protocol::encoding::{self, Versions};
use sluice_protocol::{BlobId, BlobLabel, IdMap, LabelledIds, OwnerId};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

pub(crate) const FOLDER: &str = "sluice-labels";

/// The leader repeats a label long before it is forgotten here.
const KEEP_EXPECTED: Duration = Duration::from_secs(86_400);

/// The labels of the blobs that the leader may be about to have written.
#[derive(Default)]
pub(crate) struct Expected(IdMap<(Arc<BlobLabel>, Instant)>);

impl Expected {
    pub fn note(&mut self, LabelledIds { ids, label }: LabelledIds) {
        self.0.retain(|_, (_, told)| told.elapsed() < KEEP_EXPECTED);
        self.0.set(ids, (label, Instant::now()));
    }

    pub fn of(&self, id: BlobId) -> Option<LabelledIds> {
        self.0.find(id).map(|(ids, (label, _))| LabelledIds { ids, label: label.clone() })
    }
}

/// Never locked while the disk is touched.
#[derive(Default)]
pub(crate) struct Labels {
    files: BTreeMap<u64, Arc<LabelFile>>,
    /// The number of the file that counts for each id.
    numbers: IdMap<u64>,
    last_number: u64,
}

/// Whoever is about to store a blob holds a clone of its file, which keeps that.
pub(crate) struct LabelFile {
    number: u64,
    ids: Vec<Range<u64>>,
    label: Arc<BlobLabel>,
    is_durable: AtomicBool,
    writing: Mutex<()>,
}

impl Labels {
    fn of(&self, id: BlobId) -> Option<&Arc<LabelFile>> {
        self.files.get(self.numbers.get(id)?)
    }

    fn add(&mut self, number: u64, ids: Vec<Range<u64>>, label: Arc<BlobLabel>) -> Arc<LabelFile> {
        ids.iter().for_each(|ids| self.numbers.set(ids.clone(), number));
        let is_durable = AtomicBool::new(false);
        let file = Arc::new(LabelFile { number, ids, label, is_durable, writing: Mutex::new(()) });
        self.files.insert(number, file.clone());
        file
    }
}

impl Volume {
    /// The labels of its blobs, also of those that are damaged or in the trash.
    pub fn labels(&self) -> Vec<LabelledIds> {
        let labels = lock(&self.0.labels);
        let labelled = labels
            .numbers
            .iter()
            .map(|(ids, number)| LabelledIds { ids, label: labels.files[number].label.clone() });
        labelled.collect()
    }

    /// Whether the label of this id names another owner.
    pub(crate) fn is_anothers(&self, id: BlobId, owner: OwnerId) -> bool {
        lock(&self.0.labels).of(id).is_some_and(|file| file.label.owner != owner)
    }

    /// Gives a blob that is about to be stored its label. That is durable when this returns, and so is what `sync`
    /// syncs meanwhile.
    pub(crate) fn label_while(
        &self,
        id: BlobId,
        told: &LabelledIds,
        sync: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<Arc<LabelFile>> {
        if self.is_anothers(id, told.label.owner) && self.has_any_of(id.0..id.0 + 1) {
            self.move_rival_to_mismatched(id)?;
        }
        let file = self.claim(id, told);
        match file.is_durable.load(SeqCst) {
            true => sync()?,
            false => side_by_side(|| self.write_label(&file), sync)?,
        }
        Ok(file)
    }

    fn claim(&self, id: BlobId, LabelledIds { ids, label }: &LabelledIds) -> Arc<LabelFile> {
        let mut labels = lock(&self.0.labels);
        if let Some(file) = labels.of(id).filter(|file| file.label.owner == label.owner) {
            return file.clone();
        }
        let mut free = IdMap::default();
        free.set(ids.clone(), ());
        for other in self.all_among(ids.clone()) {
            if labels.of(other).is_some_and(|file| file.label.owner != label.owner) {
                free.update(other.0..other.0 + 1, |_| None);
            }
        }
        free.set(id.0..id.0 + 1, ());
        labels.last_number += 1;
        let number = labels.last_number;
        labels.add(number, free.iter().map(|(ids, ())| ids).collect(), label.clone())
    }

    /// A crash may leave half of the file, but then no blob depends on it.
    fn write_label(&self, file: &LabelFile) -> io::Result<()> {
        let _writing = lock(&file.writing);
        if file.is_durable.load(SeqCst) {
            return Ok(());
        }
        let is_new_folder = match fs::DirBuilder::new().mode(0o700).create(self.label_folder()) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => false,
            made => made.map(|()| true)?,
        };
        let content = (&file.ids, &file.label);
        let mut bytes = encoding::encode_versioned(Versions::SUPPORTED.newest, &content)?;
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        let mut out = File::create(self.label_path(file.number))?;
        out.write_all(&bytes)?;
        let sync_root = || if is_new_folder { sync_folder(self.root()) } else { Ok(()) };
        let sync_name = || side_by_side(sync_root, || sync_folder(&self.label_folder()));
        side_by_side(sync_name, || out.sync_data())?;
        file.is_durable.store(true, SeqCst);
        Ok(())
    }

    /// Finds the labels that earlier processes have written. The blobs of one that is damaged have none.
    pub(crate) fn list_labels(&self) -> io::Result<()> {
        let entries = match fs::read_dir(self.label_folder()) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            entries => entries?,
        };
        let mut numbers = BTreeSet::new();
        for entry in entries {
            numbers.extend(entry?.file_name().to_string_lossy().parse::<u64>());
        }
        let last_number = numbers.last().copied().unwrap_or(0);
        let mut labels = Labels { last_number, ..Labels::default() };
        for number in numbers {
            match fs::read(self.label_path(number)).and_then(|bytes| decode(&bytes)) {
                Ok((ids, label)) => {
                    // Its writer may have died before the sync, but then it has named no blob.
                    let is_durable = ids.iter().any(|ids| self.has_any_of(ids.clone()));
                    labels.add(number, ids, label).is_durable.store(is_durable, SeqCst);
                }
                Err(error) => tracing::warn!(number, %error, "cannot read the label of some blobs"),
            }
        }
        *lock(&self.0.labels) = labels;
        Ok(())
    }

    /// Unlinks the labels that no blob has any more.
    pub fn drop_unused_labels(&self) {
        // A blob is in no list for a moment when it moves, or is owed an unlink.
        let Ok(_busy) = self.0.trash.busy.try_lock() else { return };
        let publishing = lock(&self.0.publishing);
        if !lock(&self.0.owed_unlinks).is_empty() || self.0.trash.has_chores() {
            return;
        }
        let mut labels = lock(&self.0.labels);
        let used = labels.numbers.iter().filter(|(ids, _)| self.has_any_of(ids.clone()));
        let used = BTreeSet::from_iter(used.map(|(_, number)| *number));
        let is_unused = |number: &u64, file: &mut Arc<LabelFile>| {
            !used.contains(number) && Arc::strong_count(file) == 1
        };
        let unused = labels.files.extract_if(.., is_unused).map(|(number, _)| number);
        let unused = BTreeSet::from_iter(unused);
        labels.numbers.retain(|_, number| !unused.contains(number));
        drop(labels);
        drop(publishing);
        unused.into_iter().for_each(|number| _ = fs::remove_file(self.label_path(number)));
    }

    /// Has each label written again with its next blob, since somebody has removed folders.
    pub(crate) fn doubt_labels(&self) {
        let labels = lock(&self.0.labels);
        labels.files.values().for_each(|file| file.is_durable.store(false, SeqCst));
    }

    fn has_any_of(&self, ids: Range<u64>) -> bool {
        let ids = BlobId(ids.start)..BlobId(ids.end);
        let is_listed = |list: &Mutex<BTreeSet<_>>| lock(list).range(ids.clone()).next().is_some();
        is_listed(&self.0.index) || is_listed(&self.0.damaged) || self.0.trash.has_any_of(ids)
    }

    fn all_among(&self, ids: Range<u64>) -> Vec<BlobId> {
        let ids = BlobId(ids.start)..BlobId(ids.end);
        let mut all = self.0.trash.all_among(ids.clone());
        all.extend(lock(&self.0.index).range(ids.clone()));
        all.extend(lock(&self.0.damaged).range(ids));
        all
    }

    fn label_folder(&self) -> PathBuf {
        self.root().join(FOLDER)
    }

    fn label_path(&self, number: u64) -> PathBuf {
        self.label_folder().join(number.to_string())
    }
}

fn decode(bytes: &[u8]) -> io::Result<(Vec<Range<u64>>, Arc<BlobLabel>)> {
    match bytes.split_last_chunk() {
        Some((body, checksum)) if *checksum == crc32fast::hash(body).to_le_bytes() => {
            let (version, content) = Versions::SUPPORTED.split_stored(body)?;
            encoding::decode(version, content)
        }
        _ => Err(io::Error::new(ErrorKind::InvalidData, "it is damaged")),
    }
}

/// Makes two calls at once, since each may wait long for a slow disk.
fn side_by_side(
    other: impl Fn() -> io::Result<()> + Sync,
    own: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    thread::scope(|scope| {
        let thread = thread::Builder::new().spawn_scoped(scope, &other).ok();
        let own = own();
        thread.and_then(|thread| thread.join().ok()).unwrap_or_else(&other).and(own)
    })
}
