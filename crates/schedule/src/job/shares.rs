//! Who maps what: the plan, kept up to date as speeds are measured and workers come and go.
//!
//! Unclaimed input is gathered into pools, one for each set of holders, and [`balance`] allots every pool so
//! that all mappers end together. No worker is handed its share as such. Whenever it has an idle thread it is
//! cut one split, so a wrong estimate costs one split at most, and splits shrink as the end nears.

use super::Job;
use super::input::Holders;
use super::mapping::Stage;
use crate::cluster::Cluster;
use crate::slots::NodeId;
use rand::seq::SliceRandom;
use rustc_hash::FxHashMap;
use sluice_plan::{Load, Mapper, Pool, balance, one_installment};
use sluice_protocol::{Split, Strategy, Time};
use std::time::Duration;

/// Smaller splits spend too much on finding their first record.
const LEAST_SPLIT_BYTES: u64 = 96 << 10;
const MOST_SPLIT_BYTES: u64 = 256 << 20;
const POURS_A_PLAN: usize = 100_000;
const REST_PER_POOL: Duration = Duration::from_micros(10);

#[derive(Default)]
pub(super) struct Shares {
    pub stocks: Vec<Stock>,
    /// The allotment of each stock, at the same index.
    pub pools: Vec<Pool>,
    /// The stocks that each worker holds, and the one that all do.
    held: FxHashMap<NodeId, Vec<usize>>,
    shared: Option<usize>,
    pieces: usize,
    /// The input that each worker held when it was first gathered.
    holdings: FxHashMap<NodeId, f64>,
    /// The version of the copies that the stocks were gathered at, unless input has been claimed or released
    /// behind their back since.
    gathered: Option<u64>,
    /// Workers by their ids, then those expected and not yet known by name. Starts count from `planned`.
    pub mappers: Vec<Mapper>,
    /// When each would end, and when the last that has any work would.
    pub ends: Vec<f64>,
    pub end_s: f64,
    pub planned: Time,
    replan_at: Time,
}

/// Unclaimed pieces of input that have the same holders.
pub(super) struct Stock {
    pub holders: Holders,
    pub pieces: Vec<Split>,
}

impl Shares {
    pub fn has_input(&self) -> bool {
        self.pieces > 0
    }

    pub fn is_current(&self) -> bool {
        self.gathered.is_some()
    }

    pub fn regather(&mut self) {
        self.gathered = None;
    }

    pub fn replan_soon(&mut self) {
        self.replan_at = Time(0);
    }

    /// Seconds from now until a time of the plan.
    pub fn until(&self, now: Time, planned_s: f64) -> f64 {
        (planned_s - (now - self.planned).as_secs_f64()).max(0.0)
    }

    fn share(&self, stock: usize, worker: NodeId) -> f64 {
        let (shares, index) = (&self.pools[stock].shares, worker.0 as usize);
        shares.binary_search_by_key(&index, |share| share.0).map_or(0.0, |at| shares[at].1)
    }
}

impl Job {
    pub(super) fn replan_if_due(&mut self, cluster: &mut Cluster) {
        let stale = self.shares.gathered != Some(cluster.copies.version);
        if stale {
            self.gather(cluster);
        }
        // No slot is refilled while the leader plans, so a large plan is made less often and in fewer sweeps. It
        // needs fewer, too: with many pools, any two workers share some.
        let pools = self.shares.pools.len().max(1);
        let is_rested = cluster.now - self.shares.planned >= REST_PER_POOL * pools as u32;
        if stale || (cluster.now >= self.shares.replan_at && is_rested) {
            self.replan(cluster, (POURS_A_PLAN / pools).clamp(1, 6) * if stale { 4 } else { 1 });
            self.look_for_missing_input(cluster);
        }
    }

    fn gather(&mut self, cluster: &mut Cluster) {
        let most_bytes = (self.report.input_bytes / 1024).clamp(8 << 20, MOST_SPLIT_BYTES);
        let mut unclaimed = self.input.unclaimed(cluster, most_bytes);
        // In random order, what is mapped first is a fair sample of the keys.
        unclaimed.shuffle(&mut cluster.rng);
        let mut shares =
            Shares { pieces: unclaimed.len(), gathered: Some(cluster.copies.version), ..Shares::default() };
        let mut by_holders = FxHashMap::default();
        for (piece, holders) in unclaimed {
            let stock = *by_holders.entry(holders).or_insert_with_key(|holders| {
                let (stock, mut pool) = (shares.stocks.len(), Pool { bytes: 0.0, shares: Vec::new() });
                match holders {
                    Holders::Everyone => shares.shared = Some(stock),
                    Holders::Only(workers) => {
                        pool.shares.extend(workers.iter().map(|worker| (worker.0 as usize, 0.0)));
                        workers.iter().for_each(|worker| shares.held.entry(*worker).or_default().push(stock));
                    }
                }
                shares.stocks.push(Stock { holders: holders.clone(), pieces: Vec::new() });
                shares.pools.push(pool);
                stock
            });
            shares.pools[stock].bytes += weight(&piece);
            shares.stocks[stock].pieces.push(piece);
        }
        shares.holdings = std::mem::take(&mut self.shares.holdings);
        for (worker, held) in &shares.held {
            shares
                .holdings
                .entry(*worker)
                .or_insert_with(|| held.iter().map(|stock| shares.pools[*stock].bytes).sum());
        }
        self.shares = shares;
    }

    fn replan(&mut self, cluster: &Cluster, sweeps: usize) {
        let mappers = self.mappers(cluster);
        let vessels = if self.spec.strategy == Strategy::Installments {
            mappers.clone()
        } else {
            self.quotas(cluster, &mappers)
        };
        let shares = &mut self.shares;
        if let Some(shared) = shares.shared {
            let able = (0..mappers.len()).filter(|index| !self.input.barred.contains(&NodeId(*index as u32)));
            shares.pools[shared].shares = able.map(|index| (index, 0.0)).collect();
        }
        balance(&vessels, &mut shares.pools, sweeps);

        shares.ends = mappers.iter().map(|mapper| mapper.start_s).collect();
        for &(holder, bytes) in shares.pools.iter().flat_map(|pool| &pool.shares) {
            shares.ends[holder] += bytes / mappers[holder].speed;
        }
        let is_busy =
            |index: usize| self.crew.get(&NodeId(index as u32)).is_some_and(|hand| hand.running > 0);
        let working =
            shares.ends.iter().enumerate().filter(|(i, end)| **end > mappers[*i].start_s || is_busy(*i));
        shares.end_s = working.map(|(_, end)| *end).filter(|end| end.is_finite()).fold(0.0, f64::max);
        shares
            .held
            .values_mut()
            .for_each(|held| held.retain(|stock| !shares.stocks[*stock].pieces.is_empty()));
        (shares.mappers, shares.planned) = (mappers, cluster.now);
        // Plan more often as the end nears, when there is less time left to make up for a mistake.
        let elapsed_s = (cluster.now - self.started.0).as_secs_f64();
        shares.replan_at =
            cluster.now + Duration::from_secs_f64((shares.end_s.min(elapsed_s) / 50.0).clamp(0.1, 5.0));
    }

    /// When each worker will be free to take a split, and how fast it is.
    fn mappers(&self, cluster: &Cluster) -> Vec<Mapper> {
        let (roster, now) = (&cluster.roster, cluster.now);
        let speeds = roster.speeds(&self.program.kind);
        let mut mappers: Vec<_> =
            speeds.iter().map(|&speed| Mapper { start_s: f64::INFINITY, speed }).collect();
        roster.willing(now).for_each(|(id, _)| mappers[id.0 as usize].start_s = 0.0);
        for attempt in self.attempts.values() {
            if let Stage::Mapping(since) = attempt.stage {
                let (mapper, threads) =
                    (&mut mappers[attempt.worker.0 as usize], roster[attempt.worker].threads);
                let spent_s = (now - since).as_secs_f64() / f64::from(threads);
                mapper.start_s += (weight(&attempt.split) / mapper.speed - spent_s).max(0.0);
            }
        }

        let (coming, stagger_s) = (cluster.coming() as usize, cluster.settings.stagger.as_secs_f64());
        let known: Vec<f64> = roster.willing(now).map(|(id, _)| speeds[id.0 as usize]).collect();
        let usual_speed =
            if known.is_empty() { 100e6 } else { known.iter().sum::<f64>() / known.len() as f64 };
        let absent = roster
            .iter()
            .filter(|(_, worker)| coming > 0 && roster.is_yet_to_come(worker) && !worker.draining);
        let absent: Vec<_> =
            absent.map(|(id, _)| (id, self.shares.holdings.get(&id).copied().unwrap_or(0.0))).collect();
        let usual_holding = absent.iter().map(|(_, bytes)| bytes).sum::<f64>() / absent.len() as f64;
        for &(id, holding) in &absent {
            // Nobody knows which will come next, so each is expected halfway through. As data is laid by
            // speed, what a worker holds is the best guess at how fast it is.
            let speed = usual_speed
                * if usual_holding > 0.0 { (holding / usual_holding).clamp(0.1, 10.0) } else { 1.0 };
            mappers[id.0 as usize] = Mapper { start_s: stagger_s * (coming + 1) as f64 / 2.0, speed };
        }
        let nameless = coming.saturating_sub(absent.len());
        let nth = |nth: usize| Mapper {
            start_s: stagger_s * (nth * coming) as f64 / nameless as f64,
            speed: usual_speed,
        };
        mappers.extend((1..=nameless).map(nth));
        mappers
    }

    /// For the strategies that fix each worker's share in advance: vessels that fill in proportion to it.
    fn quotas(&self, cluster: &Cluster, mappers: &[Mapper]) -> Vec<Mapper> {
        let hand = |index: usize| self.crew.get(&NodeId(index as u32));
        let elapsed_s = (cluster.now - self.started.0).as_secs_f64();
        let quotas = if self.spec.strategy == Strategy::Equal {
            vec![1.0; mappers.len()]
        } else {
            let start = |(index, mapper): (usize, &Mapper)| match hand(index)
                .filter(|_| mapper.start_s.is_finite())
            {
                Some(hand) => Mapper { start_s: (hand.began - self.started.0).as_secs_f64(), ..*mapper },
                None => Mapper { start_s: elapsed_s + mapper.start_s, ..*mapper },
            };
            let from_the_start: Vec<_> = mappers.iter().enumerate().map(start).collect();
            one_installment(&from_the_start, self.load(cluster), cluster.settings.switch()).shares
        };
        let quota_per_byte = quotas.iter().sum::<f64>().max(1.0) / self.report.input_bytes.max(1) as f64;
        let mut taken = vec![0.0; mappers.len()];
        for attempt in self.attempts.values() {
            taken[attempt.worker.0 as usize] += weight(&attempt.split);
        }
        let vessel = |(index, mapper): (usize, &Mapper)| {
            let speed = (quotas[index] / quota_per_byte).max(1.0);
            // A worker that has sent its one installment gets only what no other can take.
            let filled = if hand(index).is_some_and(|hand| hand.sealed.is_some()) {
                1e3
            } else {
                taken[index] / speed
            };
            Mapper { start_s: if mapper.start_s.is_finite() { filled } else { f64::INFINITY }, speed }
        };
        mappers.iter().enumerate().map(vessel).collect()
    }

    /// The job's sizes, as far as they can be told.
    pub(super) fn load(&self, cluster: &Cluster) -> Load {
        let usual = cluster.yields_of(&self.spec);
        let gamma =
            if self.yielded.0 > 0 { self.yielded.1 as f64 / self.yielded.0 as f64 } else { usual.shuffle };
        let input_bytes = self.report.input_bytes as f64;
        Load { input_bytes, shuffle_bytes: input_bytes * gamma, output_bytes: input_bytes * usual.output }
    }

    fn look_for_missing_input(&mut self, cluster: &mut Cluster) {
        let is_missing = |stock: &&Stock| match &stock.holders {
            Holders::Only(holders) => {
                !stock.pieces.is_empty() && !holders.iter().any(|h| cluster.roster[*h].up)
            }
            Holders::Everyone => false,
        };
        if let Some(stock) = self.shares.stocks.iter().find(is_missing).filter(|_| cluster.coming() == 0) {
            self.miss(cluster, stock.pieces[0].file);
        }
    }

    pub(super) fn miss(&mut self, cluster: &mut Cluster, file: u32) {
        let name = &self.input.file(file).name;
        self.obstruct(cluster, format!("waiting for {name}, of which no worker that is up has a good copy"));
    }

    /// The stock that a worker should map from next: the one that the plan most wholly leaves to it. What it
    /// shares more evenly is kept for last, when it takes up the errors of the estimates.
    fn stock_for(&self, worker: NodeId) -> Option<usize> {
        let shares = &self.shares;
        let shared = shares.shared.filter(|_| !self.input.barred.contains(&worker));
        let held = shares.held.get(&worker).into_iter().flatten().copied().chain(shared);
        let claims = held.filter(|stock| shares.is_current() && !shares.stocks[*stock].pieces.is_empty());
        let claims = claims.map(|stock| (stock, shares.share(stock, worker) / shares.pools[stock].bytes));
        let (stock, claim) = claims.max_by(|a, b| a.1.total_cmp(&b.1))?;
        (claim > 0.0 || self.spec.strategy == Strategy::Installments).then_some(stock)
    }

    pub(super) fn has_input_for(&self, worker: NodeId) -> bool {
        self.stock_for(worker).is_some()
    }

    pub(super) fn map_next(&mut self, cluster: &mut Cluster, worker: NodeId) {
        let Some(stock) = self.stock_for(worker) else { return };
        let mut bytes = self.split_bytes(cluster, worker);
        if self.spec.strategy != Strategy::Installments {
            bytes = bytes.min((self.shares.share(stock, worker) as u64).max(LEAST_SPLIT_BYTES));
        }
        let split = self.cut_split(stock, worker, bytes);
        self.attempt(cluster, worker, split);
    }

    /// How much a thread of this worker should take on now.
    pub(super) fn split_bytes(&self, cluster: &Cluster, id: NodeId) -> u64 {
        let (shares, worker) = (&self.shares, &cluster.roster[id]);
        let bytes = match worker.measured_speed(&self.program.kind) {
            // The first split is the calibration: a small part of even a slow worker's share.
            None => {
                let threads = shares.mappers.len().max(1) as u64 * u64::from(worker.threads);
                (self.report.input_bytes / threads / 32).clamp(2 * LEAST_SPLIT_BYTES, 32 << 20)
            }
            // Half of the time left, so that errors shrink geometrically; but never so much that the network
            // waits long for the output, nor so little that the cutting costs more than it saves.
            Some(speed) => {
                let end_s = shares.ends.get(id.0 as usize).map_or(shares.end_s, |end| end.min(shares.end_s));
                let (left_s, whole_s) = (shares.until(cluster.now, end_s), self.map_span_s(cluster.now));
                let split_s = (left_s / 2.0).min(whole_s / 20.0).max(whole_s / 200.0).max(0.05);
                (speed / f64::from(worker.threads) * split_s)
                    .min(4.0 * worker.proven_bytes(&self.program.kind)) as u64
            }
        };
        bytes.clamp(LEAST_SPLIT_BYTES, MOST_SPLIT_BYTES).min(self.spec.split_bytes.unwrap_or(u64::MAX))
    }

    /// How long the mapping will have taken in all.
    pub(super) fn map_span_s(&self, now: Time) -> f64 {
        (now - self.started.0).as_secs_f64() + self.shares.until(now, self.shares.end_s)
    }

    /// Cuts about `bytes` from a stock that is not empty.
    pub(super) fn cut_split(&mut self, stock: usize, worker: NodeId, bytes: u64) -> Split {
        let shares = &mut self.shares;
        let pieces = &mut shares.stocks[stock].pieces;
        let mut split = pieces.pop().expect("the caller saw a piece");
        // A little more is taken rather than leave a sliver, unless the user has set the size.
        let most = (bytes + bytes / 3).min(self.spec.split_bytes.unwrap_or(u64::MAX));
        if split.range.end - split.range.start > most && self.input.is_divisible(&split) {
            let cut = split.range.start + bytes;
            pieces.push(Split { file: split.file, range: cut..std::mem::replace(&mut split.range.end, cut) });
        } else {
            shares.pieces -= 1;
        }
        let pool = &mut shares.pools[stock];
        pool.bytes = (pool.bytes - weight(&split)).max(0.0);
        if let Some((_, share)) = pool.shares.iter_mut().find(|share| share.0 == worker.0 as usize) {
            *share = (*share - weight(&split)).max(0.0);
        }
        split
    }
}

/// A split's bytes; one for an empty file, which has to be allotted too.
pub(super) fn weight(split: &Split) -> f64 {
    (split.range.end - split.range.start).max(1) as f64
}
