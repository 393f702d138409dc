//! The names by which the ledger knows its members' files.

use crate::Job;
use crate::pseudonyms::{KnownPaths, is_pseudonym, masked_path};
use std::borrow::Cow;
use std::sync::OnceLock;

/// What the ledger keeps of a file's name. A member without labels has only withheld reads. No erasure waits for it,
/// and so it must tell of nobody.
pub fn name_to_store(name: &str, has_labels: bool) -> String {
    if has_labels { name.into() } else { masked_path(name) }
}

/// Gives a job the stored names as far as its options know them.
pub struct FileNames<'a> {
    job: &'a dyn Job,
    known: OnceLock<KnownPaths>,
}

impl<'a> FileNames<'a> {
    pub fn of(job: &'a dyn Job) -> FileNames<'a> {
        FileNames { job, known: OnceLock::new() }
    }

    pub fn reveal<'n>(&self, stored: &'n str) -> Cow<'n, str> {
        if !is_pseudonym(stored) {
            return stored.into();
        }
        self.known.get_or_init(|| self.job.cautions().paths.into_iter().collect()).reveal(stored)
    }
}
