//! Which outputs have been made from a data set, and which of them hold a person.
//!
//! An output holds the person if its job has read one of the person's lanes. The catalog does not have an output's
//! labels, which may be 250,000. Where a job's lanes do not tell all, a client reads those from the output itself.

use crate::persons::{Held, NameHash};
use crate::rights::access::Caller;
use crate::{Entry, JobRecord, MetaState, Origin, dataset_names, output_name};
use sluice_protocol::{
    Action, Descendant, Descendants, FilePage, Header, Input, NamedBy, Resource, name_hash,
};
use std::cell::LazyCell;
use std::collections::BTreeSet;

/// The files of a page have about so many lanes, each of which costs a microsecond or two.
const PAGE_LANES: usize = 16_384;

/// What a job's lanes show of one person.
#[derive(PartialEq)]
enum Verdict {
    Holds,
    MayHold,
    Lacks,
}

impl JobRecord {
    fn verdict_on(&self, name: NameHash, held: Option<&Held>) -> Verdict {
        let reads = &self.reads;
        let Some(held) = held else {
            return if reads.is_partial { Verdict::MayHold } else { Verdict::Lacks };
        };
        let has_own = reads.lanes.intersects(&held.own);
        let has_undivided = reads.lanes.intersects(&held.undivided);
        if !has_own && !has_undivided {
            let may_have =
                [&held.presumed, &held.doubtful].map(|lanes| reads.lanes.intersects(lanes));
            let mut guessed = reads.guessed_absent.iter().filter(|(absent, _)| **absent != name);
            let was_guessed = guessed
                .any(|(_, lanes)| lanes.intersects(&held.own) || lanes.intersects(&held.undivided));
            if may_have.contains(&true) || was_guessed { Verdict::MayHold } else { Verdict::Lacks }
        } else if reads.is_partial || !has_own && self.spec.program.labels.is_subset {
            Verdict::MayHold
        } else {
            Verdict::Holds
        }
    }
}

impl Entry {
    /// Its files from some place on.
    pub fn file_page(&self, from: u32) -> FilePage {
        let mut lanes = 0;
        let files = self.dataset.files.iter().skip(from as usize).take_while(|file| {
            let had_room = lanes < PAGE_LANES;
            lanes += 2 + match &file.labels.header {
                Header::Groups(groups) => groups.len(),
                Header::Samples(samples) => samples.len(),
                Header::Unknown => 0,
            };
            had_room
        });
        let files = files.map(|file| self.persons.list(file)).collect();
        FilePage { state: self.state(), total: self.dataset.files.len() as u32, files }
    }
}

impl MetaState {
    /// The [`Entry::sources`] of an output that is made from these inputs.
    pub(crate) fn sources_of(&self, inputs: &[Input]) -> Option<BTreeSet<String>> {
        let mut sources = BTreeSet::new();
        for entry in dataset_names(inputs).filter_map(|name| self.datasets.get(name)) {
            match entry.origin {
                Origin::Client { .. } => _ = sources.insert(entry.id()),
                Origin::Job { .. } => sources.extend(entry.sources.clone()?),
            }
        }
        Some(sources)
    }

    /// Traces a data set, and some of its labels.
    pub fn descendants(
        &self,
        entry: &Entry,
        labels: &BTreeSet<String>,
        caller: &Caller,
    ) -> Descendants {
        let id = entry.id();
        let may_edit = caller.may(self, Action::Edit, &Resource::in_catalog(&entry.dataset.name));
        let names = BTreeSet::from_iter(labels.iter().map(|label| name_hash(label)));
        let mut held = entry.persons.lanes_of(&names);
        for (name, around) in entry.persons.lanes_around_unplaced(&names) {
            let doubtful = &mut held.entry(name).or_default().doubtful;
            *doubtful = doubtful.union(&around);
        }
        let against_headers = LazyCell::new(|| entry.persons.names_against_headers());
        let recorded_sheets = LazyCell::new(|| {
            let recorded = self.jobs.iter().filter(|(job, record)| {
                record.reads.has_recorded_names
                    && record.is_committed()
                    && self.dataset_counted_by(**job).is_some_and(|counted| counted.id() == id)
            });
            Vec::from_iter(recorded.map(|(_, record)| record.spec.program.labels.names))
        });
        let contents = BTreeSet::from_iter(held.values().flat_map(|held| &held.contents).copied());
        let unrelated = LazyCell::new(|| {
            let inputs = self.datasets.values().filter(|other| other.has_lanes());
            let lacking =
                inputs.filter(|other| other.id() == id || !other.persons.may_have_had(&contents));
            BTreeSet::from_iter(lacking.map(Entry::id))
        });
        let mut jobs = Vec::new();
        let mut untraced = 0;
        for (&job, record) in &self.jobs {
            let (sources, has_paths) = match self.datasets.get(&output_name(job)) {
                Some(output) => (&output.sources, !output.input_paths.is_empty()),
                None if record.end.is_none() => {
                    let inputs = &record.spec.inputs;
                    (&self.sources_of(inputs), dataset_names(inputs).count() < inputs.len())
                }
                None => continue,
            };
            let has_lanes = record.reads.lanes.intersects(entry.persons.present_lanes());
            let is_of_dataset = sources.as_ref().map(|sources| sources.contains(&id));
            let is_of_dataset = is_of_dataset.or(has_lanes.then_some(true));
            let with_verdict = |verdict: Verdict| {
                let meant = labels.iter().filter(|label| {
                    let name = name_hash(label);
                    record.verdict_on(name, held.get(&name)) == verdict
                });
                BTreeSet::from_iter(meant.cloned())
            };
            let holds = with_verdict(Verdict::Holds);
            let is_readable = caller.may(self, Action::Read, &Resource::Job(job));
            if !(is_readable || may_edit && (is_of_dataset == Some(true) || !holds.is_empty())) {
                untraced += u32::from(may_edit && is_of_dataset.is_none());
                continue;
            }
            let has_other = |is_other: &dyn Fn(&String) -> bool| {
                has_paths
                    || sources.as_ref().is_none_or(|all| all.is_empty() || all.iter().any(is_other))
            };
            let may_hold = match is_of_dataset {
                Some(false) => BTreeSet::new(),
                None if record.reads.lanes.is_empty() => labels.clone(),
                _ => with_verdict(Verdict::MayHold),
            };
            let has_recorded_name = |label: &String| match record.spec.program.labels.names {
                _ if record.reads.has_recorded_names => true,
                NamedBy::Files | NamedBy::Pool => !against_headers.contains(&name_hash(label)),
                sheet @ NamedBy::Sheet(_) => {
                    record.reads.moved.is_empty() && recorded_sheets.contains(&sheet)
                }
                NamedBy::Unrecorded => {
                    !entry.persons.has_sheet() && !against_headers.contains(&name_hash(label))
                }
            };
            let misnamed = may_hold.iter().filter(|label| !has_recorded_name(label));
            jobs.push(Descendant {
                may_be_misnamed: misnamed.cloned().collect(),
                job,
                user: record.spec.user.clone(),
                kind: record.spec.program.kind.clone(),
                is_committed: record.end.is_some(),
                is_readable,
                is_lost: false,
                names: record.spec.program.labels.names,
                is_of_dataset,
                has_other_input: has_other(&|source| *source != id),
                may_have_copies: !contents.is_empty()
                    && has_other(&|source| !unrelated.contains(source)),
                holds,
                may_hold,
            });
        }
        Descendants {
            withdrawn: entry.persons.withdrawn_names().clone(),
            jobs,
            untraced,
            has_untraced_trash: false,
        }
    }
}
