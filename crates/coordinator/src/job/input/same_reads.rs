//! Fails a job in which two files have the same reads, as soon as all of its input is mapped.
//!
//! The [fingerprint](Fingerprint) of a run that a wider job has kept is of more reads than this job
//! selects, so it can be compared only with others of that kind. If a sample has several files and
//! both kinds of run, the kept ones are given up, and their input is mapped. A file that only its name
//! gives a sample may be any sample's.
//!
//! A map output's description has only the sums, from its worker as in a checkpoint. The sampled reads are asked for
//! just before the job could do without that worker, which by then has [ruled most of them out](FromLeader::TellReads). If
//! both the worker and the leader are lost, the map output is recomputed for the sake of its reads.
//!
//! Thousands of files take seconds to compare, so that is done [aside](crate::Policies::run_aside).

use super::*;
use rustc_hash::FxHashMap;
use sluice_protocol::encoding::{Versions, decode, encode};
use std::sync::mpsc::{Receiver, TryRecvError, channel};

/// The reads of so many files are compared in one step.
const FEW_FILES: usize = 4;

#[derive(Default)]
pub(super) struct SameReads {
    /// The abridged map outputs whose workers have yet to be asked, and those that are to be asked for now.
    untold: BTreeMap<MapOutputId, NodeId>,
    wanted: Vec<MapOutputId>,
    /// Those whose workers have yet to answer.
    asked: BTreeMap<MapOutputId, NodeId>,
    /// Brings the verdict of the comparison that is under way. There is one at a time, even if it is outdated.
    verdict: Option<Receiver<Result<Vec<Suspects>, String>>>,
    /// Whether the latest comparison is of all the map outputs in use.
    is_current: bool,
}

impl SameReads {
    pub fn are_compared(&self) -> bool {
        self.is_current && self.verdict.is_none()
    }

    pub fn begin_afresh(&mut self) {
        self.is_current = false;
    }

    /// Notes who can tell the reads of an abridged map output.
    pub fn note_holder(&mut self, id: MapOutputId, worker: NodeId) {
        self.untold.insert(id, worker);
    }

    pub fn forget_holder(&mut self, id: MapOutputId) {
        self.untold.remove(&id);
    }

    pub fn worker_left(&mut self, worker: NodeId) {
        self.untold.retain(|_, holder| *holder != worker);
        self.asked.retain(|_, holder| *holder != worker);
    }

    fn can_be_told(&self, id: MapOutputId) -> bool {
        self.untold.contains_key(&id) || self.asked.contains_key(&id)
    }
}

/// What the map outputs in use have for one sample.
#[derive(Default)]
struct Runs {
    files: usize,
    has_own: bool,
    has_foreign: bool,
}

/// The fingerprints of a map output, encoded. Their small maps would otherwise take kilobytes.
#[derive(Clone)]
pub(super) struct PackedReads {
    bytes: Arc<[u8]>,
    /// Whether they lack their sampled reads.
    pub are_abridged: bool,
    is_empty: bool,
    maker: NodeId,
}

impl PackedReads {
    /// As a worker describes them.
    pub fn sums(reads: &BTreeMap<u32, FileReads>, maker: NodeId) -> PackedReads {
        let are_abridged = reads.values().any(|file| !file.sample.is_empty());
        PackedReads { are_abridged, ..PackedReads::whole(reads, maker) }
    }

    fn whole(reads: &BTreeMap<u32, FileReads>, maker: NodeId) -> PackedReads {
        let bytes = encode(Versions::SUPPORTED.newest, reads).expect("any can be encoded");
        PackedReads { bytes: bytes.into(), are_abridged: false, is_empty: reads.is_empty(), maker }
    }

    pub fn unpack(&self) -> BTreeMap<u32, FileReads> {
        decode(Versions::SUPPORTED.newest, &self.bytes).expect("this process encoded them")
    }
}

/// All that a comparison reads.
struct Evidence {
    names: Vec<String>,
    outputs: Vec<PackedReads>,
    refuses_duplicates: bool,
}

impl Evidence {
    fn judge(self, threads: usize) -> Result<Vec<Suspects>, String> {
        let mut files = Vec::from_iter(self.names.into_iter().map(|name| (name, Vec::new())));
        for (file, reads) in self.outputs.iter().flat_map(PackedReads::unpack) {
            // Only a faulty worker names a file that the job lacks.
            if let Some((_, portions)) = files.get_mut(file as usize) {
                portions.push(reads);
            }
        }
        compare_reads_of_splits(&files, self.refuses_duplicates, threads)
    }
}

impl MapStage {
    /// Has a map output's sampled reads asked for in this step, if they are still with its worker.
    pub fn want_reads(&mut self, id: MapOutputId) {
        self.same_reads.wanted.push(id);
    }

    pub fn ask_for_reads(&mut self, cx: &mut Context) {
        let is_complete = self.is_complete();
        let SameReads { untold, wanted, asked, .. } = &mut self.same_reads;
        if is_complete {
            wanted.extend(untold.keys());
        }
        let mut by_worker = BTreeMap::<NodeId, Vec<_>>::new();
        for id in wanted.drain(..) {
            let is_needed = || cx.job.spec.refuses_equal_inputs && self.outputs.contains_key(&id);
            if let Some(worker) = untold.remove(&id).filter(|_| is_needed()) {
                by_worker.entry(worker).or_default().push(id);
                asked.insert(id, worker);
            }
        }
        for (worker, ids) in by_worker {
            cx.cluster.send(worker, FromLeader::TellReads(cx.job.id, ids));
        }
    }

    pub fn take_reads(
        &mut self,
        worker: NodeId,
        id: MapOutputId,
        reads: &BTreeMap<u32, FileReads>,
    ) {
        if self.same_reads.asked.get(&id) != Some(&worker) {
            return;
        }
        self.same_reads.asked.remove(&id);
        if let Some(output) = self.outputs.get_mut(&id).filter(|_| !reads.is_empty()) {
            output.reads = PackedReads::whole(reads, worker);
        }
    }

    /// The map outputs whose sampled reads the comparison still lacks.
    fn abridged(&self, job: &JobCore) -> impl Iterator<Item = (MapOutputId, NodeId)> {
        let needed = self.outputs.iter().take_while(|_| job.spec.refuses_equal_inputs);
        let abridged = needed.filter(|(_, output)| output.reads.are_abridged);
        abridged.map(|(id, output)| (*id, output.reads.maker))
    }

    /// Has the map outputs made again whose reads nobody can tell, once nothing else is left to map.
    pub fn recover_reads(&mut self, cx: &mut Context) {
        // Their makers may be about to report them.
        if !self.is_complete() || cx.cluster.awaits_returns() {
            return;
        }
        let is_lost = |(id, maker): &(MapOutputId, NodeId)| {
            !self.same_reads.can_be_told(*id) && !cx.job.absentees.contains(*maker)
        };
        let is_deterministic = cx.job.spec.staged.is_some_and(|staging| staging.is_deterministic);
        // In one stage the map output itself is shuffled, so no replacement can take its place.
        let is_staged = cx.job.plan.as_ref().is_some_and(|plan| plan.is_staged());
        for (id, _) in Vec::from_iter(self.abridged(cx.job).filter(is_lost)) {
            if is_deterministic && is_staged { self.recompute(id) } else { self.invalidate(id) }
        }
    }

    /// Asks for the reads that are due, and compares them once all are there.
    pub fn compare_reads(&mut self, cx: &mut Context) {
        self.ask_for_reads(cx);
        self.take_verdict(cx);
        let SameReads { asked, verdict, is_current, .. } = &self.same_reads;
        if *is_current || verdict.is_some() || !asked.is_empty() || !self.is_complete() {
            return;
        }
        if self.abridged(cx.job).next().is_some() {
            return cx.reconcile_in(RECONNECT_GRACE);
        }
        let unlike = match cx.job.spec.refuses_equal_inputs {
            true => self.files_with_unlike_runs(),
            false => Vec::new(),
        };
        if !unlike.is_empty() {
            return unlike.into_iter().for_each(|file| self.map_afresh(cx, file));
        }
        self.same_reads.is_current = true;
        let evidence = self.evidence(cx.job);
        if evidence.names.len() <= FEW_FILES || evidence.outputs.iter().all(|reads| reads.is_empty)
        {
            return self.heed_verdict(cx, evidence.judge(1));
        }
        let (sender, verdict) = channel();
        self.same_reads.verdict = Some(verdict);
        cx.cluster.run_aside(Box::new(move |threads| _ = sender.send(evidence.judge(threads))));
    }

    fn evidence(&self, job: &JobCore) -> Evidence {
        let files = 0..self.input.file_count() as u32;
        Evidence {
            names: files.map(|file| self.locality.file(file).name.clone()).collect(),
            outputs: self.outputs.values().map(|output| output.reads.clone()).collect(),
            refuses_duplicates: job.spec.refuses_equal_inputs,
        }
    }

    fn take_verdict(&mut self, cx: &mut Context) {
        let answer = match self.same_reads.verdict.as_ref().map(Receiver::try_recv) {
            None | Some(Err(TryRecvError::Empty)) => return,
            Some(answer) => answer,
        };
        self.same_reads.verdict = None;
        if self.same_reads.is_current {
            // It has got no thread, or has panicked. A panic here is put down to the job.
            let verdict = answer.unwrap_or_else(|_| self.evidence(cx.job).judge(1));
            self.heed_verdict(cx, verdict);
        }
    }

    fn heed_verdict(&mut self, cx: &mut Context, verdict: Result<Vec<Suspects>, String>) {
        self.duplicates.refusal_of_reads = verdict.as_ref().err().cloned();
        if let Some(suspects) = verdict.ok().filter(|suspects| !suspects.is_empty()) {
            self.suspect(cx, suspects);
        }
    }

    /// The files that have runs of a wider job, and a sample whose files cannot be compared.
    fn files_with_unlike_runs(&self) -> Vec<u32> {
        let (mut own, mut foreign) = (BTreeSet::new(), BTreeSet::new());
        for output in self.outputs.values() {
            for (split, is_foreign) in output.splits.iter().zip(&output.are_foreign) {
                if *is_foreign { &mut foreign } else { &mut own }.insert(split.file);
            }
        }
        if foreign.is_empty() {
            return Vec::new();
        }
        let (labellings, mut samples) = (self.labellings(), FxHashMap::<_, Runs>::default());
        for (file, labelling) in (0..).zip(&labellings) {
            for label in &labelling.labels {
                let runs = samples.entry(label).or_default();
                runs.files += 1;
                runs.has_own |= own.contains(&file);
                runs.has_foreign |= foreign.contains(&file);
            }
        }
        samples.retain(|_, runs| runs.files > 1 && runs.has_own && runs.has_foreign);
        let all = self.outputs.values().flat_map(|output| output.reads.unpack());
        let unnamed = all.filter_map(|(file, reads)| reads.named_after_file.map(|_| file));
        let unnamed = BTreeSet::from_iter(unnamed);
        let is_unnamed = |file: &u32| unnamed.contains(file);
        let own_unnamed = BTreeSet::from_iter(own.iter().copied().filter(is_unnamed));
        let is_unlike = |file: &u32| {
            let others = if is_unnamed(file) { &own } else { &own_unnamed };
            others.iter().any(|other| other != file)
                || labellings[*file as usize].labels.iter().any(|label| samples.contains_key(label))
        };
        foreign.into_iter().filter(is_unlike).collect()
    }
}
