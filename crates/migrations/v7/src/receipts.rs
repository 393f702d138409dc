//! What is remembered of requests, so that a repeat is judged by what was asked and not by how
//! things are now.

use super::{Change, DatasetEdit, Entry, MetaState, dataset_identity, hash_of};
use crate::protocol::*;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

const MAX_LEDGER_WEIGHT: u64 = 100_000;
const MAX_SPENT: usize = 2_000_000;
const MARKS_PER_WEIGHT: usize = 16;

pub type Asker = (String, Nonce);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Requested {
    pub asker: Option<Asker>,
    pub changes: Vec<Change>,
}

impl Change {
    pub fn parts(&self) -> &[Change] {
        match self {
            Change::Requested(requested) => &requested.changes,
            change => std::slice::from_ref(change),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Receipts {
    pub commands: Ledger<(Nonce, Option<JobId>)>,
    pub jobs: Ledger<(ContentHash, JobId)>,
    pub edits: Ledger<MadeEdit>,
    #[serde(with = "encoding::since::Field::<7>")]
    pub removed: Ledger<ContentId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MadeEdit {
    pub dataset: ContentHash,
    pub token: ContentHash,
    pub request: ContentHash,
    pub is_outlived: bool,
    pub marks: Vec<ContentId>,
}

fn mark(name: &str, bytes: u64, hash: Option<ContentHash>, copy: &PlainFile) -> ContentId {
    let times = (&copy.path, copy.stamp.numbers());
    hash_of(&(name, bytes, hash.ok_or(times))).id()
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ledger<T> {
    pub users: BTreeMap<String, Account<T>>,
    pub weight: u64,
    pub spent: BTreeMap<String, BTreeSet<ContentId>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Account<T> {
    pub records: VecDeque<(u64, T)>,
    pub weight: u64,
}

impl<T> Default for Ledger<T> {
    fn default() -> Self {
        Ledger { users: BTreeMap::new(), weight: 0, spent: BTreeMap::new() }
    }
}

impl<T> Ledger<T> {
    fn add(&mut self, user: &str, record: T, weight: u64, token: fn(&T) -> Option<ContentId>) {
        let empty = || Account { records: VecDeque::new(), weight: 0 };
        let account = self.users.entry(user.into()).or_insert_with(empty);
        account.records.push_back((weight, record));
        account.weight += weight;
        self.weight += weight;
        while self.weight > MAX_LEDGER_WEIGHT
            && let Some((user, largest)) = self.users.iter_mut().max_by_key(|it| it.1.weight)
            && let Some((weight, oldest)) = largest.records.pop_front()
        {
            largest.weight -= weight;
            self.weight -= weight;
            if let Some(token) = token(&oldest) {
                let spent = self.spent.entry(user.clone()).or_default();
                if spent.len() < MAX_SPENT {
                    spent.insert(token);
                }
            }
            self.users.retain(|_, account| !account.records.is_empty());
        }
    }

    fn check_new(
        &self,
        user: &str,
        token: ContentId,
        is_own: bool,
        what: &str,
    ) -> Result<(), Refusal> {
        match self.spent.get(user) {
            Some(spent) if spent.contains(&token) => Err(Refusal::conflict(format!(
                "this token was used for {what} long ago, and the rest is forgotten; if you mean \
                 to ask again, use a new token"
            ))),
            Some(spent) if spent.len() >= MAX_SPENT && !is_own => Err(Refusal::conflict(format!(
                "{user} has used over {MAX_SPENT} tokens for {what}, so this one may be an old one; \
                 give no token, and the command makes up its own"
            ))),
            _ => Ok(()),
        }
    }

    fn of(&self, user: &str) -> impl Iterator<Item = &T> {
        self.users.get(user).into_iter().flat_map(|it| it.records.iter().rev()).map(|it| &it.1)
    }
}

impl Receipts {
    pub fn are_kept(&self) -> bool {
        self.commands.weight > 0
    }

    pub fn of_command(&self, (user, nonce): &Asker) -> Option<Option<JobId>> {
        self.commands.of(user).find(|it| it.0 == *nonce).map(|it| it.1)
    }

    pub fn job_with_token(&self, user: &str, token: &str) -> Option<JobId> {
        let token = hash_of(&token);
        self.jobs.of(user).find(|it| it.0 == token).map(|it| it.1)
    }

    pub fn edit_with_token(&self, entry: &Entry, token: &str) -> Option<&MadeEdit> {
        let key = (hash_of(&entry.dataset.name), hash_of(&token));
        self.edits.of(&entry.owner).find(|it| (it.dataset, it.token) == key)
    }

    pub fn check_new_dataset(
        &self,
        (name, owner): (&str, &str),
        token: &str,
        is_own: bool,
    ) -> Result<(), Refusal> {
        let key = hash_of(&(name, token)).id();
        if self.removed.of(owner).any(|removed| *removed == key) {
            return Err(Refusal::conflict(format!(
                "this token has already made a data set called {name}, which was then removed; if \
                 you mean to make it again, use a new token"
            )));
        }
        self.removed.check_new(owner, key, is_own, "a data set")
    }

    pub fn retire_token(&mut self, Entry { dataset, owner, origin, .. }: &Entry) {
        if let super::Origin::Client { token } = origin
            && !token.is_empty()
            && !Attachment::is_dataset(&dataset.name)
        {
            self.removed.add(owner, hash_of(&(&dataset.name, token)).id(), 1, |key| Some(*key));
        }
    }

    pub fn note_removed(&mut self, entry: &Entry) {
        let Some(account) = self.edits.users.get_mut(&entry.owner) else { return };
        let dataset = hash_of(&entry.dataset.name);
        account.records.iter_mut().for_each(|(_, it)| it.is_outlived |= it.dataset == dataset);
    }

    fn note_edit(&mut self, DatasetEdit { added, owner, token, request, .. }: &DatasetEdit) {
        let marks = added.files.iter().flat_map(|file| {
            file.adopted_copies().map(|(_, copy)| mark(&file.name, file.bytes, file.hash, copy))
        });
        let mut marks = Vec::from_iter(marks);
        marks.sort_unstable();
        marks.dedup();
        let weight = 1 + (marks.len() / MARKS_PER_WEIGHT) as u64;
        let (dataset, token, request) = (hash_of(&added.name), hash_of(token), *request);
        let made = MadeEdit { dataset, token, request, is_outlived: false, marks };
        self.edits.add(owner, made, weight, |it| Some(hash_of(&(it.dataset, it.token)).id()));
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Making {
    pub nonce: Option<Nonce>,
    pub files: ContentHash,
}

pub fn stamps<'a>(copies: impl Iterator<Item = (&'a String, u64, &'a PlainFile)>) -> ContentHash {
    let marks = copies.map(|(name, bytes, copy)| mark(name, bytes, None, copy));
    hash_of(&std::collections::BTreeSet::from_iter(marks))
}

impl Entry {
    pub fn note_first_files(&mut self) -> bool {
        let none = super::identity(std::iter::empty());
        if self.making.is_none() && self.edits() == 0 {
            // Only a lazy adoption has an identity that does not follow from its files.
            let is_lazy = self.identity != dataset_identity(&self.dataset);
            let files = if is_lazy { none } else { self.identity };
            self.making = Some(Making { nonce: None, files });
        }
        let Some(making) = self.making.as_mut().filter(|it| it.files == none) else { return false };
        making.files = stamps(self.dataset.files.iter().flat_map(|file| {
            file.adopted_copies().map(|(_, copy)| (&file.name, file.bytes, copy))
        }));
        true
    }

    pub fn first_files(&self) -> ContentHash {
        self.making.map_or(self.identity, |it| it.files)
    }

    pub fn id(&self) -> String {
        let token = if let super::Origin::Client { token } = &self.origin { token } else { "" };
        let nonce = self.making.and_then(|making| making.nonce);
        let made = (&self.dataset.name, &self.owner, token, nonce);
        format!("{:016x}", hash_of(&made).id().0)
    }
}

impl MetaState {
    fn check_requested(&mut self, Requested { asker, changes }: &Requested) -> Result<(), Refusal> {
        if asker.as_ref().is_some_and(|it| self.receipts.of_command(it).is_some()) {
            return Err(Refusal::conflict("this request has been carried out already"));
        }
        match &changes[..] {
            [Change::Edit(edit)] => self.check_edit(&self.sparing_uploads(edit)?),
            [change] | [change, Change::NoteOnRoster(_) | Change::NumberSkipped] => {
                self.check(change)
            }
            [begin, submit] => {
                let supposed = self.suppose(begin)?;
                let verdict = self.check(submit);
                self.stop_supposing(supposed);
                verdict
            }
            _ => Err(Refusal::invalid("a request makes one change, or two")),
        }
    }

    pub fn apply_requested(&mut self, requested: &Requested) {
        if self.check_requested(requested).is_err() {
            return;
        }
        let nonce = requested.asker.as_ref().map_or(0, |it| it.1);
        for change in &requested.changes {
            match change {
                Change::Edit(edit) => {
                    let name = &edit.added.name;
                    let before = self.entry(name).map(|entry| entry.withdrawals.clone());
                    self.edit_with_receipt(edit);
                    let mut labels = Vec::new();
                    if let Some(consent) = &edit.consent {
                        labels = consent.withdrawn_labels();
                        self.end_reprieves(name, &labels);
                        self.erase_expired_outputs(name, &labels);
                    }
                    self.remember_consents(name, &before.unwrap_or_default(), &labels);
                }
                Change::Remove(name) => self.remove_with_attachments(name),
                Change::Submit { spec, .. } if self.job_of(spec).is_none() => {
                    self.apply(change);
                    if let Some(job) = self.job_of(spec) {
                        let record = (hash_of(&spec.token), job);
                        self.receipts.jobs.add(&spec.user, record, 1, |it| Some(it.0.id()));
                    }
                }
                _ if let Some((name, token)) = change.new_dataset()
                    && let Ok(None) = self.added_by(name, token) =>
                {
                    self.apply(change);
                    if let Some(entry) = self.datasets.get_mut(name) {
                        let files = dataset_identity(&entry.dataset);
                        entry.making = Some(Making { nonce: Some(nonce), files });
                    }
                }
                _ => self.apply(change),
            }
        }
        if let Some((user, nonce)) = &requested.asker {
            let job = requested.changes.iter().find_map(|change| self.job_in(change));
            self.receipts.commands.add(user, (*nonce, job), 1, |_| None);
        }
    }

    pub fn edit_with_receipt(&mut self, edit: &DatasetEdit) {
        if let Ok(sparing) = self.sparing_uploads(edit)
            && let Ok(false) = self.has_had(&edit.added.name, &edit.token, edit.request)
        {
            self.trace_former_files(&sparing);
            self.remember_old_deliveries(edit);
            self.edit(&sparing);
            self.remember_former_labels(edit);
            self.discard_withdrawn_uploads(edit);
            self.erase_abandoned_uploads(edit);
            self.receipts.note_edit(edit);
        }
    }

    pub fn job_in(&self, change: &Change) -> Option<JobId> {
        match change {
            Change::Submit { spec, .. } => self.job_of(spec),
            Change::End { job, .. } => Some(*job),
            _ => None,
        }
    }
}
