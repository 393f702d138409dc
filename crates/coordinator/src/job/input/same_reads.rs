//! Fails a job in which two files have the same reads, as soon as all of its input is mapped.
//!
//! The [fingerprint](Fingerprint) of a run that a wider job has kept is of more reads than this job
//! selects, so it can be compared only with others of that kind. If a sample has several files and
//! both kinds of run, the kept ones are given up, and their input is mapped. A file that only its name
//! gives a sample may be any sample's.
//!
//! A checkpoint has only the sums of a map output that some worker holds, since that worker tells a new leader the rest. If
//! both are lost at once, the map output is recomputed for the sake of its reads.

use super::*;
use rustc_hash::FxHashMap;
use sluice_protocol::encoding::{Versions, decode, encode};

/// What the map outputs in use have for one sample.
#[derive(Default)]
struct Runs {
    files: usize,
    has_own: bool,
    has_foreign: bool,
}

/// The fingerprints of a map output, encoded. Their small maps would otherwise take kilobytes.
pub(super) struct PackedReads {
    bytes: Box<[u8]>,
    /// Whether a checkpoint has left out some sampled reads.
    pub are_abridged: bool,
}

impl PackedReads {
    pub fn new(reads: &BTreeMap<u32, FileReads>) -> PackedReads {
        let bytes = encode(Versions::SUPPORTED.newest, reads).expect("any can be encoded");
        PackedReads { bytes: bytes.into(), are_abridged: false }
    }

    pub fn unpack(&self) -> BTreeMap<u32, FileReads> {
        decode(Versions::SUPPORTED.newest, &self.bytes).expect("this process encoded them")
    }
}

impl MapStage {
    pub fn compare_reads(&mut self, cx: &mut Context) {
        if self.are_reads_compared || !self.is_complete() {
            return;
        }
        let abridged = self.outputs.iter().filter(|(_, output)| output.reads.are_abridged);
        let abridged = Vec::from_iter(abridged.map(|(id, _)| *id));
        if cx.job.spec.refuses_equal_inputs && !abridged.is_empty() {
            // Their makers may be about to report them.
            if !cx.cluster.awaits_returns() {
                let is_deterministic =
                    cx.job.spec.staged.is_some_and(|staging| staging.is_deterministic);
                for id in abridged {
                    if is_deterministic { self.recompute(id) } else { self.invalidate(id) }
                }
            }
            return;
        }
        self.are_reads_compared = true;
        let named = |file| (&*self.locality.file(file).name, FileReads::default());
        let mut files = Vec::from_iter((0..self.input.file_count() as u32).map(named));
        for output in self.outputs.values() {
            for (file, reads) in &output.reads.unpack() {
                // Only a faulty worker names a file that the job lacks.
                files.get_mut(*file as usize).into_iter().for_each(|(_, all)| all.absorb(reads));
            }
        }
        let refuses_duplicates = cx.job.spec.refuses_equal_inputs;
        let unlike =
            if refuses_duplicates { self.files_with_unlike_runs(&files) } else { Vec::new() };
        if !unlike.is_empty() {
            return unlike.into_iter().for_each(|file| self.map_afresh(cx, file));
        }
        self.duplicates.refusal_of_reads = compare_reads(&files, refuses_duplicates).err();
    }

    /// The files that have runs of a wider job, and a sample whose files cannot be compared.
    fn files_with_unlike_runs(&self, files: &[(&str, FileReads)]) -> Vec<u32> {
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
        let is_unnamed = |file: &u32| files[*file as usize].1.named_after_file.is_some();
        let own_unnamed = BTreeSet::from_iter(own.iter().copied().filter(is_unnamed));
        let is_unlike = |file: &u32| {
            let others = if is_unnamed(file) { &own } else { &own_unnamed };
            others.iter().any(|other| other != file)
                || labellings[*file as usize].labels.iter().any(|label| samples.contains_key(label))
        };
        foreign.into_iter().filter(is_unlike).collect()
    }
}
