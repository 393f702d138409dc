//! What is kept of jobs and their outputs, for the jobs and the questions that follow.

pub mod baseline;
pub mod bases;
pub mod checkpoint;
pub(crate) mod deliveries;
mod new_files;
pub(crate) mod profiles;
mod remembered;
pub(crate) mod rereads;
pub(crate) mod topics;
