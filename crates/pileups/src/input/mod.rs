//! Readers of BAM, CRAM and SAM. Each format can be split at any byte without an index, unless it is SAM in gzip, and no
//! input, however corrupt, makes a reader panic.

mod assembly;
mod bam;
mod bam_record;
#[cfg(test)]
mod bam_tests;
mod bgzf_reader;
mod cram;
mod group_index;
mod header;
mod index;
mod index_chunks;
mod lane_map;
mod left_out;
mod read_builder;
mod sam;
mod samples;
mod split_guesser;
mod split_reader;
mod zipped_sam;

pub use cram::check_rans;
pub(crate) use header::Header;
pub use header::HeaderCache;
pub use index_chunks::{IndexChunks, ProvedFiles};
pub(crate) use lane_map::{LaneMap, LaneUse};
pub(crate) use left_out::Owners;
pub(crate) use samples::{
    Group, ReadGroup, Samples, group_of_lane, misnamed, misnames_ungrouped, named_by_group,
    own_sample,
};

use crate::bgzf;
use crate::count::{Counter, Read};
use crate::options::MapOptions;
use crate::reference::LazyReference;
use bgzf_reader::BgzfReader;
use sluice_mapreduce::{Emit, Failure, InputSplit, Inspection, RecordBoundaries, Result};
use split_reader::{RESTORE_ADVICE, SplitReader};

/// So many of a file's first bytes tell its format.
const FORMAT_BYTES: usize = 256;

/// What all of a job's maps on one machine share.
pub struct Mapper<'a> {
    /// What is counted, and for whom.
    pub options: MapOptions<'a>,
    /// Spares each split the parsing of its file's header.
    pub headers: &'a HeaderCache,
    /// What the reads were aligned to.
    pub reference: &'a LazyReference,
}

#[derive(Clone, Copy)]
pub(crate) enum Format {
    Bam,
    Cram,
    Sam,
    ZippedSam,
}

impl Format {
    /// About twice what a base usually takes, with its share of all else in the file.
    pub(crate) fn bits_per_base(self) -> u64 {
        match self {
            Format::Bam | Format::ZippedSam => 12,
            Format::Cram => 5,
            Format::Sam => 48,
        }
    }

    /// The format that a file's first bytes show.
    fn of(file: &mut SplitReader<'_>) -> Result<Format> {
        match file.read_at_least(0, FORMAT_BYTES)? {
            [] => Err(file.bad_input("byte 0", "the file is empty", RESTORE_ADVICE)),
            start if zipped_sam::begins(start) => Ok(Format::ZippedSam),
            start if start.starts_with(bgzf::MAGIC) => Ok(Format::Bam),
            [b'C', b'R', b'A', b'M', ..] => Ok(Format::Cram),
            start if sam::begins(start) => Ok(Format::Sam),
            _ => Err(unknown_format(file)),
        }
    }
}

/// Counts the reads of a split.
pub fn map(
    job: &Mapper<'_>,
    split: &InputSplit<'_>,
    out: &mut dyn Emit,
) -> Result<RecordBoundaries> {
    let mut file = SplitReader::new(split);
    match Format::of(&mut file)? {
        Format::Bam => bam::map(job, file, out),
        Format::Cram => cram::map(job, file, out),
        Format::Sam => sam::map(job, file, out),
        Format::ZippedSam => zipped_sam::map(job, file, out),
    }
}

/// Maps a split of a file none of whose samples is counted, without reading it.
fn pass_over(
    job: &Mapper<'_>,
    header: &Header,
    split: &InputSplit<'_>,
    out: &mut dyn Emit,
) -> Result<RecordBoundaries> {
    Counter::new(&job.options, job.reference.get()?, header, split, Format::Bam, out).finish()?;
    Ok(split.exact_boundaries())
}

/// Whether a file has its end, and if so which read groups its header lists.
pub fn inspect(whole: &InputSplit<'_>) -> Result<Inspection> {
    let (mut file, end) = (SplitReader::new(whole), &mut SplitReader::new(whole));
    match file.read_at_least(0, FORMAT_BYTES)? {
        [] => return Ok(Inspection::Truncated),
        // These end otherwise.
        [b'C', b'R', b'A', b'M', version, ..] if *version != 3 => return Ok(Inspection::Unknown),
        _ => {}
    }
    let (text, end) = match Format::of(&mut file)? {
        Format::Bam => (
            bam::read_header(&mut BgzfReader::new(file)).map(|(text, _)| text),
            bam::check_end(end),
        ),
        Format::Cram => (cram::header_text(&mut file).map(|(text, _)| text), cram::check_end(end)),
        Format::Sam => (sam::header_text(&mut file), sam::check_end(end)),
        Format::ZippedSam => (zipped_sam::header_text(&file), zipped_sam::check_end(end)),
    };
    if let Err(Failure::Input(_)) = end {
        return Ok(Inspection::Truncated);
    }
    let declared = |ReadGroup { id, sample }| sluice_mapreduce::DeclaredGroup {
        id,
        sample: String::from_utf8(sample).unwrap_or_default(),
    };
    let groups =
        header::read_groups(&text?).map(|groups| groups.into_iter().map(declared).collect());
    Ok(groups.map_or(Inspection::Unknown, Inspection::Declares))
}

/// Whether a file lists read groups, and has a read of none of them. No filter applies.
pub fn has_ungrouped(whole: &InputSplit<'_>) -> Result<bool> {
    let mut file = SplitReader::new(whole);
    file.reads_ahead = true;
    let mut has_any = false;
    let visit = &mut |header: &Header, read: &Read<'_>| {
        has_any |= !header.read_groups.is_empty() && read.group.find_in(&header.samples).is_none();
    };
    match Format::of(&mut file) {
        Ok(Format::Bam) => bam::scan(file, visit)?,
        Ok(Format::Cram) => cram::scan(file, visit)?,
        Ok(Format::Sam) => sam::scan(file, visit)?,
        Ok(Format::ZippedSam) => zipped_sam::scan(file, visit)?,
        // It is for another kind of job.
        Err(Failure::Input(_)) => {}
        Err(failure) => return Err(failure),
    }
    Ok(has_any)
}

/// Is given every read of a file that is scanned without a job.
type Visit<'a> = &'a mut dyn FnMut(&Header, &Read<'_>);

/// Fails if a file's header is bad, or its end is missing.
pub fn check(job: &Mapper<'_>, whole: &InputSplit<'_>) -> Result<()> {
    let (mut file, end) = (SplitReader::new(whole), &mut SplitReader::new(whole));
    let (header, end) = match Format::of(&mut file)? {
        Format::Bam => (bam::parse_header(job, &mut BgzfReader::new(file)), bam::check_end(end)),
        Format::Cram => (cram::read_header(job, &mut file), cram::check_end(end)),
        Format::Sam => (sam::read_header(job, &mut file), sam::check_end(end)),
        Format::ZippedSam => (zipped_sam::read_header(job, &file), zipped_sam::check_end(end)),
    };
    match header {
        // Only the start of a long header lies on the worker that holds the file's end.
        Ok(_) | Err(Failure::NotLocal(_)) => end,
        Err(failure) => Err(failure),
    }
}

fn unknown_format(file: &SplitReader<'_>) -> Failure {
    file.bad_input(
        "byte 0",
        "this is not a BAM, CRAM or SAM file",
        "give files of aligned reads, with their headers",
    )
}

/// If the split's first record was guessed, what looks like bad input may be good input that was
/// read from the wrong offset. The leader then retries once the true offset is known.
fn as_uncertain_boundary(failure: Failure) -> Failure {
    match failure {
        Failure::Input(message) => Failure::UncertainBoundary(message),
        other => other,
    }
}
