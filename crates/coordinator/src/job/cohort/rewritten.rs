//! Whether an adopted file that a night takes from the store, or may read from a stand-in, has been rewritten under its name.
//!
//! The store has the file's records as they were when it was hashed. Those still count if the file is gone, since it may
//! be archived. But if it has other content now, its owner would expect that to be counted. So its holders are
//! [asked](super::inquiry), also about the links by which any job's files were adopted, and each file gets one
//! [verdict](super::verdicts). The job fails if a file has changed, or has been in doubt for `--input-timeout`.
//!
//! A holder that is down is awaited only while it [may rejoin](Grace), and somewhat longer if it may have
//! the file of a carved member. But a job that cannot read a linked file without one of its holders does not begin before
//! one has been asked. The job's report names the files that stay unchecked.
//!
//! Asking about each file is for jobs that may read them all. A night on its store [narrows](RewriteCheck::narrow_to) the check
//! to the suspects of its [checks of stamps](crate::data::StampChecks), and to the few files that those do not cover.

use super::inquiry::{Inquiry, Look};
use super::verdicts::{self, Answer, Aspect, Circumstances, FileVerdict, Origin};
use crate::cluster::Cluster;
use crate::data::{Grace, StampChecks, Suspects};
use crate::tuning::MAX_PATIENCE;
use sluice_catalog::access::Caller;
use sluice_catalog::cohort::{Store, StoreId};
use sluice_catalog::{Change, Entry, ListName, MetaState};
use sluice_protocol::{
    AdoptedCopy, DataFile, JobId, Location, MemberId, Members, PlainFile, Question, Refusal, Reuse,
    Time, Verdict,
};
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

/// A report names at most so many files whose holders could not be asked, and counts the others.
const MAX_REPORTED: usize = 100;
/// A refusal names at most so many outputs.
const MAX_NAMED_OUTPUTS: usize = 10;
/// While it waits, the files are judged anew so often.
const REVIEW_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct RewriteCheck {
    /// What it is narrowed to.
    suspects: Option<Suspects>,
    table: Option<Table>,
}

struct Table {
    origin: Origin,
    grace: Grace,
    files: Vec<CheckedFile>,
    inquiry: Inquiry,
    began: Time,
    progress: Progress,
    /// The workers that were up at the last review, and when the next is due.
    up: Vec<NodeId>,
    review_at: Time,
    /// When it first had nothing to wait for but an error or a needed link.
    held_up_since: Option<Time>,
    carved_with_files: Vec<MemberId>,
}

enum Progress {
    /// Answers are awaited, or holders that may rejoin.
    Asking,
    /// It cannot go on without this, and fails after `--input-timeout`.
    HeldUp(String),
    Done,
    Failed(Refusal),
}

struct CheckedFile {
    data: DataFile,
    /// Its places among the inquiry's looks.
    looks: Range<usize>,
    /// Whether the job wants to know that it is there, and not only where its links lead.
    is_sought: bool,
    /// Its member, if that is carved or to be renewed, until the file is found.
    to_remake: Option<MemberId>,
    /// Whether its holders are awaited for [`MAX_PATIENCE`], while none has answered.
    is_needed: bool,
    /// These are as of the last review.
    has_stand_in_up: bool,
    is_in_doubt: bool,
    is_unchecked: bool,
}

impl RewriteCheck {
    /// Has it ask about only these files, or about all. It begins again if that is news.
    pub fn narrow_to(&mut self, suspects: Option<&Suspects>) {
        if self.suspects.as_ref() != suspects {
            *self = RewriteCheck { suspects: suspects.cloned(), table: None };
        }
    }

    /// Goes on asking about the files of these members, or without a store about those that have stand-ins. Says whether the job may go on.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        job: JobId,
        stored: Option<(StoreId, &Members)>,
    ) -> Result<bool, Refusal> {
        let table = match &mut self.table {
            Some(table) => table,
            empty => empty.insert(Table::new(cluster, job, stored, self.suspects.as_ref())?),
        };
        if !matches!(table.progress, Progress::Failed(_)) {
            table.advance(cluster, job);
        }
        match &table.progress {
            Progress::Asking | Progress::HeldUp(_) => Ok(false),
            Progress::Done => Ok(true),
            Progress::Failed(refusal) => Err(refusal.clone()),
        }
    }

    /// Has the catalog note the job's files of which no holder has answered. That costs nothing if all workers have.
    pub fn report_unchecked(
        &self,
        cluster: &mut Cluster,
        job: JobId,
        stamps: Option<&StampChecks>,
    ) {
        let Some(table) = &self.table else { return };
        let (meta, workers) = (cluster.meta(), cluster.workers());
        let record = &meta.jobs[&job];
        let has_answered = |name: &String, is_shared: bool| {
            let list = ListName { worker: name.clone(), is_shared };
            stamps.and_then(|stamps| stamps.has_answer_for(&list)).unwrap_or_else(|| {
                let asked = workers.answering_for(name, is_shared);
                asked.is_some_and(|id| workers[id].up && !table.inquiry.stuck.contains(&id))
            })
        };
        let is_unchecked = |file: &&DataFile| {
            let mut holders = file.distinct_copies().map(|(holder, _)| holder);
            !file.proved_copies().is_empty()
                && !holders.any(|holder| has_answered(holder, file.on_shared_storage))
        };
        let unchecked = table.files.iter().filter(|file| file.is_unchecked);
        let mut names = BTreeSet::from_iter(unchecked.map(|file| &file.data.name));
        for entry in
            sluice_catalog::dataset_names(&record.spec.inputs).flat_map(|name| meta.entry(name))
        {
            let silent = entry.totals().holders().filter(|group| {
                let asked = if group.is_shared { 1 } else { usize::MAX };
                !group.workers.iter().take(asked).any(|name| has_answered(name, group.is_shared))
            });
            let files = match entry.edited_since(Some(job)) {
                (dropped, []) if dropped.is_empty() => {
                    entry.files_by_holders_or_content(silent, std::iter::empty()).collect()
                }
                _ => entry.files_for(Some(job)),
            };
            names.extend(files.into_iter().filter(is_unchecked).map(|file| &file.name));
        }
        // Without a store, the job waits for the holders of these, and checks what it reads.
        if stamps.is_none() && !names.is_empty() {
            let is_named = |file: &DataFile| {
                names.contains(&file.name)
                    && meta.stand_ins.of(file).is_none()
                    && linked_copies(vec![file]).next().is_none()
            };
            let read = Vec::from_iter(files_to_read(cluster, job, is_named));
            read.into_iter().for_each(|file| _ = names.remove(&file.name));
        }
        let mut listed =
            Vec::from_iter(names.iter().take(MAX_REPORTED).map(|name| name.to_string()));
        if names.len() > MAX_REPORTED {
            listed.push(format!("{} more", names.len() - MAX_REPORTED));
        }
        if listed != record.unchecked_files {
            cluster.propose(Change::Unchecked(job, listed), None);
        }
    }

    pub fn is_waiting(&self) -> bool {
        let progress = self.table.as_ref().map(|table| &table.progress);
        matches!(progress, Some(Progress::Asking | Progress::HeldUp(_)))
    }

    pub fn waiting_for(&self) -> Option<String> {
        match &self.table.as_ref()?.progress {
            Progress::HeldUp(what) => Some(format!("waiting for {what}")),
            _ => None,
        }
    }

    /// Whether some holder that is up has each of the files.
    pub fn has_found_all(&self) -> bool {
        self.suspects.is_none() && self.has_all_but(|_| false)
    }

    /// The same, where a stand-in will do.
    pub fn can_read_all(&self) -> bool {
        self.has_all_but(|file| file.has_stand_in_up)
    }

    fn has_all_but(&self, is_excused: impl Fn(&CheckedFile) -> bool) -> bool {
        self.table.as_ref().is_some_and(|table| {
            let mut sought = table.files.iter().filter(|file| file.is_sought);
            !table.up.is_empty() && sought.all(|file| table.has_found(file) || is_excused(file))
        })
    }

    /// The carved members whose files a holder still has. Each is told once.
    pub fn take_carved_with_files(&mut self) -> Members {
        self.table.iter_mut().flat_map(|table| table.carved_with_files.drain(..)).collect()
    }
}

impl Table {
    fn new(
        cluster: &Cluster,
        job: JobId,
        stored: Option<(StoreId, &Members)>,
        suspects: Option<&Suspects>,
    ) -> Result<Table, Refusal> {
        let meta = cluster.meta();
        let stored = stored.map(|(store, members)| (&meta.stores[&store], members));
        let sought = match (stored, suspects) {
            (Some((store, members)), Some(suspects)) => {
                Self::narrowed(cluster, job, store, members, suspects)?
            }
            (Some((store, members)), None) => meta.files_of_members(store, Some(job), members),
            (None, _) => {
                let all = meta.input_of(job, &meta.jobs[&job].spec).into_iter().flatten();
                all.filter(|file| meta.stand_ins.of(file).is_some()).collect()
            }
        };
        let mut only_linked =
            if suspects.is_some() { Vec::new() } else { adopted_input(meta, job) };
        only_linked.retain(|file| linked_copies(vec![file]).next().is_some());
        if !only_linked.is_empty() {
            let sought = BTreeMap::from_iter(sought.iter().map(|file| (&file.name, *file)));
            only_linked.retain(|file| sought.get(&file.name) != Some(file));
        }
        let all = sought.iter().map(|file| (*file, true));
        let all = all.chain(only_linked.into_iter().map(|file| (file, false)));

        let (mut files, mut looks) = (Vec::new(), Vec::new());
        for (file, is_sought) in all {
            let first = looks.len();
            for (holder, listed) in file.distinct_copies() {
                let copy = AdoptedCopy::of(file, listed);
                let of_link =
                    file.link_to(holder).map(|link| Question::Relinked(copy.clone(), link));
                let questions =
                    of_link.into_iter().chain(is_sought.then_some(Question::Rewritten(copy)));
                let look =
                    |question| Look::new(files.len(), holder, file.on_shared_storage, question);
                looks.extend(questions.map(look));
            }
            let member = stored
                .filter(|_| is_sought)
                .and_then(|(store, _)| Some((store, store.member_of(file)?)));
            let carved = member.filter(|(store, member)| store.carved().contains(*member));
            let to_renew = member.filter(|(store, member)| store.to_renew.contains(*member));
            files.push(CheckedFile {
                data: file.clone(),
                looks: first..looks.len(),
                is_sought,
                to_remake: carved.or(to_renew).map(|(_, member)| member),
                is_needed: carved.is_some()
                    || stored.is_none() && cluster.stand_in_holders(file).is_empty(),
                has_stand_in_up: false,
                is_in_doubt: false,
                is_unchecked: false,
            });
        }
        let now = cluster.now();
        Ok(Table {
            origin: if stored.is_some() { Origin::Store } else { Origin::Copies },
            grace: stored.map_or(Grace::AfterFailover, |_| Grace::on_store(&meta.jobs[&job].spec)),
            files,
            inquiry: Inquiry::new(looks, folders(meta, job), now),
            began: now,
            progress: Progress::Asking,
            up: Vec::new(),
            review_at: now,
            held_up_since: None,
            carved_with_files: Vec::new(),
        })
    }

    /// Those files of these members that the checks of stamps do not settle.
    fn narrowed<'a>(
        cluster: &'a Cluster,
        job: JobId,
        store: &Store,
        members: &Members,
        suspects: &Suspects,
    ) -> Result<Vec<&'a DataFile>, Refusal> {
        let meta = cluster.meta();
        let entry = meta.entry(&store.dataset)?;
        let is_member =
            |file: &&DataFile| store.member_of(file).is_some_and(|id| members.contains(id));
        let mut files = entry.files_named(suspects.keys());
        files.retain(|_, file| is_member(&&**file));
        // The lists no longer have a file that was dropped after the job came.
        let dropped = entry.edited_since(Some(job)).0.into_iter().filter(is_member);
        files.extend(dropped.map(|file| (&file.name, file)));
        let to_remake = members.intersection(&store.carved().union(&store.to_renew));
        if !to_remake.is_empty() {
            let theirs = meta.files_of_members(store, Some(job), &to_remake);
            files.extend(theirs.into_iter().map(|file| (&file.name, file)));
        }
        Ok(files.into_values().collect())
    }

    fn advance(&mut self, cluster: &mut Cluster, job: JobId) {
        let was_asking = self.inquiry.is_asking();
        let amend = |cluster: &Cluster, verdict| match verdict {
            Verdict::Hidden(_) if entries(cluster.meta(), job).all(Entry::has_archived_objects) => {
                Verdict::Gone
            }
            verdict => verdict,
        };
        for at in self.inquiry.advance(cluster, amend) {
            let look = &self.inquiry.looks[at];
            if let Some((verdict, worker)) = &look.answer
                && verdicts::is_decisive(self.origin, look.aspect, verdict)
            {
                let file = &self.files[look.file].data;
                self.progress = Progress::Failed(refusal(cluster, job, *worker, file));
                return;
            }
        }
        let up = cluster.workers().iter().filter(|(_, worker)| worker.up).map(|(id, _)| id);
        let up = Vec::from_iter(up);
        let has_last_answer = was_asking && !self.inquiry.is_asking();
        if has_last_answer || up != self.up || cluster.now() >= self.review_at {
            self.up = up;
            self.review_at = cluster.now() + REVIEW_EVERY;
            self.note_sources(cluster);
            self.progress = self.review(cluster, job);
        }
    }

    /// Notes which files can be read.
    fn note_sources(&mut self, cluster: &Cluster) {
        for at in 0..self.files.len() {
            let is_found = self.has_found(&self.files[at]);
            let file = &mut self.files[at];
            let mut holders = cluster.stand_in_holders(&file.data).iter();
            file.has_stand_in_up = holders.any(|holder| cluster.workers()[*holder].up);
            if is_found || file.has_stand_in_up {
                self.carved_with_files.extend(file.to_remake.take());
            }
        }
    }

    fn review(&mut self, cluster: &mut Cluster, job: JobId) -> Progress {
        // Its time is up between two tries, so that a slow answer cannot put that off for ever.
        let timeout = cluster.settings().input_timeout;
        let is_overdue = self.held_up_since.is_some_and(|since| cluster.now() - since > timeout);
        let files = &self.files;
        self.inquiry.review_parked(cluster, |look| files[look.file].is_in_doubt && !is_overdue);
        if self.inquiry.is_asking() || self.awaits_holder(cluster) {
            return match std::mem::replace(&mut self.progress, Progress::Asking) {
                held_up @ Progress::HeldUp(_) => held_up,
                _ => Progress::Asking,
            };
        }
        let obstacle = match self.judge_files(cluster, job) {
            Ok(doubt) => doubt.or_else(|| self.find_unseen_link(cluster, job)),
            Err(refusal) => return Progress::Failed(refusal),
        };
        match obstacle {
            Some(obstacle) if is_overdue => Progress::Failed(obstacle.refusal),
            Some(obstacle) => {
                self.held_up_since.get_or_insert(cluster.now());
                Progress::HeldUp(obstacle.what)
            }
            None => {
                self.held_up_since = None;
                Progress::Done
            }
        }
    }

    fn answers(
        &self,
        file: &CheckedFile,
    ) -> impl Iterator<Item = (Aspect, &Answer)> + Clone + use<'_> {
        self.inquiry.looks[file.looks.clone()].iter().map(|look| (look.aspect, &look.answer))
    }

    fn has_found(&self, file: &CheckedFile) -> bool {
        matches!(file.data.location, Location::Blocks(_)) || verdicts::is_found(self.answers(file))
    }

    fn is_unanswered(&self, file: &CheckedFile) -> bool {
        self.answers(file).all(|(_, answer)| answer.is_none())
    }

    fn awaits_holder(&self, cluster: &Cluster) -> bool {
        let is_patient = cluster.now() < self.began + MAX_PATIENCE;
        let mut absent = BTreeSet::new();
        self.inquiry.unanswered().any(|look| {
            let file = &self.files[look.file];
            let is_missed = match self.origin {
                Origin::Store => file.to_remake.is_some(),
                Origin::Copies => self.is_unanswered(file),
            };
            absent.insert(&look.holder) && self.grace.awaits(cluster, &look.holder)
                || is_patient && file.is_needed && is_missed
        })
    }

    /// Gives each file its verdict. Fails if one has changed, and returns the first that is in doubt.
    fn judge_files(&mut self, cluster: &Cluster, job: JobId) -> Result<Option<Obstacle>, Refusal> {
        let mut first_doubt = None;
        for file in &mut self.files {
            let looks = &self.inquiry.looks[file.looks.clone()];
            let circumstances = Circumstances {
                origin: self.origin,
                has_stand_in: !cluster.stand_in_holders(&file.data).is_empty(),
                is_shared: file.data.on_shared_storage,
            };
            let answers = looks.iter().map(|look| (look.aspect, &look.answer));
            let verdict = verdicts::judge(answers, circumstances);
            file.is_in_doubt = matches!(verdict, FileVerdict::InDoubt(..));
            file.is_unchecked =
                verdict == FileVerdict::Unchecked && !file.data.proved_copies().is_empty();
            match verdict {
                FileVerdict::Changed(worker) => {
                    return Err(refusal(cluster, job, worker, &file.data));
                }
                FileVerdict::InDoubt(worker, error) if first_doubt.is_none() => {
                    first_doubt = Some(Obstacle::of_error(cluster, job, &file.data, worker, error));
                }
                _ => {}
            }
        }
        Ok(first_doubt)
    }

    /// A linked file that the job needs, and whose holders are all away. A file does not count if a stand-in, kept runs or a
    /// base may serve in its place, since its holders may be gone for good.
    fn find_unseen_link(&self, cluster: &Cluster, job: JobId) -> Option<Obstacle> {
        let is_unseen = |file: &&CheckedFile| {
            self.origin == Origin::Copies
                && !file.has_stand_in_up
                && self.is_unanswered(file)
                && self.answers(file).any(|(aspect, _)| aspect == Aspect::Link)
        };
        let unseen = self.files.iter().filter(is_unseen);
        let unseen = BTreeMap::from_iter(unseen.map(|file| (&file.data.name, file.data.hash)));
        unseen.first_key_value()?;
        let is_sought = |file: &DataFile| unseen.get(&file.name) == Some(&file.hash);
        let file = files_to_read(cluster, job, is_sought).next()?;
        let holders = crate::data::list(file.adopted_copies().map(|(holder, _)| holder));
        let what = format!("{} on {holders}", file.name);
        let refusal = Refusal::failed(format!(
            "no copy of {what} could be read within --input-timeout; start a worker that has it, and submit the job again"
        ));
        Some(Obstacle { what, refusal })
    }
}

/// What a job waits for, and how it fails if that is in vain.
struct Obstacle {
    what: String,
    refusal: Refusal,
}

impl Obstacle {
    fn of_error(
        cluster: &Cluster,
        job: JobId,
        file: &DataFile,
        worker: NodeId,
        verdict: &Verdict,
    ) -> Obstacle {
        let (name, worker) = (&file.name, &cluster.workers()[worker].name);
        let error = verdict.error().expect("only an error leaves a file in doubt");
        let advice = match verdict {
            Verdict::Hidden(_) => format!(
                "if it is archived, let the workers' key list its prefix, or run `sluice data confirm-archived {}`",
                dataset_of(cluster.meta(), job, file).map_or("NAME", |entry| &entry.dataset.name)
            ),
            Verdict::Faulty(_) => {
                "mend or unmount that disk or stop its worker, and submit the job again".into()
            }
            _ => "let the worker read it or delete that copy, and submit the job again".into(),
        };
        Obstacle {
            what: format!("{worker} to tell whether {name} has changed ({error})"),
            refusal: Refusal::failed(format!(
                "{worker} could not tell within --input-timeout whether {name} has changed ({error}); {advice}"
            )),
        }
    }
}

/// Whether a job without a store has anything to ask before it begins.
pub fn has_files_to_check(meta: &MetaState, job: JobId) -> bool {
    let files = meta.input_of(job, &meta.jobs[&job].spec).unwrap_or_default();
    files.iter().any(|file| meta.stand_ins.of(file).is_some())
        || linked_copies(adopted_input(meta, job)).next().is_some()
}

/// Those of a job's files that are sought, and for which no base and no kept runs may serve.
fn files_to_read(
    cluster: &Cluster,
    job: JobId,
    is_sought: impl Fn(&DataFile) -> bool,
) -> impl Iterator<Item = &DataFile> {
    let (meta, workers) = (cluster.meta(), cluster.workers());
    let spec = &meta.jobs[&job].spec;
    let may_have_base = spec.reuse == Reuse::All
        && !meta.possible_bases(spec, &super::night::file_keys(cluster, job, spec)).is_empty();
    let files = meta.input_of(job, spec).into_iter().flatten().take_while(move |_| !may_have_base);
    let files = files.zip(cluster.keeping_of(job, spec)).filter(move |(file, keeping)| {
        let is_any_up = |holders: &[NodeId]| holders.iter().any(|holder| workers[*holder].up);
        let has_runs = || {
            keeping.iter().any(|keeping| {
                let mut keys = keeping.keys(file).into_iter();
                cluster.has_runs_for(spec, file, keeping)
                    || keys.any(|key| is_any_up(cluster.kept().holders(&key.spare())))
            })
        };
        is_sought(file) && (spec.reuse == Reuse::None || !has_runs())
    });
    files.map(|(file, _)| file)
}

/// The files of a job's data sets.
fn adopted_input(meta: &MetaState, job: JobId) -> Vec<&DataFile> {
    entries(meta, job).flat_map(|entry| entry.files_for(Some(job))).collect()
}

/// The copies of these files that were adopted by links, each with its link.
fn linked_copies(
    files: Vec<&DataFile>,
) -> impl Iterator<Item = (&DataFile, &(String, PlainFile), String)> {
    let copies =
        files.into_iter().flat_map(|file| file.distinct_copies().map(move |copy| (file, copy)));
    copies.filter_map(|(file, copy @ (worker, _))| Some((file, copy, file.link_to(worker)?)))
}

fn entries(meta: &MetaState, job: JobId) -> impl Iterator<Item = &Entry> {
    let names = sluice_catalog::dataset_names(&meta.jobs[&job].spec.inputs);
    names.filter_map(|name| meta.datasets.get(name))
}

/// The one of a job's data sets that has this file.
fn dataset_of<'a>(meta: &'a MetaState, job: JobId, file: &DataFile) -> Option<&'a Entry> {
    let has_it =
        |entry: &&Entry| entry.files_named([&file.name]).values().any(|own| own.hash == file.hash);
    entries(meta, job).find(has_it).or_else(|| entries(meta, job).next())
}

/// The folders within which workers follow links for an analyst's job: hers, and those of the owners of its data sets.
pub(super) fn folders(meta: &MetaState, job: JobId) -> Option<Vec<String>> {
    let mut folders = meta.jobs[&job].spec.program.folders.clone()?;
    for entry in entries(meta, job) {
        let owner = Caller { user: entry.owner.clone(), is_operator: false };
        folders.extend(owner.folders(meta).into_iter().flatten());
    }
    Some(folders)
}

pub(super) fn refusal(cluster: &Cluster, job: JobId, worker: NodeId, file: &DataFile) -> Refusal {
    let (meta, name) = (cluster.meta(), &file.name);
    let worker = &cluster.workers()[worker].name;
    let entry = dataset_of(meta, job, file);
    let dataset = entry.map_or("NAME", |entry| &entry.dataset.name);
    let outputs =
        Vec::from_iter(entry.into_iter().flat_map(|entry| outputs_with(meta, entry, file)));
    let mut named = Vec::from_iter(outputs.iter().take(MAX_NAMED_OUTPUTS).cloned());
    if outputs.len() > named.len() {
        named.push(format!("{} more", outputs.len() - named.len()));
    }
    let affected = match named.is_empty() {
        true => String::new(),
        false => format!("; these outputs have its old content: {}", named.join(", ")),
    };
    Refusal::conflict(format!(
        "{name} has changed on {worker} since it was adopted; to count what it has now, run `sluice data \
         add {dataset} --replace --adopt FOLDER {name}`, or else put the old content back or delete that copy{affected}"
    ))
}

/// The outputs that are known to count a file's adopted content, the newest first.
fn outputs_with(meta: &MetaState, entry: &Entry, file: &DataFile) -> Vec<String> {
    let has_it = |job: &JobId| match meta.version_of(*job) {
        Some((store, version)) => {
            store.dataset == entry.dataset.name
                && store.member_of(file).is_some_and(|member| version.members.contains(member))
        }
        None => {
            let report = meta.jobs[job].end.as_ref().map(|(.., report)| report);
            let counted = meta.dataset_counted_by(*job);
            counted.is_some_and(|counted| counted.dataset.name == entry.dataset.name)
                && report.is_some_and(|report| report.unchecked_files.contains(&file.name))
        }
    };
    let jobs = meta.jobs.keys().rev().copied().filter(has_it);
    let names = jobs.map(sluice_catalog::output_name);
    names.filter(|name| meta.datasets.contains_key(name)).collect()
}
