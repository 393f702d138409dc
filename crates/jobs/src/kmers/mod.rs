//! `kmers`: how often each canonical k-mer occurs in FASTA and FASTQ files, as `jellyfish count -C`
//! has it.
//!
//! Case is ignored, and no k-mer spans anything but A, C, G and T. Records and lines of any length
//! are read as a stream. A file's format is told from its first bytes, and a gzipped file is one
//! split unless it is BGZF.

mod bgzf;
mod counter;
mod fasta;
mod fastq;
mod same_reads;
mod scanner;

use crate::counts;
use counter::Counter;
use same_reads::Sampling;
use scanner::Scanner;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::*;
use sluice_pileups::bgzf::{Unzipped, is_named_as_gzip};
use std::io::{BufRead, BufReader, Write};

const MAX_BASES: u16 = 1024;

/// Counts k-mers.
#[derive(clap::Args, Serialize, Deserialize)]
pub struct Kmers {
    /// The length of a k-mer. Up to 32 is fastest
    #[arg(short, value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=MAX_BASES as i64))]
    k: u16,
    /// Count the same reads again for each file that has them
    // Off by default: see --allow-duplicates in crates/variants/src/options/mod.rs.
    #[arg(long)]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    allow_duplicates: bool,
    /// Count FASTA together with FASTQ, though they come from a folder or a data set
    // Off by default, since such FASTA is usually the reference. See
    // journal/bugs/kmers-counts-the-reference-with-the-reads.md.
    #[arg(long)]
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    allow_mixed: bool,
}

impl JobFactory for Kmers {
    const NAME: &'static str = "kmers";
    const REVISION: u32 = 3;
    const ABOUT: &'static str = "Count canonical k-mers in FASTA or FASTQ files, plain or gzipped";

    fn file_kind() -> FileKind {
        FileKind::Sequences
    }

    fn note_all_inputs_named(&mut self) {
        self.allow_mixed = true;
    }

    fn open(self, _: &Host) -> Result<Box<dyn Job>> {
        if !(1..=MAX_BASES).contains(&self.k) {
            return Err(Failure::Fatal(format!(
                "k is {}, and must be from 1 to {MAX_BASES}",
                self.k
            )));
        }
        Ok(Box::new(self))
    }
}

impl SharesReduces for Kmers {}

impl Job for Kmers {
    fn map(&self, split: &InputSplit<'_>, out: &mut dyn Emit) -> Result<RecordBoundaries> {
        let mut counter = Counter::new(self.k.into(), out, split.workspace.memory_bytes);
        let mut sink = |bases: &[u8]| counter.extend(bases);
        let mut sampling = Sampling::new(split);
        let head = InputSplit { range: 0..2, ..*split };
        let boundaries = match Reader::new(&head, 0).peek(2)? {
            [] => self.check_input(&head).map(|()| split.exact_boundaries())?,
            [b'>', ..] => fasta::read_split(split, usize::from(self.k) - 1, &mut sink)?,
            [b'@', ..] => fastq::read_split(split, &mut sink, &mut sampling)?,
            [0x1f, 0x8b, ..] if split.range == (0..split.file_bytes) => {
                let text = BufReader::with_capacity(64 << 10, Unzipped::new(Reader::new(split, 0)));
                read_whole(
                    Scanner::new(text, &format!("{} (unzipped)", split.name), 0),
                    &mut sink,
                    &mut sampling,
                )?;
                split.exact_boundaries()
            }
            [0x1f, 0x8b, ..] => {
                bgzf::read_split(split, usize::from(self.k) - 1, &mut sink, &mut sampling)?
            }
            _ => return Err(unknown_format(split.name)),
        };
        let totals = counter.finish()?;
        let reads = sampling.finish(split, totals)?;
        out.reads(FileReads { format: reads.format.filter(|_| !self.allow_mixed), ..reads });
        Ok(boundaries)
    }

    fn check_input(&self, file: &InputSplit<'_>) -> Result<()> {
        match Reader::new(&InputSplit { range: 0..2, ..*file }, 0).peek(2)? {
            [] if is_named_as_gzip(file.name) => Err(Failure::Input(format!(
                "{}: it is empty, and so cut short, since a gzip file never is; restore it or leave it out",
                file.name
            ))),
            [] | [b'>' | b'@', ..] | [0x1f, 0x8b, ..] => Ok(()),
            _ => Err(unknown_format(file.name)),
        }
    }

    fn refuses_equal_inputs(&self) -> bool {
        !self.allow_duplicates
    }

    fn combines(&self) -> bool {
        true
    }

    fn combine(&self, _: &[u8], value: &mut Vec<u8>, other: &[u8]) -> Result<()> {
        counts::add(value, other)
    }

    fn shares_reduces(&self) -> Option<&dyn SharesReduces> {
        Some(self)
    }

    fn reduce(
        &self,
        _: &PartitionContext<'_>,
        records: &mut dyn Records,
        out: &mut dyn Write,
    ) -> Result<()> {
        let mut line = Vec::new();
        while let Some((key, count)) = records.next()? {
            counter::spell(key, self.k.into(), &mut line);
            counts::write_line(out, &mut line, count)?;
        }
        Ok(())
    }
}

/// Takes sequence, piece by piece. Between records it is given [`BREAK`].
trait Sink: FnMut(&[u8]) -> Result<()> {}
impl<F: FnMut(&[u8]) -> Result<()>> Sink for F {}

const BREAK: &[u8] = b"N";

fn read_whole(
    mut text: Scanner<'_, impl BufRead>,
    sink: &mut impl Sink,
    sampling: &mut Sampling,
) -> Result<()> {
    match text.peek()? {
        None => Ok(()),
        Some(b'>') => fasta::read_whole(text, sink),
        Some(b'@') => fastq::read_records(&mut text, |_| true, sink, sampling),
        Some(_) => Err(unknown_format(text.name)),
    }
}

fn unknown_format(name: &str) -> Failure {
    Failure::Input(format!("{name} is neither FASTA nor FASTQ: it begins with neither `>` nor `@`"))
}

/// What looks like damage may only be a wrong guess of where a split begins.
fn uncertain_if(guessed: bool) -> impl Fn(Failure) -> Failure {
    move |failure| match failure {
        Failure::Input(why) if guessed => Failure::UncertainBoundary(why),
        failure => failure,
    }
}
