//! Whose reads a file has, by its read groups, its name and the job's options.

use crate::Variants;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::path::Path;

/// A read group as a header lists it.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadGroup {
    pub id: Vec<u8>,
    /// Its `SM`, which may be empty.
    pub sample: Vec<u8>,
}

pub struct Samples {
    /// The distinct names. The first is for reads without a known group.
    pub names: Vec<String>,
    by_group: FxHashMap<Vec<u8>, u32>,
}

impl Samples {
    /// The sample of reads without a known group.
    pub const UNGROUPED: u32 = 0;

    /// Names the samples of the file at `path`, or says what is wrong and what to do.
    pub fn name(
        options: &Variants,
        path: &str,
        groups: &[ReadGroup],
    ) -> Result<Samples, (String, &'static str)> {
        let stem = Path::new(path).file_stem().and_then(|stem| stem.to_str()).unwrap_or(path);
        let sheet = options.prepared.0.sheet.as_ref();
        let named = |group| sheet.and_then(|sheet| sheet.sample(path, group));
        let ungrouped = if options.pileup.pooled { "pooled" } else { named(None).unwrap_or(stem) };

        let (mut names, mut by_group) = (vec![ungrouped.to_owned()], FxHashMap::default());
        let mut numbers = FxHashMap::from_iter([(ungrouped, Samples::UNGROUPED)]);
        for ReadGroup { id, sample: own } in groups {
            let sample = match named(Some(id)) {
                Some(in_sheet) => in_sheet,
                None if own.is_empty() || options.pileup.pooled => ungrouped,
                None => str::from_utf8(own).map_err(|_| {
                    ("a sample's name is not UTF-8".into(), "correct it with samtools reheader")
                })?,
            };
            let number = *numbers.entry(sample).or_insert_with(|| {
                names.push(sample.to_owned());
                names.len() as u32 - 1
            });
            if let Some(other) = by_group.insert(id.clone(), number).filter(|it| *it != number) {
                let (id, other) = (id.escape_ascii(), &names[other as usize]);
                let problem = format!("read group {id} is listed both as {other} and as {sample}");
                return Err((problem, "correct it with samtools reheader"));
            }
        }
        sheet.map_or(Ok(()), |sheet| sheet.check_groups(path, groups))?;
        // A misspelt name in the sheet must not leave reads quietly under their old sample.
        if sheet.is_some()
            && named(None).is_none()
            && groups.iter().all(|group| named(Some(&group.id)).is_none())
        {
            let problem = "the sample sheet names neither this file nor any of its read groups";
            return Err((problem.into(), "add a line for it"));
        }
        if let Some(name) =
            names.iter().find(|name| name.is_empty() || name.contains(['\t', '\n', '\r', '\0']))
        {
            let problem = format!("{name:?} cannot be the name of a sample in a VCF file");
            return Err((problem, "rename the file or the sample"));
        }
        Ok(Samples { names, by_group })
    }

    /// The sample of a group, if the header lists it.
    #[inline]
    pub fn of(&self, group: &[u8]) -> Option<u32> {
        self.by_group.get(group).copied()
    }

    /// The name that each of these groups has.
    pub fn by_group(&self, groups: &[ReadGroup]) -> Vec<&String> {
        let number = |group: &ReadGroup| self.of(&group.id).unwrap_or(Samples::UNGROUPED);
        groups.iter().map(|group| &self.names[number(group) as usize]).collect()
    }

    /// Whether the first sample gets a column even if it has no reads.
    pub fn declares_ungrouped(&self) -> bool {
        self.by_group.is_empty() || self.by_group.values().any(|it| *it == Samples::UNGROUPED)
    }

    /// The samples that get a column even if they have no reads.
    pub fn declared(&self) -> &[String] {
        &self.names[usize::from(!self.declares_ungrouped())..]
    }
}
