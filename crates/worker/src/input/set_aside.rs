//! Tells what a blob is that is set aside. No catalog has its hash, so it is checked against its own.

use crate::files::plain::unreadable;
use crate::lock;
use sluice_mapreduce::{ReadAt, Result, cohort};
use sluice_protocol::{BasePart, BlobId, LabelledBlob};
use sluice_store::{Store, checked};
use std::fs::File;
use std::path::PathBuf;
use std::sync::Mutex;

pub fn label_of(store: &Store, blob: BlobId) -> Result<Option<Box<LabelledBlob>>> {
    let (opened, part) = open(store, blob)?;
    Ok(cohort::read_label(&opened, part)?.map(Box::new))
}

pub fn content_of(store: &Store, blob: BlobId) -> Result<BasePart> {
    open(store, blob).map(|(_, part)| part)
}

fn open(store: &Store, blob: BlobId) -> Result<(SetAside, BasePart)> {
    let trashed = store.sound().into_iter().find_map(|volume| volume.path_in_trash(blob));
    let path = trashed.filter(|_| !store.contains(blob)).unwrap_or_else(|| store.path(blob));
    let reader = File::open(&path).and_then(|file| checked::Reader::open(file, blob.0));
    let reader = reader.map_err(|error| unreadable(&path, error))?;
    let part = BasePart { blob, bytes: reader.bytes(), hash: reader.hash() };
    Ok((SetAside(reader.into(), path), part))
}

struct SetAside(Mutex<checked::Reader>, PathBuf);

impl ReadAt for SetAside {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> Result<usize> {
        let read = lock(&self.0).read_exact_at(offset, buffer);
        read.map(|()| buffer.len()).map_err(|error| unreadable(&self.1, error))
    }
}
