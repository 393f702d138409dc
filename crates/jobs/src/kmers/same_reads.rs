//! What the engine needs in order to tell that two files have the same reads.
//!
//! The reads of FASTQ are [sampled](ReadSample). FASTA may hold assemblies, which rightly share records, so it
//! is compared only as a whole: by a sum over its k-mers, and by how its first record begins.

use super::scanner::Scanner;
use sluice_mapreduce::*;
use sluice_pileups::bgzf::Unzipped;
use sluice_pileups::reference::code;
use std::io::{BufRead, BufReader};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// So much of a record's name, of its bases and of its qualities is compared.
const MAX_FIELD_BYTES: usize = 512;
/// What plain FASTQ takes for a base, with its quality and a share of a long name.
const BITS_PER_BASE: u64 = 40;

/// The start of each of a record's fields.
#[derive(Default)]
pub struct Record {
    pub title: Vec<u8>,
    pub bases: Vec<u8>,
    pub qualities: Vec<u8>,
    /// The number of all its bases.
    pub length: u64,
}

/// Adds a piece to a field of a [`Record`], as far as it has room.
pub fn append(field: &mut Vec<u8>, piece: &[u8]) -> Result<()> {
    field.extend_from_slice(&piece[..piece.len().min(MAX_FIELD_BYTES - field.len())]);
    Ok(())
}

impl Record {
    /// The title's first word, without the `/1` or `/2` that tools add and drop.
    fn name(&self) -> Option<ReadName> {
        let word = self.title.get(1..)?.split(u8::is_ascii_whitespace).next()?;
        let ([name @ .., b'/', b'1' | b'2'] | name) = word;
        ReadName::of(name)
    }
}

/// Samples the FASTQ records of a split.
pub struct Sampling {
    sampler: ReadSampler,
    anchors: AnchorSampler,
    /// The bases of the record at hand, as BAM packs them.
    packed: Vec<u8>,
}

impl Sampling {
    pub fn new(split: &InputSplit<'_>) -> Sampling {
        Sampling {
            sampler: ReadSampler::new(split.file_bytes, BITS_PER_BASE),
            anchors: AnchorSampler::new(split.file_bytes, BITS_PER_BASE, false),
            packed: Vec::new(),
        }
    }

    pub fn add(&mut self, record: &mut Record) {
        if record.bases.is_empty() {
            return;
        }
        record.bases.make_ascii_uppercase();
        let (hash, bases) = (xxh3_64_with_seed(&record.bases, record.length), record.length);
        let content = ReadContent {
            owner: 0,
            place: ReadPlace::NOWHERE,
            is_reverse: false,
            hash,
            bases: bases as usize,
        };
        let pack = |pair: &[u8]| code(pair[0]) << 4 | pair.get(1).map_or(0, |base| code(*base));
        self.packed.clear();
        self.packed.extend(record.bases.chunks(2).map(pack));
        self.anchors.search(&self.packed, record.bases.len(), false);
        self.anchors.count(&content);
        if self.anchors.wants_marks() {
            self.anchors.mark(&content, record.name(), &record.qualities);
        }
        self.sampler.count(&content);
        if self.sampler.wants(&content) {
            self.sampler.add(
                &content,
                bases as u32,
                record.name(),
                &record.qualities,
                Some(&record.bases),
            );
        }
    }

    /// Describes a split that had these k-mers.
    pub fn finish(self, split: &InputSplit<'_>, totals: RecordTotals) -> Result<FileReads> {
        let (first, format) =
            if split.range.start == 0 { first_record(split)? } else { None }.unzip();
        let counted = Fingerprint { totals, first };
        let lanes = [(String::new(), [(0, Lane { counted, mapped: counted })].into())].into();
        Ok(FileReads {
            lanes,
            sample: self.sampler.finish(),
            anchors: self.anchors.finish(),
            format,
            ..FileReads::default()
        })
    }
}

fn first_record(split: &InputSplit<'_>) -> Result<Option<(FirstReads, SequenceFormat)>> {
    let head = InputSplit { range: 0..0, ..*split };
    let mut file = Reader::new(&head, 0);
    let text: Box<dyn BufRead> = match file.peek(2)? {
        [0x1f, 0x8b, ..] => Box::new(BufReader::new(Unzipped::new(file))),
        _ => Box::new(file),
    };
    let (mut text, mut record) = (Scanner::new(text, split.name, 0), Record::default());
    let format = match text.peek()? {
        None => return Ok(None),
        Some(b'@') => SequenceFormat::Fastq,
        Some(_) => SequenceFormat::Fasta,
    };
    let anything = ("a line", |_| true);
    text.line(anything, &mut |piece| append(&mut record.title, piece))?;
    while record.bases.len() < MAX_FIELD_BYTES && !matches!(text.peek()?, None | Some(b'>' | b'+'))
    {
        text.step(u64::MAX, anything, &mut |piece| append(&mut record.bases, piece))?;
    }
    // Mates that overlap fully have the same names and the same k-mers, but not the same bases.
    let start = xxh3_64_with_seed(
        &record.bases.to_ascii_uppercase(),
        record.name().map_or(0, |name| name.hash),
    );
    Ok(Some((FirstReads { place: 0, names: Some(start), qualities: 0 }, format)))
}
