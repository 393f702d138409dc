//! The end of a run that a worker has kept.

use crate::protocol::*;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::time::Duration;

#[derive(Serialize, Deserialize)]
pub struct Trailer {
    pub contents: Contents,
    pub boundaries: RecordBoundaries,
    pub watermark: Option<Vec<u8>>,
    pub took: Duration,
    pub reading: Duration,
    pub accumulators: Accumulators,
    pub stamp: Option<PlainFile>,
    pub chunks_read: Option<ChunksRead>,
}

#[derive(Serialize, Deserialize)]
pub struct Contents {
    note: Vec<u8>,
    bounds_digest: u64,
    segments: Vec<KeptSegment>,
    divided: Vec<Vec<u8>>,
    undivided: Option<KeptSegment>,
}

#[derive(Serialize, Deserialize)]
struct KeptSegment {
    segment: Segment,
    offset: u64,
    first: Vec<u8>,
    last: Option<Vec<u8>>,
}

#[derive(Serialize, Deserialize)]
pub struct ChunksRead {
    stretches: Vec<Range<u64>>,
    digest: ContentHash,
}
