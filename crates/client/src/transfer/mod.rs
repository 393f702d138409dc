//! Moving the files of data sets to the workers and back.

pub(crate) mod download;
pub(crate) mod upload;
