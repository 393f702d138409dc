//! Reads a job's attachments. They arrive as blobs, before the leader sends the job's first task
//! or, for on-demand files, after a task has asked for them.

use crate::lock;
use sluice_mapreduce::{Host, Result, disk};
use sluice_protocol::{Attached, Attachment, Failure, Program};
use sluice_store::{Blob, Store};
use std::collections::BTreeMap;
use std::io::Write;
use std::sync::{Arc, Mutex};

/// An arrival that is forgotten is asked for again.
const MAX_ARRIVALS: usize = 64;
const COPY_BYTES: usize = 1 << 20;

/// The on-demand files whose blocks have come, by the names of their data sets. An entry is locked
/// while a task copies its file into the cache, and is empty afterwards.
#[derive(Default)]
pub struct Arrivals(Mutex<BTreeMap<String, Arc<Mutex<Option<Attached>>>>>);

impl Arrivals {
    pub fn add(&self, file: Attached) {
        let mut arrivals = lock(&self.0);
        if arrivals.len() >= MAX_ARRIVALS {
            arrivals.pop_first();
        }
        arrivals.insert(file.dataset.clone(), Arc::new(Mutex::new(Some(file))));
    }

    /// Copies what has come for a program into the cache, where it outlasts the blobs and the job.
    pub fn unpack(&self, program: &Program, host: &Host, store: &Store) -> Result<()> {
        for wanted in &program.on_demand {
            let entry = lock(&self.0).get(&wanted.dataset).cloned();
            let (Some(entry), Some(cache)) = (entry, &host.cache) else { continue };
            let mut entry = lock(&entry);
            let Some(file) = entry.take().filter(|it| cache.recall(&it.dataset).is_none()) else {
                continue;
            };
            store.check_room(file.bytes)?;
            let (hash, _) = cache.insert(&mut |out| copy(&file, store, out))?;
            if hash != wanted.hash {
                return Err(Failure::Fatal("the job's uploaded file has another hash".into()));
            }
            cache.remember(&file.dataset, hash)?;
        }
        Ok(())
    }
}

fn copy(file: &Attached, store: &Store, out: &mut dyn Write) -> Result<()> {
    let mut buffer = vec![0; COPY_BYTES];
    for block in &file.blocks {
        let (mut blob, range) = (Blob::open(store, block.blob, block.hash)?, &block.range);
        // The blob has margins around the block's own bytes.
        let extents = block.extents(file.bytes).into_iter();
        let before: u64 = extents.map(|it| range.start.clamp(it.start, it.end) - it.start).sum();
        for start in range.clone().step_by(COPY_BYTES) {
            let part = &mut buffer[..(range.end - start).min(COPY_BYTES as u64) as usize];
            blob.read_exact_at(before + start - range.start, part)?;
            out.write_all(part).map_err(disk(store.scratch()))?;
        }
    }
    Ok(())
}

/// The program with its options in place, if they were attached. If this worker's copy is missing
/// or damaged, the failure makes the leader send it again.
pub fn with_options(program: &Program, store: &Store) -> Result<Program> {
    let Some(block) = program.attachment(Attachment::OPTIONS).and_then(|it| it.block.as_ref())
    else {
        return Ok(program.clone());
    };
    let mut blob = Blob::open(store, block.blob, block.hash)?;
    let mut bytes = vec![0; blob.bytes() as usize];
    blob.read_exact_at(0, &mut bytes)?;
    let options = String::from_utf8(bytes)
        .map_err(|_| Failure::Fatal("the job's attached options are not UTF-8".into()))?;
    Ok(Program { options, ..program.clone() })
}
