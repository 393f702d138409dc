//! Compares a version's new members with the others, as [`compare_reads`] does the files of any other job.
//!
//! Only the records of [suspects](super::suspects) are read, and only some hundreds at a time. So neither the time nor the
//! memory depends much on the cohort's size. journal/same-reads-twice.md has the figures.

use super::batch::Batches;
use super::ledger::{Entry, for_each_record};
use super::ledger_index::{LedgerIndex, shorten};
use super::suspects::{self, Groups};
use super::{Members, Schema};
use crate::{FileReads, Result};
use rustc_hash::{FxHashMap, FxHashSet};
use sluice_protocol::{KeyKind, MemberId, Suspects, compare_reads};
use std::collections::BTreeSet;

/// Groups are compared together until they have so many members.
const MEMBERS_AT_ONCE: usize = 512;

/// What a comparison has found.
#[derive(Default)]
pub struct Verdict {
    /// Why the version must be refused.
    pub refusal: Option<String>,
    /// The renamed members that may have the same reads as another file of their label. The checksums of a file's
    /// reads depend on its labels, so only its map can tell. Their numbers and their first names do not.
    pub doubtful: Vec<MemberId>,
    /// The members of which only their files can tell.
    pub suspects: BTreeSet<Suspects>,
}

/// A comparison among the members of a version.
pub struct Comparison<'a> {
    pub schema: &'a dyn Schema,
    pub batches: &'a Batches<'a>,
    pub index: &'a LedgerIndex<'a>,
    pub members: &'a Members,
}

impl Comparison<'_> {
    /// Compares the `new` members with all. A sample that has lost one of its `earlier` files is compared again, since
    /// one of the others may be the sum of the rest.
    pub fn of_reads(&self, new: &Members, earlier: &Members) -> Result<Verdict> {
        let changed = new.union(&earlier.difference(self.members));
        let groups = suspects::by_samples(self.index, self.members, &changed)?;
        self.judge(groups, suspects::by_keys(self.index, self.members, new)?, Some(new))
    }

    /// Only refuses two files that would be one sample by their names, and of which one is `new`.
    pub fn of_names(&self, new: &Members) -> Result<Verdict> {
        let unnamed = self.index.unnamed(self.members);
        let groups = suspects::by_samples(self.index, &unnamed, &unnamed.intersection(new))?;
        self.judge(groups, Vec::new(), None)
    }

    /// It compares the reads only if it is told which members are `new`.
    fn judge(
        &self,
        groups: Groups,
        pairs: Vec<[MemberId; 2]>,
        new: Option<&Members>,
    ) -> Result<Verdict> {
        let compares_reads = new.is_some();
        let renamed =
            if compares_reads { self.index.renamed(self.members) } else { Members::default() };
        let mut verdict = Verdict::default();
        let mut round = Groups::new();
        let mut round_members = 0;
        let pairs = pairs.into_iter().map(|pair| (pair.into(), Vec::new()));
        let mut all = groups.into_iter().chain(pairs).peekable();
        while let Some((group, samples)) = all.next() {
            round_members += group.len();
            round.insert(group, samples);
            if round_members < MEMBERS_AT_ONCE && all.peek().is_some() {
                continue;
            }
            round_members = 0;
            let records = self.read(&round)?;
            for group in std::mem::take(&mut round).into_keys() {
                let file = |member| (&*records[member].0, records[member].1.clone());
                let files = Vec::from_iter(group.iter().map(file));
                verdict.refusal =
                    verdict.refusal.or_else(|| compare_reads(&files, compares_reads).err());
                verdict.doubtful.extend(may_repeat_reads(&group, &files, &renamed));
                if let Some(new) = new {
                    let reads = group.iter().copied().zip(files.iter().map(|(_, reads)| reads));
                    let is_new = |member| new.contains(member);
                    verdict.suspects.extend(Suspects::among(&Vec::from_iter(reads), is_new));
                }
            }
            // A doubt comes before a refusal, so it must still be sought.
            if verdict.refusal.is_some() && renamed.is_empty() {
                break;
            }
        }
        Ok(verdict)
    }

    /// The name and the reads of each member of these groups.
    fn read(&self, groups: &Groups) -> Result<FxHashMap<MemberId, (String, FileReads)>> {
        let samples = FxHashSet::from_iter(groups.values().flatten().copied());
        let pairs = groups.iter().filter(|(_, samples)| samples.is_empty());
        let paired = FxHashSet::from_iter(pairs.flat_map(|(pair, _)| pair));
        let members = groups.keys().flatten().copied().collect();
        let mut records = FxHashMap::default();
        for_each_record(self.schema, self.batches, &members, |member, record| {
            let entry = Entry::parse(record)?;
            let mut reads = entry.reads()?;
            // Pooled people are one label, but no suspects.
            let is_sought = |owner| samples.contains(&shorten(KeyKind::Sample, owner));
            if !paired.contains(&member) && !reads.sample.owners().any(is_sought) {
                reads.keep_only_sums();
            }
            records.insert(member, (entry.name.to_owned(), reads));
            Ok(())
        })?;
        Ok(records)
    }
}

/// The [doubtful](Verdict::doubtful) members of a group, which has these files.
fn may_repeat_reads(
    group: &[MemberId],
    files: &[(&str, FileReads)],
    renamed: &Members,
) -> Vec<MemberId> {
    let copies = || group.iter().zip(files).filter(|(member, _)| renamed.contains(**member));
    let labels = BTreeSet::from_iter(copies().flat_map(|(_, (_, reads))| reads.lanes.keys()));
    let mut doubtful = Vec::new();
    for label in labels {
        let own = files.iter().filter(|(_, reads)| reads.lanes.contains_key(label));
        let outlines = Vec::from_iter(own.map(|(name, reads)| (*name, reads.outline_of(label))));
        if compare_reads(&outlines, true).is_err() {
            let of_label = copies().filter(|(_, (_, reads))| reads.lanes.contains_key(label));
            doubtful.extend(of_label.map(|(member, _)| *member));
        }
    }
    doubtful
}
