//! What the catalog records of each adopted file: its hash, and how many copies it should have.

mod copies;
mod hashes;
mod keys;

pub use copies::declare_copies;
pub use keys::identity_of_upload;
pub(crate) use {copies::is_paired, hashes::reject_copy};
