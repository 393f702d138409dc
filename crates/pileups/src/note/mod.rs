//! The note that each map leaves of its file's read groups, and of what it has made of them. From it a later job
//! learns without opening the file whether it can use that map's pileups, and which of them are whose.
//!
//! A cohort store keeps the notes, so this is a stored format: a [`Head`], a [`LaneMap`], [`Contigs`], and, if there
//! are any, a checksum of regions and whether the skipped contigs are decoys. Earlier releases wrote only the first, or the first three.

mod by_reads;
mod contigs;
mod copy;
mod hashed;
mod withheld;

pub use contigs::{Contigs, Skipped};

use crate::input::{Header, LaneMap, ReadGroup, named_by_group};
use crate::options::MapOptions;
use crate::selection::{SampleSheet, hash};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::ContentHash;
use std::collections::BTreeMap;

/// More would weigh on the report of a map output, though few jobs ask for them.
const MAX_MARKED_GROUPS: usize = 1024;

#[derive(Clone, Serialize, Deserialize)]
struct Head {
    read_groups: Vec<ReadGroup>,
    /// Whether the map may have met a read without a known group.
    has_rest: bool,
    /// Whether any of those has a group that the header does not list.
    saw_unlisted: bool,
    /// What a [note without a lane map](hashed) has in its place.
    hash_of_names: ContentHash,
    /// A hash of the file's [`marks`].
    marks: ContentHash,
    has_regions: bool,
    /// What the map skipped by an index. That moves its record boundaries, so its run joins up only
    /// with those that skipped exactly the same, even if another has all of its reads.
    index_chunks: Option<u64>,
}

impl Head {
    /// Reads the start of a note, and returns the rest of it too.
    fn read<'a>(options: &MapOptions<'_>, file: &str, note: &'a [u8]) -> Option<(Head, &'a [u8])> {
        let (mut head, rest) = postcard::take_from_bytes::<Head>(note).ok()?;
        head.reveal(options, file);
        Some((head, rest))
    }
}

#[derive(Clone)]
pub struct Note {
    head: Head,
    lanes: LaneMap,
    /// A note without these is of the reference that its store was made for, and of a map that skipped nothing.
    contigs: Option<Contigs>,
    /// Stands for the regions outside which it lacks reads. Without this, they are those that its store was made for.
    regions: Option<u64>,
}

impl Note {
    pub fn write(
        options: &MapOptions<'_>,
        file: &str,
        header: &Header,
        has_rest: bool,
        saw_unlisted: bool,
        passed_over_some: bool,
        contigs: Contigs,
    ) -> Vec<u8> {
        let has_undeclared = has_rest && !header.samples.lanes.declares_rest();
        let has_regions = options.regions.is_some()
            || options.ungrouped_regions.is_some() && (has_undeclared || passed_over_some);
        let head = Head {
            read_groups: header.read_groups.clone(),
            has_rest,
            saw_unlisted,
            hash_of_names: ContentHash::default(),
            marks: hash(&marks(options, &header.read_groups)),
            has_regions,
            index_chunks: options.index_chunks.checksum(file),
        };
        let regions = options.regions_checksum.filter(|_| has_regions);
        let note =
            Note { head, lanes: header.samples.lanes.clone(), contigs: Some(contigs), regions };
        note.encode(options, file)
    }

    /// Its bytes, which do not have the name of anybody who is withdrawn.
    fn encode(mut self, options: &MapOptions<'_>, file: &str) -> Vec<u8> {
        self.mask(options, file);
        self.into_bytes()
    }

    fn into_bytes(mut self) -> Vec<u8> {
        self.head.hash_of_names = ContentHash::default();
        let note = (&self.head, &self.lanes, &self.contigs);
        let skips_decoys = |own: &Contigs| own.are_decoys && !own.skipped.is_empty();
        let bytes = match (self.regions, self.contigs.as_ref().is_some_and(skips_decoys)) {
            (None, false) => postcard::to_stdvec(&note),
            end => postcard::to_stdvec(&(note, end)),
        };
        bytes.expect("a vector can grow")
    }

    /// Reads a note of a file. Those who know the `labels` that its maps gave can read more of the old ones.
    fn read(options: &MapOptions<'_>, file: &str, bytes: &[u8], labels: &[&str]) -> Option<Note> {
        let (head, rest) = Head::read(options, file, bytes)?;
        let (lanes, rest): (LaneMap, _) = match rest {
            [] => (hashed::recover(&head, options, file, labels)?, rest),
            _ => postcard::take_from_bytes(rest).ok()?,
        };
        let (mut contigs, rest): (Option<Contigs>, _) =
            if rest.is_empty() { (None, rest) } else { postcard::take_from_bytes(rest).ok()? };
        let (regions, are_decoys) =
            if rest.is_empty() { (None, false) } else { postcard::from_bytes(rest).ok()? };
        if let Some(contigs) = &mut contigs {
            contigs.are_decoys = are_decoys;
        }
        (lanes.lanes.len() == head.read_groups.len() + 1).then_some(Note {
            head,
            lanes,
            contigs,
            regions,
        })
    }

    /// What a job would make of the file, if it would look at the same reads as this map, and find no fault in them.
    fn lanes_of(&self, options: &MapOptions<'_>, file: &str) -> Option<LaneMap> {
        let Head { ref read_groups, has_rest, saw_unlisted, has_regions, .. } = self.head;
        let wanted = LaneMap::of_job(options, file, read_groups).ok()?;
        // Such a sample gets a column only if one of its reads lies in the job's regions.
        let has_undeclared = has_rest && !wanted.declares_rest();
        let wants_regions = options.regions.or(options.ungrouped_regions).is_some();
        let has_enough_places = match has_regions {
            true => {
                wants_regions
                    && self.regions.is_none_or(|own| Some(own) == options.regions_checksum)
            }
            false => !(has_undeclared && wants_regions),
        };
        // Only the reads tell whether a line of the sheet is meant for such a group.
        let names_others = |sheet: &SampleSheet| sheet.names_other_groups_than(read_groups);
        let is_alike = self.head.marks == hash(&marks(options, read_groups))
            && !(saw_unlisted && options.sheet.is_some_and(names_others))
            && !(has_rest && crate::input::misnames_ungrouped(options, file, read_groups))
            && has_enough_places
            && (options.skips_unknown
                || self.contigs.iter().all(|contigs| contigs.skipped.is_empty())
                || options.is_widened() && self.contigs.iter().all(Contigs::has_all_sites))
            && self.head.index_chunks == options.index_chunks.checksum(file);
        is_alike.then_some(wanted)
    }
}

/// The marks by which a job learns which of its sheet's read groups a file has. Those that the sheet does
/// not name are marked too unless there are very many, since the run may be kept for another sheet.
pub fn marks(options: &MapOptions<'_>, groups: &[ReadGroup]) -> Vec<u64> {
    let sheet = options.sheet;
    let is_due = |group: &&ReadGroup| {
        groups.len() <= MAX_MARKED_GROUPS || sheet.is_some_and(|it| it.names_group(&group.id))
    };
    groups.iter().filter(is_due).map(ReadGroup::mark).collect()
}

/// See [`sluice_mapreduce::Reusable::read_groups`]. A note has only hashes of those that tell of withheld reads.
pub fn read_groups_in(note: &[u8]) -> Option<Vec<sluice_mapreduce::DeclaredGroup>> {
    let (head, _) = postcard::take_from_bytes::<Head>(note).ok()?;
    let declared = |group: ReadGroup| {
        let is_masked = group.is_masked();
        let sample = String::from_utf8(group.sample).ok().filter(|_| !is_masked)?;
        Some(sluice_mapreduce::DeclaredGroup { id: group.id, sample })
    };
    head.read_groups.into_iter().map(declared).collect()
}

impl MapOptions<'_> {
    /// Whether a map of this file would now give the records, and skip the bytes, that the one which left `note` did.
    pub fn accepts(&self, file: &str, note: &[u8]) -> bool {
        Note::read(self, file, note, &[]).is_some_and(|note| {
            let wanted = note.lanes_of(self, file);
            wanted.is_some_and(|wanted| note.lanes.gives_same_records(&wanted, note.head.has_rest))
        })
    }

    /// See [`sluice_mapreduce::Reusable::named_by_group`].
    pub fn named_by_group(&self, file: &str, note: &[u8]) -> BTreeMap<String, String> {
        let head = Head::read(self, file, note);
        head.map(|(head, _)| named_by_group(self, file, &head.read_groups)).unwrap_or_default()
    }
}
