//! `docs/reference/counting.md` as a program: the table that `variants` must write for some SAM files.
//!
//! This is the specification, so it is plain and slow on purpose. It looks at one entry of one read
//! at a time, holds everything in memory, and uses nothing but the standard library. Positions
//! count from 1, as in SAM and VCF. The input must be valid.

use crate::sam::{Read, SamFile};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

const PAIRED_AND_PROPER: u16 = 0x3;
const UNMAPPED: u16 = 0x4;
const MATE_UNMAPPED: u16 = 0x8;
const REVERSE: u16 = 0x10;
const FIRST_OF_PAIR: u16 = 0x40;
const SECOND_OF_PAIR: u16 = 0x80;
const SECONDARY_OR_SUPPLEMENTARY: u16 = 0x900;

/// The options that bear on the table, under their names on the command line.
#[derive(Clone, Debug)]
pub struct Options {
    pub pooled: bool,
    pub sample_sheet: Vec<SheetLine>,
    pub exclude_flags: u16,
    pub min_mapq: u8,
    pub min_baseq: u8,
    pub count_mates_once: bool,
    pub exclude_spliced: bool,
    /// `--min-alt-reads` and `--min-alt-fraction`.
    pub sample_threshold: Threshold,
    /// `--min-cohort-alt-reads` and `--min-cohort-alt-fraction`.
    pub cohort_threshold: Option<Threshold>,
    pub regions: Option<Vec<Region>>,
    pub sites: BTreeSet<Allele>,
    pub only_sites: bool,
    pub has_genotypes: bool,
}

impl Options {
    /// The same for a job that is given these words, which are `--genotypes` or none.
    pub fn with(&self, genotypes: &str) -> Options {
        Options { has_genotypes: !genotypes.is_empty(), ..self.clone() }
    }

    /// The other spellings at which a job with only some sites counts reads too.
    pub fn repeats(&self, reference: &[Contig]) -> BTreeSet<Site> {
        let mut positions = BTreeSet::new();
        let sites = self.sites.iter().filter(|allele| is_in_regions(allele.site, self));
        for allele in sites.filter(|_| self.only_sites && self.has_genotypes) {
            let others = allele.further_right(reference);
            if allele.has_in_its_window(&others) {
                positions.extend(others.iter().map(|other| other.site));
            }
        }
        positions
    }
}

#[derive(Clone, Debug)]
pub struct SheetLine {
    pub sample: String,
    pub file: Option<String>,
    pub read_group: Option<String>,
}

#[derive(Clone, Copy, Debug)]
pub struct Threshold {
    pub reads: u64,
    pub percent_of_depth: u64,
}

#[derive(Clone, Debug)]
pub struct Region {
    pub contig: usize,
    pub positions: RangeInclusive<usize>,
}

pub struct Contig {
    pub name: String,
    pub letters: Vec<char>,
}

/// A position on a contig, which is given by its place in the reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Site {
    pub contig: usize,
    pub position: usize,
}

/// An allele as VCF spells it. Alleles are ordered as the rows are.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Allele {
    pub site: Site,
    pub reference: String,
    pub alternative: String,
}

impl Allele {
    /// Whether it is an indel that could be anchored one base earlier.
    pub fn can_shift_left(&self) -> bool {
        let Allele { site, reference, alternative } = self;
        let longer = if reference.len() > alternative.len() { reference } else { alternative };
        longer.len() > 1
            && longer.ends_with(&longer[..1])
            && !longer.ends_with('N')
            && site.position > 1
    }

    /// The same change to the reference, anchored as far left as it goes.
    pub fn leftmost(&self, reference: &[Contig]) -> Allele {
        let mut allele = self.clone();
        while allele.can_shift_left() {
            allele.site.position -= 1;
            let before = spell(&[reference[allele.site.contig].letter_at(allele.site.position)]);
            for letters in [&mut allele.reference, &mut allele.alternative] {
                letters.pop();
                letters.insert_str(0, &before);
            }
        }
        allele
    }

    /// The indels at the following positions that make the same sequence of the reference.
    pub fn further_right(&self, reference: &[Contig]) -> Vec<Allele> {
        let next = |Allele { site, reference: before, alternative: after }: &Allele| {
            let following = reference[site.contig].letter_at(site.position + before.len());
            let [before, after] =
                [before, after].map(|letters| letters[1..].to_owned() + &spell(&[following]));
            let is_anchored = before[..1] == after[..1] && !before.starts_with('N');
            let site = Site { position: site.position + 1, ..*site };
            (is_anchored && before != after).then_some(Allele {
                site,
                reference: before,
                alternative: after,
            })
        };
        std::iter::successors(next(self), next).collect()
    }

    /// Whether no multiple of 3,072 lies between it and these.
    pub fn has_in_its_window(&self, others: &[Allele]) -> bool {
        let window = |allele: &Allele| (allele.site.position - 1) / 3072;
        others.iter().all(|other| window(other) == window(self))
    }
}

/// Reads on the forward and on the reverse strand.
pub type Strands = [u64; 2];

/// What a row says of one sample.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cell {
    pub depth: u64,
    pub reference: Strands,
    pub allele: Strands,
}

#[derive(Debug, Default, PartialEq)]
pub struct Table {
    pub samples: Vec<String>,
    /// Each has a cell for each sample.
    pub rows: Vec<(Allele, Vec<Cell>)>,
}

/// The table, and the counters of the job's report that are not zero.
pub fn count(
    reference: &[Contig],
    files: &[SamFile],
    options: &Options,
) -> (Table, BTreeMap<String, u64>) {
    let mut samples = BTreeMap::<String, Pileup>::new();
    let mut counters = BTreeMap::new();
    // The reads that count, by their sample, their contig and their name.
    let mut templates = BTreeMap::<_, Vec<&Read>>::new();
    for file in files {
        for sample in declared_samples(file, options) {
            samples.entry(sample).or_default();
        }
        for read in &file.reads {
            let contig = reference.iter().position(|contig| contig.name == read.contig);
            if !is_reported(read, contig, reference, options) {
                continue;
            }
            let counter = match placed_on(contig, read, reference, options) {
                Ok(contig) => {
                    let sample = sample_of(file, read.group.as_deref(), options);
                    templates.entry((sample, contig, &read.name)).or_default().push(read);
                    "reads_counted"
                }
                Err(dropped) => dropped,
            };
            *counters.entry(counter.to_owned()).or_default() += 1;
        }
    }

    for ((sample, contig, _), reads) in templates {
        let pileup = samples.entry(sample).or_default();
        reads.iter().for_each(|read| pileup.add(read, &reads, contig, reference, options));
    }

    let seen = samples.values().flat_map(|pileup| pileup.alleles.keys());
    let alleles = BTreeSet::from_iter(seen.chain(&options.sites));
    let rows = alleles
        .into_iter()
        .map(|allele| (allele.clone(), Vec::from_iter(samples.values().map(|it| it.cell(allele)))))
        .filter(|(allele, cells)| gets_a_row(allele, cells, options))
        .collect();
    (Table { samples: samples.into_keys().collect(), rows }, counters)
}

/// The table that a job over only these samples would give. With none, it has no row.
pub fn count_only(
    samples: &[&str],
    reference: &[Contig],
    files: &[SamFile],
    options: &Options,
) -> Table {
    let sample_threshold = Threshold { reads: 1, percent_of_depth: 0 };
    let (all, _) = count(reference, files, &Options { sample_threshold, ..options.clone() });
    let column = |sample: &&str| all.samples.iter().position(|name| name == sample).unwrap();
    let narrow = |(allele, cells): &(Allele, Vec<Cell>)| {
        (allele.clone(), Vec::from_iter(samples.iter().map(|sample| cells[column(sample)])))
    };
    let mut rows = Vec::from_iter(all.rows.iter().map(narrow));
    rows.retain(|(allele, cells)| !cells.is_empty() && gets_a_row(allele, cells, options));
    Table { samples: samples.iter().map(|sample| sample.to_string()).collect(), rows }
}

/// The table of a job that leaves out the samples who are withdrawn, or not chosen.
pub fn count_without(
    is_out: impl Fn(&str) -> bool,
    reference: &[Contig],
    files: &[SamFile],
    options: &Options,
) -> Table {
    let (mut stripped, unpooled) = (files.to_vec(), Options { pooled: false, ..options.clone() });
    for (copy, file) in stripped.iter_mut().zip(files) {
        copy.reads.retain(|read| !is_out(&sample_of(file, read.group.as_deref(), &unpooled)));
    }
    let (table, _) = count(reference, &stripped, options);
    let left = table.samples.iter().map(String::as_str).filter(|sample| !is_out(sample));
    count_only(&Vec::from_iter(left), reference, &stripped, options)
}

/// Takes out of the options what makes the job fail, and says whether there was any.
pub fn remove_refused(reference: &[Contig], files: &[SamFile], options: &mut Options) -> bool {
    let given = options.clone();
    let is_unshifted =
        |allele: &Allele| allele.can_shift_left() && is_in_regions(allele.site, &given);
    options.sites.retain(|allele| !(given.has_genotypes && is_unshifted(allele)));

    let counts = |read: &&Read| counts_on(read, reference, options).is_some();
    let unlisted = BTreeSet::from_iter(files.iter().flat_map(|file| {
        let groups = file.reads.iter().filter(counts).filter_map(|read| read.group.clone());
        groups.filter(|id| file.groups.iter().all(|group| group.id != *id))
    }));
    let is_for_unlisted = |line: &SheetLine| {
        line.file.is_none() && line.read_group.as_ref().is_some_and(|id| unlisted.contains(id))
    };
    let in_sheet = |file: Option<&String>, group: Option<&String>| {
        let mut lines = given.sample_sheet.iter();
        lines.find(|line| (line.file.as_ref(), line.read_group.as_ref()) == (file, group))
    };
    let is_named_alone = |file: &SamFile, id: &String| {
        in_sheet(None, Some(id)).is_some() && in_sheet(Some(&file.name), Some(id)).is_none()
    };
    let joins_two_samples = |line: &SheetLine| {
        let owners = files.iter().filter_map(|file| {
            let id = line.read_group.as_ref().filter(|id| is_named_alone(file, id))?;
            let group = file.groups.iter().find(|group| group.id == *id)?;
            let own_line = in_sheet(Some(&file.name), None);
            let named = own_line.map(|line| &line.sample[..]).or(group.sample.as_deref());
            named.or(Some(file.name.rsplit_once('.')?.0))
        });
        line.file.is_none() && BTreeSet::from_iter(owners).len() > 1
    };
    let overrules_a_file = |line: &SheetLine| {
        let is_overruled = |file: &&SamFile| {
            in_sheet(Some(&file.name), None).is_some_and(|own| {
                let mut ids = file.groups.iter().map(|group| &group.id);
                ids.all(|id| {
                    is_named_alone(file, id) && sample_of(file, Some(id), &given) != own.sample
                })
            })
        };
        let mut groups = files.iter().filter(is_overruled).flat_map(|file| &file.groups);
        line.file.is_none() && groups.any(|group| Some(&group.id) == line.read_group.as_ref())
    };
    options.sample_sheet.retain(|line| {
        !(is_for_unlisted(line) || joins_two_samples(line) || overrules_a_file(line))
    });
    options.sites.len() < given.sites.len() || options.sample_sheet.len() < given.sample_sheet.len()
}

// Whose read is it?

pub fn sample_of(file: &SamFile, group: Option<&str>, options: &Options) -> String {
    if options.pooled {
        return "pooled".into();
    }
    // A group that the header does not list is the same as none.
    let listed = file.groups.iter().find(|listed| Some(&listed.id[..]) == group);
    let (name, group) = (Some(&file.name[..]), listed.map(|listed| &listed.id[..]));
    let in_sheet = |file, group| {
        let matches =
            |line: &&SheetLine| line.file.as_deref() == file && line.read_group.as_deref() == group;
        options.sample_sheet.iter().find(matches).map(|line| line.sample.clone())
    };
    let (stem, _extension) = file.name.rsplit_once('.').unwrap();
    in_sheet(name, group)
        .or_else(|| in_sheet(None, group))
        .or_else(|| in_sheet(name, None))
        .or_else(|| listed?.sample.clone())
        .unwrap_or(stem.into())
}

/// The samples that get a column even if they have no reads.
pub fn declared_samples(file: &SamFile, options: &Options) -> Vec<String> {
    if file.groups.is_empty() {
        return vec![sample_of(file, None, options)];
    }
    file.groups.iter().map(|group| sample_of(file, Some(&group.id), options)).collect()
}

// Which reads count?

/// The contig on which a read counts, if it does.
pub fn counts_on(read: &Read, reference: &[Contig], options: &Options) -> Option<usize> {
    let contig = reference.iter().position(|contig| contig.name == read.contig);
    placed_on(contig, read, reference, options)
        .ok()
        .filter(|_| is_reported(read, contig, reference, options))
}

/// Reads that lie outside the regions, or away from the only sites and their repeats, are not even reported.
fn is_reported(
    read: &Read,
    contig: Option<usize>,
    reference: &[Contig],
    options: &Options,
) -> bool {
    if options.regions.is_none() && !options.only_sites {
        return true;
    }
    let Some(contig) = contig.filter(|_| read.flags & UNMAPPED == 0) else { return false };
    let mut listed = options.repeats(reference);
    let sites = options.sites.iter().map(|allele| allele.site);
    listed.extend(sites.filter(|site| is_in_regions(*site, options)));
    let is_wanted = |site: Site| match options.only_sites {
        true => listed.contains(&site),
        false => is_in_regions(site, options),
    };
    entries(read).iter().any(|entry| is_wanted(Site { contig, position: entry.position }))
}

pub fn is_in_regions(site: Site, options: &Options) -> bool {
    let holds = |it: &Region| it.contig == site.contig && it.positions.contains(&site.position);
    options.regions.as_ref().is_none_or(|regions| regions.iter().any(holds))
}

/// The contig on which a read counts, or else the counter that says why it does not.
fn placed_on(
    contig: Option<usize>,
    read: &Read,
    reference: &[Contig],
    options: &Options,
) -> Result<usize, &'static str> {
    let is_mapped = read.flags & UNMAPPED == 0 && read.position > 0 && !read.cigar.is_empty();
    let contig = contig.filter(|_| is_mapped).ok_or("reads_dropped_unmapped")?;
    if read.flags & options.exclude_flags != 0 {
        Err("reads_dropped_by_flags")
    } else if read.mapq < options.min_mapq {
        Err("reads_dropped_by_mapq")
    } else if read.position > reference[contig].letters.len() {
        Err("reads_dropped_past_contig_end")
    } else {
        Ok(contig)
    }
}

/// Whether `--count-mates-once` leaves this position of a read to its mate.
fn is_left_to_mate(read: &Read, namesakes: &[&Read], position: usize, options: &Options) -> bool {
    let Some((is_later, cut)) = side_and_cut(read) else { return false };
    let counts_there = |mate: &&Read| {
        let Some((mate_is_later, its_cut)) = side_and_cut(mate) else { return false };
        let span: usize =
            mate.cigar.iter().filter(|it| "MDN=X".contains(it.1)).map(|it| it.0).sum();
        mate_is_later != is_later
            && mate_is_later == (position >= its_cut)
            && (mate.position..mate.position + span).contains(&position)
            && mate.mate_position_on_same_contig <= Some(position)
            && (!mate.bases.is_empty() || options.min_baseq == 0)
    };
    is_later != (position >= cut) && namesakes.iter().any(counts_there)
}

/// Whether a read is the later of a proper pair, and where that one's half begins.
fn side_and_cut(read: &Read) -> Option<(bool, usize)> {
    let mate = read.mate_position_on_same_contig?;
    let is_proper = read.flags & PAIRED_AND_PROPER == PAIRED_AND_PROPER
        && read.flags & (SECONDARY_OR_SUPPLEMENTARY | MATE_UNMAPPED) == 0;
    let is_only = |flag| read.flags & (FIRST_OF_PAIR | SECOND_OF_PAIR) == flag;
    let is_earlier = read.position < mate || read.position == mate && is_only(SECOND_OF_PAIR);
    let is_later = read.position > mate || read.position == mate && is_only(FIRST_OF_PAIR);
    let mut cut = read.position.max(mate);
    if read.template_length <= 600 {
        cut = cut.max(read.position.min(mate) + read.template_length / 2);
    }
    (is_proper && (is_earlier || is_later)).then_some((is_later, cut))
}

// What does a read show?

/// What a read has at one position.
struct Entry {
    position: usize,
    quality: u8,
    kind: Kind,
}

enum Kind {
    /// A letter of the read, and the indel that directly follows it, if one does.
    Base(char, Option<Indel>),
    Deleted,
    Skipped,
}

enum Indel {
    Insertion(Vec<char>),
    Deletion(usize),
}

/// The CIGAR without padding and empty operations, and with equal neighbours joined.
fn tidy_cigar(read: &Read) -> Vec<(usize, char)> {
    let mut tidy: Vec<(usize, char)> = Vec::new();
    for &(length, operation) in &read.cigar {
        let operation = if operation == '=' || operation == 'X' { 'M' } else { operation };
        match tidy.last_mut() {
            _ if length == 0 || operation == 'P' => {}
            Some((sum, last)) if *last == operation => *sum += length,
            _ => tidy.push((length, operation)),
        }
    }
    tidy
}

fn entries(read: &Read) -> Vec<Entry> {
    // A read without `SEQ` lacks all of its bases, and any read lacks the one after its last.
    let letter = |index: usize| read.bases.get(index).map_or('N', char::to_ascii_uppercase);
    let quality = |index: usize| match read.bases.get(index) {
        Some(_) => read.qualities.get(index).copied().unwrap_or(255),
        None => 0,
    };
    let (cigar, mut entries) = (tidy_cigar(read), Vec::new());
    let (mut position, mut index) = (read.position, 0);
    for (step, &(length, operation)) in cigar.iter().enumerate() {
        for remaining in (0..length).rev() {
            let indel = match cigar.get(step + 1).filter(|_| remaining == 0) {
                Some(&(length, 'I')) => {
                    Some(Indel::Insertion((index + 1..=index + length).map(letter).collect()))
                }
                Some(&(length, 'D')) => Some(Indel::Deletion(length)),
                _ => None,
            };
            let kind = match operation {
                'M' => Some(Kind::Base(letter(index), indel)),
                'D' => Some(Kind::Deleted),
                'N' => Some(Kind::Skipped),
                _ => None,
            };
            if let Some(kind) = kind {
                // For a gap, `index` is that of the base after it.
                entries.push(Entry { position, quality: quality(index), kind });
                position += 1;
            }
            if "MIS".contains(operation) {
                index += 1;
            }
        }
    }
    entries
}

// What does a base support?

/// What all reads of one sample show.
#[derive(Default)]
struct Pileup {
    depth: BTreeMap<Site, u64>,
    reference: BTreeMap<Site, Strands>,
    alleles: BTreeMap<Allele, Strands>,
}

impl Pileup {
    /// `namesakes` are the sample's reads of the same name that count on this contig.
    fn add(
        &mut self,
        read: &Read,
        namesakes: &[&Read],
        contig: usize,
        reference: &[Contig],
        options: &Options,
    ) {
        let strand = usize::from(read.flags & REVERSE != 0);
        for Entry { position, quality, kind } in entries(read) {
            if quality < options.min_baseq
                || options.exclude_spliced && matches!(kind, Kind::Skipped)
                || options.count_mates_once && is_left_to_mate(read, namesakes, position, options)
            {
                continue;
            }
            let site = Site { contig, position };
            *self.depth.entry(site).or_default() += 1;

            let Kind::Base(base, indel) = kind else { continue };
            let expected = reference[contig].letter_at(position);
            let mut support = |reference: &[char], alternative: &[char]| {
                let [reference, alternative] = [reference, alternative].map(spell);
                let allele = Allele { site, reference, alternative };
                self.alleles.entry(allele).or_default()[strand] += 1;
            };
            if "ACGT".contains(base) && base != expected {
                support(&[expected], &[base]);
            }
            match indel {
                Some(Indel::Insertion(letters)) => {
                    support(&[expected], &[vec![expected], letters].concat());
                }
                Some(Indel::Deletion(length)) => {
                    let span = position..=position + length;
                    let letters = Vec::from_iter(span.map(|at| reference[contig].letter_at(at)));
                    support(&letters, &[expected]);
                }
                None if base == expected || base == '=' => {
                    self.reference.entry(site).or_default()[strand] += 1;
                }
                None => {}
            }
        }
    }

    fn cell(&self, allele: &Allele) -> Cell {
        Cell {
            depth: self.depth.get(&allele.site).copied().unwrap_or_default(),
            reference: self.reference.get(&allele.site).copied().unwrap_or_default(),
            allele: self.alleles.get(allele).copied().unwrap_or_default(),
        }
    }
}

impl Contig {
    /// Past its end, a contig is all `N`.
    pub fn letter_at(&self, position: usize) -> char {
        self.letters.get(position - 1).map_or('N', char::to_ascii_uppercase)
    }
}

/// Letters as `REF` and `ALT` have them.
pub fn spell(letters: &[char]) -> String {
    letters.iter().map(|letter| if "ACGT".contains(*letter) { *letter } else { 'N' }).collect()
}

// Which alleles get a row?

fn gets_a_row(allele: &Allele, cells: &[Cell], options: &Options) -> bool {
    let in_one_sample = cells.iter().any(|cell| options.sample_threshold.is_met_by(&[*cell]));
    let in_the_cohort = options.cohort_threshold.is_some_and(|it| it.is_met_by(cells));
    let is_found = !options.only_sites && (in_one_sample || in_the_cohort);
    is_in_regions(allele.site, options) && (is_found || options.sites.contains(allele))
}

impl Threshold {
    /// Whether these samples together have enough reads for the allele. No read is never enough.
    pub fn is_met_by(self, cells: &[Cell]) -> bool {
        let reads: u64 = cells.iter().flat_map(|cell| cell.allele).sum();
        let depth: u64 = cells.iter().map(|cell| cell.depth).sum();
        reads > 0 && reads >= self.reads && 100 * reads >= self.percent_of_depth * depth
    }
}
