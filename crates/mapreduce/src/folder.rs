//! Which of a folder's files are input. The same rule serves a path, an adoption and a prefix on S3.
//!
//! Hidden files, indexes, markers, the list of bad files in an output, and files of another kind are passed over.
//! Every other file is either read or refused, so no input is left out unless the user has asked.

use crate::packing::{is_printed, packing, unpacked_name};
use crate::{Failure, Result};
use flate2::read::MultiGzDecoder;
use sluice_protocol::{
    BadFiles, FileKind, INDEX_EXTENSIONS, STAGING_PREFIX, Subfolders, has_extension,
};
use std::ffi::OsStr;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// So many of a file's first bytes tell its kind.
pub const HEAD_BYTES: u64 = 4096;

/// Such files can begin as SAM or FASTA does, and have no reads.
const LOOKALIKES: [&str; 3] = ["dict", "interval_list", "log"];
/// A packed file is passed over only if its name says that it holds one of these, or reads of another kind.
const OTHER_KINDS: [&str; 31] = [
    "avro", "bcf", "bed", "bedgraph", "csv", "docx", "err", "gff", "gff3", "gtf", "gvcf", "html",
    "jar", "json", "log", "md5", "npz", "ods", "odt", "out", "parquet", "pdf", "pptx", "rda",
    "rdata", "rds", "tsv", "vcf", "wig", "xlsx", "xml",
];
/// The same for the archives that FastQC and MultiQC leave beside reads.
const REPORTS: [&str; 2] = ["_fastqc", "multiqc_data"];
/// What other programs derive from a file of reads, and name by adding to its name.
const DERIVED: [&str; 30] = [
    "bb",
    "bigbed",
    "bigwig",
    "bmp",
    "bri",
    "bw",
    "d4",
    "db",
    "fxi",
    "gif",
    "h5",
    "hdf5",
    "idx",
    "jpeg",
    "jpg",
    "npy",
    "pbi",
    "pickle",
    "pkl",
    "png",
    "pytor",
    "root",
    "sbi",
    "snf",
    "somalier",
    "splitting-bai",
    "sqlite",
    "tdf",
    "tif",
    "tiff",
];
/// What `--overwrite` leaves in a folder that it puts aside.
pub const RECEIPT: &str = ".replaced-by-sluice";
/// The length of the random end that the name of such a folder may have.
pub const RANDOM_DIGITS: usize = 10;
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

/// Whether a subfolder is an earlier output that `--overwrite` has put aside. That is input only if it is
/// named. A command that is killed may leave no [`RECEIPT`], so a random name without one is refused.
pub fn is_left_by_overwrite(
    folder: &Path,
    has_receipt: impl FnOnce() -> io::Result<bool>,
) -> Result<bool> {
    let ending = folder.extension().and_then(OsStr::to_str).unwrap_or_default();
    let is_random = matches!(ending.split_once('-'), Some(("previous" | "kept", digits)) if is_random_end(digits.as_bytes()));
    if ending != "previous" && !is_random {
        return Ok(false);
    }
    let folder = folder.display();
    match has_receipt().map_err(|error| Failure::Input(format!("{folder}: {error}")))? {
        false if is_random => Err(Failure::Input(format!(
            "{folder} seems to be left from an --overwrite; remove it, or rename it if it is input"
        ))),
        has_receipt => Ok(has_receipt),
    }
}

/// Whether `--overwrite` may have ended a folder's name with these digits.
pub fn is_random_end(digits: &[u8]) -> bool {
    digits.len() == RANDOM_DIGITS && digits.iter().all(u8::is_ascii_hexdigit)
}

/// Whether an entry of this name shows that its folder is more than a bare mount point. That often has a
/// hidden file, such as `.keep`.
pub fn shows_use(name: &OsStr) -> bool {
    !name.as_encoded_bytes().starts_with(b".")
        || name.as_encoded_bytes().starts_with(STAGING_PREFIX.as_bytes())
}

/// Why a subfolder in which nothing [shows use](shows_use) may lack input, unless a disk is mounted on it.
pub fn doubt_of_empty(folder: &Path) -> Option<String> {
    let device = |path: &Path| path.metadata().map(|found| found.dev()).ok();
    let is_mounted =
        device(folder).zip(device(&folder.join(".."))).is_some_and(|(own, above)| own != above);
    (!is_mounted).then(|| format!(
        "{} holds no file, as if its disk were not mounted (if it is rightly empty, remove it, put an \
         empty file named _SUCCESS in it, or give --flat)",
        folder.display()
    ))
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
    let content = match is_named_so {
        // A user's own table may have that name too.
        true if below.ends_with(BadFiles::FILE_NAME) => {
            match head()?.starts_with(BadFiles::default().table().as_bytes()) {
                true => Content::Other,
                false => Content::OfTheKind,
            }
        }
        true => Content::OfTheKind,
        false if has_extension(name, &LOOKALIKES) => {
            // A log that cannot be read is no reason to refuse its folder.
            match *kind == FileKind::Alignments && head().is_ok_and(|head| is_bam_or_cram(&head)) {
                true => Content::OfTheKind,
                false => Content::Other,
            }
        }
        false => content_of(kind, name, &head()?),
    };
    if content == Content::Other {
        return Ok(false);
    }
    let refuse = |why| Err(Failure::Input(format!("{} {why}", folder.join(below).display())));
    if is_nested && subfolders == Subfolders::Refuse {
        refuse(
            "lies in a subfolder of the input; give --recursive to read subfolders too, or --flat to \
             leave them out",
        )
    } else if content == Content::Packed {
        refuse(
            "may hold input, but is compressed in a way that this job cannot read; decompress it, move \
             it away, or name the files to read, as with --input-list",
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

/// What a file holds, as far as its start shows.
#[derive(PartialEq)]
enum Content {
    OfTheKind,
    /// It cannot be looked into, and may be of the kind.
    Packed,
    Other,
}

fn is_bam_or_cram(head: &[u8]) -> bool {
    let mut unzipped = [0; 4];
    MultiGzDecoder::new(head).read_exact(&mut unzipped).is_ok() && unzipped == *b"BAM\x01"
        || [&b"BAM\x01"[..], b"CRAM\x02", b"CRAM\x03"].iter().any(|magic| head.starts_with(magic))
}

/// Judges a file whose name is not that of this kind by its first bytes, unzipped if need be.
fn content_of(kind: &FileKind, name: &str, head: &[u8]) -> Content {
    let beginnings: &[&[u8]] = match kind {
        FileKind::Alignments => &[b"BAM\x01", b"CRAM\x02", b"CRAM\x03", b"@HD\t", b"@SQ\t"],
        FileKind::Sequences => &[b">", b"@"],
        FileKind::Any | FileKind::Named(_) => &[],
    };
    let mut unzipped = Vec::new();
    // Nothing comes of a file that is not gzipped.
    let is_read = MultiGzDecoder::new(head).take(HEAD_BYTES).read_to_end(&mut unzipped).is_ok();
    let (content, own_name) =
        if is_read || !unzipped.is_empty() { (&*unzipped, "") } else { (head, name) };
    let begins_with = |any: &[&[u8]]| any.iter().any(|beginning| content.starts_with(beginning));
    let is_sam_for_fastq = *kind == FileKind::Sequences && begins_with(&[b"@HD\t", b"@SQ\t"]);
    let unpacked = unpacked_name(name);
    let is_archive = packing(own_name, content) == Some("tar") || has_extension(name, &["zip"]);
    let is_named_otherwise = has_extension(unpacked, &OTHER_KINDS) && !is_archive
        || REPORTS.iter().any(|report| unpacked.ends_with(report))
        || [FileKind::Alignments, FileKind::Sequences].iter().any(|other| other.matches(unpacked));
    let is_packed = packing(own_name, content).is_some_and(|format| format != "CRAM");
    // Such a name as `B.bam.xyz` may stand for any packing. FASTA has too many kinds of index for this.
    let stem = unpacked.rsplit_once('.').map_or("", |(stem, _)| unpacked_name(stem));
    let is_derived =
        has_extension(stem, &["fa", "fasta", "fna"]) || has_extension(unpacked, &DERIVED);
    let is_known =
        is_derived || is_named_otherwise || begins_with(beginnings) || is_printed(content);
    let is_wrapped = kind.matches(stem) && !is_known;
    if kind.matches(unpacked) || is_wrapped || is_packed && !is_named_otherwise {
        Content::Packed
    } else if begins_with(beginnings) && !is_sam_for_fastq {
        Content::OfTheKind
    } else {
        Content::Other
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flate2::read::GzEncoder;

    fn judge(kind: FileKind, subfolders: Subfolders, name: &str, content: &[u8]) -> Result<bool> {
        is_input(&kind, subfolders, "in".as_ref(), name.as_ref(), || Ok(content.to_vec()))
    }

    #[test]
    fn a_log_with_colours_or_in_latin_1_is_passed_over() {
        let reads = |head| judge(FileKind::Alignments, Subfolders::Refuse, "a.bam.stderr", head);
        assert!(!reads(b"\x1b[32mdone\x1b[0m\n").unwrap());
        assert!(!reads(b"checked by Ren\xe9e\n").unwrap());
        assert!(reads(b"\x91\x00\x07\xfe").is_err());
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
        assert!(
            ["a.bam.jpg", "a.bam.d4", "a.bam.hdf5"]
                .iter()
                .all(|name| !reads(name, b"\xff\0\0").unwrap())
        );
        for (name, content) in [("o.log", &*bam), ("o.dict", &bam), ("o.log", b"CRAM\x03\0")] {
            assert!(reads(name, content).unwrap_err().to_string().contains("holds aligned reads"));
        }
        assert!(!reads("o.log", b"@SQ\t").unwrap() && !reads("o.log", b"CRAM is done").unwrap());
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
