//! Loads as much of the register as a command concerns, and writes that back.
//!
//! The result is an ordinary [`Register`], to which the same rules are applied as to the whole. What cannot be judged
//! from some files, such as a withdrawal, has all rows loaded. It then writes them as one segment, so that no older
//! row keeps a name. Files that are entered may need all rows too, but then only those that differ are written.

use super::rows::{self, Finder, Key, Rows};
use super::{Entry, Register};
use crate::log::Ticket;
use crate::manifest::FORMAT;
use crate::pack::Layers;
use crate::reader::Reader;
use crate::{Snapshot, Workplace};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sluice_catalog::persons::{NameHash, Names, Persons, Records, TableHead};
use sluice_mapreduce::{ContentHash, Failure, Result, Threshold, tails, unwritable};
use sluice_protocol::encoding::{self, Version};
use sluice_protocol::{DataFile, Header, Members, name_hash};
use std::collections::{BTreeMap, BTreeSet};

/// The kinds of row. Each is known by the hash of a file's name, of its content, or of a label.
const FILE: u8 = 0;
const RECORDS: u8 = 1;
const PERSON: u8 = 2;
const REMARK: u8 = 3;

/// What a command will ask of the register.
#[derive(Default)]
pub struct Scope {
    is_whole: bool,
    /// Whether it needs all rows only to judge some files.
    is_widened: bool,
    keys: BTreeSet<Key>,
    has_sheet: bool,
    entered: Vec<DataFile>,
    /// The fewest folders in a path by which the sheet names one of those.
    line_depth: Option<usize>,
}

fn depth_of(name: &str) -> usize {
    name.matches('/').count()
}

/// The persons whom a file's header names.
fn declared_by<'a>(name: &'a str, header: &'a Header) -> impl Iterator<Item = Key> {
    let samples = header.parts(name).into_iter().filter_map(|part| part.sample);
    samples.map(|sample| (name_hash(sample), PERSON))
}

impl Scope {
    pub fn whole() -> Scope {
        Scope { is_whole: true, ..Scope::default() }
    }

    /// Some files that the cohort may have.
    pub fn of_files<'a>(names: impl IntoIterator<Item = &'a String>) -> Scope {
        Scope {
            keys: names.into_iter().map(|name| (name_hash(name), FILE)).collect(),
            ..Scope::default()
        }
    }

    /// The same for a command that writes nothing back. Many rows are read faster together with all others.
    pub fn to_read<'a>(names: impl IntoIterator<Item = &'a String>) -> Scope {
        const MANY_FILES: Threshold<usize> = Threshold::new(10_000, 2);
        let scope = Scope::of_files(names);
        if scope.keys.len() < MANY_FILES.get() { scope } else { Scope::whole() }
    }

    /// Adds a file that is to be entered, which may concern further `persons` than its header and its lines name.
    pub fn enter(
        &mut self,
        file: &DataFile,
        lines: &Names,
        persons: impl IntoIterator<Item = NameHash>,
    ) {
        let name = file.name.as_str();
        let content = file.hash.expect("it has been hashed");
        self.keys.extend(declared_by(name, &file.labels.header));
        self.keys.extend(lines.values().map(|sample| (name_hash(sample), PERSON)));
        self.keys.extend(tails(name).chain([name]).map(|tail| (name_hash(tail), FILE)));
        self.keys.insert((content.id().0, RECORDS));
        self.keys.extend(persons.into_iter().map(|person| (person, PERSON)));
        self.entered.push(file.clone());
    }

    /// Adds the files that a line with this path may be meant for too.
    pub fn match_line(&mut self, path: &str) {
        let depth = depth_of(path);
        self.line_depth = Some(self.line_depth.map_or(depth, |least| least.min(depth)));
        self.keys.insert((name_hash(path), FILE));
    }

    /// Says that a sheet comes with those.
    pub fn with_sheet(self, has_sheet: bool) -> Scope {
        Scope { has_sheet, ..self }
    }

    pub fn with_remarks(mut self, remarks: &BTreeMap<String, String>) -> Scope {
        self.keys.extend(remarks.keys().map(|label| (name_hash(label), REMARK)));
        self
    }
}

/// What is known of some rows without them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Totals {
    /// The members of the files.
    current: Members,
    /// It is zero only if all of them go by their headers.
    files_with_lines: usize,
    wanted_files: usize,
    remarks: usize,
    /// No name has more folders.
    depth: usize,
}

/// Is stored with a register's own fields, in its newest segment.
#[derive(Default, Serialize, Deserialize)]
struct Head {
    table: TableHead,
    totals: Totals,
    pinned: BTreeSet<ContentHash>,
}

/// Where a register has come from.
#[derive(Default)]
pub struct Loaded {
    /// The segments, the newest first.
    pub stack: Vec<Layers>,
    /// Unless it has all rows: each key that was sought, and whether it had one.
    sought: Option<BTreeMap<Key, bool>>,
    /// Whether it takes the place of all segments when it is written.
    replaces_stack: bool,
    /// Those of the rows that it lacks.
    others: Totals,
}

fn decode<T: DeserializeOwned>(format: u32, bytes: &[u8]) -> Result<T> {
    encoding::decode(format as Version, bytes).map_err(|error| {
        Failure::Fatal(format!("this release cannot read the cohort's list of files: {error}"))
    })
}

fn of_kind<T: DeserializeOwned>(
    format: u32,
    all: &[Rows],
    kind: u8,
) -> impl Iterator<Item = Result<(u64, T)>> {
    let rows = all.iter().flat_map(Rows::iter).filter(move |(key, _)| key.1 == kind);
    rows.map(move |(key, value)| Ok((key.0, decode(format, value)?)))
}

/// The rows with these keys, and then those without which they could not be changed.
fn gather(
    finder: &Finder<'_>,
    mut keys: BTreeSet<Key>,
    sought: &mut BTreeMap<Key, bool>,
) -> Result<Vec<Rows>> {
    let mut all = Vec::new();
    while !keys.is_empty() {
        let found = [finder.find(&keys)?];
        sought.extend(std::mem::take(&mut keys).into_iter().map(|key| (key, false)));
        sought.extend(found[0].iter().map(|(key, _)| (key, true)));
        for row in of_kind::<(String, Entry)>(FORMAT, &found, FILE) {
            let (_, (name, entry)) = row?;
            keys.insert((entry.hash.id().0, RECORDS));
            // A file that is entered again gives its reads without a sample the name in its header once more.
            keys.extend(declared_by(&name, &entry.labels.header));
        }
        for row in of_kind::<Records>(FORMAT, &found, RECORDS) {
            let (_, records) = row?;
            keys.extend(records.holders().map(|name| (name, PERSON)));
            keys.extend(records.present_files().map(|name| (name, FILE)));
        }
        keys.retain(|key| !sought.contains_key(key));
        all.extend(found);
    }
    Ok(all)
}

impl Register {
    pub(super) fn read<'a>(
        reader: &'a Reader<'a>,
        stack: &[Layers],
        scope: &Scope,
    ) -> Result<Register> {
        let format = stack[0].format();
        let (mut register, head): (Register, Head) =
            decode(format, &reader.read_layer(&stack[0], rows::HEAD)?)?;
        register.loaded.stack = stack.into();
        if format < FORMAT {
            register.recover_events();
        }
        let is_sought = |name: &NameHash| scope.keys.contains(&(*name, PERSON));
        register.loaded.replaces_stack = scope.is_whole
            // So all segments of a stack have one format.
            || format < FORMAT
            || head.table.withdrawn.iter().any(is_sought);
        // A longer name may end with that of a new file.
        let is_whole = register.loaded.replaces_stack
            || scope.is_widened
            || scope.line_depth.is_some_and(|depth| depth < head.totals.depth)
            || scope.entered.iter().any(|file| depth_of(&file.name) < head.totals.depth);
        let mut all = vec![Rows::default()];
        if is_whole {
            all[0].lay_over(reader, stack)?;
        } else {
            let mut keys = scope.keys.clone();
            keys.extend(head.pinned.iter().map(|content| (content.id().0, RECORDS)));
            let sought = register.loaded.sought.insert(BTreeMap::new());
            if !keys.is_empty() {
                all = gather(&Finder::new(reader, stack)?, keys, sought)?;
            }
        }
        let files = || of_kind(format, &all, FILE).map(|row| Ok(row?.1)).collect::<Result<_>>();
        let table = || {
            let records =
                of_kind(format, &all, RECORDS).map(|row| Ok(row?.1)).collect::<Result<_>>()?;
            Result::Ok(Persons::of_pieces(
                head.table,
                records,
                of_kind(format, &all, PERSON).collect::<Result<_>>()?,
            ))
        };
        let (files, persons) =
            if is_whole { rayon::join(files, table) } else { (files(), table()) };
        register.files = files?;
        register.persons = persons?;
        register.remarks = of_kind(format, &all, REMARK).collect::<Result<_>>()?;
        if format < FORMAT {
            register.take_over_lines_of_format_8();
        }
        let has_sheet =
            scope.has_sheet || head.totals.files_with_lines > 0 && !scope.entered.is_empty();
        let is_plain = |file| register.persons.admit(file).is_some_and(|marks| marks.is_empty());
        if !register.loaded.replaces_stack
            && (!scope.entered.iter().all(is_plain)
                || !scope.entered.is_empty()
                    && register.persons.reserved_names().iter().any(is_sought))
        {
            if !is_whole {
                return Register::read(reader, stack, &Scope::whole());
            }
            register.loaded.replaces_stack = true;
        } else if !is_whole && has_sheet && register.persons.awaits_first_sheet() {
            return Register::read(reader, stack, &Scope { is_widened: true, ..Scope::default() });
        } else if !is_whole {
            let own = register.totals();
            register.loaded.others = Totals {
                current: head.totals.current.difference(&own.current),
                files_with_lines: head.totals.files_with_lines - own.files_with_lines,
                wanted_files: head.totals.wanted_files - own.wanted_files,
                remarks: head.totals.remarks - own.remarks,
                depth: head.totals.depth,
            };
        }
        Ok(register)
    }

    pub fn is_whole(&self) -> bool {
        self.loaded.sought.is_none()
    }

    /// Those of all rows, loaded or not.
    fn totals(&self) -> Totals {
        let others = &self.loaded.others;
        let count =
            |test: fn(&Entry) -> bool| self.files.values().filter(|entry| test(entry)).count();
        Totals {
            current: others.current.union(&self.files.values().map(Entry::member_id).collect()),
            files_with_lines: others.files_with_lines
                + self.persons.named_files()
                + count(|entry| !entry.unlisted_lines.is_empty()),
            wanted_files: others.wanted_files + count(|entry| entry.is_wanted),
            remarks: others.remarks + self.remarks.len(),
            depth: self.files.keys().map(|name| depth_of(name)).fold(others.depth, usize::max),
        }
    }

    pub fn current(&self) -> Members {
        self.totals().current
    }

    /// Whether the rows that it lacks have anything that a job over all files must be told.
    pub fn lacks_description(&self) -> bool {
        let Totals { files_with_lines, wanted_files, remarks, .. } = self.loaded.others;
        files_with_lines + wanted_files + remarks > 0
    }

    fn rows(&self) -> Rows {
        let mut rows = Rows::default();
        self.files.iter().for_each(|file| rows.push((name_hash(file.0), FILE), &file));
        for (content, records) in self.persons.records_by_content() {
            rows.push((content.id().0, RECORDS), &records);
        }
        self.persons.person_records().for_each(|(name, person)| rows.push((name, PERSON), &person));
        self.remarks.iter().for_each(|(name, remark)| rows.push((*name, REMARK), remark));
        if let Some(sought) = &self.loaded.sought {
            assert!(rows.keys().all(|key| sought.contains_key(&key)), "no row is written unread");
            sought
                .iter()
                .filter(|(_, had_row)| **had_row)
                .for_each(|(key, _)| rows.push(*key, &()));
        }
        rows.sort();
        rows
    }

    /// Writes one segment, and returns the new stack.
    pub fn write<'a>(
        &self,
        reader: &'a Reader<'a>,
        ticket: &Ticket<'_>,
        work: &Workplace,
    ) -> Result<Vec<Layers>> {
        let mut rows = self.rows();
        // The older segments, and their heads, may have what is to be erased.
        let erases = self.begins_erasure || self.closes_tickets;
        let mut stack = &self.loaded.stack[..];
        if self.loaded.replaces_stack || erases && self.is_whole() {
            stack = &[];
        } else if self.is_whole() {
            let mut old = Rows::default();
            old.lay_over(reader, stack)?;
            rows.keep_differences_from(&old);
        }
        let merged = match erases {
            true => stack.len(),
            false => rows.worth_merging(stack),
        };
        rows.lay_over(reader, &stack[..merged])?;
        let head = Head {
            table: self.persons.head(),
            totals: self.totals(),
            pinned: self.persons.pinned_contents(),
        };
        let head = postcard::to_stdvec(&(self, head)).expect("a vector can grow");
        let [directory, rows] = rows.encode(merged == stack.len());
        let layers = [head, directory, rows];
        let segment = ticket.write(rows::ROWS + 1, (1, work), |layer, out| {
            out.write_all(&layers[layer as usize]).map_err(unwritable)
        })?;
        Ok([segment].into_iter().chain(stack[merged..].iter().cloned()).collect())
    }
}

impl Snapshot<'_> {
    pub fn register(&self, scope: &Scope) -> Result<Register> {
        Register::read(&self.reader, &self.manifest.register, scope)
    }

    /// The same under its next revision.
    pub fn register_to_edit(&self, scope: &Scope) -> Result<Register> {
        self.register(scope).map(Register::revised)
    }

    /// Those of its files whose names have these hashes, without their persons.
    pub fn entries(
        &self,
        names: impl IntoIterator<Item = NameHash>,
    ) -> Result<BTreeMap<String, Entry>> {
        let keys = BTreeSet::from_iter(names.into_iter().map(|name| (name, FILE)));
        if keys.is_empty() {
            return Ok(BTreeMap::new());
        }
        let found = [Finder::new(&self.reader, &self.manifest.register)?.find(&keys)?];
        of_kind(self.manifest.register[0].format(), &found, FILE).map(|row| Ok(row?.1)).collect()
    }
}
