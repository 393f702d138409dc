//! Which paths a job or an adoption may open.
//!
//! A user controls the links in her own folders, and can change them at any moment. So a path is
//! resolved here one name at a time, each relative to the open folder before it, and what is opened
//! is exactly what was judged. Nor does the outcome reveal what lies in a folder that is not shared:
//! every path that ends there, or fails there, gets the same refusal.

use crate::{Failure, Host, Result};
use rustix::fs::{Mode, OFlags, openat, readlinkat};
use rustix::io::Errno;
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStringExt;
use std::path::{Component, Path, PathBuf};

/// As many as Linux follows.
const MAX_LINKS: usize = 40;

impl Host {
    /// Resolves `path`, links and all, and refuses it unless the job may read it.
    pub fn admit(&self, path: &Path) -> Result<PathBuf> {
        self.open(path, OFlags::PATH).map(|(real, _)| real)
    }

    /// Opens what `path` leads to for reading. It does not wait, even for a named pipe's writer.
    pub fn open_to_read(&self, path: &Path) -> Result<(PathBuf, File)> {
        self.open(path, OFlags::RDONLY | OFlags::NONBLOCK).map(|(real, it)| (real, it.into()))
    }

    /// The same for a job's input, of which an error is the storage's.
    pub fn open_input(&self, path: &Path) -> Result<File> {
        let flags = OFlags::RDONLY | OFlags::NONBLOCK;
        self.open_or(path, flags, Failure::of_storage).map(|(_, it)| it.into())
    }

    /// Like [`admit`](Self::admit), and also opens what the path leads to.
    pub fn open(&self, path: &Path, flags: OFlags) -> Result<(PathBuf, OwnedFd)> {
        self.open_or(path, flags, |_, why| Failure::Input(why))
    }

    /// The same for a listing, to which only an error that no path or permission explains is the storage's.
    pub fn open_to_list(&self, path: &Path, flags: OFlags) -> Result<(PathBuf, OwnedFd)> {
        self.open_or(path, flags, |error, why| match is_fault(error) {
            true => Failure::Outage(why),
            false => Failure::Input(why),
        })
    }

    fn open_or(
        &self,
        path: &Path,
        flags: OFlags,
        failure: fn(&io::Error, String) -> Failure,
    ) -> Result<(PathBuf, OwnedFd)> {
        let (shown, mut real) = (path.display(), PathBuf::new());
        let found = self.resolve(path, &mut real);
        // A fault or a missing disk on the way to a shared folder tells nothing of what lies in any other.
        let is_away = |error: &io::Error| {
            is_fault(error) || error.kind() == io::ErrorKind::NotFound && self.is_shared(path)
        };
        let is_cut_off = found.as_ref().is_err_and(is_away) && self.leads_to_shared(&real);
        if !self.is_shared(&real) && !is_cut_off {
            return Err(Failure::NotShared(shown.to_string()));
        }
        let unreadable = |error: io::Error| {
            failure(&error, format!("{shown}: {error}; check that every worker can read it"))
        };
        let (folder, name) = found.map_err(unreadable)?;
        let problem = if !self.is_under_root(&real).map_err(unreadable)? {
            "is outside this worker's roots; move it, or add a --root"
        } else if self.is_private(&real) {
            "is one of the worker's own files, which no job may read"
        } else if self.shared.is_some() && sluice_protocol::staged_in(&real).is_some() {
            // Whoever learned the names in there could write to the files.
            "is output that has not been published yet"
        } else {
            return Ok((real, open_in(&folder, &name, flags).map_err(unreadable)?));
        };
        Err(Failure::Fatal(format!("{shown} {problem}")))
    }

    /// Whether `path` leads to a place that the job may read, and nothing is there.
    pub fn is_missing(&self, path: &Path) -> bool {
        let mut real = PathBuf::new();
        let found = self.resolve(path, &mut real);
        found.is_err_and(|error| error.kind() == io::ErrorKind::NotFound) && self.is_shared(&real)
    }

    /// Whether `path` leads to something that is shared with the job's user, but is under no root.
    pub fn is_outside_roots(&self, path: &Path) -> bool {
        let mut real = PathBuf::new();
        self.resolve(path, &mut real).is_ok()
            && self.is_shared(&real)
            && matches!(self.is_under_root(&real), Ok(false))
    }

    /// It fails if only a root whose storage is at fault could have the path.
    fn is_under_root(&self, real: &Path) -> io::Result<bool> {
        let mut verdict = Ok(false);
        for root in &self.roots {
            match root.canonicalize() {
                Ok(root) if real.starts_with(&root) => return Ok(true),
                Err(error) if is_fault(&error) => verdict = Err(error),
                _ => {}
            }
        }
        verdict
    }

    /// Finds the open folder and the name in it that `path` leads to. Whether or not that succeeds,
    /// `real` is left at the last place that was looked at, and has no links.
    fn resolve(&self, path: &Path, real: &mut PathBuf) -> io::Result<(OwnedFd, OsString)> {
        const FOLDER: OFlags = OFlags::PATH.union(OFlags::DIRECTORY);
        let backwards = |path: &Path| Vec::from_iter(path.iter().rev().map(OsString::from));
        let (mut steps, mut links) = (backwards(&std::path::absolute(path)?), 0);
        let mut folder = rustix::fs::open("/", FOLDER | OFlags::CLOEXEC, Mode::empty())?;
        while let Some(step) = steps.pop() {
            if step == ".." {
                // To come back out of a folder would prove that it exists.
                if !self.is_shared(real) && !self.leads_to_shared(real) {
                    return Err(Errno::ACCESS.into());
                }
                real.pop();
                // The folder's own `..` would be wrong if it has been moved meanwhile.
                steps.extend(backwards(real));
                continue;
            }
            // An absolute path replaces the one before it, and `.` is to leave no trace.
            *real = real.join(&step).components().collect();
            match readlinkat(&folder, &step, Vec::new()) {
                Ok(_) if links == MAX_LINKS => return Err(Errno::LOOP.into()),
                Ok(target) => {
                    links += 1;
                    real.pop();
                    steps.extend(backwards(Path::new(&OsString::from_vec(target.into_bytes()))));
                }
                Err(Errno::INVAL) if steps.is_empty() => return Ok((folder, step)),
                Err(Errno::INVAL) => folder = open_in(&folder, &step, FOLDER)?,
                Err(error) => return Err(error.into()),
            }
        }
        Err(Errno::NOENT.into())
    }

    /// Whether a path lies in what is shared with the job's user, without resolving it.
    pub fn is_shared(&self, path: &Path) -> bool {
        let climbs = path.components().any(|step| step == Component::ParentDir);
        self.shared.as_ref().is_none_or(|all| !climbs && all.iter().any(|it| path.starts_with(it)))
    }

    fn leads_to_shared(&self, folder: &Path) -> bool {
        self.shared.iter().flatten().any(|shared| shared.starts_with(folder))
    }

    /// Whether a resolved path is one of the node's own. A root strictly inside a private folder is
    /// not.
    pub fn is_private(&self, real: &Path) -> bool {
        resolved(&self.private).filter(|private| real.starts_with(private)).any(|private| {
            !resolved(&self.roots).any(|root| {
                real.starts_with(&root) && root.starts_with(&private) && root != private
            })
        })
    }
}

/// Whether an error is the storage's or the machine's, and not due to the path or its permissions.
fn is_fault(error: &io::Error) -> bool {
    use Errno as E;
    let refusals = [E::NOENT, E::NOTDIR, E::LOOP, E::NAMETOOLONG, E::INVAL, E::ACCESS, E::PERM];
    E::from_io_error(error).is_some_and(|it| !refusals.contains(&it))
}

fn open_in(folder: &OwnedFd, name: &OsString, flags: OFlags) -> io::Result<OwnedFd> {
    Ok(openat(folder, name, flags | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?)
}

fn resolved(paths: &[PathBuf]) -> impl Iterator<Item = PathBuf> {
    paths.iter().filter_map(|path| path.canonicalize().ok())
}
