//! Writing and reading one blob. All calls block on the disk.

use crate::volume::TEMPORARY_PREFIX;
use crate::{Store, Volume, checked};
use rustix::io::Errno;
use sluice_protocol::{BlobId, ContentHash, Failure, LabelledIds};
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use tempfile::NamedTempFile;

/// How much a blob may grow between checks of the free space.
pub const CHECK_ROOM_EVERY_BYTES: u64 = 4 << 20;

/// The file of a blob that is being written, perhaps by another process. Dropped without
/// [`Draft::commit`], it leaves no trace.
pub struct Draft {
    volume: Volume,
    id: BlobId,
    label: Option<LabelledIds>,
    file: NamedTempFile,
    drafting: Arc<()>,
}

impl Draft {
    /// Creates an empty file for the blob `id`.
    pub fn create(store: &Store, id: BlobId) -> Result<Draft, Failure> {
        let volume = store.place_blob(id);
        volume.check_disk()?;
        volume.check_room(0)?;
        let drafting = volume.0.drafting.clone();
        let create =
            || tempfile::Builder::new().prefix(TEMPORARY_PREFIX).tempfile_in(volume.folder());
        let file = create().or_else(|error| match error.kind() {
            std::io::ErrorKind::NotFound => volume.begin_anew().and_then(|()| create()),
            _ => Err(error),
        });
        Ok(Draft {
            volume: volume.clone(),
            id,
            label: store.label_for(id),
            file: file.map_err(|error| volume.failing(error))?,
            drafting,
        })
    }

    /// The file, which is to be filled by a [`checked::Writer`] with the blob's id as its label.
    pub fn path(&self) -> &Path {
        self.file.path()
    }

    pub(crate) fn volume(&self) -> &Volume {
        &self.volume
    }

    pub(crate) fn file(&self) -> &File {
        self.file.as_file()
    }

    pub(crate) fn keep_as_joined(self) {
        self.volume.keep_joined(self.id, self.file.into_temp_path());
    }

    /// Makes the blob durable, then visible.
    pub fn commit(self) -> Result<(), Failure> {
        self.commit_in_steps(|| {})
    }

    fn commit_in_steps(self, halfway: impl FnOnce()) -> Result<(), Failure> {
        let Draft { volume, id, label, file, drafting: _drafting } = self;
        let (file, path) = file.into_parts();
        let synced = match &label {
            Some(label) => volume.label_while(id, label, || file.sync_data()).map(Some),
            None => file.sync_data().map(|()| None),
        };
        let _label_in_use = synced.map_err(|error| volume.failing(error))?;
        halfway();
        volume.publish(id, path).map_err(|error| volume.failing(error))
    }
}

/// Writes a [`Draft`] in this process.
pub struct BlobWriter {
    draft: Draft,
    expected: Option<ContentHash>,
    /// The first failure replaces the writer, so a blob with a gap in it is never committed.
    writer: Result<checked::Writer<File>, Failure>,
}

impl BlobWriter {
    /// Starts the blob `id`. A copy or an upload must turn out to have the `expected` hash.
    pub fn create(
        store: &Store,
        id: BlobId,
        expected: Option<ContentHash>,
    ) -> Result<BlobWriter, Failure> {
        let draft = Draft::create(store, id)?;
        let file = draft.file.as_file().try_clone().map_err(|error| draft.volume.failing(error))?;
        Ok(BlobWriter { draft, expected, writer: Ok(checked::Writer::new(file, id.0)) })
    }

    /// Adds bytes at the end.
    pub fn append(&mut self, bytes: &[u8]) -> Result<(), Failure> {
        let volume = &self.draft.volume;
        let writer = self.writer.as_mut().map_err(|failure| failure.clone())?;
        let due =
            writer.bytes() % CHECK_ROOM_EVERY_BYTES + bytes.len() as u64 >= CHECK_ROOM_EVERY_BYTES;
        let room = if due { volume.check_room(bytes.len() as u64) } else { Ok(()) };
        room.and_then(|()| writer.append(bytes).map_err(|error| volume.failing(error)))
            .inspect_err(|failure| self.writer = Err(failure.clone()))
    }

    /// Makes the blob durable, then visible. Returns its length and its hash.
    pub fn commit(self) -> Result<(u64, ContentHash), Failure> {
        self.commit_in_steps(|| {})
    }

    /// The same, with a call between its two syncs.
    pub fn commit_in_steps(self, halfway: impl FnOnce()) -> Result<(u64, ContentHash), Failure> {
        self.finish(|draft| draft.commit_in_steps(halfway))
    }

    /// Makes visible a blob that is only to be sent on, and so need not outlast a crash.
    pub fn publish_unsynced(self) -> Result<(u64, ContentHash), Failure> {
        self.finish(|Draft { volume, id, file, drafting: _drafting, .. }| {
            volume
                .publish_unsynced(id, file.into_temp_path())
                .map_err(|error| volume.failing(error))
        })
    }

    fn finish(
        self,
        publish: impl FnOnce(Draft) -> Result<(), Failure>,
    ) -> Result<(u64, ContentHash), Failure> {
        let (writer, draft) = (self.writer?, self.draft);
        let bytes = writer.bytes();
        let (_, hash) = writer.finish().map_err(|error| draft.volume.failing(error))?;
        if self.expected.is_some_and(|expected| expected != hash) {
            return Err(Failure::Retryable(format!("blob {} does not match its hash", draft.id)));
        }
        publish(draft).map(|()| (bytes, hash))
    }
}

/// A blob that is open for reading. On [`Failure::LostBlob`] the store no longer lists it.
pub struct Blob {
    volume: Volume,
    id: BlobId,
    inode: u64,
    reader: checked::Reader,
}

impl Blob {
    /// Opens the blob `id`, whose content the catalog says has this `hash`. An intact blob with
    /// other content is moved out of the store, but not deleted.
    pub fn open(store: &Store, id: BlobId, hash: ContentHash) -> Result<Blob, Failure> {
        let mut tries = store.holders(id).map(|volume| Blob::open_on(volume, id, hash));
        let lost = Err(Failure::LostBlob(id));
        tries.find(|opened| !matches!(opened, Err(Failure::LostBlob(_)))).unwrap_or(lost)
    }

    fn open_on(volume: &Volume, id: BlobId, hash: ContentHash) -> Result<Blob, Failure> {
        let blob = Blob::open_without_catalog(volume, id)?;
        let found = blob.reader.hash();
        if found == hash {
            return Ok(blob);
        }
        tracing::error!(
            blob = %id, %found, expected = %hash,
            "a blob is not what the catalog says"
        );
        match volume.move_mismatched(id, blob.inode, found) {
            Ok(()) => Err(Failure::LostBlob(id)),
            Err(error) => Err(volume.failing(format_args!("blob {id}: {error}"))),
        }
    }

    /// Opens the blob `id`, whose reads are then checked only against its own hashes.
    pub(crate) fn open_without_catalog(volume: &Volume, id: BlobId) -> Result<Blob, Failure> {
        if !volume.contains(id) {
            return Err(Failure::LostBlob(id));
        }
        let path = volume.path(id);
        let opened = volume.reading(id, || {
            let inode = path.metadata().map_err(|error| (None, error))?.ino();
            let reader = File::open(path).and_then(|file| checked::Reader::open(file, id.0));
            reader.map(|reader| (inode, reader)).map_err(|error| (Some(inode), error))
        });
        let (inode, reader) =
            opened.map_err(|(inode, error)| classify(volume, id, inode, error))?;
        Ok(Blob { volume: volume.clone(), id, inode, reader })
    }

    /// Its name.
    pub fn id(&self) -> BlobId {
        self.id
    }

    /// Its length.
    pub fn bytes(&self) -> u64 {
        self.reader.bytes()
    }

    /// Fills `buffer` with the verified bytes at `offset`.
    pub fn read_exact_at(&mut self, offset: u64, buffer: &mut [u8]) -> Result<(), Failure> {
        let read = self.volume.reading(self.id, || self.reader.read_exact_at(offset, buffer));
        read.map_err(|error| classify(&self.volume, self.id, Some(self.inode), error))
    }
}

/// Any error counts against the copy, unless the fault is with this process or its request.
pub(crate) fn classify(
    volume: &Volume,
    id: BlobId,
    inode: Option<u64>,
    error: io::Error,
) -> Failure {
    let is_own_fault = match Errno::from_io_error(&error) {
        Some(code) => [Errno::MFILE, Errno::NFILE, Errno::NOMEM].contains(&code),
        None => !checked::is_loss(&error),
    };
    if !is_own_fault && volume.note_damaged(id, inode) {
        tracing::warn!(
            blob = %id, %error,
            "dropped a damaged or unreadable blob from the list; its file stays until it is replaced"
        );
        Failure::LostBlob(id)
    } else {
        volume.failing(format_args!("blob {id}: {error}"))
    }
}
