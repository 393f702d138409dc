//! The leader's part in lazy adoptions, whose [state](sluice_catalog::AdoptionStep) is in the metadata.
//!
//! It asks each worker for its listing when it joins, commits the answers, and decides when no file
//! can be missing: every file that the request names is found, or else the
//! [roll call](super::roll_call) is complete. Waiting too long can only fail it. It also has the workers hash their unproved copies. A new leader just asks again.

use super::{list, roll_call};
use crate::cluster::Cluster;
use crate::tuning::*;
use sluice_catalog::access::Caller;
use sluice_catalog::limits::shorten;
use sluice_catalog::{AdoptionStep, Change, Entry, LazyAdoption, Listings, was_listed_by};
use sluice_protocol::*;
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A hash comes with its file's header, which may be large. This bounds an entry of the log.
const MAX_HASHED_STEP_BYTES: u64 = 16 << 20;

#[derive(Default)]
pub(crate) struct LazyAdoptions {
    /// By the names of their data sets.
    open: BTreeMap<String, Search>,
    /// Hashes that wait to be proposed together, and when that may next be.
    hashed: Vec<(String, HashedCopy)>,
    propose_hashes_at: Time,
    /// The same while nobody waits for them.
    propose_unawaited_at: Time,
}

/// What this leader has done for one adoption.
#[derive(Default)]
struct Search {
    dataset: ContentHash,
    /// The workers that have been asked in their present sessions: the number that each answer will
    /// carry, and the folders that the worker was told it may look in.
    asked: BTreeMap<NodeId, (u64, Option<Vec<String>>)>,
    /// The workers whose next answers may lack files.
    unmounted: BTreeSet<NodeId>,
    /// Why each worker has last given such an answer.
    doubts: BTreeMap<String, String>,
    /// The first error with which a worker has answered about shared storage, which others may be able to list.
    error: Option<String>,
    /// When to ask those again that have given such an answer.
    ask_again_at: Option<Time>,
    /// Answers that wait to be proposed together, and when that may next be.
    listings: Listings,
    partial_listings: Listings,
    propose_at: Time,
    /// When it began, or last had an answer.
    last_news: Time,
    /// When to look again whether it can be sealed or closed.
    judge_at: Time,
}

impl LazyAdoptions {
    pub fn inherit(cluster: &Cluster) -> LazyAdoptions {
        let mut adoptions = LazyAdoptions::default();
        cluster.meta().datasets.keys().for_each(|name| adoptions.follow(cluster, name));
        adoptions
    }

    fn follow(&mut self, cluster: &Cluster, name: &str) {
        let Some((entry, _)) = open_adoption(cluster, name) else { return };
        if self.open.get(name).is_none_or(|search| search.dataset != entry.adopted_as()) {
            let search = Search {
                dataset: entry.adopted_as(),
                last_news: cluster.now(),
                ..Search::default()
            };
            self.open.insert(name.into(), search);
        }
    }

    pub fn worker_joined(&mut self, cluster: &mut Cluster, worker: NodeId) {
        self.open.values_mut().for_each(|search| _ = search.asked.remove(&worker));
        self.ask(cluster, [worker]);
        order_hashing(cluster, &BTreeSet::from([cluster.workers()[worker].name.clone()]));
    }

    /// Asks those of these workers that have yet to answer for their listings.
    fn ask(&mut self, cluster: &mut Cluster, workers: impl IntoIterator<Item = NodeId> + Clone) {
        for (name, search) in &mut self.open {
            search.ask(cluster, name, workers.clone());
        }
    }

    pub fn unmounted(&mut self, cluster: &Cluster, id: NodeId, number: u64, why: &str) {
        for (dataset, search) in self.open.iter_mut().filter(|it| it.1.has_asked(id, number)) {
            let worker = &cluster.workers()[id].name;
            tracing::warn!(dataset, worker, why, "a folder seems not to be mounted, or failing");
            search.unmounted.insert(id);
            search.doubts.insert(worker.clone(), why.into());
        }
    }

    /// What a data set that is still growing waits for.
    pub fn awaited(&self, cluster: &Cluster, entry: &Entry) -> Option<String> {
        self.open.get(&entry.dataset.name)?.awaited(cluster, entry)
    }

    pub fn awaits(&self, worker: NodeId, number: u64) -> bool {
        self.open.values().any(|search| search.has_asked(worker, number))
    }

    pub fn listed(
        &mut self,
        cluster: &mut Cluster,
        id: NodeId,
        number: u64,
        listing: Result<Vec<FoundFile>, String>,
    ) {
        let mut open = self.open.iter_mut();
        let Some((name, search)) = open.find(|it| it.1.has_asked(id, number)) else { return };
        let Some((entry, adoption)) = open_adoption(cluster, name) else { return };
        let (caller, folder) = (owner(entry, adoption), adoption.folder.clone());
        if search.asked[&id].1 != caller.folders(cluster.meta()) {
            search.asked.remove(&id);
            return self.ask(cluster, [id]);
        }
        let worker = cluster.workers()[id].name.clone();
        let is_growing = entry.is_growing();
        // It is waited for like one that is down, since a mount may come late. Where no file can be missed,
        // any copies that it has are taken meanwhile.
        if search.unmounted.remove(&id)
            && let Ok(mut files) = listing
        {
            let known = entry.files_named(Vec::from_iter(files.iter().map(|file| &file.name)));
            files.retain(|found| {
                known.get(&found.name).is_none_or(|file| !was_listed_by(file, &worker, &found.file))
            });
            let may_miss_files =
                is_growing && (adoption.options.only.is_empty() || files.is_empty());
            if !may_miss_files && (!files.is_empty() || !adoption.answered.contains(&worker)) {
                search.partial_listings.insert(worker, files);
            }
            // Once nobody waits, the pauses grow with the time that the disk has been away.
            let away = if is_growing { Duration::ZERO } else { cluster.now() - search.last_news };
            search.asked.remove(&id);
            search
                .ask_again_at
                .get_or_insert(cluster.now() + (away / 4).clamp(LIST_AGAIN_AFTER, LOOK_EVERY));
            return self.advance(cluster);
        }
        match listing {
            Err(error) if is_growing && adoption.options.roll_call == RollCall::AnyOne => {
                search.error.get_or_insert(format!("{worker}: {error}"));
                search.listings.insert(worker, Vec::new());
                self.advance(cluster);
            }
            Err(error) if is_growing => {
                cluster.audit_listing(&caller, &folder, false);
                propose(cluster, failure(search.dataset, format!("{worker}: {error}")));
            }
            listing => {
                let unlisted = |error| tracing::warn!(worker, error, "copies are left unused");
                search
                    .listings
                    .insert(worker.clone(), listing.map_err(unlisted).unwrap_or_default());
                self.advance(cluster);
            }
        }
    }

    /// A job has ended. The next one can build on its output only once the hashes are committed.
    pub fn job_ended(&mut self, cluster: &mut Cluster) {
        self.propose_hashes_at = cluster.now();
        self.propose_unawaited_at = cluster.now();
        self.advance(cluster);
    }

    pub fn hashed(&mut self, cluster: &Cluster, worker: NodeId, copy: HashedCopy) {
        if !cluster.is_mapped_ahead(&copy.listed) {
            self.hashed.push((cluster.workers()[worker].name.clone(), copy));
        }
    }

    pub fn applied(&mut self, cluster: &mut Cluster, step: &AdoptionStep) {
        match step {
            AdoptionStep::Begin { name, .. } => {
                self.follow(cluster, name);
                self.ask(cluster, Vec::from_iter(cluster.workers().ids()));
            }
            AdoptionStep::Listed(dataset, listings)
            | AdoptionStep::ListedInPart(dataset, listings) => {
                for search in self.open.values_mut().filter(|it| it.dataset == *dataset) {
                    search.judge_at = cluster.now();
                    if matches!(step, AdoptionStep::Listed(..)) {
                        search.last_news = cluster.now();
                    }
                }
                order_hashing(cluster, &listings.keys().cloned().collect());
                log_differences(cluster, |file, worker| {
                    listings
                        .get(worker)
                        .is_some_and(|all| all.iter().any(|it| it.name == file.name))
                });
            }
            AdoptionStep::Hashed(copies) => log_differences(cluster, |file, on| {
                copies
                    .iter()
                    .any(|(worker, it)| worker == on && it.listed.path.ends_with(&file.name))
            }),
            _ => {}
        }
        self.advance(cluster);
    }

    pub fn advance(&mut self, cluster: &mut Cluster) {
        let now = cluster.now();
        self.open.retain(|name, _| open_adoption(cluster, name).is_some());
        self.open.iter_mut().for_each(|(name, search)| search.advance(cluster, name));
        let is_wanted = cluster.are_hashes_awaited() || now >= self.propose_unawaited_at;
        if !self.hashed.is_empty() && now >= self.propose_hashes_at && is_wanted {
            let pause = pause(cluster);
            self.propose_hashes_at = now + HASHES_PAUSE.max(pause);
            let mut bytes = 0;
            let fits = |copy: &&(String, HashedCopy)| {
                let had_room = bytes < MAX_HASHED_STEP_BYTES;
                bytes += encoded_size(copy);
                had_room
            };
            let count = self.hashed.iter().take_while(fits).count();
            propose(cluster, AdoptionStep::Hashed(self.hashed.drain(..count).collect()));
            if self.hashed.is_empty() {
                self.propose_unawaited_at = now + pause * UNAWAITED_HASHES_PAUSES;
            }
        }
    }
}

impl Search {
    fn has_asked(&self, worker: NodeId, number: u64) -> bool {
        self.asked.get(&worker).is_some_and(|(asked, _)| *asked == number)
    }

    fn ask(
        &mut self,
        cluster: &mut Cluster,
        name: &str,
        workers: impl IntoIterator<Item = NodeId>,
    ) {
        let Some((entry, adoption)) = open_adoption(cluster, name) else { return };
        let is_due = |id: &NodeId| {
            let worker = &cluster.workers()[*id];
            worker.up
                && !worker.is_compute_only
                && !self.asked.contains_key(id)
                && !adoption.has_heard_all_of(&worker.name)
                && !adoption.options.roll_call.excused().contains(&worker.name)
        };
        let workers = Vec::from_iter(workers.into_iter().filter(is_due));
        if workers.is_empty() {
            return;
        }
        let (folders, user) = (owner(entry, adoption).folders(cluster.meta()), entry.owner.clone());
        let (folder, options) = (adoption.folder.clone(), adoption.options.clone());
        for id in workers {
            let number = cluster.fresh_id();
            self.asked.insert(id, (number, folders.clone()));
            self.unmounted.remove(&id);
            let (folder, options, folders) = (folder.clone(), options.clone(), folders.clone());
            cluster.send(id, FromLeader::List(number, folder, options, folders, user.clone()));
        }
    }

    fn advance(&mut self, cluster: &mut Cluster, name: &str) {
        if self.ask_again_at.take_if(|at| *at <= cluster.now()).is_some() {
            self.ask(cluster, name, Vec::from_iter(cluster.workers().ids()));
        }
        // A listing that is on its way into the log may be the one that was missing.
        let open = open_adoption(cluster, name).filter(|_| !is_proposing(cluster));
        let (Some((entry, adoption)), now) = (open, cluster.now()) else { return };
        let are_whole = !self.listings.is_empty();
        let waiting = if are_whole { &mut self.listings } else { &mut self.partial_listings };
        if waiting.is_empty() && now >= self.judge_at {
            self.judge_at = now + JUDGE_ADOPTION_EVERY.max(pause(cluster));
            let step = self.next_step(cluster, entry, adoption);
            if self.error.is_some() && matches!(step, Some(AdoptionStep::Fail(..))) {
                cluster.audit_listing(&owner(entry, adoption), &adoption.folder.clone(), false);
            }
            step.into_iter().for_each(|step| propose(cluster, step));
        } else if !waiting.is_empty() && now >= self.propose_at {
            self.propose_at = now + pause(cluster);
            let mut files = 0;
            let fits = |_: &String, found: &mut Vec<FoundFile>| {
                files += found.len();
                files - found.len() < FILES_PER_LISTED_STEP
            };
            let listings = Listings::from_iter(waiting.extract_if(.., fits));
            let (caller, is_growing) = (owner(entry, adoption), entry.is_growing());
            if entry.dataset.files.is_empty() && listings.values().any(|it| !it.is_empty()) {
                cluster.audit_listing(&caller, &adoption.folder.clone(), true);
            }
            if is_growing
                && !caller.is_operator
                && let Err(refusal) =
                    cluster.check_room(&caller.user, sluice_catalog::limits::size_of(&listings))
            {
                return propose(cluster, failure(self.dataset, refusal.reason));
            }
            let step = if are_whole { AdoptionStep::Listed } else { AdoptionStep::ListedInPart };
            propose(cluster, step(self.dataset, listings));
        }
    }

    /// Seals, fails or closes the adoption, if it is time to.
    fn next_step(
        &self,
        cluster: &Cluster,
        entry: &Entry,
        adoption: &LazyAdoption,
    ) -> Option<AdoptionStep> {
        let (dataset, LazyAdoption { folder, options, .. }) = (self.dataset, adoption);
        let timeout = cluster.settings().input_timeout;
        let is_overdue = cluster.now() - self.last_news > timeout;
        let all_have_answered = silent_workers(cluster, adoption).is_none();
        if !entry.is_growing() {
            // A worker on the roster is asked however late it is, since its copies may differ or be needed.
            let is_done = |name: &String| {
                adoption.answered.contains(name) || options.roll_call.excused().contains(name)
            };
            let is_over = all_have_answered
                || is_overdue
                    && cluster.meta().workers.iter().all(is_done)
                    && roll_call::never_joined(cluster, &options.roll_call) == 0;
            let lacks_a_disk = options.roll_call != RollCall::AnyOne
                && adoption.in_part.iter().any(|name| cluster.meta().workers.contains(name));
            return (is_over && !lacks_a_disk).then_some(AdoptionStep::Close(dataset));
        }
        let has_files = !entry.dataset.files.is_empty();
        let is_any_listing = || {
            let mut asked = self.asked.keys().map(|id| &cluster.workers()[*id]);
            asked.any(|worker| worker.up && !adoption.answered.contains(&worker.name))
        };
        Some(match missing_files(entry, adoption) {
            None if !options.only.is_empty() => AdoptionStep::Seal(dataset),
            None if has_files && (all_have_answered || options.roll_call == RollCall::AnyOne) => {
                AdoptionStep::Seal(dataset)
            }
            _ if let Some(error) = self.error.as_ref().filter(|_| !is_any_listing()) => {
                failure(dataset, error.clone())
            }
            missing if all_have_answered => {
                let missing = missing.unwrap_or("any files".into());
                failure(dataset, super::adoption::not_found(&missing, folder))
            }
            _ if is_overdue => {
                let (waiting, advice) = (self.awaited(cluster, entry)?, roll_call::ADVICE);
                failure(dataset, format!("gave up after {timeout:?} of {waiting}; {advice}"))
            }
            _ => return None,
        })
    }

    fn awaited(&self, cluster: &Cluster, entry: &Entry) -> Option<String> {
        let adoption = entry.adoption.as_ref().filter(|_| entry.is_growing())?;
        let (folder, workers) = (&adoption.folder, silent_workers(cluster, adoption)?);
        let doubt = self.doubts.iter().find(|(worker, _)| !adoption.answered.contains(*worker));
        let doubt = doubt.map(|(worker, why)| format!(" (on {worker}, {why})")).unwrap_or_default();
        Some(match missing_files(entry, adoption) {
            Some(missing) => {
                format!("waiting for {missing}, which may be in {folder} on {workers}{doubt}")
            }
            None => format!("waiting to hear what is in {folder} on {workers}{doubt}"),
        })
    }
}

fn propose(cluster: &mut Cluster, step: AdoptionStep) {
    cluster.propose(Change::Adoption(step.into()), None);
}

/// How long to leave between two steps of one kind.
fn pause(cluster: &Cluster) -> Duration {
    let in_doubt = cluster.meta().datasets.values().filter(|entry| entry.is_in_doubt());
    let files: usize = in_doubt.map(|entry| entry.dataset.files.len()).sum();
    ADOPTION_PAUSE_PER_FILE * files as u32
}

fn open_adoption<'a>(cluster: &'a Cluster, name: &str) -> Option<(&'a Entry, &'a LazyAdoption)> {
    let entry = cluster.meta().datasets.get(name).filter(|entry| entry.failure().is_none())?;
    Some((entry, entry.adoption.as_ref()?))
}

/// On whose rights the workers list the folder.
fn owner(entry: &Entry, adoption: &LazyAdoption) -> Caller {
    Caller { user: entry.owner.clone(), is_operator: adoption.by_operator }
}

fn is_proposing(cluster: &Cluster) -> bool {
    let is_hashes = |step: &AdoptionStep| matches!(step, AdoptionStep::Hashed(_));
    cluster.proposed().any(|change| matches!(change, Change::Adoption(step) if !is_hashes(step)))
}

fn failure(dataset: ContentHash, mut reason: String) -> AdoptionStep {
    shorten(&mut reason);
    AdoptionStep::Fail(dataset, reason)
}

/// Says which workers may have files that are not yet listed, if any may.
fn silent_workers(cluster: &Cluster, adoption: &LazyAdoption) -> Option<String> {
    let LazyAdoption { options, answered, .. } = adoption;
    roll_call::missing(cluster, &options.roll_call, |worker| answered.contains(worker))
        .or_else(|| roll_call::roster_size(cluster).is_none().then(|| "any further workers".into()))
}

/// Says which of the files that an adoption names are not yet found, if any are not.
fn missing_files(entry: &Entry, adoption: &LazyAdoption) -> Option<String> {
    let found = BTreeSet::from_iter(entry.dataset.files.iter().map(|file| &file.name));
    let missing = adoption.options.only.iter().filter(|name| !found.contains(name));
    Some(list(missing)).filter(|it| !it.is_empty())
}

/// A guess at the size of the files that a growing data set has yet to gain.
pub(crate) fn unfound_bytes(cluster: &Cluster, entry: &Entry) -> u64 {
    let (Some(adoption), files) = (&entry.adoption, &entry.dataset.files) else { return 0 };
    let found_part = match adoption.options.only.len() {
        // A file is taken to have its copies on any of the workers, with equal chances.
        0 => {
            let workers =
                cluster.meta().workers.len().max(roll_call::roster_size(cluster).unwrap_or(0));
            let silent = 1.0 - adoption.answered.len() as f64 / workers.max(1) as f64;
            1.0 - silent.max(0.0).powi(Copies::MIN.into())
        }
        named => files.len() as f64 / named as f64,
    };
    let found_bytes: f64 = files.iter().map(|file| file.bytes as f64).sum();
    (found_bytes / found_part - found_bytes) as u64
}

/// Has some workers hash all of their unproved copies, in their own time.
fn order_hashing(cluster: &mut Cluster, workers: &BTreeSet<String>) {
    let entries = cluster.meta().datasets.values().filter(|entry| entry.failure().is_none());
    let mut orders = BTreeMap::<_, Vec<_>>::new();
    for file in entries.flat_map(Entry::unsettled_files) {
        for (worker, listed) in
            file.unproved.copies.iter().filter(|(worker, _)| workers.contains(worker))
        {
            let copy = CopyToHash { listed: listed.clone(), name: file.name.clone() };
            orders.entry(cluster.workers().find(worker)).or_default().push(copy);
        }
    }
    for (worker, copies) in orders.iter().filter_map(|(id, copies)| Some(((*id)?, copies))) {
        for some in copies.chunks(COPIES_PER_HASH_ORDER) {
            cluster.send(worker, FromLeader::Hash(some.to_vec()));
        }
    }
}

/// Logs the files of which a worker's copy has just turned out to differ.
fn log_differences(cluster: &Cluster, is_new: impl Fn(&DataFile, &String) -> bool) {
    for (dataset, entry) in &cluster.meta().datasets {
        for file in entry.unsettled_files() {
            let left_out = file.unproved.left_out.iter().map(|(worker, _)| worker);
            if file.unproved.differing.iter().chain(left_out).any(|worker| is_new(file, worker)) {
                let (difference, read_by) = (file.difference(), &file.unproved.readers);
                tracing::error!(dataset, difference, ?read_by, "the copies of a file differ");
            }
        }
    }
}
