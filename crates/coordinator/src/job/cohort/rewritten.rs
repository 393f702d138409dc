//! Whether an adopted file that a night takes from the store, or may read from a stand-in, has been rewritten under its name.
//!
//! The store has the file's records as they were when it was hashed. Those still count if the file is gone,
//! since it may be archived. But if it has other content now, its owner would expect that to be counted. So
//! every holder that is up is [asked](Question::Rewritten), and the night fails if any has found such a file.
//! Any job, with a store or without, also fails if the link by which a copy was adopted [leads to other content](Question::Relinked).
//! A copy that is cut short is nobody's correction, so it fails the night only if the file has no sound copy and no stand-in.
//! A holder that is down, or whose disk does not answer, is not waited for, unless it may have the file of a carved member.
//! But a job that cannot read a linked file without one of its holders does not begin before one has been asked.
//! The job's report names the files of which no holder has answered.
//!
//! Asking about each file is for jobs that may read them all. A night on its store [narrows](RewriteCheck::narrow_to) the check
//! to the files that its [checks of stamps](super::stamps) have found changed, and to the few that those do not cover.

use super::stamps::{StampChecks, Suspects};
use crate::cluster::Cluster;
use crate::cluster::examinations::Examined;
use crate::tuning::{MAX_LOOK_BYTES, MAX_PATIENCE};
use sluice_catalog::cohort::{Store, StoreId};
use sluice_catalog::{Change, ListName, MetaState};
use sluice_protocol::{
    AdoptedCopy, DataFile, Finding, Input, JobId, MemberId, Members, PlainFile, Question, Refusal,
    Reuse, Time, encoded_size,
};
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A report names at most so many files whose holders could not be asked, and counts the others.
const MAX_REPORTED: usize = 100;

#[derive(Default)]
pub(super) struct RewriteCheck {
    /// What it is narrowed to.
    suspects: Option<Suspects>,
    /// The workers whose copies have been listed.
    met: BTreeSet<NodeId>,
    /// Those of them that have more to say.
    holders: BTreeMap<NodeId, Holder>,
    /// Those of them that have given no answer in time.
    stuck: BTreeSet<NodeId>,
    is_reported: bool,
    /// The names of the adopted files that no holder has said to have.
    unfound: BTreeSet<String>,
    rewritten: Vec<(NodeId, String)>,
    /// The names of the files that have stand-ins, or holders that are down.
    with_unasked_copies: BTreeSet<String>,
    /// Those of them that have a stand-in on a worker that is up.
    with_stand_ins: BTreeSet<String>,
    /// The members that are carved or to be renewed, by their files' names, and those whose files are there.
    carved: BTreeMap<String, MemberId>,
    carved_with_files: Vec<MemberId>,
    /// The holders of those files, and until when each is waited for.
    awaited: BTreeMap<NodeId, Time>,
    /// Whether those include the holders of a linked file that the job could not read without them.
    awaits_links: bool,
    /// The names of the files whose links some holder has looked at.
    with_seen_links: BTreeSet<String>,
    unseen_link: Option<UnseenLink>,
}

/// A linked file that the job needs, and whose holders are all away.
struct UnseenLink {
    /// Names the file and its holders.
    what: String,
    since: Time,
    review_at: Time,
}

#[derive(Default)]
struct Holder {
    /// Each with its file's name.
    unasked: Vec<(String, Question)>,
    /// The examination that it is at, and the names of the files in it.
    asked: Option<(u64, Vec<String>)>,
}

impl RewriteCheck {
    /// Has it ask about only these files, or about all. It begins again if that is news.
    pub fn narrow_to(&mut self, suspects: Option<&Suspects>) {
        if self.suspects.as_ref() != suspects {
            *self = RewriteCheck { suspects: suspects.cloned(), ..RewriteCheck::default() };
        }
    }

    /// Goes on asking about the files of these members, or without a store about those that have stand-ins. Says whether all answers are in.
    pub fn advance(
        &mut self,
        cluster: &mut Cluster,
        job: JobId,
        stored: Option<(StoreId, &Members)>,
    ) -> Result<bool, Refusal> {
        self.meet_holders(cluster, job, stored)?;
        for (worker, mut holder) in std::mem::take(&mut self.holders) {
            let examined = holder.asked.as_ref().map(|(number, _)| cluster.take_examined(*number));
            match examined {
                None => holder.ask(cluster, worker),
                Some(None) => {}
                Some(Some(Examined::Done(findings))) => {
                    let names = holder.asked.take().into_iter().flat_map(|(_, names)| names);
                    for (file, finding) in names.zip(findings) {
                        match finding {
                            // A job that reads the file may take any copy that is unchanged.
                            Finding::Rewritten(true) if stored.is_none() => {
                                self.rewritten.push((worker, file))
                            }
                            Finding::Rewritten(true) | Finding::Relinked(true) => {
                                return Err(refusal(cluster, job, worker, &file));
                            }
                            Finding::Relinked(false) => _ = self.with_seen_links.insert(file),
                            Finding::Rewritten(false) => {
                                self.unfound.remove(&file);
                                self.carved_with_files.extend(self.carved.remove(&file))
                            }
                            Finding::CutShort if !self.with_unasked_copies.contains(&file) => {
                                self.rewritten.push((worker, file))
                            }
                            _ => {}
                        }
                    }
                    holder.ask(cluster, worker);
                }
                Some(Some(Examined::Stuck)) => {
                    self.stuck.insert(worker);
                    continue;
                }
                Some(Some(Examined::Interrupted)) => {
                    self.met.remove(&worker);
                    continue;
                }
            }
            self.holders.extend(holder.asked.is_some().then_some((worker, holder)));
        }
        let may_answer = |(worker, until): (&NodeId, &Time)| {
            !self.met.contains(worker) && cluster.now() < *until
        };
        let must_wait =
            (!self.carved.is_empty() || self.awaits_links) && self.awaited.iter().any(may_answer);
        let is_done = self.holders.is_empty() && self.unmet(cluster).next().is_none() && !must_wait;
        self.is_reported &= is_done;
        match self.rewritten.iter().find(|(_, file)| is_done && self.unfound.contains(file)) {
            Some((worker, file)) => Err(refusal(cluster, job, *worker, file)),
            None if is_done && stored.is_none() => self.has_seen_needed_links(cluster, job),
            None => Ok(is_done),
        }
    }

    /// Has the catalog note the job's files of which no holder has answered. That costs nothing if all workers have.
    pub fn report_unchecked(
        &mut self,
        cluster: &mut Cluster,
        job: JobId,
        stamps: Option<&StampChecks>,
    ) {
        if std::mem::replace(&mut self.is_reported, true) {
            return;
        }
        let (meta, workers) = (cluster.meta(), cluster.workers());
        let record = &meta.jobs[&job];
        let has_answered = |name: &String, is_shared: bool| {
            let list = ListName { worker: name.clone(), is_shared };
            stamps.and_then(|stamps| stamps.has_answer_for(&list)).unwrap_or_else(|| {
                let asked = workers.answering_for(name, is_shared);
                asked.is_some_and(|id| self.met.contains(&id) && !self.stuck.contains(&id))
            })
        };
        let is_unchecked = |file: &&DataFile| {
            let mut holders = file.distinct_copies().map(|(holder, _)| holder);
            !file.proved_copies().is_empty()
                && !holders.any(|holder| has_answered(holder, file.on_shared_storage))
        };
        let mut names = BTreeSet::new();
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

    /// Fails once the job has waited for a holder for as long as it would wait for any input.
    fn has_seen_needed_links(&mut self, cluster: &Cluster, job: JobId) -> Result<bool, Refusal> {
        let (now, timeout) = (cluster.now(), cluster.settings().input_timeout);
        if self.unseen_link.as_ref().is_some_and(|link| now < link.review_at) {
            return Ok(false);
        }
        let since = self.unseen_link.take().map_or(now, |link| link.since);
        let Some(what) = self.find_unseen_link(cluster, job) else { return Ok(true) };
        if now - since > timeout {
            return Err(Refusal::failed(format!(
                "no copy of {what} could be read within --input-timeout; start a worker that has it, and submit the job again"
            )));
        }
        self.unseen_link =
            Some(UnseenLink { what, since, review_at: now + Duration::from_secs(1) });
        Ok(false)
    }

    /// A file does not count if a stand-in, kept runs or a base may serve in its place, since its holders may be gone for good.
    fn find_unseen_link(&self, cluster: &Cluster, job: JobId) -> Option<String> {
        let (meta, workers) = (cluster.meta(), cluster.workers());
        let is_out_of_reach = |file: &&DataFile| {
            let mut holders = workers.holders_of(file).map(|(holder, _)| holder);
            !self.with_seen_links.contains(&file.name)
                && !holders.any(|holder| workers[holder].up)
                && !cluster.stand_in_holders(file).iter().any(|holder| workers[*holder].up)
        };
        let linked = linked_copies(adopted_input(meta, job)).map(|(file, ..)| file);
        let unseen = BTreeSet::from_iter(linked.filter(is_out_of_reach).map(|file| &file.name));
        unseen.first()?;
        let is_unseen = |file: &DataFile| unseen.contains(&file.name) && is_out_of_reach(&file);
        let file = files_to_read(cluster, job, is_unseen).next()?;
        let holders = crate::data::list(file.adopted_copies().map(|(holder, _)| holder));
        Some(format!("{} on {holders}", file.name))
    }

    pub fn waiting_for(&self) -> Option<String> {
        self.unseen_link.as_ref().map(|link| format!("waiting for {}", link.what))
    }

    /// Whether some holder that is up has each of the files.
    pub fn has_found_all(&self) -> bool {
        self.suspects.is_none() && self.unfound.is_empty() && !self.met.is_empty()
    }

    /// The same, where a stand-in will do.
    pub fn can_read_all(&self) -> bool {
        self.unfound.is_subset(&self.with_stand_ins) && !self.met.is_empty()
    }

    /// The carved members whose files a holder still has. Each is told once.
    pub fn take_carved_with_files(&mut self) -> Members {
        self.carved_with_files.drain(..).collect()
    }

    fn unmet(&self, cluster: &Cluster) -> impl Iterator<Item = NodeId> {
        let workers = cluster.workers().iter();
        workers.filter(|(id, worker)| worker.up && !self.met.contains(id)).map(|(id, _)| id)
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

    fn meet_holders(
        &mut self,
        cluster: &Cluster,
        job: JobId,
        stored: Option<(StoreId, &Members)>,
    ) -> Result<(), Refusal> {
        let (meta, workers) = (cluster.meta(), cluster.workers());
        let new = BTreeSet::from_iter(self.unmet(cluster));
        let is_first = self.met.is_empty();
        let stored = stored.map(|(store, members)| (&meta.stores[&store], members));
        if new.is_empty() && (!is_first || stored.is_some() || self.awaits_links) {
            return Ok(());
        }
        let files = match (stored, &self.suspects) {
            (Some((store, members)), Some(suspects)) => {
                Self::narrowed(cluster, job, store, members, suspects)?
            }
            (Some((store, members)), None) => meta.files_of_members(store, Some(job), members),
            (None, _) => {
                let all = meta.input_of(job, &meta.jobs[&job].spec).into_iter().flatten();
                all.filter(|file| meta.stand_ins.of(file).is_some()).collect()
            }
        };
        self.met.extend(&new);
        let maybe_linked =
            if self.suspects.is_some() { files.clone() } else { adopted_input(meta, job) };
        for (file, (worker, listed), link) in linked_copies(maybe_linked) {
            let Some(worker) = workers.answering_for(worker, file.on_shared_storage) else {
                continue;
            };
            if is_first
                && stored.is_none()
                && cluster.stand_in_holders(file).is_empty()
                && workers.holders_of(file).all(|(holder, _)| !new.contains(&holder))
            {
                self.awaits_links = true;
                self.awaited.insert(worker, cluster.now() + MAX_PATIENCE);
            }
            if new.contains(&worker) {
                let question = Question::Relinked(AdoptedCopy::of(file, listed), link);
                self.holders.entry(worker).or_default().unasked.push((file.name.clone(), question));
            }
        }
        for file in files {
            let is_uploaded = matches!(file.location, sluice_protocol::Location::Blocks(_));
            let is_sought = is_first && !is_uploaded;
            self.unfound.extend(is_sought.then(|| file.name.clone()));
            let up = workers.holders_of(file).filter(|(holder, _)| workers[*holder].up);
            if !cluster.stand_in_holders(file).is_empty()
                || up.count() < file.distinct_copies().count()
            {
                self.with_unasked_copies.insert(file.name.clone());
            }
            let carved = stored.and_then(|(store, _)| {
                store.member_of(file).filter(|member| {
                    store.carved().contains(*member) || store.to_renew.contains(*member)
                })
            });
            if is_uploaded
                || cluster.stand_in_holders(file).iter().any(|holder| cluster.workers()[*holder].up)
            {
                self.carved_with_files.extend(carved);
                self.with_stand_ins.insert(file.name.clone());
            } else {
                self.carved.extend(carved.map(|member| (file.name.clone(), member)));
            }
            let is_awaited = stored
                .zip(carved)
                .is_some_and(|((store, _), member)| store.carved().contains(member));
            for (worker, (_, listed)) in workers.holders_of(file) {
                if is_awaited {
                    self.awaited.entry(worker).or_insert(cluster.now() + MAX_PATIENCE);
                }
                if new.contains(&worker) {
                    let question = Question::Rewritten(AdoptedCopy::of(file, listed));
                    let holder = self.holders.entry(worker).or_default();
                    holder.unasked.push((file.name.clone(), question));
                }
            }
        }
        Ok(())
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
    let names = sluice_catalog::dataset_names(&meta.jobs[&job].spec.inputs);
    let entries = names.filter_map(|name| meta.datasets.get(name));
    entries.flat_map(|entry| entry.files_for(Some(job))).collect()
}

/// The copies of these files that were adopted by links, each with its link.
fn linked_copies(
    files: Vec<&DataFile>,
) -> impl Iterator<Item = (&DataFile, &(String, PlainFile), String)> {
    let copies =
        files.into_iter().flat_map(|file| file.distinct_copies().map(move |copy| (file, copy)));
    copies.filter_map(|(file, copy @ (worker, _))| Some((file, copy, file.link_to(worker)?)))
}

impl Holder {
    /// Asks about as many of the copies that are left as fit a message.
    fn ask(&mut self, cluster: &mut Cluster, worker: NodeId) {
        let (mut names, mut questions, mut size) = (Vec::new(), Vec::new(), 0);
        while size < MAX_LOOK_BYTES
            && let Some((name, question)) = self.unasked.pop()
        {
            size += encoded_size(&question) as usize;
            names.push(name);
            questions.push(question);
        }
        self.asked = (size > 0).then(|| (cluster.examine(worker, None, questions), names));
    }
}

pub(super) fn refusal(cluster: &Cluster, job: JobId, worker: NodeId, file: &str) -> Refusal {
    let worker = &cluster.workers()[worker].name;
    let dataset = match &cluster.meta().jobs[&job].spec.inputs[..] {
        [Input::Dataset(name)] => name,
        _ => "NAME",
    };
    Refusal::conflict(format!(
        "{file} has changed on {worker} since it was adopted; to count what it has now, run `sluice data \
         add {dataset} --replace --adopt FOLDER {file}`, or else put the old content back or delete that copy"
    ))
}
