//! A job's history, for the dashboard and the report. It only watches: no decision reads it.
//!
//! An event costs a few additions. A worker takes 3 kB however long the job runs, so a job on 1,000
//! workers takes 3 MB, and under 1 MB once it has ended.

mod archive;
mod links;
mod series;

pub(in crate::job) use archive::Archive;

use crate::job::policy::MapView;
use crate::job::stage::partitions::PartitionTable;
use series::{Grid, Series, bucket_s};
use sluice_plan::Ledger;
use sluice_protocol::*;
use sluice_slots::{NodeId, Route};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::Range;
use std::time::Duration;

const MAX_PROGRESS_SAMPLES: usize = 256;
const MAX_FAULTS: usize = 200;
const MAX_FAULT_CHARS: usize = 300;

#[derive(Default)]
pub(in crate::job) struct Trace {
    /// When this leader began the job. A night has one trace for all its steps, so this is the first's start.
    pub since_s: Option<f64>,
    is_inherited: bool,
    /// By worker.
    tracks: Vec<Track>,
    /// By partition.
    pub partitions: Vec<PartitionHistory>,
    carried: [Series; 3],
    grid: Grid,
    plan: Option<FirstPlan>,
    pub progress: Vec<ProgressSample>,
    /// The busy slots summed over the ticks since the last sample, and the number of those.
    busy: (f64, u32),
    faults: Vec<Fault>,
    fault_count: u64,
    /// Completed transfers and their bytes, by purpose.
    pub transfers: BTreeMap<Purpose, u64>,
    pub bytes: BTreeMap<Purpose, u64>,
    pub links: links::LinkBytes,
    pub ledger: Ledger,
    /// The most bytes a second at which a thread has mapped a file that cannot be split.
    pub whole_file_speed: Option<f64>,
    /// When the last map output was reported, and when the last reduce began, in seconds from the
    /// submission.
    pub mapped_s: Option<f64>,
    pub shuffled_s: Option<f64>,
    pub waves: Vec<WaveReport>,
    /// When the job is next observed.
    pub next_look_s: f64,
}

#[derive(Clone, Default)]
struct Track {
    took_part: bool,
    map: Series,
    send: Series,
    receive: Series,
    reduce: Series,
    planned_bytes: Option<u64>,
    mapped_bytes: u64,
}

#[derive(Clone, Default)]
pub(in crate::job) struct PartitionHistory {
    bytes: u64,
    reducing_since_s: Option<f64>,
}

fn entry<T: Clone + Default>(all: &mut Vec<T>, index: u32) -> &mut T {
    if all.len() <= index as usize {
        all.resize(index as usize + 1, T::default());
    }
    &mut all[index as usize]
}

impl Trace {
    pub fn new(is_inherited: bool) -> Trace {
        let ledger = Ledger::new(if is_inherited { Cause::LeaderChange } else { Cause::Queue });
        Trace { ledger, is_inherited, ..Trace::default() }
    }

    /// Adds the work and the faults of a step that has run beside this trace's.
    pub fn absorb(&mut self, mut other: Trace) {
        for (worker, theirs) in (0..).zip(std::mem::take(&mut other.tracks)) {
            let ours = entry(&mut self.tracks, worker);
            ours.took_part |= theirs.took_part;
            ours.mapped_bytes += theirs.mapped_bytes;
            ours.map.absorb(theirs.map);
            ours.send.absorb(theirs.send);
            ours.receive.absorb(theirs.receive);
            ours.reduce.absorb(theirs.reduce);
        }
        let carried = std::mem::take(&mut other.carried);
        self.carried.iter_mut().zip(carried).for_each(|(ours, theirs)| ours.absorb(theirs));
        self.fault_count += other.fault_count;
        self.faults.append(&mut other.faults);
        self.faults.sort_by(|one, next| one.at_s.total_cmp(&next.at_s));
        self.faults.truncate(MAX_FAULTS);
        self.add_counts(other);
    }

    /// Adds only the transfers of another trace, without their times.
    pub fn add_counts(&mut self, other: Trace) {
        self.grid.absorb(&other.grid);
        self.links.absorb(other.links);
        let counts = [(&mut self.transfers, other.transfers), (&mut self.bytes, other.bytes)];
        for (ours, theirs) in counts {
            theirs
                .into_iter()
                .for_each(|(purpose, more)| *ours.entry(purpose).or_default() += more);
        }
    }

    /// Goes on with a step that has run beside this trace's last one, and has had a trace of its own until now.
    pub fn continue_with(&mut self, mut step: Trace) {
        self.partitions = std::mem::take(&mut step.partitions);
        self.waves = std::mem::take(&mut step.waves);
        self.mapped_s = step.mapped_s;
        self.shuffled_s = step.shuffled_s;
        self.absorb(step);
    }

    fn track(&mut self, worker: NodeId) -> &mut Track {
        let track = entry(&mut self.tracks, worker.0);
        track.took_part = true;
        track
    }

    pub fn mapped(&mut self, worker: NodeId, bytes: u64) {
        self.track(worker).mapped_bytes += bytes;
    }

    pub fn mapped_whole_file(&mut self, bytes: u64, took: Duration) {
        let speed = bytes as f64 / took.as_secs_f64().max(1e-6);
        self.whole_file_speed = Some(speed.max(self.whole_file_speed.unwrap_or(1.0)));
    }

    pub fn attempt_ended(&mut self, worker: NodeId, span: Range<f64>, part_of_worker: f64) {
        self.track(worker).map.add(span, part_of_worker);
    }

    /// The bytes of all segments that any stage has had for a partition.
    pub fn shuffled_to(&self, partition: Partition) -> f64 {
        self.partitions.get(partition as usize).map_or(0.0, |history| history.bytes as f64)
    }

    pub fn flushed(&mut self, partition: Partition, bytes: u64) {
        let history = entry(&mut self.partitions, partition);
        history.bytes = history.bytes.saturating_add(bytes);
    }

    /// A partition's pieces have taken its place.
    pub fn divided(&mut self, partition: Partition) {
        *entry(&mut self.partitions, partition) = Default::default();
    }

    pub fn reducing(&mut self, partition: Partition, at_s: f64) {
        entry(&mut self.partitions, partition).reducing_since_s = Some(at_s);
        self.shuffled_s = Some(at_s);
    }

    pub fn reduced(&mut self, partition: Partition, reducer: Option<NodeId>, at_s: f64) {
        let history = entry(&mut self.partitions, partition);
        if let Some((since_s, reducer)) = history.reducing_since_s.take().zip(reducer) {
            self.track(reducer).reduce.add(since_s..at_s, 1.0);
        }
    }

    /// The time for which each worker has had something to reduce, added up.
    pub fn reducing_s(&self, now_s: f64) -> f64 {
        let busy = self.tracks.iter().flat_map(|track| track.reduce.clone().means(now_s));
        busy.map(|mean| f64::from(mean.min(1.0))).sum::<f64>() * bucket_s(now_s)
    }

    /// `slots` is what it took of the core.
    pub fn transferred(&mut self, route: Route, bytes: u64, span: Range<f64>, slots: f64) {
        *self.transfers.entry(route.purpose).or_default() += 1;
        *self.bytes.entry(route.purpose).or_default() += bytes;
        let (from, to) = (route.from.node, route.to.node);
        self.track(from).send.add(span.clone(), 1.0);
        self.track(to).receive.add(span.clone(), 1.0);
        let [shuffle, remote_reads, copies] = &mut self.carried;
        match route.purpose {
            Purpose::Shuffle => {
                shuffle.add(span, slots);
                self.grid.add(from, to, bytes);
            }
            Purpose::RemoteRead => remote_reads.add(span, slots),
            _ => copies.add(span, slots),
        }
    }

    pub fn fault(&mut self, at_s: f64, worker: &str, what: impl Display) {
        self.fault_count += 1;
        if self.faults.len() < MAX_FAULTS {
            let what = what.to_string().chars().take(MAX_FAULT_CHARS).collect();
            self.faults.push(Fault { at_s, worker: worker.to_owned(), what });
        }
    }

    /// Notes how many slots are busy at a tick, and says whether it is time for another sample.
    pub fn tick(&mut self, now_s: f64, busy_slots: usize) -> bool {
        self.busy = (self.busy.0 + busy_slots as f64, self.busy.1 + 1);
        self.progress.last().is_none_or(|last| now_s - last.at_s >= bucket_s(now_s))
    }

    /// The mean of the busy slots since the last sample, if there has been a tick.
    pub fn busy_slots(&self) -> Option<f64> {
        (self.busy.1 > 0).then(|| self.busy.0 / f64::from(self.busy.1))
    }

    pub fn add_progress(&mut self, sample: ProgressSample) {
        if self.progress.len() == MAX_PROGRESS_SAMPLES {
            thin(&mut self.progress, bucket_s(sample.at_s));
        }
        self.progress.push(sample);
        self.busy = (0.0, 0);
    }

    pub fn has_plan(&self) -> bool {
        self.plan.is_some()
    }

    /// Keeps the first plan, and the bytes that it leaves to each worker.
    pub fn set_plan(&mut self, plan: FirstPlan, shares: Vec<u64>) {
        self.plan = Some(plan);
        for (worker, share) in (0..).zip(shares) {
            let track = entry(&mut self.tracks, worker);
            track.planned_bytes = Some(track.mapped_bytes + share);
        }
    }

    /// The workers' tracks, with the tasks under way drawn in until now.
    fn tracks_now(&self, view: &MapView, partitions: Option<&PartitionTable>) -> Vec<Track> {
        let (mut tracks, now_s) = (self.tracks.clone(), view.job.elapsed_s(view.now()));
        for (_, attempt) in view.attempts.iter() {
            if let Some(since) = attempt.mapping_since() {
                let (track, worker) =
                    (entry(&mut tracks, attempt.worker.0), &view.cluster.workers()[attempt.worker]);
                track.map.add(view.job.elapsed_s(since)..now_s, attempt.part_of(worker));
                track.took_part = true;
            }
        }
        for (partition, history) in (0..).zip(&self.partitions) {
            let reducing = partitions
                .map(|table| &table[partition])
                .filter(|it| it.attempts.running().is_some());
            if let Some((since_s, reducer)) =
                history.reducing_since_s.zip(reducing.and_then(|it| it.reducer))
            {
                let track = entry(&mut tracks, reducer.0);
                track.reduce.add(since_s..now_s, 1.0);
                track.took_part = true;
            }
        }
        tracks
    }

    /// The history until the sample `now`, given the partitions of the last stage.
    pub fn history(
        &self,
        view: &MapView,
        partitions: Option<&PartitionTable>,
        now: ProgressSample,
    ) -> JobTrace {
        let (cluster, now_s) = (view.cluster, now.at_s);
        let name = |worker: &NodeId| cluster.workers()[*worker].name.clone();
        // Any activity at all shows as a 1.
        let digits = |series: Series| {
            series
                .means(now_s)
                .map(|mean| char::from(b'0' + (mean * 9.0).ceil().min(9.0) as u8))
                .collect()
        };
        let lane = |(worker, track): (NodeId, Track)| WorkerTimeline {
            name: name(&worker),
            planned_bytes: track.planned_bytes,
            mapped_bytes: track.mapped_bytes,
            map: digits(track.map),
            send: digits(track.send),
            receive: digits(track.receive),
            reduce: digits(track.reduce),
        };
        let tracks = cluster.workers().ids().zip(self.tracks_now(view, partitions));
        let names = |line: &[NodeId]| line.iter().map(name).collect();
        let [shuffle, remote_reads, copies] =
            self.carried.clone().map(|series| series.means(now_s));
        JobTrace {
            since_s: self.since_s.unwrap_or(view.job.queued_for.as_secs_f64()),
            inherited: self.is_inherited,
            ended_s: None,
            delivered_s: None,
            slots: cluster.topology().slots(),
            bucket_s: bucket_s(now_s),
            plan: self.plan.clone(),
            progress: self.progress.iter().cloned().chain([now]).collect(),
            carried: shuffle.zip(remote_reads).zip(copies).map(|((a, b), c)| [a, b, c]).collect(),
            workers: tracks.filter(|(_, track)| track.took_part).map(lane).collect(),
            matrix: ShuffleMatrix {
                mappers: self.grid.senders.lines().map(names).collect(),
                reducers: self.grid.receivers.lines().map(names).collect(),
                bytes: self.grid.bytes(),
            },
            faults: self.faults.clone(),
            fault_count: self.fault_count,
        }
    }
}

/// Keeps the last sample of each bucket, so that they stay evenly spread as the buckets widen.
fn thin(samples: &mut Vec<ProgressSample>, bucket_s: f64) {
    let bucket = |sample: &ProgressSample| (sample.at_s / bucket_s) as usize;
    let merge = |all: &[ProgressSample]| ProgressSample {
        busy_slots: all.iter().map(|sample| sample.busy_slots).sum::<f64>() / all.len() as f64,
        ..all[all.len() - 1].clone()
    };
    *samples = samples.chunk_by(|a, b| bucket(a) == bucket(b)).map(merge).collect();
}
