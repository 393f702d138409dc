//! Files that are not the worker's own: opening them, hashing them, and noticing when they change.

pub(crate) mod chunk_hashes;
pub(crate) mod chunks_read;
pub(crate) mod doubts;
pub(crate) mod file_hashes;
pub(crate) mod findings;
pub(crate) mod held_chunks;
pub(crate) mod mounts;
pub(crate) mod plain;
pub(crate) mod seen_objects;
pub(crate) mod shortcut;
pub(crate) mod storage_slots;
pub(crate) mod uncached;
