//! Partitions: which worker reduces each, and getting every segment to it.

use super::Job;
use crate::cluster::Cluster;
use crate::slots::{NodeId, Outcome, Route};
use sluice_protocol::*;
use std::collections::BTreeSet;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64;

/// How soon to try again when a partition has nowhere to go.
pub(super) const RETRY: Duration = Duration::from_millis(200);

/// One partition.
#[derive(Default)]
pub(super) struct Bin {
    pub reducer: Option<NodeId>,
    /// Whether it has ever had one.
    was_placed: bool,
    /// Its segments, by ascending installment.
    pub pieces: Vec<Piece>,
    /// How many of them are not at the reducer.
    pub missing: usize,
    /// The wrapping sum of the hashes of their installments.
    pub digest: u64,
    /// The blob that the reducer is making, and from what digest.
    pub reducing: Option<(BlobId, u64)>,
    pub reduce_began: Time,
    /// Every part that was made for it, stale ones too: a voided installment may yet return.
    pub parts: Vec<Part>,
    pub strikes: u32,
    /// A worker on which reducing it keeps failing.
    pub shuns: Option<NodeId>,
}

pub(super) struct Piece {
    pub installment: InstallmentId,
    bytes: u64,
    pub tally: Tally,
    place: Place,
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    AtMapper,
    Sent,
    AtReducer,
}

impl Bin {
    fn find(&self, installment: InstallmentId) -> Result<usize, usize> {
        self.pieces.binary_search_by_key(&installment, |piece| piece.installment)
    }
}

fn hash(installment: InstallmentId) -> u64 {
    xxh3_64(&installment.0.to_le_bytes())
}

impl Job {
    pub(super) fn add_segments(
        &mut self,
        cluster: &mut Cluster,
        installment: InstallmentId,
        segments: &[Segment],
    ) {
        for &Segment { partition, bytes, tally } in segments {
            let bin = &mut self.bins[partition as usize];
            let (Ok(at) | Err(at)) = bin.find(installment);
            bin.pieces.insert(at, Piece { installment, bytes, tally, place: Place::AtMapper });
            (bin.missing, bin.digest) = (bin.missing + 1, bin.digest.wrapping_add(hash(installment)));
            self.report.sealed_bytes += bytes;
            self.trace.sealed(partition, bytes);
        }
        for (partition, holder) in self.receipts.remove(&installment).unwrap_or_default() {
            self.note_received(installment, partition, holder);
        }
        if !self.is_active() {
            return;
        }
        for segment in segments {
            if let Ok(at) = self.bins[segment.partition as usize].find(installment) {
                self.send_piece(cluster, segment.partition, at);
            }
        }
    }

    /// Takes an installment out of the job, so that its input is mapped again.
    pub(super) fn void(&mut self, cluster: &mut Cluster, installment: InstallmentId) {
        let Some(sealed) = self.installments.remove(&installment) else { return };
        for partition in sealed.partitions {
            let Ok(at) = self.bins[partition as usize].find(installment) else { continue };
            self.put(partition, at, Place::AtMapper);
            let bin = &mut self.bins[partition as usize];
            self.report.sealed_bytes -= bin.pieces.remove(at).bytes;
            (bin.missing, bin.digest) = (bin.missing - 1, bin.digest.wrapping_sub(hash(installment)));
        }
        sealed.splits.iter().for_each(|split| self.release(split));
        self.review_by(cluster.now);
    }

    fn put(&mut self, partition: Partition, at: usize, place: Place) {
        let bin = &mut self.bins[partition as usize];
        let piece = &mut bin.pieces[at];
        if piece.place == Place::AtReducer {
            bin.missing += 1;
            self.report.delivered_bytes -= piece.bytes;
        }
        piece.place = place;
        if place == Place::AtReducer {
            bin.missing -= 1;
            self.report.delivered_bytes += piece.bytes;
        }
    }

    fn send_piece(&mut self, cluster: &mut Cluster, partition: Partition, at: usize) {
        let bin = &self.bins[partition as usize];
        let Piece { installment, bytes, place, .. } = bin.pieces[at];
        let (Some(to), Place::AtMapper) = (bin.reducer, place) else { return };
        let Some(from) = self.installments[&installment].mapper else { return };
        if from != to {
            cluster.want(
                self.flow(),
                Purpose::Shuffle,
                from,
                to,
                Item::Segment { job: self.id, installment, partition, bytes },
            );
        }
        self.put(partition, at, if from == to { Place::AtReducer } else { Place::Sent });
    }

    /// A worker holds a segment, which matters if it is that partition's reducer.
    pub(super) fn note_received(&mut self, installment: InstallmentId, partition: Partition, holder: NodeId) {
        let Some(bin) = self.bins.get(partition as usize).filter(|bin| bin.reducer == Some(holder)) else {
            return;
        };
        match bin.find(installment) {
            Ok(at) => self.put(partition, at, Place::AtReducer),
            Err(_) => self.receipts.entry(installment).or_default().push((partition, holder)),
        }
    }

    pub(super) fn segment_moved(
        &mut self,
        cluster: &mut Cluster,
        route: Route,
        id: InstallmentId,
        partition: Partition,
        outcome: &Outcome,
    ) {
        let bin = &self.bins[partition as usize];
        let awaited = bin
            .find(id)
            .ok()
            .filter(|at| bin.reducer == Some(route.to.node) && bin.pieces[*at].place == Place::Sent);
        match outcome {
            Outcome::Stored => {
                self.note_received(id, partition, route.to.node);
                return self.advance(cluster, partition);
            }
            Outcome::Failed(_, Failure::LostSegment(lost)) if *lost != id => {}
            Outcome::Failed(worker, _) if *worker == route.from.node => self.void(cluster, id),
            _ => {}
        }
        if let Some(at) = awaited
            && self.installments.contains_key(&id)
        {
            self.put(partition, at, Place::AtMapper);
            self.review_by(cluster.now + RETRY);
        }
    }

    pub(super) fn review_by(&mut self, time: Time) {
        self.review_at = Some(self.review_at.map_or(time, |earlier| earlier.min(time)));
    }

    /// Goes over every partition, and sets right whatever a fault has upset.
    pub(super) fn review(&mut self, cluster: &mut Cluster) {
        self.redo_what_is_overdue(cluster);
        let (now, partitions) = (cluster.now, 0..self.bins.len() as Partition);
        for partition in partitions.clone() {
            if let Some(reducer) = self.bins[partition as usize].reducer
                && !cluster.roster[reducer].is_able(now)
            {
                self.place(cluster, partition, None);
            }
        }
        // Voiding spoils parts, whose partitions may then lack segments of other lost mappers.
        loop {
            let stranded = self.stranded(cluster);
            if stranded.is_empty() {
                break;
            }
            for installment in stranded {
                self.void(cluster, installment);
            }
        }
        self.seat_reducers(cluster);
        for partition in partitions {
            if self.part_of(cluster, partition).is_none() {
                self.find_reducer(cluster, partition);
                for at in 0..self.bins[partition as usize].pieces.len() {
                    self.send_piece(cluster, partition, at);
                }
            }
            self.advance(cluster, partition);
        }
        cluster.table.withdraw(self.flow(), |route, item| match item {
            Item::Segment { installment, partition, .. } => {
                let bin = &self.bins[*partition as usize];
                let is_sent = |at: usize| bin.pieces[at].place == Place::Sent;
                bin.reducer == Some(route.to.node) && bin.find(*installment).is_ok_and(is_sent)
            }
            _ => true,
        });
    }

    /// Installments with a segment that is still needed and that nobody can send.
    fn stranded(&self, cluster: &Cluster) -> BTreeSet<InstallmentId> {
        let is_lost =
            |mapper: Option<NodeId>| mapper.is_none_or(|id| cluster.roster.is_out_of_reach(cluster.now, id));
        let needs = |id, partition: Partition| {
            let bin = &self.bins[partition as usize];
            bin.find(id).is_ok_and(|at| bin.pieces[at].place != Place::AtReducer)
                && self.part_of(cluster, partition).is_none()
        };
        let lost = self.installments.iter().filter(|(_, sealed)| is_lost(sealed.mapper));
        lost.filter(|(id, sealed)| sealed.partitions.iter().any(|p| needs(**id, *p)))
            .map(|(id, _)| *id)
            .collect()
    }

    /// Gives each reducer its first partitions: more to a faster one, as far as its port can take them. They
    /// are neighbours, so that a split of sorted input, whose keys are too, goes to few reducers.
    fn seat_reducers(&mut self, cluster: &mut Cluster) {
        let mut unplaced: Vec<_> =
            (0..).zip(&self.bins).filter(|(_, bin)| !bin.was_placed).map(|(at, _)| at).collect();
        let is_seated = |id| self.crew.get(&id).is_some_and(|hand| hand.partitions > 0);
        let seats =
            (self.reducers as usize).saturating_sub(self.crew.keys().filter(|id| is_seated(**id)).count());
        if unplaced.is_empty() || seats == 0 {
            return;
        }
        let speeds = cluster.roster.speeds(&self.program.kind);
        let free = cluster.roster.willing(cluster.now).filter(|(id, _)| !is_seated(*id));
        let mut free: Vec<_> =
            free.map(|(id, worker)| (id, worker.partitions, speeds[id.0 as usize])).collect();
        // Those with least to reduce for other jobs come first, and of those the fastest.
        free.sort_by(|a, b| a.1.cmp(&b.1).then(b.2.total_cmp(&a.2)));
        free.truncate(seats);
        let to_come = (seats - free.len()) as f64 * speeds.iter().sum::<f64>() / speeds.len() as f64;
        let mut speed_left = to_come + free.iter().map(|(_, _, speed)| speed).sum::<f64>();
        let most_each = self.bins.len().div_ceil(self.reducers.min(2 * cluster.settings.slots) as usize);
        for (taken, (worker, _, speed)) in free.into_iter().enumerate() {
            let due = (unplaced.len() as f64 * speed / speed_left).round() as usize;
            // Whatever the speeds, every later seat must get a partition, and none more than the most.
            let later = seats - taken - 1;
            let fewest = unplaced.len().saturating_sub(later * most_each).max(1);
            let count =
                due.min(unplaced.len().saturating_sub(later)).min(most_each).max(fewest).min(unplaced.len());
            unplaced.drain(..count).for_each(|partition| self.place(cluster, partition, Some(worker)));
            speed_left -= speed;
        }
    }

    /// Finds a reducer for a partition that has none, or whose reducer some of its mappers cannot reach.
    fn find_reducer(&mut self, cluster: &mut Cluster, partition: Partition) {
        let (bin, roster, now) = (&self.bins[partition as usize], &cluster.roster, cluster.now);
        let mapper = |piece: &Piece| self.installments[&piece.installment].mapper;
        let misses = |id: NodeId, needs: fn(&Piece) -> bool| {
            let mappers = || bin.pieces.iter().filter(|piece| needs(piece)).filter_map(mapper);
            roster.severed_from(now, id).any(|other| mappers().any(|mapper| mapper == other))
        };
        if bin.reducer.is_some_and(|reducer| !misses(reducer, |piece| piece.place == Place::AtMapper)) {
            return;
        }
        // Another reducer needs every segment, also those that have reached this one.
        let is_cut_off = |id: NodeId| misses(id, |_| true);
        let awaits_newcomer = !bin.was_placed && cluster.coming() > 0 && !self.input.is_chained();
        if awaits_newcomer {
            return self.review_by(now + RETRY);
        }
        let load = |id| self.crew.get(&id).map_or(0, |hand| hand.partitions);
        let cost = |id: &NodeId| (is_cut_off(*id), bin.shuns == Some(*id), load(*id), roster[*id].partitions);
        match roster.willing(now).map(|(id, _)| id).min_by_key(cost) {
            Some(best) if bin.reducer.is_none() => self.place(cluster, partition, Some(best)),
            Some(best) if !is_cut_off(best) => {
                self.place(cluster, partition, Some(best));
                // Some of what must now be sent again may be from mappers that are gone.
                self.review_by(now);
            }
            Some(_) => {}
            None => self.review_by(now + RETRY),
        }
    }

    /// Moves a partition. What its earlier reducer received no longer counts.
    pub(super) fn place(&mut self, cluster: &mut Cluster, partition: Partition, reducer: Option<NodeId>) {
        let bin = &mut self.bins[partition as usize];
        let earlier = std::mem::replace(&mut bin.reducer, reducer);
        (bin.was_placed, bin.reducing) = (true, None);
        (0..bin.pieces.len()).for_each(|at| self.put(partition, at, Place::AtMapper));
        if let Some(earlier) = earlier {
            self.hand(cluster, earlier).partitions -= 1;
            cluster.roster[earlier].partitions -= 1;
        }
        if let Some(reducer) = reducer {
            self.hand(cluster, reducer).partitions += 1;
            cluster.roster[reducer].partitions += 1;
        }
    }
}
