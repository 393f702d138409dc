//! What is known of a data set's files without going over them.

use crate::limits::{plan_size, weight};
use crate::protocol::{ContentHash, DataFile, FileKind, Location, PlainFile, Unproved};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

#[derive(Clone, Debug, Default)]
pub struct FileIndex {
    pub totals: OnceLock<Arc<Totals>>,
    pub places: OnceLock<Arc<Places>>,
}

impl PartialEq for FileIndex {
    fn eq(&self, _: &FileIndex) -> bool {
        true
    }
}

impl FileIndex {
    pub fn totals(&self, files: &[DataFile]) -> &Totals {
        self.totals.get_or_init(|| {
            let mut totals = Totals::default();
            files.iter().for_each(|file| totals.count(file, 1));
            totals.into()
        })
    }

    pub fn places(&self, files: &[DataFile]) -> &Places {
        self.places.get_or_init(|| Places::of(files).into())
    }

    pub fn edit(&mut self, removed: &[(usize, DataFile)], added: &[DataFile]) {
        if let Some(totals) = self.totals.get_mut().map(Arc::make_mut) {
            removed.iter().for_each(|(_, file)| totals.count(file, -1));
            added.iter().for_each(|file| totals.count(file, 1));
        }
        if let Some(places) = self.places.get_mut().map(Arc::make_mut) {
            places.remove(removed);
            added.iter().for_each(|file| places.push(file));
        }
    }

    pub fn replace(&mut self, place: usize, before: &DataFile, after: &DataFile) {
        if let Some(totals) = self.totals.get_mut().map(Arc::make_mut) {
            totals.count(before, -1);
            totals.count(after, 1);
        }
        if let Some(places) = self.places.get_mut().map(Arc::make_mut) {
            places.unlist(places.serials[place], before);
            places.list(places.serials[place], after);
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Totals {
    pub bytes: u128,
    pub blocks: u64,
    pub adopted: u64,
    pub plan_size: u64,
    pub weight: u64,
    pub unsettled: u64,
    pub doubtful: u64,
    pub folders: BTreeMap<String, u64>,
    pub holders: BTreeMap<u64, (Vec<String>, u64)>,
}

impl Totals {
    fn count(&mut self, file: &DataFile, sign: i64) {
        let add = |sum: &mut u64, term: u64| {
            *sum = sum.wrapping_add(term.wrapping_mul(sign.cast_unsigned()));
            *sum
        };
        self.bytes = self.bytes.wrapping_add_signed(i128::from(sign) * i128::from(file.bytes));
        add(&mut self.plan_size, plan_size(file));
        add(&mut self.weight, weight(file));
        add(&mut self.unsettled, (file.unproved != Unproved::default()).into());
        add(&mut self.doubtful, (file.hash.is_none() || file.name.ends_with(".gz")).into());
        if let Location::Blocks(blocks) = &file.location {
            add(&mut self.blocks, blocks.len() as u64);
            return;
        }
        add(&mut self.adopted, 1);
        for (_, copy) in file.adopted_copies().filter(|_| !file.by_operator) {
            let folder = folder_of(copy);
            if add(self.folders.entry(folder.into()).or_default(), 1) == 0 {
                self.folders.remove(folder);
            }
        }
        let (workers, key) = (holders_of(file), holders_key(holders_of(file)));
        if add(&mut self.holders.entry(key).or_insert_with(|| (workers.cloned().collect(), 0)).1, 1)
            == 0
        {
            self.holders.remove(&key);
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Places {
    pub serials: Vec<u64>,
    pub names: BTreeSet<(u64, u64)>,
    pub contents: BTreeSet<(ContentKey, u64)>,
    pub holders: BTreeSet<(u64, u64)>,
    pub folders: BTreeMap<String, BTreeSet<u64>>,
    pub unaligned: BTreeSet<u64>,
    pub repeats: usize,
}

pub type ContentKey = (u64, u64);

fn content_key(bytes: u64, hash: Option<ContentHash>) -> ContentKey {
    (bytes, xxh3_64(&hash.unwrap_or_default().0))
}

pub fn name_key(name: &str) -> u64 {
    xxh3_64(name.as_bytes())
}

fn holders_of(file: &DataFile) -> impl Iterator<Item = &String> {
    file.adopted_copies().map(|(worker, _)| worker)
}

fn holders_key<'a>(workers: impl Iterator<Item = &'a String>) -> u64 {
    workers.fold(0, |key, worker| xxh3_64_with_seed(worker.as_bytes(), key))
}

pub fn folder_of(copy: &PlainFile) -> &str {
    copy.path.rsplit_once('/').map_or("", |(folder, _)| folder)
}

fn serials_of<K: Ord + Copy>(set: &BTreeSet<(K, u64)>, key: K) -> impl Iterator<Item = &u64> {
    set.range((key, 0)..=(key, u64::MAX)).map(|(_, serial)| serial)
}

impl Places {
    fn of(files: &[DataFile]) -> Places {
        let keys = files.iter().map(|file| content_key(file.bytes, file.hash));
        let contents = BTreeSet::from_iter(keys.zip(0..));
        let neighbours = contents.iter().zip(contents.iter().skip(1));
        let mut places = Places {
            serials: (0..files.len() as u64).collect(),
            names: files.iter().map(|file| name_key(&file.name)).zip(0..).collect(),
            holders: files.iter().map(|file| holders_key(holders_of(file))).zip(0..).collect(),
            repeats: neighbours.filter(|(one, next)| one.0 == next.0).count(),
            contents,
            ..Places::default()
        };
        (0..).zip(files).for_each(|(serial, file)| places.list_copies(serial, file));
        places
    }

    fn places_of<'a>(
        &'a self,
        serials: impl Iterator<Item = &'a u64>,
    ) -> impl Iterator<Item = usize> {
        serials.filter_map(|serial| self.serials.binary_search(serial).ok())
    }

    pub fn of_name(&self, name: &str) -> impl Iterator<Item = usize> + use<'_> {
        self.of_name_key(name_key(name))
    }

    pub fn of_name_key(&self, key: u64) -> impl Iterator<Item = usize> {
        self.places_of(serials_of(&self.names, key))
    }

    pub fn of_content(&self, bytes: u64, hash: ContentHash) -> impl Iterator<Item = usize> {
        self.places_of(serials_of(&self.contents, content_key(bytes, Some(hash))))
    }

    fn of_holders(&self, key: u64) -> impl Iterator<Item = usize> {
        self.places_of(serials_of(&self.holders, key))
    }

    fn has_content_of(&self, file: &DataFile) -> bool {
        serials_of(&self.contents, content_key(file.bytes, file.hash)).next().is_some()
    }

    fn push(&mut self, file: &DataFile) {
        let serial = self.serials.last().map_or(0, |last| last + 1);
        self.serials.push(serial);
        self.list(serial, file);
    }

    fn remove(&mut self, removed: &[(usize, DataFile)]) {
        let serials = take_out(&mut self.serials, removed.iter().map(|(place, _)| *place));
        for ((_, serial), (_, file)) in serials.into_iter().zip(removed) {
            self.unlist(serial, file);
        }
    }

    fn list(&mut self, serial: u64, file: &DataFile) {
        self.repeats += usize::from(self.has_content_of(file));
        self.names.insert((name_key(&file.name), serial));
        self.contents.insert((content_key(file.bytes, file.hash), serial));
        self.holders.insert((holders_key(holders_of(file)), serial));
        self.list_copies(serial, file);
    }

    fn list_copies(&mut self, serial: u64, file: &DataFile) {
        let mut last_path = "";
        for (_, copy) in file.adopted_copies() {
            if std::mem::replace(&mut last_path, &copy.path) != copy.path {
                self.folders.entry(folder_of(copy).into()).or_default().insert(serial);
                self.unaligned
                    .extend((!FileKind::Alignments.matches(&copy.path)).then_some(serial));
            }
        }
    }

    fn unlist(&mut self, serial: u64, file: &DataFile) {
        self.names.remove(&(name_key(&file.name), serial));
        self.contents.remove(&(content_key(file.bytes, file.hash), serial));
        self.holders.remove(&(holders_key(holders_of(file)), serial));
        self.unaligned.remove(&serial);
        self.repeats -= usize::from(self.has_content_of(file));
        for folder in file.adopted_copies().map(|(_, copy)| folder_of(copy)) {
            let serials = self.folders.get_mut(folder);
            if serials.is_some_and(|serials| serials.remove(&serial) && serials.is_empty()) {
                self.folders.remove(folder);
            }
        }
    }
}

pub fn take_out<T>(
    list: &mut Vec<T>,
    places: impl Iterator<Item = usize> + Clone,
) -> Vec<(usize, T)> {
    let mut left = places.clone().peekable();
    let mut from = left.peek().copied().unwrap_or(list.len())..;
    let taken = list
        .extract_if(from.clone(), |_| from.next().is_some_and(|at| left.next_if_eq(&at).is_some()));
    places.zip(taken).collect()
}

impl crate::Entry {
    pub fn totals(&self) -> &Totals {
        self.index.totals(&self.dataset.files)
    }

    pub fn places(&self) -> &Places {
        self.index.places(&self.dataset.files)
    }

    pub fn files_by_holders_or_content<'a>(
        &self,
        holders: impl Iterator<Item = &'a [String]>,
        contents: impl Iterator<Item = (u64, ContentHash)>,
    ) -> impl Iterator<Item = &DataFile> {
        let held =
            holders.flat_map(|workers| self.places().of_holders(holders_key(workers.iter())));
        let equal = contents.flat_map(|(bytes, hash)| self.places().of_content(bytes, hash));
        BTreeSet::from_iter(held.chain(equal)).into_iter().map(|place| &self.dataset.files[place])
    }

    pub fn files_mut(&mut self) -> &mut Vec<DataFile> {
        self.index = FileIndex::default();
        &mut Arc::make_mut(&mut self.dataset).files
    }
}
