//! The lanes of a file that a job does not count, because they are withheld or their samples are not chosen.
//! To that job they are as if the file lacked them.

use super::{Group, ReadGroup};
use sluice_mapreduce::{FileRule, LabelRules, Whose};

const PSEUDONYM_PREFIX: &str = "\u{1}withdrawn ";

/// What a [note](crate::note) has in place of a withdrawn sample's name. It is left out wherever that name would be.
pub fn pseudonym(name: &str) -> String {
    pseudonym_of_hash(name_hash(name))
}

pub fn pseudonym_of_hash(hash: u64) -> String {
    format!("{PSEUDONYM_PREFIX}{hash}")
}

pub fn is_pseudonym(name: &str) -> bool {
    name.starts_with(PSEUDONYM_PREFIX)
}

/// The hash of a name, or of the one that a pseudonym stands for.
fn name_hash(name: &str) -> u64 {
    let hidden = name.strip_prefix(PSEUDONYM_PREFIX).and_then(|hash| hash.parse().ok());
    hidden.unwrap_or_else(|| sluice_mapreduce::name_hash(name))
}

/// What a job has been told of whose one file's reads are.
#[derive(Clone, Copy)]
pub struct Owners<'a> {
    rules: &'a LabelRules,
    rule: Option<&'a FileRule>,
}

impl<'a> Owners<'a> {
    pub fn of(rules: &'a LabelRules, path: &str) -> Owners<'a> {
        let rule = match rules.files.is_empty() {
            true => None,
            false => rules.files.get(&sluice_mapreduce::name_hash(path)),
        };
        Owners { rules, rule }
    }

    /// Whether the catalog has said anything of this file.
    pub fn has_rule(self) -> bool {
        self.rule.is_some()
    }

    /// Whose a read group is, or else the rest of the file.
    pub fn whose(self, group: Option<&ReadGroup>) -> Whose {
        let Some(rule) = self.rule else { return Whose::Unrecorded };
        let sample = group.map(|group| String::from_utf8_lossy(&group.sample)).unwrap_or_default();
        rule.whose_by_hash(group.map(|group| &group.id[..]), name_hash(&sample))
    }

    pub fn is_withdrawn(self, name: &str) -> bool {
        !self.rules.withdrawn.is_empty() && self.rules.withdrawn.contains(&name_hash(name))
    }

    /// Whether the reads of a lane must not be counted. One of which nothing is recorded goes by its `name`.
    pub fn withholds(self, group: Option<&ReadGroup>, name: &str) -> bool {
        match self.whose(group) {
            Whose::Withheld => true,
            Whose::Person(_) => false,
            Whose::Unrecorded => self.is_withdrawn(name),
        }
    }
}

/// Whether each group is left out, by its [number](Group::number). It is empty if none is.
#[derive(Default)]
pub struct LeftOut(Vec<bool>);

impl LeftOut {
    pub fn of(groups: Vec<bool>) -> LeftOut {
        if groups.contains(&true) { LeftOut(groups) } else { LeftOut::default() }
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline(always)]
    pub fn has(&self, group: Group) -> bool {
        self.0.get(group.number as usize) == Some(&true)
    }

    /// Whether the file need not be read.
    pub fn is_everything(&self) -> bool {
        !self.is_empty() && !self.0.contains(&false)
    }
}
