//! The worker's half of keeping a run, and of using it again.

use super::Runner;
use crate::disk::kept::Trailer;
use crate::disk::{RunFiles, RunRecords};
use crate::executor::{Call, Services};
use crate::input::Input;
use crate::state::{Audience, FoundRuns, KeptRun, MappedRun, short_hash};
use crate::tasks::pieces::divide;
use sluice_mapreduce::kept::{Contents, ReusedRun, Rewrite};
use sluice_mapreduce::{FlushInput, Result, Run};
use sluice_protocol::*;
use sluice_store::Store;
use std::io::{self, ErrorKind};
use std::time::SystemTime;

/// A worker samples one of so many runs, which is about as much as a job maps before it is planned...
const RUNS_PER_SAMPLE: usize = 12;
/// ...but no more than this, since the job waits for it.
const MAX_SAMPLES: usize = 8;

impl Runner<'_> {
    /// Keeps the run of a map. If that fails, the job goes on without.
    pub(super) fn keep_for_later(
        &self,
        keep: KeepAs,
        key: ContentHash,
        split: &Split,
        run: &Run,
        trailer: &Trailer,
    ) -> Option<KeptRun> {
        let (range, now) = (&split.range, SystemTime::UNIX_EPOCH.elapsed());
        let name = KeptRun {
            file: keep.file,
            audience: if keep.is_for_all {
                Audience::ALL
            } else {
                Audience::of(&self.context.user)
            },
            recipe: self.recipe(key),
            start: range.start,
            end: range.end,
            bytes: 0,
            job: keep.job,
            serial: now.unwrap_or_default().as_nanos() as u64,
            is_spare: false,
        };
        let kept = self.worker.kept.add(run.path(), name, trailer);
        kept.inspect_err(|error| tracing::warn!(%error, "cannot keep a run")).ok()
    }

    fn recipe(&self, key: ContentHash) -> u128 {
        let Program { kind, revision, .. } = self.context.program();
        short_hash(&[&key.0[..], &revision.to_le_bytes(), kind.as_bytes()].concat())
    }

    /// Finds which of these runs can stand in for the job's maps. Whatever is wrong with a file is
    /// left for its maps to meet, so that the job fails just as it would have without kept runs.
    pub(super) fn offer(&mut self, files: &[(InputCheck, Vec<KeptRun>)]) -> FoundRuns<Store> {
        let mut keys: Vec<ContentHash> =
            self.call(Call::Keys, Services::default()).unwrap_or_default();
        // A store has exactly the records of its own key.
        if self.plan().is_ok_and(|plan| plan.keeps_files_apart) {
            keys.truncate(1);
        }
        let recipes = Vec::from_iter(keys.into_iter().map(|key| self.recipe(key)));
        let rank = |run: &KeptRun| recipes.iter().position(|recipe| *recipe == run.recipe);
        let mut runs = Vec::new();
        for (file, candidates) in files {
            let mut suited = Vec::from_iter(candidates.iter().filter(|run| rank(run).is_some()));
            suited.sort_by_key(|run| rank(run));
            if !suited.is_empty() {
                runs.extend(self.take_up(file, &suited, recipes[0]).unwrap_or_default());
            }
        }
        let samples = self.sample(&runs);
        FoundRuns { runs, samples }
    }

    /// The job's own maps would have the recipe `own`.
    fn take_up(
        &mut self,
        file: &InputCheck,
        runs: &[&KeptRun],
        own: u128,
    ) -> Result<Vec<MappedRun<Store>>> {
        // This also refuses a user who may not read the file.
        let input = Input::open(self.worker, self.job, &file.source, file.file_bytes)?;
        if !input.would_show_changes() {
            return Ok(Vec::new());
        }
        let (mut found, mut contents) = (Vec::new(), Vec::new());
        for &run in runs {
            // Its maker vouched for it to this job, as for the map output that it now stands for.
            let is_vouched_for = run.is_spare && run.job == self.job;
            match self.worker.kept.trailer(run) {
                Ok(Trailer { stamp, chunks_read, .. })
                    if !is_vouched_for
                        && !input.is_as_mapped(stamp.as_ref(), chunks_read.as_ref()) => {}
                Ok(trailer) => {
                    let split = Split { file: file.file, range: run.start..run.end };
                    let mapped = Mapped { content: file.content, ..trailer.mapped(split) };
                    let has_foreign_counters = run.recipe != own;
                    let accumulators =
                        Accumulators { has_foreign_counters, ..trailer.accumulators };
                    found.push((run, mapped, accumulators));
                    contents.push(trailer.contents);
                }
                Err(error) => self.drop_if_damaged(run, &error),
            }
        }
        let call = Call::Narrow { file: file.name.clone(), contents };
        let (contents, named_by_group): (Vec<Option<Contents>>, _) =
            self.call(call, Services::default())?;
        for (.., accumulators) in &mut found {
            accumulators.reads.named_by_group.clone_from(&named_by_group);
        }
        let take_up = |((name, mapped, accumulators), contents): ((_, Mapped, _), Option<_>)| {
            let contents: Contents = contents?;
            let mapped = Mapped { run_bytes: contents.bytes(), ..mapped };
            let notes = [contents.note().into()].into();
            // A job with narrow regions needs nothing of most runs.
            let attached = (!contents.is_empty()).then(|| self.worker.kept.attach(name, contents));
            let records = RunRecords::Reused(Vec::from_iter(attached.transpose().ok()?));
            let run = RunFiles { records, file_name: file.name.clone(), notes };
            Some(MappedRun { mapped, run, accumulators, kept: vec![*name], is_reused: true })
        };
        Ok(found.into_iter().zip(contents).filter_map(take_up).collect())
    }

    /// Samples a few runs and tries the job's stages on one, unless the job has its plan.
    fn sample(&mut self, runs: &[MappedRun<Store>]) -> Vec<Mapped> {
        let count = runs.len().div_ceil(RUNS_PER_SAMPLE).min(MAX_SAMPLES);
        let mut samples: Vec<Mapped> = Vec::new();
        for at in rand::seq::index::sample(&mut rand::rng(), runs.len(), count) {
            if self.plan().is_err() {
                let wants_trial = samples.iter().all(|it| it.trial.is_none());
                samples.extend(self.sample_one(&runs[at], wants_trial).ok().flatten());
            }
        }
        samples
    }

    fn sample_one(&mut self, of: &MappedRun<Store>, wants_trial: bool) -> Result<Option<Mapped>> {
        let RunRecords::Reused(kept) = &of.run.records else { return Ok(None) };
        let whole = Rewrite::plan(MapOutputId::default(), kept, |all| vec![all]).pop();
        let Some(whole) = whole else { return Ok(Some(of.mapped.clone())) };
        let (run, sample, skew_sample) = self.call(Call::Sample(whole), Services::default())?;
        let run = self.keep(run)?;
        let trial = wants_trial.then(|| self.trial(&run, &of.accumulators)).flatten();
        Ok(Some(Mapped { sample, skew_sample, trial, run_bytes: run.bytes(), ..of.mapped.clone() }))
    }

    /// Gives kept runs the job's bounds. This reads every record, and so finds any damage.
    pub(super) fn rewrite(&mut self, output: MapOutputId, runs: &[ReusedRun]) -> Result<Vec<Run>> {
        let threads = self.worker.budget.threads;
        let pieces = Rewrite::plan(output, runs, |all| divide(all, FlushInput::bytes, threads));
        self.share(pieces.into_iter().map(Call::Rewrite), |it, call| it.write(call))
    }

    /// A task has met a damaged segment, which may be one of a kept run. Such runs are deleted
    /// before the leader hears of the failure and asks for the others again.
    pub(super) fn drop_damaged_runs(&self) {
        for run in self.worker.update(|state| state.take_suspects(self.job)) {
            if let Err(error) = self.worker.kept.verify(&run) {
                self.drop_if_damaged(&run, &error);
            }
        }
    }

    fn drop_if_damaged(&self, run: &KeptRun, error: &io::Error) {
        let is_damage = [ErrorKind::NotFound, ErrorKind::InvalidData, ErrorKind::UnexpectedEof];
        if is_damage.contains(&error.kind()) || error.raw_os_error() == Some(libc::EIO) {
            tracing::warn!(%error, "a kept run is lost or damaged, and will be made again");
            self.worker.update(|state| state.drop_kept(&[*run]));
        }
    }
}
