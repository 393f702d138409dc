//! Data at rest: the requests that add and read data sets, and the repair of lost copies.

mod adoption;
mod download;
mod export;
mod operation;
mod pending_uploads;
mod render_ahead;
mod repair;
mod upload;

pub(crate) use adoption::Adoption;
pub(crate) use download::Download;
pub(crate) use export::RunningExport;
pub(crate) use operation::{NewDataset, Operation, OperationResult, Success};
pub use pending_uploads::PendingUpload;
pub(crate) use pending_uploads::PendingUploads;
pub(crate) use render_ahead::RenderAhead;
pub(crate) use repair::Repair;
pub(crate) use upload::Upload;
