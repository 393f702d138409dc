//! Adoptions: files that already lie on the workers become a data set, and no byte moves.
//!
//! Every worker hashes its files, except that those of shared storage are [shared out](super::hashing), and that
//! only one copy of each is hashed if copies are trusted. Files of one name must agree. A repeated request lists the
//! folder again, and succeeds only if it finds what the first one adopted.
//!
//! No file may be left out unnoticed. So either the request names the files, and each must be found
//! on some worker, or else the [roll call](super::roll_call) must be complete.
//!
//! Without a roll call, it does without a worker that fails, if the others have found all files on shared storage.
//!
//! A [lazy adoption](super::lazy_adoption) is only begun here, and has its repeats checked here.

use super::hashing::{Found, Hashing, Orders, is_on_shared_storage};
use super::operation::{OperationResult, Success, Target};
use super::roll_call;
use crate::cluster::quota::cost_of_bytes;
use crate::cluster::{Cluster, RequestId};
use crate::tuning::*;
use rustc_hash::FxHashSet;
use sluice_catalog::duplicates::check_distinct;
use sluice_catalog::limits::size_of;
use sluice_catalog::{
    Absences, AdoptionState, AdoptionStep, Change, CopySearch, Entry, LazyAdoption, MadeEdit,
    SearchStep, blocks, declare_copies, identity, stamps,
};
use sluice_protocol::*;
use sluice_slots::NodeId;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A refusal names at most this many absent workers, or missing files.
const MAX_NAMED: usize = 10;
/// Up to so many workers each hash all that they find, unless the folder is said to be shared. Any of them can
/// then map any file, which in a small cluster is worth the reading.
const FEW_WORKERS: usize = 8;
/// The runs of more files than these would hardly be kept until their night.
const MAX_MAPPED_AHEAD: usize = 4096;

/// A file that so many readers in a row have failed to hash is taken to be the cause.
const MAX_HASHING_ROUNDS: usize = 8;

/// Every worker lists a folder, and the lists are joined by file name.
pub(crate) struct Adoption {
    dataset: Target,
    folder: String,
    options: AdoptOptions,
    /// The folders that the workers were told they may look in.
    folders: Option<Vec<String>>,
    /// The number that the listings will carry, once they have been asked for.
    number: Option<u64>,
    /// Workers that have yet to answer, and when their sessions began.
    awaited: BTreeMap<NodeId, Option<Time>>,
    found: Found,
    /// Present if the workers list without hashing, and are then told what to hash.
    hashing: Option<Hashing>,
    is_shared_expected: bool,
    /// Whether they have been, and whether the orders wait while their files are [mapped](crate::cluster::mapping_ahead).
    has_ordered: bool,
    is_mapping: bool,
    error: Option<Refusal>,
    /// The first failure of a worker that it may be able to do without, and after how many rounds it has done so.
    passed_over: Option<Refusal>,
    failed_rounds: usize,
    answered: BTreeSet<NodeId>,
    /// Those whose answers may lack files, and why.
    unmounted: BTreeMap<String, String>,
    /// An earlier request with this token has added the data set.
    is_repeat: bool,
    /// It repeats a lazy adoption, and now has the files hashed that were touched since.
    is_rehashing: bool,
    /// Since when it has had the uploads read that it would leave as they are, and the blobs that remain.
    proving: Option<(Time, Vec<BlobId>)>,
    /// How far each worker has come, and when the client was last told.
    progress: BTreeMap<NodeId, HashProgress>,
    reported: Time,
    /// When each worker that has yet to answer was asked, or last got on.
    moved: BTreeMap<NodeId, Time>,
    /// When most were first found to have stalled.
    paused_at: Option<Time>,
}

impl Adoption {
    pub fn new(dataset: Target, folder: String, options: AdoptOptions) -> Adoption {
        Adoption {
            dataset,
            folder,
            options,
            folders: None,
            number: None,
            awaited: BTreeMap::new(),
            found: BTreeMap::new(),
            hashing: None,
            is_shared_expected: false,
            has_ordered: false,
            is_mapping: false,
            error: None,
            passed_over: None,
            failed_rounds: 0,
            answered: BTreeSet::new(),
            unmounted: BTreeMap::new(),
            is_repeat: false,
            is_rehashing: false,
            proving: None,
            progress: BTreeMap::new(),
            reported: Time(0),
            moved: BTreeMap::new(),
            paused_at: None,
        }
    }

    /// The data set, and the folder from which it takes which files.
    pub fn scope(&self) -> (&str, &str, &AdoptOptions) {
        (&self.dataset.name, &self.folder, &self.options)
    }

    /// Whether it may yet add files of this worker's.
    pub fn has_asked(&self, worker: NodeId) -> bool {
        self.awaited.contains_key(&worker) || self.answered.contains(&worker)
    }

    /// Whether the workers may be looking in a folder that is not among these.
    pub fn has_lost_a_folder(&self, now: &Option<Vec<String>>) -> bool {
        now.as_ref()
            .is_some_and(|now| self.folders.iter().flatten().any(|folder| !now.contains(folder)))
    }

    pub fn listed(
        &mut self,
        cluster: &Cluster,
        worker: NodeId,
        number: u64,
        files: &Result<Vec<FoundFile>, String>,
    ) {
        if self.number != Some(number) || self.awaited.remove(&worker).is_none() {
            return;
        }
        self.answered.insert(worker);
        self.progress.entry(worker).and_modify(|it| it.bytes = it.total_bytes);
        let name = &cluster.workers()[worker].name;
        if cluster.workers()[worker].is_compute_only {
            let lacks_mount = self.unmounted.remove(name).is_some();
            if (lacks_mount || files.is_err()) && self.strike_off(worker) {
                return;
            }
        }
        let is_hashing = self.hashing.as_ref().is_some_and(|hashing| hashing.has_ordered(worker));
        let failure = match (files, self.unmounted.get(name)) {
            (Err(error), _) => Some(Refusal::failed(format!("{name}: {error}"))),
            (Ok(files), Some(why)) if is_hashing && files.is_empty() => {
                Some(Refusal::unavailable(format!("{name}: {why}"), SESSION_TIMEOUT))
            }
            _ => None,
        };
        if let Some(failure) = failure {
            if self.needs_roll_call() || !self.strike_off(worker) {
                self.error = Some(failure);
            } else {
                self.unmounted.insert(name.clone(), failure.reason.clone());
                self.passed_over.get_or_insert(failure);
            }
            return;
        }
        let Ok(files) = files else { return };
        match &files[..] {
            files
                if let Some(hashing) =
                    self.hashing.as_mut().filter(|hashing| hashing.has_ordered(worker)) =>
            {
                self.error =
                    self.error.take().or(hashing.take(&mut self.found, worker, files).err());
            }
            // One that cannot vouch for its listing must not be the one that answers for all.
            _ if self.options.roll_call == RollCall::AnyOne
                && self.unmounted.contains_key(name) => {}
            files => {
                // A file that the edit takes out may well still lie in the folder.
                let removed = self.dataset.edit.iter().flat_map(|(edit, _)| &edit.remove);
                let removed = BTreeSet::from_iter(removed.filter(|_| self.options.only.is_empty()));
                let entry = cluster.meta().datasets.get(&self.dataset.name);
                let present = entry.filter(|_| self.options.takes_no_new_files);
                let present =
                    present.map(|entry| entry.files_named(files.iter().map(|file| &file.name)));
                let is_wanted = |file: &&FoundFile| {
                    !removed.contains(&file.name)
                        && present.as_ref().is_none_or(|present| present.contains_key(&file.name))
                };
                for file in files.iter().filter(is_wanted) {
                    self.found.entry(file.name.clone()).or_default().push((worker, file.clone()));
                }
            }
        }
    }

    /// Once all have answered, makes the failure of a worker the adoption's, unless the others can stand in for it.
    fn judge_failure(&mut self, cluster: &Cluster) {
        let Some(failure) = self.passed_over.take() else { return };
        self.failed_rounds += 1;
        let is_dispensable = self.failed_rounds <= MAX_HASHING_ROUNDS
            && !self.found.is_empty()
            && self.options.only.iter().all(|file| self.found.contains_key(file))
            && self.found.values().all(|copies| self.is_shared(cluster, None, copies));
        if is_dispensable {
            tracing::warn!(self.folder, why = failure.reason, "adopting without a worker");
        } else {
            self.error.get_or_insert(failure);
        }
    }

    /// Forgets the copies that a worker has found, if others have found each of those files. Says whether it has.
    fn strike_off(&mut self, worker: NodeId) -> bool {
        let is_spare = self.found.values().all(|copies| copies.iter().any(|(id, _)| *id != worker));
        if is_spare {
            self.found.values_mut().for_each(|copies| copies.retain(|(id, _)| *id != worker));
        }
        is_spare
    }

    pub fn unmounted(&mut self, cluster: &Cluster, worker: NodeId, number: u64, why: &str) {
        if self.number == Some(number) && self.awaited.contains_key(&worker) {
            self.unmounted.insert(cluster.workers()[worker].name.clone(), why.into());
        }
    }

    /// Returns whether it waits for that listing.
    pub fn hashed(&mut self, worker: NodeId, number: u64, progress: HashProgress) -> bool {
        let is_awaited = self.number == Some(number) && self.awaited.contains_key(&worker);
        if is_awaited && self.progress.insert(worker, progress) != Some(progress) {
            self.moved.remove(&worker);
        }
        is_awaited
    }

    /// Whether most workers have just stalled together. To strike those off would leave all files to the few that were done,
    /// so they are waited for as any input is.
    fn has_storage_paused(&mut self, cluster: &Cluster) -> bool {
        let now = cluster.now();
        let silent_for = |span| self.moved.values().filter(|since| now - **since >= span).count();
        let most = FEW_WORKERS.max(self.answered.len() / 2);
        silent_for(HASHING_IS_STUCK_AFTER) > 0
            && silent_for(HASHING_IS_STUCK_AFTER / 2) > most
            && now - *self.paused_at.get_or_insert(now) < cluster.settings().input_timeout
    }

    /// Goes on without a worker whose disk hangs, once others have all the named files. Otherwise the client is told of it.
    fn notice_stuck_workers(&mut self, cluster: &mut Cluster, client: NodeId) {
        self.moved.retain(|worker, _| self.awaited.contains_key(worker));
        if self.has_storage_paused(cluster) {
            let why = format!("most workers get no answer from {}", self.folder);
            cluster.send(client, FromLeader::Waiting(why));
            return self.moved.clear();
        }
        for worker in Vec::from_iter(self.awaited.keys().copied()) {
            let now = cluster.now();
            if now - *self.moved.entry(worker).or_insert(now) < HASHING_IS_STUCK_AFTER {
                continue;
            }
            self.moved.insert(worker, now);
            if cluster.workers()[worker].is_compute_only && self.strike_off(worker) {
                self.awaited.remove(&worker);
                self.answered.insert(worker);
                continue;
            }
            let name = cluster.workers()[worker].name.clone();
            let has_other = |copies: &Vec<(NodeId, _)>| {
                copies.iter().any(|(id, _)| *id != worker && !self.awaited.contains_key(id))
            };
            if !self.needs_roll_call()
                && !self.found.is_empty()
                && self.options.only.iter().all(|file| self.found.contains_key(file))
                && self.found.values().all(has_other)
                && self.strike_off(worker)
            {
                self.awaited.remove(&worker);
                self.unmounted.insert(name, "its disk does not answer".into());
            } else {
                let why = format!(
                    "{name} is slow to list {}; if its disk hangs, give --without {name}",
                    self.folder
                );
                cluster.send(client, FromLeader::Waiting(why));
            }
        }
    }

    fn report_progress(&mut self, cluster: &mut Cluster, request_id: RequestId) {
        let RequestId(client, number) = request_id;
        let ahead = cluster.maps_ahead().get(&request_id).and_then(|ahead| {
            let total_bytes =
                ahead.files.iter().map(|file| file.bytes).fold(0, u64::saturating_add);
            Some(HashProgress { bytes: ahead.mapped_bytes?, total_bytes })
        });
        let is_due = cluster.now() - self.reported >= REPORT_HASHING_EVERY;
        if self.progress.is_empty() && ahead.is_none() || !is_due {
            return;
        }
        self.reported = cluster.now();
        let mut sum = HashProgress::default();
        for worker in self.progress.values() {
            sum.bytes = sum.bytes.saturating_add(worker.bytes);
            sum.total_bytes = sum.total_bytes.saturating_add(worker.total_bytes);
        }
        let sum = ahead.unwrap_or(sum);
        cluster.send(client, FromLeader::Hashed(number, sum));
    }

    pub(super) fn advance(
        &mut self,
        cluster: &mut Cluster,
        request_id: RequestId,
    ) -> Option<OperationResult> {
        self.report_progress(cluster, request_id);
        self.notice_stuck_workers(cluster, request_id.0);
        let earlier = match self.dataset.edit {
            None => cluster.meta().added_by(&self.dataset.name, &self.dataset.token),
            Some(_) => self.dataset.edited_before(cluster, request_id),
        };
        let earlier = match earlier {
            Ok(earlier) => earlier.cloned(),
            Err(_) if self.options.is_lazy => {
                let (name, folder) = (&self.dataset.name, &self.folder);
                return Some(Err(Refusal::conflict(format!(
                    "a data set {name} exists; leave out --adopt to count it as it is, add the \
                     folder's new files first with `sluice data add {name} --adopt {folder} FILE...`, \
                     or choose another name"
                ))));
            }
            Err(refusal) => return Some(Err(refusal)),
        };
        // Once it has all of its files, a repeat is checked against the folder like any other.
        let is_whole = earlier.as_ref().is_some_and(|it| it.check_whole().is_ok());
        if self.options.is_lazy && !is_whole && !self.is_repeat {
            return Some(self.begin_lazily(cluster, request_id).map(Success::Change));
        }
        if let Some(failed) = earlier.as_ref().filter(|it| it.failure().is_some()) {
            return Some(Err(failed.token_conflict()));
        }
        self.is_repeat |= earlier.is_some();
        // Otherwise only the workers that answer matter.
        let needs_all = !self.is_repeat && self.needs_roll_call();
        // No worker that is yet to come has anything more to say of shared storage.
        let have_all_come = || {
            self.dataset.edit.is_some()
                && self.options.roll_call == RollCall::AnyOne
                && cluster.meta().workers.iter().all(|name| is_up(cluster, name))
                && cluster.meta().workers.iter().next().is_some()
        };
        // Workers that were mapping under the last leader are not starting, so those that are missing have failed.
        let is_resumed = self.dataset.edit.is_some()
            && self.options.roll_call == RollCall::AnyOne
            && cluster.has_leftovers();
        if self.number.is_none()
            && (cluster.is_settled() || have_all_come())
            && (is_resumed || cluster.coming() == 0)
        {
            if needs_all && let Err(refusal) = self.call_roll(cluster, |name| is_up(cluster, name))
            {
                return Some(Err(refusal));
            }
            self.number = Some(cluster.fresh_id());
            self.hashing =
                self.shares_hashing_out(cluster).then(|| Hashing::new(self.options.trust_copies));
            self.is_shared_expected = self.expects_shared_files(cluster);
            self.folders = cluster.caller(request_id).folders(cluster.meta());
            self.ask(cluster, request_id);
        } else if needs_all {
            // Hashing takes hours, in which workers may come.
            self.ask(cluster, request_id);
        }
        if self.is_repeat && earlier.is_none() {
            return Some(Err(Refusal::conflict("the data set was removed meanwhile")));
        }
        self.awaited.retain(|id, since| {
            let worker = &cluster.workers()[*id];
            worker.since == *since || needs_all && !worker.is_compute_only
        });
        if let Some((worker, _)) =
            self.awaited.iter().find(|(id, since)| cluster.workers()[**id].since != **since)
        {
            let reason =
                format!("{} left before it had listed its files", cluster.workers()[*worker].name);
            return Some(Err(Refusal::unavailable(reason, SESSION_TIMEOUT)));
        }
        if self.number.is_none() || !self.awaited.is_empty() {
            return None;
        }
        self.judge_failure(cluster);
        if self.error.is_none() && self.list_again_for_implied_kind() {
            return None;
        }
        if self.error.is_none() {
            if cluster.awaits_mappers(request_id) {
                return None;
            }
            self.error = self.order_hashing(cluster, request_id).err();
            if !self.awaited.is_empty() || self.is_mapping {
                return None;
            }
        }
        if self.error.is_none() && earlier.is_none() && !self.has_read_uploads(cluster) {
            return None;
        }
        cluster.audit_listing(&cluster.caller(request_id), &self.folder, self.error.is_none());
        Some(match (&self.error, earlier) {
            (Some(error), _) => Err(error.clone()),
            (None, Some(earlier)) => {
                let verdict = self.check_repeat(cluster, &earlier);
                if verdict.is_ok() && self.rehash_touched(cluster, &earlier) {
                    return None;
                }
                verdict.map(|()| Success::Reply(Reply::Done))
            }
            (None, None) => self.absences(cluster).and_then(|absences| {
                let files = self.join(cluster, cluster.caller(request_id).is_operator)?;
                Ok(Success::Change(self.dataset.change_without(files, absences)))
            }),
        })
    }

    /// What follows the `change` of an adoption without a roll call: a search for the files that are short of copies, on
    /// the workers that did not answer, or could not vouch for their answers.
    pub fn search_after(&self, cluster: &mut Cluster, change: &Change) -> Option<Change> {
        let files = match change {
            _ if self.needs_roll_call() => return None,
            Change::Add { dataset, .. } => &dataset.files,
            Change::Edit(edit) => &edit.added.files,
            _ => return None,
        };
        let is_absent = |name: &&String| {
            (!self.has_answered(cluster, name) || self.unmounted.contains_key(*name))
                && !self.options.roll_call.excused().contains(*name)
        };
        let mut absent = Vec::from_iter(cluster.meta().workers.iter().filter(is_absent).cloned());
        let mut vacancies = roll_call::never_joined(cluster, &self.options.roll_call);
        if self.options.roll_call == RollCall::AnyOne {
            // Any of them can read the files, and each that is asked would hash them all.
            let (meta, workers) = (cluster.meta(), cluster.workers());
            let racks = BTreeSet::from_iter(self.answered.iter().map(|id| &workers[*id].rack));
            let is_near = |name: &String| {
                meta.places.get(name).is_none_or(|place| racks.contains(&place.rack))
            };
            absent.sort_by_key(|name| (meta.draining.contains(name), is_near(name)));
            absent.truncate(FEW_WORKERS);
            vacancies = vacancies.min(FEW_WORKERS - absent.len());
        }
        let is_short = |file: &&DataFile| {
            let holders =
                file.adopted_copies().filter_map(|(name, _)| cluster.workers().find(name));
            !file.on_shared_storage && cluster.spread(holders).copies() < Copies::MIN.into()
        };
        let short = Vec::from_iter(
            files.iter().filter(|file| absent.len() + vacancies > 0 && is_short(file)),
        );
        (!short.is_empty()).then(|| {
            let absent = BTreeSet::from_iter(absent);
            let mut search =
                CopySearch::new(cluster.fresh_id(), self.folder.clone(), absent, &short);
            search.vacancies = vacancies;
            let begin = SearchStep::Begin { owner: self.dataset.owner.clone(), search };
            Change::Search(self.dataset.name.clone(), begin.into())
        })
    }

    /// Asks each worker that is up, unless it has been asked.
    fn ask(&mut self, cluster: &mut Cluster, request_id: RequestId) {
        let excused = self.options.roll_call.excused();
        let is_new = |id: &NodeId| !self.awaited.contains_key(id) && !self.answered.contains(id);
        let up = cluster
            .workers()
            .iter()
            .filter(|(id, worker)| worker.up && is_new(id) && !excused.contains(&worker.name));
        // A compute-only worker helps with shared storage, and has no files of its own.
        let is_wanted = self.is_shared_expected && self.hashing.is_some() && !self.has_ordered;
        let up = up.filter(|(_, worker)| !worker.is_compute_only || is_wanted);
        let workers = Vec::from_iter(up.map(|(id, _)| id));
        for worker in workers {
            let is_lazy =
                self.options.is_lazy || self.hashing.is_some() && !self.options.trust_copies;
            self.send(
                cluster,
                request_id,
                worker,
                AdoptOptions { is_lazy, ..self.options.clone() },
            );
        }
    }

    fn send(
        &mut self,
        cluster: &mut Cluster,
        request_id: RequestId,
        worker: NodeId,
        options: AdoptOptions,
    ) {
        let Some(number) = self.number else { return };
        self.awaited.insert(worker, cluster.workers()[worker].since);
        cluster.charge(request_id.0, cost_of_bytes(size_of(&options)) - COST_PER_REQUEST);
        let (folder, folders, user) =
            (self.folder.clone(), self.folders.clone(), cluster.caller(request_id).user);
        cluster.send(worker, FromLeader::List(number, folder, options, folders, user));
    }

    fn shares_hashing_out(&self, cluster: &Cluster) -> bool {
        !self.options.is_lazy && (self.options.trust_copies || self.expects_shared_files(cluster))
    }

    fn expects_shared_files(&self, cluster: &Cluster) -> bool {
        let entry = cluster.meta().datasets.get(&self.dataset.name);
        self.options.roll_call == RollCall::AnyOne
            || cluster.workers().iter().filter(|(_, worker)| worker.up).count() > FEW_WORKERS
            || entry.is_some_and(|entry| entry.totals().holders().any(|group| group.is_shared))
    }

    /// Whether these copies are one file on shared storage. The data set may have an `old` file of their name.
    fn is_shared(
        &self,
        cluster: &Cluster,
        old: Option<&DataFile>,
        copies: &[(NodeId, FoundFile)],
    ) -> bool {
        // It stays so, though only one machine may be up to find it again.
        let was_shared = old.is_some_and(|old| {
            let is_at = |(_, copy): &(_, FoundFile)| copy.file == old.proved_copies()[0].1;
            old.on_shared_storage && copies.iter().all(is_at)
        });
        let is_expected = self.hashing.is_some() && self.is_shared_expected;
        let is_said = self.options.roll_call == RollCall::AnyOne;
        was_shared || is_on_shared_storage(cluster, copies, is_expected, is_said)
    }

    /// Refuses a request for two copies of what is said or found to lie on shared storage, since it would get none.
    fn check_second_copies(&self, cluster: &Cluster) -> Result<(), Refusal> {
        if self.options.copies != Some(DeclaredCopies::Two) {
            return Ok(());
        }
        let entry = cluster.meta().datasets.get(&self.dataset.name);
        let present = entry.map(|entry| entry.files_named(self.found.keys())).unwrap_or_default();
        let is_shared = |name: &&String| {
            self.is_shared(cluster, present.get(name).copied(), &self.found[*name])
        };
        let said = (self.options.roll_call == RollCall::AnyOne).then_some(&self.folder);
        let Some(shared) = said.or_else(|| self.found.keys().find(is_shared)) else {
            return Ok(());
        };
        Err(Refusal::invalid(format!(
            "{shared} lies on shared storage, of whose files Sluice makes no copies; leave out --copies 2 \
             or --adopt-copies 2, or upload the files to have them on the workers"
        )))
    }

    /// Has the new files on shared storage mapped by the workers that are to hash them, if a cohort store will want that.
    /// Says whether there are any.
    fn map_ahead(
        &self,
        cluster: &mut Cluster,
        request_id: RequestId,
        orders: &Orders,
        mapped_by: BTreeMap<String, String>,
    ) -> bool {
        let (meta, name) = (cluster.meta(), &self.dataset.name);
        // An object is not hashed by being mapped.
        if self.folder.starts_with("s3://") {
            return false;
        }
        let has_store = meta.stores_of(name).any(|store| store.is_attached());
        let Some(entry) = meta.datasets.get(name).filter(|_| has_store && !self.is_repeat) else {
            return false;
        };
        let present = entry.files_named(self.found.keys());
        let ordered =
            orders.iter().flat_map(|(worker, names)| names.iter().map(move |name| (*worker, name)));
        let to_map = |(worker, name): (NodeId, &String)| {
            let copies = &self.found[name];
            let (_, found) = copies.iter().find(|(finder, _)| *finder == worker)?;
            let old = present.get(name).copied();
            let is_new = old.is_none_or(|old| old.bytes != found.bytes);
            let mut file =
                DataFile::new(name.clone(), found.bytes, None, Location::Adopted(Vec::new()));
            let finders = Vec::from_iter(copies.iter().map(|(finder, _)| *finder));
            let spares = cluster.choose_next_readers(name, &[worker], &finders);
            let readers = [cluster.workers()[worker].name.clone()].into_iter().chain(spares);
            file.unproved.copies = readers.map(|reader| (reader, found.file.clone())).collect();
            (is_new && self.is_shared(cluster, old, copies)).then_some(file)
        };
        let files = Vec::from_iter(ordered.filter_map(to_map).take(MAX_MAPPED_AHEAD));
        let has_any = !files.is_empty();
        if has_any {
            cluster.map_ahead(request_id, name, files, mapped_by);
        }
        has_any
    }

    /// Has the files hashed that were only listed.
    fn order_hashing(
        &mut self,
        cluster: &mut Cluster,
        request_id: RequestId,
    ) -> Result<(), Refusal> {
        self.check_second_copies(cluster)?;
        let Some(hashing) = &mut self.hashing else { return Ok(()) };
        let entry = cluster.meta().datasets.get(&self.dataset.name);
        let present = entry.map(|entry| entry.files_named(self.found.keys())).unwrap_or_default();
        // Jobs will read all of a new data set, and each worker should have something to map.
        let many = if self.dataset.edit.is_some() {
            1
        } else {
            self.answered.len() / self.found.len().max(1)
        };
        let ahead = cluster.maps_ahead().get(&request_id);
        let new = self.found.iter().filter(|(name, _)| !present.contains_key(name));
        let earlier = entry
            .filter(|_| !self.has_ordered)
            .map(|entry| cluster.earlier_mappers(&entry.owner, new.map(|(_, copies)| copies)));
        let (mut mapped_by, mut whole) = (BTreeMap::new(), BTreeMap::new());
        for (name, (worker, is_whole)) in earlier.into_iter().flatten() {
            whole.extend(is_whole.then(|| (name.clone(), worker.clone())));
            mapped_by.insert(name, worker);
        }
        mapped_by.extend(ahead.into_iter().flat_map(|ahead| ahead.mapped_by.clone()));
        let orders =
            hashing.order(cluster, &self.found, &present, &mapped_by, many.max(1))?.clone();
        self.is_mapping = !std::mem::replace(&mut self.has_ordered, true)
            && self.map_ahead(cluster, request_id, &orders, whole);
        if self.is_mapping {
            return Ok(());
        }
        for (worker, names) in orders {
            self.send(
                cluster,
                request_id,
                worker,
                AdoptOptions { only: names.into(), trust_copies: false, ..self.options.clone() },
            );
        }
        Ok(())
    }

    /// Has the copies read of the uploads that equal the files found. The edit leaves those as they
    /// are, so it must know if they are lost.
    fn has_read_uploads(&mut self, cluster: &mut Cluster) -> bool {
        let (since, left) = self.proving.get_or_insert((cluster.now(), Vec::new()));
        while left.pop_if(|blob| !cluster.awaits_proof(*blob, *since)).is_some() {}
        if left.is_empty() && self.dataset.edit.is_some() {
            let present = cluster.meta().datasets.get(&self.dataset.name).into_iter();
            let equal = present
                .flat_map(|entry| entry.files_named(self.found.keys()).into_values())
                .filter(|file| {
                    self.found.get(&file.name).is_some_and(|all| Some(all[0].1.hash) == file.hash)
                });
            let blobs = blocks(equal).map(|(_, block)| block.blob);
            left.extend(blobs.filter(|blob| cluster.awaits_proof(*blob, *since)));
        }
        let next = left.iter().rev().take(PROOF_WINDOW).map(|blob| (*blob, *since));
        cluster.prove(Some(self.dataset.owner.clone()), next);
        left.is_empty()
    }

    fn needs_roll_call(&self) -> bool {
        self.options.only.is_empty() && self.options.roll_call != RollCall::AnyOne
    }

    /// Refuses to go on unless all are present who must be.
    fn call_roll(
        &self,
        cluster: &Cluster,
        is_present: impl Fn(&str) -> bool,
    ) -> Result<(), Refusal> {
        roll_call::check(cluster, &self.options)?;
        let Some(who) = roll_call::missing(cluster, &self.options.roll_call, is_present) else {
            return Ok(());
        };
        let advice = roll_call::ADVICE;
        let reason =
            format!("files would be left out if only absent workers have them ({who}); {advice}");
        Err(Refusal::unavailable(reason, SESSION_TIMEOUT))
    }

    /// The workers that the user has done without. It refuses a listing that may lack any other's files.
    fn absences(&self, cluster: &Cluster) -> Result<Absences, Refusal> {
        if !self.options.only.is_empty() {
            return Ok(Absences::new());
        }
        let is_vouched_for = !self.needs_roll_call() && !self.found.is_empty();
        if let Some((worker, why)) = self.unmounted.first_key_value().filter(|_| !is_vouched_for) {
            let all = Vec::from_iter(self.unmounted.keys().cloned()).join(",");
            return Err(Refusal::failed(format!(
                "files may be missing on {worker}: {why}; mount or repair the folder, name the files \
                 that you expect, or give --without {all}"
            )));
        }
        if self.needs_roll_call() {
            self.call_roll(cluster, |name| self.has_answered(cluster, name))?;
        } else {
            self.check_shared(cluster)?;
        }
        let absent = Absent::from_roll_call(&self.options.roll_call);
        // An edit also records that nobody is absent any more.
        let is_news = !absent.is_empty() || self.dataset.edit.is_some();
        Ok(is_news.then(|| (self.folder.clone(), absent)).into_iter().collect())
    }

    /// Refuses a folder that was said to be on shared storage, if two workers have other files in it.
    fn check_shared(&self, cluster: &Cluster) -> Result<(), Refusal> {
        let holders = BTreeSet::from_iter(self.found.values().flatten().map(|(id, _)| *id));
        for (name, copies) in self.found.iter().filter(|(_, copies)| copies.len() < holders.len()) {
            let lacks_it = |id: &&NodeId| copies.iter().all(|(holder, _)| holder != *id);
            if let Some(other) = holders.iter().find(lacks_it) {
                let [one, other] = [copies[0].0, *other].map(|id| &cluster.workers()[id].name);
                return Err(Refusal::failed(format!(
                    "{} is not the same folder everywhere: {one} has {name}, and {other} has not; \
                     leave out --shared",
                    self.folder
                )));
            }
        }
        Ok(())
    }

    /// Each worker has judged the folder's kind by its own files. Starts to list again if they may have
    /// come to other kinds than all of the files imply. Returns whether it has.
    fn list_again_for_implied_kind(&mut self) -> bool {
        let kind = FileKind::implied_by(self.found.keys().map(String::as_str));
        let AdoptOptions { only, kind: given, is_lazy, .. } = &self.options;
        let is_settled = given.is_some() || !only.is_empty() || *is_lazy;
        let is_agreed = |name: &String| match kind {
            FileKind::Any => FileKind::implied_by([name.as_str()].into_iter()) == kind,
            _ => kind.matches(name),
        };
        if is_settled || self.found.keys().all(is_agreed) {
            return false;
        }
        (self.options.kind, self.number) = (Some(kind), None);
        (self.found, self.answered, self.progress, self.unmounted) = Default::default();
        true
    }

    fn begin_lazily(&self, cluster: &Cluster, request_id: RequestId) -> Result<Change, Refusal> {
        let (folder, options) = (self.folder.clone(), self.options.clone());
        roll_call::check(cluster, &options)?;
        self.check_second_copies(cluster)?;
        let (answered, state) = (BTreeSet::new(), AdoptionState::Growing);
        let by_operator = cluster.caller(request_id).is_operator;
        let adoption = LazyAdoption {
            folder,
            options,
            by_operator,
            answered,
            state,
            edited: None,
            in_part: BTreeSet::new(),
        };
        let Target { name, owner, token, .. } = &self.dataset;
        let (name, owner, token) = (name.clone(), owner.clone(), token.clone());
        Ok(Change::Adoption(AdoptionStep::Begin { name, owner, token, adoption }.into()))
    }

    fn has_answered(&self, cluster: &Cluster, worker: &str) -> bool {
        cluster.workers().find(worker).is_some_and(|id| self.answered.contains(&id))
    }

    /// Whether all that was found is as an edit adopted it. What has become of those files since, in
    /// the data set or on the disks from which they are gone, does not matter.
    fn has_found_only(&self, made: &MadeEdit) -> bool {
        self.found.values().all(|copies| {
            copies.iter().any(|(_, copy)| made.has_adopted(copy))
                && copies.iter().all(|(_, other)| other.hash == copies[0].1.hash)
        })
    }

    /// Starts to list again, with their hashes, the copies that a lazy listing has found touched.
    /// Only their content tells a `chmod` from a write. Returns false if there are none.
    fn rehash_touched(&mut self, cluster: &Cluster, earlier: &Entry) -> bool {
        let is_touched = |file: &&DataFile| {
            self.found.get(&file.name).into_iter().flatten().any(|(id, found)| {
                let mut copies = file.adopted_copies();
                copies.any(|(on, copy)| *on == cluster.workers()[*id].name && *copy != found.file)
            })
        };
        let touched = earlier.dataset.files.iter().filter(is_touched);
        let only = BTreeSet::from_iter(touched.map(|file| file.name.clone()));
        if !self.options.is_lazy || only.is_empty() {
            return false;
        }
        let options = AdoptOptions { only: only.into(), is_lazy: false, ..self.options.clone() };
        (self.options, self.is_rehashing, self.number) = (options, true, None);
        (self.found, self.answered, self.progress) = Default::default();
        true
    }

    /// Checks that the touched files still have the content that was adopted.
    fn check_rehashed(&self, earlier: &Entry) -> Result<(), Refusal> {
        for file in earlier.dataset.files.iter().filter(|it| self.options.only.contains(&it.name)) {
            let Some((hash, found)) = file.hash.zip(self.found.get(&file.name)) else {
                if !file.unproved.differing.is_empty() {
                    return Err(earlier.token_conflict());
                }
                let reason = format!("{} was touched, and cannot be compared yet", file.name);
                return Err(Refusal::unavailable(reason, Duration::from_secs(1)));
            };
            if found.iter().any(|(_, found)| found.hash != hash) {
                return Err(earlier.token_conflict());
            }
        }
        Ok(())
    }

    /// Checks that the workers that answered found the files of the `earlier` request, and no more.
    fn check_repeat(&self, cluster: &Cluster, earlier: &Entry) -> Result<(), Refusal> {
        if self.is_rehashing {
            return self.check_rehashed(earlier);
        }
        let made = cluster.meta().receipts.edit_with_token(earlier, &self.dataset.token);
        if let Some(made) = made.filter(|_| self.dataset.edit.is_some()) {
            return self.has_found_only(made).then_some(()).ok_or(earlier.edit_conflict());
        }
        let excused = self.options.roll_call.excused();
        let left_out = earlier.absences.get(&self.folder);
        let has_left_out = left_out.is_some_and(|absent| !absent.workers.is_subset(excused));
        if self.options.only.is_empty() && has_left_out && self.dataset.edit.is_none() {
            return Err(earlier.token_conflict());
        }
        let is_as_adopted = |file: &DataFile| {
            let Location::Adopted(_) = &file.location else { return false };
            let is_declared = self.options.copies.is_none_or(|asked| asked == file.declared_copies);
            if !is_declared || file.is_disputed() && !self.options.is_lazy {
                return false;
            }
            let copies = Vec::from_iter(file.adopted_copies());
            let Some(found) = self.found.get(&file.name) else {
                // A worker whose storage is away says no more than one that is down.
                return copies.iter().any(|(worker, _)| {
                    !self.has_answered(cluster, worker)
                        || self.unmounted.contains_key(worker.as_str())
                });
            };
            if self.options.is_lazy {
                // Nothing was hashed, and a copy may be one that the data set has yet to hear of.
                return found.iter().all(|(id, found)| {
                    let mut here = copies.iter().filter(|it| it.0 == cluster.workers()[*id].name);
                    // One whose times have moved is hashed next.
                    here.all(|(_, adopted)| {
                        (&adopted.path, file.bytes) == (&found.file.path, found.bytes)
                    })
                });
            }
            let is_same = |found: &FoundFile, adopted: &PlainFile| match file.hash {
                Some(hash) => found.hash == hash && found.file.path == adopted.path,
                None => found.file == *adopted,
            };
            found.iter().any(|(_, found)| copies.iter().any(|(_, adopted)| is_same(found, adopted)))
                && found.iter().all(|(_, other)| other.hash == found[0].1.hash)
        };
        let files = &earlier.dataset.files;
        let is_found = |file: &&DataFile| self.found.contains_key(&file.name);
        let found_again = files.iter().filter(is_found).count();
        if self.dataset.edit.is_some() {
            // The data set has other files too, and the token has shown that this is the same request.
            let is_same = files.iter().filter(is_found).all(is_as_adopted);
            (is_same && found_again == self.found.len())
                .then_some(())
                .ok_or(earlier.edit_conflict())
        } else if earlier.edits() > 0 && self.has_found_first_files(cluster, earlier) {
            Ok(())
        } else if found_again < self.found.len() || !files.iter().all(is_as_adopted) {
            Err(earlier.token_conflict())
        } else if found_again == 0 {
            let reason =
                "the data set exists, but no worker that holds it is up to confirm its files";
            Err(Refusal::unavailable(reason, SESSION_TIMEOUT))
        } else {
            Ok(())
        }
    }

    /// Whether the workers found just the files that a data set had before its edits.
    fn has_found_first_files(&self, cluster: &Cluster, earlier: &Entry) -> bool {
        if self.options.is_lazy {
            let found = || self.found.values().flatten();
            let present = earlier.files_named(self.found.keys());
            // A copy that the data set still has is hashed next if it was touched.
            let as_adopted = found().map(|(id, found)| {
                let mut copies =
                    present.get(&found.name).into_iter().flat_map(|file| file.adopted_copies());
                let adopted = copies.find(|(worker, copy)| {
                    *worker == cluster.workers()[*id].name && copy.path == found.file.path
                });
                (&found.name, found.bytes, adopted.map_or(&found.file, |(_, copy)| copy))
            });
            let as_found = found().map(|(_, found)| (&found.name, found.bytes, &found.file));
            return !self.found.is_empty()
                && [stamps(as_found), stamps(as_adopted)].contains(&earlier.first_files());
        }
        let found = self.join(cluster, false).unwrap_or_default();
        !found.is_empty()
            && identity(found.iter().map(|it| (&it.name, it.identity()))) == earlier.first_files()
    }

    /// Refuses to go on without a file that the request names.
    fn check_complete(&self, cluster: &Cluster) -> Result<(), Refusal> {
        let (folder, only) = (&self.folder, &self.options.only);
        let missing = Vec::from_iter(only.iter().filter(|name| !self.found.contains_key(*name)));
        let unanswered = || {
            let reason = format!("no worker has answered what {folder} holds; start one");
            Refusal::unavailable(reason, SESSION_TIMEOUT)
        };
        if only.is_empty() && self.answered.is_empty() {
            return Err(unanswered());
        } else if missing.is_empty() {
            let nothing = || Refusal::failed(not_found("any files", folder));
            return if self.found.is_empty() { Err(nothing()) } else { Ok(()) };
        }
        let missing = list(missing.into_iter());
        let has_vouched =
            |name: &str| self.has_answered(cluster, name) && !self.unmounted.contains_key(name);
        Err(match roll_call::missing(cluster, &self.options.roll_call, has_vouched) {
            Some(who) => Refusal::unavailable(
                format!("no worker that answered has {missing} in {folder}; absent are {who}"),
                SESSION_TIMEOUT,
            ),
            // None has ever joined.
            None if self.answered.is_empty() => unanswered(),
            None => Refusal::not_found(not_found(&missing, folder)),
        })
    }

    fn join(&self, cluster: &Cluster, by_operator: bool) -> Result<Vec<DataFile>, Refusal> {
        self.check_complete(cluster)?;
        let truncated = self
            .found
            .iter()
            .filter(|(_, copies)| is_truncated(copies.iter().map(|(_, copy)| &copy.inspection)));
        refuse_truncated(truncated.map(|(name, _)| name.as_str()))
            .map_err(|reason| Refusal { is_list: true, ..Refusal::failed(reason) })?;
        let entry = cluster.meta().datasets.get(&self.dataset.name);
        let present = entry.map(|entry| entry.files_named(self.found.keys())).unwrap_or_default();
        let worker = |id: &NodeId| cluster.workers()[*id].name.clone();
        let mut files = Vec::new();
        for (name, replicas) in &self.found {
            let is_shared = self.is_shared(cluster, present.get(name).copied(), replicas);
            let fewer =
                self.hashing.as_ref().map(|hashing| hashing.to_record(name, replicas, is_shared));
            let finders = Vec::from_iter(replicas.iter().map(|(finder, _)| *finder));
            let served_by = servers_of(cluster, present.get(name).copied(), replicas);
            let mut replicas = fewer.unwrap_or_else(|| replicas.clone());
            replicas.retain(|(holder, _)| is_shared || !cluster.workers()[*holder].is_compute_only);
            if replicas.is_empty() {
                return Err(Refusal::failed(format!(
                    "{name} was found only on {}, which is compute-only and may hold no input; move it to \
                     shared storage or to another worker",
                    worker(&finders[0])
                )));
            }
            let (first_holder, first) = &replicas[0];
            let differs = |copy: &FoundFile| (copy.bytes, copy.hash) != (first.bytes, first.hash);
            if let Some((holder, _)) = replicas.iter().find(|(_, copy)| differs(copy)) {
                let (one, other) = (worker(first_holder), worker(holder));
                return Err(Refusal::failed(format!(
                    "{name} differs between {one} and {other}; rename one, make them the same, or leave it \
                     out with --for JOB or by naming the files"
                )));
            }
            // A copy on a worker that is down or draining has not been read.
            let is_lost = |it: &Block| !cluster.has_copies(it.blob, 1);
            // The edit would leave that one as it is, and so bring nothing back.
            if let Some(DataFile { hash, location: Location::Blocks(blocks), .. }) =
                present.get(name)
                && *hash == Some(first.hash)
                && blocks.iter().any(is_lost)
            {
                let set = &self.dataset.name;
                return Err(Refusal::conflict(format!(
                    "{name} was uploaded to {set}, and no worker has all of that any more, unless \
                     it is down or draining; upload it again with `sluice data add {set} FILE`, or \
                     drop it before you adopt it"
                )));
            }
            let held = replicas.iter().map(|(holder, copy)| (worker(holder), copy.file.clone()));
            let mut held = Vec::from_iter(held);
            let ids = replicas.iter().filter_map(|(on, it)| Some((worker(on), it.id.clone()?)));
            let mut ids = BTreeMap::from_iter(ids);
            // A file that is adopted again keeps its copies on the workers that could not be asked.
            if let Some(DataFile {
                hash, location: Location::Adopted(known), ids: known_ids, ..
            }) = present.get(name)
                && *hash == Some(first.hash)
                && !(is_shared && known.iter().all(|(_, copy)| copy.path == first.file.path))
            {
                let is_unseen = |worker: &String| {
                    let is_found = ids.contains_key(worker);
                    !self.has_answered(cluster, worker)
                        || (self.unmounted.contains_key(worker) && !is_found)
                };
                held.extend(known.iter().filter(|it| is_unseen(&it.0)).cloned());
                let unseen =
                    Vec::from_iter(known_ids.clone().into_iter().filter(|it| is_unseen(&it.0)));
                ids.extend(unseen);
            }
            let on_shared_storage = is_shared && held.iter().all(|(_, copy)| *copy == first.file);
            let hashers = Vec::from_iter(replicas.iter().map(|(hasher, _)| *hasher));
            let next_readers = match on_shared_storage {
                true => cluster.choose_next_readers(name, &hashers, &finders),
                false => Vec::new(),
            };
            let file =
                DataFile::new(name.clone(), first.bytes, Some(first.hash), Location::Adopted(held));
            let trusts_copies = self.options.trust_copies;
            files.push(DataFile {
                ids,
                by_operator,
                trusts_copies,
                on_shared_storage,
                next_readers,
                served_by,
                labels: (&first.inspection).into(),
                ..file
            });
        }
        declare_copies(
            &mut files,
            self.options.copies,
            entry.filter(|_| self.dataset.edit.is_some()),
        );
        let removed = BTreeSet::from_iter(self.dataset.edit.iter().flat_map(|it| &it.0.remove));
        let stays = |name: &String| !self.found.contains_key(name) && !removed.contains(name);
        let lengths = FxHashSet::from_iter(files.iter().map(|file| file.bytes));
        let edited = entry.filter(|entry| {
            self.dataset.edit.is_some() && files.iter().any(|file| entry.may_have(file))
        });
        let staying = edited.into_iter().flat_map(|entry| &entry.dataset.files);
        let staying = staying.filter(|file| lengths.contains(&file.bytes) && stays(&file.name));
        check_distinct(staying.chain(&files).map(|it| (Some(&*self.dataset.name), it)).collect())?;
        Ok(files)
    }
}

/// The [`DataFile::served_by`] of a file with these copies. The data set may have an `old` file of its name.
fn servers_of(
    cluster: &Cluster,
    old: Option<&DataFile>,
    copies: &[(NodeId, FoundFile)],
) -> Option<Vec<String>> {
    let (_, mounted) = copies.iter().find(|(_, copy)| copy.local_disk.is_none())?;
    let name = |id: &NodeId| &cluster.workers()[*id].name;
    let own =
        copies.iter().filter(|(_, copy)| copy.local_disk.is_some() && copy.file == mounted.file);
    let known = old.and_then(|old| old.served_by.as_ref()).into_iter().flatten();
    let unseen = known.filter(|server| copies.iter().all(|(id, _)| name(id) != *server));
    Some(own.map(|(id, _)| name(id)).chain(unseen).cloned().collect())
}

fn is_up(cluster: &Cluster, worker: &str) -> bool {
    cluster.workers().find(worker).is_some_and(|id| cluster.workers()[id].up)
}

/// Lists some names, or the first of them if they are many.
pub(crate) fn list<'a>(mut names: impl Iterator<Item = &'a String>) -> String {
    let mut listed = Vec::from_iter(names.by_ref().take(MAX_NAMED).cloned());
    listed.extend(Some(names.count()).filter(|more| *more > 0).map(|more| format!("{more} more")));
    listed.join(", ")
}

/// Says that no worker has these `files`. Whoever gives a relative folder may have meant her own.
pub(super) fn not_found(files: &str, folder: &str) -> String {
    let advice = match folder.starts_with('/') {
        true => "",
        false => "; a relative folder counts from the workers' roots, so try its absolute path",
    };
    format!("no worker has {files} in {folder}{advice}")
}

/// Whether the copies of a file show that. One whose worker has left before it was read says nothing.
fn is_truncated<'a>(copies: impl Iterator<Item = &'a Inspection>) -> bool {
    let mut known = copies.filter(|copy| **copy != Inspection::Unknown).peekable();
    known.peek().is_some() && known.all(|copy| *copy == Inspection::Truncated)
}

#[cfg(test)]
#[test]
fn a_copy_that_was_not_read_does_not_vouch_for_a_truncated_file() {
    assert!(is_truncated([Inspection::Unknown, Inspection::Truncated].iter()));
    assert!(!is_truncated([Inspection::Unknown].iter()));
}
