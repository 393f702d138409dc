//! What is stored in place of a name that must not stay on a disk.
//!
//! A cohort store keeps no text that tells of reads which it withholds: not their sample, not the `ID` of their read
//! group, and not the name of a file that has nobody else. It keeps a hash, by which a job knows the text again if its own
//! options have it.

use crate::{name_hash, tails};
use std::borrow::Cow;
use std::collections::HashMap;
use std::path::Path;

const OF_A_LABEL: &str = "\u{1}withdrawn ";
/// This differs from the other, since a label that a file's name gives must not be taken for a withheld one.
const OF_A_PATH: &str = "\u{1}file ";

/// Stands for a withdrawn label. It is left out wherever that label would be.
pub fn pseudonym(label: &str) -> String {
    pseudonym_of_hash(hash_behind(label))
}

/// The same for the label that has this [`name_hash`].
pub fn pseudonym_of_hash(hash: u64) -> String {
    format!("{OF_A_LABEL}{hash}")
}

/// Whether a name stands for another.
pub fn is_pseudonym(name: &str) -> bool {
    name.starts_with(OF_A_LABEL) || name.starts_with(OF_A_PATH)
}

/// The [`name_hash`] of a label or a path, or of the one that it stands for.
pub fn hash_behind(name: &str) -> u64 {
    let hidden = name.strip_prefix(OF_A_LABEL).or_else(|| name.strip_prefix(OF_A_PATH));
    let hash = hidden.and_then(|text| text.split('/').next()?.parse().ok());
    hash.unwrap_or_else(|| name_hash(name))
}

/// Stands for a label that a file's name has given.
pub fn masked_stem(stem: &str) -> String {
    format!("{OF_A_PATH}{}", hash_behind(stem))
}

/// Stands for a file's path. It has a step for each of the [`tails`], by which options may name the file, and ends with
/// one for its stem.
pub fn masked_path(path: &str) -> String {
    if is_pseudonym(path) {
        return path.into();
    }
    let stem = Path::new(path).file_stem().and_then(|stem| stem.to_str()).unwrap_or(path);
    Vec::from_iter(tails(path).chain([stem]).map(masked_stem)).join("/")
}

/// The paths that a job's options have, by their hashes.
pub struct KnownPaths(HashMap<u64, String>);

impl FromIterator<String> for KnownPaths {
    fn from_iter<Paths: IntoIterator<Item = String>>(paths: Paths) -> KnownPaths {
        KnownPaths(paths.into_iter().map(|path| (name_hash(&path), path)).collect())
    }
}

impl KnownPaths {
    /// A [masked path](masked_path) that ends with as much of the true one as is known. It has the same [`hash_behind`].
    pub fn reveal<'a>(&self, masked: &'a str) -> Cow<'a, str> {
        let of_tails = masked.rsplit_once('/').map_or(masked, |(of_tails, _stem)| of_tails);
        let revealed = tails(of_tails).find_map(|tail| {
            let before = &of_tails[..of_tails.len() - tail.len()];
            Some(format!("{before}{}", self.0.get(&hash_behind(tail))?))
        });
        revealed.map_or(masked.into(), Cow::Owned)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_masked_path_shows_only_what_is_known_already() {
        let path = "run7/Ann/reads.bam";
        let masked = masked_path(path);
        assert!(!masked.contains("Ann") && !masked.contains("reads"));
        let reveal = |known: &[&str]| {
            let known = KnownPaths::from_iter(known.iter().map(|path| path.to_string()));
            known.reveal(&masked).into_owned()
        };
        assert_eq!(reveal(&["reads", "Bob/reads.bam"]), masked);
        assert_eq!(reveal(&[path, "reads.bam"]), path);
        let partly = reveal(&["Ann/reads.bam", "reads.bam"]);
        assert!(partly.ends_with("/Ann/reads.bam") && !partly.contains("run7"));
        assert_eq!([hash_behind(&masked), hash_behind(&partly)], [name_hash(path); 2]);
    }
}
