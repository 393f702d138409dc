//! The copies that an adoption may have missed, because their workers were down.

use crate::protocol::{ContentHash, DataFile, FoundFile, Location};
use crate::{Entry, MetaState, StandIns};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

const MAX_SEARCHES: usize = 256;
const MAX_FILES: usize = 50_000;
const MAX_EQUAL_FILES: usize = 64;
const MAX_JOINED_FILES: usize = 1000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopySearch {
    pub number: u64,
    pub folder: String,
    pub by_operator: bool,
    pub workers: BTreeSet<String>,
    pub names: Vec<u64>,
    #[serde(with = "crate::protocol::encoding::since::Field::<7>")]
    pub vacancies: usize,
}

impl CopySearch {
    fn places(&self) -> impl PartialEq {
        (&self.folder, self.by_operator, &self.workers, self.vacancies)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SearchStep {
    Begin { owner: String, search: CopySearch },
    Answered { search: u64, worker: String, found: Vec<FoundFile> },
    AnsweredInPart { search: u64, worker: String, found: Vec<FoundFile> },
}

impl Entry {
    pub fn sought_on(&self, search: &CopySearch, worker: &str) -> impl Iterator<Item = &DataFile> {
        self.files_of(search).filter(move |file| may_gain_copy(file, search, worker))
    }

    pub fn files_of(&self, search: &CopySearch) -> impl Iterator<Item = &DataFile> {
        let places = search.names.iter().flat_map(|name| self.places().of_name_key(*name));
        places.map(|place| &self.dataset.files[place])
    }

    fn second_copies<'a>(
        &self,
        files: impl Iterator<Item = &'a DataFile>,
        stand_ins: &StandIns,
    ) -> Vec<(ContentHash, (u64, usize))> {
        let single = files.filter(|file| self.wanted_copies(file) == 1);
        single.filter_map(|file| stand_ins.of(file)).map(|own| (own.hash, (own.bytes, 2))).collect()
    }

    fn add_copy(&mut self, search: &CopySearch, worker: &str, copy: &FoundFile) {
        let equal = self.places().of_content(copy.bytes, copy.hash).take(MAX_EQUAL_FILES + 1);
        let equal = Vec::from_iter(equal.map(|place| (place, &self.dataset.files[place])));
        if equal.len() > MAX_EQUAL_FILES {
            return;
        }
        // The copies of two equal files might be one file on that worker's machine.
        let is_taken = |file: &DataFile| {
            file.name != copy.name
                && file.adopted_copies().any(|(holder, other)| {
                    other.stamp.stands(copy.file.stamp)
                        || holder == worker
                            && other
                                .stamp
                                .inode()
                                .is_none_or(|inode| Some(inode) == copy.file.stamp.inode())
                })
        };
        let named = equal.iter().find(|(_, file)| file.name == copy.name);
        let Some(&(place, _)) = named.filter(|_| !equal.iter().any(|(_, file)| is_taken(file)))
        else {
            return;
        };
        let file = &mut Arc::make_mut(&mut self.dataset).files[place];
        let before = file.clone();
        if (&file.name, file.hash) == (&copy.name, Some(copy.hash))
            && may_gain_copy(file, search, worker)
            && let Location::Adopted(copies) = &mut file.location
        {
            copies.push((worker.into(), copy.file.clone()));
            file.ids.extend(copy.id.clone().map(|id| (worker.into(), id)));
            self.index.replace(place, &before, file);
        }
    }
}

fn may_gain_copy(file: &DataFile, search: &CopySearch, worker: &str) -> bool {
    file.is_hashed()
        && file.by_operator == search.by_operator
        && file.adopted_copies().all(|(holder, _)| holder != worker)
}

impl MetaState {
    pub fn take_search_step(&mut self, dataset: &str, step: &SearchStep) {
        let is_old = self.replays(6);
        let Some(entry) = self.datasets.get_mut(dataset) else { return };
        match step {
            SearchStep::Begin { owner, .. } if *owner != entry.owner => {}
            SearchStep::Begin { search, .. } => {
                let mut search = search.clone();
                // It keeps the new number, so that no answer which is under way can end it.
                let joins = |last: &mut Arc<CopySearch>| {
                    !is_old
                        && last.places() == search.places()
                        && last.names.len() + search.names.len() <= MAX_JOINED_FILES
                };
                if let Some(last) = entry.searches.pop_if(joins) {
                    search.names.extend(&last.names);
                }
                let mut files = search.names.len();
                let staying =
                    entry.searches.iter().rev().take(MAX_SEARCHES - 1).take_while(|older| {
                        files += older.names.len();
                        files <= MAX_FILES
                    });
                let given_up =
                    Vec::from_iter(entry.searches.drain(..entry.searches.len() - staying.count()));
                let sought =
                    given_up.iter().filter(|_| !is_old).flat_map(|search| entry.files_of(search));
                let wanted = entry.second_copies(sought, &self.stand_ins);
                entry.history.depleted.extend(wanted);
                entry.searches.push(search.into());
            }
            SearchStep::Answered { search, worker, found }
            | SearchStep::AnsweredInPart { search, worker, found } => {
                let Some(at) = entry.searches.iter().position(|own| own.number == *search) else {
                    return;
                };
                let search = entry.searches[at].clone();
                found.iter().for_each(|copy| entry.add_copy(&search, worker, copy));
                if matches!(step, SearchStep::Answered { .. }) {
                    Arc::make_mut(&mut entry.searches[at]).workers.remove(worker);
                }
            }
        }
        // A worker that has been forgotten will not answer.
        entry.searches.retain(|search| {
            search.vacancies > 0
                || search.workers.iter().any(|worker| self.workers.contains(worker))
        });
    }

    pub fn seek_on_newcomer(&mut self, worker: &String) {
        let entries = self.datasets.values_mut().filter(|_| !self.workers.contains(worker));
        for search in
            entries.flat_map(|entry| &mut entry.searches).filter(|search| search.vacancies > 0)
        {
            let search = Arc::make_mut(search);
            search.vacancies -= 1;
            search.workers.insert(worker.clone());
        }
    }

    pub fn stop_seeking_on(&mut self, worker: &String) {
        let contents = || self.stand_ins.iter().map(|own| (own.bytes, own.hash));
        for entry in self.datasets.values_mut() {
            let searches = entry.searches.iter().filter(|search| search.workers.contains(worker));
            let is_unheard =
                entry.adoption.as_ref().is_some_and(|lazy| !lazy.answered.contains(worker));
            let sought = searches.flat_map(|search| entry.sought_on(search, worker));
            let lazy = entry
                .files_by_holders_or_content(std::iter::empty(), contents().filter(|_| is_unheard));
            let wanted = entry.second_copies(sought.chain(lazy), &self.stand_ins);
            entry.history.depleted.extend(wanted);
        }
    }
}
