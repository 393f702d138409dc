//! The input that `docs/guide/untidy-input.md` says is refused because it can be meant in two ways. Like the
//! [rules](crate::rules), this is plain and slow on purpose.

use crate::rules::{self, Contig, Options};
use crate::sam::{Read, SamFile};
use std::collections::{BTreeMap, BTreeSet};

const STRAND_AND_END_OF_PAIR: u16 = 0xd0;

/// What tells a read from others, whatever file it is in.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Identity {
    place: (usize, usize),
    flags: u16,
    bases: String,
    name: String,
}

/// Whether two files that have reads are equal byte for byte, whatever samples they are of.
pub fn has_equal_files(files: &[SamFile]) -> bool {
    let mut seen = BTreeSet::new();
    files.iter().filter(|file| !file.reads.is_empty()).any(|file| !seen.insert(&file.bytes))
}

/// The names of each two files in which some one read counts.
pub fn sharing_reads(
    reference: &[Contig],
    files: &[SamFile],
    options: &Options,
) -> BTreeSet<[String; 2]> {
    let (mut holders, mut pairs) = (BTreeMap::<_, Vec<&String>>::new(), BTreeSet::new());
    for SamFile { name, reads, .. } in files {
        let counted = |read| Some(identity(read, rules::counts_on(read, reference, options)?));
        for read in BTreeSet::from_iter(reads.iter().filter_map(counted)) {
            let others = holders.entry(read).or_default();
            pairs.extend(others.iter().map(|other| [*other, name].map(String::clone)));
            others.push(name);
        }
    }
    pairs
}

/// Whether two files give a sample the same reads, or one gives it those of several others.
pub fn has_repeated_reads(reference: &[Contig], files: &[SamFile], options: &Options) -> bool {
    let unfiltered = Options { exclude_flags: 0, min_mapq: 0, ..options.clone() };
    [options, &unfiltered].into_iter().any(|compared| {
        // By sample, file and read group, each with whether it counts.
        let mut samples = BTreeMap::<_, BTreeMap<_, BTreeMap<_, Vec<_>>>>::new();
        for (number, file) in files.iter().enumerate() {
            let declared = rules::declared_samples(file, options);
            for read in &file.reads {
                let Some(contig) = rules::counts_on(read, reference, compared) else { continue };
                let sample = rules::sample_of(file, read.group.as_deref(), options);
                let group = file.groups.iter().position(|own| Some(&own.id) == read.group.as_ref());
                let counts = rules::counts_on(read, reference, options).is_some();
                if counts
                    || group.is_some()
                    || declared.contains(&rules::sample_of(file, None, options))
                {
                    let groups = samples.entry(sample).or_default().entry(number).or_default();
                    groups.entry(group).or_default().push((identity(read, contig), counts));
                }
            }
        }
        samples.into_values().any(|files| {
            repeats(&Vec::from_iter(files.into_values().map(|file| file.into_values().collect())))
        })
    })
}

/// `files` has the reads of one sample, by file and read group.
fn repeats(files: &[Vec<Vec<(Identity, bool)>>]) -> bool {
    let portion = |reads: &[(Identity, bool)]| {
        let counts = reads.iter().any(|(_, counts)| *counts);
        counts.then(|| Vec::from_iter(reads.iter().map(|(read, _)| read.clone())))
    };
    let wholes = Vec::from_iter(files.iter().map(|groups| portion(&groups.concat())));
    let portions = |file: usize| {
        files[file].iter().filter_map(|group| portion(group)).chain(wholes[file].clone())
    };
    (0..files.len()).any(|file| {
        let others = || (0..files.len()).filter(|other| *other != file);
        portions(file).any(|ours| {
            let mut merges = vec![Vec::new()];
            for lane in others().filter_map(|other| wholes[other].as_ref()) {
                let fitting = merges.iter().filter(|merge| merge.len() + lane.len() <= ours.len());
                let longer = Vec::from_iter(fitting.map(|merge| [&merge[..], lane].concat()));
                merges.extend(longer);
            }
            others().flat_map(portions).chain(merges).any(|theirs| are_the_same(&ours, &theirs))
        })
    })
}

fn identity(read: &Read, contig: usize) -> Identity {
    Identity {
        place: (contig, read.position),
        flags: read.flags & STRAND_AND_END_OF_PAIR,
        bases: read.bases.iter().map(char::to_ascii_uppercase).collect(),
        name: read.name.clone(),
    }
}

/// All agree in their places, strands and bases, and those at the lowest place in their names.
fn are_the_same(ours: &[Identity], theirs: &[Identity]) -> bool {
    let compared = |reads: &[Identity]| {
        let lowest = reads.iter().map(|read| read.place).min();
        let first = reads.iter().filter(|read| Some(read.place) == lowest);
        let mut names = Vec::from_iter(first.map(|read| read.name.clone()));
        let unnamed = |read: &Identity| Identity { name: String::new(), ..read.clone() };
        let mut reads = Vec::from_iter(reads.iter().map(unnamed));
        names.sort();
        reads.sort();
        (reads, names)
    };
    ours.len() == theirs.len() && compared(ours) == compared(theirs)
}

/// Whether two files would give reads to one sample, or a column, only because their names are equal.
pub fn has_namesakes(reference: &[Contig], files: &[SamFile], options: &Options) -> bool {
    let named_after = |file: &SamFile| {
        // Whatever else names a sample does so under any name of the file that the sheet knows too.
        let (stem, _extension) = file.name.rsplit_once('.').unwrap();
        let mut renamed = (SamFile { name: "?.bam".into(), ..file.clone() }, options.clone());
        for line in &mut renamed.1.sample_sheet {
            line.file =
                line.file.take().map(|name| if name == file.name { "?.bam".into() } else { name });
        }
        let (file, options) = &renamed;
        let counted =
            file.reads.iter().filter(|read| rules::counts_on(read, reference, options).is_some());
        let mut samples = rules::declared_samples(file, options);
        samples.extend(counted.map(|read| rules::sample_of(file, read.group.as_deref(), options)));
        let has = |sample: &str| samples.iter().any(|own| own == sample);
        (has("?") && !has(stem)).then(|| stem.to_owned())
    };
    let mut seen = BTreeSet::new();
    files.iter().filter_map(named_after).any(|sample| !seen.insert(sample))
}
