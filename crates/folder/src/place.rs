//! The few things that a cohort asks of its storage, which is a folder or a prefix on S3.
//!
//! An object is written once, and is durable when its call returns. Nothing is ever renamed, locked or changed.

use crate::manifest::TicketId;
use sluice_mapreduce::{Failure, Result, disk};
use sluice_storage::side_by_side;
use sluice_storage::{Object, is_s3};
use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// Has the manifests.
pub const LOG: &str = "log";
/// Has the [receipts](crate::chain) of the latest manifests.
pub const CONFIRMED: &str = "confirmed";
/// Has all else.
pub const DATA: &str = "data";
/// A larger object goes to S3 in chunks of this size.
const CHUNK_BYTES: u64 = 8 << 20;
const CHUNKS_AT_ONCE: usize = 16;
/// A write that S3 refuses for another under way is tried so often. Each pause is so much longer than the last.
const MAX_REFUSALS: u32 = 50;
const REFUSAL_PAUSE: Duration = Duration::from_millis(50);
/// A question about all samples opens an object of every batch, which may be more than a process can have open.
const MAX_OPEN_FILES: usize = 256;

pub enum Place {
    Folder { root: PathBuf, open: Mutex<HashMap<String, Arc<File>>> },
    S3(Object),
}

/// An object that is being written. On S3 it lies in a temporary file until it is finished.
pub struct Draft {
    pub file: File,
    pub path: PathBuf,
    key: String,
}

impl Place {
    pub fn new(url: &Path) -> Result<Place> {
        sluice_storage::refuse_other_url(url)?;
        if is_s3(url) {
            return Object::parse(url.to_string_lossy().trim_end_matches('/')).map(Place::S3);
        }
        Ok(Place::Folder { root: url.into(), open: Mutex::default() })
    }

    /// Whether each request takes so long that it is worth making few, and many at once.
    pub fn is_remote(&self) -> bool {
        matches!(self, Place::S3(_))
    }

    /// What a message calls an object.
    pub fn show(&self, key: &str) -> String {
        match self {
            Place::Folder { root, .. } => root.join(key).display().to_string(),
            Place::S3(prefix) => format!("{}/{key}", prefix.url().trim_end_matches('/')),
        }
    }

    /// Makes the folders of a new cohort.
    pub fn prepare(&self) -> Result<()> {
        let Place::Folder { root, .. } = self else { return Ok(()) };
        for folder in [LOG, DATA].map(|folder| root.join(folder)) {
            fs::create_dir_all(&folder).map_err(disk(&folder))?;
        }
        let whole = root.canonicalize().map_err(disk(root))?;
        // The user may be unable to open those further up, which were there before.
        whole.ancestors().skip(1).for_each(|above| _ = sync_folder(above));
        sync_folder(root).map_err(disk(root))
    }

    /// Makes an object unless there is one of that name, and says whether this content is now there. If it is not, other
    /// content is, so this can never arrive. The object is never seen in part. In a folder it is first written under the name `draft`.
    pub fn create(&self, key: &str, draft: &str, content: &[u8]) -> Result<bool> {
        let created = match self {
            Place::S3(prefix) => write_unless_there(&prefix.join(key)?, content),
            Place::Folder { root, .. } => {
                let draft = root.join(draft);
                let linked = write_synced(&draft, content)
                    .and_then(|()| fs::hard_link(&draft, root.join(key)));
                _ = fs::remove_file(&draft);
                linked.map(|()| true).map_err(disk(&root.join(key)))
            }
        };
        // If an answer was lost and the request repeated, the object that was in its way is its own.
        let is_ours = match created {
            Ok(true) => true,
            failed => match (self.read(key)?, failed) {
                (Some(found), _) => found == content,
                (None, failed) => return failed.and(Err(self.damaged(key))),
            },
        };
        if is_ours {
            self.sync(key.split_once('/').map_or("", |(folder, _)| folder))?;
        }
        Ok(is_ours)
    }

    /// Fails if the storage lets an object be created again. The object must exist with this content, so the try harms
    /// nothing. No file system links over a file.
    pub fn check_refuses(&self, key: &str, content: &[u8]) -> Result<()> {
        match self {
            Place::S3(prefix) if prefix.join(key)?.write_if(None, content.into())? => {
                Err(Failure::Input(format!(
                    "{} cannot keep a cohort, since its S3 server must heed If-None-Match; a cohort there can only be read",
                    prefix.url()
                )))
            }
            _ => Ok(()),
        }
    }

    /// Makes an empty object in [`CONFIRMED`]. It needs no room on a full disk.
    pub fn mark(&self, key: &str) -> Result<()> {
        let root = match self {
            Place::S3(prefix) => return write_unless_there(&prefix.join(key)?, &[]).map(drop),
            Place::Folder { root, .. } => root,
        };
        let folder = root.join(CONFIRMED);
        create_folder_like(&folder, &root.join(LOG)).map_err(disk(&folder))?;
        let path = root.join(key);
        File::create(&path).and_then(|file| file.sync_all()).map_err(disk(&path))?;
        self.sync(CONFIRMED)
    }

    /// Has NFS forget which names a folder lacked, as it does whenever one is opened.
    pub fn refresh(&self, folder: &str) {
        if let Place::Folder { root, .. } = self {
            _ = File::open(root.join(folder));
        }
    }

    /// Makes the names in a folder outlast a loss of power.
    pub fn sync(&self, folder: &str) -> Result<()> {
        let Place::Folder { root, .. } = self else { return Ok(()) };
        sync_folder(&root.join(folder)).map_err(disk(&root.join(folder)))
    }

    /// Begins an object whose name no other writer has.
    pub fn begin(&self, key: String, scratch: &Path) -> Result<Draft> {
        let (file, path) = match self {
            Place::Folder { root, .. } => (File::create_new(root.join(&key)), root.join(&key)),
            Place::S3(_) => (tempfile::tempfile_in(scratch), scratch.into()),
        };
        Ok(Draft { file: file.map_err(disk(&path))?, path, key })
    }

    pub fn finish(&self, Draft { file, path, key }: Draft) -> Result<()> {
        let Place::S3(prefix) = self else {
            file.sync_all().map_err(disk(&path))?;
            return self.sync(DATA);
        };
        let object = prefix.join(&key)?;
        let bytes = file.metadata().map_err(disk(&path))?.len();
        let chunk = |number: u64| {
            let start = number * CHUNK_BYTES;
            read_range(&file, start..bytes.min(start + CHUNK_BYTES)).map_err(disk(&path))
        };
        if bytes <= CHUNK_BYTES {
            // Only an earlier try of this request can be in its way.
            return write_unless_there(&object, &chunk(0)?).map(drop);
        }
        let (upload, _) = object.begin_upload("cohort")?;
        let write = |number| object.write_chunk(&upload, number as u32, chunk(number)?);
        let etags = side_by_side(CHUNKS_AT_ONCE, 0..bytes.div_ceil(CHUNK_BYTES), write);
        match etags.and_then(|etags| object.complete_upload(&upload, etags, None)) {
            Ok(_) => Ok(()),
            Err(_) if object.find()?.is_some_and(|found| found.bytes == bytes) => Ok(()),
            Err(failure) => {
                _ = object.abort_upload(&upload);
                Err(failure)
            }
        }
    }

    /// All of an object, if it exists.
    pub fn read(&self, key: &str) -> Result<Option<Vec<u8>>> {
        match self {
            Place::S3(prefix) => Ok(prefix.join(key)?.read_if_there()?.map(|(_, content)| content)),
            Place::Folder { root, .. } => match fs::read(root.join(key)) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
                content => content.map(Some).map_err(disk(&root.join(key))),
            },
        }
    }

    pub fn read_range(&self, key: &str, range: Range<u64>) -> Result<Vec<u8>> {
        let (root, open) = match self {
            Place::S3(prefix) => return prefix.join(key)?.read(Some(range), None),
            Place::Folder { root, open } => (root, open),
        };
        let open = || open.lock().expect("no holder of this lock panics");
        let failed = |error: io::Error| match error.kind() {
            ErrorKind::UnexpectedEof => self.damaged(key),
            _ => disk(&root.join(key))(error),
        };
        let known = open().get(key).cloned();
        let file = match known {
            Some(file) => file,
            None => {
                let file = Arc::new(File::open(root.join(key)).map_err(failed)?);
                let mut open = open();
                if open.len() >= MAX_OPEN_FILES {
                    open.clear();
                }
                open.insert(key.into(), file.clone());
                file
            }
        };
        read_range(&file, range).map_err(failed)
    }

    pub fn damaged(&self, key: &str) -> Failure {
        Failure::Fatal(format!("{} is damaged; put it back from a copy", self.show(key)))
    }

    /// The names in a folder, in no order. On S3 it may stop after the `first` so many of them.
    pub fn list(&self, folder: &str, first: usize) -> Result<Vec<String>> {
        match self {
            Place::S3(prefix) => {
                let start = self.show(folder).trim_end_matches('/').len() + 1;
                let found = prefix.join(folder)?.list(first)?.into_iter();
                Ok(found.filter_map(|object| object.url.get(start..).map(String::from)).collect())
            }
            Place::Folder { root, .. } => {
                let path = root.join(folder);
                let name = |entry: fs::DirEntry| entry.file_name().to_string_lossy().into_owned();
                let entries = fs::read_dir(&path);
                match entries.and_then(|entries| entries.map(|entry| entry.map(name)).collect()) {
                    Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
                    names => names.map_err(disk(&path)),
                }
            }
        }
    }

    /// Deletes these objects in [`DATA`], which need not exist.
    pub fn delete(&self, keys: &[String]) -> Result<()> {
        if let Place::Folder { open, .. } = self {
            // NFS keeps a deleted file under another name while it is open.
            open.lock().expect("no holder of this lock panics").clear();
        }
        self.discard(keys)?;
        self.sync(DATA)
    }

    /// The same for any objects, but they may be back after a loss of power.
    pub fn discard(&self, keys: &[String]) -> Result<()> {
        let root = match self {
            Place::S3(prefix) => return prefix.delete(keys.iter().map(|key| self.show(key))),
            Place::Folder { root, .. } => root,
        };
        for path in keys.iter().map(|key| root.join(key)) {
            match fs::remove_file(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                removed => removed.map_err(disk(&path))?,
            }
        }
        Ok(())
    }

    /// Deletes some objects of one ticket, with what S3 would keep of them out of sight. A sweep may have ended before they
    /// arrived.
    pub fn erase(&self, ticket: TicketId, keys: &[String]) -> Result<()> {
        if keys.is_empty() {
            return Ok(());
        }
        self.delete(keys)?;
        let Place::S3(prefix) = self else { return Ok(()) };
        let urls = HashSet::<_>::from_iter(keys.iter().map(|key| self.show(key)));
        prefix.join(&format!("{DATA}/{ticket}-"))?.delete_hidden(&|url| urls.contains(url))
    }

    /// Deletes what S3 keeps out of sight of those objects in [`DATA`] whose names pass a test: their unfinished uploads,
    /// and their old versions.
    pub fn delete_hidden(&self, is_garbage: &dyn Fn(&str) -> bool) -> Result<()> {
        let Place::S3(prefix) = self else { return Ok(()) };
        let start = self.show(DATA) + "/";
        prefix.join(DATA)?.delete_hidden(&|url| url.strip_prefix(&start).is_some_and(is_garbage))
    }
}

/// Says whether this call has written the object. Otherwise it is there already.
///
/// A refusal does not show that. Amazon also refuses while another write is under way, which may yet succeed or fail, and
/// may be an earlier try of this one.
fn write_unless_there(object: &Object, content: &[u8]) -> Result<bool> {
    for tries in 0..MAX_REFUSALS {
        if object.write_if(None, content.into())? {
            return Ok(true);
        }
        if object.find()?.is_some() {
            return Ok(false);
        }
        std::thread::sleep(REFUSAL_PAUSE * tries);
    }
    Err(Failure::Retryable(format!("{} is not there, and yet cannot be created", object.url())))
}

fn read_range(file: &File, range: Range<u64>) -> io::Result<Vec<u8>> {
    let mut content = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut content, range.start)?;
    Ok(content)
}

fn write_synced(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = File::create_new(path)?;
    file.write_all(content)?;
    file.sync_all()
}

/// Makes a folder unless it exists. Whoever may write to its `sibling` may write to it, whatever this user's umask.
fn create_folder_like(folder: &Path, sibling: &Path) -> io::Result<()> {
    match fs::create_dir(folder) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => return Ok(()),
        created => created?,
    }
    let model = sibling.metadata()?;
    // Only root may give a folder away, and some file systems have no modes.
    _ = chown(folder, Some(model.uid()), Some(model.gid()))
        .or_else(|_| chown(folder, None, Some(model.gid())));
    _ = fs::set_permissions(folder, model.permissions());
    folder.parent().map_or(Ok(()), sync_folder)
}

fn sync_folder(folder: &Path) -> io::Result<()> {
    match File::open(folder)?.sync_all() {
        // Some shared file systems have no such call, since their servers commit each name at once.
        Err(error) if matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::Unsupported) => {
            Ok(())
        }
        synced => synced,
    }
}
