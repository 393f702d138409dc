//! Adopted files that are objects on S3. To the leader they lie on shared storage.
//!
//! An object is hashed once, under its ETag. Every later read names that ETag, which so stands for the hash.

use super::shared_input::SharedInput;
use crate::files::seen_objects::SeenObjects;
use crate::lock;
use crate::worker::Worker;
use sluice_mapreduce::folder::{HEAD_BYTES, is_input};
use sluice_mapreduce::{Host, Result};
use sluice_protocol::{
    AdoptOptions, AdoptedCopy, ContentHash, Failure, FileKind, FoundFile, Inspection, PlainFile,
    StorageAccess, Subfolders,
};
use sluice_storage::{Object, ObjectInfo, Presence, REQUESTS_AT_ONCE, side_by_side};
use std::collections::BTreeMap;
use std::sync::{Mutex, mpsc};

/// An outage is not learned anew from every object.
const MAX_FAILURES: usize = 16;

/// These take about 50 MB.
const MAX_REMEMBERED: usize = 200_000;

/// What this worker has found in objects, so that the same prefix can be added every night.
static HASHED: Mutex<BTreeMap<PlainFile, (ContentHash, Inspection)>> = Mutex::new(BTreeMap::new());

/// The input below a prefix, which is not yet hashed. There must be at most `limit` objects, unless some are named.
pub fn list(
    host: &Host,
    folder: &str,
    options: &AdoptOptions,
    limit: usize,
) -> Result<Vec<FoundFile>> {
    let prefix = format!("{}/", folder.trim_end_matches('/'));
    let admit = |url: &str| Object::admit(url, Some(host), StorageAccess::Read);
    let objects = if options.only.is_empty() {
        input_among(admit(&prefix)?.list(limit + 1)?, &prefix, options, limit)?
    } else {
        let find = |name: &String| admit(&format!("{prefix}{name}"))?.find();
        side_by_side(REQUESTS_AT_ONCE, options.only.iter(), find)?.into_iter().flatten().collect()
    };
    let describe = |object: ObjectInfo| {
        Some(FoundFile {
            name: object.url.strip_prefix(&prefix)?.into(),
            bytes: object.bytes,
            hash: ContentHash::default(),
            file: PlainFile { stamp: object.stamp(), path: object.url },
            id: None,
            inspection: Inspection::default(),
            local_disk: None,
        })
    };
    Ok(objects.into_iter().filter_map(describe).collect())
}

fn input_among(
    objects: Vec<ObjectInfo>,
    prefix: &str,
    options: &AdoptOptions,
    limit: usize,
) -> Result<Vec<ObjectInfo>> {
    if objects.len() > limit {
        return Err(Failure::Fatal(format!("{prefix} has over {limit} objects; name the files")));
    }
    let is_of_delivery = |name: &str| name == "_PUBLISHING" || name.starts_with(".sluice-");
    if let Some(object) =
        objects.iter().find(|object| object.url.rsplit('/').next().is_some_and(is_of_delivery))
    {
        let url = &object.url;
        return Err(Failure::Fatal(format!(
            "{url} shows a delivery that has not ended; wait for that, or name the files"
        )));
    }
    let names = objects.iter().filter_map(|object| object.url.strip_prefix(prefix));
    let kind = options.kind.clone().unwrap_or_else(|| FileKind::implied_by(names));
    let subfolders = if options.is_flat { Subfolders::Skip } else { Subfolders::Read };
    let keep = |listed: ObjectInfo| {
        let Some(below) = listed.url.strip_prefix(prefix) else { return Ok(None) };
        let object = Object::parse(&listed.url)?;
        let head = || match listed.bytes.min(HEAD_BYTES) {
            0 => Ok(Vec::new()),
            bytes => object.read(Some(0..bytes), None),
        };
        // Consoles show a folder as an empty object, which is listed under a name that none has.
        let is_kept = (listed.bytes > 0 || object.find()?.is_some())
            && is_input(&kind, subfolders, prefix.as_ref(), below.as_ref(), head)?;
        Ok(is_kept.then_some(listed))
    };
    Ok(side_by_side(REQUESTS_AT_ONCE, objects, keep)?.into_iter().flatten().collect())
}

/// Opens an object that was listed for its data set's owner, outside any job.
pub fn open(worker: &Worker, listed: &PlainFile, bytes: u64) -> Result<SharedInput> {
    let slots = worker.storage_slots.clone();
    SharedInput::of_adopted_object(&worker.host, slots, &SeenObjects::default(), listed, bytes)
}

/// Fills in a listed object's hash and what it declares. `read` is told of each piece, and can stop the reading.
pub fn hash(
    worker: &Worker,
    found: &mut FoundFile,
    read: &dyn Fn(u64) -> Result<()>,
) -> Result<()> {
    let known = lock(&HASHED).get(&found.file).cloned();
    (found.hash, found.inspection) = match known {
        Some(known) => read(found.bytes).map(|()| known)?,
        None => {
            let input = open(worker, &found.file, found.bytes)?;
            let hash = hash_whole(&input, found.bytes, read)?;
            (hash, worker.registry.inspect_any(&found.name, &input, found.bytes))
        }
    };
    let mut hashed = lock(&HASHED);
    if matches!(found.inspection, Inspection::Declares(_) | Inspection::HasSamples(_))
        && hashed.len() < MAX_REMEMBERED
    {
        hashed.insert(found.file.clone(), (found.hash, found.inspection.clone()));
    }
    Ok(())
}

fn hash_whole(
    input: &SharedInput,
    bytes: u64,
    read: &dyn Fn(u64) -> Result<()>,
) -> Result<ContentHash> {
    input.expect(&(0..bytes));
    ContentHash::of_reads(bytes, |offset, buffer| {
        let bytes = input.read_at(offset, buffer)?;
        read(bytes as u64).map(|()| bytes)
    })
}

/// What lies under an adopted object's name now.
pub fn find(worker: &Worker, copy: &AdoptedCopy) -> Result<Option<ObjectInfo>> {
    let host = worker.host.confined_to(&None);
    Object::admit(&copy.listed.path, Some(&host), StorageAccess::Read)?.find()
}

/// What S3 says of each of these objects. Once it has failed [`MAX_FAILURES`] times, the others get the last failure too.
pub fn presences(
    worker: &Worker,
    copies: Vec<&AdoptedCopy>,
    beat: &dyn Fn(),
) -> Vec<Result<Presence>> {
    if copies.is_empty() {
        return Vec::new();
    }
    let host = worker.host.confined_to(&None);
    let failures = Mutex::new(Vec::<Failure>::new());
    let ask = |copy: &AdoptedCopy| {
        let object = Object::admit(&copy.listed.path, Some(&host), StorageAccess::Read)?;
        if let Some(failure) = lock(&failures).get(MAX_FAILURES - 1) {
            return Err(failure.clone());
        }
        object.presence().inspect_err(|failure| lock(&failures).push(failure.clone()))
    };
    let ask_all = || side_by_side(REQUESTS_AT_ONCE, copies.iter(), |copy| Ok(ask(copy)));
    beating(beat, ask_all).expect("each keeps its own failure")
}

/// Gives signs of life while it waits for S3, whose requests all end. Silence would pass for a worker that hangs, and so excuse its files.
pub fn beating<T: Send>(beat: &dyn Fn(), work: impl Fn() -> T + Sync) -> T {
    std::thread::scope(|scope| {
        let (sender, done) = mpsc::channel();
        let work = &work;
        let answer = move || sender.send(work()).is_ok();
        if std::thread::Builder::new().spawn_scoped(scope, answer).is_err() {
            return work();
        }
        loop {
            match done.recv_timeout(super::examination::ANSWER_EVERY) {
                Err(mpsc::RecvTimeoutError::Timeout) => beat(),
                outcome => return outcome.expect("the work has not panicked"),
            }
        }
    })
}

/// Whether what is there `now` has other content. A copy into another class of storage may only have another ETag.
pub fn is_rewritten(worker: &Worker, copy: &AdoptedCopy, now: &ObjectInfo) -> Result<bool> {
    if now.bytes != copy.bytes || now.stamp() == copy.listed.stamp {
        return Ok(now.bytes != copy.bytes);
    }
    let input = open(worker, &PlainFile { path: now.url.clone(), stamp: now.stamp() }, now.bytes)?;
    Ok(Some(hash_whole(&input, now.bytes, &|_| Ok(()))?) != copy.hash)
}
