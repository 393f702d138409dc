//! The copies that an adoption may have missed, because their workers were down.
//!
//! An adoption that names its files needs only one copy of each. It leaves a *search* for the others, which each
//! absent worker answers when it is back. A copy is taken only if it has the hash of the file that then has its
//! name, and is otherwise noted as left out. So a search never changes what a data set holds, however late it ends.

use crate::files::file_index::name_key;
use crate::files::reject_copy;
use crate::{Entry, MetaState};
use serde::{Deserialize, Serialize};
use sluice_protocol::{DataFile, DeclaredCopies, FoundFile, Location, PlainFile};
use std::collections::BTreeSet;
use std::sync::Arc;

/// Beyond so many searches of one data set, or so many files in them, the oldest are given up. That costs only room: their files keep
/// their stand-ins.
const MAX_SEARCHES: usize = 256;
const MAX_FILES: usize = 50_000;
/// A copy is compared with each file of equal content, so it is left out if there are more.
const MAX_EQUAL_FILES: usize = 64;
/// Searches of the same places are joined up to this size.
const MAX_JOINED_FILES: usize = 1000;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopySearch {
    pub number: u64,
    pub folder: String,
    /// Whether an operator has adopted the files. Otherwise the workers look with the owner's rights.
    pub by_operator: bool,
    /// Those that have yet to answer.
    pub workers: BTreeSet<String>,
    /// Hashes of the files' names, since a file may be dropped for privacy.
    names: Vec<u64>,
    /// So many expected workers had never joined. The next newcomers are asked in their places.
    pub vacancies: usize,
}

impl CopySearch {
    pub fn new(
        number: u64,
        folder: String,
        workers: BTreeSet<String>,
        files: &[&DataFile],
    ) -> Self {
        let names = files.iter().map(|file| name_key(&file.name)).collect();
        let by_operator = files.iter().all(|file| file.by_operator);
        CopySearch { number, folder, by_operator, workers, names, vacancies: 0 }
    }

    fn places(&self) -> impl PartialEq {
        (&self.folder, self.by_operator, &self.workers, self.vacancies)
    }
}

/// What a [`Change::Search`](crate::Change::Search) does.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SearchStep {
    /// Begins a search, if the data set has this owner.
    Begin { owner: String, search: CopySearch },
    /// Takes in a worker's answer to the search with this number.
    Answered { search: u64, worker: String, found: Vec<FoundFile> },
    /// The same for an answer that may lack files, so that the worker is asked again.
    AnsweredInPart { search: u64, worker: String, found: Vec<FoundFile> },
    /// Leaves out a worker's trusted copy of the file with this name, which has been read and has other content.
    Differs { file: String, copy: (String, PlainFile) },
}

impl SearchStep {
    /// The copies that it may add.
    pub fn found(&self) -> &[FoundFile] {
        match self {
            SearchStep::Answered { found, .. } | SearchStep::AnsweredInPart { found, .. } => found,
            SearchStep::Begin { .. } | SearchStep::Differs { .. } => &[],
        }
    }
}

impl Entry {
    /// The files of a search of which this worker may have a further copy.
    pub fn sought_on(&self, search: &CopySearch, worker: &str) -> impl Iterator<Item = &DataFile> {
        self.files_of(search).filter(move |file| may_gain_copy(file, search, worker))
    }

    fn files_of(&self, search: &CopySearch) -> impl Iterator<Item = &DataFile> {
        let places = search.names.iter().flat_map(|name| self.places().of_name_key(*name));
        places.map(|place| &self.dataset.files[place])
    }

    /// Notes a copy that has the name of one of the search's files, and other content.
    fn leave_out(&mut self, search: &CopySearch, worker: &str, copy: &FoundFile) {
        let differs = |place: &usize| {
            let file = &self.dataset.files[*place];
            file.name == copy.name
                && file.hash != Some(copy.hash)
                && may_gain_copy(file, search, worker)
        };
        let place = self.places().of_name(&copy.name).find(differs);
        if let Some(place) = place {
            self.change_file(place, |file| {
                reject_copy(file, worker.into(), copy.file.clone(), true)
            });
        }
    }

    /// Forgets the copies of a file that were left out.
    pub(crate) fn forget_rivals(&mut self, name: &str) {
        let has_name = |place: &usize| self.dataset.files[*place].name == name;
        let Some(place) = self.places().of_name(name).find(has_name) else { return };
        self.change_file(place, |file| {
            file.unproved.left_out.clear();
            file.unproved.unfinished.clear();
        });
    }

    /// The file goes on wanting that copy, and so gets a stand-in for it.
    fn distrust(&mut self, name: &str, copy: &(String, PlainFile)) {
        let has_it = |place: &usize| {
            let file = &self.dataset.files[*place];
            file.name == name && file.trusted_copies().any(|trusted| trusted == copy)
        };
        let Some(place) = self.places().of_name(name).find(has_it) else { return };
        self.change_file(place, |file| {
            let Location::Adopted(copies) = &mut file.location else { return };
            copies.retain(|other| other != copy);
            if file.declared_copies == DeclaredCopies::Listed {
                file.declared_copies = DeclaredCopies::Two;
            }
            reject_copy(file, copy.0.clone(), copy.1.clone(), true);
        });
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
        let file = &self.dataset.files[place];
        if file.hash == Some(copy.hash) && may_gain_copy(file, search, worker) {
            self.change_file(place, |file| {
                if !super::copies::counts_as_copy(file, worker, copy) {
                    return;
                }
                let Location::Adopted(copies) = &mut file.location else { return };
                copies.push((worker.into(), copy.file.clone()));
                file.ids.extend(copy.id.clone().map(|id| (worker.into(), id)));
                file.unproved.forget_left_out(worker);
            });
        }
    }
}

fn may_gain_copy(file: &DataFile, search: &CopySearch, worker: &str) -> bool {
    file.is_hashed()
        && !file.proved_copies().is_empty()
        && !file.on_shared_storage
        && file.by_operator == search.by_operator
        && file.adopted_copies().all(|(holder, _)| holder != worker)
}

impl MetaState {
    pub(crate) fn take_search_step(&mut self, dataset: &str, step: &SearchStep) {
        let Some(entry) = self.datasets.get_mut(dataset) else { return };
        match step {
            SearchStep::Differs { file, copy } => entry.distrust(file, copy),
            SearchStep::Begin { owner, .. } if *owner != entry.owner => {}
            SearchStep::Begin { search, .. } => {
                let mut search = search.clone();
                // It keeps the new number, so that no answer which is under way can end it.
                let joins = |last: &mut Arc<CopySearch>| {
                    last.places() == search.places()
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
                entry.searches.drain(..entry.searches.len() - staying.count());
                entry.searches.push(search.into());
            }
            SearchStep::Answered { search, worker, found }
            | SearchStep::AnsweredInPart { search, worker, found } => {
                let Some(at) = entry.searches.iter().position(|own| own.number == *search) else {
                    return;
                };
                let search = entry.searches[at].clone();
                for copy in found {
                    entry.add_copy(&search, worker, copy);
                    entry.leave_out(&search, worker, copy);
                }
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

    /// A worker is about to be registered.
    pub(crate) fn seek_on_newcomer(&mut self, worker: &String) {
        let entries = self.datasets.values_mut().filter(|_| !self.workers.contains(worker));
        for search in
            entries.flat_map(|entry| &mut entry.searches).filter(|search| search.vacancies > 0)
        {
            let search = Arc::make_mut(search);
            search.vacancies -= 1;
            search.workers.insert(worker.clone());
        }
    }
}

#[cfg(test)]
#[test]
fn many_small_adoptions_during_one_outage_are_all_sought() {
    let (mut meta, owner) = (MetaState::default(), || String::from("ada"));
    let file = DataFile::new("a".into(), 1, None, Location::Adopted(Vec::new()));
    let dataset = sluice_protocol::Dataset {
        name: "reads".into(),
        files: vec![],
        copies: Default::default(),
    };
    meta.apply(&crate::Change::Add {
        dataset: dataset.into(),
        owner: owner(),
        token: "once".into(),
        absences: Default::default(),
    });
    for number in 0..2 * MAX_SEARCHES as u64 {
        let search = CopySearch::new(number, "/reads".into(), ["w".into()].into(), &[&file]);
        meta.workers.register("w");
        meta.take_search_step("reads", &SearchStep::Begin { owner: owner(), search });
    }
    let sought = meta.datasets["reads"].searches.iter().map(|search| search.names.len());
    assert_eq!(sought.sum::<usize>(), 2 * MAX_SEARCHES);
}
