//! Picks the pairs of files that are worth comparing.
//!
//! Each file gives some *keys*, and two files are compared only if they share enough of them. Files that give reads to
//! one sample are *suspects*, and give many more keys than others.
//!
//! The keys are sorted, and each file is paired only with the next that has the same. So the work grows with the
//! number of files, and not with that of their pairs, and needs no limit.

use super::sketch::MarkedRead;
use super::{ABSENT, ReadSample, SampledRead, name_key};
use crate::FileReads;
use crate::fingerprint::share_out;
use std::collections::HashMap;
use xxhash_rust::xxh3::xxh3_64;

/// A sample's index has at most about so many marks. Each file gives fewer if there are hundreds.
const MAX_INDEXED_MARKS: usize = 1 << 20;
const MIN_MARKS_OF_FILE: usize = 16;

/// The kinds of key by which a file is sought among all others. A cohort store has an index of each.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum KeyKind {
    /// One of its samples.
    Sample,
    /// A read's content with its qualities.
    Strong,
    /// What trimming seldom changes about a read.
    Fair,
    /// A read's content with a name that may be a mere number.
    Weak,
    /// This and the next tell only of files that may be of one sample, as any is with one that has no sample's name.
    FairBesideUnnamed,
    /// A read's content alone.
    WeakBesideUnnamed,
}

impl KeyKind {
    /// All of them.
    pub const ALL: [KeyKind; 6] = {
        use KeyKind::*;
        [Sample, Strong, Fair, Weak, FairBesideUnnamed, WeakBesideUnnamed]
    };

    /// Two files are compared if they share so many such keys.
    pub fn enough(self) -> usize {
        match self {
            KeyKind::Sample | KeyKind::Strong => 1,
            KeyKind::Fair | KeyKind::FairBesideUnnamed => 3,
            KeyKind::Weak | KeyKind::WeakBesideUnnamed => 8,
        }
    }

    /// Whether files of different samples are paired by these keys, in a job that has an unnamed file or has none.
    pub fn pairs_files(self, has_unnamed: bool) -> bool {
        match self {
            KeyKind::Sample => false,
            KeyKind::Strong | KeyKind::Fair | KeyKind::Weak => true,
            KeyKind::FairBesideUnnamed | KeyKind::WeakBesideUnnamed => has_unnamed,
        }
    }
}

impl FileReads {
    /// Its keys of one kind, each once. They are stored, and so must stay as they are.
    pub fn keys(&self, kind: KeyKind) -> Vec<u64> {
        let mut keys = Vec::new();
        if kind == KeyKind::Sample {
            let names = self.lanes.keys().chain(&self.named_after_file);
            keys.extend(names.map(|name| ReadSample::owner(name.as_bytes())));
            keys.extend(self.sample.owners());
        } else {
            self.give_keys(kind, |_| None, |key| keys.push(key));
        }
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    /// `suspect` gives back an owner that has other files too. Its reads give more keys.
    fn give_keys(
        &self,
        kind: KeyKind,
        suspect: impl Fn(u64) -> Option<u64>,
        mut give: impl FnMut(u64),
    ) {
        for (owner, reads) in &self.sample.by_owner {
            let suspect = suspect(*owner);
            reads.iter().for_each(|read| keys_of_read(read, suspect, kind, &mut give));
        }
        if let KeyKind::Fair | KeyKind::FairBesideUnnamed = kind {
            for (owner, read) in &self.sample.by_name {
                keys_of_read(read, suspect(*owner), kind, &mut give);
            }
        }
        if kind == KeyKind::Fair {
            self.anchors.general_keys().for_each(give);
        }
    }
}

fn keys_of_read(
    read: &SampledRead,
    suspect: Option<u64>,
    kind: KeyKind,
    give: &mut impl FnMut(u64),
) {
    let mut key = |parts: [Option<u64>; 3]| {
        if let [Some(first), Some(second), Some(third)] = parts {
            give(xxh3_64([first, second, third].map(u64::to_le_bytes).as_flattened()));
        }
    };
    let given = |mark: u32| (mark != ABSENT).then_some(u64::from(mark));
    let (contig, stretch, _) = name_key(read.place, 0);
    let stretch = Some(u64::from(contig) << 32 | u64::from(stretch));
    let content = Some(read.rank);
    let name = given(read.name);
    let number = name.filter(|_| !read.has_unique_name);
    let any = Some(0);
    match kind {
        KeyKind::Sample => {}
        KeyKind::Strong => {
            key([content, given(read.qualities), any]);
            key([content, name, suspect]);
        }
        KeyKind::Fair if read.has_unique_name => key([any, name, any]),
        // Trimming changes the content, but seldom the stretch.
        KeyKind::Fair => {
            key([stretch, name, given(read.core)]);
            key([stretch, name, suspect]);
        }
        KeyKind::Weak => {
            key([content, number, any]);
            key([content, any, suspect]);
        }
        KeyKind::FairBesideUnnamed => key([stretch, number, any]),
        KeyKind::WeakBesideUnnamed => key([content, any, any]),
    }
}

/// The numbers of the files to compare, in ascending order.
pub fn pairs_to_compare(files: &[&FileReads], threads: usize) -> Vec<[usize; 2]> {
    let mut by_owner = HashMap::<u64, Vec<usize>>::new();
    for (number, file) in files.iter().enumerate() {
        file.sample.owners().for_each(|owner| by_owner.entry(owner).or_default().push(number));
    }
    by_owner.retain(|_, files| files.len() > 1);
    let suspect = |owner| by_owner.contains_key(&owner).then_some(owner);
    let has_unnamed = files.iter().any(|file| file.named_after_file.is_some());
    let by_kind = |kind: &KeyKind| {
        let mut index = Index::for_files(files.len());
        for (number, file) in files.iter().enumerate() {
            file.give_keys(*kind, suspect, |key| index.add(key, number));
        }
        index.neighbours(|_| kind.enough())
    };
    let kinds =
        Vec::from_iter(KeyKind::ALL.into_iter().filter(|kind| kind.pairs_files(has_unnamed)));
    let by_kinds = |kinds: &[KeyKind]| Vec::from_iter(kinds.iter().flat_map(by_kind));
    let mut pairs = share_out(&kinds, threads, by_kinds).concat();
    // The marks of a sketch are too many to be keys in the whole job's index, so each sample has an index of its own.
    let mut groups = Vec::from_iter(by_owner.into_values());
    groups.sort_unstable();
    groups.dedup();
    let by_groups = |some: &[Vec<usize>]| {
        Vec::from_iter(some.iter().flat_map(|group| pairs_by_sketches(files, group)))
    };
    pairs.extend(share_out(&groups, threads, by_groups).concat());
    pairs.sort_unstable();
    pairs.dedup();
    pairs
}

/// The pairs among these files whose sketches or anchors have a few marks in common, or all that one has.
fn pairs_by_sketches(files: &[&FileReads], group: &[usize]) -> Vec<[usize; 2]> {
    let most = (MAX_INDEXED_MARKS / group.len()).max(MIN_MARKS_OF_FILE);
    let mut index = Index::for_files(group.len());
    let mut needed = Vec::new();
    for (member, &file) in group.iter().enumerate() {
        let mut reads = files[file].sketch.marks.unpack();
        let enough = KeyKind::Fair.enough();
        needed.push(if reads.is_empty() { enough } else { reads.len().min(enough) });
        if reads.len() > most {
            reads.select_nth_unstable_by_key(most, MarkedRead::priority);
        }
        for read in reads.iter().take(most) {
            // Trimming may move a probe a little.
            let key = [read.probe >> 12, read.mark.into()].map(u64::to_le_bytes);
            index.add(xxh3_64(key.as_flattened()), member);
        }
        files[file].anchors.keys(most).for_each(|key| index.add(key, member));
    }
    let pairs = index.neighbours(|[one, other]| needed[one].min(needed[other]));
    pairs.into_iter().map(|pair| pair.map(|member| group[member])).collect()
}

/// Keys, each with the number of its file in its lowest bits.
struct Index {
    entries: Vec<u64>,
    file_mask: u64,
}

impl Index {
    fn for_files(files: usize) -> Index {
        Index { entries: Vec::new(), file_mask: files.next_power_of_two() as u64 - 1 }
    }

    fn add(&mut self, key: u64, file: usize) {
        self.entries.push(key & !self.file_mask | file as u64);
    }

    /// The pairs of files that are next to each other among those with one key, at least as often as they need.
    fn neighbours(self, times: impl Fn([usize; 2]) -> usize) -> Vec<[usize; 2]> {
        let Index { mut entries, file_mask } = self;
        entries.sort_unstable();
        entries.dedup();
        let alike = entries.windows(2).filter(|pair| pair[0] ^ pair[1] <= file_mask);
        let files = alike.map(|pair| [pair[0], pair[1]].map(|entry| (entry & file_mask) as u32));
        let mut pairs = Vec::from_iter(files);
        pairs.sort_unstable();
        let counted = pairs.chunk_by(PartialEq::eq);
        let counted = counted.map(|same| (same[0].map(|file| file as usize), same.len()));
        counted.filter(|(pair, count)| *count >= times(*pair)).map(|(pair, _)| pair).collect()
    }
}
