//! What a user means by a folder: which kind of file in it, and whether its subfolders too.

use serde::{Deserialize, Serialize};

/// Those of indexes, which no job reads.
pub const INDEX_EXTENSIONS: [&str; 6] = ["bai", "crai", "csi", "fai", "gzi", "tbi"];
/// Those of logs, checksums and dictionaries of contigs.
const COMPANION_EXTENSIONS: [&str; 8] =
    ["dict", "err", "log", "md5", "out", "sha1", "sha256", "sha512"];
/// How other such files, or their folders, are named.
const COMPANION_PREFIXES: [&str; 7] =
    ["checksum", "log/", "logs/", "md5", "readme", "sha1sum", "sha256sum"];

/// Whether a file's name ends in one of these extensions, in either case.
pub fn has_extension(name: &str, extensions: &[&str]) -> bool {
    let is_listed = |own: &str| extensions.iter().any(|listed| listed.eq_ignore_ascii_case(own));
    name.rsplit_once('.').is_some_and(|(_, own)| is_listed(own))
}

/// Whether the file at this path below a folder is one of those that pipelines leave beside reads.
fn is_companion(name: &str) -> bool {
    let name = name.to_ascii_lowercase();
    let begins_so = |step: &str| COMPANION_PREFIXES.iter().any(|prefix| step.starts_with(prefix));
    has_extension(&name, &INDEX_EXTENSIONS)
        || has_extension(&name, &COMPANION_EXTENSIONS)
        || name.split_inclusive('/').any(begins_so)
}

/// The files that a job reads.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum FileKind {
    /// Whatever it is given.
    #[default]
    Any,
    /// Aligned reads: BAM, CRAM and SAM.
    Alignments,
    /// FASTA and FASTQ.
    Sequences,
    /// Those that have one of these extensions.
    Named(Vec<String>),
}

impl FileKind {
    /// The extensions of such files. All files are of the kind if there are none.
    pub fn extensions(&self) -> Vec<&str> {
        match self {
            FileKind::Any => Vec::new(),
            FileKind::Alignments => vec!["bam", "cram", "sam"],
            FileKind::Sequences => vec!["fa", "fasta", "fastq", "fna", "fq"],
            FileKind::Named(extensions) => extensions.iter().map(String::as_str).collect(),
        }
    }

    /// Whether a file's name says that it is of this kind, gzipped or not.
    pub fn matches(&self, name: &str) -> bool {
        let (name, extensions) = (name.to_ascii_lowercase(), self.extensions());
        let is_named_so = |extension: &&str| {
            let ending = format!(".{}", extension.to_ascii_lowercase());
            ["", ".gz", ".bgz"].iter().any(|zipped| name.ends_with(&(ending.clone() + zipped)))
        };
        extensions.is_empty() || extensions.iter().any(is_named_so)
    }

    /// What a folder is adopted for if the user does not say, as far as these names show.
    ///
    /// A text job would refuse a folder with BAM, CRAM or gzip, so it cannot miss the files that are left
    /// out beside those. It can read SAM and plain FASTQ, so these decide only if they have nothing but
    /// logs and checksums beside them.
    pub fn implied_by<'a>(names: impl Iterator<Item = &'a str>) -> FileKind {
        let named = |one: &str, other: &str| FileKind::Named(vec![one.into(), other.into()]);
        let (binary, fastq) = (named("bam", "cram"), named("fastq", "fq"));
        let (mut has_sam, mut has_fastq, mut has_zipped, mut has_text) = Default::default();
        for name in names {
            let (is_sam, is_fastq) = (FileKind::Alignments.matches(name), fastq.matches(name));
            if is_sam && binary.matches(name) {
                return FileKind::Alignments;
            }
            (has_sam, has_fastq) = (is_sam || has_sam, is_fastq || has_fastq);
            has_zipped = has_zipped || (is_fastq && has_extension(name, &["bgz", "gz"]));
            has_text =
                has_text || !(is_sam || FileKind::Sequences.matches(name) || is_companion(name));
        }
        match (has_sam, has_fastq) {
            _ if has_text && !has_zipped => FileKind::Any,
            (true, _) => FileKind::Alignments,
            (false, true) => FileKind::Sequences,
            (false, false) => FileKind::Any,
        }
    }
}

/// What becomes of input that lies in a folder's subfolders.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Subfolders {
    /// It is an error, since the user may or may not have meant it.
    Refuse,
    /// It is read.
    Read,
    /// It is left out.
    Skip,
}

#[test]
fn reads_that_are_text_decide_a_folders_kind_only_beside_logs_and_checksums() {
    for (names, kind) in [
        ("a.bam notes.txt a.fq", FileKind::Alignments),
        ("a.sam a.sam.md5 MD5SUMS logs/1 slurm-7.out a.fq ref.fa ref.fa.fai", FileKind::Alignments),
        ("run/a.fastq run/md5sum.txt trim.log README", FileKind::Sequences),
        ("a.fq.gz SampleSheet.csv a_fastqc.zip", FileKind::Sequences),
        ("lmhosts.sam chapter-1.txt", FileKind::Any),
        ("example.fq chapter-1.txt", FileKind::Any),
        ("monday.log tuesday.log", FileKind::Any),
        ("ref.fa ref.dict", FileKind::Any),
    ] {
        assert_eq!(FileKind::implied_by(names.split(' ')), kind, "{names}");
    }
}
