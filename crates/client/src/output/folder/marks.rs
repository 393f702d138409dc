//! Tells the files that Sluice has delivered to a folder from all others, so that `--overwrite`
//! deletes nothing else.
//!
//! A file's mark is a hash of its name within the output and its length, followed by a hash of all its
//! bytes. Its times would not do: workflow managers touch their outputs, and programs set them back.
//! The mark is kept in an extended attribute, or on a file system without those in one hidden file of
//! the output.

use crate::output::destination::files_among;
use crate::output::folder::adoption_notes;
use crate::output::folder::open_files::OpenFiles;
use rayon::prelude::*;
use rustix::fs::{
    CWD, RenameFlags, XattrFlags, fgetxattr, fsetxattr, fstatfs, getxattr, renameat_with,
};
use sluice_mapreduce::remove_tree;
use sluice_protocol::{ContentHash, STAGING_PREFIX};
use sluice_storage::{Object, is_s3};
use std::collections::{BTreeSet, HashSet};
use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

const ATTRIBUTE: &str = "user.sluice";
/// Lists the marks that no attribute could take.
const LIST: &str = ".delivered-by-sluice";
/// The length of each half of a mark.
const HALF: usize = 32;
/// A file is hashed in pieces of this length, side by side.
const PIECE_BYTES: u64 = 4 << 20;
/// So many files are set aside at once, and share one search for their writers.
const FILES_PER_LOOK: usize = 256;

/// Marks these files of an output. Returns the list, if one had to be written.
pub(crate) fn mark(folder: &Path, paths: &[PathBuf]) -> io::Result<Option<PathBuf>> {
    let mark = |path: &PathBuf| {
        let file = File::open(path)?;
        let name = path.strip_prefix(folder).unwrap_or(path);
        let mark = first_half(name, &file)? + &second_half(&file)?;
        let is_set = fsetxattr(&file, ATTRIBUTE, mark.as_bytes(), XattrFlags::empty()).is_ok();
        Ok(if is_set { String::new() } else { mark + "\n" })
    };
    let files = files_among(paths)?.into_par_iter();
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

/// What lies below a folder, by the names within it.
#[derive(Default)]
struct Contents {
    files: Vec<PathBuf>,
    /// Each comes after the one that holds it.
    folders: Vec<PathBuf>,
    /// The hidden folders of interrupted deliveries, and the notes of adoptions.
    leftovers: Vec<PathBuf>,
    /// What no delivery makes, such as a link or an empty folder.
    others: Vec<PathBuf>,
    /// The marks in the list, if that holds nothing else. It is then not among the files.
    listed: BTreeSet<String>,
}

impl Contents {
    fn of(folder: &Path) -> io::Result<Contents> {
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
                    _ if adoption_notes::read(&entry.path()).is_some() => &mut found.leftovers,
                    kind if kind.is_file() => &mut found.files,
                    kind if !kind.is_dir() => &mut found.others,
                    _ if is_staging(&entry.path()) => &mut found.leftovers,
                    _ => &mut unread,
                };
                names.push(within.join(entry.file_name()));
            }
            found.folders.push(within);
        }
        if found.files.iter().any(|name| name == Path::new(LIST)) {
            found.listed = read_list(&folder.join(LIST));
        }
        found.files.retain(|name| found.listed.is_empty() || name != Path::new(LIST));
        Ok(found)
    }

    /// Whether this is the file that Sluice delivered under this name.
    fn is_marked(&self, name: &Path, file: &File) -> io::Result<bool> {
        let (first, mut buffer) = (first_half(name, file)?, [0; 2 * HALF]);
        let bytes = fgetxattr(file, ATTRIBUTE, &mut buffer).unwrap_or(0);
        let in_list = self.listed.range(first.clone()..).next().map(String::as_str);
        let mut marks = str::from_utf8(&buffer[..bytes]).into_iter().chain(in_list);
        match marks.find_map(|mark| mark.strip_prefix(&first)) {
            Some(second) => Ok(second == second_half(file)?),
            None => Ok(false),
        }
    }
}

/// The marks in a list. There are none if it holds anything else.
fn read_list(path: &Path) -> BTreeSet<String> {
    let list = fs::read_to_string(path).unwrap_or_default();
    let is_mark = |it: &str| it.len() == 2 * HALF && it.bytes().all(|it| it.is_ascii_hexdigit());
    let marks = list.lines().map(|line| is_mark(line).then(|| line.to_owned()));
    marks.collect::<Option<_>>().unwrap_or_default()
}

/// The name of something in `folder` that is not as Sluice delivered it there, if there is any.
pub(crate) fn first_unmarked(folder: &Path) -> io::Result<Option<PathBuf>> {
    let contents = Contents::of(folder)?;
    if let Some(other) = contents.others.first() {
        return Ok(Some(other.clone()));
    }
    let if_unmarked = |name: &PathBuf| {
        let is_marked = contents.is_marked(name, &File::open(folder.join(name))?)?;
        Ok((!is_marked).then(|| name.clone()))
    };
    contents.files.par_iter().find_map_first(|name| if_unmarked(name).transpose()).transpose()
}

/// Deletes what is as Sluice delivered it in a folder that has lost its name, and the folder too unless
/// more is left in it. Returns whether it is gone.
///
/// A program may still be in the folder, or have one of its files open. So each file is first moved to
/// `aside`, where nobody can open it. What is found there, with no writer left, cannot change any more.
pub(crate) fn remove_marked(folder: &Path, aside: &Path) -> io::Result<bool> {
    let contents = Contents::of(folder)?;
    for name in &contents.folders {
        // The user may have made the output read-only.
        let path = folder.join(name);
        let _ = fs::set_permissions(&path, Permissions::from_mode(path.metadata()?.mode() | 0o700));
    }
    let own_user = aside.metadata()?.uid();
    let remove_if = |names: &[PathBuf], is_ours: &(dyn Fn(&Path, &Path, &File) -> bool + Sync)| {
        let tokens = Vec::from_iter(names.iter().map(|_| crate::new_token()));
        let set_aside = |(name, token)| fs::rename(folder.join(name), aside.join(token));
        let renamed: Vec<_> = names.par_iter().zip(&tokens).map(set_aside).collect();
        let open_files = LazyLock::new(OpenFiles::look);
        let remove = |((name, token), renamed): ((&PathBuf, String), io::Result<()>)| {
            let (path, moved) = (folder.join(name), aside.join(&token));
            match renamed {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
                renamed => renamed?,
            }
            let found = moved.symlink_metadata()?;
            let may_be_written = |file: &File| {
                has_writer(file).unwrap_or_else(|| {
                    open_files.is_written(&token)
                        || found.uid() != own_user && open_files.may_be_written_unseen(&found)
                })
            };
            // The second question is for an `open` that had found the file just before it moved.
            let is_spent = |it: File| {
                !may_be_written(&it) && is_ours(name, &moved, &it) && !may_be_written(&it)
            };
            if found.is_file() && File::open(&moved).is_ok_and(is_spent) {
                return fs::remove_file(&moved);
            }
            renameat_with(CWD, &moved, CWD, &path, RenameFlags::NOREPLACE)
                .or_else(|_| fs::rename(&moved, path.with_added_extension(token)))
        };
        // No failure may keep the other files from being put back.
        let removed: Vec<_> = names.par_iter().zip(tokens).zip(renamed).map(remove).collect();
        removed.into_iter().collect::<io::Result<()>>()
    };
    for names in contents.files.chunks(FILES_PER_LOOK) {
        remove_if(names, &|name, _, file| contents.is_marked(name, file).unwrap_or(false))?;
    }
    if !contents.listed.is_empty() {
        remove_if(&[LIST.into()], &|_, moved, _| !read_list(moved).is_empty())?;
    }
    for name in &contents.leftovers {
        let _ = remove_tree(&folder.join(name));
    }
    // The kernel removes only a folder that is empty, and nothing can be made in it afterwards.
    contents.folders.iter().rev().for_each(|name| _ = fs::remove_dir(folder.join(name)));
    Ok(!folder.try_exists()?)
}

/// Whether any program has this file open or mapped for writing, if a lease can tell.
fn has_writer(file: &File) -> Option<bool> {
    /// The kernel's numbers for NFS and SMB, which refuse a lease for other reasons too.
    const REMOTE: [u32; 3] = [0x6969, 0xFF53_4D42, 0xFE53_4D42];
    const F_SETSIG: libc::c_int = 10;
    // SAFETY: the descriptor is open, and these commands take a number and touch no memory.
    let control =
        |command, value: i32| unsafe { libc::fcntl(file.as_raw_fd(), command, value) == 0 };
    // The usual signal for a broken lease would end this process, and this one is ignored.
    if fstatfs(file).is_ok_and(|it| REMOTE.contains(&(it.f_type as u32)))
        || !control(F_SETSIG, libc::SIGURG)
    {
        return None;
    }
    if control(libc::F_SETLEASE, libc::F_RDLCK) {
        control(libc::F_SETLEASE, libc::F_UNLCK);
        return Some(false);
    }
    (io::Error::last_os_error().kind() == ErrorKind::WouldBlock).then_some(true)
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
