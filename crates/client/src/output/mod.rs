//! Bringing an output to its destination, where it appears whole or not at all.

pub(crate) mod ahead;
pub(crate) mod delivery;
pub(crate) mod destination;
pub(crate) mod export;
pub(crate) mod fetch;
pub(crate) mod files;
pub(crate) mod folder;
mod labels;
pub(crate) mod look_up;
mod overlapping;
pub(crate) mod read_back;
pub(crate) mod s3;
mod stand_ins;
pub(crate) mod takeover;
