//! What is remembered of requests, so that a repeat is judged by what was asked and not by how
//! things are now.
//!
//! | a repeat by | is known by | and gets |
//! |---|---|---|
//! | the same command | its [`Nonce`] | the answer of the try that took effect |
//! | a new command | its token | the same, if it asks for the same and its content is the same |
//!
//! All that one request does is one entry of the log, together with its receipt. Only such entries
//! add to what is kept here.
//!
//! When a token's record is pushed out, eight bytes of its hash stay, so that its repeat is refused. Only
//! the leader looks at those, before it proposes.

use crate::{Change, DatasetEdit, Entry, MetaState, dataset_identity, hash_of};
use serde::{Deserialize, Serialize};
use sluice_protocol::*;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// The most that one [`Ledger`] holds, for all users together.
const MAX_LEDGER_WEIGHT: u64 = 100_000;
/// A user who has had so many tokens pushed out of one [`Ledger`], which take 19 MB, has no more of them kept.
/// From then on, only a token that its command has made up itself, and cannot have spent, is certainly new.
const MAX_SPENT: usize = 2_000_000;
/// So many marks of files weigh as much as one record.
const MARKS_PER_WEIGHT: usize = 16;

/// One command of one user.
pub type Asker = (String, Nonce);

/// All that one request does. It takes effect whole and once, or not at all.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Requested {
    /// The command, if the request named one.
    pub asker: Option<Asker>,
    /// One change, or the beginning of an adoption and the submission of its job.
    pub changes: Vec<Change>,
}

impl Change {
    /// The changes that this entry of the log holds: itself, or those of its request.
    pub fn parts(&self) -> &[Change] {
        match self {
            Change::Requested(requested) => &requested.changes,
            change => std::slice::from_ref(change),
        }
    }

    pub fn asker(&self) -> Option<&Asker> {
        if let Change::Requested(requested) = self { requested.asker.as_ref() } else { None }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Receipts {
    /// The commands that have taken effect, each with the job that it was about.
    pub(crate) commands: Ledger<(Nonce, Option<JobId>)>,
    /// The hashes of the tokens of jobs. They outlast the jobs' records.
    pub(crate) jobs: Ledger<(ContentHash, JobId)>,
    /// These outlast their data sets, and are kept under the data sets' owners.
    pub(crate) edits: Ledger<MadeEdit>,
    /// For each data set that is gone, the hash of its name and of the token that made it.
    pub(crate) removed: Ledger<ContentId>,
}

/// An edit as it was asked for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MadeEdit {
    dataset: ContentHash,
    token: ContentHash,
    pub request: ContentHash,
    /// Whether the data set that it edited is gone, though another may have its name.
    pub is_outlived: bool,
    /// The [`mark`] of each file that it adopted, in ascending order.
    marks: Vec<ContentId>,
}

impl MadeEdit {
    /// Whether the edit adopted this file, with this content or else with these times.
    pub fn has_adopted(&self, found: &FoundFile) -> bool {
        let marks =
            [Some(found.hash), None].map(|hash| mark(&found.name, found.bytes, hash, &found.file));
        marks.iter().any(|mark| self.marks.binary_search(mark).is_ok())
    }
}

/// Stands for a copy's name and content or, if it was not hashed, for its name and its times.
fn mark(name: &str, bytes: u64, hash: Option<ContentHash>, copy: &PlainFile) -> ContentId {
    let times = (&copy.path, copy.stamp.numbers());
    hash_of(&(name, bytes, hash.ok_or(times))).id()
}

/// The latest records of each user. Room is made at the cost of the user who has most, so a flood
/// of requests pushes out only its own kind.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ledger<T> {
    pub(crate) users: BTreeMap<String, Account<T>>,
    pub(crate) weight: u64,
    /// For each user, the tokens whose records have been pushed out.
    pub(crate) spent: BTreeMap<String, BTreeSet<ContentId>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Account<T> {
    /// Each with its weight, the oldest first.
    records: VecDeque<(u64, T)>,
    weight: u64,
}

impl<T> Default for Ledger<T> {
    fn default() -> Self {
        Ledger { users: BTreeMap::new(), weight: 0, spent: BTreeMap::new() }
    }
}

impl<T> Ledger<T> {
    /// `token` says what stays of a record that is pushed out.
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

    /// Refuses a token that has no record, unless it is certainly new.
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
    /// If this command has taken effect, the job that it was about, if any.
    pub fn of_command(&self, (user, nonce): &Asker) -> Option<Option<JobId>> {
        self.commands.of(user).find(|it| it.0 == *nonce).map(|it| it.1)
    }

    /// The job that had this token, even if it is forgotten.
    pub fn job_with_token(&self, user: &str, token: &str) -> Option<JobId> {
        let token = hash_of(&token);
        self.jobs.of(user).find(|it| it.0 == token).map(|it| it.1)
    }

    /// The edit that this token has made to a data set of this name and owner.
    pub fn edit_with_token(&self, entry: &Entry, token: &str) -> Option<&MadeEdit> {
        let key = (hash_of(&entry.dataset.name), hash_of(&token));
        self.edits.of(&entry.owner).find(|it| (it.dataset, it.token) == key)
    }

    /// Refuses a job's token that is not known, unless it is certainly new.
    pub fn check_new_job(&self, user: &str, token: &str, is_own: bool) -> Result<(), Refusal> {
        self.jobs.check_new(user, hash_of(&token).id(), is_own, "a job")
    }

    /// Refuses an edit's token that is not known, unless it is certainly new.
    pub fn check_new_edit(&self, entry: &Entry, token: &str, is_own: bool) -> Result<(), Refusal> {
        let key = (hash_of(&entry.dataset.name), hash_of(&token));
        self.edits.check_new(&entry.owner, hash_of(&key).id(), is_own, "an edit")
    }

    /// Refuses a token that has made a data set of this name which is gone. To make that again would undo its
    /// removal, and to call it done would say that the files are stored.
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

    /// Keeps the token of a data set that is gone. An attachment is rightly uploaded again when a job needs it.
    pub(crate) fn retire_token(&mut self, Entry { dataset, owner, origin, .. }: &Entry) {
        if let crate::Origin::Client { token } = origin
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

/// How a data set came to be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Making {
    /// The command that made it, if that is known.
    pub(crate) nonce: Option<Nonce>,
    /// The identity of the files that it had then. A lazy adoption has none then, so its first edit
    /// puts their [`stamps`] here.
    pub(crate) files: ContentHash,
}

/// Stands for copies as a lazy listing finds them, given their files' names and lengths.
pub fn stamps<'a>(copies: impl Iterator<Item = (&'a String, u64, &'a PlainFile)>) -> ContentHash {
    let marks = copies.map(|(name, bytes, copy)| mark(name, bytes, None, copy));
    hash_of(&std::collections::BTreeSet::from_iter(marks))
}

impl Entry {
    /// Notes what a lazy adoption has found, or what a data set without a `Making` has, before an edit changes that.
    /// Returns whether this is the first edit since a lazy adoption.
    pub(crate) fn note_first_files(&mut self) -> bool {
        let none = crate::identity(std::iter::empty());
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

    /// The identity of the files that it was made with, whatever edits have come since.
    pub fn first_files(&self) -> ContentHash {
        self.making.map_or(self.identity, |it| it.files)
    }

    /// Tells it from any earlier or later data set of its name. An edit does not change it.
    pub fn id(&self) -> String {
        let token = if let crate::Origin::Client { token } = &self.origin { token } else { "" };
        let nonce = self.making.and_then(|making| making.nonce);
        let made = (&self.dataset.name, &self.owner, token, nonce);
        format!("{:016x}", hash_of(&made).id().0)
    }
}

impl MetaState {
    /// Like [`MetaState::check`], for an entry of the log that may have several parts.
    pub fn judge(&mut self, change: &Change) -> Result<(), Refusal> {
        match change {
            Change::Requested(requested) => self.check_requested(requested),
            change => self.check(change),
        }
    }

    fn check_requested(&mut self, Requested { asker, changes }: &Requested) -> Result<(), Refusal> {
        if asker.as_ref().is_some_and(|it| self.receipts.of_command(it).is_some()) {
            return Err(Refusal::conflict("this request has been carried out already"));
        }
        match &changes[..] {
            [Change::Edit(edit)] => self.check_edit(&self.sparing_uploads(edit)?),
            [change] | [change, Change::NoteOnRoster(_)] => self.check(change),
            [begin, submit] => {
                let supposed = self.suppose(begin)?;
                let verdict = self.check(submit);
                self.stop_supposing(supposed);
                verdict
            }
            _ => Err(Refusal::invalid("a request makes one change, or two")),
        }
    }

    pub(crate) fn apply_requested(&mut self, requested: &Requested) {
        if self.check_requested(requested).is_err() {
            return;
        }
        let nonce = requested.asker.as_ref().map_or(0, |it| it.1);
        for change in &requested.changes {
            match change {
                Change::Edit(edit) => self.edit_with_receipt(edit),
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
                    self.repeat_awaited_withdrawals();
                }
                _ => self.apply(change),
            }
        }
        if let Some((user, nonce)) = &requested.asker {
            let job = requested.changes.iter().find_map(|change| self.job_in(change));
            self.receipts.commands.add(user, (*nonce, job), 1, |_| None);
        }
    }

    pub(crate) fn edit_with_receipt(&mut self, edit: &DatasetEdit) {
        let name = &edit.added.name;
        if self.has_had(name, &edit.token, edit.request) != Ok(false) {
            return;
        }
        let withdrawn = edit.consent.as_ref().map(|_| self.withdrawn_lanes());
        let marking = edit.consent.as_ref().map(|consent| self.take_consent(edit, consent));
        if let Ok(sparing) = self.sparing_uploads(marking.as_ref().unwrap_or(edit)) {
            self.edit(&sparing);
            self.discard_withdrawn_uploads(edit);
            self.receipts.note_edit(edit);
        }
        if let Some((consent, before)) = edit.consent.as_ref().zip(withdrawn) {
            self.name_carried_persons(name, consent);
            self.erase_for_consent(name, consent, &before);
        }
    }

    /// The job that a change submits or ends, once it is made.
    pub fn job_in(&self, change: &Change) -> Option<JobId> {
        match change {
            Change::Submit { spec, .. } => self.job_of(spec),
            Change::End { job, .. } => Some(*job),
            _ => None,
        }
    }
}

#[cfg(test)]
#[test]
fn a_flood_pushes_out_only_the_records_of_its_own_user() {
    let mut ledger = Ledger::default();
    ledger.add("ada", 0, 1, |_| None);
    (1..=2 * MAX_LEDGER_WEIGHT).for_each(|record| ledger.add("eve", record, 1, |_| None));
    assert_eq!(Vec::from_iter(ledger.of("ada")), [&0]);
    assert_eq!(ledger.of("eve").count() as u64, MAX_LEDGER_WEIGHT - 1);
}

#[cfg(test)]
#[test]
fn spent_tokens_are_stored_and_refused_and_bounded() {
    let mut ledger = Ledger::default();
    let add = |ledger: &mut Ledger<u64>, token, weight| {
        ledger.add("e", token, weight, |it| Some(ContentId(*it)));
    };
    add(&mut ledger, 7, 3);
    add(&mut ledger, 8, MAX_LEDGER_WEIGHT);
    let stored = postcard::to_stdvec(&ledger).unwrap();
    assert_eq!(postcard::from_bytes(&stored), Ok(ledger.clone()));
    let is_new = |ledger: &Ledger<u64>, user, token| {
        ledger.check_new(user, ContentId(token), false, "").is_ok()
    };
    assert!(!is_new(&ledger, "e", 7) && is_new(&ledger, "e", 6) && is_new(&ledger, "a", 7));
    (0..MAX_SPENT as u64).for_each(|token| add(&mut ledger, 9 + token, MAX_LEDGER_WEIGHT));
    assert!(!is_new(&ledger, "e", 6) && is_new(&ledger, "a", 6));
    // She is not locked out, and what she goes on to ask takes no more room.
    ledger.check_new("e", ContentId(6), true, "").unwrap();
    add(&mut ledger, 6, MAX_LEDGER_WEIGHT);
    assert_eq!(ledger.spent["e"].len(), MAX_SPENT);
}

/// A try that follows an unanswered one does not count as its token's first use.
#[cfg(test)]
#[test]
fn a_late_try_of_a_command_is_refused_however_many_tokens_its_user_has_spent() {
    let mut ledger = Ledger::default();
    let last = MAX_SPENT as u64;
    for token in 0..=last {
        ledger.add("e", token, MAX_LEDGER_WEIGHT + 1, |it| Some(ContentId(*it)));
    }
    let is_refused = |token| ledger.check_new("e", ContentId(token), false, "").is_err();
    assert!(is_refused(last - 1));
    assert!(is_refused(last), "a late try is taken for a new request");
}

#[cfg(test)]
#[test]
fn an_upload_of_version_4_is_known_by_its_first_files_after_edits() {
    let files = |names: &[&str]| {
        let file = |name: &&str| {
            let hash = ContentHash::of(name.as_bytes());
            let block = Block { blob: BlobId(1), hash, range: 0..9, holders: Vec::new() };
            DataFile::new(name.to_string(), 9, Some(hash), Location::Blocks(vec![block]))
        };
        Dataset {
            name: "reads".into(),
            files: names.iter().map(file).collect(),
            copies: Copies::Exactly(2),
        }
    };
    let (owner, absences) = (String::from("ada"), crate::Absences::new());
    let upload = |names| Change::Add {
        dataset: files(names).into(),
        owner: owner.clone(),
        token: "first".into(),
        absences: absences.clone(),
    };
    let mut meta = MetaState::default();
    meta.apply(&upload(&["a", "b"]));
    let id = meta.datasets["reads"].id();
    for (removed, added) in [("a", "c"), ("b", "d")] {
        let edit = DatasetEdit {
            consent: None,
            added: files(&[added]),
            edit: Edit { remove: vec![removed.into()], replace: false },
            owner: owner.clone(),
            token: added.into(),
            request: ContentHash::default(),
            absences: absences.clone(),
        };
        meta.apply(&Change::Edit(edit.into()));
    }
    assert_eq!(*meta.datasets["reads"].dataset, files(&["c", "d"]));
    meta.check(&upload(&["a", "b"])).unwrap();
    assert!(meta.check(&upload(&["c", "d"])).is_err() && meta.check(&upload(&["b", "c"])).is_err());
    assert_eq!(meta.datasets["reads"].id(), id);

    let (name, copy) = (String::from("a"), PlainFile::default());
    let adopted = Location::Adopted(vec![("w".into(), copy.clone())]);
    let dataset =
        Dataset { files: vec![DataFile::new(name.clone(), 9, None, adopted)], ..files(&[]) };
    let entry = Entry::new(dataset.into(), &owner, crate::Origin::Client { token: "lazy".into() });
    let mut lazy = Entry { identity: ContentHash::default(), ..entry };
    lazy.note_first_files();
    assert_eq!(lazy.first_files(), stamps([(&name, 9, &copy)].into_iter()));
}

/// Submits a job in revision 2, and repeats it in this one.
#[cfg(test)]
fn repeat_in(revision: u32) -> Result<Option<JobId>, Refusal> {
    let spec = |revision| {
        let file = DataFile::new("reads".into(), 9, None, Location::Shared(PlainFile::default()));
        let program = Program { revision, ..Program::new("job", "options") };
        JobSpec::new("nightly", program, vec![Input::File(file)])
    };
    let mut meta = MetaState::default();
    meta.apply(&Change::Submit { spec: spec(2).into(), unix_ms: 0 });
    meta.repeated_job(&spec(revision))
}

#[cfg(test)]
#[test]
fn a_token_does_not_get_the_answer_of_another_revision() {
    assert_eq!(repeat_in(2), Ok(Some(JobId(1))));
    assert!(repeat_in(4).unwrap_err().reason.contains("`sluice wait 1`"));
}

/// This is expected to fail: see the known issues.
#[cfg(test)]
#[test]
#[should_panic = "the repeat is refused"]
fn a_job_is_found_by_its_token_after_its_client_was_upgraded() {
    repeat_in(4).expect("the repeat is refused");
}
