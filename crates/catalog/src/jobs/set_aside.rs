//! When a job may [set a bad file aside](sluice_protocol::BadFiles), and what its record then says.
//!
//! A file is set aside only if its sample loses nothing by that: each lane of hers that the job's predecessors have
//! counted is counted again. The commit takes the file's lanes out of the job's record, so that nothing later takes
//! the output to hold them.

use crate::files::FileKeys;
use crate::persons::Losses;
use crate::{Entry, JobRecord, MetaState, dataset_names};
use sluice_protocol::{
    BadFiles, DataFile, Input, JobId, JobSpec, Labelling, Lanes, NamedBy, Since, name_hash,
};
use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;

impl JobRecord {
    /// The names of the files that it has committed without.
    pub(super) fn set_aside(&self) -> impl Iterator<Item = &String> {
        let report = self.end.iter().filter(|_| self.is_committed()).map(|(.., report)| report);
        report.flat_map(|report| report.bad_files.0.keys())
    }
}

impl MetaState {
    /// The first of these bad files that an unfinished job may not set aside. `keys` are those of all of its files.
    pub fn first_indispensable<'a>(
        &'a self,
        job: JobId,
        spec: &'a JobSpec,
        is_bad: impl Fn(&str) -> bool,
        keys: impl Fn() -> FileKeys,
    ) -> Option<&'a DataFile> {
        let keys = LazyCell::new(keys);
        // A sample may have files in several of the data sets.
        let losses = LazyCell::new(|| {
            let entries = dataset_names(&spec.inputs).filter_map(|name| self.datasets.get(name));
            Vec::from_iter(entries.map(|entry| self.losses(job, entry)))
        });
        let mut first_place = 0;
        spec.inputs.iter().find_map(|input| match input {
            Input::File(file) => {
                first_place += 1;
                let is_counted = || self.has_counted_path(spec, &keys, first_place - 1);
                (is_bad(&file.name) && is_counted()).then_some(file)
            }
            Input::Dataset(name) => {
                let entry = self.datasets.get(name)?;
                let files = entry.files_for(Some(job));
                first_place += files.len();
                let foreign = LazyCell::new(|| self.foreign_start(job, entry));
                let sheet = self.unrecorded_sheet(job);
                let mut bad = files.iter().copied().filter(|file| is_bad(&file.name));
                bad.find(|file| {
                    let has_part_in = |losses| entry.persons().has_part_in(losses, file, sheet);
                    losses.iter().any(has_part_in)
                        || foreign.as_ref().is_some_and(|(start, losses)| {
                            !start.set_aside().any(|name| *name == file.name) && has_part_in(losses)
                        })
                })
            }
        })
    }

    /// A file that is given by its path has no lanes. So this goes by its name in the user's last outputs.
    fn has_counted_path(&self, spec: &JobSpec, files: &FileKeys, place: usize) -> bool {
        let mut outputs = self.outputs_like(spec).peekable();
        let last = outputs.peek();
        last.is_some_and(|last| !last.has_names() && last.has_lost_a_file(files))
            || outputs.any(|output| output.has_counted(&files.0[place]))
    }

    /// Whether a job whose files have given these labels lacks a file of some sample of the user's last output of the same
    /// cohort, and has a further bad one. Nothing tells whose that is if it was given by its path, so it may have been meant to replace that.
    pub fn has_sample_lost_a_path(
        &self,
        spec: &JobSpec,
        files: &FileKeys,
        labellings: &[Labelling],
    ) -> bool {
        let last = self.outputs_like(spec).find(|output| output.overlaps(files, labellings));
        last.is_some_and(|last| {
            last.has_fewer_files_without_labels(files, labellings)
                && last.has_more_files_of_a_label(files, labellings)
        })
    }

    /// The job that an unfinished one's changes count from, if it has counted another data set, such as an earlier one of
    /// this name. Their lanes cannot be compared, so each of its samples may have lost one.
    fn foreign_start(&self, job: JobId, entry: &Entry) -> Option<(&JobRecord, Losses)> {
        let own = self.jobs.get(&job)?;
        let since = match own.spec.changes? {
            Since::Start => None,
            Since::Job(named) => Some(named),
            Since::LastDelivered => {
                self.start_of((&own.spec.user, &entry.dataset.name), own.lineage, job)
            }
        }?;
        let start = self.jobs.get(&since)?;
        if start.counted.as_ref().is_some_and(|counted| counted.id == entry.id()) {
            return None;
        }
        let has_sheet = matches!(own.spec.program.labels.names, NamedBy::Sheet(_));
        let samples = self.columns_of(since).unwrap_or_else(|| entry.persons().names_of_lanes());
        Some((start, Losses::of_samples(samples, has_sheet)))
    }

    /// What an unfinished job lacks of what has been counted of a data set.
    fn losses(&self, job: JobId, entry: &Entry) -> Losses {
        let Some(own) = self.jobs.get(&job) else { return Losses::default() };
        let earlier = self.predecessors(job, entry);
        // No job tells what an import has brought, or what an earlier release has counted.
        let mut stores = self.stores_of(&entry.dataset.name);
        let has_counts = !entry.links.is_empty() || stores.any(|store| store.head().is_some());
        let is_unknown = earlier.iter().any(|record| record.reads.lanes.is_empty())
            || earlier.is_empty() && has_counts;
        let counted = match is_unknown {
            true => entry.persons().lanes_of_files_after(0).difference(&own.reads.lanes),
            false => Lanes::default(),
        };
        let counted = earlier.iter().fold(counted, |all, record| all.union(&record.reads.lanes));
        let has_sheet = matches!(own.spec.program.labels.names, NamedBy::Sheet(_));
        entry.persons().losses(counted, &own.reads.lanes, &entry.files_for(Some(job)), has_sheet)
    }

    /// The committed jobs over a data set whose place this one's output takes: its user's last with the same options, the
    /// one that the data set's name stands for, and those whose samples the reader of its changes may have.
    fn predecessors(&self, job: JobId, entry: &Entry) -> Vec<&JobRecord> {
        let own = &self.jobs[&job];
        let id = entry.id();
        let all_lanes = LazyCell::new(|| entry.persons().lanes_of_files_after(0));
        let is_over_it = |record: &JobRecord| match &record.counted {
            Some(counted) => counted.id == id,
            None => record.reads.lanes.intersects(&all_lanes),
        };
        let newest_first = self.jobs.iter().rev().filter(|(_, record)| {
            record.is_committed()
                && record.spec.program.kind == own.spec.program.kind
                && is_over_it(record)
        });
        let newest = |fits: &dyn Fn(&JobRecord) -> bool| {
            newest_first.clone().map(|(_, record)| record).find(|record| fits(record))
        };
        let is_users = |record: &JobRecord| record.spec.user == own.spec.user;
        let is_whole = |record: &JobRecord| !record.spec.program.labels.is_subset;
        let is_alike = |record: &JobRecord| is_users(record) && record.lineage == own.lineage;
        let is_named =
            |record: &JobRecord| record.counted.as_ref().is_some_and(|of| of.is_named_by_it);

        let last = newest(&|record| is_whole(record) && is_alike(record))
            .or_else(|| newest(&|record| is_whole(record) && is_users(record)))
            .or_else(|| newest(&is_whole));
        let mut found = Vec::from_iter(last);
        if !is_whole(own) || last.is_none() {
            found.extend(newest(&is_users));
        }
        if is_named(own) {
            found.extend(newest(&is_named));
        }
        match own.spec.changes {
            None | Some(Since::Start) => {}
            Some(Since::Job(named)) => found.extend(self.jobs.get(&named)),
            Some(Since::LastDelivered) => {
                let since = self.start_of((&own.spec.user, &entry.dataset.name), own.lineage, job);
                let later = newest_first.take_while(|(other, _)| Some(**other) >= since);
                let had = later.filter(|(other, record)| {
                    Some(**other) == since || is_users(record) && record.may_be_applied()
                });
                found.extend(had.map(|(_, record)| record));
            }
        }
        found
    }

    /// Takes the files that a committing job has set aside out of its lanes.
    pub(crate) fn record_set_aside(&mut self, job: JobId, bad: &BadFiles) {
        let Some(record) = self.jobs.get(&job).filter(|_| !bad.is_empty()) else { return };
        let version = self.version_of(job);
        let is_counted = |file: &DataFile| {
            version.is_some_and(|(store, version)| {
                store.member_of(file).is_some_and(|member| version.members.contains(member))
            })
        };
        let all = self.input_of(job, &record.spec).unwrap_or_default();
        let named = Vec::from_iter(all.iter().filter(|file| bad.has(&file.name)));
        let mut lanes = Lanes::default();
        for entry in dataset_names(&record.spec.inputs).filter_map(|name| self.datasets.get(name)) {
            let files = entry.files_for(Some(job)).into_iter();
            for file in files.filter(|file| bad.has(&file.name) && !is_counted(file)) {
                lanes = lanes.union(&entry.persons().lanes_ever_of(file));
            }
        }
        let has_namesakes = named.len() > bad.0.len();
        self.leave_out(job, Some(lanes).filter(|_| !has_namesakes));
    }

    /// Does the same for the jobs of version 8, as far as the names of their files still tell which those were.
    pub(crate) fn record_set_aside_of_version_8(&mut self) {
        let with_bad_files = self.jobs.iter().filter(|(_, job)| job.set_aside().next().is_some());
        for job in Vec::from_iter(with_bad_files.map(|(job, _)| *job)) {
            let record = &self.jobs[&job];
            let names = BTreeSet::from_iter(record.set_aside().map(|name| name_hash(name)));
            let tables = self.datasets.values().map(Entry::persons);
            let files = tables.flat_map(|table| table.files_called(&names, &record.reads.lanes));
            let files = Vec::from_iter(files);
            let lanes = files.iter().fold(Lanes::default(), |all, (_, lanes)| all.union(lanes));
            let has_namesakes =
                BTreeSet::from_iter(files.iter().map(|(name, _)| name)).len() < files.len();
            // Another job may have stored a file after this one had found it bad.
            let stored = self.version_of(job).and_then(|(store, own)| store.lanes_of(&own.members));
            let lanes = stored.map_or(lanes.clone(), |stored| lanes.difference(&stored));
            self.leave_out(job, Some(lanes).filter(|_| !has_namesakes));
        }
    }

    /// If it is not known which lanes a job lacks, only its output can tell.
    fn leave_out(&mut self, job: JobId, lanes: Option<Lanes>) {
        let Some(record) = self.jobs.get_mut(&job) else { return };
        let reads = Arc::make_mut(&mut record.reads);
        match lanes {
            Some(lanes) => reads.lanes = reads.lanes.difference(&lanes),
            None => reads.is_partial = true,
        }
    }
}
