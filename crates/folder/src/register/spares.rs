//! The members that an export keeps of a file for other references than its own.
//!
//! No version has them, and only an import uses them. They are among the [former](Register::former) members, so a withdrawal
//! finds them like any other. Each stays while its file does, and gives way only to one that serves the same references.

use super::Register;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::ContentHash;
use sluice_protocol::{MemberId, Members, StoredFile, name_hash};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Spare {
    pub member: MemberId,
    /// That of its file.
    content: ContentHash,
    /// See [`StoredFile::references`].
    pub references: BTreeSet<u64>,
}

impl Register {
    pub fn spare_members(&self) -> Members {
        self.spares.values().flatten().map(|spare| spare.member).collect()
    }

    pub fn spares_of(&self, name: &str) -> &[Spare] {
        self.spares.get(&name_hash(name)).map_or(&[], Vec::as_slice)
    }

    /// Those that lack nobody who was readmitted, and have nobody who is withdrawn.
    pub fn whole_spares_of(&self, name: &str) -> impl Iterator<Item = &Spare> {
        self.spares_of(name).iter().filter(move |spare| {
            let counted = self.counted_lanes(&self.files[name].as_file(name));
            self.former[&spare.member].lanes == counted && !self.erased.contains(spare.member)
        })
    }

    /// The names of the files of those of these members that are spares.
    pub fn files_of_spares(&self, members: &Members) -> BTreeMap<MemberId, &String> {
        assert!(self.is_whole(), "the command has asked for all rows");
        let names = self.files.keys();
        let all = names
            .flat_map(|name| self.spares_of(name).iter().map(move |spare| (spare.member, name)));
        all.filter(|(member, _)| members.contains(*member)).collect()
    }

    /// Whether a file's member, or a spare that it could use, has this mark.
    pub fn has_mark(&self, name: &str, mark: u64) -> bool {
        let own = self.files[name].member.iter().map(|(_, member)| member);
        let spares = self.whole_spares_of(name).map(|spare| &self.former[&spare.member]);
        own.chain(spares).any(|member| member.mark == mark)
    }

    /// Gives a file a copy of a cluster's member as a spare. That cluster has the `listed` marks of the file.
    pub fn give_spare(
        &mut self,
        name: &str,
        id: MemberId,
        stored: &StoredFile,
        columns: &[String],
        listed: &BTreeSet<u64>,
    ) {
        let member = self.new_member(name, stored.mark, columns);
        self.former.insert(id, member);
        let is_replaced = |old: &Spare| {
            let mark = self.former[&old.member].mark;
            let is_served = match old.references.is_empty() {
                true => stored.references.is_empty(),
                false => old.references.is_subset(&stored.references),
            };
            mark == stored.mark || is_served && !listed.contains(&mark)
        };
        let spares = self.spares.entry(name_hash(name)).or_default();
        spares.retain(|old| !is_replaced(old));
        let references = stored.references.clone();
        spares.push(Spare { member: id, content: self.files[name].hash, references });
    }

    /// Puts a copy without what is withdrawn in the place of a file's spare. Says whether it still had that.
    pub fn replace_spare(
        &mut self,
        name: &str,
        original: MemberId,
        copy: MemberId,
        columns: &[String],
    ) -> bool {
        let Some(place) = self.spares_of(name).iter().position(|spare| spare.member == original)
        else {
            return false;
        };
        let old = &self.former[&original];
        let mut member = self.new_member(name, old.mark, columns);
        member.lanes = member.lanes.intersection(&old.lanes);
        self.former.insert(copy, member);
        self.spares.get_mut(&name_hash(name)).expect("it has that spare")[place].member = copy;
        true
    }

    pub fn drop_spares(&mut self, members: &Members) {
        self.spares.retain(|_, spares| {
            spares.retain(|spare| !members.contains(spare.member));
            !spares.is_empty()
        });
    }

    /// Follows a file that gets a member with this mark, and may have got other content.
    pub(super) fn prune_spares(&mut self, name: &str, mark: u64) {
        let Some(spares) = self.spares.get_mut(&name_hash(name)) else { return };
        let content = self.files[name].hash;
        spares.retain(|spare| spare.content == content && self.former[&spare.member].mark != mark);
        if spares.is_empty() {
            self.spares.remove(&name_hash(name));
        }
    }
}
