//! The files that a cohort's job needs, such as the packed reference. Each is known by its hash, so that a damaged copy
//! in a machine's cache never becomes the cohort's own.

use crate::pack::Hashing;
use crate::settings::Settings;
use crate::{Cohort, Snapshot};
use sluice_mapreduce::{ContentHash, Failure, Host, Result, unwritable};
use std::io::{self, Write};

/// Copies a file from the host's cache, which syncs nothing.
pub fn copy_checked(host: &Host, hash: ContentHash, out: &mut dyn Write) -> Result<()> {
    let mut out = Hashing::new(out);
    io::copy(&mut host.uploaded(hash, "the reference")?, &mut out).map_err(unwritable)?;
    if out.hasher.finish() == hash {
        return Ok(());
    }
    host.cache.iter().for_each(|cache| cache.remove(hash));
    Err(Failure::Retryable(
        "the reference in this machine's cache was damaged, and has been removed; repeat the command".into(),
    ))
}

impl Snapshot<'_> {
    /// Whether each stored file has its hash. Format 8 has stored them unchecked.
    pub fn has_sound_files(&self, settings: &Settings) -> Result<bool> {
        for (layer, hash) in (1..).zip(&settings.files) {
            if self.reader.hash_of(&self.manifest.settings, layer)? != *hash {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl Cohort {
    pub(crate) fn check_files(&self, snapshot: &Snapshot<'_>, settings: &Settings) -> Result<()> {
        match snapshot.has_sound_files(settings)? {
            true => Ok(()),
            false => Err(Failure::Fatal(format!(
                "{} has a damaged copy of its reference; repeat its `sluice cohort init`, which stores that again",
                self.url
            ))),
        }
    }

    /// Stores the files again, from the host's cache. Says whether no other command has come between.
    pub(crate) fn mend_files(
        &self,
        snapshot: &Snapshot<'_>,
        settings: &Settings,
        host: &Host,
    ) -> Result<bool> {
        let Some(ticket) = self.ticket(snapshot, |_| true)? else { return Ok(false) };
        let layers = self.write_settings(&ticket, settings, host)?;
        ticket.commit(|_, next| {
            Ok(std::mem::replace(&mut next.settings, layers.clone()) == snapshot.manifest.settings)
        })
    }
}
