//! What a user means by a folder: which kind of file in it, and whether its subfolders too.

use serde::{Deserialize, Serialize};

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

    /// What a folder is adopted for if the user does not say, as far as these names show. Every other
    /// built-in job refuses BAM and CRAM, so none can miss the files that are left out beside those.
    pub fn implied_by<'a>(mut names: impl Iterator<Item = &'a str>) -> FileKind {
        let binary = FileKind::Named(vec!["bam".into(), "cram".into()]);
        if names.any(|name| binary.matches(name)) { FileKind::Alignments } else { FileKind::Any }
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
