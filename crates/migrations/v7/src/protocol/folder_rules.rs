//! What a user means by a folder: which kind of file in it, and whether its subfolders too.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum FileKind {
    #[default]
    Any,
    Alignments,
    Sequences,
    Named(Vec<String>),
}

impl FileKind {
    pub fn extensions(&self) -> Vec<&str> {
        match self {
            FileKind::Any => Vec::new(),
            FileKind::Alignments => vec!["bam", "cram", "sam"],
            FileKind::Sequences => vec!["fa", "fasta", "fastq", "fna", "fq"],
            FileKind::Named(extensions) => extensions.iter().map(String::as_str).collect(),
        }
    }

    pub fn matches(&self, name: &str) -> bool {
        let (name, extensions) = (name.to_ascii_lowercase(), self.extensions());
        let is_named_so = |extension: &&str| {
            let ending = format!(".{}", extension.to_ascii_lowercase());
            ["", ".gz", ".bgz"].iter().any(|zipped| name.ends_with(&(ending.clone() + zipped)))
        };
        extensions.is_empty() || extensions.iter().any(is_named_so)
    }
}
