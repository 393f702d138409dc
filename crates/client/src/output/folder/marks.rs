//! Tells the files that Sluice has delivered to a folder from all others, without reading large ones.
//!
//! A file's *mark* is a hash of its name within the output and its length, followed by a CRC-64 of its
//! bytes unless it is large. That can be put together from what the workers have read back, so the client
//! need not read the file. The mark is kept in an extended attribute, or on a file system without those in
//! one hidden file of the output.
//!
//! An output that is too large to be read again also has a *seal*: the range of its files' `ctime`s
//! when it was published. No program can set that time back, so a file that still lies in the range is
//! unchanged. One that has left it may only have been touched, as workflow managers do, and its bytes
//! decide if it is small.
//!
//! The folder has a *label*, by which a [repeat](super::previous) knows the output of its first try.

use crate::output::destination::{files_among, is_absent};
use crate::output::folder::adoption_notes;
use crate::output::folder::writers::Writers;
use crate::output::s3::success_of;
use rayon::prelude::*;
use rustix::fs::{XattrFlags, fgetxattr, fsetxattr, getxattr, setxattr};
use rustix::io::Errno;
use sluice_mapreduce::folder::RECEIPT;
use sluice_mapreduce::remove_tree;
use sluice_protocol::{ContentHash, STAGING_PREFIX};
use sluice_storage::{Object, crc_of, crc_of_joined, is_s3};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind, Write};
use std::ops::RangeInclusive;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

/// Holds the mark of a file, or the seal of the output's folder.
const ATTRIBUTE: &str = "user.sluice";
const LABEL_ATTRIBUTE: &str = "user.sluice.delivery";
/// Lists the marks and the label that no attribute could take, and then the seal.
const LIST: &str = ".delivered-by-sluice";
/// The length of a mark's first half, and of a second half that is a hash.
const HALF: usize = 32;
/// A file is hashed in pieces of this length, side by side.
const PIECE_BYTES: u64 = 4 << 20;
/// No check of a folder reads more than this.
const MAX_READ_BYTES: u64 = 64 << 20;
/// The coarsest clock of a file system ticks every two seconds.
const MAX_TICK: Duration = Duration::from_secs(3);

/// Marks these files of an output, and reads none whose CRC is known. Returns the list, if one had to be
/// written.
pub(crate) fn mark(
    folder: &Path,
    paths: &[PathBuf],
    crcs: &BTreeMap<PathBuf, u64>,
    label: &str,
) -> io::Result<Option<PathBuf>> {
    let mark = |path: &PathBuf| {
        let file = File::open(path)?;
        let name = path.strip_prefix(folder).unwrap_or(path);
        let is_large = file.metadata()?.len() > MAX_READ_BYTES;
        let second = match crcs.get(path) {
            _ if is_large => String::new(),
            Some(crc) => second_half(*crc),
            None => second_half(read_crc(&file)?),
        };
        let mark = first_half(name, &file)? + &second;
        let is_set = fsetxattr(&file, ATTRIBUTE, mark.as_bytes(), XattrFlags::empty()).is_ok();
        Ok(if is_set { String::new() } else { mark + "\n" })
    };
    let files = files_among(paths)?.into_par_iter();
    let mut list = files.map(mark).collect::<io::Result<String>>()?;
    if setxattr(folder, LABEL_ATTRIBUTE, label.as_bytes(), XattrFlags::empty()).is_err() {
        list += &format!("{label}\n");
    }
    // A data set may have a file of that name. It is then delivered without marks.
    let path = folder.join(LIST);
    (!list.is_empty() && !path.exists()).then(|| fs::write(&path, list).map(|()| path)).transpose()
}

/// The rest of the label of the output in `folder`, if that begins with `start`.
pub(crate) fn label_after(folder: &Path, start: &str) -> io::Result<Option<String>> {
    let mut buffer = [0; 2 * HALF];
    let lines = match getxattr(folder, LABEL_ATTRIBUTE, &mut buffer) {
        Ok(bytes) => Ok(buffer[..bytes].to_vec()),
        Err(Errno::NODATA | Errno::NOTSUP | Errno::RANGE) => fs::read(folder.join(LIST)),
        Err(error) => Err(error.into()),
    };
    let lines = match lines {
        Err(error) if is_absent(&error) => return Ok(None),
        lines => lines?,
    };
    Ok(String::from_utf8_lossy(&lines)
        .lines()
        .find_map(|line| Some(line.strip_prefix(start)?.into())))
}

/// Whether a folder holds the files of the `staged` output, unchanged, as far as their marks tell, and
/// nobody is about to change them.
pub(crate) fn has_same_files(folder: &Path, staged: &Path) -> io::Result<bool> {
    let (old, new) = (Contents::of(folder)?, Contents::of(staged)?);
    if old.files != new.files {
        return Ok(false);
    }
    let writers = Writers::default();
    for (name, verdict) in old.judge(folder, true)? {
        let (old_file, new_file) = (File::open(folder.join(name))?, File::open(staged.join(name))?);
        if verdict != Verdict::Unchanged
            || writers.have(&folder.join(name))?
            || first_half(name, &old_file)? != first_half(name, &new_file)?
            || old.recorded_hash(name, &old_file)? != new.recorded_hash(name, &new_file)?
        {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Seals an output, if it is large, to whose files nothing more will be done. `clock` is a new name on
/// the same file system.
pub(crate) fn seal(folder: &Path, clock: &Path) -> io::Result<()> {
    let contents = Contents::of(folder)?;
    let found = contents.files.iter().map(|name| folder.join(name).metadata());
    let found = found.collect::<io::Result<Vec<_>>>()?;
    if found.iter().map(Metadata::len).sum::<u64>() <= MAX_READ_BYTES {
        return Ok(());
    }
    let times = found.iter().map(changed_ns);
    let (first, last) = (times.clone().min().unwrap_or(0), times.max().unwrap_or(0));
    // A write within the last tick would leave its file in the range.
    let began = Instant::now();
    while fs::write(clock, "tick").and_then(|()| clock.metadata()).map(|now| changed_ns(&now))?
        <= last
    {
        if began.elapsed() > MAX_TICK {
            return Ok(());
        }
        std::thread::sleep(Duration::from_millis(2));
    }
    let seal = format!("{first}..{last}");
    if contents.listed.is_empty() {
        // Without its seal, a large file is never deleted.
        let _ = setxattr(folder, ATTRIBUTE, seal.as_bytes(), XattrFlags::empty());
        return Ok(());
    }
    let mut list = File::options().append(true).open(folder.join(LIST))?;
    list.write_all((seal + "\n").as_bytes()).and_then(|()| list.sync_all())
}

fn parse_seal(text: &str) -> Option<RangeInclusive<i128>> {
    let (first, last) = text.split_once("..")?;
    Some(first.parse().ok()?..=last.parse().ok()?)
}

/// A file's `ctime`.
pub(crate) fn changed_ns(found: &Metadata) -> i128 {
    i128::from(found.ctime()) * 1_000_000_000 + i128::from(found.ctime_nsec())
}

/// This half tells most other files from Sluice's without reading them.
fn first_half(name: &Path, file: &File) -> io::Result<String> {
    let described = [&file.metadata()?.len().to_le_bytes(), name.as_os_str().as_bytes()].concat();
    Ok(ContentHash::of(&described).to_string()[..HALF].into())
}

fn second_half(crc: u64) -> String {
    format!("{crc:016x}")
}

fn has_second_half(file: &File, recorded: &str) -> io::Result<bool> {
    if recorded.len() < HALF {
        return Ok(recorded == second_half(read_crc(file)?));
    }
    // Earlier releases have marked their outputs with a hash.
    let hashes = read_pieces(file, |piece| ContentHash::of(piece).0)?;
    Ok(*recorded == ContentHash::of(hashes.as_flattened()).to_string()[..HALF])
}

fn read_crc(file: &File) -> io::Result<u64> {
    read_pieces(file, |piece| (crc_of(piece), piece.len() as u64)).map(crc_of_joined)
}

fn read_pieces<T: Send>(file: &File, digest: fn(&[u8]) -> T) -> io::Result<Vec<T>> {
    let bytes = file.metadata()?.len();
    let read = |buffer: &mut Vec<u8>, piece: u64| {
        let offset = piece * PIECE_BYTES;
        buffer.resize(PIECE_BYTES.min(bytes - offset) as usize, 0);
        file.read_exact_at(buffer, offset).map(|()| digest(buffer))
    };
    (0..bytes.div_ceil(PIECE_BYTES)).into_par_iter().map_init(Vec::new, read).collect()
}

/// Of some files and objects, one in each folder that Sluice may have delivered. No others can be
/// overwritten.
pub fn delivered_among(paths: impl IntoIterator<Item: AsRef<Path>>) -> Vec<String> {
    let real = |path: &Path| match is_s3(path) {
        true => Some(path.to_owned()),
        false => path.canonicalize().ok().filter(|path| path.is_file()),
    };
    let mut folders = BTreeMap::<_, Vec<_>>::new();
    for path in paths.into_iter().filter_map(|path| real(path.as_ref())) {
        let files = folders.entry(path.with_file_name("")).or_default();
        files.extend(path.into_os_string().into_string());
    }
    let one_marked = |(folder, files): (PathBuf, Vec<String>)| {
        let first = files.first()?;
        if is_s3(first) {
            // Each look takes a request, so `_SUCCESS` answers for the objects after the first.
            let has_mark = Object::parse(first).and_then(|object| object.has_any_mark());
            let has_success = || !matches!(success_of(&folder.to_string_lossy()), Ok(None));
            return (has_mark.unwrap_or(true) || has_success()).then(|| first.clone());
        }
        let has_list = folder.ancestors().any(|above| above.join(LIST).exists());
        files
            .into_iter()
            .find(|file| has_list || getxattr(file, ATTRIBUTE, &mut [0; 2 * HALF]).is_ok())
    };
    folders.into_par_iter().filter_map(one_marked).collect()
}

/// What lies below a folder, by the names within it.
#[derive(Default)]
pub(crate) struct Contents {
    pub files: Vec<PathBuf>,
    /// Each comes after the one that holds it.
    folders: Vec<PathBuf>,
    /// The hidden folders of interrupted deliveries, and the notes of adoptions.
    leftovers: Vec<PathBuf>,
    /// What no delivery makes, such as a link or an empty folder.
    pub others: Vec<PathBuf>,
    /// The lines of the list, if that holds nothing but marks and a seal. It is then not among the files.
    listed: BTreeSet<String>,
    seal: Option<RangeInclusive<i128>>,
    /// Whether an overwrite has left its receipt here, which is not among the files either.
    pub has_receipt: bool,
}

/// How a file compares with the one that Sluice delivered under its name.
#[derive(PartialEq)]
enum Verdict {
    Unchanged,
    /// Its name and its length are as they were, and it is too large to be read.
    Unknown,
    Foreign,
}

impl Contents {
    pub fn of(folder: &Path) -> io::Result<Contents> {
        let (mut unread, mut found) = (vec![PathBuf::new()], Contents::default());
        while let Some(within) = unread.pop() {
            let mut entries =
                fs::read_dir(folder.join(&within))?.collect::<io::Result<Vec<_>>>()?;
            if entries.is_empty() && within != Path::new("") {
                found.others.push(within);
                continue;
            }
            entries.sort_by_key(fs::DirEntry::file_name);
            for entry in entries {
                let names = match entry.file_type()? {
                    _ if adoption_notes::read(&entry.path(), &entry.metadata()?).is_some() => {
                        &mut found.leftovers
                    }
                    kind if kind.is_file() => &mut found.files,
                    kind if !kind.is_dir() => &mut found.others,
                    _ if is_staging(&entry.path()) => &mut found.leftovers,
                    _ => &mut unread,
                };
                names.push(within.join(entry.file_name()));
            }
            found.folders.push(within);
        }
        let mut take_hashes = |name: &str| {
            let at = found.files.iter().position(|file| file == Path::new(name))?;
            read_hashes(&folder.join(name)).inspect(|_| _ = found.files.remove(at))
        };
        found.has_receipt = take_hashes(RECEIPT).is_some();
        found.listed = take_hashes(LIST).unwrap_or_default();
        let mut buffer = [0; 2 * HALF];
        let bytes = getxattr(folder, ATTRIBUTE, &mut buffer).unwrap_or(0);
        let lines = found.listed.iter().map(String::as_str);
        found.seal = lines.chain(str::from_utf8(&buffer[..bytes])).find_map(parse_seal);
        Ok(found)
    }

    /// Judges each file. Those that the seal does not vouch for are read first,
    /// and the others only if `is_thorough`, for a write through a mapping may move no `ctime`.
    fn judge(&self, folder: &Path, is_thorough: bool) -> io::Result<Vec<(&PathBuf, Verdict)>> {
        let is_sealed = |found: &Metadata| {
            self.seal.as_ref().is_some_and(|range| range.contains(&changed_ns(found)))
        };
        let look = |name| Ok((name, folder.join(name).symlink_metadata()?));
        let mut files = self.files.par_iter().map(look).collect::<io::Result<Vec<_>>>()?;
        files.sort_by_key(|(_, found)| (is_sealed(found), found.len()));
        let mut allowance = MAX_READ_BYTES;
        let plans = Vec::from_iter(files.into_iter().map(|(name, found)| {
            let left = allowance.checked_sub(found.len());
            let left = left.filter(|_| is_thorough || !is_sealed(&found));
            allowance = left.unwrap_or(allowance);
            (name, found, left.is_some())
        }));
        let judge = |(name, found, is_read): (_, Metadata, bool)| {
            let file = File::open(folder.join(name))?;
            let verdict = match self.recorded_hash(Path::new(name), &file)? {
                None => Verdict::Foreign,
                Some(hash) if is_read && !has_second_half(&file, &hash)? => Verdict::Foreign,
                Some(_) if is_read || is_sealed(&found) => Verdict::Unchanged,
                Some(_) => Verdict::Unknown,
            };
            Ok((name, verdict))
        };
        plans.into_par_iter().map(judge).collect()
    }

    /// The second half of the file's mark, if Sluice delivered a file of this name and length.
    fn recorded_hash(&self, name: &Path, file: &File) -> io::Result<Option<String>> {
        let (first, mut buffer) = (first_half(name, file)?, [0; 2 * HALF]);
        let bytes = fgetxattr(file, ATTRIBUTE, &mut buffer).unwrap_or(0);
        let in_list = self.listed.range(first.clone()..).next().map(String::as_str);
        let mut marks = str::from_utf8(&buffer[..bytes]).into_iter().chain(in_list);
        Ok(marks.find_map(|mark| mark.strip_prefix(&first)).map(String::from))
    }
}

/// The lines of a list or a receipt, unless the file holds anything else.
fn read_hashes(path: &Path) -> Option<BTreeSet<String>> {
    let is_hash =
        |line: &str| line.len() >= HALF && line.bytes().all(|byte| byte.is_ascii_hexdigit());
    let own = |line: &str| (is_hash(line) || parse_seal(line).is_some()).then(|| line.to_owned());
    let lines: BTreeSet<_> =
        fs::read_to_string(path).ok()?.lines().map(own).collect::<Option<_>>()?;
    (!lines.is_empty()).then_some(lines)
}

/// The name of something in `folder` that is seen not to be as Sluice delivered it, if there is any.
pub(crate) fn first_foreign(folder: &Path) -> io::Result<Option<PathBuf>> {
    let search = || {
        let contents = Contents::of(folder)?;
        let judged = contents.judge(folder, false)?;
        let foreign = judged.iter().filter(|(_, verdict)| *verdict == Verdict::Foreign);
        io::Result::Ok(contents.others.first().or(foreign.map(|(name, _)| *name).min()).cloned())
    };
    match search() {
        // Another command is replacing the folder.
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        found => found,
    }
}

/// Deletes each file that is known to be as Sluice delivered it, and that `may_go` allows. The folder
/// goes too, unless more is left in it.
pub(crate) fn remove_unchanged(
    folder: &Path,
    may_go: impl Fn(&Path, &Metadata) -> bool + Sync,
) -> io::Result<()> {
    let contents = Contents::of(folder)?;
    for name in &contents.folders {
        // The user may have made the output read-only.
        let path = folder.join(name);
        let _ = fs::set_permissions(&path, Permissions::from_mode(path.metadata()?.mode() | 0o700));
    }
    contents.judge(folder, true)?.into_par_iter().try_for_each(|(name, verdict)| {
        let path = folder.join(name);
        match verdict == Verdict::Unchanged && may_go(name, &path.symlink_metadata()?) {
            true => fs::remove_file(path),
            false => Ok(()),
        }
    })?;
    let own = [(LIST, !contents.listed.is_empty()), (RECEIPT, contents.has_receipt)];
    let own = own.into_iter().filter_map(|(name, is_own)| is_own.then_some(Path::new(name)));
    for name in contents.leftovers.iter().map(PathBuf::as_path).chain(own) {
        remove_tree(&folder.join(name))?;
    }
    // The kernel removes only a folder that is empty.
    contents.folders.iter().rev().for_each(|name| _ = fs::remove_dir(folder.join(name)));
    Ok(())
}

/// Writes into a folder, even if this user has made it read-only.
pub(crate) fn with_write_permission(
    folder: &Path,
    write: impl Fn() -> io::Result<()>,
) -> io::Result<()> {
    match write() {
        Err(refusal) if Errno::from_io_error(&refusal) == Some(Errno::ACCESS) => {
            let before = folder.metadata()?.permissions();
            let open = Permissions::from_mode(before.mode() | 0o200);
            fs::set_permissions(folder, open).map_err(|_| refusal)?;
            write().and(fs::set_permissions(folder, before))
        }
        written => written,
    }
}

/// Whether this is the hidden folder that an interrupted delivery has left.
fn is_staging(path: &Path) -> bool {
    let is_secret = |entry: io::Result<fs::DirEntry>| {
        entry.is_ok_and(|it| it.file_name().to_str().is_some_and(crate::is_token))
    };
    path.file_name().is_some_and(|name| name.as_bytes().starts_with(STAGING_PREFIX.as_bytes()))
        && fs::read_dir(path).is_ok_and(|mut entries| entries.all(is_secret))
}

/// Why a place that holds this file is not overwritten.
pub(crate) fn not_ours(file: impl std::fmt::Display) -> String {
    format!(
        "holds {file}, which is not as Sluice delivered it, and --overwrite replaces only earlier \
         output that is unchanged; move that away, or choose \
         another place"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn without_attributes_the_marks_are_read_from_the_list() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("part");
        fs::write(&path, "counts").unwrap();
        assert_eq!(first_foreign(folder.path()).unwrap(), Some("part".into()));
        let file = File::open(&path).unwrap();
        let as_in_earlier_releases = ContentHash::of(&ContentHash::of(b"counts").0).to_string();
        for second in [&second_half(crc_of(b"counts")), &as_in_earlier_releases[..HALF]] {
            let mark = first_half("part".as_ref(), &file).unwrap() + second;
            fs::write(folder.path().join(LIST), mark).unwrap();
            for (content, foreign) in [("counts", None), ("mounts", Some("part".into()))] {
                fs::write(&path, content).unwrap();
                assert_eq!(first_foreign(folder.path()).unwrap(), foreign);
            }
        }
    }
}
