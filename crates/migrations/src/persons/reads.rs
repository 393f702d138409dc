//! Works out which lanes the old jobs have read.
//!
//! That is exact for an output of all samples which has a record of its files. Any other output may have any lane of
//! its data sets, and only its own list of samples can tell more.

use sluice_catalog::persons::Persons;
use sluice_catalog::{MetaState, Reads};
use sluice_protocol::{ContentHash, JobId, Lanes, name_hash};
use sluice_v7 as v7;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use v7::cohort::MemberKey;

/// The only kind of job that left withdrawn reads out.
const KIND_WITH_SAMPLES: &str = "variants";

/// One data set, and what old outputs have called its files.
struct Source<'a> {
    old: &'a v7::Entry,
    id: String,
    persons: &'a Persons,
    by_member: HashMap<[u8; 16], Lanes>,
    by_alias: HashMap<v7::protocol::ContentHash, Lanes>,
    /// The lanes of each person who has ever been withdrawn.
    of_withdrawn: BTreeMap<u64, Lanes>,
}

pub fn convert(old: &v7::MetaState, new: &mut MetaState) {
    let sources =
        old.datasets.iter().filter_map(|(name, entry)| Source::new(entry, new.datasets.get(name)?));
    let sources = Vec::from_iter(sources);
    let all = Vec::from_iter(
        old.jobs.iter().map(|(job, record)| (*job, reads_of(old, *job, record, &sources))),
    );
    for (job, reads) in all {
        let Some(record) = new.jobs.get_mut(&JobId(job.0)) else { continue };
        record.reads = Arc::new(reads);
        let spec = record.spec.clone();
        let before = &old.jobs[&job].spec.program.labels;
        if !before.marked_files.is_empty() || !before.sheet_lines.is_empty() {
            let mut files = new
                .label_rules(&spec.program, sluice_catalog::dataset_names(&spec.inputs))
                .files
                .clone();
            files.retain(|file, _| {
                before.marked_files.contains_key(file) || before.sheet_lines.contains_key(file)
            });
            new.jobs.entry(JobId(job.0)).and_modify(|record| {
                Arc::make_mut(&mut Arc::make_mut(&mut record.spec).program.labels).files = files;
            });
        }
    }
}

fn reads_of(
    old: &v7::MetaState,
    job: v7::protocol::JobId,
    record: &v7::JobRecord,
    all: &[Source<'_>],
) -> Reads {
    let ids = match old.datasets.get(&v7::output_name(job)) {
        Some(output) => output.sources.clone(),
        None if record.end.is_none() => old.sources_of(&record.spec.inputs),
        None => return Reads::default(),
    };
    let program = &record.spec.program;
    let mut reads = Reads::default();
    reads.is_partial = program.labels.is_subset || ids.is_none();
    for source in
        all.iter().filter(|source| ids.as_ref().is_none_or(|ids| ids.contains(&source.id)))
    {
        let (known, is_all) = source.files_of(old, job, record);
        let lanes = match is_all || ids.is_none() {
            true => known,
            false => source.persons.lanes_of_files_after(0),
        };
        reads.is_partial |= !is_all;
        let absent = match program.kind == KIND_WITH_SAMPLES {
            true => source.absent_from(job),
            false => Lanes::default(),
        };
        reads.lanes = reads.lanes.union(&lanes.difference(&absent));
    }
    reads
}

impl<'a> Source<'a> {
    fn new(old: &'a v7::Entry, new: &'a sluice_catalog::Entry) -> Option<Source<'a>> {
        let persons = new.persons();
        if persons.recorded_files() == 0 {
            return None;
        }
        let mut by_member = HashMap::new();
        let mut by_alias = HashMap::new();
        let withdrawals = &old.withdrawals;
        let former = withdrawals.former.iter().map(|(_, file)| file);
        for file in
            former.chain(withdrawals.current.values().flat_map(|withdrawal| &withdrawal.files))
        {
            let Some(content) = file.contents.first() else { continue };
            let lanes = persons.lanes_of_content(ContentHash(content.0), file.name);
            // One of which nobody knows whose it was must not pass for known.
            if !lanes.is_empty() {
                by_member.extend(file.members.iter().map(|key| (*key, lanes.clone())));
                by_alias.extend(file.aliases.iter().map(|alias| (*alias, lanes.clone())));
            }
        }
        for (file, converted) in old.kept_files().zip(new.kept_files()) {
            let lanes = persons.lanes_of_file(converted);
            by_member.extend(MemberKey::of(file).map(|key| (key.0, lanes.clone())));
            let aliases = v7::withdrawals::aliases(&[file], &|files| old.file_keys(files));
            by_alias.extend(aliases.into_iter().map(|alias| (alias, lanes.clone())));
        }
        let ended = withdrawals.ended.iter().map(|(label, _)| *label);
        let labels = BTreeSet::from_iter(withdrawals.current.keys().copied().chain(ended));
        let of_withdrawn = persons
            .lanes_of(&labels)
            .into_iter()
            .map(|(label, held)| (label, held.own.union(&held.presumed)));
        Some(Source {
            old,
            id: old.id(),
            persons,
            by_member,
            by_alias,
            of_withdrawn: of_withdrawn.collect(),
        })
    }

    /// The lanes of the files that a job is known to have read, and whether it has read no others.
    fn files_of(
        &self,
        old: &v7::MetaState,
        job: v7::protocol::JobId,
        record: &v7::JobRecord,
    ) -> (Lanes, bool) {
        let is_input =
            v7::dataset_names(&record.spec.inputs).any(|name| *name == self.old.dataset.name);
        let found = if is_input {
            let files = self.old.files_for(Some(job)).into_iter();
            let lanes = |file: &v7::protocol::DataFile| {
                let content = ContentHash(file.hash?.0);
                Some(self.persons.lanes_of_content(content, name_hash(&file.name)))
            };
            Vec::from_iter(files.map(|file| lanes(file).filter(|lanes| !lanes.is_empty())))
        } else if let Some((store, version)) = old.version_of(job) {
            let keys = store.keys(&version.members).into_values();
            keys.map(|key| self.by_member.get(&key.0).cloned()).collect()
        } else if let Some((_, provenance)) = old.base(job) {
            provenance.labels().map(|(key, _)| self.by_alias.get(key).cloned()).collect()
        } else {
            vec![None]
        };
        let lanes = found.iter().flatten().flat_map(Lanes::iter).collect();
        (lanes, found.iter().all(Option::is_some))
    }

    /// The lanes of those who were withdrawn when a job was accepted.
    fn absent_from(&self, job: v7::protocol::JobId) -> Lanes {
        let withdrawals = &self.old.withdrawals;
        let current =
            withdrawals.current.iter().filter(|(_, withdrawal)| withdrawal.last_job < job);
        let ended = withdrawals.ended.iter().filter(|(_, jobs)| jobs.contains(&job));
        let labels = current.map(|(label, _)| label).chain(ended.map(|(label, _)| label));
        labels.filter_map(|label| self.of_withdrawn.get(label)).flat_map(Lanes::iter).collect()
    }
}
