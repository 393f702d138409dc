//! Transfers: the only way that bulk bytes move.

use crate::protocol::{
    BlobId, ContentHash, ContentId, JobId, MapOutputId, Partition, PlainFile, Source,
};
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Item {
    Segment {
        job: JobId,
        map_output: MapOutputId,
        partition: Partition,
        bytes: u64,
    },
    Blob {
        blob: BlobId,
        bytes: u64,
        hash: ContentHash,
    },
    Upload {
        file: u32,
        extents: Vec<Range<u64>>,
        blob: BlobId,
        hash: ContentHash,
    },
    RemoteRange {
        job: JobId,
        file: u32,
        content: ContentId,
        file_bytes: u64,
        source: Source,
        range: Range<u64>,
    },
    Foreign {
        number: u64,
        bytes: u64,
    },
    Filler {
        bytes: u64,
    },
    CompressedPart {
        job: JobId,
        blob: BlobId,
        bytes: u64,
        plain_bytes: u64,
        hash: ContentHash,
    },
    Remains((BlobId, u64, ContentHash)),
    KeptRun(crate::protocol::KeptRun),
    StandIn {
        copy: PlainFile,
        blob: BlobId,
        bytes: u64,
        hash: ContentHash,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Purpose {
    Shuffle,
    RemoteRead,
    OutputCopy,
    Repair,
    Upload,
    Download,
    Loan,
    Probe,
    Broadcast,
    Storage,
    ThirdCopy,
    SpareRun,
    StandIn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum End {
    Sender,
    Receiver,
}
