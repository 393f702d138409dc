//! Storage that is not Sluice's own: file systems that the workers mount, and S3.
//!
//! A worker uses this crate to read input and to carry out the steps of an
//! [export](sluice_protocol::Export). A client uses it to publish the result, and to carry out any
//! step that no worker could. Every call blocks its thread.

mod aws_settings;
mod download;
mod if_match;
mod lease;
mod listing_pages;
mod outage;
mod read_ahead;
mod read_back;
mod renderings;
mod s3;
mod sink;
mod step;
mod threads;

pub use download::Download;
pub use lease::Lease;
pub use outage::{trust_the_endpoint, wait_out_outages};
pub use read_ahead::ReadAhead;
pub use read_back::{Stretch, WrittenRange, crc_of, crc_of_joined};
pub use renderings::{RenderingKey, Renderings};
pub use s3::{
    ExpiringDeletion, Object, ObjectInfo, Presence, etag_of_chunks, is_in_cold_storage, is_s3,
    refuse_other_url,
};
pub use sink::{UploadPlan, open_to_workers, upload, write_start};
pub use step::{Exporter, check, failure_of, rendered_differently};
pub use threads::{REQUESTS_AT_ONCE, side_by_side};

use sluice_mapreduce::{Host, Result};
use sluice_protocol::StorageAccess;

/// Decides when storage may be used. If it lies behind the switch, each access waits for a slot.
pub trait Gate: Sync {
    /// Runs `access`, which moves about this many bytes, once it may. If its lease runs out and it
    /// fails, it is run again under another.
    fn pass(
        &self,
        direction: StorageAccess,
        bytes: u64,
        access: &mut dyn FnMut(&Lease) -> Result<()>,
    ) -> Result<()>;
}

/// The gate to storage that does not lie behind the switch.
pub struct OpenGate;

impl Gate for OpenGate {
    fn pass(
        &self,
        _: StorageAccess,
        _: u64,
        access: &mut dyn FnMut(&Lease) -> Result<()>,
    ) -> Result<()> {
        access(&Lease::default())
    }
}

/// On whose behalf storage is written.
#[derive(Clone, Copy)]
pub struct Writer<'a> {
    /// A worker's limits. A client has none, because it acts with its user's own permissions.
    pub host: Option<&'a Host>,
    /// When it may write.
    pub gate: &'a dyn Gate,
    /// How much of an upload it may hold, to send that side by side. It always holds one chunk.
    pub buffer_bytes: u64,
}

impl Writer<'_> {
    /// A user's own process.
    pub const CLIENT: Writer<'static> =
        Writer { host: None, gate: &OpenGate, buffer_bytes: 32 << 20 };
}
