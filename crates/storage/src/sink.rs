//! Writes one range of a file that other workers are filling at the same time.
//!
//! On S3 the file is a multipart upload, whose chunks must not be short. A part that is too short
//! becomes an object of its own, called a fragment. The next part that is long enough reads the
//! fragments before it, and uploads them with its own bytes. Fragments are encrypted with the
//! upload's key, so nothing of the file can be read before the upload is completed.
//!
//! A worker has more rights than the user for whom it writes. So it writes only where she has shown
//! that she could write herself, and only for whoever knows her secret: to a file that she has made
//! under a secret name, or to an upload for which she has put a *ticket* into the bucket.

use crate::{Object, Writer};
use sluice_mapreduce::{Failure, Host, Result};
use sluice_protocol::{
    ContentHash, Fragment, MultipartUpload, StorageAccess, Target, UploadAs, Written, staged_in,
};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::sync::{Mutex, PoisonError};

/// Every write to a file waits until it is durable, so the writes are large.
const FILE_CHUNK_BYTES: u64 = 4 << 20;
/// So many fragments are read side by side, since each read waits for a round trip.
const FRAGMENTS_AT_ONCE: usize = 16;
const MAX_REMEMBERED_TICKETS: usize = 1024;

/// The tickets that have been seen, so that a delivery's later parts save a round trip.
static TICKETS: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

pub struct Sink<'a> {
    writer: Writer<'a>,
    place: Place<'a>,
    /// What is yet to be written.
    buffer: Vec<u8>,
    /// Where the part begins in the file.
    offset: u64,
    written: Written,
}

enum Place<'a> {
    /// With the offset of the buffer.
    File(File, u64),
    Fragment(&'a MultipartUpload),
    /// With the number of the buffer's chunk, and the lengths from that one on.
    Chunks(Object, &'a MultipartUpload, u32, &'a [u64]),
}

impl<'a> Sink<'a> {
    pub fn open(writer: Writer<'a>, target: &'a Target, offset: u64) -> Result<Sink<'a>> {
        if offset > i64::MAX as u64 {
            return Err(Failure::Fatal(format!("no file has an offset of {offset}")));
        }
        let (place, buffer) = match target {
            Target::File(path) => {
                (Place::File(open_staged(Path::new(&path.0), writer.host)?, offset), Vec::new())
            }
            Target::Upload(upload, UploadAs::Fragment) => {
                admit(writer, upload)?;
                (Place::Fragment(upload), Vec::new())
            }
            Target::Upload(upload, UploadAs::Chunks { fragments, first, lengths }) => {
                check_chunks(upload, fragments, *first, lengths)?;
                let place = Place::Chunks(admit(writer, upload)?, upload, *first, lengths);
                (place, gather(writer, upload, fragments)?)
            }
        };
        Ok(Sink { writer, place, buffer, offset, written: Written::default() })
    }

    /// Writes what is left.
    pub fn finish(mut self) -> Result<Written> {
        match self.place {
            // A part may add nothing to the fragments before it, and a file may be empty.
            Place::Chunks(.., &[last]) if last == self.buffer.len() as u64 => {
                self.write_buffer()?
            }
            Place::Chunks(.., [_, ..]) => return Err(misfit()),
            _ if self.buffer.is_empty() => {}
            _ => self.write_buffer()?,
        }
        Ok(self.written)
    }

    /// How much the buffer holds when it is full.
    fn capacity(&self) -> u64 {
        match self.place {
            Place::File(_, offset) => FILE_CHUNK_BYTES - offset % FILE_CHUNK_BYTES,
            Place::Fragment(_) => MultipartUpload::MAX_CHUNK_BYTES,
            Place::Chunks(.., lengths) => lengths.first().copied().unwrap_or(0),
        }
    }

    fn write_buffer(&mut self) -> Result<()> {
        let Sink { writer, place, buffer, offset, written } = self;
        let bytes = buffer.len() as u64;
        writer.gate.pass(StorageAccess::Write, bytes, &mut || {
            match place {
                Place::File(file, offset) => {
                    file.write_all_at(buffer, *offset).map_err(unwritable)?;
                    *offset += bytes;
                }
                Place::Fragment(_) if written.fragment.is_some() => return Err(misfit()),
                Place::Fragment(upload) => {
                    let fragment =
                        Fragment { offset: *offset, bytes, hash: ContentHash::of(buffer) };
                    key_of(upload, &fragment).mask(buffer);
                    object_of(upload, &fragment)?.write(std::mem::take(buffer))?;
                    written.fragment = Some(fragment);
                }
                Place::Chunks(object, upload, number, lengths) => {
                    let etag = object.write_chunk(&upload.id, *number, std::mem::take(buffer))?;
                    written.chunks.push((*number, etag));
                    (*number, *lengths) = (*number + 1, &lengths[1..]);
                }
            }
            Ok(())
        })?;
        buffer.clear();
        Ok(())
    }
}

impl Write for Sink<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let room = (self.capacity() - self.buffer.len() as u64) as usize;
        if room == 0 {
            return if bytes.is_empty() { Ok(0) } else { Err(io::Error::other(misfit())) };
        }
        let taken = bytes.len().min(room);
        self.buffer.extend_from_slice(&bytes[..taken]);
        self.written.bytes += taken as u64;
        if taken == room {
            self.write_buffer().map_err(io::Error::other)?;
        }
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn misfit() -> Failure {
    Failure::Fatal("a part does not fit the chunks that were planned for it".into())
}

/// Says what each part of a file becomes, given their lengths. The fragments are left for the
/// caller to fill in, once they have been written.
#[derive(Default)]
pub struct UploadPlan {
    /// The length from which parts make a chunk. It never falls, so that the fragments which wait
    /// always fit into one.
    shortest: u64,
    waiting_bytes: u64,
    next_chunk: u32,
}

impl UploadPlan {
    /// So many chunks may be used before the file's length is known.
    const EARLY_CHUNKS: u64 = MultipartUpload::MAX_CHUNKS * 4 / 5;

    /// Plans the next parts. They end the file, unless `more_bytes` estimates what will follow.
    pub fn extend(&mut self, parts: &[u64], more_bytes: Option<u64>) -> Vec<UploadAs> {
        let left_bytes = parts.iter().chain(&more_bytes);
        let left_bytes = left_bytes.fold(self.waiting_bytes, |sum, it| sum.saturating_add(*it));
        let chunks = more_bytes.map_or(MultipartUpload::MAX_CHUNKS - 1, |_| Self::EARLY_CHUNKS);
        let left_chunks = chunks.saturating_sub(self.next_chunk.into());
        let needed = left_bytes.div_ceil(left_chunks.max(1));
        self.shortest = self.shortest.max(MultipartUpload::MIN_CHUNK_BYTES).max(needed);
        let UploadPlan { shortest, waiting_bytes, next_chunk } = self;
        let plan = |(index, bytes): (usize, &u64)| {
            *waiting_bytes = waiting_bytes.saturating_add(*bytes);
            let is_last = index + 1 == parts.len() && more_bytes.is_none();
            if *waiting_bytes < *shortest && !is_last {
                return UploadAs::Fragment;
            }
            let bytes = std::mem::take(waiting_bytes);
            // The last chunk of a file may be short, but none may be empty unless the file is.
            let count = (bytes / *shortest).max((bytes > 0 || *next_chunk == 0).into());
            let length =
                |chunk| if chunk + 1 < count { *shortest } else { bytes - chunk * *shortest };
            let (first, lengths) = (*next_chunk, (0..count).map(length).collect());
            *next_chunk += count as u32;
            UploadAs::Chunks { fragments: Vec::new(), first, lengths }
        };
        parts.iter().enumerate().map(plan).collect()
    }
}

/// What a part becomes that is a whole file.
fn alone(bytes: u64) -> UploadAs {
    UploadPlan::default().extend(&[bytes], None).remove(0)
}

/// Writes `content`, which has so many `bytes`, as the whole of an upload.
pub fn upload(mut content: impl Read, bytes: u64, upload: MultipartUpload) -> Result<Written> {
    let target = Target::Upload(upload, alone(bytes));
    let mut sink = Sink::open(Writer::CLIENT, &target, 0)?;
    io::copy(&mut content, &mut sink).map_err(crate::failure_of)?;
    sink.finish()
}

/// The client chooses the chunks, and each costs a request and its length in memory.
fn check_chunks(
    upload: &MultipartUpload,
    fragments: &[Fragment],
    first: u32,
    lengths: &[u64],
) -> Result<()> {
    let gathered = fragments.iter().fold(0, |sum: u64, it| sum.saturating_add(it.bytes));
    let is_sound = u64::from(first) + lengths.len() as u64 <= MultipartUpload::MAX_CHUNKS
        && lengths.iter().all(|bytes| *bytes <= MultipartUpload::MAX_CHUNK_BYTES)
        && lengths.iter().rev().skip(1).all(|bytes| *bytes >= MultipartUpload::MIN_CHUNK_BYTES)
        && fragments.iter().all(|fragment| fragment.bytes > 0)
        && gathered <= lengths.first().copied().unwrap_or(0);
    let why = || Failure::Fatal(format!("{}: S3 or a worker cannot take such chunks", upload.url));
    is_sound.then_some(()).ok_or_else(why)
}

/// Reads fragments, checks each against its hash, and joins them.
fn gather(writer: Writer<'_>, upload: &MultipartUpload, fragments: &[Fragment]) -> Result<Vec<u8>> {
    let read = |fragment: &Fragment| {
        let (source, mut content) = (object_of(upload, fragment)?, Vec::new());
        writer.gate.pass(StorageAccess::Read, fragment.bytes, &mut || {
            source.read(Some(0..fragment.bytes), None).map(|bytes| content = bytes)
        })?;
        key_of(upload, fragment).mask(&mut content);
        if ContentHash::of(&content) != fragment.hash {
            let why = "were changed after they were written; deliver the output again";
            return Err(Failure::Fatal(format!("the fragments of {} {why}", upload.url)));
        }
        Ok(content)
    };
    let mut joined = Vec::new();
    for fragments in fragments.chunks(FRAGMENTS_AT_ONCE) {
        std::thread::scope(|scope| {
            let reads = Vec::from_iter(fragments.iter().map(|it| scope.spawn(|| read(it))));
            let mut contents =
                reads.into_iter().map(|it| it.join().expect("reading does not panic"));
            contents.try_for_each(|content| content.map(|it| joined.extend(it)))
        })?;
    }
    Ok(joined)
}

/// Lets workers write to an upload, for whoever knows its key. A client calls this with its user's
/// own credentials.
pub fn open_to_workers(upload: &MultipartUpload) -> Result<()> {
    ticket(upload)?.write(Vec::new())
}

fn admit(writer: Writer<'_>, upload: &MultipartUpload) -> Result<Object> {
    let refuse = |why| Err(Failure::Fatal(format!("{}: this upload {why}", upload.url)));
    if upload.prefix().is_none() {
        return refuse("is not Sluice's");
    }
    let object = Object::admit(&upload.url, writer.host, StorageAccess::Write)?;
    Object::admit(&upload.scratch, writer.host, StorageAccess::Write)?;
    if writer.host.is_some() && !has_ticket(upload)? {
        return refuse("was not opened to the workers");
    }
    Ok(object)
}

fn has_ticket(upload: &MultipartUpload) -> Result<bool> {
    let (ticket, seen) =
        (ticket(upload)?, || TICKETS.lock().unwrap_or_else(PoisonError::into_inner));
    if seen().contains(&ticket.url()) {
        return Ok(true);
    }
    let is_there = ticket.find()?.is_some();
    let mut seen = seen();
    if seen.len() >= MAX_REMEMBERED_TICKETS {
        seen.clear();
    }
    seen.extend(is_there.then(|| ticket.url()));
    Ok(is_there)
}

fn ticket(upload: &MultipartUpload) -> Result<Object> {
    scratch_object(upload, "ticket")
}

fn object_of(upload: &MultipartUpload, fragment: &Fragment) -> Result<Object> {
    scratch_object(upload, &fragment.offset.to_string())
}

/// Only whoever has the upload's key can name these objects, and so have a worker use them.
fn scratch_object(upload: &MultipartUpload, purpose: &str) -> Result<Object> {
    Object::parse(&format!("{}/{}", upload.scratch, derived_secret(upload, purpose)))
}

fn key_of(upload: &MultipartUpload, Fragment { offset, hash, .. }: &Fragment) -> ContentHash {
    derived_secret(upload, &format!("key of {offset} {hash}"))
}

fn derived_secret(
    MultipartUpload { url, id, key, .. }: &MultipartUpload,
    purpose: &str,
) -> ContentHash {
    let fields = [&key.0, url, &id.0, purpose].map(|field| ContentHash::of(field.as_bytes()).0);
    ContentHash::of(fields.as_flattened())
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
            id: Object::parse(&url).unwrap().begin_upload("").unwrap(),
            url,
            scratch: format!("s3://{bucket}/out/.sluice-x"),
            key: Secret("Ada's".into()),
        };
        open_to_workers(&upload).unwrap();
        (upload, Host { roots: vec![format!("s3://{bucket}").into()], ..Host::default() })
    }

    fn on(host: &Host) -> Writer<'_> {
        Writer { host: Some(host), ..Writer::CLIENT }
    }

    fn write(host: &Host, upload: &MultipartUpload, role: UploadAs, text: &str) -> Result<Written> {
        let target = Target::Upload(upload.clone(), role);
        let mut sink = Sink::open(on(host), &target, 0)?;
        sink.write_all(text.as_bytes()).map_err(crate::failure_of)?;
        sink.finish()
    }

    /// The first chunk, which has this fragment and then one more byte.
    fn chunk_after(fragment: Fragment) -> UploadAs {
        UploadAs::Chunks { fragments: vec![fragment], first: 0, lengths: vec![fragment.bytes + 1] }
    }

    #[test]
    fn what_a_listing_shows_of_an_upload_lets_nobody_write_to_it() {
        let (of_ada, host) = begun("listed");
        let fragment = write(&host, &of_ada, UploadAs::Fragment, "hers").unwrap().fragment.unwrap();
        let of_bob = MultipartUpload { key: Secret("a guess".into()), ..of_ada.clone() };
        assert!(write(&host, &of_bob, UploadAs::Fragment, "mine").is_err());
        assert!(write(&host, &of_bob, alone(4), "mine").is_err());
        // Bob can put a ticket under a prefix of his own.
        let of_bob = MultipartUpload { scratch: "s3://listed/bob/.sluice-y".into(), ..of_bob };
        open_to_workers(&of_bob).unwrap();
        assert!(write(&host, &of_bob, alone(4), "mine").is_err());

        let (_, etag) = write(&host, &of_ada, chunk_after(fragment), "!").unwrap().chunks.remove(0);
        let file = Object::parse(&of_ada.url).unwrap();
        file.complete_upload(&of_ada.id, vec![etag]).unwrap();
        assert_eq!(file.read(None, None).unwrap(), b"hers!");
    }

    #[test]
    fn a_fragment_that_has_changed_is_not_gathered() {
        let (upload, host) = begun("changed");
        let fragment = write(&host, &upload, UploadAs::Fragment, "hers").unwrap().fragment.unwrap();
        assert_ne!(object_of(&upload, &fragment).unwrap().read(None, None).unwrap(), b"hers");
        for forged in ["mine", "her"] {
            object_of(&upload, &fragment).unwrap().write(forged.into()).unwrap();
            let failure = write(&host, &upload, chunk_after(fragment), "!").unwrap_err();
            assert!(failure.to_string().contains("were changed"), "{failure}");
        }
    }

    #[test]
    fn chunks_are_neither_tiny_nor_huge_nor_too_many_and_must_be_filled() {
        let (upload, host) = begun("bounded");
        let refusal = |first, lengths| {
            let role = UploadAs::Chunks { fragments: Vec::new(), first, lengths };
            write(&host, &upload, role, "ab").unwrap_err()
        };
        for (first, lengths) in [(0, vec![1, 1]), (0, vec![1 << 30]), (10_000, vec![2])] {
            assert!(refusal(first, lengths).to_string().contains("such chunks"));
        }
        for lengths in [vec![], vec![1], vec![3]] {
            assert_eq!(refusal(0, lengths), misfit());
        }
    }

    proptest::proptest! {
        #[test]
        fn planned_chunks_tile_any_file_as_s3_wants(
            parts in proptest::collection::vec((0..4u64, 0..34u32), 1..40),
            rounds in proptest::collection::vec((0..9usize, 0..1u64 << 38), 0..6),
        ) {
            let parts = Vec::from_iter(parts.into_iter().map(|(number, shift)| number << shift));
            let (mut all, mut waiting) = (Vec::new(), 0);
            // The estimates of what will follow may be as wrong as they like.
            let (mut plan, mut roles) = (UploadPlan::default(), Vec::new());
            for (count, more_bytes) in rounds {
                let next = roles.len()..(roles.len() + count).min(parts.len() - 1);
                roles.extend(plan.extend(&parts[next], Some(more_bytes)));
            }
            roles.extend(plan.extend(&parts[roles.len()..], None));
            for (role, bytes) in roles.into_iter().zip(&parts) {
                let UploadAs::Chunks { first, lengths, .. } = role else {
                    waiting += bytes;
                    continue;
                };
                assert_eq!((first as usize, lengths.iter().sum()), (all.len(), waiting + bytes));
                assert!(std::mem::take(&mut waiting) <= lengths.first().copied().unwrap_or(0));
                all.extend(lengths);
            }
            assert!(waiting == 0 && (all == [0] || all.last() > Some(&0)));
            check_chunks(&begun("tiled").0, &[], 0, &all).unwrap();
        }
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
