//! Writes one range of a file that other workers are filling at the same time.
//!
//! On S3 the file is a multipart upload, whose chunks all have one length, but for the last. A part
//! uploads the chunks that lie wholly within it. Its ends become objects of their own, called
//! fragments, which a later step gathers into the chunks between. Fragments are encrypted with the
//! upload's key, so nothing of the file can be read before the upload is completed.
//!
//! A worker has more rights than the user for whom it writes. So it writes only where she has shown
//! that she could write herself, and only for whoever knows her secret: to a file that she has made
//! under a secret name, or to an upload for which she has put a *ticket* into the bucket.

use crate::{Object, Writer};
use sluice_mapreduce::{Failure, Host, Result};
use sluice_protocol::{
    ContentHash, Cut, Fragment, MultipartUpload, StorageAccess, Target, UploadAs, Written,
    staged_in,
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
/// One step makes so many requests to S3 side by side. Each waits for a round trip, and one connection
/// carries far less than a port.
const REQUESTS_AT_ONCE: usize = 16;
const MAX_REMEMBERED_TICKETS: usize = 1024;

/// The tickets that have been seen, so that a delivery's later parts save a round trip.
static TICKETS: Mutex<BTreeSet<String>> = Mutex::new(BTreeSet::new());

pub struct Sink<'a> {
    writer: Writer<'a>,
    place: Place<'a>,
    /// The places that follow when that is full, the last first.
    later: Vec<Place<'a>>,
    /// What is yet to be written.
    buffer: Vec<u8>,
    /// Where the part begins in the file.
    offset: u64,
    written: Written,
    /// The earlier buffers of an upload, which are sent together.
    unsent: Vec<Unsent<'a>>,
}

enum Place<'a> {
    /// With the offset of the buffer.
    File(File, u64),
    /// With its greatest length.
    Fragment(&'a MultipartUpload, u64),
    /// The buffer is this one chunk.
    Gathered(&'a MultipartUpload, u32),
    /// With the number of the buffer's chunk, and the lengths from that one on.
    Chunks(&'a MultipartUpload, u32, &'a [u64]),
}

impl<'a> Sink<'a> {
    pub fn open(writer: Writer<'a>, target: &'a Target, offset: u64) -> Result<Sink<'a>> {
        if offset > i64::MAX as u64 {
            return Err(Failure::Fatal(format!("no file has an offset of {offset}")));
        }
        let mut later = Vec::new();
        let (place, buffer) = match target {
            Target::File(path) => {
                let file = open_staged(Path::new(&path.0), writer.host, StorageAccess::Write)?;
                (Place::File(file, offset), Vec::new())
            }
            Target::Upload(
                upload,
                UploadAs::Cut(Cut { head_bytes, first, lengths, tail_bytes }),
            ) => {
                check_chunks(upload, &[], *first, lengths)?;
                check_chunks(upload, &[], 0, &[*head_bytes.max(tail_bytes)])?;
                let end = |bytes| (bytes > 0).then_some(Place::Fragment(upload, bytes));
                admit(writer, upload)?;
                let chunks = Place::Chunks(upload, *first, lengths);
                let chunks = (!lengths.is_empty()).then_some(chunks);
                later.extend([end(*tail_bytes), chunks, end(*head_bytes)].into_iter().flatten());
                (later.pop().unwrap_or(Place::Fragment(upload, 0)), Vec::new())
            }
            Target::Upload(upload, UploadAs::Gathered((number, fragments))) => {
                let bytes = fragments.iter().fold(0, |sum: u64, it| sum.saturating_add(it.bytes));
                check_chunks(upload, fragments, *number, &[bytes])?;
                admit(writer, upload)?;
                let place = Place::Gathered(upload, *number);
                (place, gather(writer, upload, fragments)?)
            }
        };
        Ok(Sink {
            writer,
            place,
            later,
            buffer,
            offset,
            written: Written::default(),
            unsent: Vec::new(),
        })
    }

    /// Writes what is left.
    pub fn finish(mut self) -> Result<Written> {
        match self.place {
            _ if !self.later.is_empty() => return Err(misfit()),
            // A part may add nothing to the fragments before it, and a file may be empty.
            Place::Chunks(.., &[last]) if last == self.buffer.len() as u64 => {
                self.write_buffer()?
            }
            Place::Chunks(.., [_, ..]) => return Err(misfit()),
            _ if self.buffer.is_empty() => {}
            _ => self.write_buffer()?,
        }
        self.send().map(|()| self.written)
    }

    /// How much the buffer holds when it is full.
    fn capacity(&self) -> u64 {
        match self.place {
            Place::File(_, offset) => FILE_CHUNK_BYTES - offset % FILE_CHUNK_BYTES,
            Place::Fragment(_, bytes) => bytes,
            Place::Gathered(..) => self.buffer.len() as u64,
            Place::Chunks(.., lengths) => lengths.first().copied().unwrap_or(0),
        }
    }

    fn write_buffer(&mut self) -> Result<()> {
        let Sink { writer, place, later, buffer, offset, written, unsent } = self;
        let bytes = buffer.len() as u64;
        let (upload, role) = match place {
            Place::File(file, offset) => {
                write_to_file(*writer, file, *offset, buffer)?;
                *offset += bytes;
                buffer.clear();
                return Ok(());
            }
            Place::Fragment(upload, room) => {
                let (offset, hash) = (*offset + written.bytes - bytes, ContentHash::of(buffer));
                let fragment = Fragment { offset, bytes, hash };
                key_of(upload, &fragment).mask(buffer);
                match written.fragment {
                    None => written.fragment = Some(fragment),
                    Some(_) => written.second_fragment = Some(fragment),
                }
                *room = 0;
                (*upload, Role::Fragment(fragment))
            }
            Place::Gathered(upload, number) => (*upload, Role::Chunk(*number)),
            Place::Chunks(upload, number, lengths) => {
                (*number, *lengths) = (*number + 1, &lengths[1..]);
                (*upload, Role::Chunk(*number - 1))
            }
        };
        unsent.push(Unsent { upload, role, content: std::mem::take(buffer) });
        if matches!(place, Place::Fragment(..) | Place::Chunks(.., []))
            && let Some(next) = later.pop()
        {
            *place = next;
        }
        let held_bytes: u64 = self.unsent.iter().map(|unsent| unsent.content.len() as u64).sum();
        let has_room = held_bytes + self.capacity() <= self.writer.buffer_bytes;
        if has_room && self.unsent.len() < REQUESTS_AT_ONCE { Ok(()) } else { self.send() }
    }

    fn send(&mut self) -> Result<()> {
        let writer = self.writer;
        let chunks = side_by_side(self.unsent.drain(..), |unsent| unsent.send(writer))?;
        self.written.chunks.extend(chunks.into_iter().flatten());
        Ok(())
    }
}

/// A chunk or a fragment that waits in memory.
struct Unsent<'a> {
    upload: &'a MultipartUpload,
    role: Role,
    content: Vec<u8>,
}

enum Role {
    Chunk(u32),
    Fragment(Fragment),
}

impl Unsent<'_> {
    /// Returns the number and the ETag of a chunk.
    fn send(self, writer: Writer<'_>) -> Result<Option<(u32, String)>> {
        let (Unsent { upload, role, mut content }, mut chunk) = (self, None);
        writer.gate.pass(StorageAccess::Write, content.len() as u64, &mut |lease| {
            // An access whose lease runs out is made again, so it must leave the content as it was.
            let content =
                if lease.is_needed() { content.clone() } else { std::mem::take(&mut content) };
            match role {
                Role::Fragment(fragment) => {
                    object_of(upload, &fragment)?.under(lease).write(content)
                }
                Role::Chunk(number) => {
                    let object = Object::parse(&upload.url)?.under(lease);
                    chunk = Some((number, object.write_chunk(&upload.id, number, content)?));
                    Ok(())
                }
            }
        })?;
        Ok(chunk)
    }
}

fn write_to_file(writer: Writer<'_>, file: &File, offset: u64, content: &[u8]) -> Result<()> {
    // An access whose lease runs out goes on from here.
    let mut done_bytes = 0;
    writer.gate.pass(StorageAccess::Write, content.len() as u64, &mut |lease| {
        while let rest @ [_, ..] = &content[done_bytes..] {
            let piece = &rest[..rest.len().min(lease.next_piece_bytes()?)];
            file.write_all_at(piece, offset + done_bytes as u64).map_err(unwritable)?;
            done_bytes += piece.len();
        }
        Ok(())
    })
}

/// Makes a request for each item, each on a thread of its own.
fn side_by_side<T: Send, A: Send>(
    items: impl IntoIterator<Item = T>,
    request: impl Fn(T) -> Result<A> + Sync,
) -> Result<Vec<A>> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(items.into_iter().map(|item| scope.spawn(|| request(item))));
        threads.into_iter().map(|thread| thread.join().expect("a request does not panic")).collect()
    })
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

/// Cuts the parts of one file into chunks of one length, and says how their fragments are gathered.
#[derive(Clone)]
pub struct UploadPlan {
    chunk_bytes: u64,
    /// Where the next part begins.
    offset: u64,
    /// The fragments of the chunk that is not yet whole.
    waiting: Vec<Fragment>,
}

impl UploadPlan {
    /// For a file of this length. If that is only an estimate, the plan allows for twice as much.
    pub fn new(bytes: u64, is_estimate: bool) -> UploadPlan {
        let needed = bytes.div_ceil(MultipartUpload::MAX_CHUNKS / if is_estimate { 2 } else { 1 });
        UploadPlan::with_chunks_of(needed)
    }

    /// With chunks of this length, or of the nearest that is allowed.
    pub fn with_chunks_of(bytes: u64) -> UploadPlan {
        let chunk_bytes =
            bytes.clamp(MultipartUpload::MIN_CHUNK_BYTES, MultipartUpload::MAX_CHUNK_BYTES);
        UploadPlan { chunk_bytes, offset: 0, waiting: Vec::new() }
    }

    /// The length of every chunk but the last.
    pub fn chunk_bytes(&self) -> u64 {
        self.chunk_bytes
    }

    /// Plans the next part.
    pub fn cut(&mut self, bytes: u64, ends_file: bool) -> Result<UploadAs> {
        let UploadPlan { chunk_bytes, offset: start, .. } = *self;
        self.offset = start.saturating_add(bytes);
        if self.offset.div_ceil(chunk_bytes) > MultipartUpload::MAX_CHUNKS {
            return Err(Failure::Fatal(
                "the file has grown beyond the chunks planned for it".into(),
            ));
        }
        let head_bytes = bytes.min((chunk_bytes - start % chunk_bytes) % chunk_bytes);
        let mut lengths = vec![chunk_bytes; ((bytes - head_bytes) / chunk_bytes) as usize];
        let mut tail_bytes = (bytes - head_bytes) % chunk_bytes;
        // The last chunk of a file may be short, but none may be empty unless the file is.
        if ends_file && (tail_bytes > 0 || self.offset == 0) {
            lengths.push(std::mem::take(&mut tail_bytes));
        }
        let first = start.div_ceil(chunk_bytes) as u32;
        Ok(UploadAs::Cut(Cut { head_bytes, first, lengths, tail_bytes }))
    }

    /// Takes the fragments that the next part has written, and says how to make the chunk that they
    /// have completed, if any.
    pub fn gather(&mut self, written: &Written, ends_file: bool) -> Option<UploadAs> {
        let chunk_bytes = self.chunk_bytes;
        let close = |waiting: &mut Vec<Fragment>| {
            let number = waiting.first()?.offset / chunk_bytes;
            Some(UploadAs::Gathered((number as u32, std::mem::take(waiting))))
        };
        let mut whole = None;
        for fragment in written.fragment.into_iter().chain(written.second_fragment) {
            self.waiting.push(fragment);
            if fragment.offset.saturating_add(fragment.bytes).is_multiple_of(chunk_bytes) {
                whole = close(&mut self.waiting);
            }
        }
        whole.or_else(|| ends_file.then(|| close(&mut self.waiting))?)
    }
}

/// Writes `content`, which has so many `bytes`, as the whole of an upload.
pub fn upload(content: impl Read, bytes: u64, upload: MultipartUpload) -> Result<Written> {
    let target = Target::Upload(upload, UploadPlan::new(bytes, false).cut(bytes, true)?);
    write_start(content, &target)
}

/// Writes `content` at the start of a file, with this user's own rights.
pub fn write_start(mut content: impl Read, target: &Target) -> Result<Written> {
    let mut sink = Sink::open(Writer::CLIENT, target, 0)?;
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
        writer.gate.pass(StorageAccess::Read, fragment.bytes, &mut |lease| {
            source.under(lease).read_on(0..fragment.bytes, None, &mut content)
        })?;
        key_of(upload, fragment).mask(&mut content);
        if ContentHash::of(&content) != fragment.hash {
            let why = "were changed after they were written; deliver the output again";
            return Err(Failure::Fatal(format!("the fragments of {} {why}", upload.url)));
        }
        Ok(content)
    };
    let mut joined = Vec::new();
    for fragments in fragments.chunks(REQUESTS_AT_ONCE) {
        side_by_side(fragments, read)?.into_iter().for_each(|content| joined.extend(content));
    }
    Ok(joined)
}

/// Lets workers write to an upload, for whoever knows its key. A client calls this with its user's
/// own credentials.
pub fn open_to_workers(upload: &MultipartUpload) -> Result<()> {
    ticket(upload)?.write(Vec::new())
}

fn admit(writer: Writer<'_>, upload: &MultipartUpload) -> Result<()> {
    let refuse = |why| Err(Failure::Fatal(format!("{}: this upload {why}", upload.url)));
    if upload.prefix().is_none() {
        return refuse("is not Sluice's");
    }
    Object::admit(&upload.url, writer.host, StorageAccess::Write)?;
    Object::admit(&upload.scratch, writer.host, StorageAccess::Write)?;
    if writer.host.is_some() && !has_ticket(upload)? {
        return refuse("was not opened to the workers");
    }
    Ok(())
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
/// A worker never creates a file, and it reads or writes only one that lies in a staging folder, and
/// only as anyone could who knew its path. The path is a secret, and stays out of the errors.
pub(crate) fn open_staged(path: &Path, host: Option<&Host>, access: StorageAccess) -> Result<File> {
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
    let writes = access == StorageAccess::Write;
    let file = File::options().read(!writes).write(writes).custom_flags(flags).open(admit(path)?);
    let file = file.map_err(unwritable)?;
    if host.is_some() {
        // A link may have been swapped in since. The kernel knows what was really opened.
        admit(&fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd())).map_err(unwritable)?)?;
        let found = file.metadata().map_err(unwritable)?;
        let open_to_all = if writes { 0o002 } else { 0o006 };
        if !found.is_file() || found.nlink() != 1 || found.mode() & open_to_all != open_to_all {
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
            id: Object::parse(&url).unwrap().begin_upload("").unwrap().0,
            url,
            scratch: format!("s3://{bucket}/out/.sluice-x"),
            key: Secret("Ada's".into()),
        };
        open_to_workers(&upload).unwrap();
        (upload, Host { roots: vec![format!("s3://{bucket}").into()], ..Host::default() })
    }

    /// What a part becomes that is a whole file.
    fn alone(bytes: u64) -> UploadAs {
        UploadPlan::new(bytes, false).cut(bytes, true).unwrap()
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

    /// What a part of four bytes becomes, which is too short for a chunk.
    fn short() -> UploadAs {
        UploadAs::Cut(Cut { tail_bytes: 4, ..Cut::default() })
    }

    /// The first chunk, which is this fragment.
    fn chunk_of(fragment: Fragment) -> UploadAs {
        UploadAs::Gathered((0, vec![fragment]))
    }

    #[test]
    fn what_a_listing_shows_of_an_upload_lets_nobody_write_to_it() {
        let (of_ada, host) = begun("listed");
        let fragment = write(&host, &of_ada, short(), "hers").unwrap().fragment.unwrap();
        let of_bob = MultipartUpload { key: Secret("a guess".into()), ..of_ada.clone() };
        assert!(write(&host, &of_bob, short(), "mine").is_err());
        assert!(write(&host, &of_bob, alone(4), "mine").is_err());
        // Bob can put a ticket under a prefix of his own.
        let of_bob = MultipartUpload { scratch: "s3://listed/bob/.sluice-y".into(), ..of_bob };
        open_to_workers(&of_bob).unwrap();
        assert!(write(&host, &of_bob, alone(4), "mine").is_err());

        let (_, etag) = write(&host, &of_ada, chunk_of(fragment), "").unwrap().chunks.remove(0);
        let file = Object::parse(&of_ada.url).unwrap();
        file.complete_upload(&of_ada.id, vec![etag], None).unwrap();
        assert_eq!(file.read(None, None).unwrap(), b"hers");
    }

    #[test]
    fn a_fragment_that_has_changed_is_not_gathered() {
        let (upload, host) = begun("changed");
        let fragment = write(&host, &upload, short(), "hers").unwrap().fragment.unwrap();
        assert_ne!(object_of(&upload, &fragment).unwrap().read(None, None).unwrap(), b"hers");
        for forged in ["mine", "her"] {
            object_of(&upload, &fragment).unwrap().write(forged.into()).unwrap();
            let failure = write(&host, &upload, chunk_of(fragment), "").unwrap_err();
            assert!(failure.to_string().contains("were changed"), "{failure}");
        }
    }

    #[test]
    fn chunks_are_neither_tiny_nor_huge_nor_too_many_and_must_be_filled() {
        let (upload, host) = begun("bounded");
        let refusal = |first, lengths| {
            let role = UploadAs::Cut(Cut { first, lengths, ..Cut::default() });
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
            parts in proptest::collection::vec((0..6u64, 0..34u32), 1..40),
            estimate in proptest::option::of((0..6u64, 0..44u32)),
        ) {
            let parts = Vec::from_iter(parts.into_iter().map(|(number, shift)| number << shift));
            let total: u64 = parts.iter().sum();
            // An estimate may be as wrong as it likes.
            let estimate = estimate.map(|(number, shift)| number << shift);
            let mut plan = UploadPlan::new(estimate.unwrap_or(total), estimate.is_some());
            let (mut all, mut offset) = (Vec::new(), 0);
            for (index, &bytes) in parts.iter().enumerate() {
                let ends_file = index + 1 == parts.len();
                let Ok(UploadAs::Cut(cut)) = plan.cut(bytes, ends_file) else {
                    // The client then begins afresh, and knows the length.
                    assert!(estimate.is_some_and(|estimate| total > 2 * estimate));
                    return Ok(());
                };
                assert_eq!(cut.head_bytes + cut.lengths.iter().sum::<u64>() + cut.tail_bytes, bytes);
                all.extend((cut.first..).zip(cut.lengths));
                let ends = [(offset, cut.head_bytes), (offset + bytes - cut.tail_bytes, cut.tail_bytes)];
                let [fragment, second_fragment] = ends.map(|(offset, bytes)| {
                    (bytes > 0).then_some(Fragment { offset, bytes, hash: ContentHash::default() })
                });
                let written = Written { fragment, second_fragment, ..Written::default() };
                if let Some(UploadAs::Gathered((number, parts))) = plan.gather(&written, ends_file) {
                    all.push((number, parts.iter().map(|it| it.bytes).sum()));
                }
                offset += bytes;
            }
            all.sort();
            let (numbers, all): (Vec<u32>, Vec<u64>) = all.into_iter().unzip();
            assert!(numbers.into_iter().eq(0..all.len() as u32) && all.iter().sum::<u64>() == total);
            let (last, others) = all.split_last().unwrap();
            assert!(others.iter().all(|it| *it == all[0]) && *last <= all[0]);
            assert!(all == [0] || *last > 0);
            check_chunks(&begun("tiled").0, &[], 0, &all).unwrap();
        }
    }

    #[test]
    fn parts_of_any_length_become_equal_chunks_with_their_bytes_in_order() {
        let (upload, host) = begun("cut");
        let chunk = MultipartUpload::MIN_CHUNK_BYTES as usize;
        let parts = [3, 0, 2 * chunk + 1, chunk - 4, chunk + 9, 1, 0];
        let (mut plan, mut file, mut chunks) = (UploadPlan::new(0, true), Vec::new(), Vec::new());
        for (index, bytes) in parts.into_iter().enumerate() {
            let write = |role, content: &[u8]| {
                let target = Target::Upload(upload.clone(), role);
                let mut sink = Sink::open(on(&host), &target, file.len() as u64).unwrap();
                sink.write_all(content).map(|()| sink.finish().unwrap()).unwrap()
            };
            let content = Vec::from_iter((index..index + bytes).map(|at| (at % 251) as u8));
            let ends_file = index + 1 == parts.len();
            let written = write(plan.cut(bytes as u64, ends_file).unwrap(), &content);
            let gathered = plan.gather(&written, ends_file).map(|role| write(role, b""));
            chunks.extend(gathered.into_iter().chain([written]).flat_map(|it| it.chunks));
            file.extend(content);
        }
        chunks.sort();
        assert_eq!(chunks.len(), file.len().div_ceil(chunk));
        let object = Object::parse(&upload.url).unwrap();
        object
            .complete_upload(&upload.id, chunks.into_iter().map(|it| it.1).collect(), None)
            .unwrap();
        assert!(object.read(None, None).unwrap() == file);
    }

    #[test]
    fn a_file_that_outgrows_its_estimate_is_refused() {
        assert!(UploadPlan::new(1, true).cut(1 << 40, false).is_err());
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
        for access in [StorageAccess::Write, StorageAccess::Read] {
            let open = |name, host| open_staged(&path(".sluice-x").join(name), Some(host), access);
            for name in ["../victim", "../shut", "shut", "soft", "hard", "new"] {
                assert!(
                    !open(name, &host).unwrap_err().to_string().contains(".sluice-x"),
                    "{name}"
                );
            }
            assert!(open("staged", &host).is_ok() && open("staged", &Host::default()).is_err());
        }
    }
}
