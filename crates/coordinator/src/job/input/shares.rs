//! The unclaimed input, and how much of it each worker is to map.
//!
//! Input with the same holders forms a *locality group*. [`balance`] allots every group to its
//! holders so that all mappers end together. No worker is handed its share as such: it is given one
//! split at a time, and the shares are planned again as speeds are measured and workers come and
//! go.

use super::locality::Holders;
use crate::tuning::*;
use rustc_hash::FxHashMap;
use sluice_plan::{Mapper, Pool, balance};
use sluice_protocol::{Split, Time};
use sluice_slots::NodeId;
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Default)]
pub(in crate::job) struct Shares {
    groups: Vec<LocalityGroup>,
    /// The allotment of each group, at the same index.
    pools: Vec<Pool>,
    by_holders: FxHashMap<Holders, usize>,
    /// The groups that each worker holds, and the one that all do.
    held: FxHashMap<NodeId, Vec<usize>>,
    shared: Option<usize>,
    pieces: usize,
    /// Splits that were given up, and have yet to be put back, by their files and starts.
    released: BTreeMap<(u32, u64), Split>,
    /// The input that each worker held when it was first listed.
    first_held_bytes: FxHashMap<NodeId, f64>,
    /// The version of the replicas at which the groups were listed. It is unset when input has been
    /// claimed behind their back.
    listed_at: Option<u64>,
    schedule: Schedule,
    replan_at: Time,
    /// Whether pieces are taken in the order of their positions.
    is_ordered: bool,
}

/// Unclaimed input that has the same holders. The last piece is mapped next.
pub(in crate::job) struct LocalityGroup {
    pub holders: Holders,
    pub pieces: Vec<Piece>,
}

pub(in crate::job) struct Piece {
    pub split: Split,
    /// The part of all input that is expected to have lower keys. It is 0 in a job without
    /// waves.
    pub position: f64,
}

/// When each mapper is expected to start and end, in seconds from `made`.
#[derive(Default)]
pub(in crate::job) struct Schedule {
    pub made: Time,
    /// The workers by their ids, and then those that are expected but not yet known by name.
    pub mappers: Vec<Mapper>,
    pub ends_s: Vec<f64>,
    /// When the last mapper that has any work ends.
    pub end_s: f64,
    /// When half of those that have any work have ended.
    pub median_end_s: f64,
}

impl Schedule {
    /// Seconds from now until a time of the schedule.
    pub fn until(&self, now: Time, planned_s: f64) -> f64 {
        (planned_s - (now - self.made).as_secs_f64()).max(0.0)
    }

    /// Seconds until the maps end.
    pub fn left_s(&self, now: Time) -> f64 {
        self.until(now, self.end_s)
    }

    /// The mappers that will end long after most others, although the shares are as even as the
    /// copies allow.
    pub fn laggards(&self) -> impl Iterator<Item = NodeId> {
        let mappers = if self.end_s > self.late_s() { self.ends_s.len() } else { 0 };
        (0..mappers as u32).map(NodeId).filter(|id| self.lags(*id))
    }

    pub fn lags(&self, mapper: NodeId) -> bool {
        self.ends_s.get(mapper.0 as usize).is_some_and(|end_s| *end_s > self.late_s())
    }

    fn late_s(&self) -> f64 {
        self.median_end_s * LAGGING_FACTOR + MIN_LAG_S
    }
}

/// A split's bytes; one for an empty file, which has to be allotted too.
pub(in crate::job) fn weight(split: &Split) -> f64 {
    split.bytes().max(1) as f64
}

impl Shares {
    pub fn schedule(&self) -> &Schedule {
        &self.schedule
    }

    pub fn groups(&self) -> &[LocalityGroup] {
        &self.groups
    }

    /// The groups of which a worker has its own copy.
    pub fn held_by(&self, worker: NodeId) -> impl Iterator<Item = usize> {
        self.held.get(&worker).into_iter().flatten().copied()
    }

    /// The group that lies on shared storage.
    pub fn shared_group(&self) -> Option<usize> {
        self.shared
    }

    pub fn first_held_bytes(&self, worker: NodeId) -> f64 {
        self.first_held_bytes.get(&worker).copied().unwrap_or(0.0)
    }

    /// The bytes of a group that are allotted to a worker.
    pub fn share(&self, group: usize, worker: NodeId) -> f64 {
        let (shares, index) = (&self.pools[group].shares, worker.0 as usize);
        shares.binary_search_by_key(&index, |share| share.0).map_or(0.0, |at| shares[at].1)
    }

    /// The same, as a part of the group.
    pub fn part(&self, group: usize, worker: NodeId) -> f64 {
        self.share(group, worker) / self.pools[group].bytes
    }

    pub fn has_input(&self) -> bool {
        self.pieces > 0
    }

    pub fn piece_count(&self) -> usize {
        self.pieces
    }

    /// Whether all that the groups list is unclaimed.
    pub fn is_current(&self) -> bool {
        self.listed_at.is_some()
    }

    pub fn is_listed_at(&self, replicas_version: u64) -> bool {
        self.listed_at == Some(replicas_version)
    }

    /// Has the unclaimed input listed again before any more of it is assigned.
    pub fn invalidate(&mut self) {
        self.listed_at = None;
    }

    pub fn replan_soon(&mut self) {
        self.replan_at = Time(0);
    }

    pub fn is_plan_due(&self, now: Time) -> bool {
        let pause = PLAN_PAUSE_PER_GROUP * (self.pools.len().max(1) * (1 + self.sweeps())) as u32;
        now >= self.replan_at && now - self.schedule.made >= pause
    }

    /// A large plan needs fewer sweeps: with many groups, any two workers share some.
    fn sweeps(&self) -> usize {
        (GROUPS_LEVELLED_PER_PLAN / self.pools.len().max(1)).clamp(1, MAX_SWEEPS)
    }

    /// Starts afresh from the unclaimed input.
    pub fn list(&mut self, pieces: Vec<(Split, Holders)>, replicas_version: u64) {
        *self = Shares {
            listed_at: Some(replicas_version),
            first_held_bytes: std::mem::take(&mut self.first_held_bytes),
            ..Shares::default()
        };
        for (split, holders) in pieces {
            self.add(Piece { split, position: 0.0 }, holders);
        }
        for (worker, held) in &self.held {
            let held_bytes = || held.iter().map(|group| self.pools[*group].bytes).sum();
            self.first_held_bytes.entry(*worker).or_insert_with(held_bytes);
        }
    }

    /// Notes that a split is unclaimed again.
    pub fn release(&mut self, split: &Split) {
        if self.is_current() {
            self.released.insert((split.file, split.range.start), split.clone());
        }
    }

    /// The splits that are to be [added](Shares::add) again, as far as they are still unclaimed.
    pub fn take_released(&mut self) -> impl Iterator<Item = Split> + use<> {
        std::mem::take(&mut self.released).into_values()
    }

    /// Takes all of a file out of the group of these holders.
    pub fn withdraw(&mut self, file: u32, holders: &Holders) {
        self.released.retain(|(other, _), _| *other != file);
        let Some(&group) = self.by_holders.get(holders) else { return };
        for piece in self.groups[group].pieces.extract_if(.., |it| it.split.file == file) {
            self.pools[group].bytes = (self.pools[group].bytes - weight(&piece.split)).max(0.0);
            self.pieces -= 1;
        }
    }

    /// Adds a piece to its group. The next plan allots it.
    pub fn add(&mut self, piece: Piece, holders: Holders) {
        let group = self.by_holders.get(&holders).copied();
        let group = group.unwrap_or_else(|| self.add_group(holders));
        let LocalityGroup { holders, pieces } = &mut self.groups[group];
        if let (Holders::Only(workers), true) = (holders, pieces.is_empty()) {
            for worker in workers {
                let held = self.held.entry(*worker).or_default();
                held.binary_search(&group).err().inspect(|at| held.insert(*at, group));
            }
        }
        self.pools[group].bytes += weight(&piece.split);
        pieces.insert(pieces.partition_point(|other| other.position >= piece.position), piece);
        self.pieces += 1;
        self.replan_soon();
    }

    fn add_group(&mut self, holders: Holders) -> usize {
        let (group, mut shares) = (self.groups.len(), Vec::new());
        match &holders {
            Holders::Everyone => self.shared = Some(group),
            Holders::Only(workers) => shares.extend(workers.iter().map(|it| (it.0 as usize, 0.0))),
        }
        self.by_holders.insert(holders.clone(), group);
        self.groups.push(LocalityGroup { holders, pieces: Vec::new() });
        self.pools.push(Pool { bytes: 0.0, shares });
        group
    }

    /// Allots every group so that `mappers` would end together. Only `readers` get any of the
    /// shared group.
    pub fn allot(&mut self, mappers: &[Mapper], readers: impl Iterator<Item = usize>) {
        if let Some(shared) = self.shared {
            self.pools[shared].shares = readers.map(|index| (index, 0.0)).collect();
        }
        let sweeps = self.sweeps();
        balance(mappers, &mut self.pools, sweeps);
        for held in self.held.values_mut() {
            held.retain(|group| !self.groups[*group].pieces.is_empty());
        }
    }

    /// Works out when each mapper will end with the shares that it has been allotted.
    pub fn reschedule(
        &mut self,
        now: Time,
        elapsed: Duration,
        mappers: Vec<Mapper>,
        is_busy: impl Fn(NodeId) -> bool,
    ) {
        let mut ends_s: Vec<_> = mappers.iter().map(|mapper| mapper.start_s).collect();
        for &(holder, bytes) in self.pools.iter().flat_map(|pool| &pool.shares) {
            ends_s[holder] += bytes / mappers[holder].speed;
        }
        let has_work =
            |at: &usize| is_busy(NodeId(*at as u32)) || ends_s[*at] > mappers[*at].start_s;
        let working = (0..mappers.len()).filter(has_work).map(|at| ends_s[at]);
        let mut working = Vec::from_iter(working.filter(|end_s| end_s.is_finite()));
        working.sort_unstable_by(f64::total_cmp);
        let end_s = working.last().copied().unwrap_or(0.0);
        let median_end_s = working.get(working.len() / 2).copied().unwrap_or(0.0);
        self.schedule = Schedule { made: now, mappers, ends_s, end_s, median_end_s };
        // Plan more often as the end nears, when there is less time left to make up for a mistake.
        let interval_s = end_s.min(elapsed.as_secs_f64()) / PLANS_PER_SPAN;
        self.replan_at =
            now + Duration::from_secs_f64(interval_s.clamp(PLAN_INTERVAL_S.0, PLAN_INTERVAL_S.1));
    }

    /// The piece of a group that is mapped next.
    pub fn next_piece(&self, group: usize) -> Option<&Piece> {
        self.groups[group].pieces.last()
    }

    /// Has a group's next piece mapped after all its others.
    pub fn postpone_next(&mut self, group: usize) {
        let pieces = &mut self.groups[group].pieces;
        if let Some(next) = pieces.pop() {
            pieces.insert(0, next);
        }
    }

    /// Has a file's next piece mapped before all others of its group.
    pub fn put_first(&mut self, group: usize, file: u32) {
        let pieces = &mut self.groups[group].pieces;
        if let Some(at) = pieces.iter().rposition(|piece| piece.split.file == file) {
            pieces[at..].rotate_left(1);
        }
    }

    /// Has each group's pieces taken in the order of their positions from now on.
    pub fn reorder(&mut self, position: impl Fn(&Split) -> f64) {
        self.is_ordered = true;
        for LocalityGroup { pieces, .. } in &mut self.groups {
            pieces.iter_mut().for_each(|piece| piece.position = position(&piece.split));
            pieces.sort_by(|a, b| b.position.total_cmp(&a.position));
        }
    }

    /// Takes the first `bytes` of a group's next piece, or all of it, out of a worker's share.
    /// Returns that and its position.
    pub fn take(
        &mut self,
        group: usize,
        worker: NodeId,
        bytes: u64,
        file_bytes: impl Fn(&Split) -> u64,
    ) -> (Split, f64) {
        let pieces = &mut self.groups[group].pieces;
        let Piece { mut split, position } = pieces.pop().expect("the caller saw a piece");
        if bytes < split.bytes() {
            let end = split.range.start + bytes;
            let step = if self.is_ordered { bytes as f64 / file_bytes(&split) as f64 } else { 0.0 };
            let rest = Split { file: split.file, range: end..split.range.end };
            let at = pieces.partition_point(|other| other.position >= position + step);
            pieces.insert(at, Piece { split: rest, position: position + step });
            split.range.end = end;
        } else {
            self.pieces -= 1;
        }
        let pool = &mut self.pools[group];
        pool.bytes = (pool.bytes - weight(&split)).max(0.0);
        if let Some((_, share)) = pool.shares.iter_mut().find(|it| it.0 == worker.0 as usize) {
            *share = (*share - weight(&split)).max(0.0);
        }
        (split, position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_is_allotted_by_speed_and_shrinks_as_splits_are_taken() {
        let (slow, fast) = (NodeId(0), NodeId(1));
        let mut shares = Shares::default();
        shares.list(vec![(Split { file: 0, range: 0..400 }, Holders::Only(vec![slow, fast]))], 0);
        let mappers = [1.0, 3.0].map(|speed| Mapper { start_s: 0.0, speed });
        shares.allot(&mappers, 0..2);
        shares.reschedule(Time(1), Duration::ZERO, mappers.into(), |_| false);
        assert_eq!((shares.share(0, slow), shares.share(0, fast)), (100.0, 300.0));
        assert_eq!(shares.schedule().end_s, 100.0);

        assert_eq!(shares.take(0, fast, 250, |_| 400).0.range, 0..250);
        assert_eq!(shares.share(0, fast), 50.0);
        assert_eq!(shares.take(0, slow, 250, |_| 400).0.range, 250..400);
        assert!(!shares.has_input());
    }
}
