//! Which of a folder's files are input. The same rule serves a path, an adoption and a prefix on S3.
//!
//! Hidden files, indexes, the markers of other programs and files of another kind are passed over.
//! Every other file is either read or refused, so no input is left out unless the user has asked.

use crate::{Failure, Result};
use flate2::read::MultiGzDecoder;
use sluice_protocol::{FileKind, INDEX_EXTENSIONS, Subfolders, has_extension};
use std::io::Read;
use std::path::Path;

/// So many of a file's first bytes tell its kind.
pub const HEAD_BYTES: u64 = 4096;

/// Such files can begin as SAM or FASTA does, and have no reads.
const LOOKALIKES: [&str; 3] = ["dict", "interval_list", "log"];
/// The ways of packing a file that no job can undo.
const PACKINGS: [&str; 8] = ["7z", "bz2", "lz4", "ora", "xz", "zip", "zst", "zstd"];
/// What Sluice, Hadoop, Spark and file systems keep beside the data.
const MARKERS: [&str; 8] = [
    "_PUBLISHING",
    "_SUCCESS",
    "_common_metadata",
    "_delta_log",
    "_metadata",
    "_spark_metadata",
    "_temporary",
    "lost+found",
];

/// Whether a path below a folder is hidden or a marker, or lies in a folder that is.
pub fn is_hidden(below: &Path) -> bool {
    below.iter().any(|step| {
        step.as_encoded_bytes().starts_with(b".") || MARKERS.iter().any(|marker| step == *marker)
    })
}

/// Whether the file at the path `below` a `folder` is input of this kind. Only if its name does not say
/// so are its first [`HEAD_BYTES`] asked for.
pub fn is_input(
    kind: &FileKind,
    subfolders: Subfolders,
    folder: &Path,
    below: &Path,
    head: impl FnOnce() -> Result<Vec<u8>>,
) -> Result<bool> {
    let (name, is_nested) = (&*below.to_string_lossy(), below.iter().count() > 1);
    let is_index = has_extension(name, &INDEX_EXTENSIONS);
    if is_hidden(below) || is_index || (is_nested && subfolders == Subfolders::Skip) {
        return Ok(false);
    }
    let is_named_so = kind.matches(name);
    let is_packed = !is_named_so
        && has_extension(name, &PACKINGS)
        && name.rsplit_once('.').is_some_and(|(unpacked, _)| kind.matches(unpacked));
    if !is_named_so && !is_packed && (has_extension(name, &LOOKALIKES) || !begins_as(kind, head)?) {
        return Ok(false);
    }
    let refuse = |why| Err(Failure::Input(format!("{} {why}", folder.join(below).display())));
    if is_nested && subfolders == Subfolders::Refuse {
        refuse(
            "lies in a subfolder of the input; give --recursive to read subfolders too, or --flat to \
             leave them out",
        )
    } else if is_packed {
        refuse(
            "is compressed in a way that this job cannot read; decompress it, move it away, or name \
             the files to read, as with --input-list",
        )
    } else if !is_named_so && *kind == FileKind::Alignments {
        // It may be a sample, or what is left of an earlier or an unfinished alignment.
        refuse(
            "holds aligned reads, but is not named *.bam, *.cram or *.sam; rename it, move it away, \
             or name the files to read, as with --input-list",
        )
    } else {
        Ok(true)
    }
}

/// Whether a file's content, unzipped if need be, begins as that of this kind does.
fn begins_as(kind: &FileKind, head: impl FnOnce() -> Result<Vec<u8>>) -> Result<bool> {
    let beginnings: &[&[u8]] = match kind {
        FileKind::Alignments => &[b"BAM\x01", b"CRAM\x02", b"CRAM\x03", b"@HD\t", b"@SQ\t"],
        FileKind::Sequences => &[b">", b"@"],
        FileKind::Any | FileKind::Named(_) => return Ok(false),
    };
    let (head, mut unzipped) = (head()?, Vec::new());
    // Nothing comes of a file that is not gzipped.
    _ = MultiGzDecoder::new(&head[..]).take(8).read_to_end(&mut unzipped);
    let content = if unzipped.is_empty() { &head } else { &unzipped };
    let begins_with = |any: &[&[u8]]| any.iter().any(|beginning| content.starts_with(beginning));
    let is_sam_for_fastq = *kind == FileKind::Sequences && begins_with(&[b"@HD\t", b"@SQ\t"]);
    Ok(begins_with(beginnings) && !is_sam_for_fastq)
}

#[cfg(test)]
mod tests {
    use super::*;
    use flate2::read::GzEncoder;

    fn judge(kind: FileKind, subfolders: Subfolders, name: &str, content: &[u8]) -> Result<bool> {
        is_input(&kind, subfolders, "in".as_ref(), name.as_ref(), || Ok(content.to_vec()))
    }

    #[test]
    fn a_file_is_judged_by_its_name_and_else_by_its_content() {
        let mut bam = Vec::new();
        GzEncoder::new(&b"BAM\x01...."[..], Default::default()).read_to_end(&mut bam).unwrap();
        let reads = |name, content| judge(FileKind::Alignments, Subfolders::Refuse, name, content);
        assert!(["a.bam", "A.CRAM", "a.sam.gz"].iter().all(|name| reads(name, b"").unwrap()));
        for name in ["a.bam.bai", "a.bam.md5", "a.fq.gz", "logs/a.log", ".a.bam", "README"] {
            assert!(!reads(name, b"@read 1").unwrap(), "{name}");
        }
        assert!(!reads("genome.dict", b"@HD\t").unwrap());
        assert!(reads("a.bam.old", &bam).unwrap_err().to_string().contains("in/a.bam.old"));

        let sequences = |name, content| judge(FileKind::Sequences, Subfolders::Read, name, content);
        assert!(sequences("run/s_1_sequence.txt", b"@read 1").unwrap());
        assert!(!sequences("a.bam", &bam).unwrap() && !sequences("a.sam", b"@HD\t").unwrap());
    }

    #[test]
    fn input_that_cannot_be_unpacked_is_refused_and_not_passed_over() {
        let packed = |kind, name| judge(kind, Subfolders::Read, name, b"BZh9");
        for (kind, name) in [
            (FileKind::Sequences, "b.fq.bz2"),
            (FileKind::Sequences, "b.FASTQ.zst"),
            (FileKind::Alignments, "b.sam.xz"),
        ] {
            assert!(packed(kind, name).unwrap_err().to_string().contains(name));
        }
        assert!(!packed(FileKind::Sequences, "b_fastqc.zip").unwrap());
        assert!(!packed(FileKind::Alignments, "b.fq.bz2").unwrap());
    }

    #[test]
    fn what_only_begins_as_reads_do_is_input_to_text_jobs_alone() {
        for (kind, name, content) in [
            (FileKind::Alignments, "words.dict", "@HD\t"),
            (FileKind::Alignments, "exons.interval_list", "@HD\t"),
            (FileKind::Sequences, "r.log", "> cat(ACGT)"),
        ] {
            let is_read = |kind| judge(kind, Subfolders::Read, name, content.as_bytes()).unwrap();
            assert!(!is_read(kind) && is_read(FileKind::Any), "{name}");
        }
    }

    #[test]
    fn input_in_a_subfolder_is_refused_unless_the_user_has_chosen() {
        let nested = |subfolders, name| judge(FileKind::Any, subfolders, name, b"");
        assert!(nested(Subfolders::Refuse, "b/c").unwrap_err().to_string().contains("in/b/c"));
        assert!(nested(Subfolders::Read, "b/_c").unwrap());
        assert!(!nested(Subfolders::Skip, "b/c").unwrap());
        assert!(!nested(Subfolders::Refuse, "_temporary/0/part-0").unwrap());
    }
}
