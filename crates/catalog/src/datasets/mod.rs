//! How a data set changes, and how each request takes effect once.

pub mod attachments;
pub(crate) mod consent;
pub mod duplicates;
pub(crate) mod edits;
pub(crate) mod input_paths;
mod links;
pub(crate) mod receipts;
pub(crate) mod transcript;
pub(crate) mod unknowns;
