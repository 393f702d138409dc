//! Files that are not the worker's own: finding them, hashing them, and noticing when they change.

pub(crate) mod chunk_hashes;
pub(crate) mod examination;
pub(crate) mod file_hashes;
pub(crate) mod list;
pub(crate) mod look;
pub(crate) mod mounts;
pub(crate) mod plain;
pub(crate) mod unproved;
