//! Picks the pairs of files that are worth comparing.
//!
//! Each file gives some *keys*, and two files are compared only if they share enough of them. Files that give reads to
//! one sample are *suspects*, and give many more keys than others.
//!
//! The keys are sorted, and each file is paired only with the next that has the same. So the work grows with the
//! number of files, and not with that of their pairs, and needs no limit.

use super::sketch::MarkedRead;
use super::{ABSENT, SampledRead, name_key};
use crate::FileReads;
use std::collections::HashMap;
use xxhash_rust::xxh3::xxh3_64;

/// A sample's index has at most about so many marks. Each file gives fewer if there are hundreds.
const MAX_INDEXED_MARKS: usize = 1 << 20;
const MIN_MARKS_OF_FILE: usize = 16;

/// How much it says that two files share a key.
#[derive(Clone, Copy, PartialEq)]
enum Strength {
    Strong,
    Fair,
    Weak,
}

impl Strength {
    const ALL: [Strength; 3] = [Strength::Strong, Strength::Fair, Strength::Weak];

    /// Two files are compared if they share so many such keys.
    fn enough(self) -> usize {
        match self {
            Strength::Strong => 1,
            Strength::Fair => 3,
            Strength::Weak => 8,
        }
    }
}

/// Which of a job's files are suspects.
pub struct Suspects {
    files_by_owner: HashMap<u64, u32>,
    /// Whether some file has nothing but its name to say whose it is, and so may be anybody's.
    has_unnamed: bool,
}

impl Suspects {
    /// Those among these files. Their sketches are not looked at.
    pub fn among<'a>(files: impl IntoIterator<Item = &'a FileReads>) -> Suspects {
        let mut suspects = Suspects { files_by_owner: HashMap::new(), has_unnamed: false };
        for file in files {
            suspects.has_unnamed |= file.named_after_file.is_some();
            for (owner, _) in &file.sample.by_owner {
                *suspects.files_by_owner.entry(*owner).or_default() += 1;
            }
        }
        suspects
    }

    fn has_several_files(&self, owner: u64) -> bool {
        self.files_by_owner.get(&owner).is_some_and(|files| *files > 1)
    }

    /// Whether this file is one. The sketch of any other may be [abridged](super::ReadSketch::abridge).
    pub fn include(&self, file: &FileReads) -> bool {
        file.sample.by_owner.iter().any(|(owner, _)| self.has_several_files(*owner))
    }

    /// Calls `give` with each of a file's keys of this strength.
    fn keys(&self, file: &FileReads, strength: Strength, mut give: impl FnMut(u64)) {
        let mut of_read = |owner: u64, is_suspect: bool, read: &SampledRead| {
            self.keys_of_read(read, is_suspect.then_some(owner), strength, &mut give);
        };
        for (owner, reads) in &file.sample.by_owner {
            let is_suspect = self.has_several_files(*owner);
            reads.iter().for_each(|read| of_read(*owner, is_suspect, read));
        }
        if strength == Strength::Fair {
            for (owner, read) in &file.sample.by_name {
                of_read(*owner, self.has_several_files(*owner), read);
            }
            file.anchors.general_keys().for_each(&mut give);
        }
    }

    /// `suspect` is the read's owner, if that has other files too.
    fn keys_of_read(
        &self,
        read: &SampledRead,
        suspect: Option<u64>,
        strength: Strength,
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
        let anybody = self.has_unnamed.then_some(0);
        let any = Some(0);
        match strength {
            Strength::Strong => {
                key([content, given(read.qualities), any]);
                key([content, name, suspect]);
            }
            // Trimming changes the content, but seldom the stretch.
            Strength::Fair if read.has_unique_name => key([any, name, any]),
            Strength::Fair => {
                key([stretch, name, given(read.core)]);
                key([stretch, name, anybody.or(suspect)]);
            }
            Strength::Weak => {
                key([content, name.filter(|_| !read.has_unique_name), any]);
                key([content, any, suspect]);
                key([content, any, anybody]);
            }
        }
    }
}

/// The numbers of the files to compare, in ascending order.
pub fn pairs_to_compare(files: &[&FileReads]) -> Vec<[usize; 2]> {
    let suspects = Suspects::among(files.iter().copied());
    let mut pairs = Vec::new();
    for strength in Strength::ALL {
        let mut index = Index::for_files(files.len());
        for (number, file) in files.iter().enumerate() {
            suspects.keys(file, strength, |key| index.add(key, number));
        }
        pairs.extend(index.neighbours(|_| strength.enough()));
    }
    // The marks of a sketch are too many to be keys in the whole job's index, so each sample has an index of its own.
    let mut by_owner = HashMap::<u64, Vec<usize>>::new();
    for (number, file) in files.iter().enumerate() {
        let owners = file.sample.by_owner.iter().map(|(owner, _)| *owner);
        for owner in owners.filter(|owner| suspects.has_several_files(*owner)) {
            by_owner.entry(owner).or_default().push(number);
        }
    }
    let mut groups = Vec::from_iter(by_owner.into_values());
    groups.sort_unstable();
    groups.dedup();
    pairs.extend(groups.iter().flat_map(|group| pairs_by_sketches(files, group)));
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
        let enough = Strength::Fair.enough();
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
