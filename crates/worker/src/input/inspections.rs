//! Remembers what the files of an adoption have declared. A folder may be adopted again every night, and
//! its old files, which are not hashed again, should not be read for their headers either.

use crate::lock;
use sluice_catalog::hash_of;
use sluice_mapreduce::Registry;
use sluice_protocol::{ContentHash, FoundFile, Inspection};
use std::collections::BTreeMap;
use std::fs::File;
use std::sync::Mutex;

/// These take about 25 MB.
const MAX_REMEMBERED: usize = 200_000;

static KNOWN: Mutex<BTreeMap<ContentHash, Inspection>> = Mutex::new(BTreeMap::new());

/// Inspects a file that has just been hashed.
pub fn inspect(registry: &Registry, found: &FoundFile, file: &File) -> Inspection {
    let key = hash_of(&(&found.name, found.bytes, found.hash, &found.file));
    if let Some(known) = lock(&KNOWN).get(&key) {
        return known.clone();
    }
    let inspection = registry.inspect(&found.name, file, found.bytes);
    let mut known = lock(&KNOWN);
    if matches!(inspection, Inspection::Declares(_) | Inspection::HasSamples(_))
        && known.len() < MAX_REMEMBERED
    {
        known.insert(key, inspection.clone());
    }
    inspection
}
