//! Tells when two files would give a sample the same reads, or would be one sample only by their names.
//!
//! A mapper sums up the reads of each read group in a [`Fingerprint`], which depends neither on their
//! order nor on the file's format or splits. Fingerprints add up, so that of a merged file is the sum
//! of its lanes'. They travel with the runs, kept ones too, and are compared once all of the input is
//! mapped, on a cluster as on one machine. See journal/same-reads-twice.md.

use crate::RecordTotals;
use crate::cautions::quoted;
use serde::{Deserialize, Serialize};
use std::cmp::{Ordering, Reverse};
use std::collections::{BTreeMap, HashMap};
use std::ops::AddAssign;

/// The steps that one job may spend on looking for lanes that add up to a merged file. The leader does
/// nothing else meanwhile.
const MAX_SEARCH_STEPS: usize = 1 << 23;

/// Stands for some reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint {
    /// Their number, and the sum of a hash of each one's position, strand and bases.
    pub totals: RecordTotals,
    /// Those at the lowest position, unless there are no reads.
    pub first: Option<FirstReads>,
}

/// The reads at one position. Lanes of amplicons can agree in all positions and bases, but then differ
/// here. All names would tell no more, and are costly to get from CRAM.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstReads {
    /// Their contig and position.
    pub place: u64,
    /// The wrapping sum of the hashes of their names, if each has one.
    pub names: Option<u64>,
    /// The same of their qualities, which decide where names are lacking.
    pub qualities: u64,
}

impl AddAssign for Fingerprint {
    #[inline]
    fn add_assign(&mut self, other: Fingerprint) {
        self.totals += other.totals;
        let Some(theirs) = other.first else { return };
        let Some(ours) = &mut self.first else { return self.first = other.first };
        match theirs.place.cmp(&ours.place) {
            Ordering::Less => *ours = theirs,
            Ordering::Equal => {
                ours.names = ours.names.zip(theirs.names).map(|(a, b)| a.wrapping_add(b));
                ours.qualities = ours.qualities.wrapping_add(theirs.qualities);
            }
            Ordering::Greater => {}
        }
    }
}

impl Fingerprint {
    fn has_the_reads_of(&self, other: &Fingerprint) -> bool {
        let Some((ours, theirs)) = self.first.zip(other.first) else { return false };
        let by_names = ours.names.zip(theirs.names).map(|(a, b)| a == b);
        self.totals == other.totals && by_names.unwrap_or(ours.qualities == theirs.qualities)
    }
}

/// The reads of one read group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lane {
    /// Those that count. A copy from which the others were removed has the same.
    pub counted: Fingerprint,
    /// Those, and the ones that a filter drops. A copy with its duplicates marked has the same.
    pub mapped: Fingerprint,
}

impl AddAssign for Lane {
    fn add_assign(&mut self, other: Lane) {
        self.counted += other.counted;
        self.mapped += other.mapped;
    }
}

/// What some splits of one file have given to which samples.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileReads {
    /// By sample, and then by a number that all splits of the file give the read group. A file of very
    /// many samples has them all under the empty name.
    pub lanes: BTreeMap<String, BTreeMap<u32, Lane>>,
    /// The sample that has its name from the file's, and from nothing else.
    pub named_after_file: Option<String>,
    /// The read groups that got their sample by their ID alone, each with the sample that the file says.
    pub named_by_group: BTreeMap<String, String>,
}

impl FileReads {
    /// Adds what other splits of the file have given.
    pub fn absorb(&mut self, other: &FileReads) {
        for (sample, lanes) in &other.lanes {
            let ours = self.lanes.entry(sample.clone()).or_default();
            lanes.iter().for_each(|(group, lane)| *ours.entry(*group).or_default() += *lane);
        }
        if self.named_by_group.is_empty() {
            self.named_by_group.clone_from(&other.named_by_group);
        }
        if self.named_after_file.is_none() {
            self.named_after_file.clone_from(&other.named_after_file);
        }
    }
}

/// Says why a job over these whole files, each with its name, must fail.
pub fn compare_reads(files: &[(&str, FileReads)], refuses_duplicates: bool) -> Result<(), String> {
    if refuses_duplicates {
        refuse_duplicates(files)?;
    }
    let (mut namesakes, mut owners) = (HashMap::new(), HashMap::new());
    for (file, reads) in files {
        for (group, owner) in &reads.named_by_group {
            if let Some((other, theirs)) = owners.insert(group, (file, owner))
                && theirs != owner
            {
                let [group, theirs, owner] = [group, theirs, owner].map(|name| quoted(name));
                return Err(format!(
                    "the sample sheet names read group {group}, which is {theirs} in {other} and \
                     {owner} in {file}; give each file a line of its own"
                ));
            }
        }
        let Some(sample) = &reads.named_after_file else { continue };
        if let Some(other) = namesakes.insert(sample, file) {
            return Err(format!(
                "{other} and {file} would become the one sample {}, only because their names are \
                 equal; say who they are with --sample-sheet",
                quoted(sample)
            ));
        }
    }
    Ok(())
}

/// Reads of one sample, and the number of their file.
type Portion = (Fingerprint, usize);

/// What the files give one sample.
#[derive(Default)]
struct Portions {
    /// All that each file gives.
    files: Vec<Portion>,
    /// Each read group of a file that has several.
    groups: Vec<Portion>,
}

fn refuse_duplicates(files: &[(&str, FileReads)]) -> Result<(), String> {
    let views: [fn(&Lane) -> Fingerprint; 2] = [|lane| lane.counted, |lane| lane.mapped];
    for view in views {
        let mut samples = BTreeMap::<_, Portions>::new();
        for (file, (_, reads)) in files.iter().enumerate() {
            for (sample, lanes) in &reads.lanes {
                let (portions, mut whole) = (samples.entry(sample).or_default(), Lane::default());
                lanes.values().for_each(|lane| whole += *lane);
                let portion = |lane: &Lane| lane.counted.first.map(|_| (view(lane), file));
                portions.files.extend(portion(&whole));
                if lanes.len() > 1 {
                    portions.groups.extend(lanes.values().filter_map(portion));
                }
            }
        }
        samples.retain(|_, portions| portions.files.len() > 1);
        let searches: usize = samples.values().map(|all| all.files.len() + all.groups.len()).sum();
        for (sample, mut portions) in samples {
            let steps = MAX_SEARCH_STEPS / searches;
            let Some((file, others)) = portions.equal_pair().or_else(|| portions.merged(steps))
            else {
                continue;
            };
            let shown = Vec::from_iter(others.iter().take(10).map(|other| files[*other].0));
            let more = if others.len() > shown.len() { " and others" } else { "" };
            let whom = match sample.is_empty() {
                true => "their samples".into(),
                false => format!("the sample {}", quoted(sample)),
            };
            return Err(format!(
                "{} gives {whom} the same reads as {}{more}, so they would count twice; \
                 leave either out, or give --allow-duplicates",
                files[file].0,
                shown.join(" with ")
            ));
        }
    }
    Ok(())
}

impl Portions {
    /// A file, and another one that has all of its reads or of one of its groups'.
    fn equal_pair(&self) -> Option<(usize, Vec<usize>)> {
        /// How a portion can be recognized, besides by its totals.
        #[derive(PartialEq, Eq, Hash)]
        enum Sign {
            Names(u64),
            QualitiesOfNamed(u64),
            QualitiesOfNameless(u64),
        }
        use Sign::*;
        let mut portions = Vec::from_iter(self.files.iter().chain(&self.groups));
        portions.sort_by_key(|(_, file)| *file);
        let mut earliest = HashMap::new();
        for &(Fingerprint { totals, first }, file) in portions {
            let Some(FirstReads { names, qualities, .. }) = first else { continue };
            let key = |sign| (totals.records, totals.checksum, sign);
            let sought =
                [names.map_or(QualitiesOfNamed(qualities), Names), QualitiesOfNameless(qualities)];
            let mut found = sought.into_iter().filter_map(|sign| earliest.get(&key(sign)).copied());
            if let Some(other) = found.find(|other| *other != file) {
                return Some((other, vec![file]));
            }
            let own = names.map_or(QualitiesOfNameless(qualities), |_| QualitiesOfNamed(qualities));
            for sign in names.map(Names).into_iter().chain([own]) {
                earliest.entry(key(sign)).or_insert(file);
            }
        }
        None
    }

    /// A file in which several others have become one read group, or have lost theirs, and those others.
    fn merged(&mut self, steps: usize) -> Option<(usize, Vec<usize>)> {
        self.files.sort_by_key(|(reads, _)| (Reverse(reads.totals.records), reads.totals.checksum));
        let mut reads_from = vec![0u64; self.files.len() + 1];
        for (index, (reads, _)) in self.files.iter().enumerate().rev() {
            reads_from[index] = reads_from[index + 1].saturating_add(reads.totals.records);
        }
        let lanes_of = |whole| self.adding_up_to(whole, &reads_from, steps);
        self.files.iter().chain(&self.groups).find_map(|whole| Some((whole.1, lanes_of(whole)?)))
    }

    /// Tries the sets of smaller files that have as many reads as `whole`, depth first. `reads_from`
    /// has the number of reads in the files from each one on.
    fn adding_up_to(
        &self,
        whole: &Portion,
        reads_from: &[u64],
        steps: usize,
    ) -> Option<Vec<usize>> {
        let (wanted, place) = (whole.0.totals.records, whole.0.first?.place);
        let mut next = self.files.partition_point(|(reads, _)| reads.totals.records >= wanted);
        // Each file that is taken, with the sum before it.
        let (mut taken, mut sum) = (Vec::new(), Fingerprint::default());
        for _ in 0..steps {
            let missing = wanted - sum.totals.records;
            if missing == 0 && sum.has_the_reads_of(&whole.0) {
                let mut files = Vec::from_iter(
                    taken.iter().map(|&(index, _): &(usize, _)| self.files[index].1),
                );
                files.sort_unstable();
                return Some(files);
            }
            if missing == 0 || reads_from[next] < missing {
                (next, sum) = taken.pop()?;
            } else {
                let (reads, file) = self.files[next];
                let fits = reads.totals.records <= missing && reads.first?.place >= place;
                if fits && file != whole.1 {
                    taken.push((next, sum));
                    sum += reads;
                }
            }
            next += 1;
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A file of sample `s`. Each letter is a read, whose name is its case, and spaces part the groups.
    fn file(groups: &str) -> (&str, FileReads) {
        let lane = |reads: &str| {
            let mut counted = Fingerprint::default();
            for read in reads.bytes() {
                let place = u64::from(read.to_ascii_lowercase());
                let first = FirstReads { place, names: Some(read.into()), qualities: 0 };
                let totals = RecordTotals { records: 1, checksum: 1 << (2 * (place % 32)) };
                counted += Fingerprint { totals, first: Some(first) };
            }
            Lane { counted, mapped: counted }
        };
        let lanes = [("s".into(), (0..).zip(groups.split(' ').map(lane)).collect())].into();
        (groups, FileReads { lanes, ..FileReads::default() })
    }

    fn judge(files: &[&str]) -> Result<(), String> {
        compare_reads(&Vec::from_iter(files.iter().map(|groups| file(groups))), true)
    }

    #[test]
    fn lanes_are_found_among_other_files_however_they_were_merged() {
        for (files, named) in [
            (&["ab", "x", "ba"][..], "ab gives the sample s the same reads as ba,"),
            (&["ab cd", "dc xy"], "ab cd gives the sample s the same reads as dc xy,"),
            (&["ab cd", "ac bd"], "ab cd gives the sample s the same reads as ac bd,"),
            (&["xy", "ab", "abcde", "z", "c", "wvu", "d e"], "as ab with c with d e,"),
            (&["a", "b", "ba xyz"], "ba xyz gives the sample s the same reads as a with b,"),
        ] {
            let refusal = judge(files).unwrap_err();
            assert!(refusal.contains(named), "{refusal}");
        }
        for files in [&["ab", "AB"][..], &["ab", "A", "B"], &["", ""], &["ab ab", "c"]] {
            assert_eq!(judge(files), Ok(()));
        }
    }

    #[test]
    fn the_search_ends_among_very_many_small_files() {
        let sized = |number: u64| {
            let totals = RecordTotals { records: 1 + number % 500, checksum: number << 32 | 1 };
            let first = Some(FirstReads { place: 0, names: Some(1 << 40 | number), qualities: 0 });
            let counted = Fingerprint { totals, first };
            let lanes = [("pooled".into(), [(0, Lane { counted, mapped: counted })].into())].into();
            ("any", FileReads { lanes, ..FileReads::default() })
        };
        assert_eq!(compare_reads(&Vec::from_iter((0..20_000).map(sized)), true), Ok(()));
    }
}
