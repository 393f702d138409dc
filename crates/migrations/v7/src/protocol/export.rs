//! Exports: work on the parts of an output, done by the workers that hold them.

use crate::protocol::ContentHash;
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Target {
    File(Secret),
    Upload(MultipartUpload, UploadAs),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum UploadAs {
    Cut(Cut),
    Gathered((u32, Vec<Fragment>)),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cut {
    pub head_bytes: u64,
    pub first: u32,
    pub lengths: Vec<u64>,
    pub tail_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MultipartUpload {
    pub url: String,
    pub id: Secret,
    pub scratch: String,
    pub key: Secret,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fragment {
    pub offset: u64,
    pub bytes: u64,
    pub hash: ContentHash,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Secret(pub String);

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("<secret>")
    }
}
