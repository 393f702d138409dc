//! Which reads of a file a member has added up, so that a withdrawal knows beforehand what it would cost the others.
//!
//! A *unit* is the lanes of a file that share one stored record. Usually those are the lanes with one name in the
//! header, and nothing is noted. A unit leaves a member only as a whole, since a sum does not determine its terms.

use super::{MemberKey, Store, StoreId};
use crate::persons::{Parting, Ruling};
use crate::{Entry, MetaState, hash_of};
use serde::{Deserialize, Serialize};
use sluice_protocol::{
    DataFile, FilePart, JobId, LabelRules, MemberId, Members, Refusal, Sheet, name_hash,
};
use std::collections::{BTreeMap, BTreeSet};

const MAX_NAMED_FILES: usize = 20;

/// The unit of each part of one file. Its numbers mean nothing else.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Units(BTreeMap<FilePart, u32>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct MemberUnits {
    /// The members whose units are not those of their headers.
    unusual: BTreeMap<MemberId, Units>,
    /// The members that may have all of their files in one unit, as an earlier release pooled them.
    pub summed: Members,
}

impl Units {
    /// Puts the parts of one kind into one unit.
    fn by_kind<Kind: Serialize>(parts: impl IntoIterator<Item = (FilePart, Kind)>) -> Units {
        let mut numbers = BTreeMap::new();
        let numbered = |(part, kind): (FilePart, Kind)| {
            let next = numbers.len() as u32;
            (part, *numbers.entry(hash_of(&kind)).or_insert(next))
        };
        Units(BTreeMap::from_iter(parts).into_iter().map(numbered).collect())
    }

    fn of_header(file: &DataFile) -> Units {
        Units::by_kind(
            file.labels.header.parts(&file.name).iter().map(|own| (own.part, own.sample)),
        )
    }

    /// Those into which a job divides a file, unless they are the header's. Its sheet needs only the lines that are
    /// not yet on record.
    pub fn of_job(file: &DataFile, rules: &LabelRules, sheet: Option<&Sheet>) -> Option<Units> {
        let rule = rules.files.get(&name_hash(&file.name));
        let lines = sheet.map(|sheet| sheet.lines_for(&file.name)).unwrap_or_default();
        let mut parts = BTreeMap::new();
        for own in file.labels.header.parts(&file.name) {
            let line = own.id.and_then(|id| lines.of_group(id)).or(lines.of_rest());
            parts.insert(own.part, (own.sample, line.or(own.sample)));
        }
        // A file whose groups are not known has those that a sheet has named.
        for (id, sample) in lines.groups() {
            parts.entry(FilePart::group(id)).or_insert((None, Some(sample)));
        }
        let recorded = BTreeMap::from_iter(rule.iter().flat_map(|rule| rule.0.iter().copied()));
        recorded.keys().for_each(|part| _ = parts.entry(*part).or_default());
        let kinds = parts.into_iter().map(|(part, names)| (part, (names, recorded.get(&part))));
        Some(Units::by_kind(kinds)).filter(|units| *units != Units::of_header(file))
    }

    /// Whether they know all parts of some other units, and keep apart all that those do.
    fn refine(&self, other: &Units) -> bool {
        let mut within = BTreeMap::new();
        other.0.iter().all(|(part, outer)| {
            self.0.get(part).is_some_and(|unit| *within.entry(unit).or_insert(outer) == outer)
        })
    }

    /// Whether no unit has parts of both sets. A part that it does not know may be in any.
    fn keep_apart(&self, some: &[FilePart], others: &[FilePart]) -> bool {
        let units_of = |parts: &[FilePart]| {
            parts.iter().map(|part| self.0.get(part)).collect::<Option<BTreeSet<_>>>()
        };
        units_of(some).zip(units_of(others)).is_some_and(|(some, others)| some.is_disjoint(&others))
    }
}

impl MemberUnits {
    pub fn note(&mut self, units: impl IntoIterator<Item = (MemberId, Units)>) {
        self.unusual.extend(units);
    }

    /// Whether those of a file's member [refine](Units::refine) some others.
    fn refine(&self, member: MemberId, file: &DataFile, other: &Units) -> bool {
        match self.unusual.get(&member) {
            Some(noted) => noted.refine(other),
            None => Units::of_header(file).refine(other),
        }
    }

    /// A copy has the units of its original.
    pub fn inherit(&mut self, copy: MemberId, original: MemberId) {
        self.unusual.extend(self.unusual.get(&original).cloned().map(|units| (copy, units)));
        if self.summed.contains(original) {
            self.summed = self.summed.union(&Members::from_iter([copy]));
        }
    }

    pub fn forget(&mut self, members: &Members) {
        members.iter().for_each(|member| _ = self.unusual.remove(&member));
        self.summed = self.summed.difference(members);
    }
}

impl Store {
    /// The member that has a file's records, or that its member is to be carved from.
    fn source_of(&self, file: &DataFile) -> Option<MemberId> {
        self.member_of(file).or_else(|| self.original_for(&MemberKey::of(file)?))
    }

    /// Whether it could take some parts out of what it has of a file, and keep the others.
    fn can_divide(&self, file: &DataFile, leaving: &[FilePart], staying: &[FilePart]) -> bool {
        let source = self.source_of(file).filter(|member| !self.blank.contains(*member));
        let Some(member) = source.filter(|_| !leaving.is_empty() && !staying.is_empty()) else {
            return true;
        };
        match self.units.unusual.get(&member) {
            _ if self.units.summed.contains(member) => false,
            Some(units) => units.keep_apart(leaving, staying),
            None => Units::of_header(file).keep_apart(leaving, staying),
        }
    }
}

/// How an earlier release has added up the reads of a file.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Summed {
    /// By the persons that are on record.
    ByPerson,
    /// All of them, or in a way that is not known.
    Wholly,
}

/// The members that a confirmed withdrawal gives up, in each store.
pub type Forfeits = BTreeMap<StoreId, Members>;

impl MetaState {
    /// What is confirmed of these files, which a withdrawal keeps: the losses that it would have asked about, and those
    /// for which an earlier one is waiting.
    pub(crate) fn forfeits(
        &self,
        entry: &Entry,
        ruling: &Ruling,
        files: &BTreeSet<String>,
    ) -> Forfeits {
        let mut forfeits = Forfeits::new();
        let files = entry.files_named(files);
        for store in self.stores_of(&entry.dataset.name) {
            let listed = store.listed_keys();
            let uncarved = store.uncarved().map(|(key, member)| (listed[&key], member));
            let uncarved = BTreeMap::from_iter(uncarved);
            let forfeit = |file: &&DataFile| {
                let Parting { leaving, staying } = entry.persons().parting(ruling, file);
                match leaving.is_empty() {
                    true => uncarved.get(&MemberKey::of(file)?).copied(),
                    false if store.can_divide(file, &leaving, &staying) => None,
                    false => store.source_of(file),
                }
            };
            let members = Members::from_iter(files.values().filter_map(forfeit));
            forfeits.extend((!members.is_empty()).then_some((store.id, members)));
        }
        forfeits
    }

    /// Follows the edit that has marked their files.
    pub(crate) fn forfeit(&mut self, forfeits: &Forfeits) {
        for (id, members) in forfeits {
            if let Some(store) = self.stores.get_mut(id) {
                store.carvings.forfeited = store.forfeited().union(members);
            }
        }
    }

    /// Refuses a withdrawal that would cost others their records of these files, which it keeps.
    pub(crate) fn check_stores_can_divide(
        &self,
        entry: &Entry,
        ruling: &Ruling,
        files: &BTreeSet<String>,
    ) -> Result<(), Refusal> {
        let mut costs = Vec::new();
        for (name, file) in BTreeMap::from_iter(entry.files_named(files)) {
            let Parting { leaving, staying } = entry.persons().parting(ruling, file);
            let stores = self.stores_of(&entry.dataset.name);
            let losers = stores.filter(|store| !store.can_divide(file, &leaving, &staying));
            costs.extend(losers.map(|store| format!("{name} in cohort store {}", store.id)));
        }
        let more = match costs.len() {
            0 => return Ok(()),
            1..=MAX_NAMED_FILES => String::new(),
            count => format!(" and {} more", count - MAX_NAMED_FILES),
        };
        costs.truncate(MAX_NAMED_FILES);
        Err(Refusal::conflict(format!(
            "nobody was withdrawn, since that would destroy other samples' pileups, which are stored \
             only as one sum with theirs: those of {}{more}; the store's next night then needs each \
             such file, so bring back any that is archived, and give --confirm",
            costs.join(", ")
        )))
    }

    /// A store's current members that have one sum for reads which a relabel has since given to different persons.
    pub fn undivided_members(&self, store: &Store) -> Members {
        let entry = self.datasets.get(&store.dataset).filter(|_| store.is_attached);
        let Some(entry) = entry.filter(|entry| entry.persons().has_split_files()) else {
            return Members::default();
        };
        // An import brings no units. They are noted by its first night.
        let has_units = |member: &MemberId| {
            !store.finds.marks.contains_key(member)
                || store.versions.values().any(|version| version.members.contains(*member))
        };
        let undivided = |file: &DataFile| {
            let by_person = Units::by_kind(entry.persons().settled_sharers(file)?);
            let member = store.member_of(file).filter(has_units)?;
            let is_divided =
                store.blank.contains(member) || store.units.refine(member, file, &by_person);
            (!is_divided).then_some(member)
        };
        entry.dataset.files.iter().filter_map(undivided).collect()
    }

    /// Follows a night that has given each recorded person a column. No unit of its members has two persons' reads
    /// then, which is news for those that were made before their read groups were known, as by an earlier release.
    pub(crate) fn note_units_of_night(&mut self, job: JobId) {
        let Some((store, version)) = self.version_of(job) else { return };
        let Some(entry) = self.datasets.get(&store.dataset) else { return };
        let finer = |file: &DataFile| {
            let holders = entry.persons().settled_sharers(file)?;
            let member =
                store.member_of(file).filter(|member| version.members.contains(*member))?;
            let by_person = Units::by_kind(holders);
            let is_known = store.units.refine(member, file, &by_person);
            (!is_known || store.units.summed.contains(member)).then_some((member, by_person))
        };
        let finer = Vec::from_iter(entry.dataset.files.iter().filter_map(finer));
        let id = store.id;
        let units = &mut self.stores.get_mut(&id).expect("it has the version").units;
        units.summed = units.summed.difference(&finer.iter().map(|(member, _)| *member).collect());
        units.note(finer);
    }

    /// Records that a store's members do not go by their headers.
    pub fn note_summed(&mut self, id: StoreId, how: Summed) {
        let Some(store) = self.stores.get_mut(&id).filter(|store| store.is_attached) else {
            return;
        };
        let Some(entry) = self.datasets.get(&store.dataset) else { return };
        if how == Summed::Wholly {
            store.units.summed = store.held.clone();
            return;
        }
        for file in &entry.dataset.files {
            let Some(member) = store.source_of(file) else { continue };
            let holders = Vec::from_iter(entry.persons().holders_in(file));
            if holders.len() > 1 {
                store.units.unusual.insert(member, Units::by_kind(holders));
            }
        }
    }
}
