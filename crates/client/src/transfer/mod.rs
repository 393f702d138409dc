//! Moving the files of data sets to the workers and back.

mod carrying;
pub(crate) mod download;
pub(crate) mod upload;
