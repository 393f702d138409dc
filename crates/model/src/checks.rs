//! The promises, and those of their checks that follow every step.

use crate::home::{Home, Place};
use crate::reads::{Dataset, Life, Person, Reads};
use crate::truth::{Fate, Truth, Upload};
use std::collections::BTreeMap;

/// What the model checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// A sound request is carried out.
    NoRefusal,
    /// An output or a file that nobody has removed can be read, also after a restore of any backup that has it.
    NoLoss,
    /// An output is made of just what its job was to read, and so of nobody who was withdrawn by then.
    RightAnswer,
    /// A night reads no file that its store has counted, since that may be archived.
    NoRecount,
    /// A sheet that gives recorded reads to another person is refused.
    NoSilentRelabel,
    /// Once a data set has a sheet, nobody is withdrawn by a header that no sheet has seen, unless the user confirms it.
    NoGuess,
    /// A data set has the files that users have put there, less those that have only withdrawn people.
    RightFiles,
    /// A withdrawal lists just the outputs that hold the person.
    RightList,
    /// Once no output holds a withdrawn person, no blob that was made of them is in use or in the trash.
    Erasure,
    /// No number stands for two things.
    NoNumberRecurs,
    /// The home's own invariants hold, and its upkeep comes to an end.
    Invariants,
}

/// How a promise was broken.
#[derive(Clone, Debug)]
pub struct Broken {
    /// The promise.
    pub promise: Promise,
    /// What was seen.
    pub how: String,
}

impl Promise {
    pub(crate) fn broken(self, how: String) -> Broken {
        Broken { promise: self, how }
    }

    pub(crate) fn require(self, holds: bool, how: impl FnOnce() -> String) -> Result<(), Broken> {
        if holds { Ok(()) } else { Err(self.broken(how())) }
    }
}

pub(crate) fn check_files(truth: &Truth, home: &impl Home) -> Result<(), Broken> {
    for dataset in [Dataset::Cohort, Dataset::Other] {
        let life = truth.now.names.get(&dataset).copied();
        let wanted = life.map(|life| &truth.now.cohorts[&life].files);
        let found = home.files(dataset);
        Promise::RightFiles.require(found.as_ref() == wanted, || {
            format!("{dataset:?} has {found:?}, and should have {wanted:?}")
        })?;
        let Some(life) = life else { continue };
        for upload in truth.now.cohorts[&life].uploads() {
            let is_there = truth.forfeited_uploads.contains(&upload)
                || home.can_read_file(dataset, upload.name);
            Promise::NoLoss.require(is_there, || format!("{upload:?} cannot be read"))?;
        }
    }
    Ok(())
}

pub(crate) fn check_outputs(truth: &Truth, home: &impl Home) -> Result<(), Broken> {
    for job in truth.now.jobs_that_are(Fate::Kept) {
        let wanted = &truth.jobs[&job].reads;
        match home.read(job) {
            Ok(found) => Promise::RightAnswer.require(found == *wanted, || {
                format!("{job:?} is made of {found:?}, and should be of {wanted:?}")
            })?,
            Err(_) if !truth.is_owed(job) => {}
            Err(why) => {
                return Err(Promise::NoLoss.broken(format!("{job:?} cannot be read: {why}")));
            }
        }
    }
    Ok(())
}

/// The lanes that must be erased once a home has done its upkeep.
///
/// A withdrawal from before the catalog went back is not among them. A newer backup may need those lanes, so the
/// documents ask for it to be repeated. They also ask for a purge of what a clone or a lost history knew by other numbers.
pub(crate) fn lanes_to_erase(truth: &Truth) -> Reads {
    let mut lanes = Reads::new();
    if truth.was_cloned || !truth.now.jobs_that_are(Fate::Running).is_empty() {
        return lanes;
    }
    let outputs = [Fate::Kept, Fate::Expired].map(|fate| truth.now.jobs_that_are(fate)).concat();
    for cohort in truth.now.cohorts.values() {
        for withdrawal in cohort.withdrawals.values() {
            let theirs = &withdrawal.asked_for;
            let is_held = outputs.iter().any(|job| !truth.jobs[job].relies_on.is_disjoint(theirs));
            if withdrawal.asked_at > Some(truth.went_back_at) && !is_held {
                lanes.extend(theirs.iter().filter(|lane| !truth.was_added_elsewhere(**lane)));
            }
        }
    }
    lanes
}

/// The names for which a catalog has no use, whether they were withdrawn or only given to reads that have left. It may have
/// those in the header of a present file, and of a person who is counted. A job or an output may need any.
pub(crate) fn names_to_erase(truth: &Truth) -> Vec<Person> {
    let has_jobs =
        [Fate::Running, Fate::Kept].iter().any(|fate| !truth.now.jobs_that_are(*fate).is_empty());
    let is_of_use = |name: &Person| {
        truth.now.cohorts.values().any(|cohort| {
            let mut lanes = cohort.files.values().flat_map(|file| file.content.lanes(cohort.life));
            lanes.any(|lane| {
                lane.declared() == *name
                    || cohort.holders[&lane] == *name && cohort.withdrawal_of(lane).is_none()
            })
        })
    };
    Person::WITHDRAWABLE.into_iter().filter(|name| !has_jobs && !is_of_use(name)).collect()
}

pub(crate) fn check_erasure(truth: &Truth, erased: &Reads, home: &impl Home) -> Result<(), Broken> {
    let uploads = truth.now.uploads();
    let is_listed = |life: Life, reads: &Reads| {
        let is_it = |upload: &Upload| {
            upload.life == life && upload.content.lanes(life).eq(reads.iter().copied())
        };
        uploads.iter().any(is_it)
    };
    for blob in home.blobs().into_iter().filter(|blob| blob.place != Place::SetAside) {
        let Some(lane) = blob.reads.intersection(erased).next() else { continue };
        // A file that has somebody else stays whole.
        Promise::Erasure.require(blob.is_upload && is_listed(lane.life, &blob.reads), || {
            format!("{} has {lane:?}, and is {:?}", blob.name, blob.place)
        })?;
    }
    Ok(())
}

/// What each number has stood for, by its series.
#[derive(Default)]
pub(crate) struct Numbers(BTreeMap<(&'static str, u128), String>);

impl Numbers {
    pub fn check(&mut self, home: &impl Home) -> Result<(), Broken> {
        for number in home.numbers() {
            let first = self
                .0
                .entry((number.series, number.value))
                .or_insert_with(|| number.meaning.clone());
            Promise::NoNumberRecurs.require(*first == number.meaning, || {
                format!("{} {} was {first}, and is {}", number.series, number.value, number.meaning)
            })?;
        }
        Ok(())
    }
}
