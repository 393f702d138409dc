//! What is particular to a destination that is a folder.

pub(crate) mod adoption_notes;
pub(crate) mod disguised;
pub(crate) mod marks;
pub(crate) mod permissions;
pub(crate) mod previous;
mod writers;
