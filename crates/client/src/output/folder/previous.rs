//! Keeps the folder that `--overwrite` replaces as `DIR.previous`, and clears away the one before.
//!
//! An overwrite deletes nothing of what it replaces, so it need not know who reads or writes there. It
//! leaves a *receipt* in the old folder, which lists the files as they were when it was moved. The next
//! overwrite, once its own output is published, deletes a file there only if
//!
//! - the receipt is of this `DIR`, and lists the file with its present `ctime`, which it does for none that
//!   [may have been input](super::disguised);
//! - the file is [as it was delivered](super::marks);
//! - no program has it [open for writing](super::writers);
//! - and no data set or job names anything in the folder.
//!
//! Every step is a rename between visible names beside `DIR`, so a crash hides nothing. It can leave a
//! folder named `DIR.previous-*`, which the next overwrite treats like `DIR.previous`.
//!
//! A *repeat* is a delivery that finds its own [`Label`] on `DIR`. It is no further overwrite. It only
//! does what its first try has left undone.

use crate::output::destination::is_absent;
use crate::output::folder::disguised::Disguised;
use crate::output::folder::marks::{self, Contents, changed_ns};
use crate::output::folder::writers::Writers;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use sluice_mapreduce::folder::{RANDOM_DIGITS, RECEIPT, is_random_end};
use sluice_protocol::ContentHash;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// A warning names so many of the files that are kept.
const MAX_NAMED: usize = 20;

/// What an output's folder says of the delivery that made it.
#[derive(Clone)]
pub(crate) struct Label {
    /// It is the same for all tries of one delivery.
    identity: String,
    /// The end of the name under which this try puts the old folder aside.
    random: String,
}

impl Label {
    pub fn new(identity: ContentHash) -> Label {
        Label { identity: identity.to_string()[..32].into(), random: random_digits() }
    }

    pub fn text(&self) -> String {
        self.identity.clone() + &self.random
    }

    /// The label of the output at `path`, if an earlier try of the same delivery has made that.
    pub fn of_first_try(&self, path: &Path) -> io::Result<Option<Label>> {
        let random = marks::label_after(path, &self.identity)?;
        let random = random.filter(|digits| is_random_end(digits.as_bytes()));
        Ok(random.map(|random| Label { random, ..self.clone() }))
    }
}

/// An overwrite whose output is published, and which has yet to clear up.
pub(crate) struct Replaced {
    /// The output's folder.
    path: PathBuf,
    /// Where the folder that was there lies now.
    old: PathBuf,
    /// What earlier overwrites may have left.
    pub older: Vec<PathBuf>,
}

impl Replaced {
    fn new(path: &Path, label: &Label) -> Replaced {
        let old = path.with_added_extension(format!("previous-{}", label.random));
        // In a folder that cannot be listed, the usual name can still be tried.
        let beside = fs::read_dir(path.with_file_name("")).into_iter().flatten().flatten();
        let spare = beside.map(|entry| entry.path()).filter(|name| is_spare_name(path, name));
        let previous = Some(previous(path)).filter(|name| name.symlink_metadata().is_ok());
        let older = previous.into_iter().chain(spare).filter(|name| *name != old).collect();
        Replaced { path: path.into(), old, older }
    }

    /// What is left to clear up for a repeat that keeps the output of the try with this label.
    pub fn unfinished(path: &Path, label: &Label, input: &Disguised) -> Option<Replaced> {
        let replaced = Replaced::new(path, label);
        if !replaced.old.is_dir() {
            return Some(replaced.only_tries_of(label)).filter(|rest| !rest.older.is_empty());
        }
        // A try that was killed, or had no room, may have left an empty one.
        if !replaced.old.join(RECEIPT).metadata().is_ok_and(|file| file.len() > 0) {
            let _ = write_receipt(path, &replaced.old, input);
        }
        Some(replaced)
    }

    /// Leaves those older folders alone that are of other deliveries than this one.
    pub fn only_tries_of(mut self, label: &Label) -> Replaced {
        self.older.retain(|folder| matches!(label.of_first_try(folder), Ok(Some(_))));
        self
    }

    /// Puts the folder `new` in the place of the one at `path`.
    pub fn exchange(
        new: &Path,
        path: &Path,
        label: &Label,
        input: &Disguised,
    ) -> io::Result<Replaced> {
        let Replaced { old, older, .. } = Replaced::new(path, label);
        fs::rename(new, &old)?;
        if let Err(error) = renameat_with(CWD, &old, CWD, path, RenameFlags::EXCHANGE) {
            fs::rename(&old, new)?;
            if !matches!(error, Errno::INVAL | Errno::NOSYS) {
                return Err(error.into());
            }
            // NFS cannot exchange. There the name is briefly absent, but still never half filled.
            fs::rename(path, &old)?;
            fs::rename(new, path).map_err(|error| match fs::rename(&old, path) {
                Ok(()) => error,
                Err(_) => io::Error::other(format!("{error}; it is now {}", old.display())),
            })?;
        }
        // Without a receipt the folder is kept for good, and the next overwrite says so.
        let _ = write_receipt(path, &old, input);
        Ok(Replaced { path: path.into(), old, older })
    }

    /// Where the folder that was replaced lies until [`Replaced::clear_up`].
    pub fn old(&self) -> &Path {
        &self.old
    }

    /// Gives the old folder its name, and deletes what may go of the `older` ones. `uses` says for
    /// each of those why it must stay where it is, if it must. Returns the warnings for the user.
    pub fn clear_up(self, uses: Vec<Option<String>>, input: &Disguised) -> Vec<String> {
        let (mut warnings, mut doomed) = (Vec::new(), Vec::new());
        for (folder, used) in self.older.iter().zip(uses) {
            // Under a new name, nobody takes a folder that is half deleted for a whole output.
            let aside = fresh_name(&self.path, "previous");
            let moved =
                match (read_receipt(&self.path, folder), used.or_else(|| hidden_writers(folder))) {
                    (Ok(_), Some(why)) => Err(io::Error::other(why)),
                    (listed, _) => {
                        listed.and_then(|listed| fs::rename(folder, &aside).map(|()| listed))
                    }
                };
            match moved {
                Ok(listed) => doomed.push((aside, listed)),
                // Another overwrite has cleared it away.
                Err(_) if folder.symlink_metadata().is_err_and(|error| is_absent(&error)) => {}
                Err(why) => warnings.push(format!("{} is kept: {why}", folder.display())),
            }
        }
        let (path, old) = (self.path.display(), self.old.display());
        if self.old.exists() && !self.old.join(RECEIPT).exists() {
            // Under the usual name it would pass for the user's own, and so for input.
            warnings.push(format!("the old {path} is now {old}, until you remove it"));
        } else if fs::rename(&self.old, previous(&self.path)).is_err() && self.old.exists() {
            warnings.push(format!("{path}.previous is taken, so the old {path} is now {old}"));
        }
        for (folder, listed) in doomed {
            let writers = Writers::default();
            let may_go = |name: &Path, found: &fs::Metadata| {
                listed.contains(&line_of_file(name, found))
                    && !input.may_be(found)
                    && matches!(writers.have(&folder.join(name)), Ok(false))
            };
            let removed = marks::remove_unchanged(&folder, may_go);
            if !folder.exists() {
                continue;
            }
            let why = match removed {
                Ok(()) => {
                    "is open for writing, or may have been changed or added since it was delivered, \
                     or read by a job through a mount"
                        .into()
                }
                Err(error) => format!("could not be deleted ({error})"),
            };
            let kept = fresh_name(&self.path, "kept");
            let kept = if fs::rename(&folder, &kept).is_ok() { kept } else { folder };
            let _ = write_receipt(&self.path, &kept, input);
            warnings.push(format!(
                "{} keeps what {why}, until you remove it: {}",
                kept.display(),
                names_in(&kept)
            ));
        }
        warnings
    }
}

fn previous(path: &Path) -> PathBuf {
    path.with_added_extension("previous")
}

fn fresh_name(path: &Path, word: &str) -> PathBuf {
    path.with_added_extension(format!("{word}-{}", random_digits()))
}

fn random_digits() -> String {
    crate::new_token()[..RANDOM_DIGITS].into()
}

/// Why this user cannot tell whether a file in the folder is open for writing, if she cannot.
fn hidden_writers(folder: &Path) -> Option<String> {
    let (files, writers) = (Contents::of(folder).ok()?.files, Writers::default());
    let is_hidden = |name: &&PathBuf| {
        let asked = writers.have(&folder.join(name));
        asked.is_err_and(|error| error.kind() == io::ErrorKind::PermissionDenied)
    };
    let name = files.iter().find(is_hidden)?.display();
    Some(format!(
        "only an overwrite by the owner of {name} can tell whether that is open for writing"
    ))
}

/// Whether an overwrite of `path` may have given this name to a folder, in place of the usual one.
fn is_spare_name(path: &Path, name: &Path) -> bool {
    let start = path.with_added_extension("previous-");
    let end = name.as_os_str().as_bytes().strip_prefix(start.as_os_str().as_bytes());
    end.is_some_and(is_random_end)
}

/// Stands for the folder at `path`, under every mount of its file system.
fn line_of_folder(path: &Path) -> io::Result<String> {
    let (above, name) = (path.with_file_name("").metadata()?.ino(), path.file_name());
    let described = [&above.to_le_bytes(), name.unwrap_or_default().as_bytes()].concat();
    Ok(ContentHash::of(&described).to_string())
}

/// Whatever is done to a file, or puts another in its place, moves the `ctime`.
fn line_of_file(name: &Path, found: &fs::Metadata) -> String {
    let described = [&changed_ns(found).to_le_bytes(), name.as_os_str().as_bytes()].concat();
    ContentHash::of(&described).to_string()
}

/// A receipt has one hash on a line: first that of `DIR`, and then that of each file.
fn write_receipt(path: &Path, folder: &Path, input: &Disguised) -> io::Result<()> {
    if folder.join(RECEIPT).symlink_metadata().is_ok_and(|file| file.len() == 0) {
        marks::with_write_permission(folder, || fs::remove_file(folder.join(RECEIPT)))?;
    }
    let (contents, mut text) = (Contents::of(folder)?, line_of_folder(path)? + "\n");
    for name in &contents.files {
        let found = folder.join(name).symlink_metadata()?;
        if !input.may_be(&found) {
            text += &(line_of_file(name, &found) + "\n");
        }
    }
    marks::with_write_permission(folder, || {
        // A folder that was moved back by hand has a receipt already.
        if contents.has_receipt {
            fs::remove_file(folder.join(RECEIPT))?;
        }
        io::Write::write_all(&mut File::create_new(folder.join(RECEIPT))?, text.as_bytes())
    })
}

/// The lines of the files that an overwrite of `path` has put into `folder`.
fn read_receipt(path: &Path, folder: &Path) -> io::Result<BTreeSet<String>> {
    let text = match fs::read_to_string(folder.join(RECEIPT)) {
        Err(error) if is_absent(&error) => String::new(),
        text => text?,
    };
    let mut lines = text.lines().map(String::from);
    if lines.next() != Some(line_of_folder(path)?) || folder.is_symlink() {
        let path = path.display();
        return Err(io::Error::other(format!("nothing shows that an overwrite of {path} made it")));
    }
    Ok(lines.collect())
}

fn names_in(folder: &Path) -> String {
    let Contents { files, others, .. } = Contents::of(folder).unwrap_or_default();
    let names = files.iter().chain(&others).map(|name| name.display().to_string());
    let named = Vec::from_iter(names.take(MAX_NAMED)).join(", ");
    match (files.len() + others.len()).saturating_sub(MAX_NAMED) {
        0 => named,
        more => format!("{named} and {more} more"),
    }
}
