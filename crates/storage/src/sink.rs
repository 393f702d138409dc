//! Writes one range of a file that other workers are filling at the same time.
//!
//! On S3 the file is a multipart upload, cut into chunks of one length. A chunk that lies wholly
//! within the range is uploaded at once. The range's ragged ends become small objects, called
//! fragments, which [`gather`] later joins into the chunks that are left.
//!
//! A worker has more rights than the user for whom it writes. So it writes only where she has shown
//! that she could write herself, and only for whoever knows her secret: to a file that she has made
//! under a secret name, or to an upload for which she has put a *ticket* into the bucket.

use crate::{Object, Writer};
use sluice_mapreduce::{Failure, Host, Result};
use sluice_protocol::{
    ContentHash, Fragment, MultipartUpload, StorageAccess, Target, Written, staged_in,
};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

/// Every write to a file waits until it is durable, so the writes are large.
const FILE_CHUNK_BYTES: u64 = 4 << 20;

pub struct Sink<'a> {
    writer: Writer<'a>,
    place: Place<'a>,
    chunk_bytes: u64,
    /// What is yet to be written, and where it begins in the file.
    buffer: Vec<u8>,
    offset: u64,
    written: Written,
}

enum Place<'a> {
    File(File),
    Upload(Object, &'a MultipartUpload),
}

impl<'a> Sink<'a> {
    pub fn open(writer: Writer<'a>, target: &'a Target, offset: u64) -> Result<Sink<'a>> {
        let (place, chunk_bytes) = match target {
            Target::File(path) => {
                (Place::File(open_staged(Path::new(&path.0), writer.host)?), FILE_CHUNK_BYTES)
            }
            Target::Upload(upload) => {
                (Place::Upload(admit(writer, upload)?, upload), upload.chunk_bytes)
            }
        };
        if offset > i64::MAX as u64 {
            return Err(Failure::Fatal(format!("no file has an offset of {offset}")));
        }
        let (buffer, written) = Default::default();
        Ok(Sink { writer, place, chunk_bytes, buffer, offset, written })
    }

    /// Writes what is left. The last chunk of a file may be short, or even empty if the file is.
    pub fn finish(mut self, ends_file: bool) -> Result<Written> {
        if !self.buffer.is_empty() || (ends_file && self.offset == 0) {
            self.write_buffer(ends_file)?;
        }
        Ok(self.written)
    }

    fn write_buffer(&mut self, ends_chunk: bool) -> Result<()> {
        let Sink { writer, place, chunk_bytes, buffer, offset, written } = self;
        let bytes = buffer.len() as u64;
        writer.gate.pass(StorageAccess::Write, bytes, &mut || {
            match place {
                Place::File(file) => file.write_all_at(buffer, *offset).map_err(unwritable)?,
                Place::Upload(object, upload) if ends_chunk && *offset % *chunk_bytes == 0 => {
                    let number = chunk_at(upload, *offset)?;
                    let etag = object.write_chunk(&upload.id, number, std::mem::take(buffer))?;
                    written.chunks.push((number, etag));
                }
                Place::Upload(_, upload) => {
                    let fragment =
                        Fragment { offset: *offset, bytes, hash: ContentHash::of(buffer) };
                    object_of(upload, &fragment)?.write(std::mem::take(buffer))?;
                    written.fragments.push(fragment);
                }
            }
            Ok(())
        })?;
        buffer.clear();
        *offset += bytes;
        written.bytes += bytes;
        Ok(())
    }
}

impl Write for Sink<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let room = self.chunk_bytes - (self.offset + self.buffer.len() as u64) % self.chunk_bytes;
        let taken = bytes.len().min(room as usize);
        self.buffer.extend_from_slice(&bytes[..taken]);
        if taken as u64 == room {
            self.write_buffer(true).map_err(io::Error::other)?;
        }
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Writes all of `content` as the whole of a target.
pub fn upload(mut content: impl Read, target: &Target) -> Result<Written> {
    let mut sink = Sink::open(Writer::CLIENT, target, 0)?;
    io::copy(&mut content, &mut sink).map_err(crate::failure_of)?;
    sink.finish(true)
}

/// Joins fragments that follow each other into one chunk, and checks each against its hash.
pub fn gather(
    writer: Writer<'_>,
    upload: &MultipartUpload,
    fragments: &[Fragment],
) -> Result<Written> {
    let (object, chunk_bytes) = (admit(writer, upload)?, upload.chunk_bytes);
    let refuse = |why| Err(Failure::Fatal(format!("the fragments of {} {why}", upload.url)));
    let number = chunk_at(upload, fragments.first().map_or(0, |first| first.offset))?;
    let mut chunk = Vec::new();
    for fragment in fragments {
        let start = chunk.len();
        if fragment.offset != u64::from(number) * chunk_bytes + start as u64
            || !(1..=chunk_bytes - start as u64).contains(&fragment.bytes)
        {
            return refuse("do not join up");
        }
        let source = object_of(upload, fragment)?;
        writer.gate.pass(StorageAccess::Read, fragment.bytes, &mut || {
            source.read(Some(0..fragment.bytes), None).map(|bytes| chunk.extend(bytes))
        })?;
        if ContentHash::of(&chunk[start..]) != fragment.hash {
            return refuse("were changed after they were written; deliver the output again");
        }
    }
    let mut chunks = Vec::new();
    writer.gate.pass(StorageAccess::Write, chunk.len() as u64, &mut || {
        let etag = object.write_chunk(&upload.id, number, std::mem::take(&mut chunk));
        etag.map(|etag| chunks.push((number, etag)))
    })?;
    Ok(Written { chunks, ..Written::default() })
}

/// Lets workers write to an upload, for whoever knows its key. A client calls this with its user's
/// own credentials.
pub fn open_to_workers(upload: &MultipartUpload) -> Result<()> {
    ticket(upload)?.write(Vec::new())
}

fn admit(writer: Writer<'_>, upload: &MultipartUpload) -> Result<Object> {
    let refuse = |why| Err(Failure::Fatal(format!("{}: this upload {why}", upload.url)));
    let lengths = MultipartUpload::MIN_CHUNK_BYTES..=MultipartUpload::MAX_CHUNK_BYTES;
    if upload.prefix().is_none() || !lengths.contains(&upload.chunk_bytes) {
        return refuse("is not Sluice's");
    }
    let object = Object::admit(&upload.url, writer.host, StorageAccess::Write)?;
    Object::admit(&upload.scratch, writer.host, StorageAccess::Write)?;
    if writer.host.is_some() && ticket(upload)?.find()?.is_none() {
        return refuse("was not opened to the workers");
    }
    Ok(object)
}

/// The number of the chunk that holds this byte.
fn chunk_at(upload: &MultipartUpload, offset: u64) -> Result<u32> {
    match offset / upload.chunk_bytes {
        number @ ..MultipartUpload::MAX_CHUNKS => Ok(number as u32),
        _ => Err(Failure::Fatal(format!("{} would have too many chunks for S3", upload.url))),
    }
}

fn ticket(upload: &MultipartUpload) -> Result<Object> {
    scratch_object(upload, "ticket")
}

fn object_of(upload: &MultipartUpload, fragment: &Fragment) -> Result<Object> {
    scratch_object(upload, &fragment.offset.to_string())
}

/// Only whoever has the upload's key can name these objects, and so have a worker use them.
fn scratch_object(upload: &MultipartUpload, purpose: &str) -> Result<Object> {
    let MultipartUpload { url, id, scratch, key, .. } = upload;
    let fields = [&key.0, url, &id.0, purpose].map(|field| ContentHash::of(field.as_bytes()).0);
    Object::parse(&format!("{scratch}/{}", ContentHash::of(fields.as_flattened())))
}

/// Opens a file that a client has made for us.
///
/// A worker never creates a file, and it writes only to one that lies in a staging folder and that
/// anyone who knew its path could write to. The path is a secret, and stays out of the errors.
fn open_staged(path: &Path, host: Option<&Host>) -> Result<File> {
    let admit = |path: &Path| {
        let Some(host) = host else { return Ok(path.to_owned()) };
        let why = "the folder is not mounted on this worker, not open to it, or not under a --root";
        host.admit(path)
            .ok()
            .filter(|real| staged_in(real).is_some())
            .ok_or(Failure::Fatal(why.into()))
    };
    // Without O_DSYNC, an NFS client may widen a write to whole pages, over its neighbour's bytes.
    let flags = libc::O_DSYNC | libc::O_NONBLOCK;
    let file = File::options().write(true).custom_flags(flags).open(admit(path)?);
    let file = file.map_err(unwritable)?;
    if host.is_some() {
        // A link may have been swapped in since. The kernel knows what was really opened.
        admit(&fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).map_err(unwritable)?)?;
        let found = file.metadata().map_err(unwritable)?;
        if !found.is_file() || found.nlink() != 1 || found.mode() & 0o002 == 0 {
            return Err(Failure::Fatal("the file was not made for the workers to write".into()));
        }
    }
    Ok(file)
}

fn unwritable(error: io::Error) -> Failure {
    Failure::Fatal(format!("cannot write to the storage: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use sluice_protocol::Secret;
    use std::os::unix::fs::{PermissionsExt, symlink};

    /// An upload that Ada has begun in a new bucket, and a worker that may write anywhere there.
    fn begun(bucket: &str) -> (MultipartUpload, Host) {
        crate::s3::bucket_in_memory(bucket);
        let url = format!("s3://{bucket}/out/file");
        let upload = MultipartUpload {
            id: Object::parse(&url).unwrap().begin_upload().unwrap(),
            url,
            chunk_bytes: MultipartUpload::MIN_CHUNK_BYTES,
            scratch: format!("s3://{bucket}/out/.sluice-x"),
            key: Secret("Ada's".into()),
        };
        open_to_workers(&upload).unwrap();
        (upload, Host { roots: vec![format!("s3://{bucket}").into()], ..Host::default() })
    }

    fn on(host: &Host) -> Writer<'_> {
        Writer { host: Some(host), ..Writer::CLIENT }
    }

    fn write(host: &Host, upload: &MultipartUpload, offset: u64, text: &str) -> Result<Written> {
        let target = Target::Upload(upload.clone());
        let mut sink = Sink::open(on(host), &target, offset)?;
        sink.write_all(text.as_bytes()).unwrap();
        sink.finish(false)
    }

    #[test]
    fn what_a_listing_shows_of_an_upload_lets_nobody_write_to_it() {
        let (of_ada, host) = begun("listed");
        let fragments = write(&host, &of_ada, 0, "hers").unwrap().fragments;
        let of_bob = MultipartUpload { key: Secret("a guess".into()), ..of_ada.clone() };
        assert!(write(&host, &of_bob, 0, "mine").is_err());
        assert!(gather(on(&host), &of_bob, &fragments).is_err());
        // Bob can put a ticket under a prefix of his own.
        let of_bob = MultipartUpload { scratch: "s3://listed/bob/.sluice-y".into(), ..of_bob };
        open_to_workers(&of_bob).unwrap();
        assert!(write(&host, &of_bob, 0, "mine").is_err());

        let (_, etag) = gather(on(&host), &of_ada, &fragments).unwrap().chunks.remove(0);
        let file = Object::parse(&of_ada.url).unwrap();
        file.complete_upload(&of_ada.id, vec![etag]).unwrap();
        assert_eq!(file.read(None, None).unwrap(), b"hers");
    }

    #[test]
    fn a_fragment_that_has_changed_is_not_gathered() {
        let (upload, host) = begun("changed");
        let fragments = write(&host, &upload, 0, "hers").unwrap().fragments;
        for forged in ["mine", "her"] {
            object_of(&upload, &fragments[0]).unwrap().write(forged.into()).unwrap();
            let failure = gather(on(&host), &upload, &fragments).unwrap_err();
            assert!(failure.to_string().contains("were changed"), "{failure}");
        }
    }

    #[test]
    fn chunks_are_neither_tiny_nor_huge_nor_too_many() {
        let (upload, host) = begun("bounded");
        for chunk_bytes in [1, 1 << 29] {
            assert!(
                write(&host, &MultipartUpload { chunk_bytes, ..upload.clone() }, 0, "").is_err()
            );
        }
        // This chunk's number would wrap around to 0.
        let far = write(&host, &upload, upload.chunk_bytes << 32, "far").unwrap().fragments;
        assert!(gather(on(&host), &upload, &far).is_err());
    }

    #[test]
    fn a_worker_writes_only_to_files_that_were_staged_for_it() {
        let root = tempfile::tempdir().unwrap();
        let path = |name: &str| root.path().join(name);
        fs::create_dir(path(".sluice-x")).unwrap();
        let modes = [("victim", 0o666), ("shut", 0o644), (".sluice-x/shut", 0o644)];
        for (name, mode) in modes.into_iter().chain([(".sluice-x/staged", 0o666)]) {
            fs::write(path(name), "").unwrap();
            fs::set_permissions(path(name), fs::Permissions::from_mode(mode)).unwrap();
        }
        symlink(path("victim"), path(".sluice-x/soft")).unwrap();
        fs::hard_link(path("victim"), path(".sluice-x/hard")).unwrap();

        let host = Host { roots: vec![path("")], ..Host::default() };
        for name in ["../victim", "../shut", "shut", "soft", "hard", "new"] {
            let opened = open_staged(&path(".sluice-x").join(name), Some(&host));
            assert!(!opened.unwrap_err().to_string().contains(".sluice-x"), "{name}");
        }
        assert!(open_staged(&path(".sluice-x/staged"), Some(&host)).is_ok());
        assert!(open_staged(&path(".sluice-x/staged"), Some(&Host::default())).is_err());
    }
}
