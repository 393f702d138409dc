//! Finding a file that a job would count twice.
//!
//! Two files are one if some machine has both at one path or in one inode, or if they are what a data
//! set would take for copies of each other. An upload stands for the inode that it was read from. Equal
//! content alone proves nothing, and neither do equal inode numbers on different machines.
//!
//! The leader asks this before it accepts a job or an adoption, and again whenever a job's input
//! gains files, copies or hashes. Applying the log never does, so an old log means what it meant.

use super::{MetaState, Origin};
use rustc_hash::FxHashMap;
use sluice_protocol::*;
use std::collections::BTreeMap;

/// A client could claim one [`Version`] for any number of files, and have each compared with all others.
const MAX_OF_ONE_VERSION: usize = 8;

/// A file, and the data set that it comes from, if any.
pub type Named<'a> = (Option<&'a str>, &'a DataFile);

/// One place where a file lies.
#[derive(Clone, Copy)]
struct Place<'a> {
    /// A shared file has none, since it is on every worker.
    worker: Option<&'a str>,
    file: &'a PlainFile,
    id: Option<&'a FileId>,
}

/// Something that two files of one length must have in common, if they are one.
#[derive(PartialEq, Eq, Hash)]
enum Clue<'a> {
    Path(&'a str),
    Inode(u64),
    Times(i64, i64),
    Name(&'a str),
    Version(Version),
}

/// What an upload still has in common with its source after a `touch`. Without a hash it is less.
#[derive(PartialEq, Eq, Hash)]
enum Trace<'a> {
    Inode(u64, Option<ContentHash>),
    /// These two serve if an earlier release has listed either file, and say whether it made the upload.
    Content(ContentHash, bool),
    Name(&'a str, bool),
}

/// A file in one state: its inode and time of writing, and when it was made or else its device.
type Version = (u64, i64, Result<i64, u64>);

impl MetaState {
    /// Refuses input in which one file appears twice.
    pub fn check_distinct(&self, job: Option<JobId>, spec: &JobSpec) -> Result<(), Refusal> {
        let mut files = Vec::new();
        for input in &spec.inputs {
            match input {
                Input::File(file) => files.push((None, file)),
                Input::Dataset(name) => {
                    let entry = self.entry(name)?;
                    // The parts of all outputs have the same names, and may well be equal.
                    if let Origin::Client { .. } = entry.origin {
                        files.extend(entry.files_for(job).iter().map(|it| (Some(&**name), *it)));
                    }
                }
            }
        }
        check_distinct(files)
    }
}

/// Refuses a list in which one file appears twice. Shared files are not compared with each other,
/// since the client that lists them has done that.
pub fn check_distinct(mut files: Vec<Named>) -> Result<(), Refusal> {
    files.sort_by_key(|(dataset, file)| (file.bytes, dataset.is_none()));
    for alike in files.chunk_by(|a, b| a.1.bytes == b.1.bytes).filter(|it| it.len() > 1) {
        let mut seen = FxHashMap::<Clue, Vec<(Named, Option<Place>)>>::default();
        for &named @ (dataset, file) in alike {
            let clues = clues(file);
            for (clue, place) in &clues {
                let is_it = |((_, other), other_place): &&(Named, Option<Place>)| {
                    file.hash.zip(other.hash).is_none_or(|(one, other)| one == other)
                        && match place.zip(*other_place) {
                            Some((one, another)) if one.is(another) => true,
                            Some(_) => matches!(clue, Clue::Path(_)) && are_copies(file, other),
                            None if let Clue::Version(_) = clue => {
                                [file, other].iter().any(is_upload)
                            }
                            None => are_copies(file, other),
                        }
                };
                if let Some((first, _)) = seen.get(clue).and_then(|all| all.iter().find(is_it)) {
                    return Err(Refusal::invalid(format!(
                        "{} is given twice, also as {}; leave one of them out, or remove the link",
                        describe(*first),
                        describe(named)
                    )));
                }
            }
            for (clue, place) in clues.into_iter().filter(|_| dataset.is_some()) {
                let most = match clue {
                    Clue::Version(_) => MAX_OF_ONE_VERSION,
                    _ => usize::MAX,
                };
                let all = seen.entry(clue).or_default();
                all.extend((all.len() < most).then_some((named, place)));
            }
        }
        check_sources(alike)?;
    }
    Ok(())
}

/// Refuses an upload beside a file of its length that may be its source, if nothing tells them apart.
fn check_sources(alike: &[Named]) -> Result<(), Refusal> {
    let mut files = Vec::from_iter(alike.iter().filter(|it| it.1.bytes > 0));
    files.sort_by_key(|(_, file)| (!is_upload(file), !file.ids.is_empty()));
    // The uploads that have left each trace, by their sources' times of birth.
    let mut uploads = FxHashMap::<Trace, BTreeMap<Option<i64>, Named>>::default();
    for &named @ (_, file) in files {
        for (trace, born) in traces_to_seek(file) {
            let found = uploads.get(&trace).and_then(|all| match born {
                Some(_) => all.get_key_value(&born).or(all.get_key_value(&None)),
                None => all.first_key_value(),
            });
            if let Some((source_born, upload)) = found {
                let (upload, other) = (describe(*upload), describe(named));
                return Err(Refusal::invalid(match born.and(*source_born).and(file.hash) {
                    Some(_) => {
                        format!("{upload} is given twice, also as {other}; leave one of them out")
                    }
                    None => format!(
                        "{upload} may be given twice, also as {other}; leave one of them out, or if \
                         they are two, add both again from new copies and without --trust-copies"
                    ),
                }));
            }
        }
        if let Some(hash) = file.hash.filter(|_| is_upload(&file)) {
            let source = file.ids.get(FileId::CLIENT);
            let mut leave = |trace, born| uploads.entry(trace).or_default().insert(born, named);
            leave(Trace::Content(hash, source.is_none()), None);
            leave(Trace::Name(last_name(file), source.is_none()), None);
            if let Some(id) = source {
                leave(Trace::Inode(id.inode, Some(hash)), id.born_ns);
                leave(Trace::Inode(id.inode, None), id.born_ns);
            }
        }
    }
    Ok(())
}

/// The traces that an upload of this file would have left, each with the file's time of birth.
fn traces_to_seek(file: &DataFile) -> Vec<(Trace<'_>, Option<i64>)> {
    let is_old = file.ids.is_empty();
    let is_due = match &file.location {
        // A client of this release hashes its own files, and no upload is read from S3.
        Location::Shared(it) => is_old && !it.path.starts_with("s3://"),
        // One that is yet to be hashed is looked at again then.
        Location::Adopted(_) => file.hash.is_some() || file.unproved.copies.is_empty(),
        // Equal uploads of an earlier release stay two, as they have been.
        Location::Blocks(_) => !is_old,
    };
    let without_inode = |is_upload_old| match file.hash {
        Some(hash) => (Trace::Content(hash, is_upload_old), None),
        None => (Trace::Name(last_name(file), is_upload_old), None),
    };
    let by_inode = file.ids.values().map(|id| (Trace::Inode(id.inode, file.hash), id.born_ns));
    let all = by_inode.chain([without_inode(true)]).chain(is_old.then(|| without_inode(false)));
    all.filter(|_| is_due).collect()
}

fn last_name(file: &DataFile) -> &str {
    file.name.rsplit('/').next().unwrap_or_default()
}

fn describe((dataset, file): Named) -> String {
    dataset.map_or(file.name.clone(), |dataset| format!("{} of data:{dataset}", file.name))
}

fn is_upload(file: &&DataFile) -> bool {
    matches!(file.location, Location::Blocks(_))
}

fn clues(data: &DataFile) -> Vec<(Clue<'_>, Option<Place<'_>>)> {
    let shared = if let Location::Shared(file) = &data.location { Some(file) } else { None };
    let adopted = data.adopted_copies().map(|(worker, file)| (Some(&**worker), file));
    let mut clues = vec![(Clue::Name(&data.name), None)];
    let version = |id: &FileId, modified_ns| {
        let version = (id.inode, modified_ns, id.born_ns.ok_or(id.device));
        (data.bytes > 0).then_some((Clue::Version(version), None))
    };
    let source = data.ids.get(FileId::CLIENT).filter(|_| is_upload(&data));
    clues.extend(source.and_then(|id| version(id, id.uploaded_as_of())));
    for (worker, file) in adopted.chain(shared.map(|file| (None, file))) {
        let place = Place { worker, file, id: data.ids.get(worker.unwrap_or(FileId::CLIENT)) };
        let inode = place.id.map(|id| Clue::Inode(id.inode));
        // Empty files are often made within one tick of the clock, and have nothing to count.
        let times = place.times().filter(|_| data.bytes > 0);
        let times = times.map(|(modified, changed)| Clue::Times(modified, changed));
        let all = place.paths().map(Clue::Path).chain(inode).chain(times);
        clues.extend(all.map(|clue| (clue, Some(place))));
        clues.extend(place.id.and_then(|id| version(id, file.modified_ns)));
    }
    clues
}

/// Whether two files of one length, and of one name or path, would be copies of one file in one data set.
fn are_copies(one: &DataFile, other: &DataFile) -> bool {
    let pairs = || one.adopted_copies().flat_map(|a| other.adopted_copies().map(move |b| (a, b)));
    // A file that is never to be hashed is known only by its path.
    let is_trusted = |file: &DataFile| file.hash.is_none() && file.unproved.copies.is_empty();
    let are_equal = match is_trusted(one) || is_trusted(other) {
        true => pairs().any(|(a, b)| a.1.path == b.1.path),
        false => one.hash.is_some() && one.hash == other.hash,
    };
    // A worker that has both can tell whether they are one.
    are_equal && one.bytes > 0 && pairs().all(|(a, b)| a.0 != b.0)
}

impl<'a> Place<'a> {
    fn paths(self) -> impl Iterator<Item = &'a str> {
        std::iter::once(&*self.file.path).chain(self.id.and_then(|id| id.real_path.as_deref()))
    }

    fn times(self) -> Option<(i64, i64)> {
        Some((self.file.modified_ns, self.file.changed_ns)).filter(|(_, changed)| *changed != 0)
    }

    fn is(self, other: Place) -> bool {
        let ids = self.id.zip(other.id);
        let is_on_one_machine = self.worker.zip(other.worker).is_none_or(|(a, b)| a == b)
            || ids.is_some_and(|(a, b)| a.machine == b.machine);
        let has_same_times = self.times().is_some() && self.times() == other.times();
        let is_as_old = self.file.modified_ns == other.file.modified_ns;
        // An inode's number is used again once it is free, and a device's changes with a new mount.
        let is_one_inode = match ids {
            Some((a, b)) if a.inode != b.inode => false,
            Some((a, b)) => match a.born_ns.zip(b.born_ns) {
                Some((one, other)) => one == other && (a.device == b.device || is_as_old),
                None => has_same_times || (a.device == b.device && is_as_old),
            },
            // An earlier release has listed one of them, and recorded no more than this.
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
        let plain = PlainFile { path: path.into(), modified_ns: 1, changed_ns: 1 };
        let name = path.rsplit('/').next().unwrap().into();
        let copies = Location::Adopted(vec![(worker.into(), plain)]);
        let machine = FileId::machine(worker);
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
        let neighbour = |id: &mut FileId| id.machine = FileId::machine("a");
        assert!(is_same(with_id(adopted("b", "/in/two", 7), neighbour)));

        assert!(!is_same(adopted("a", "/in/two", 8)));
        assert!(!is_same(adopted("a", "/elsewhere/one", 8)));
        assert!(!is_same(adopted("b", "/in/two", 7)));
        assert!(!is_same(with_id(link(), |id| id.born_ns = Some(2))), "the inode was used again");
        assert!(!is_same(DataFile { hash: Some(ContentHash::of(b"y")), ..file.clone() }));
    }

    #[test]
    fn a_touched_source_is_its_upload_but_an_inode_that_was_used_again_is_not() {
        let file = adopted("a", "/in/one", 7);
        let is_its_upload = |born_ns, content: &[u8]| {
            // The field `machine` has its time of writing, which is not that of the file.
            let id = FileId { machine: 2, device: 1, inode: 7, born_ns, real_path: None };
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
            |(inode, born_ns)| FileId { machine: 2, device: 9, inode, born_ns, real_path: None };
        let ids = source.map(|it| (FileId::CLIENT.into(), id(it))).into_iter().collect();
        let (hash, blocks) = (Some(ContentHash::of(b"x")), Location::Blocks(Vec::new()));
        DataFile { ids, ..DataFile::new(name.into(), 1, hash, blocks) }
    }

    fn are_one(one: &DataFile, other: &DataFile) -> bool {
        let is_refused =
            |a, b| check_distinct(vec![(Some("first"), a), (Some("second"), b)]).is_err();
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

    /// This is expected to fail: see the README's known issues.
    #[test]
    #[should_panic = "a link is counted beside its file"]
    fn two_uploads_that_an_earlier_release_made_of_one_file_are_one() {
        let (file, link) = (upload("file", None), upload("link", None));
        assert!(are_one(&file, &link), "a link is counted beside its file");
    }

    /// This is expected to fail: see the README's known issues.
    #[test]
    #[should_panic = "a copy is refused"]
    fn an_upload_of_an_earlier_release_and_an_equal_copy_are_two() {
        let (file, copy) = (upload("file", None), adopted("a", "/in/copy", 7));
        assert!(!are_one(&file, &copy), "a copy is refused");
    }

    #[test]
    fn empty_files_that_an_earlier_release_listed_are_two_although_their_times_are_equal() {
        let empty = |path| DataFile { bytes: 0, ids: [].into(), ..adopted("a", path, 0) };
        let (one, two) = (empty("/in/one"), empty("/in/two"));
        assert_eq!(check_distinct(vec![(Some("set"), &one), (Some("set"), &two)]), Ok(()));
    }
}
