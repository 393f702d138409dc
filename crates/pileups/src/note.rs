//! The note that each map leaves of its file's read groups. From it a later job works out the names of
//! the samples again without opening the file, and so learns whether it can use that map's pileups.

use crate::input::{Group, Header, ReadGroup, Samples, as_withdrawn, pseudonym};
use crate::options::MapOptions;
use crate::selection::{SampleChoice, SampleSheet, checksum, hash};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::ContentHash;
use std::borrow::Cow;
use std::collections::BTreeMap;

/// More would weigh on the report of a map output, though few jobs ask for them.
const MAX_MARKED_GROUPS: usize = 1024;

#[derive(Serialize, Deserialize)]
pub struct Note<'a> {
    read_groups: Cow<'a, [ReadGroup]>,
    /// Whether a read was counted for the sample of reads without a known group.
    saw_ungrouped: bool,
    /// Whether any of those has a group that the header does not list.
    saw_unlisted: bool,
    names: ContentHash,
    /// A hash of the file's [`marks`].
    marks: ContentHash,
    has_regions: bool,
    /// What the map skipped by an index. That moves its record boundaries, so its run joins up only
    /// with those that skipped exactly the same, even if another has all of its reads.
    index_chunks: Option<u64>,
}

impl Note<'_> {
    pub fn write(
        options: &MapOptions<'_>,
        file: &str,
        header: &Header,
        saw_ungrouped: bool,
        saw_unlisted: bool,
    ) -> Vec<u8> {
        let note = Note {
            read_groups: Cow::Borrowed(&header.read_groups),
            saw_ungrouped,
            saw_unlisted,
            names: names_in_use(&header.samples, &header.read_groups, saw_ungrouped),
            marks: hash(&marks(options, &header.read_groups)),
            has_regions: options.regions.is_some(),
            index_chunks: options.index_chunks.checksum(file),
        };
        note.encode(options, file, &header.samples)
    }

    /// Its bytes, which do not have the name of anybody who is withdrawn.
    fn encode(mut self, options: &MapOptions<'_>, file: &str, samples: &Samples) -> Vec<u8> {
        if let Some(groups) = samples.without_withdrawn_names(options, &self.read_groups)
            && let Ok(samples) = Samples::name(options, file, &groups)
        {
            // A later sheet may lack her line.
            let samples = samples.with_pseudonyms(options);
            self.names = names_in_use(&samples, &groups, self.saw_ungrouped);
            self.read_groups = groups.into();
        }
        postcard::to_stdvec(&self).expect("a vector can grow")
    }
}

/// The marks by which a job learns which of its sheet's read groups a file has. Those that the sheet does
/// not name are marked too unless there are very many, since the run may be kept for another sheet.
pub fn marks(options: &MapOptions<'_>, groups: &[ReadGroup]) -> Vec<u64> {
    let sheet = options.sheet;
    let is_due = |id: &&[u8]| {
        groups.len() <= MAX_MARKED_GROUPS || sheet.is_some_and(|it| it.names_group(id))
    };
    groups.iter().map(|group| &group.id[..]).filter(is_due).map(|id| checksum(&id)).collect()
}

/// A hash of every name that can be in a run's keys, labels or fingerprints.
fn names_in_use(samples: &Samples, groups: &[ReadGroup], saw_ungrouped: bool) -> ContentHash {
    let ungrouped = saw_ungrouped.then(|| &samples.names[Samples::UNGROUPED as usize]);
    let after_file = samples.named_after_file(saw_ungrouped);
    let names = hash(&(samples.by_group(groups), samples.declared(), ungrouped, after_file));
    samples.omissions(saw_ungrouped).map_or(names, |omissions| hash(&(names, omissions)))
}

impl MapOptions<'_> {
    /// Whether a note with these `names` was made with these samples. A carved one may know a withdrawn sample
    /// only by her pseudonym.
    fn has_names(&self, note: &Note<'_>, samples: Samples) -> bool {
        let is_same = |samples: &_| {
            note.names == names_in_use(samples, &note.read_groups, note.saw_ungrouped)
        };
        is_same(&samples) || is_same(&samples.with_pseudonyms(self))
    }

    /// How a file's samples were named before a withdrawal, and the groups by which this job can leave her out.
    fn around_withdrawal(
        &self,
        file: &str,
        groups: &[ReadGroup],
    ) -> Option<(Samples, Vec<ReadGroup>)> {
        if let Ok(samples) = Samples::name(self, file, groups) {
            return Some((samples, groups.to_vec()));
        }
        let before = MapOptions { choice: &SampleChoice::default(), ..*self };
        Samples::name(&before, file, groups).ok().zip(as_withdrawn(self.choice, file, groups))
    }

    /// See [`sluice_mapreduce::cohort::Summarizes::withdrawn_labels`].
    pub fn withdrawn_labels(&self, file: &str, note: &[u8]) -> Option<Vec<String>> {
        let note = postcard::from_bytes::<Note<'_>>(note).ok()?;
        let (before, groups) = self.around_withdrawal(file, &note.read_groups)?;
        let left_out = Samples::name(self, file, &groups).ok()?.left_out;
        let listed = groups.iter().filter_map(|group| before.group(&group.id));
        let all = listed.chain(note.saw_ungrouped.then_some(Group::UNKNOWN));
        let hers = all.filter(|group| left_out.has(*group));
        Some(hers.map(|group| before.names[group.sample as usize].clone()).collect())
    }

    /// Whether a map of this file would now name its samples, and skip its bytes, as the one that left `note` did.
    pub fn accepts(&self, file: &str, note: &[u8]) -> bool {
        let Ok(note) = postcard::from_bytes::<Note<'_>>(note) else { return false };
        let Note {
            ref read_groups, saw_ungrouped, saw_unlisted, has_regions, index_chunks, ..
        } = note;
        let Ok(samples) = Samples::name(self, file, read_groups) else { return false };
        // Such a sample gets a column only if one of its reads lies in the job's regions.
        let has_undeclared = saw_ungrouped && !samples.declares_ungrouped();
        // Only the reads tell whether a line of the sheet is meant for such a group.
        let names_others = |sheet: &SampleSheet| sheet.names_other_groups_than(read_groups);
        self.has_names(&note, samples)
            && note.marks == hash(&marks(self, read_groups))
            && !(saw_unlisted && self.sheet.is_some_and(names_others))
            && !(has_undeclared && has_regions != self.regions.is_some())
            && index_chunks == self.index_chunks.checksum(file)
    }

    /// See [`sluice_mapreduce::cohort::Summarizes::narrow_note`].
    pub fn narrow_note(
        &self,
        file: &str,
        note: &[u8],
        had: &[&str],
        kept: &[&str],
    ) -> Option<(Vec<u8>, Vec<u64>)> {
        let mut note = postcard::from_bytes::<Note<'_>>(note).ok()?;
        let (before, groups) = self.around_withdrawal(file, &note.read_groups)?;
        let (groups, saw_ungrouped) = (&groups, note.saw_ungrouped);
        let samples = Samples::name(self, file, groups).ok()?;
        let narrowed = before.with_only(kept, groups, saw_ungrouped);
        if narrowed.omissions(saw_ungrouped) != samples.omissions(saw_ungrouped)
            || !self.has_names(&note, narrowed.with_only(had, groups, saw_ungrouped))
        {
            return None;
        }
        note.names = names_in_use(&samples, groups, saw_ungrouped);
        note.read_groups = groups.clone().into();
        let counts_ungrouped = saw_ungrouped && !samples.left_out.has(Group::UNKNOWN);
        let premises = self.premises(file, (&samples, groups), saw_ungrouped, counts_ungrouped);
        Some((note.encode(self, file, &samples), premises))
    }

    /// The premises of a map that has met reads without a known group or has not, and has counted them or has not.
    pub(crate) fn premises(
        &self,
        file: &str,
        (samples, groups): (&Samples, &[ReadGroup]),
        met_ungrouped: bool,
        counts_ungrouped: bool,
    ) -> Vec<u64> {
        // A note has only the pseudonym, and must give the same.
        let hide = |name: &String| match self.choice.rules.withholds(name) {
            true => pseudonym(name),
            false => name.clone(),
        };
        // A sample sheet grows every night, so each file says what the sheet has made of it.
        let by_group = Vec::from_iter(samples.by_group(groups).into_iter().map(hide));
        let mut premises = vec![checksum(&(by_group, samples.declared()))];
        premises.extend(samples.omissions(met_ungrouped).map(|omissions| checksum(&omissions)));
        // A wrong index loses reads. Having none is a premise too, since it may have been deleted.
        premises.push(checksum(&self.index_chunks.checksum(file)));
        // A sample that the header declares must not seem to have changed because some regions lack her reads.
        if counts_ungrouped || samples.declares_ungrouped() {
            premises.push(checksum(&samples.names[Samples::UNGROUPED as usize]));
        }
        premises
    }

    /// See [`sluice_mapreduce::Reusable::named_by_group`].
    pub fn named_by_group(&self, file: &str, note: &[u8]) -> BTreeMap<String, String> {
        let note = postcard::from_bytes::<Note<'_>>(note).ok();
        let samples = note.and_then(|note| Samples::name(self, file, &note.read_groups).ok());
        samples.map(|samples| samples.named_by_group).unwrap_or_default()
    }
}
