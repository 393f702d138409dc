//! Finding a file that a job would count twice.

use crate::protocol::*;

#[derive(Clone, Copy)]
pub struct Place<'a> {
    pub worker: Option<&'a str>,
    pub file: &'a PlainFile,
    pub id: Option<&'a FileId>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Source {
    Inode(u64),
    Unknown,
    Any,
}
