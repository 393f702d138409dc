//! What users have done, and so what a home must have.
//!
//! A [`Timeline`] is what a catalog should know, and goes back with it. The rest of the [`Truth`] is what has
//! happened in any timeline, which no restore undoes.

use crate::cohort::Cohort;

use crate::home::Home;
use crate::home::Request;
use crate::reads::{Content, Dataset, File, FileName, Job, Lane, Life, Person, Reads};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct Truth {
    pub now: Timeline,
    pub backups: Vec<Timeline>,
    pub jobs: BTreeMap<Job, Record>,
    /// Every withdrawal and readmission, in order.
    pub consents: Vec<Consent>,
    /// The outputs that may be gone, since a user has asked for that or the documents warn of it.
    pub forfeited_outputs: BTreeSet<Job>,
    /// The same for uploads.
    pub forfeited_uploads: BTreeSet<Upload>,
    /// The step at which the catalog last went back.
    pub went_back_at: usize,
    /// Whether a clone has ever taken over. The two sides then give the same numbers to different things.
    pub was_cloned: bool,
    pub has_lost_pileups: bool,
    /// How many relabels all timelines have had.
    pub relabels: usize,
}

#[derive(Clone, Default)]
pub(crate) struct Timeline {
    /// Those that were removed stay here.
    pub cohorts: BTreeMap<Life, Cohort>,
    pub names: BTreeMap<Dataset, Life>,
    pub jobs: BTreeMap<Job, Fate>,
    /// How many of the consents it has heard of.
    pub consents_heard: usize,
    /// How many relabels it has had itself.
    pub relabels: usize,
    /// The withdrawals that it has lost, each by its data set just afterwards, and the last life in which it holds again.
    pub awaited: BTreeMap<(Dataset, Person), (Cohort, Option<Life>)>,
    /// The backups that have led to it.
    pub ancestors: BTreeSet<usize>,
    /// The jobs whose outputs may be gone only here, since another timeline has purged what this one had made of them.
    pub purged: BTreeSet<Job>,
}

#[derive(Clone)]
pub(crate) struct Consent {
    pub dataset: Dataset,
    pub person: Person,
    /// The data set just after a withdrawal. A readmission has none.
    pub then: Option<Cohort>,
    /// Whether it begins a withdrawal. Any other only adds to one, or repeats it.
    pub is_first: bool,
    pub life: Life,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Upload {
    pub life: Life,
    pub name: FileName,
    pub content: Content,
}

/// How far a job has come in one timeline.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Fate {
    Running,
    Kept,
    /// Its output has expired less than seven days ago.
    Expired,
    Gone,
}

/// What is fixed when a job is accepted.
pub(crate) struct Record {
    pub request: Request,
    /// What its output is made of.
    pub reads: Reads,
    /// Those, and for a version of a store all else that its files then counted for.
    pub relies_on: Reads,
    /// Those, what it left out of its files only by a name, and the files of which it left out all.
    pub touches: Reads,
    pub uploads: Vec<Upload>,
    /// The data set that it reads, unless it reads an output.
    pub life: Option<Life>,
}

impl Record {
    pub fn is_version(&self) -> bool {
        matches!(self.request, Request::Over(_, kind) if kind.is_on_store())
    }
}

impl Timeline {
    pub fn cohort(&mut self, dataset: Dataset) -> Option<&mut Cohort> {
        self.cohorts.get_mut(self.names.get(&dataset)?)
    }

    /// The jobs with this fate, the latest first.
    pub fn jobs_that_are(&self, fate: Fate) -> Vec<Job> {
        let fitting = self.jobs.iter().rev().filter(|(_, own)| **own == fate);
        fitting.map(|(job, _)| *job).collect()
    }

    pub fn uploads(&self) -> BTreeSet<Upload> {
        self.names.values().flat_map(|life| self.cohorts[life].uploads()).collect()
    }
}

impl Truth {
    /// Whether an unfinished job has such a request.
    pub fn is_being_read(&self, is_input: impl Fn(Request) -> bool) -> bool {
        self.now.jobs_that_are(Fate::Running).iter().any(|job| is_input(self.jobs[job].request))
    }

    /// Notes each withdrawal from a data set that differs from what it was `before`.
    pub fn note_consents(&mut self, dataset: Dataset, before: &Cohort) {
        let Some(after) = self.now.cohort(dataset) else { return };
        for person in Person::WITHDRAWABLE {
            if before.withdrawal_and_drops(person) != after.withdrawal_and_drops(person) {
                let then = after.withdrawals.contains_key(&person).then(|| after.clone());
                let is_first = !before.withdrawals.contains_key(&person);
                self.consents.push(Consent { dataset, person, then, is_first, life: after.life });
            }
        }
        self.now.consents_heard = self.consents.len();
    }

    /// Notes that a user has taken a file out. If it had only withdrawn people, that is news of their withdrawals.
    pub fn note_removal(&mut self, dataset: Dataset, file: Option<File>) {
        let Some((cohort, file)) = self.now.cohort(dataset).zip(file) else { return };
        for person in cohort.persons_of_spared(file.content) {
            let then = Some(cohort.clone());
            self.consents.push(Consent {
                dataset,
                person,
                then,
                is_first: false,
                life: cohort.life,
            });
        }
        self.now.consents_heard = self.consents.len();
    }

    /// Makes the withdrawals again that this timeline has lost, and says how many. A lost readmission cancels a lost
    /// withdrawal. It is made again in its own data set, unless a clone has taken over, which knows of no loss.
    pub fn recall(&mut self, home: &impl Home, is_clone: bool) -> usize {
        for cohort in self.now.cohorts.values_mut() {
            let life = cohort.life;
            let others = self.backups.iter().filter_map(|backup| backup.cohorts.get(&life));
            others.for_each(|other| cohort.recall_sheets(other));
        }
        let lost = &self.consents[self.now.consents_heard..];
        let latest =
            BTreeMap::from_iter(lost.iter().map(|lost| ((lost.dataset, lost.person), &lost.then)));
        let last = BTreeMap::from_iter(lost.iter().map(|lost| ((lost.dataset, lost.person), lost)));
        for lost in last.into_values().filter(|lost| lost.then.is_none() && !is_clone) {
            let cohort = self.now.cohort(lost.dataset).filter(|cohort| cohort.life == lost.life);
            if let Some(cohort) = cohort.filter(|it| it.withdrawals.contains_key(&lost.person)) {
                cohort.readmit(lost.person);
            }
        }
        let mut recalled = 0;
        for ((dataset, person), then) in latest {
            let life = self.now.names.get(&dataset).copied();
            match then {
                Some(then) => self.now.awaited.insert((dataset, person), (then.clone(), life)),
                None => self.now.awaited.remove(&(dataset, person)),
            };
            let Some((cohort, then)) = self.now.cohort(dataset).zip(then.as_ref()) else {
                continue;
            };
            let of_dataset = lost.iter().filter(|lost| lost.dataset == dataset);
            let has_begun = of_dataset.clone().any(|lost| lost.person == person && lost.is_first);
            // A withdrawal from an earlier data set of the name need not reach this one because it was repeated.
            if has_begun || then.life == cohort.life || home.is_withdrawn(dataset, person) {
                // What was withdrawn from this very data set may stay so, whatever came later in another of its name.
                let of_person = of_dataset.clone().rev().filter(|lost| lost.person == person);
                let mut since_readmission = of_person.map_while(|lost| lost.then.as_ref());
                if then.life != cohort.life
                    && let Some(own) = since_readmission.find(|own| own.life == cohort.life)
                    && let Some(found) = home.files(dataset)
                {
                    let gone = cohort.files.iter().filter(|(name, _)| !found.contains_key(name));
                    let gone = BTreeSet::from_iter(gone.map(|(_, file)| file.content));
                    let (_, theirs) =
                        own.withdrawal_and_drops(person).expect("it is of a withdrawal");
                    let dropped = &(&gone & &BTreeSet::from_iter(theirs)) - &then.barred;
                    if !dropped.is_empty() {
                        cohort.recall(person, own, &dropped);
                    }
                }
                let mut dropped = then.barred.clone();
                if of_dataset
                    .filter_map(|lost| lost.then.as_ref())
                    .any(|other| other.life != then.life)
                {
                    dropped.clear();
                }
                cohort.recall(person, then, &dropped);
                recalled += 1;
            }
        }
        self.now.consents_heard = self.consents.len();
        recalled
    }

    /// A withdrawal outlasts a restore also if its owner has to make the data set again, and gives it the person's reads.
    pub fn follow_returned_reads(&mut self, dataset: Dataset) {
        let Timeline { cohorts, names, awaited, .. } = &mut self.now;
        let Some(cohort) = names.get(&dataset).and_then(|life| cohorts.get_mut(life)) else {
            return;
        };
        let present = BTreeSet::from_iter(cohort.files.values().map(|file| file.content));
        for ((_, person), (then, life)) in awaited.iter_mut().filter(|(key, _)| key.0 == dataset) {
            if *life != Some(cohort.life) && !then.withdrawn_contents(*person).is_disjoint(&present)
            {
                cohort.recall(*person, then, &BTreeSet::new());
                *life = Some(cohort.life);
            }
        }
    }

    pub fn is_owed(&self, job: Job) -> bool {
        !self.forfeited_outputs.contains(&job) && !self.now.purged.contains(&job)
    }

    /// Whether another timeline may have added this content or read its header, and so may know its reads by numbers that this one never had.
    pub fn was_added_elsewhere(&self, lane: Lane) -> bool {
        let cohort = &self.now.cohorts[&lane.life];
        let own = &cohort.additions;
        if cohort.is_lazy && self.went_back_at > 0 {
            return true;
        }
        let others = self.backups.iter().filter_map(|backup| backup.cohorts.get(&lane.life));
        others
            .flat_map(|other| &other.additions)
            .any(|(step, content)| *content == lane.content && !own.contains_key(step))
    }

    /// Gives up those of the outputs that this timeline does not keep for which `is_forfeited` holds.
    pub fn forfeit(&mut self, is_forfeited: impl Fn(Job, &Record) -> bool) {
        for (job, record) in &self.jobs {
            let is_kept = matches!(self.now.jobs.get(job), Some(Fate::Running | Fate::Kept));
            if !is_kept && is_forfeited(*job, record) {
                self.forfeited_outputs.insert(*job);
            }
        }
    }

    /// Gives up what is not kept, and relies on something that a user has taken away in this timeline.
    pub fn forfeit_what_users_have_erased(&mut self) {
        let now = self.now.clone();
        // The two sides of a clone give equal numbers to different lanes.
        let may_be_mistaken = self.was_cloned && !self.consents.is_empty();
        self.forfeit(|job, record| {
            let is_erased = |lane: &Lane| {
                let withdrawal =
                    now.cohorts.get(&lane.life).and_then(|cohort| cohort.withdrawal_of(*lane));
                let asked_at = withdrawal.and_then(|withdrawal| withdrawal.asked_at);
                match now.jobs.contains_key(&job) {
                    true => withdrawal.is_some(),
                    // It is of a lost history, which may have readmitted the person.
                    false => asked_at.is_some_and(|step| step > job.0),
                }
            };
            let at_stake =
                if now.jobs.contains_key(&job) { &record.reads } else { &record.touches };
            let is_removed = |life: Life| {
                now.cohorts.contains_key(&life) && now.names.values().all(|other| *other != life)
            };
            may_be_mistaken
                || at_stake.iter().any(is_erased)
                || record.is_version() && record.life.is_some_and(is_removed)
        });
    }
}
