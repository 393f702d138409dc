//! Making and dropping the [stand-ins](StandIn) of adopted files that are short of copies.
//!
//! A file is *short* if a copy of it is missing, and the others could all be lost together. It then gets
//! a stand-in in another failure domain, in [idle slots](super::third_copies). That is kept until the
//! workers have seen enough of the file's own copies again, or until no data set that may be read has the file.
//!
//! One review of the catalog decides all of this. It is repeated only while some file is short or has a
//! stand-in, and otherwise waits for a worker or a copy to go missing. It looks only at the files that have stand-ins, and
//! at those whose holders may be too few.

use super::Cluster;
use super::third_copies::{IdleSlots, MAX_PASSED_OVER};
use crate::tuning::{STAND_IN_GRACE, THIRD_COPY_RESERVE_DIVISOR};
use rand::Rng;
use rustc_hash::{FxHashMap, FxHashSet};
use sluice_catalog::{Change, Entry, StandIn};
use sluice_protocol::{
    BlobId, ContentHash, Copies, DataFile, FromLeader, Item, PlainFile, Purpose, Time,
};
use sluice_slots::{Flow, NodeId};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// This bounds an entry of the log.
const MAX_ADDED: usize = 4096;

#[derive(Default)]
pub(super) struct StandInUpkeep {
    is_active: bool,
    next_review: Time,
    /// From when a copy may be tried of each content that is short.
    due: FxHashMap<ContentHash, Time>,
    waiting: VecDeque<(StandIn, Shortage)>,
    /// The bytes of stand-ins that each worker may yet be sent.
    room: Vec<u64>,
    /// Until then a worker's room does not grow, since what it says is free may not reflect its latest copies.
    recount_at: BTreeMap<NodeId, Time>,
}

impl StandInUpkeep {
    /// Some file may have become short.
    pub fn wake(&mut self) {
        self.is_active = true;
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }
}

/// What is left of a file that is short.
struct Shortage {
    /// Its sound copies that have been hashed.
    sources: Vec<(NodeId, PlainFile)>,
    /// All workers on which it was adopted. None of them gets its stand-in.
    adopters: Vec<NodeId>,
}

/// What a review has found.
#[derive(Default)]
struct Survey<'a> {
    /// How many files and lists of holders it has looked at.
    steps: u32,
    short: Vec<&'a DataFile>,
    needed: FxHashSet<BlobId>,
}

impl Cluster {
    /// The workers that hold a file's stand-in.
    pub fn stand_in_holders(&self, file: &DataFile) -> &[NodeId] {
        self.meta.stand_ins.of(file).map_or(&[], |stand_in| self.replicas.holders(stand_in.blob))
    }

    /// Keeps the blobs that the catalog names as stand-ins, and gives up those that it has `dropped`.
    pub(super) fn follow_stand_ins(&mut self, dropped: &BTreeSet<BlobId>) {
        dropped.iter().for_each(|blob| self.replicas.give_up(*blob));
        for StandIn { blob, bytes, hash, .. } in Vec::from_iter(self.meta.stand_ins.iter().copied())
        {
            self.keep_blob(blob, bytes, hash, Flow::Repair);
        }
    }

    pub(super) fn is_any_worker_missing(&self) -> bool {
        let is_up = |name: &String| self.workers.find(name).is_some_and(|id| self.workers[id].up);
        !self.meta.workers.iter().all(is_up)
    }

    /// Proposes the stand-ins that are lacking or needless, and lists the copies to make.
    pub fn review_stand_ins(&mut self) {
        let now = self.now;
        if !self.stand_ins.is_active
            || now < self.stand_ins.next_review
            || !self.is_settled()
            || self.proposed().any(|change| matches!(change, Change::StandIns { .. }))
        {
            return;
        }
        let Survey { steps, short, needed } = self.survey_adopted_files();
        let mut upkeep = StandInUpkeep {
            is_active: !short.is_empty() || !self.meta.stand_ins.is_empty(),
            // However many files there are, this takes a small part of the leader's time.
            next_review: now + Duration::from_micros(50) * steps,
            room: self.stand_ins.room.clone(),
            recount_at: self.stand_ins.recount_at.clone(),
            ..StandInUpkeep::default()
        };
        let (mut added, mut shortages) = (Vec::new(), BTreeMap::new());
        for file in short {
            let Some(hash) = file.hash else { continue };
            let stand_in = self.meta.stand_ins.of(file).copied();
            let is_under_way = stand_in.is_some_and(|own| self.replicas.is_copying(own.blob));
            let due = self.stand_ins.due.get(&hash).copied().filter(|_| !is_under_way);
            let due = *upkeep.due.entry(hash).or_insert(due.unwrap_or(now + STAND_IN_GRACE));
            let shortage = self.shortage_of(file);
            let is_coming = |id: &NodeId| !self.workers[*id].up && self.is_expected(*id);
            if now < due || shortage.adopters.iter().any(is_coming) {
                continue;
            }
            if let Some(stand_in) = stand_in {
                // Data sets that share a file may know of different copies. The worst off decides.
                let others = shortages.remove(&stand_in.blob).into_iter();
                let all = others.chain([(stand_in, shortage)]);
                let worst = all.min_by_key(|(_, shortage): &(_, Shortage)| shortage.sources.len());
                shortages.extend(worst.map(|worst| (stand_in.blob, worst)));
            } else if !shortage.sources.is_empty() && added.len() < MAX_ADDED {
                added.extend(StandIn::new(BlobId::default(), file));
            }
        }
        for (stand_in, shortage) in shortages.into_values() {
            match self.are_enough(self.counted(stand_in.blob, &shortage)) {
                true => self.drop_surplus_stand_ins(stand_in, &shortage),
                false => upkeep.waiting.push_back((stand_in, shortage)),
            }
        }
        // Those that fit nowhere must not always be the first.
        self.shuffle(upkeep.waiting.make_contiguous());
        if upkeep.has_waiting() {
            let left = std::mem::replace(&mut upkeep.room, self.room_for_stand_ins());
            upkeep.recount_at.retain(|_, time| now < *time);
            for index in upkeep.recount_at.keys().map(|worker| worker.0 as usize) {
                upkeep.room[index] = upkeep.room[index].min(left[index]);
            }
        }
        self.stand_ins = upkeep;

        let all = self.meta.stand_ins.iter().map(|stand_in| stand_in.blob);
        let dropped = BTreeSet::from_iter(all.filter(|blob| !needed.contains(blob)));
        added.iter_mut().for_each(|stand_in| stand_in.blob = self.fresh_stand_in_id());
        if !added.is_empty() || !dropped.is_empty() {
            self.propose(Change::StandIns { added, dropped }, None);
        }
    }

    fn survey_adopted_files(&self) -> Survey<'_> {
        let (mut survey, is_any_missing) = (Survey::default(), self.is_any_worker_missing());
        for entry in self.meta.datasets.values() {
            let totals = entry.totals();
            if totals.adopted == 0 && entry.retired_files().next().is_none() {
                continue;
            }
            let mut closed_copy = self.meta.closed_copy_finder(entry);
            // A worker that was down at the adoption may have the second copy of any file.
            let least = if is_any_missing && is_laid_out_in_pairs(entry) { 2 } else { 1 };
            let holders = totals.holders().map(|(holders, _)| holders);
            let suspects = holders.filter(|holders| {
                let workers = holders.iter().filter_map(|name| self.workers.find(name));
                let sound =
                    workers.filter(|id| self.workers[*id].up && self.doubts_no_copy_of(*id));
                sound.clone().count() < holders.len().max(least) && !self.are_enough(sound)
            });
            let contents =
                self.meta.stand_ins.iter().map(|stand_in| (stand_in.bytes, stand_in.hash));
            let files =
                entry.files_by_holders_or_content(suspects, contents).chain(entry.retired_files());
            survey.steps += (totals.holders().count() + self.meta.stand_ins.iter().count()) as u32;
            for file in files.filter(|file| file.adopted_copies().next().is_some()) {
                survey.steps += 1;
                let is_short_by = |counts: fn(&Cluster, NodeId, &DataFile, &_) -> bool| {
                    let holders = file.adopted_copies().filter_map(|copy| {
                        self.workers.find(&copy.0).filter(|id| counts(self, *id, file, copy))
                    });
                    holders.clone().count() < file.adopted_copies().count().max(least)
                        && !self.are_enough(holders)
                };
                let is_short = is_short_by(Cluster::counts_copy);
                let blob = self.meta.stand_ins.of(file).map(|stand_in| stand_in.blob);
                if !is_short && blob.is_none() || closed_copy(file).is_some() {
                    continue;
                }
                survey.short.extend((is_short && file.difference().is_none()).then_some(file));
                let may_be_reading = |id: &NodeId| self.workers[*id].mapping > 0;
                survey.needed.extend(blob.filter(|blob| {
                    is_short_by(Cluster::has_seen_copy)
                        || self.replicas.holders(*blob).iter().any(may_be_reading)
                }));
            }
        }
        survey
    }

    fn shortage_of(&self, file: &DataFile) -> Shortage {
        let source = |copy: &(String, PlainFile)| {
            let worker = self.workers.find(&copy.0)?;
            self.counts_copy(worker, file, copy).then(|| (worker, copy.1.clone()))
        };
        Shortage {
            sources: file.proved_copies().iter().filter_map(source).collect(),
            adopters: file.adopted_copies().filter_map(|copy| self.workers.find(&copy.0)).collect(),
        }
    }

    /// The workers whose copies of a file count, beginning with the adopted ones.
    fn counted(&self, blob: BlobId, shortage: &Shortage) -> Vec<NodeId> {
        let holders = self.replicas.holders(blob).iter().copied();
        let staying = holders.filter(|id| self.workers[*id].is_staying());
        shortage.sources.iter().map(|(worker, _)| *worker).chain(staying).collect()
    }

    fn are_enough(&self, holders: impl IntoIterator<Item = NodeId>) -> bool {
        self.spread(holders).copies() >= Copies::MIN.into()
    }

    /// Deletes the copies of a stand-in without which its file still has enough.
    fn drop_surplus_stand_ins(&mut self, StandIn { blob, hash, .. }: StandIn, shortage: &Shortage) {
        for holder in self.replicas.holders(blob).to_vec() {
            let others = self.counted(blob, shortage).into_iter().filter(|id| *id != holder);
            // One that has only just joined may yet find that its disk is empty.
            let others =
                others.filter(|id| !shortage.adopters.contains(id) || self.has_looked(*id));
            if self.workers[holder].up
                && self.workers[holder].mapping == 0
                && self.are_enough(others)
            {
                self.replicas.remove(blob, holder);
                self.send(holder, FromLeader::Delete(vec![(blob, Some(hash))]));
            }
        }
        self.drop_damaged(blob);
    }

    /// Stand-ins take at most half of what a worker would have free without them, and leave it the same
    /// reserve as third copies do.
    fn room_for_stand_ins(&self) -> Vec<u64> {
        let mut held = vec![0u64; self.workers.len()];
        for StandIn { blob, bytes, .. } in self.meta.stand_ins.iter() {
            for holder in self.replicas.holders(*blob) {
                held[holder.0 as usize] = held[holder.0 as usize].saturating_add(*bytes);
            }
        }
        let rooms = self.workers.iter().zip(held).map(|((id, worker), held)| {
            let free = worker.free_bytes;
            let reserve =
                free.saturating_add(self.replicas.bytes_on(id)) / THIRD_COPY_RESERVE_DIVISOR;
            (free.saturating_sub(held) / 2).min(free.saturating_sub(reserve))
        });
        rooms.collect()
    }

    pub(super) fn start_stand_ins(&mut self) {
        if !self.stand_ins.has_waiting() {
            return;
        }
        let Some(mut idle) = self.idle_slots() else { return };
        let mut passed_over = Vec::new();
        while idle.slots > 0 && passed_over.len() < MAX_PASSED_OVER {
            let Some((stand_in, shortage)) = self.stand_ins.waiting.pop_front() else { break };
            match self.start_stand_in(stand_in, &shortage, &idle) {
                Some(ends) => idle.take(ends),
                // No worker is busy, so none will do before the next review.
                None if idle.sending.is_empty() => {}
                None => passed_over.push((stand_in, shortage)),
            }
        }
        self.stand_ins.waiting.extend(passed_over);
    }

    fn start_stand_in(
        &mut self,
        StandIn { blob, bytes, hash, .. }: StandIn,
        shortage: &Shortage,
        idle: &IdleSlots,
    ) -> Option<[NodeId; 2]> {
        let (workers, now) = (&self.workers, self.now);
        let adopted = shortage.sources.iter().map(|(worker, copy)| (*worker, Some(copy)));
        let mut senders = adopted.chain(self.replicas.holders(blob).iter().map(|id| (*id, None)));
        let (from, copy) =
            senders.find(|(id, _)| workers[*id].can_send() && !idle.sending.contains(id))?;
        let item = copy.map_or(Item::Blob { blob, bytes, hash }, |copy| Item::StandIn {
            copy: copy.clone(),
            blob,
            bytes,
            hash,
        });
        let spread = self.spread(self.counted(blob, shortage));
        let targets = workers.schedulable(now).filter(|(id, worker)| {
            spread.would_gain_from(worker.port)
                && self.stand_ins.room.get(id.0 as usize).is_some_and(|room| *room > bytes)
                && !idle.receiving.contains(id)
                && !shortage.adopters.contains(id)
                && !workers.are_cut_off(now, from, *id)
        });
        let targets = targets.map(|(id, worker)| (worker.is_sick() || self.is_stalled(id), id));
        let targets = Vec::from_iter(targets).into_iter();
        let (_, to) =
            targets.min_by_key(|(is_ailing, _)| (*is_ailing, self.rng.random::<u32>()))?;
        self.stand_ins.room[to.0 as usize] -= bytes;
        self.stand_ins.recount_at.insert(to, now + STAND_IN_GRACE);
        self.stand_ins.due.insert(hash, now + STAND_IN_GRACE);
        self.want(Flow::Repair, Purpose::StandIn, from, to, item);
        self.replicas.note_copying(blob, to);
        self.repair.began(blob, [from, to]);
        Some([from, to])
    }
}

/// Whether a data set's files seem meant to have two copies each. If one of three workers was down at
/// the adoption, a third of them are known to.
fn is_laid_out_in_pairs(entry: &Entry) -> bool {
    let with = |copies| {
        let lists = entry.totals().holders().filter(|(holders, _)| holders.len() >= copies);
        lists.map(|(_, files)| files).sum::<u64>()
    };
    4 * with(2) >= with(1).max(1)
}
