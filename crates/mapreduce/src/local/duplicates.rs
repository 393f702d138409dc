//! Refusing input files with equal content, for a job that [asks for that](crate::Job::refuses_equal_inputs).
//!
//! Only files of one length are read, and to their ends only if their starts are equal too.

use super::Executor;
use super::files::InputFile;
use super::mapping::OnBadFile;
use crate::{ContentHash, Failure, ReadAt, Result};
use sluice_protocol::{HEAD_BYTES, MAX_HEADER_BYTES, equal_inputs, refuse_gzipped_copies};
use std::collections::BTreeMap;

impl Executor<'_> {
    pub(super) fn refuse_equal_files(&self, files: &[InputFile]) -> Result<()> {
        let names = files.iter().map(|file| (None, file.name.as_str(), file.bytes));
        refuse_gzipped_copies(names).map_err(Failure::Input)?;
        let mut groups = vec![Vec::from_iter(files.iter().filter(|file| file.bytes > 0))];
        for first_bytes in [0, HEAD_BYTES, u64::MAX] {
            let hashed = self.each(groups.concat(), |file| Ok((hash(file, first_bytes)?, file)))?;
            let mut alike = BTreeMap::<_, Vec<_>>::new();
            for (hash, file) in hashed {
                alike.entry((file.bytes, hash)).or_default().push(file);
            }
            groups = alike.into_values().filter(|group| group.len() > 1).collect();
        }
        for group in groups {
            let mut first: Option<&InputFile> = None;
            for file in group {
                if self.has_records(file)?
                    && let Some(first) = first.replace(file)
                {
                    return Err(Failure::Input(equal_inputs(&first.name, &file.name)));
                }
            }
        }
        Ok(())
    }

    /// A bad file has none here, and is named when the job maps it.
    fn has_records(&self, file: &InputFile) -> Result<bool> {
        if file.bytes > MAX_HEADER_BYTES {
            return Ok(true);
        }
        let (mapped, _) =
            self.map_files(std::slice::from_ref(file), None, OnBadFile::ReadOn, &drop)?;
        Ok(mapped.iter().flatten().any(|result| result.run.bytes() > 0))
    }
}

fn hash(file: &InputFile, first_bytes: u64) -> Result<ContentHash> {
    let opened = file.open()?;
    ContentHash::of_reads(first_bytes.min(file.bytes), |at, buffer| opened.read_at(at, buffer))
}
