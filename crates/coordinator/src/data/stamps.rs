//! Has the workers look at the stamps of all of a data set's adopted files, while the night maps its new ones.
//!
//! Workers keep their [lists of copies](sluice_protocol::ListedCopy), and name only the files that have changed.
//! So the leader's work goes by the number of workers and of edits, and not by that of the files.
//!
//! A worker's own copies are looked at by that worker, if it is up or comes up in time. A list of files on shared
//! storage is looked at by [one worker](crate::cluster::shared_storage), or by the next if that cannot see them all.
//! The lists only sort out the files that are unchanged or gone. All others are judged one by one, by their job.

use super::grace::Grace;
use crate::cluster::Cluster;
use crate::cluster::list_checks::{ListCheck, ListChecked};
use crate::tuning::MAX_SHARED_READERS;
use sluice_catalog::cohort::Store;
use sluice_catalog::{Entry, ListName};
use sluice_protocol::{DataFile, LookFor, MAX_SUSPECTS, Members, Refusal, Verdict};
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// The names of the files that are not known to be unchanged or gone, each with the worst verdict and the worker that gave it.
pub(crate) type Suspects = BTreeMap<String, (Verdict, NodeId)>;

pub(crate) struct StampChecks {
    dataset: String,
    lists: BTreeMap<ListName, Progress>,
    /// The workers that have seen all files of some list on shared storage.
    mounted: BTreeSet<NodeId>,
    suspects: Suspects,
    /// Whether there may be more than those.
    is_inconclusive: bool,
    has_all_answers: bool,
    /// Whether S3 has hidden any object, and whether it has shown any.
    hides_objects: bool,
    shows_objects: bool,
    look_for: LookFor,
    scope: Scope,
    /// See [`sluice_protocol::Examination::folders`].
    folders: Option<Vec<String>>,
    grace: Grace,
}

/// The lists that are looked at.
#[derive(Clone, Copy)]
enum Scope {
    All,
    Shared,
    OwnCopies,
}

impl Scope {
    fn has(self, list: &ListName) -> bool {
        match self {
            Scope::All => true,
            Scope::Shared => list.is_shared,
            Scope::OwnCopies => !list.is_shared,
        }
    }
}

#[derive(Default)]
struct Progress {
    asking: Option<ListCheck>,
    /// The workers that have answered, or have given no answer in time.
    tried: BTreeSet<NodeId>,
    is_answered: bool,
}

impl StampChecks {
    pub fn new(entry: &Entry, folders: Option<Vec<String>>, grace: Grace) -> StampChecks {
        StampChecks {
            dataset: entry.dataset.name.clone(),
            lists: BTreeMap::new(),
            mounted: BTreeSet::new(),
            suspects: Suspects::new(),
            is_inconclusive: false,
            has_all_answers: false,
            hides_objects: false,
            shows_objects: false,
            look_for: LookFor::Rewriting,
            scope: Scope::All,
            folders,
            grace,
        }
    }

    /// Checks whose suspects are the files that have been deleted from shared storage.
    pub fn for_deleted(entry: &Entry) -> StampChecks {
        StampChecks {
            look_for: LookFor::Deletion,
            scope: Scope::Shared,
            ..StampChecks::new(entry, None, Grace::AfterFailover)
        }
    }

    /// Checks of just the copies on the workers' own disks.
    pub fn of_own_copies(entry: &Entry, folders: Option<Vec<String>>) -> StampChecks {
        StampChecks {
            scope: Scope::OwnCopies,
            ..StampChecks::new(entry, folders, Grace::AfterFailover)
        }
    }

    /// Checks of just the files on shared storage, among which are all objects.
    pub fn of_objects(entry: &Entry) -> StampChecks {
        StampChecks { scope: Scope::Shared, ..StampChecks::new(entry, None, Grace::AfterFailover) }
    }

    /// Takes the answers in, and asks whoever is next. Says whether no answer is awaited.
    pub fn advance(&mut self, cluster: &mut Cluster) -> bool {
        let mut lists = std::mem::take(&mut self.lists);
        for name in
            cluster.meta().datasets.get(&self.dataset).iter().flat_map(|entry| entry.list_names())
        {
            if !lists.contains_key(name) && self.scope.has(name) {
                lists.insert(name.clone(), Progress::default());
            }
        }
        for (name, progress) in &mut lists {
            self.take_answer(cluster, name, progress);
        }
        for (name, progress) in &mut lists {
            if progress.asking.is_none()
                && !progress.is_answered
                && let Some(worker) = self.next_to_ask(cluster, name, &progress.tried)
            {
                let list = (self.dataset.as_str(), name);
                progress.asking = Some(ListCheck::begin(
                    cluster,
                    list,
                    worker,
                    self.look_for,
                    self.folders.clone(),
                ));
            }
        }
        self.lists = lists;
        self.has_all_answers = self.awaited().is_none() && !self.awaits_holder(cluster);
        self.has_all_answers
    }

    /// What [`StampChecks::advance`] has last said.
    pub fn has_all_answers(&self) -> bool {
        self.has_all_answers
    }

    /// Whether a list lacks an answer that a worker may give once it has rejoined.
    fn awaits_holder(&self, cluster: &Cluster) -> bool {
        let unanswered = self.lists.iter().filter(|(_, progress)| !progress.is_answered);
        let mut unanswered = unanswered.map(|(name, _)| name);
        let may_any_rejoin = || {
            cluster
                .workers()
                .iter()
                .any(|(_, worker)| !worker.up && self.grace.awaits(cluster, &worker.name))
        };
        self.look_for == LookFor::Rewriting
            && (unanswered.clone().any(|name| self.grace.awaits(cluster, &name.worker))
                || unanswered.any(|name| name.is_shared) && may_any_rejoin())
    }

    /// A worker that has yet to answer.
    pub fn awaited(&self) -> Option<NodeId> {
        self.lists.values().find_map(|progress| Some(progress.asking.as_ref()?.worker))
    }

    /// Whether S3 has hidden some object and shown none.
    pub fn finds_all_hidden(&self) -> bool {
        self.hides_objects && !self.shows_objects
    }

    /// Fails if objects would pass for archived that S3 may just as well deny the workers.
    pub fn refuse_all_hidden(&self, cluster: &Cluster) -> Result<(), Refusal> {
        let (entry, name) = (cluster.meta().entry(&self.dataset)?, &self.dataset);
        let is_unconfirmed = entry.has_archived_objects() && !entry.may_have_all_objects_archived();
        match is_unconfirmed && self.finds_all_hidden() {
            false => Ok(()),
            true => Err(Refusal::failed(format!(
                "S3 shows the workers no object of {name}, so they cannot tell whether any has changed; mend the \
                 bucket's policy, or if all are archived now, run `sluice data confirm-archived {name}` again"
            ))),
        }
    }

    /// The files that need a closer look.
    pub fn suspects(&self) -> &Suspects {
        &self.suspects
    }

    /// Whether those are all. Otherwise each file has to be asked about by its name.
    pub fn is_conclusive(&self) -> bool {
        !self.is_inconclusive
    }

    /// Whether some worker has looked at a list, unless these checks cannot tell.
    pub fn has_answer_for(&self, name: &ListName) -> Option<bool> {
        let progress = self.lists.get(name)?;
        // Of shared storage, a worker that is asked by name may lack the mount too.
        (progress.is_answered || name.is_shared || self.is_conclusive())
            .then_some(progress.is_answered)
    }

    /// The file of one of these members that has been found rewritten, and who has found it so.
    pub fn rewritten<'a>(
        &self,
        cluster: &'a Cluster,
        store: &Store,
        members: &Members,
    ) -> Result<Option<(NodeId, &'a DataFile)>, Refusal> {
        for (name, file) in cluster.meta().entry(&self.dataset)?.files_named(self.suspects.keys()) {
            if let (Verdict::Rewritten, worker) = self.suspects[name]
                && store.member_of(file).is_some_and(|member| members.contains(member))
            {
                return Ok(Some((worker, file)));
            }
        }
        Ok(None)
    }

    fn take_answer(&mut self, cluster: &mut Cluster, name: &ListName, progress: &mut Progress) {
        let Some(asking) = &mut progress.asking else { return };
        let Some(checked) = asking.advance(cluster) else { return };
        let worker = asking.worker;
        progress.asking = None;
        match checked {
            ListChecked::Interrupted => return,
            ListChecked::Stuck => {}
            ListChecked::OutOfDate | ListChecked::Failed => self.is_inconclusive = true,
            ListChecked::Looked { mut suspects, has_blind_spots, shows_objects } => {
                let is_hidden =
                    |(_, verdict): &(String, Verdict)| matches!(verdict, Verdict::Hidden(_));
                self.hides_objects |= suspects.iter().any(is_hidden);
                self.shows_objects |= shows_objects;
                let entry = cluster.meta().datasets.get(&self.dataset);
                if entry.is_some_and(Entry::has_archived_objects) {
                    suspects.retain(|suspect| !is_hidden(suspect));
                }
                // Where a whole disk is away, its files are not asked about one by one.
                let away = suspects.iter().filter(|(_, verdict)| *verdict == Verdict::Away).count();
                let is_blind = name.is_shared && has_blind_spots || away >= MAX_SUSPECTS;
                self.is_inconclusive |= suspects.len() - away >= MAX_SUSPECTS;
                suspects.retain(|(_, verdict)| !is_blind || *verdict != Verdict::Away);
                for (file, verdict) in suspects {
                    let said = (verdict, worker);
                    if self.suspects.get(&file).is_none_or(|earlier| *earlier < said) {
                        self.suspects.insert(file, said);
                    }
                }
                progress.is_answered = !is_blind;
                self.mounted.extend((name.is_shared && !is_blind).then_some(worker));
            }
        }
        progress.tried.insert(worker);
    }

    /// A folder that was removed looks like one that is not mounted, so only a few are tried. Unless one of
    /// them is known to have the mount, one more is that has.
    fn next_to_ask(
        &self,
        cluster: &Cluster,
        name: &ListName,
        tried: &BTreeSet<NodeId>,
    ) -> Option<NodeId> {
        let workers = cluster.workers();
        if !name.is_shared {
            return workers.find(&name.worker).filter(|id| workers[*id].up && !tried.contains(id));
        }
        let hasher = workers.find(&name.worker);
        if let Some(hasher) = hasher.filter(|id| workers[*id].up && !tried.contains(id)) {
            return Some(hasher);
        }
        let is_worth_it = |id: NodeId| match tried.len() < MAX_SHARED_READERS {
            true => !tried.contains(&id),
            false => self.mounted.contains(&id),
        };
        let may_go_on = tried.len() < MAX_SHARED_READERS || tried.is_disjoint(&self.mounted);
        may_go_on.then(|| workers.shared_reader(&name.worker, is_worth_it))?
    }
}
