//! What the catalog records of each file: its hash, where its copies are, and how many it should have.

mod copies;
pub(crate) mod copy_lists;
pub(crate) mod file_index;
mod hashes;
mod keys;
mod last_reading;
pub(crate) mod lazy_adoption;
pub(crate) mod missed_copies;
pub(crate) mod stand_ins;

pub use copies::declare_copies;
pub use keys::{FileKeys, identity_of_upload};
pub(crate) use keys::{KeyedFile, toggle};
pub(crate) use {copies::is_paired, hashes::reject_copy};
