//! The lanes of a file that a job does not count, because they are withheld or their samples are not chosen.
//! To that job they are as if the file lacked them.

use super::{Group, ReadGroup};
use sluice_mapreduce::pseudonyms::hash_behind;
use sluice_mapreduce::{FileRule, LabelRules, Whose};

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
            false => rules.files.get(&hash_behind(path)),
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
        rule.whose_by_hash(group.map(ReadGroup::part), hash_behind(&sample))
    }

    pub fn is_withdrawn(self, name: &str) -> bool {
        !self.rules.withdrawn.is_empty() && self.rules.withdrawn.contains(&hash_behind(name))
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
