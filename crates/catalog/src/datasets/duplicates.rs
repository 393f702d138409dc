//! Finding a file that a job would count twice.
//!
//! Every job refuses two inputs that are *one file*: some machine has both at one path or in one inode,
//! or a data set would take them for copies of each other, or one is an upload of the other. A job that
//! counts reads also refuses two with *equal content*, unless they have no reads.
//!
//! The leader asks this before it accepts a job or an adoption. What only the files can tell comes back
//! as [`Doubts`], which the running job has workers settle. Applying the log never asks.

use crate::{MetaState, Origin};
use rustc_hash::FxHashMap;
use sluice_protocol::*;
use std::collections::BTreeMap;

/// A file, and the data set that it comes from, if any.
pub type Named<'a> = (Option<&'a str>, &'a DataFile);

/// What a list of files leaves open. Each is given by its place in the list.
#[derive(Debug, Default, PartialEq)]
pub struct Doubts {
    /// Files without a hash, each of which is the source of an upload if it has its content.
    pub to_hash: Vec<usize>,
    /// Groups of one length that must differ, and of which some have no hash.
    pub alike: Vec<Vec<usize>>,
    /// Groups of equal files that are small enough to have no reads.
    pub equal: Vec<Vec<usize>>,
    /// Adopted files that may have another's content, and so may have become one file with it.
    pub movable: Vec<usize>,
}

/// One place where a file lies.
#[derive(Clone, Copy)]
struct Place<'a> {
    /// A shared file has none, since it is on every worker.
    worker: Option<&'a str>,
    /// Whether every worker has it, though that one has adopted it.
    on_shared_storage: bool,
    file: &'a PlainFile,
    id: Option<&'a FileId>,
}

/// Something that two files of one length must have in common, if they are one.
#[derive(PartialEq, Eq, Hash)]
enum Clue<'a> {
    Path(&'a str),
    Inode(u64),
    Times((i64, i64)),
    Name(&'a str),
}

/// What an upload was read from.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Source {
    Inode(u64),
    /// It was not recorded.
    Unknown,
    Any,
}

impl MetaState {
    /// Refuses input that is known to have a duplicate.
    pub fn check_distinct(&self, job: Option<JobId>, spec: &JobSpec) -> Result<(), Refusal> {
        if let (None, [Input::Dataset(name)]) = (job, &spec.inputs[..])
            && !self.entry(name)?.may_have_duplicates()
        {
            return Ok(());
        }
        let files =
            Vec::from_iter(self.comparable_input(job, spec)?.into_iter().map(|file| file.1));
        compare(&files, spec.refuses_equal_inputs).map(drop)
    }

    /// A job's files with their numbers. The parts of outputs are left out, since they may well be equal.
    pub fn comparable_input<'a>(
        &'a self,
        job: Option<JobId>,
        spec: &'a JobSpec,
    ) -> Result<Vec<(u32, Named<'a>)>, Refusal> {
        let mut files = Vec::new();
        for input in &spec.inputs {
            match input {
                Input::File(file) => files.push(Some((None, file))),
                Input::Dataset(name) => {
                    let entry = self.entry(name)?;
                    let is_output = !matches!(entry.origin, Origin::Client { .. });
                    let name = |file| (!is_output).then_some((Some(name.as_str()), file));
                    files.extend(entry.files_for(job).into_iter().map(name));
                }
            }
        }
        Ok((0..).zip(files).filter_map(|(number, file)| Some((number, file?))).collect())
    }
}

/// Refuses a list in which one file is known to appear twice.
pub fn check_distinct(files: Vec<Named>) -> Result<(), Refusal> {
    compare(&files, false).map(drop)
}

/// Refuses a list that is known to have a duplicate, and says what is not known.
pub fn compare(files: &[Named], refuses_equal: bool) -> Result<Doubts, Refusal> {
    if refuses_equal {
        let names = files.iter().map(|(dataset, file)| (*dataset, file.name.as_str(), file.bytes));
        refuse_gzipped_copies(names).map_err(Refusal::invalid)?;
    }
    let (mut doubts, file) = (Doubts::default(), |at: &usize| files[*at].1);
    let mut order = Vec::from_iter(0..files.len());
    order.sort_by_cached_key(|at| (file(at).bytes, file(at).hash));
    for alike in order.chunk_by(|a, b| file(a).bytes == file(b).bytes) {
        let differ = |[one, other]: &[usize; 2]| {
            file(one).hash.is_some_and(|hash| file(other).hash != Some(hash))
        };
        if alike.array_windows().all(differ) {
            continue;
        }
        check_places(alike.iter().map(|at| files[*at]).collect())?;
        let DataFile { bytes: bytes @ 1.., hash: first_hash, .. } = *file(&alike[0]) else {
            continue;
        };
        doubts.to_hash.extend(check_sources(files, alike)?);
        // A file without a hash comes first, and may be any of the others.
        if first_hash.is_none() && refuses_equal {
            doubts.alike.push(alike.to_vec());
        }
        for same in alike.chunk_by(|a, b| file(a).hash == file(b).hash) {
            if same.len() > 1 || first_hash.is_none() {
                doubts
                    .movable
                    .extend(same.iter().filter(|at| !file(at).proved_copies().is_empty()));
            }
            if let [one, other, ..] = *same
                && refuses_equal
                && file(&one).hash.is_some()
            {
                if bytes > MAX_HEADER_BYTES {
                    let [one, other] = [one, other].map(|at| describe(files[at]));
                    return Err(Refusal::invalid(equal_inputs(&one, &other)));
                }
                doubts.equal.push(same.to_vec());
            }
        }
    }
    Ok(doubts)
}

/// Refuses files of one length if two lie in one place. Shared files are not compared with each other,
/// since the client that lists them has done that.
fn check_places(mut alike: Vec<Named>) -> Result<(), Refusal> {
    alike.sort_by_key(|(dataset, _)| dataset.is_none());
    let mut seen = FxHashMap::<Clue, Vec<(Named, Option<Place>)>>::default();
    for named @ (dataset, file) in alike {
        let clues = clues(file);
        for (clue, place) in &clues {
            let is_it = |((_, other), other_place): &&(Named, Option<Place>)| {
                file.hash.zip(other.hash).is_none_or(|(one, other)| one == other)
                    && match place.zip(*other_place) {
                        Some((one, another)) if one.is(another) => true,
                        Some(_) => matches!(clue, Clue::Path(_)) && are_copies(file, other),
                        None => are_copies(file, other),
                    }
            };
            if let Some((first, _)) = seen.get(clue).and_then(|all| all.iter().find(is_it)) {
                return Err(Refusal::invalid(format!(
                    "{} is given twice, also as {}; leave one of them out, or remove the link if \
                     one is a link. An adoption takes only the files that you name, if you name any",
                    describe(*first),
                    describe(named)
                )));
            }
        }
        for (clue, place) in clues.into_iter().filter(|_| dataset.is_some()) {
            seen.entry(clue).or_default().push((named, place));
        }
    }
    Ok(())
}

/// Refuses an upload beside a file that has its content, unless that is known not to be its source.
/// Returns the files that lack only a hash for that.
fn check_sources(files: &[Named], alike: &[usize]) -> Result<Vec<usize>, Refusal> {
    let (mut order, mut to_hash) = (alike.to_vec(), Vec::new());
    order.sort_by_key(|at| (!is_upload(files[*at].1), !files[*at].1.ids.is_empty()));
    // By their sources, by their hashes or for any content, and by their sources' times of birth.
    let mut uploads = FxHashMap::<_, BTreeMap<Option<i64>, Named>>::default();
    for at in order {
        let named @ (dataset, file) = files[at];
        let inodes =
            Vec::from_iter(file.ids.values().map(|id| (Source::Inode(id.inode), id.born_ns)));
        let others = match (&file.location, inodes.is_empty()) {
            (Location::Shared(PlainFile { stamp: Stamp::Object { .. }, .. }), _) => continue,
            (_, true) => Source::Any,
            (_, false) => Source::Unknown,
        };
        let mut suspects =
            inodes.iter().copied().chain([(others, None)]).filter_map(|(source, born)| {
                let all = uploads.get(&(source, file.hash))?;
                let (source_born, upload) = match born {
                    Some(_) => all.get_key_value(&born).or(all.get_key_value(&None))?,
                    None => all.first_key_value()?,
                };
                // Even an upload that recorded no inodes has refused a link among its files.
                let were_compared = is_upload(file) && inodes.is_empty() && upload.0 == dataset;
                (!were_compared).then_some((*upload, born.and(*source_born).is_some()))
            });
        match suspects.next() {
            Some(_) if file.hash.is_none() => to_hash.push(at),
            Some((upload, is_certain)) => {
                let (upload, other) = (describe(upload), describe(named));
                return Err(Refusal::invalid(match is_certain {
                    true => {
                        format!("{upload} is given twice, also as {other}; leave one of them out")
                    }
                    false => format!(
                        "{upload} may be given twice, also as {other}; leave one of them out, or if \
                         they are two, add both again from new copies"
                    ),
                }));
            }
            None if is_upload(file) => {
                let own = inodes.first().copied().unwrap_or((Source::Unknown, None));
                for (source, born) in [own, (Source::Any, None)] {
                    for hash in [file.hash, None] {
                        uploads.entry((source, hash)).or_default().entry(born).or_insert(named);
                    }
                }
            }
            None => {}
        }
    }
    Ok(to_hash)
}

/// What a refusal calls a file.
pub fn describe((dataset, file): Named) -> String {
    dataset.map_or(file.name.clone(), |dataset| format!("{} of data:{dataset}", file.name))
}

fn is_upload(file: &DataFile) -> bool {
    matches!(file.location, Location::Blocks(_))
}

fn clues(data: &DataFile) -> Vec<(Clue<'_>, Option<Place<'_>>)> {
    let shared = if let Location::Shared(file) = &data.location { Some(file) } else { None };
    let adopted = data.adopted_copies().map(|(worker, file)| (Some(&**worker), file));
    let mut clues = vec![(Clue::Name(&data.name), None)];
    for (worker, file) in adopted.chain(shared.map(|file| (None, file))) {
        let id = data.ids.get(worker.unwrap_or(FileId::CLIENT));
        let place = Place { worker, on_shared_storage: data.on_shared_storage, file, id };
        let inode = place.id.map(|id| Clue::Inode(id.inode));
        // Empty files are often made within one tick of the clock, and have nothing to count.
        let times = place.times().filter(|_| data.bytes > 0).map(Clue::Times);
        let all = place.paths().map(Clue::Path).chain(inode).chain(times);
        clues.extend(all.map(|clue| (clue, Some(place))));
    }
    clues
}

/// Whether two files of one length, and of one name or path, would be copies of one file in one data set.
fn are_copies(one: &DataFile, other: &DataFile) -> bool {
    let pairs = || one.adopted_copies().flat_map(|a| other.adopted_copies().map(move |b| (a, b)));
    let are_equal = one.hash.is_some() && one.hash == other.hash;
    // A worker that has both can tell whether they are one.
    let is_either_shared = one.on_shared_storage || other.on_shared_storage;
    are_equal && one.bytes > 0 && !is_either_shared && pairs().all(|(a, b)| a.0 != b.0)
}

impl<'a> Place<'a> {
    fn paths(self) -> impl Iterator<Item = &'a str> {
        // The link to an adopted copy may lead elsewhere by now.
        let id = self.id.filter(|_| self.worker.is_none());
        std::iter::once(&*self.file.path).chain(id.and_then(|id| id.real_path.as_deref()))
    }

    fn times(self) -> Option<(i64, i64)> {
        Some(self.file.stamp).filter(|stamp| *stamp != Stamp::default()).map(Stamp::numbers)
    }

    fn is(self, other: Place) -> bool {
        let ids = self.id.zip(other.id);
        let is_on_one_machine = self.on_shared_storage
            || other.on_shared_storage
            || self.worker.zip(other.worker).is_none_or(|(a, b)| a == b)
            || ids.is_some_and(|(a, b)| a.machine.is_some() && a.machine == b.machine);
        let has_same_times = self.times().is_some() && self.times() == other.times();
        let is_as_old = self.file.stamp.modified_ns() == other.file.stamp.modified_ns();
        // An inode's number is used again once it is free, and a device's changes with a new mount.
        let is_one_inode = match ids {
            Some((a, b)) if a.inode != b.inode => false,
            Some((a, b)) => match a.born_ns.zip(b.born_ns) {
                Some((one, other)) => one == other && (a.device == b.device || is_as_old),
                None => has_same_times || (a.device == b.device && is_as_old),
            },
            // No more than this was recorded of one of them.
            None => has_same_times,
        };
        is_on_one_machine && (is_one_inode || self.paths().any(|a| other.paths().any(|b| a == b)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A file of one byte that a worker, which is a machine of its own, has in this inode.
    fn adopted(worker: &str, path: &str, inode: u64) -> DataFile {
        let stamp = Stamp::File { modified_ns: 1, changed_ns: 1, inode: None };
        let plain = PlainFile { path: path.into(), stamp };
        let name = path.rsplit('/').next().unwrap().into();
        let copies = Location::Adopted(vec![(worker.into(), plain)]);
        let machine = Some(FileId::machine(worker));
        let id = FileId { machine, device: 1, inode, born_ns: Some(1), real_path: None };
        let hash = Some(ContentHash::of(b"x"));
        DataFile { ids: [(worker.into(), id)].into(), ..DataFile::new(name, 1, hash, copies) }
    }

    fn with_id(mut file: DataFile, change: impl Fn(&mut FileId)) -> DataFile {
        file.ids.values_mut().for_each(change);
        file
    }

    #[test]
    fn files_are_one_by_their_place_and_never_by_their_content_or_inode_number_alone() {
        let file = adopted("a", "/in/one", 7);
        let is_same = |other: DataFile| {
            check_distinct(vec![(Some("first"), &file), (Some("second"), &other)]).is_err()
        };
        let link = || adopted("a", "/in/two", 7);
        assert!(is_same(link()));
        assert!(is_same(with_id(link(), |id| id.device = 2)), "the disk was mounted anew");
        assert!(is_same(DataFile { ids: [].into(), ..link() }), "an earlier release listed it");
        assert!(is_same(adopted("a", "/in/one", 8)), "it was restored");
        assert!(is_same(adopted("b", "/in/one", 8)), "it is another worker's copy");
        let renamed = DataFile { name: "in/one".into(), ..adopted("b", "/in/one", 8) };
        assert!(is_same(renamed), "that copy was adopted from the folder above");
        let neighbour = |id: &mut FileId| id.machine = Some(FileId::machine("a"));
        assert!(is_same(with_id(adopted("b", "/in/two", 7), neighbour)));

        assert!(!is_same(adopted("a", "/in/two", 8)));
        assert!(!is_same(adopted("a", "/elsewhere/one", 8)));
        assert!(!is_same(adopted("b", "/in/two", 7)));
        assert!(!is_same(with_id(link(), |id| id.born_ns = Some(2))), "the inode was used again");
        assert!(!is_same(DataFile { hash: Some(ContentHash::of(b"y")), ..file.clone() }));

        let shared = |file| DataFile { on_shared_storage: true, ..file };
        assert!(is_same(shared(adopted("b", "/in/two", 7))), "another worker has hashed the link");
        assert!(is_same(shared(adopted("b", "/in/one", 8))));
        assert!(!is_same(shared(adopted("b", "/elsewhere/one", 8))));
    }

    #[test]
    fn a_touched_source_is_its_upload_but_an_inode_that_was_used_again_is_not() {
        let file = adopted("a", "/in/one", 7);
        let is_its_upload = |born_ns, content: &[u8]| {
            let id = FileId { machine: None, device: 1, inode: 7, born_ns, real_path: None };
            let (hash, blocks) = (Some(ContentHash::of(content)), Location::Blocks(Vec::new()));
            let ids = [(FileId::CLIENT.into(), id)].into();
            let upload = DataFile { ids, ..DataFile::new("two".into(), 1, hash, blocks) };
            check_distinct(vec![(Some("first"), &file), (Some("second"), &upload)]).is_err()
        };
        assert!(is_its_upload(Some(1), b"x"));
        assert!(!is_its_upload(Some(1), b"y"));
        assert!(!is_its_upload(Some(2), b"x"));
        assert!(is_its_upload(None, b"x"), "nothing tells it from a touched source");
        assert!(!is_its_upload(None, b"y"));
    }

    /// An upload of the byte `x`, from this inode unless an earlier release has made it.
    fn upload(name: &str, source: Option<(u64, Option<i64>)>) -> DataFile {
        let id =
            |(inode, born_ns)| FileId { machine: None, device: 9, inode, born_ns, real_path: None };
        let ids = source.map(|it| (FileId::CLIENT.into(), id(it))).into_iter().collect();
        let (hash, blocks) = (Some(ContentHash::of(b"x")), Location::Blocks(Vec::new()));
        DataFile { ids, ..DataFile::new(name.into(), 1, hash, blocks) }
    }

    /// Whether they are refused, at once or as soon as a worker has found the content `x` in both.
    fn are_one(one: &DataFile, other: &DataFile) -> bool {
        let is_refused = |a: &DataFile, b: &DataFile| {
            let mut files = [a.clone(), b.clone()];
            let judge =
                |[a, b]: &[DataFile; 2]| compare(&[(Some("first"), a), (Some("second"), b)], false);
            let Ok(doubts) = judge(&files) else { return true };
            doubts.to_hash.iter().for_each(|at| files[*at].hash = Some(ContentHash::of(b"x")));
            judge(&files).is_err()
        };
        assert_eq!(is_refused(one, other), is_refused(other, one));
        is_refused(one, other)
    }

    #[test]
    fn an_upload_is_refused_beside_a_file_that_no_hash_or_time_of_birth_tells_from_its_source() {
        let hashed = adopted("a", "/in/one", 7);
        let trusted = DataFile { hash: None, ..hashed.clone() };
        for source in [hashed, trusted, upload("one", Some((7, Some(1))))] {
            let unborn = with_id(source.clone(), |id| id.born_ns = None);
            assert!(are_one(&upload("two", Some((7, Some(1)))), &source));
            assert!(are_one(&upload("two", Some((7, Some(1)))), &unborn));
            assert!(are_one(&upload("two", Some((7, None))), &unborn));
            assert!(!are_one(&upload("two", Some((7, Some(2)))), &source));
            assert!(!are_one(&upload("two", Some((8, None))), &unborn));
        }
    }

    #[test]
    fn an_upload_is_refused_beside_its_source_if_an_earlier_release_has_listed_either() {
        let (old, new) = (upload("two", None), upload("two", Some((7, Some(1)))));
        let forget = |file| DataFile { ids: [].into(), ..file };
        let trust = |file| DataFile { hash: None, ..file };
        let source = || adopted("a", "/in/one", 7);
        let below = || DataFile { name: "in/two".into(), ..adopted("a", "/in/two", 7) };
        let shared = Location::Shared(PlainFile { path: "/in/two".into(), ..Default::default() });
        let shared = DataFile::new("/in/two".into(), 1, None, shared);
        for file in [source(), trust(below()), upload("one", Some((7, Some(1)))), shared.clone()] {
            assert!(are_one(&old, &file), "{file:?}");
        }
        for file in [forget(source()), forget(trust(below())), shared] {
            assert!(are_one(&new, &file), "{file:?}");
        }
        assert!(!are_one(&old, &DataFile { hash: Some(ContentHash::of(b"y")), ..below() }));
    }

    #[test]
    fn two_uploads_that_an_earlier_release_made_of_one_file_are_one() {
        let (file, link) = (upload("file", None), upload("link", None));
        assert!(are_one(&file, &link), "a link is counted beside its file");
        let together = vec![(Some("set"), &file), (Some("set"), &link)];
        assert_eq!(check_distinct(together), Ok(()), "its client has told these apart");
    }

    /// This is expected to fail: see the known issues.
    #[test]
    #[should_panic = "a copy is refused"]
    fn an_upload_of_an_earlier_release_and_an_equal_copy_are_two() {
        let (file, copy) = (upload("file", None), adopted("a", "/in/copy", 7));
        assert!(!are_one(&file, &copy), "a copy is refused");
    }

    #[test]
    fn equal_content_matters_only_to_a_job_that_counts_reads() {
        let files = [adopted("a", "/disk1/one", 7), upload("two", Some((8, Some(1))))];
        let judge = |bytes, hash, refuses_equal| {
            let [one, other] = files.clone().map(|file| DataFile { bytes, ..file });
            compare(
                &[(Some("set"), &DataFile { hash, ..one }), (Some("set"), &other)],
                refuses_equal,
            )
        };
        let (same, large) = (files[0].hash, MAX_HEADER_BYTES + 1);
        assert!(judge(large, same, true).unwrap_err().reason.contains("--allow-duplicates"));
        assert_eq!(judge(9, same, true).unwrap().equal, [[0, 1]], "they may have no reads");
        assert_eq!(judge(large, None, true).unwrap().alike, [[0, 1]]);
        assert_eq!(judge(0, same, true), Ok(Doubts::default()));
        assert_eq!(judge(large, Some(ContentHash::of(b"y")), true), Ok(Doubts::default()));
        for hash in [same, None] {
            let only_places = Doubts { movable: vec![0], ..Doubts::default() };
            assert_eq!(judge(large, hash, false), Ok(only_places));
        }
    }

    #[test]
    fn empty_files_that_an_earlier_release_listed_are_two_although_their_times_are_equal() {
        let empty = |path| DataFile { bytes: 0, ids: [].into(), ..adopted("a", path, 0) };
        let (one, two) = (empty("/in/one"), empty("/in/two"));
        assert_eq!(check_distinct(vec![(Some("set"), &one), (Some("set"), &two)]), Ok(()));
    }
}
