//! What is known of a data set's files without going over them.
//!
//! A cohort may have a million files, and the leader has one thread. So an edit finds its files by name, and a
//! submission is judged by sums. Both follow from the list, and neither is stored: each is made when it is first
//! needed, follows every edit, and is dropped by any other change to the files.
//!
//! Some steps still go over all files: a drop or a replacement, a scheduler's start, a withdrawal, a relabel, and a job
//! that has a sample sheet, chooses samples or runs without the store. So does each job of a data set that has equal
//! or gzipped files, some without a hash, or some that a withdrawn sample shares.

use crate::bounds::limits::{plan_size, weight};
use crate::files::copy_lists::CopyLists;
use crate::files::is_paired;
use crate::files::last_reading::LastReading;
use rustc_hash::FxHashMap;
use sluice_protocol::{
    ContentHash, DataFile, DeclaredCopies, FileKind, Location, PlainFile, Unproved,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// To index or to copy so many files takes some milliseconds.
const MANY_FILES: usize = 5000;

#[derive(Clone, Debug, Default)]
pub(crate) struct FileIndex {
    totals: OnceLock<Arc<Totals>>,
    places: OnceLock<Arc<Places>>,
    /// The places of the files that have copies which are not known to be equal, in ascending order.
    unsettled: OnceLock<Arc<Vec<usize>>>,
    copy_lists: OnceLock<Arc<CopyLists>>,
    pub last_reading: LastReading,
}

fn is_unsettled(file: &DataFile) -> bool {
    file.unproved != Unproved::default()
}

/// It adds nothing to the list that it is of.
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

    pub fn copy_lists(&self, files: &[DataFile]) -> &CopyLists {
        self.copy_lists.get_or_init(|| CopyLists::of(files).into())
    }

    fn unsettled(&self, files: &[DataFile]) -> &[usize] {
        self.unsettled.get_or_init(|| {
            Arc::new((0..files.len()).filter(|place| is_unsettled(&files[*place])).collect())
        })
    }

    /// Follows an edit that took files out of these ascending places, and appended others.
    pub fn edit(&mut self, removed: &[(usize, DataFile)], added: &[DataFile]) {
        if added.iter().any(is_unsettled) {
            self.unsettled.take();
        } else if let Some(unsettled) = self.unsettled.get_mut().map(Arc::make_mut) {
            unsettled.retain_mut(|place| {
                let Err(before) = removed.binary_search_by_key(place, |(gone, _)| *gone) else {
                    return false;
                };
                *place -= before;
                true
            });
        }
        if let Some(totals) = self.totals.get_mut().map(Arc::make_mut) {
            removed.iter().for_each(|(_, file)| totals.count(file, -1));
            added.iter().for_each(|file| totals.count(file, 1));
        }
        if let Some(places) = self.places.get_mut().map(Arc::make_mut) {
            places.remove(removed);
            added.iter().for_each(|file| places.push(file));
        }
        if let Some(lists) = self.copy_lists.get_mut().map(Arc::make_mut) {
            removed.iter().for_each(|(_, file)| lists.remove(file));
            added.iter().for_each(|file| lists.add(file));
        }
    }

    /// Follows a change to the file in one place.
    fn replace(&mut self, place: usize, before: &DataFile, after: &DataFile) {
        if is_unsettled(before) != is_unsettled(after) {
            self.unsettled.take();
        }
        if let Some(totals) = self.totals.get_mut().map(Arc::make_mut) {
            totals.count(before, -1);
            totals.count(after, 1);
        }
        if let Some(places) = self.places.get_mut().map(Arc::make_mut) {
            places.unlist(places.serials[place], before);
            places.list(places.serials[place], after);
        }
        if let Some(lists) = self.copy_lists.get_mut().map(Arc::make_mut) {
            lists.remove(before);
            lists.add(after);
        }
    }
}

/// Sums over a data set's files.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Totals {
    pub bytes: u128,
    /// The blocks of the uploaded files, and the number of the other files.
    pub blocks: u64,
    pub adopted: u64,
    /// Those of the others that have [no copy](Location::Archived).
    pub archived: u64,
    /// See [`plan_size`] and [`weight`].
    pub plan_size: u64,
    pub weight: u64,
    /// The adopted files that have two copies, or are declared to.
    pub(crate) paired: u64,
    /// Those that are declared to need only one.
    pub single: u64,
    /// The files that may be duplicates whatever their hashes say, since they have none or are gzipped.
    doubtful: u64,
    /// How many adopted copies lie in each folder, leaving out those that an operator has adopted.
    pub(crate) folders: BTreeMap<String, u64>,
    /// By their keys.
    holders: BTreeMap<u64, HolderGroup>,
}

/// The adopted files whose copies are on one list of workers, and that should have one number of them.
#[derive(Clone, Debug, PartialEq)]
pub struct HolderGroup {
    pub workers: Vec<String>,
    pub wanted_copies: usize,
    /// Whether the files lie on shared storage, and those workers have only hashed them.
    pub is_shared: bool,
    pub files: u64,
}

impl Totals {
    pub fn holders(&self) -> impl Iterator<Item = &HolderGroup> {
        self.holders.values()
    }

    /// Adds a file if the `sign` is 1, and takes it out if that is -1.
    fn count(&mut self, file: &DataFile, sign: i64) {
        let add = |sum: &mut u64, term: u64| {
            *sum = sum.wrapping_add(term.wrapping_mul(sign.cast_unsigned()));
            *sum
        };
        self.bytes = self.bytes.wrapping_add_signed(i128::from(sign) * i128::from(file.bytes));
        add(&mut self.plan_size, plan_size(file));
        add(&mut self.weight, weight(file));
        add(&mut self.paired, is_paired(file).into());
        add(&mut self.single, (file.declared_copies == DeclaredCopies::One).into());
        add(&mut self.doubtful, (file.hash.is_none() || file.name.ends_with(".gz")).into());
        if let Location::Blocks(blocks) = &file.location {
            add(&mut self.blocks, blocks.len() as u64);
            return;
        }
        add(&mut self.adopted, 1);
        if file.location == Location::Archived {
            add(&mut self.archived, 1);
            return;
        }
        for (_, copy) in file.adopted_copies().filter(|_| !file.by_operator) {
            let folder = folder_of(copy);
            if add(self.folders.entry(folder.into()).or_default(), 1) == 0 {
                self.folders.remove(folder);
            }
        }
        let key = group_key(file);
        let group = self.holders.entry(key).or_insert_with(|| HolderGroup {
            workers: holders_of(file).cloned().collect(),
            wanted_copies: file.wanted_copies(),
            is_shared: file.on_shared_storage,
            files: 0,
        });
        if add(&mut group.files, 1) == 0 {
            self.holders.remove(&key);
        }
    }
}

/// Finds files by their names, their content and where they lie. Each has a serial number, which outlasts a shift of its place.
#[derive(Clone, Debug, Default)]
pub(crate) struct Places {
    /// The number of the file in each place. They ascend.
    serials: Vec<u64>,
    /// Each file's number, after a hash of its name, of its content, or of its holders. Two may collide.
    names: BTreeSet<(u64, u64)>,
    contents: BTreeSet<(ContentKey, u64)>,
    holders: BTreeSet<(u64, u64)>,
    /// The files that have an adopted copy in each folder, and those with a copy that is not of alignments.
    folders: BTreeMap<String, BTreeSet<u64>>,
    unaligned: BTreeSet<u64>,
    /// How many of the files have the content of an earlier one.
    repeats: usize,
}

/// A length, and a short hash.
type ContentKey = (u64, u64);

fn content_key(bytes: u64, hash: Option<ContentHash>) -> ContentKey {
    (bytes, xxh3_64(&hash.unwrap_or_default().0))
}

pub(crate) fn name_key(name: &str) -> u64 {
    xxh3_64(name.as_bytes())
}

fn holders_of(file: &DataFile) -> impl Iterator<Item = &String> {
    file.adopted_copies().map(|(worker, _)| worker)
}

fn group_key(file: &DataFile) -> u64 {
    holders_key(holders_of(file), file.wanted_copies())
}

fn holders_key<'a>(workers: impl Iterator<Item = &'a String>, wanted_copies: usize) -> u64 {
    workers.fold(wanted_copies as u64, |key, worker| xxh3_64_with_seed(worker.as_bytes(), key))
}

pub(crate) fn folder_of(copy: &PlainFile) -> &str {
    copy.path.rsplit_once('/').map_or("", |(folder, _)| folder)
}

/// A file's adopted copies, without those that have the path of the one before.
fn copies_by_path(file: &DataFile) -> impl Iterator<Item = &PlainFile> {
    let mut last_path = "";
    let copies = file.adopted_copies().map(|(_, copy)| copy);
    copies.filter(move |copy| std::mem::replace(&mut last_path, &copy.path) != copy.path)
}

fn is_unaligned(copy: &PlainFile) -> bool {
    !FileKind::Alignments.matches(&copy.path)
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
            holders: files.iter().map(group_key).zip(0..).collect(),
            repeats: neighbours.filter(|(one, next)| one.0 == next.0).count(),
            contents,
            ..Places::default()
        };
        let mut folders = FxHashMap::<&str, Vec<u64>>::default();
        for (serial, file) in (0..).zip(files) {
            for copy in copies_by_path(file) {
                folders.entry(folder_of(copy)).or_default().push(serial);
                places.unaligned.extend(is_unaligned(copy).then_some(serial));
            }
        }
        let set = |(folder, serials): (&str, _)| (folder.into(), BTreeSet::from_iter(serials));
        places.folders = folders.into_iter().map(set).collect();
        places
    }

    fn places_of<'a>(
        &'a self,
        serials: impl Iterator<Item = &'a u64>,
    ) -> impl Iterator<Item = usize> {
        serials.filter_map(|serial| self.serials.binary_search(serial).ok())
    }

    /// The places of the files that may have this name.
    pub fn of_name(&self, name: &str) -> impl Iterator<Item = usize> + use<'_> {
        self.of_name_key(name_key(name))
    }

    pub fn of_name_key(&self, key: u64) -> impl Iterator<Item = usize> {
        self.places_of(serials_of(&self.names, key))
    }

    pub fn of_content(&self, bytes: u64, hash: ContentHash) -> impl Iterator<Item = usize> {
        self.places_of(serials_of(&self.contents, content_key(bytes, Some(hash))))
    }

    pub fn of_length(&self, bytes: u64) -> impl Iterator<Item = usize> {
        let alike = self.contents.range(((bytes, 0), 0)..=((bytes, u64::MAX), u64::MAX));
        self.places_of(alike.map(|(_, serial)| serial))
    }

    fn of_holders(&self, key: u64) -> impl Iterator<Item = usize> {
        self.places_of(serials_of(&self.holders, key))
    }

    pub fn of_unaligned(&self) -> impl Iterator<Item = usize> {
        self.places_of(self.unaligned.iter())
    }

    /// The folders of adopted copies in order, from this one on, each with the place of a file that has one there.
    pub fn one_in_each_folder(&self, from: &str) -> impl Iterator<Item = (&str, usize)> + use<'_> {
        self.folders.range(from.to_owned()..).filter_map(|(folder, serials)| {
            Some((folder.as_str(), self.places_of(serials.iter()).next()?))
        })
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
        self.holders.insert((group_key(file), serial));
        for copy in copies_by_path(file) {
            self.folders.entry(folder_of(copy).into()).or_default().insert(serial);
            self.unaligned.extend(is_unaligned(copy).then_some(serial));
        }
    }

    fn unlist(&mut self, serial: u64, file: &DataFile) {
        self.names.remove(&(name_key(&file.name), serial));
        self.contents.remove(&(content_key(file.bytes, file.hash), serial));
        self.holders.remove(&(group_key(file), serial));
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

/// Takes the items in these ascending places out of a list, and keeps the order of the others.
pub(crate) fn take_out<T>(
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

    pub(crate) fn places(&self) -> &Places {
        self.index.places(&self.dataset.files)
    }

    /// Does now what the first edit of a large data set would wait for.
    pub(crate) fn index_if_large(&self) {
        if self.dataset.files.len() >= MANY_FILES {
            self.places();
        }
    }

    /// Copies the list of a large data set now, if another replica in this process shares it. The first edit would have to.
    pub fn unshare_if_large(&mut self) {
        if self.dataset.files.len() >= MANY_FILES {
            Arc::make_mut(&mut self.dataset);
        }
    }

    /// Its files that have copies which are not known to be equal, without the retired ones.
    pub fn unsettled_present_files(&self) -> impl Iterator<Item = &DataFile> + Clone {
        self.index.unsettled(&self.dataset.files).iter().map(|place| &self.dataset.files[*place])
    }

    /// Its files that are in one of these groups, or have one of these lengths and hashes. A few others may be among them.
    pub fn files_by_holders_or_content<'a>(
        &self,
        groups: impl Iterator<Item = &'a HolderGroup>,
        contents: impl Iterator<Item = (u64, ContentHash)>,
    ) -> impl Iterator<Item = &DataFile> {
        let keys = groups.map(|group| holders_key(group.workers.iter(), group.wanted_copies));
        let held = keys.flat_map(|key| self.places().of_holders(key));
        let equal = contents.flat_map(|(bytes, hash)| self.places().of_content(bytes, hash));
        BTreeSet::from_iter(held.chain(equal)).into_iter().map(|place| &self.dataset.files[place])
    }

    /// Changes the file in one place.
    pub(crate) fn change_file(&mut self, place: usize, change: impl FnOnce(&mut DataFile)) {
        let file = &mut Arc::make_mut(&mut self.dataset).files[place];
        let before = file.clone();
        change(file);
        self.index.replace(place, &before, file);
    }

    /// Its files, for any change but an edit.
    pub(crate) fn files_mut(&mut self) -> &mut Vec<DataFile> {
        self.index = FileIndex::default();
        &mut Arc::make_mut(&mut self.dataset).files
    }

    /// Whether two of its files may be [duplicates](crate::datasets::duplicates).
    pub fn may_have_duplicates(&self) -> bool {
        self.totals().doubtful > 0 || self.places().repeats > 0
    }

    /// Whether one of its files may be this one, or have its content.
    pub fn may_have(&self, file: &DataFile) -> bool {
        file.hash.is_none() || self.totals().doubtful > 0 || self.places().has_content_of(file)
    }
}

#[cfg(test)]
#[test]
fn an_index_that_has_followed_edits_is_the_one_that_would_be_made_anew() {
    use rand::{Rng, SeedableRng};
    let (mut random, mut files, mut index) =
        (rand::rngs::StdRng::seed_from_u64(1), Vec::new(), FileIndex::default());
    for night in 0..300 {
        let leaving = Vec::from_iter((0..files.len()).filter(|_| random.random_bool(0.2)));
        let added = Vec::from_iter((0..random.random_range(0..4)).map(|lane| {
            let (name, content) = (format!("{night}.{lane}"), random.random_range(0..30u8));
            let plain = PlainFile { path: format!("/{lane}/{name}"), ..PlainFile::default() };
            let location = Location::Adopted(vec![(format!("w{}", content % 5), plain)]);
            let hash = (content > 0).then(|| ContentHash::of(&[content]));
            let mut file = DataFile::new(name, content.into(), hash, location);
            file.unproved.differing.extend((content % 7 == 1).then(|| "late".into()));
            file
        }));
        index.edit(&take_out(&mut files, leaving.into_iter()), &added);
        files.extend(added);
        let (anew, places) = (FileIndex::default(), index.places(&files));
        assert_eq!(
            (index.totals(&files), places.repeats),
            (anew.totals(&files), anew.places(&files).repeats)
        );
        assert!(
            files.iter().enumerate().all(|(place, file)| places.of_name(&file.name).eq([place]))
        );
        assert_eq!(index.unsettled(&files), anew.unsettled(&files));
        let Places { names, contents, holders, unaligned, .. } = places;
        assert_eq!([names.len(), contents.len(), holders.len(), unaligned.len()], [files.len(); 4]);
        assert!(places.one_in_each_folder("").eq(anew.places(&files).one_in_each_folder("")));
    }
}
