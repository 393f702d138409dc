//! What is kept of jobs and their outputs, for the jobs and the questions that follow.

pub mod baseline;
pub mod bases;
pub mod checkpoint;
pub(crate) mod columns;
pub(crate) mod deliveries;
pub(crate) mod profiles;
mod remembered;
pub(crate) mod rereads;
mod set_aside;
pub(crate) mod topics;
