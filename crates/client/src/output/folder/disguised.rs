//! Input that may be a file of an old output, although nothing shows it.
//!
//! FUSE may give a file any name, inode and times, and even other bytes. So a file that is as long as some input on FUSE
//! may be that input. That is too little to refuse an overwrite for, but no overwrite deletes such a file.

use crate::output::destination::walk;
use std::collections::BTreeSet;
use std::fs::Metadata;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

const FUSE: u32 = 0x6573_5546;

/// The lengths of a command's inputs on FUSE. All copies of its destination share them.
#[derive(Clone, Debug, Default)]
pub(crate) struct Disguised(Arc<Mutex<BTreeSet<u64>>>);

impl Disguised {
    /// Takes note of an input, which is a file or a folder.
    pub fn note(&self, input: &Path) {
        if rustix::fs::statfs(input).is_ok_and(|found| found.f_type as u32 == FUSE) {
            let found = walk(input).into_iter().flatten().flat_map(|path| path.metadata());
            let lengths = Vec::from_iter(found.filter(Metadata::is_file).map(|file| file.len()));
            self.lengths().extend(lengths);
        }
    }

    pub fn may_be(&self, file: &Metadata) -> bool {
        file.len() > 0 && self.lengths().contains(&file.len())
    }

    fn lengths(&self) -> MutexGuard<'_, BTreeSet<u64>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
