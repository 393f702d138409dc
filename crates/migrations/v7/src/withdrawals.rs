//! The labels that are [withdrawn](crate::protocol::Consent) from a data set.

pub mod expired;
pub mod recall;

use crate::bases::FileKeys;
use crate::cohort::MemberKey;
use crate::protocol::encoding::since;
use crate::protocol::{
    Attachment, ContentHash, DataFile, Fact, FileKey, FileLabels, JobId, LabelRules, Location,
    Marked, NamedBy, Program, Refusal, TracedFile, name_hash,
};
use crate::{DatasetEdit, Entry, MetaState};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

const MAX_WITHDRAWN: usize = 50_000;
const MAX_FORMER_FILES: usize = 10_000;
const MAX_HASHED_LABELS: usize = 10_000_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Withdrawals {
    pub current: BTreeMap<u64, Withdrawal>,
    pub ended: VecDeque<(u64, RangeInclusive<JobId>)>,
    #[serde(with = "since::OptionalField::<7>")]
    pub former: VecDeque<(Vec<u64>, TracedFile)>,
    #[serde(with = "since::OptionalField::<7>")]
    pub no_sheet_until: Option<JobId>,
    #[serde(with = "since::OptionalField::<7>")]
    pub has_unedited_files: bool,
    #[serde(with = "since::OptionalField::<7>")]
    pub expired: VecDeque<Arc<expired::ExpiredOutput>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Withdrawal {
    pub last_job: JobId,
    pub files: Vec<TracedFile>,
    #[serde(with = "since::OptionalField::<7>")]
    pub traces_absent: bool,
}

pub type FilesByLabel = BTreeMap<u64, Vec<TracedFile>>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ConsentChange {
    pub state: ContentHash,
    pub withdrawn: FilesByLabel,
    pub readmitted: Vec<u64>,
    #[serde(with = "since::OptionalField::<7>")]
    pub taken: (Option<JobId>, NamedBy, BTreeMap<MemberKey, Vec<String>>),
    #[serde(with = "since::OptionalField::<7>")]
    pub no_sheet_until: Option<JobId>,
    #[serde(with = "since::OptionalField::<7>")]
    pub traces_absent: bool,
}

impl ConsentChange {
    pub fn withdrawn_labels(&self) -> Vec<u64> {
        self.withdrawn.keys().copied().collect()
    }

    pub fn check(&self, entry: &Entry) -> Result<(), Refusal> {
        entry.check_state(self.state)?;
        match entry.withdrawals.current.len() + self.withdrawn.len() {
            0..=MAX_WITHDRAWN => Ok(()),
            _ => Err(Refusal::too_large(format!(
                "{MAX_WITHDRAWN} samples at most can be withdrawn from a data set; make a new one"
            ))),
        }
    }
}

fn contents(file: &DataFile) -> impl Iterator<Item = ContentHash> {
    let copies = file.adopted_copies().map(|copy| file.identity_of_copy(copy));
    [file.identity()].into_iter().chain(copies)
}

pub fn identity_of_upload(file: &DataFile) -> Option<ContentHash> {
    let Location::Blocks(blocks) = &file.location else { return None };
    let blocks = Vec::from_iter(blocks.iter().map(|block| (block.range.end, block.hash)));
    Some(crate::hash_of(&(file.hash, blocks)))
}

fn keys_of(entry: &Entry, file: &DataFile) -> Vec<FileKey> {
    let uploaded = identity_of_upload(file);
    let key = |identity| {
        FileKey::in_catalog(&entry.owner, file.labels.countable(uploaded.unwrap_or(identity)))
    };
    file.identities().chain(file.unproved_identities()).map(key).collect()
}

pub fn aliases(
    files: &[&DataFile],
    keys: &impl Fn(&[&DataFile]) -> FileKeys,
) -> BTreeSet<ContentHash> {
    let oldest = files
        .iter()
        .flat_map(|file| file.identities().map(|identity| crate::hash_of(&(&file.name, identity))));
    keys(files).aliases().flatten().copied().chain(oldest).collect()
}

fn trace(
    file: &DataFile,
    is_dropped: bool,
    keys: &impl Fn(&[&DataFile]) -> FileKeys,
) -> TracedFile {
    let editions = [file, &DataFile { labels: FileLabels::default(), ..file.clone() }];
    TracedFile {
        name: name_hash(&file.name),
        contents: contents(file).take(if file.hash.is_some() { 1 } else { usize::MAX }).collect(),
        is_dropped,
        members: editions.into_iter().filter_map(MemberKey::of).map(|key| key.0).collect(),
        aliases: aliases(&editions, keys),
        sheet_lines: Default::default(),
    }
}

impl Withdrawals {
    pub fn former_files_of(
        &self,
        label: u64,
        has_sheet: bool,
    ) -> impl Iterator<Item = &(Vec<u64>, TracedFile)> {
        let hers = self.current.get(&label).map_or(&[][..], |withdrawal| &withdrawal.files);
        // A sheet goes by the files' names, and so a file that hers has replaced was hers too.
        self.former.iter().filter(move |(declared, file)| match has_sheet {
            true => {
                hers.iter().any(|hers| hers.name == file.name && hers.contents != file.contents)
            }
            false => declared.contains(&label),
        })
    }

    fn former_files_of_only(
        &self,
        label: u64,
        has_sheet: bool,
        kept: impl Fn(&ContentHash) -> bool,
        is_declared: impl Fn(&u64) -> bool,
    ) -> Vec<(u64, ContentHash)> {
        let Some(Withdrawal { files, .. }) = self.current.get(&label) else { return Vec::new() };
        let only_hers = self.former_files_of(label, has_sheet).filter(|(declared, file)| {
            let is_shared = files.iter().any(|hers| hers.name == file.name && !hers.is_dropped);
            let are_all_out = declared.iter().all(|label| self.current.contains_key(label));
            // Two people's files may have swapped their names.
            let has_her_header = self.former.iter().any(|(hers, last)| {
                hers == declared && files.iter().any(|hers| hers.contents == last.contents)
            });
            !is_shared
                && (declared.len() == 1 && has_her_header && !is_declared(&declared[0])
                    || are_all_out)
        });
        let renamed = self.former.iter().filter(|(_, file)| {
            files.iter().any(|hers| hers.is_dropped && hers.contents == file.contents)
        });
        let pairs = only_hers
            .chain(renamed)
            .filter(|(_, file)| !file.contents.iter().any(&kept))
            .flat_map(|(_, file)| file.contents.iter().map(|content| (file.name, *content)));
        pairs.collect()
    }

    fn apply(&mut self, change: &ConsentChange, last_job: JobId) {
        self.no_sheet_until = self.no_sheet_until.max(change.no_sheet_until);
        for (label, files) in &change.withdrawn {
            let withdrawal = self.current.entry(*label).or_insert(Withdrawal {
                last_job,
                files: Vec::new(),
                traces_absent: change.traces_absent,
            });
            withdrawal.files.extend(files.iter().cloned());
        }
        let mut wanted = BTreeSet::new();
        for label in &change.readmitted {
            let Some(ended) = self.current.remove(label) else { continue };
            wanted.extend(ended.files.into_iter().flat_map(|file| file.contents));
            self.ended.push_back((*label, JobId(ended.last_job.0 + 1)..=last_job));
        }
        self.ended.drain(..self.ended.len().saturating_sub(MAX_WITHDRAWN));
        for file in self.current.values_mut().flat_map(|withdrawal| &mut withdrawal.files) {
            file.is_dropped &= !file.contents.iter().any(|content| wanted.contains(content));
        }
    }

    fn wrongly_barring(&self, file: &DataFile) -> Vec<u64> {
        let declared = Vec::from_iter(file.labels.declared.iter().map(|label| name_hash(label)));
        let bars = |Withdrawal { last_job, files, traces_absent }: &Withdrawal| {
            let was_absent = |(label, jobs): &(u64, RangeInclusive<JobId>)| {
                declared.contains(label)
                    && !self.current.contains_key(label)
                    && jobs.start().0 <= last_job.0 + 1
                    && last_job <= jobs.end()
            };
            let is_it = |traced: &TracedFile| {
                traced.is_dropped && traced.contents.contains(&file.identity())
            };
            !traces_absent && files.iter().any(is_it) && self.ended.iter().any(was_absent)
        };
        declared.iter().copied().filter(|label| self.current.get(label).is_some_and(bars)).collect()
    }

    pub fn admit(&self, files: &mut Vec<DataFile>, entry: &Entry, change: Option<&ConsentChange>) {
        let names = files.iter().filter(|_| !self.current.is_empty()).map(|file| file.name.clone());
        let names = Vec::from_iter(names);
        let present = entry.files_named(names.iter());
        let mut known = FxHashMap::<_, Vec<_>>::default();
        for (label, withdrawal) in &self.current {
            for TracedFile { contents, is_dropped, .. } in &withdrawal.files {
                contents.iter().for_each(|content| {
                    known.entry(*content).or_default().push((*label, *is_dropped))
                });
            }
        }
        files.retain_mut(|file| {
            let candidates = (!known.is_empty()).then(|| contents(file)).into_iter().flatten();
            let mut found = BTreeMap::from_iter(
                candidates.filter_map(|content| known.get(&content)).flatten().copied(),
            );
            let same =
                present.get(&file.name).filter(|old| old.hash.is_some() && old.hash == file.hash);
            if let Some(old) = same {
                found.retain(|label, _| {
                    old.labels.withdrawn.contains(label)
                        || change.is_some_and(|change| change.withdrawn.contains_key(label))
                });
            }
            file.labels.withdrawn = found.keys().copied().collect();
            same.is_some() || !found.into_values().any(|is_dropped| is_dropped)
        });
    }
}

impl Entry {
    pub fn file_keys(&self, files: &[&DataFile]) -> FileKeys {
        FileKeys::of(files.iter().map(|&file| (file, keys_of(self, file), Default::default())))
    }

    pub fn countable_identity(&self) -> ContentHash {
        self.with_withdrawals(self.identity)
    }

    fn with_withdrawals(&self, identity: ContentHash) -> ContentHash {
        match Vec::from_iter(self.withdrawals.current.keys()) {
            withdrawn if withdrawn.is_empty() => identity,
            withdrawn => crate::hash_of(&(identity, withdrawn)),
        }
    }

    pub fn identities_of_prefixes(&self) -> impl Iterator<Item = ContentHash> {
        let shorter = self.dataset.files.iter().rev().scan(self.identity, |identity, file| {
            Some(std::mem::replace(identity, crate::edits::toggle(*identity, file)))
        });
        let limit = MAX_HASHED_LABELS / self.withdrawals.current.len().max(1);
        shorter.take(limit).map(|identity| self.with_withdrawals(identity))
    }

    pub fn state(&self) -> ContentHash {
        crate::hash_of(&(self.identity, self.dataset.files.len(), self.history.made.back()))
    }

    fn check_state(&self, state: ContentHash) -> Result<(), Refusal> {
        let name = &self.dataset.name;
        let edited =
            || Refusal::conflict(format!("{name} was edited meanwhile; repeat the command"));
        (state == self.state()).then_some(()).ok_or_else(edited)
    }

    pub fn withdrawals_after(
        &self,
        edit: &DatasetEdit,
        last_job: u64,
        is_old_log: bool,
    ) -> Arc<Withdrawals> {
        let mut withdrawals = self.withdrawals.clone();
        if let Some(change) = &edit.consent {
            Arc::make_mut(&mut withdrawals).apply(change, JobId(last_job));
        } else if !is_old_log && !withdrawals.ended.is_empty() {
            for file in &edit.added.files {
                for label in self.withdrawals.wrongly_barring(file) {
                    let withdrawal = Arc::make_mut(&mut withdrawals).current.get_mut(&label);
                    for traced in
                        withdrawal.into_iter().flat_map(|withdrawal| &mut withdrawal.files)
                    {
                        traced.is_dropped &= !traced.contents.contains(&file.identity());
                    }
                }
            }
        }
        withdrawals
    }
}

impl MetaState {
    pub fn label_rules<'a>(
        &self,
        program: &Program,
        datasets: impl IntoIterator<Item = &'a String>,
    ) -> Arc<LabelRules> {
        let mut rules = program.labels.as_submitted();
        for entry in datasets.into_iter().filter_map(|name| self.datasets.get(name)) {
            rules.withdrawn.extend(entry.withdrawals.current.keys());
            entry.mark_unedited_files(&mut rules);
            let mut traced =
                entry.withdrawals.current.values().flat_map(|withdrawal| &withdrawal.files);
            if traced.all(|file| file.is_dropped) {
                continue;
            }
            for (name, label, lines) in entry.inherited_sheet_lines() {
                rules.sheet_lines.entry(name).or_default().insert(label, lines.clone());
            }
            for file in entry.dataset.files.iter().filter(|file| !file.labels.withdrawn.is_empty())
            {
                let name = name_hash(&file.name);
                let marks = rules.marked_files.entry(name).or_default();
                for label in &file.labels.withdrawn {
                    let withdrawal = entry.withdrawals.current.get(label);
                    let mut hers = withdrawal.into_iter().flat_map(|withdrawal| &withdrawal.files);
                    let is_alike = |traced: &&TracedFile| {
                        !traced.sheet_lines.is_empty()
                            && contents(file).any(|content| traced.contents.contains(&content))
                    };
                    let alike = hers.clone().filter(is_alike);
                    if let Some(traced) = alike.max_by_key(|traced| traced.name == name) {
                        let lines = rules.sheet_lines.entry(name).or_default();
                        lines.insert(*label, traced.sheet_lines.clone());
                    }
                    let mark = marks.entry(*label).or_insert(Marked::AsCopy);
                    // A [recalled](recall) withdrawal traces a file without its name if it only suspects it.
                    let is_in_doubt = hers.clone().any(|traced| traced.name == name_hash(""));
                    let is_it = |traced: &TracedFile| {
                        !is_in_doubt
                            || contents(file).any(|content| traced.contents.contains(&content))
                    };
                    if hers.any(|traced| traced.name == name && is_it(traced)) {
                        *mark = Marked::AsHers;
                    }
                }
            }
            entry.take_old_lines(&program.labels, &mut rules);
        }
        rules.into()
    }

    pub fn trace_former_files(&mut self, DatasetEdit { added, edit, .. }: &DatasetEdit) {
        let is_kept = !self.replays(6) && !Attachment::is_dataset(&added.name);
        let Some(entry) = self.datasets.get_mut(&added.name).filter(|_| is_kept) else { return };
        let names = added.files.iter().map(|file| &file.name);
        let mut leaving = entry.files_named(names.chain(&edit.remove));
        for file in &added.files {
            if leaving
                .get(&file.name)
                .is_some_and(|old| keys_of(entry, old) == keys_of(entry, file))
            {
                leaving.remove(&file.name);
            }
        }
        let traced = Vec::from_iter(leaving.into_values().map(|file| {
            let declared = file.labels.declared.iter().map(|label| name_hash(label));
            let counted = declared.filter(|label| !file.labels.withdrawn.contains(label));
            (counted.collect(), trace(file, true, &|files| entry.file_keys(files)))
        }));
        if !traced.is_empty() {
            let former = &mut Arc::make_mut(&mut entry.withdrawals).former;
            former.extend(traced);
            former.drain(..former.len().saturating_sub(MAX_FORMER_FILES));
        }
    }

    pub fn remember_consents(&mut self, name: &str, before: &Arc<Withdrawals>, asked: &[u64]) {
        let has_news =
            |entry: &&Entry| !Arc::ptr_eq(&entry.withdrawals, before) && !self.replays(6);
        let Some(entry) = self.datasets.get(name).filter(has_news) else { return };
        let (before, after) = (&before.current, &entry.withdrawals.current);
        let labels = BTreeSet::from_iter(before.keys().chain(after.keys())).into_iter();
        let changed = labels.filter(|label| {
            before.get(label) != after.get(label)
                || after.get(label).is_some_and(|hers| !hers.traces_absent && asked.contains(label))
        });
        let id = entry.id();
        let is_trusted = |job: &crate::JobRecord| job.spoken_for().any(|other| *other == id);
        let has_sheet = LazyCell::new(|| self.latest_sheet(&id, is_trusted).is_some());
        let kept =
            LazyCell::new(|| BTreeSet::from_iter(entry.dataset.files.iter().flat_map(contents)));
        let declared = LazyCell::new(|| {
            let all = entry.dataset.files.iter().flat_map(|file| &file.labels.declared);
            BTreeSet::from_iter(all.map(|label| name_hash(label)))
        });
        let facts = Vec::from_iter(changed.map(|&label| Fact::Consent {
            owner: entry.owner.clone(),
            dataset: name.into(),
            label,
            files: after.get(&label).map(|withdrawal| withdrawal.files.clone()),
            former: entry.withdrawals.former_files_of_only(
                label,
                *has_sheet,
                |content| kept.contains(content),
                |label| declared.contains(label),
            ),
        }));
        self.remember(facts);
    }

    pub fn discard_withdrawn_uploads(&mut self, DatasetEdit { added, .. }: &DatasetEdit) {
        let Some(entry) =
            self.datasets.get(&added.name).filter(|entry| !entry.withdrawals.current.is_empty())
        else {
            return;
        };
        let present = entry.files_named(added.files.iter().map(|file| &file.name));
        let left_out = added
            .files
            .iter()
            .filter(|file| present.get(&file.name).is_none_or(|other| other.hash != file.hash));
        self.note_removed(&Vec::from_iter(left_out.cloned()));
    }
}
