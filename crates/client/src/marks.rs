//! Tells the files that Sluice has delivered to a folder from all others, so that `--overwrite`
//! deletes nothing else.
//!
//! A file's mark is a hash of its name within the output and its length, followed by a hash of all its
//! bytes. Its times would not do: workflow managers touch their outputs, and programs set them back.
//! The mark is kept in an extended attribute, or on a file system without those in one hidden file of
//! the output.

use rayon::prelude::*;
use rustix::fs::{XattrFlags, fgetxattr, fsetxattr, getxattr};
use sluice_protocol::{ContentHash, STAGING_PREFIX};
use sluice_storage::{Object, is_s3};
use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const ATTRIBUTE: &str = "user.sluice";
/// Lists the marks that no attribute could take.
const LIST: &str = ".delivered-by-sluice";
/// The length of each half of a mark.
const HALF: usize = 32;
/// A file is hashed in pieces of this length, side by side.
const PIECE_BYTES: u64 = 4 << 20;

/// Marks these files of an output. Returns the list, if one had to be written.
pub(crate) fn mark(folder: &Path, paths: &[PathBuf]) -> io::Result<Option<PathBuf>> {
    let mark = |path: &PathBuf| {
        let file = File::open(path)?;
        let name = path.strip_prefix(folder).unwrap_or(path);
        let mark = first_half(name, &file)? + &second_half(&file)?;
        let is_set = fsetxattr(&file, ATTRIBUTE, mark.as_bytes(), XattrFlags::empty()).is_ok();
        Ok(if is_set { String::new() } else { mark + "\n" })
    };
    let files = paths.par_iter().filter(|path| path.is_file());
    let list = files.map(mark).collect::<io::Result<String>>()?;
    // A data set may have a file of that name. It is then delivered without marks.
    let path = folder.join(LIST);
    (!list.is_empty() && !path.exists()).then(|| fs::write(&path, list).map(|()| path)).transpose()
}

/// This half tells most other files from Sluice's without reading them.
fn first_half(name: &Path, file: &File) -> io::Result<String> {
    let described = [&file.metadata()?.len().to_le_bytes(), name.as_os_str().as_bytes()].concat();
    Ok(ContentHash::of(&described).to_string()[..HALF].into())
}

fn second_half(file: &File) -> io::Result<String> {
    let bytes = file.metadata()?.len();
    let hash = |buffer: &mut Vec<u8>, piece: u64| {
        let offset = piece * PIECE_BYTES;
        buffer.resize(PIECE_BYTES.min(bytes - offset) as usize, 0);
        file.read_exact_at(buffer, offset).map(|()| ContentHash::of(buffer).0)
    };
    let pieces = (0..bytes.div_ceil(PIECE_BYTES)).into_par_iter().map_init(Vec::new, hash);
    let hashes = pieces.collect::<io::Result<Vec<_>>>()?;
    Ok(ContentHash::of(hashes.as_flattened()).to_string()[..HALF].into())
}

/// Of some files and objects, one in each folder that Sluice may have delivered. No others can be
/// overwritten.
pub fn delivered_among(paths: impl IntoIterator<Item: AsRef<Path>>) -> Vec<String> {
    let real = |path: &Path| match is_s3(path) {
        true => Some(path.to_owned()),
        false => path.canonicalize().ok().filter(|path| path.is_file()),
    };
    let mut folders = HashSet::new();
    let real = paths.into_iter().filter_map(|path| real(path.as_ref()));
    let firsts = Vec::from_iter(real.filter(|path| folders.insert(path.with_file_name(""))));
    let may_be_marked = |path: &String| match is_s3(path) {
        true => Object::parse(path).and_then(|object| object.has_any_mark()).unwrap_or(true),
        false => {
            getxattr(path, ATTRIBUTE, &mut [0; 2 * HALF]).is_ok()
                || Path::new(path).ancestors().any(|folder| folder.join(LIST).exists())
        }
    };
    let firsts = firsts.into_par_iter().filter_map(|path| path.into_os_string().into_string().ok());
    firsts.filter(may_be_marked).collect()
}

/// The name of something in `folder` that is not as Sluice delivered it there, if there is any.
pub(crate) fn first_unmarked(folder: &Path) -> io::Result<Option<PathBuf>> {
    let (mut folders, mut files) = (vec![PathBuf::new()], Vec::new());
    while let Some(within) = folders.pop() {
        let mut entries = fs::read_dir(folder.join(&within))?.collect::<io::Result<Vec<_>>>()?;
        if entries.is_empty() && within != Path::new("") {
            return Ok(Some(within));
        }
        entries.sort_by_key(fs::DirEntry::file_name);
        for entry in entries {
            let (name, kind) = (within.join(entry.file_name()), entry.file_type()?);
            if kind.is_dir() {
                folders.extend((!is_staging(&entry.path())).then_some(name));
            } else if kind.is_file() {
                files.push(name);
            } else {
                return Ok(Some(name));
            }
        }
    }
    let list = fs::read_to_string(folder.join(LIST)).unwrap_or_default();
    let listed = BTreeSet::from_iter(list.lines());
    let is_mark = |it: &&str| it.len() == 2 * HALF && it.bytes().all(|it| it.is_ascii_hexdigit());
    if !listed.is_empty() && listed.iter().all(is_mark) {
        files.retain(|name| name != Path::new(LIST));
    }
    let is_marked = |name: &Path| {
        let (file, mut buffer) = (File::open(folder.join(name))?, [0; 2 * HALF]);
        let first = first_half(name, &file)?;
        let bytes = fgetxattr(&file, ATTRIBUTE, &mut buffer).unwrap_or(0);
        let in_list = listed.range(first.as_str()..).next().copied();
        let mut marks = str::from_utf8(&buffer[..bytes]).into_iter().chain(in_list);
        match marks.find_map(|mark| mark.strip_prefix(&first)) {
            Some(second) => io::Result::Ok(second == second_half(&file)?),
            None => Ok(false),
        }
    };
    let if_unmarked = |name: PathBuf| is_marked(&name).map(|it| (!it).then_some(name)).transpose();
    files.into_par_iter().find_map_first(if_unmarked).transpose()
}

/// Whether this is the hidden folder that an interrupted delivery has left.
fn is_staging(path: &Path) -> bool {
    let is_secret = |entry: io::Result<fs::DirEntry>| {
        entry.is_ok_and(|it| it.file_name().to_str().is_some_and(crate::is_token))
    };
    path.file_name().is_some_and(|name| name.as_bytes().starts_with(STAGING_PREFIX.as_bytes()))
        && fs::read_dir(path).is_ok_and(|mut entries| entries.all(is_secret))
}

/// Like [`first_unmarked`], for a folder that another command may be replacing.
pub(crate) fn first_unmarked_in_use(folder: &Path) -> io::Result<Option<PathBuf>> {
    match first_unmarked(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        found => found,
    }
}

/// Why a place that holds this file is not overwritten.
pub(crate) fn not_ours(file: impl std::fmt::Display) -> String {
    format!(
        "holds {file}, which is not as Sluice delivered it, and --overwrite replaces only earlier \
         output that is unchanged and that this release has marked; move that away, or choose \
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
        assert_eq!(first_unmarked(folder.path()).unwrap(), Some("part".into()));
        let file = File::open(&path).unwrap();
        let mark = first_half("part".as_ref(), &file).unwrap() + &second_half(&file).unwrap();
        fs::write(folder.path().join(LIST), mark).unwrap();
        assert_eq!(first_unmarked(folder.path()).unwrap(), None);
    }
}
