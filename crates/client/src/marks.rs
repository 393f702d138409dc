//! Tells the files that Sluice has delivered to a folder from all others, so that `--overwrite`
//! deletes nothing else.
//!
//! A file's mark is a hash of its name within the output, its length and its two ends. It is kept in an
//! extended attribute, or on a file system without those in one hidden file of the output.

use rustix::fs::{XattrFlags, fgetxattr, fsetxattr, getxattr};
use sluice_protocol::{ContentHash, STAGING_PREFIX};
use std::collections::HashSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const ATTRIBUTE: &str = "user.sluice";
/// Lists the marks that no attribute could take.
const LIST: &str = ".delivered-by-sluice";
/// How much of each end of a file goes into its mark. To read all would pass the whole output through
/// the client, and the time of writing does not last: workflow managers touch their outputs.
const END_BYTES: u64 = 64 << 10;

/// Marks these files of an output. Returns the list, if one had to be written.
pub(crate) fn mark(folder: &Path, paths: &[PathBuf]) -> io::Result<Option<PathBuf>> {
    let mut list = String::new();
    for path in paths.iter().filter(|path| path.is_file()) {
        let file = File::open(path)?;
        let mark = mark_of(path.strip_prefix(folder).unwrap_or(path), &file)?;
        if fsetxattr(&file, ATTRIBUTE, mark.as_bytes(), XattrFlags::empty()).is_err() {
            list += &(mark + "\n");
        }
    }
    // A data set may have a file of that name. It is then delivered without marks.
    let path = folder.join(LIST);
    (!list.is_empty() && !path.exists()).then(|| fs::write(&path, list).map(|()| path)).transpose()
}

fn mark_of(name: &Path, file: &File) -> io::Result<String> {
    let bytes = file.metadata()?.len();
    let mut described = [&bytes.to_le_bytes(), name.as_os_str().as_bytes()].concat();
    let mut end = vec![0; bytes.min(END_BYTES) as usize];
    for offset in [0, bytes - end.len() as u64] {
        file.read_exact_at(&mut end, offset)?;
        described.extend(&end);
    }
    Ok(ContentHash::of(&described).to_string()[..32].into())
}

/// Of some files, one in each folder that Sluice may have delivered. No others can be overwritten.
pub fn delivered_among(paths: impl IntoIterator<Item: AsRef<Path>>) -> Vec<String> {
    let mut folders = HashSet::new();
    let may_be_marked = |path: &PathBuf| {
        folders.insert(path.with_file_name(""))
            && (getxattr(path, ATTRIBUTE, &mut [0; 32]).is_ok()
                || path.ancestors().any(|folder| folder.join(LIST).exists()))
    };
    let real = paths.into_iter().filter_map(|path| path.as_ref().canonicalize().ok());
    let marked = real.filter(|path| path.is_file()).filter(may_be_marked);
    marked.filter_map(|path| path.into_os_string().into_string().ok()).collect()
}

/// The name of something in `folder` that Sluice did not deliver there, if there is any.
pub(crate) fn first_unmarked(folder: &Path) -> io::Result<Option<PathBuf>> {
    let list = fs::read_to_string(folder.join(LIST)).unwrap_or_default();
    let listed = HashSet::<&str>::from_iter(list.lines());
    let is_marked = |name: &Path| {
        let (file, mut found) = (File::open(folder.join(name))?, [0; 32]);
        let mark = mark_of(name, &file)?;
        let found = fgetxattr(&file, ATTRIBUTE, &mut found).map(|bytes| found[..bytes].to_vec());
        io::Result::Ok(found.is_ok_and(|it| it == mark.as_bytes()) || listed.contains(&*mark))
    };
    let mut folders = vec![PathBuf::new()];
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
            } else if !kind.is_file() || (name != Path::new(LIST) && !is_marked(&name)?) {
                return Ok(Some(name));
            }
        }
    }
    Ok(None)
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
         output; move that away, or choose another place"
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
        let mark = mark_of("part".as_ref(), &File::open(&path).unwrap()).unwrap();
        fs::write(folder.path().join(LIST), mark).unwrap();
        assert_eq!(first_unmarked(folder.path()).unwrap(), None);
    }
}
