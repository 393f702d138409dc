//! A worker's disks: immutable blobs that are whole or absent, and never read back wrong. Each disk has
//! such a folder:
//!
//! ```text
//! DIR/lock              held for as long as a process uses the folder
//! DIR/format-<n>        empty; its name is the version of all that the folder holds
//! DIR/cluster-<id>      empty; its name says whose blobs these are
//! DIR/blobs/<id>        a blob, in the format of [`checked`]
//! DIR/blobs/tmp-*       a blob being written; removed at the next start
//! DIR/damaged/<id>      a blob that has failed a read, until it reads well or is replaced
//! DIR/damaged/<id>.part the best that has been joined of several such copies
//! DIR/mismatched/       intact blobs whose hash is not the catalog's, kept for an operator
//! DIR/trash/<id>-*      a blob that the leader gave up, and may want back
//! DIR/sluice-labels/<n> who has made the blobs with some ids, and of whose reads
//! DIR/scratch/          never synced; the worker empties it after every start
//! ```
//!
//! A blob is listed only once it would survive a loss of power. Every read is verified, and a blob
//! that fails is no longer listed, so that the leader replaces it from its other copy. It is not
//! deleted until then, because the fault may pass, and there may be no other copy.

mod blob;
pub mod checked;
mod damaged;
mod folder;
mod health;
mod join;
mod labels;
mod scrub;
mod spot_check;
mod store;
mod trash;
mod unlinks;
mod volume;

pub use blob::{Blob, BlobWriter, CHECK_ROOM_EVERY_BYTES, Draft};
pub use folder::is_workers_name;
pub use health::Health;
pub use join::{Joiner, Remains};
pub use scrub::Scrub;
pub use store::{Store, Use};
pub use volume::Volume;
