//! The cohort's files, whose reads they have, and what the user has said of them. This is a stored format.
//!
//! Apart from the layers, only the register has names. It is kept in [rows], of which a command loads its [`Scope`].
//! Who is who, and who is withdrawn, is decided by the same table of [`Persons`] as on a cluster.

mod names;
mod naming;
mod rows;
mod scope;
mod set_aside;
mod spares;

pub use naming::lines_for;
pub use scope::Scope;
pub use spares::Spare;

use crate::Cohort;
use crate::log::Ticket;
use crate::manifest::Manifest;
use crate::pack::Layers;
use crate::reader::Reader;
use serde::{Deserialize, Serialize};
use sluice_catalog::persons::{NameHash, Names, Numbering, Persons};
use sluice_mapreduce::{ContentHash, LabelRules, Result, tails};
use sluice_protocol::encoding::since;
use sluice_protocol::{DataFile, FileLabels, Lanes, Location, MemberId, Members, name_hash};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default, Serialize, Deserialize)]
pub struct Register {
    /// Counts its changes.
    pub revision: u64,
    /// See [`Manifest::consents`] and [`Manifest::erased`].
    pub consents: u64,
    pub erased: Members,
    #[serde(skip)]
    loaded: scope::Loaded,
    /// This, the files and the remarks are stored as rows.
    #[serde(skip)]
    pub persons: Persons,
    pub numbering: Numbering,
    #[serde(skip)]
    pub files: BTreeMap<String, Entry>,
    /// The members that no file has any more. Old versions have them.
    pub former: BTreeMap<MemberId, Member>,
    /// The names of their labels, for the changes. A sweep forgets [those of withdrawn reads](Register::names_to_forget).
    pub former_names: BTreeMap<NameHash, String>,
    /// The [stamps](Entry::stamp) of files that are withdrawn, so that they stay out without being read.
    pub barred: BTreeSet<u64>,
    /// The names that version 8 has readmitted. They become [events](Register::events) when it is read.
    pub readmitted: BTreeSet<NameHash>,
    /// How often the reference has gained contigs, after which a file may give other records.
    pub references: u32,
    /// The files that the last `add` of each has found bad. A withdrawal [masks](Register::mask_set_aside) them.
    pub set_aside: sluice_protocol::BadFiles,
    /// What an export or an import must not undo.
    #[serde(with = "sluice_protocol::encoding::since::Field::<9>")]
    pub events: BTreeSet<sluice_protocol::CohortEvent>,
    /// The hashes of the tails of the names of the files that have left, so that no other file takes over their lines.
    #[serde(with = "since::Field::<9>")]
    pub dropped: BTreeSet<u64>,
    /// The samples of the files that are set aside, by the hashes of their names, if their headers could be read.
    #[serde(with = "since::Field::<9>")]
    pub samples_set_aside: BTreeMap<NameHash, BTreeSet<NameHash>>,
    /// How often a remark has been given or corrected.
    #[serde(with = "since::Field::<9>")]
    remarks_given: u64,
    /// By the hashes of their files' names.
    #[serde(with = "since::Field::<9>")]
    spares: BTreeMap<NameHash, Vec<Spare>>,
    /// That of the store of which this is an export, if its reference has gained contigs.
    #[serde(with = "since::Field::<9>")]
    pub origin: Option<sluice_protocol::StoreOrigin>,
    /// What is said of single labels. It has only their hashes, since no withdrawal could tell whose every name is.
    #[serde(skip)]
    pub remarks: BTreeMap<NameHash, Remark>,
    /// Whether this change must close all tickets, since their holders may be writing what it forbids.
    #[serde(skip)]
    pub closes_tickets: bool,
    /// Whether this change is a withdrawal.
    #[serde(skip)]
    pub begins_erasure: bool,
}

/// What is said of a label, such as a sample's sex.
#[derive(Serialize, Deserialize)]
pub struct Remark {
    /// It is empty once a withdrawal or an export has erased it.
    pub text: String,
    /// The revision in which that last changed.
    pub revision: u64,
}

/// One of the cohort's present files.
#[derive(Serialize, Deserialize)]
pub struct Entry {
    pub bytes: u64,
    pub hash: ContentHash,
    /// Stands for its name, its length and its times when it was last hashed.
    pub stamp: u64,
    pub labels: FileLabels,
    /// What a sheet has said of it, unless it [is listed](Entry::is_listed).
    pub unlisted_lines: Names,
    /// It lacks one only while it is being added.
    pub member: Option<(MemberId, Member)>,
    /// The names of that member's labels.
    pub columns: Vec<String>,
    /// Whether the next `add` that is given it should count it again.
    pub is_wanted: bool,
    #[serde(with = "sluice_protocol::encoding::since::Field::<9>")]
    pub tenure: Tenure,
}

/// What an export does with a file that its data set has given up.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Tenure {
    /// It drops or replaces the file, unless the data set knows of fewer [returns](sluice_protocol::Attribution::returns)
    /// than when it was last seen with it. A restore has then brought back a departure that was undone.
    Plain { returns: u32 },
    /// It keeps the file, since that had left and was added again, and no data set has been seen with it since.
    Returned,
}

impl Default for Tenure {
    fn default() -> Tenure {
        Tenure::Plain { returns: 0 }
    }
}

/// Whose reads a member has.
#[derive(Clone, Serialize, Deserialize)]
pub struct Member {
    /// Two members with the same digest have the same records.
    pub digest: u64,
    /// The hash of its file's name.
    pub file: NameHash,
    /// See [`StoredFile::mark`](sluice_protocol::StoredFile::mark). A copy has that of its original.
    pub mark: u64,
    pub lanes: Lanes,
    pub labels: Vec<NameHash>,
    /// The lanes that each of those stands for, as far as that is recorded. A relabel does not change them.
    pub lanes_of_labels: Vec<Lanes>,
    /// The further names in its file's header, which its record in the ledger repeats.
    pub declared: Vec<NameHash>,
}

impl Entry {
    pub fn as_file(&self, name: &str) -> DataFile {
        let nowhere = Location::Adopted(Vec::new());
        let file = DataFile::new(name.into(), self.bytes, Some(self.hash), nowhere);
        DataFile { labels: self.labels.clone(), ..file }
    }

    pub fn member_id(&self) -> MemberId {
        self.member.as_ref().expect("only a file that is being added lacks a member").0
    }
}

/// Freeing the register of a large cohort takes half as long as reading it, and nothing need wait for that.
impl Drop for Register {
    fn drop(&mut self) {
        const MANY_FILES: usize = 10_000;
        if self.files.len() >= MANY_FILES {
            let large = (std::mem::take(&mut self.persons), std::mem::take(&mut self.files));
            _ = std::thread::Builder::new().spawn(move || drop(large));
        }
    }
}

impl Register {
    fn revised(mut self) -> Register {
        self.revision += 1;
        self
    }

    pub fn all_files(&self) -> Vec<DataFile> {
        assert!(self.is_whole(), "the command has asked for all rows");
        self.files.iter().map(|(name, entry)| entry.as_file(name)).collect()
    }

    pub fn is_withdrawn(&self, name: &str) -> bool {
        let withdrawn = self.persons.withdrawn_names();
        !withdrawn.is_empty() && withdrawn.contains(&name_hash(name))
    }

    pub fn rules(&self) -> LabelRules {
        let withdrawn = self.persons.withdrawn_names().clone();
        LabelRules { withdrawn, files: self.persons.rules(), ..LabelRules::default() }
    }

    pub fn remark_on(&self, label: &str) -> Option<&String> {
        if self.remarks.is_empty() {
            return None;
        }
        let text = self.remarks.get(&name_hash(label)).map(|remark| &remark.text);
        text.filter(|text| !text.is_empty())
    }

    /// The revision stays, since a sample that is readmitted without her remark has changed.
    pub fn erase_withdrawn_remarks(&mut self) {
        for name in self.persons.withdrawn_names() {
            if let Some(remark) = self.remarks.get_mut(name).filter(|said| !said.text.is_empty()) {
                *remark = Remark { text: String::new(), revision: self.revision };
            }
        }
    }

    /// Whether it has a remark on this label, or one was taken back.
    pub fn has_had_remark(&self, label: &str) -> bool {
        self.remarks.contains_key(&name_hash(label))
    }

    /// Those of some remarks that it lacks. It keeps none on anybody who is withdrawn.
    pub fn news_among<'r>(
        &self,
        remarks: &'r BTreeMap<String, String>,
    ) -> Vec<(&'r String, &'r String)> {
        let is_news = |(label, remark): &(&String, &String)| {
            self.remark_on(label).map_or("", String::as_str) != *remark && !self.is_withdrawn(label)
        };
        remarks.iter().filter(is_news).collect()
    }

    pub fn record_remarks(&mut self, remarks: &BTreeMap<String, String>) {
        for (label, remark) in self.news_among(remarks) {
            let remark = Remark { text: remark.clone(), revision: self.revision };
            self.remarks.insert(name_hash(label), remark);
            self.remarks_given += 1;
        }
    }

    /// Gives a file a member, which has these labels and all of the file's lanes that are not withdrawn.
    pub fn give_member(&mut self, name: &str, id: MemberId, mark: u64, columns: Vec<String>) {
        self.retire_member(name);
        self.prune_spares(name, mark);
        let member = self.new_member(name, mark, &columns);
        let entry = self.files.get_mut(name).expect("it was there just now");
        entry.member = Some((id, member));
        entry.columns = columns;
    }

    fn counted_lanes(&self, file: &DataFile) -> Lanes {
        self.persons.lanes_of_file(file).difference(self.persons.withdrawn_lanes())
    }

    fn new_member(&self, name: &str, mark: u64, columns: &[String]) -> Member {
        let file = self.files[name].as_file(name);
        let labels = Vec::from_iter(columns.iter().map(|column| name_hash(column)));
        let parts = file.labels.header.parts(name);
        let declared = parts.iter().filter(|part| part.id.is_some()).filter_map(|part| part.sample);
        // A withdrawal takes a name out of the header at once, and a readmission may leave it in the next member.
        let declared = declared.map(name_hash).chain(self.persons.declared_in(&file));
        let mut declared = Vec::from_iter(BTreeSet::from_iter(declared));
        declared.retain(|name| {
            !labels.contains(name) && !self.persons.withdrawn_names().contains(name)
        });
        Member {
            digest: self.digest_of(&file, &labels, self.references),
            file: name_hash(name),
            mark,
            lanes: self.counted_lanes(&file),
            lanes_of_labels: labels
                .iter()
                .map(|label| self.persons.lanes_held_in(&file, *label))
                .collect(),
            labels,
            declared,
        }
    }

    /// The same for a copy of the file's member. It has no reads on a contig that the reference has gained since the
    /// original was made, so that is no change.
    pub fn give_copy(&mut self, name: &str, id: MemberId, columns: Vec<String>) {
        let (_, original) = self.files[name].member.clone().expect("a copy has an original");
        let file = self.files[name].as_file(name);
        let labels = Vec::from_iter(columns.iter().map(|column| name_hash(column)));
        let is_unchanged = (0..self.references)
            .any(|references| self.digest_of(&file, &labels, references) == original.digest);
        self.give_member(name, id, original.mark, columns);
        let copy = self.files.get_mut(name).and_then(|entry| entry.member.as_mut());
        if let Some((_, copy)) = copy.filter(|_| is_unchanged) {
            copy.digest = original.digest;
        }
    }

    fn digest_of(&self, file: &DataFile, labels: &[NameHash], references: u32) -> u64 {
        let holders = Vec::from_iter(self.persons.holders_in(file));
        let made_of = (&file.name, file.hash, &file.labels.withdrawn, labels, holders, references);
        ContentHash::of(&postcard::to_stdvec(&made_of).expect("a vector can grow")).id().0
    }

    /// Takes a file's member from it, if it has one.
    pub fn retire_member(&mut self, name: &str) {
        let Some(entry) = self.files.get_mut(name) else { return };
        self.former.extend(entry.member.take());
        let columns = std::mem::take(&mut entry.columns);
        self.former_names.extend(columns.into_iter().map(|column| (name_hash(&column), column)));
    }

    pub fn take_out(&mut self, names: &BTreeSet<String>) {
        for name in names {
            self.retire_member(name);
            self.files.remove(name);
            self.spares.remove(&name_hash(name));
            self.dropped.extend(tails(name).map(name_hash));
        }
        self.persons.edit(names.iter().map(String::as_str), &[], &mut self.numbering);
    }
}

/// A register that has been written, and what its manifest must say.
struct Edited {
    from: Vec<Layers>,
    to: Vec<Layers>,
    current: Members,
    spares: Members,
    erased: Members,
    consents: u64,
    naming: u64,
    closes_tickets: bool,
    begins_erasure: bool,
}

impl Cohort {
    /// Commits an `edit` of the latest register, together with a `change` of the manifest. Says whether the ticket
    /// was still open, and both still applied. The caller may have `made` that edit already, on the register of its snapshot.
    pub(crate) fn commit_edit(
        &self,
        ticket: Ticket<'_>,
        scope: &Scope,
        mut made: Option<Register>,
        mut edit: impl FnMut(&mut Register) -> Result<bool>,
        mut change: impl FnMut(&mut Manifest) -> bool,
    ) -> Result<bool> {
        let reader = &Reader::new(&self.place, &self.cache);
        let mut write = |ticket: &Ticket<'_>, stack: &[Layers]| {
            let register = match made.take().filter(|register| register.loaded.stack == stack) {
                Some(register) => register,
                None => {
                    let mut register = Register::read(reader, stack, scope)?.revised();
                    if !edit(&mut register)? {
                        return Ok(None);
                    }
                    register
                }
            };
            Result::Ok(Some(Edited {
                from: stack.into(),
                to: register.write(reader, ticket, &self.work)?,
                current: register.current(),
                spares: register.spare_members(),
                erased: register.erased.clone(),
                consents: register.consents,
                naming: register.persons.revision() + register.remarks_given,
                closes_tickets: register.closes_tickets,
                begins_erasure: register.begins_erasure,
            }))
        };
        // Most commits that come between only open tickets, and leave this as good as it was.
        let mut last: Option<Edited> = None;
        ticket.commit(|ticket, next| {
            if last.as_ref().is_none_or(|edited| edited.from != next.register) {
                last = match write(ticket, &next.register) {
                    // A sweep has deleted a segment.
                    Err(_)
                        if reader.has_failed()
                            && self.snapshot()?.manifest.register != next.register =>
                    {
                        None
                    }
                    written => written?,
                };
            }
            let Some(edited) = &last else { return Ok(false) };
            if edited.closes_tickets || edited.consents != next.consents {
                next.tickets.clear();
            }
            next.register = edited.to.clone();
            next.current = edited.current.clone();
            next.spares = edited.spares.clone();
            next.erased = edited.erased.clone();
            next.consents = edited.consents;
            next.naming = edited.naming;
            next.is_erasing |= edited.begins_erasure;
            Ok(change(next))
        })
    }

    /// Commits an edit that needs no other object, and returns what it does. It is first tried out, so that a refusal
    /// leaves no trace. Nothing is committed if it returns `None`.
    pub(crate) fn edit<T>(
        &self,
        scope: &Scope,
        edit: impl Fn(&mut Register, &Manifest) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        self.retrying(|snapshot| {
            let mut register = snapshot.register_to_edit(scope)?;
            let mut done = edit(&mut register, &snapshot.manifest)?;
            if done.is_none() {
                return self.place.sync(crate::place::LOG).map(|()| Some(None));
            }
            let Some(ticket) = self.ticket(snapshot, |_| true)? else { return Ok(None) };
            let again = |register: &mut Register| {
                done = edit(register, &snapshot.manifest)?;
                Ok(done.is_some())
            };
            Ok(self.commit_edit(ticket, scope, Some(register), again, |_| true)?.then_some(done))
        })
    }

    pub(crate) fn record_remarks(&self, remarks: &BTreeMap<String, String>) -> Result<()> {
        let record = |register: &mut Register, _: &Manifest| {
            let has_news = !register.news_among(remarks).is_empty();
            Ok(has_news.then(|| register.record_remarks(remarks)))
        };
        if remarks.is_empty() {
            Ok(())
        } else {
            self.edit(&Scope::default().with_remarks(remarks), record).map(drop)
        }
    }
}
