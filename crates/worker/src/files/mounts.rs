//! Telling a folder that is not mounted from one that has no files.
//!
//! A file system that is not mounted leaves a missing or an empty folder, without any error. So a
//! worker vouches for a listing only if every root and mount that the roster has of it, and every mount
//! that its machine makes at boot, is there. If it has found no file, no empty folder may be on the
//! way either, since that is all that shows of a disk which it has never seen.

use crate::lock;
use sluice_mapreduce::Host;
use sluice_mapreduce::folder::is_hidden;
use sluice_protocol::{Failure, FileId, PlainFile, Stamp, Storage};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

/// The system's own mounts come and go, and hold no input unless a root lies on them.
const SYSTEM_FOLDERS: [&str; 4] = ["/dev", "/proc", "/run", "/sys"];
const FORGET: &str = " (if that is for good, an operator runs `sluice admin forget --storage`)";

/// What the roster has of this worker, once a leader has said.
#[derive(Default)]
pub struct Mounts(Mutex<Option<Storage>>);

impl Mounts {
    pub fn expect(&self, storage: Storage) {
        *lock(&self.0) = Some(storage);
    }

    /// What the roster should have of this worker, if it has anything else. A mount point leaves it
    /// only if somebody has removed that folder.
    pub fn news(&self, host: &Host) -> Option<Storage> {
        let (known, mounted) = (lock(&self.0).clone()?, mounted());
        let real_roots = Vec::from_iter(roots(host).map(real_path));
        let is_under_root = |point: &&PathBuf| {
            real_roots.iter().any(|root| point.starts_with(root))
                && !SYSTEM_FOLDERS.iter().any(|folder| point.starts_with(folder))
        };
        let above =
            real_roots.iter().filter_map(|root| root.ancestors().find_map(|at| mounted.get(at)));
        let text = |path: &Path| path.to_str().map(String::from);
        let mut now = known.clone();
        now.mounts
            .retain(|point| mounted.contains(Path::new(point)) || !is_removed(point.as_ref()));
        now.mounts
            .extend(mounted.iter().filter(is_under_root).chain(above).flat_map(|at| text(at)));
        now.roots.extend(roots(host).flat_map(text));
        (now != known).then_some(now)
    }

    /// Why a listing of `folder` may lack files, if it may. It has followed links to the `linked` places,
    /// and has met a file or not. These were `mounted` when it began.
    pub fn doubt(
        &self,
        host: &Host,
        folder: &str,
        linked: &[PathBuf],
        has_files: bool,
        mounted: &BTreeSet<PathBuf>,
    ) -> Option<String> {
        let below =
            |root: &Path| Some(real_path(&root.join(folder))).filter(|at| host.is_shared(at));
        let places = BTreeSet::from_iter(roots(host).filter_map(below));
        let former_roots = lock(&self.0).clone().unwrap_or_default().roots;
        let dropped = former_roots.iter().find(|root| {
            below(root.as_ref()).is_some_and(|at| !places.contains(&at) && at.exists())
        });
        if let Some(root) = dropped {
            return Some(format!("{root} is no longer one of its roots{FORGET}"));
        }
        let empty = || {
            let mut nearest =
                places.iter().filter_map(|at| Some((at, at.ancestors().find(|at| at.exists())?)));
            nearest.find(|(place, nearest)| !has_files && (place == nearest || is_empty(nearest)))
        };
        self.absent_storage(host, &Vec::from_iter(places.iter().chain(linked)), mounted).or_else(
            || {
                let folder = empty()?.1.display();
                Some(format!("{folder} holds no file, as if its disk were not mounted"))
            },
        )
    }

    /// Describes a mount or a root that is not there, and that would lie above or below one of these places.
    fn absent_storage(
        &self,
        host: &Host,
        places: &[&PathBuf],
        mounted_before: &BTreeSet<PathBuf>,
    ) -> Option<String> {
        let lies_below = |folder: &Path| {
            places
                .iter()
                .any(|place| folder.strip_prefix(place).is_ok_and(|below| !is_hidden(below)))
        };
        let is_near =
            |folder: &Path| lies_below(folder) || places.iter().any(|at| at.starts_with(folder));
        let mounted_now = mounted();
        let stayed = mounted_before & &mounted_now;
        // What is mounted is not looked at, since it may hang. After a `chroot`, `/` may not be mounted.
        let absent = |points: BTreeSet<PathBuf>| {
            let mut real = points.difference(&stayed).map(|point| real_path(point));
            let is_absent = |at: &PathBuf| !stayed.contains(at) && at.parent().is_some();
            real.find(|at| !stayed.is_empty() && is_absent(at) && is_near(at) && at.is_dir())
        };
        if let Some(point) = absent(wanted_points(Path::new("/etc"))) {
            return Some(format!(
                "{} is to be mounted at boot, but is not (if nothing is to be, take it out of /etc/fstab, or disable its unit)",
                point.display()
            ));
        }
        let known = lock(&self.0).clone().unwrap_or_default().mounts.into_iter().map(PathBuf::from);
        if let Some(point) = absent(known.chain(mounted_before ^ &mounted_now).collect()) {
            return Some(format!("{} is no longer mounted{FORGET}", point.display()));
        }
        roots(host).find_map(|root| match real_path(root) {
            real if is_near(&real) && !real.exists() => {
                Some(format!("its root {} is missing", root.display()))
            }
            real if lies_below(&real) && is_empty(&real) => Some(format!(
                "its root {} holds no file, as if it were not mounted",
                root.display()
            )),
            _ => None,
        })
    }

    /// Turns the refusal of a shared file into an outage, if the storage that should have it is not
    /// there. The job's client has seen the file, so an empty folder on the way to it is no
    /// sign of a wrong path: it may be a mount point that nothing has told of.
    pub fn excuse(&self, host: &Host, file: &str, failure: Failure) -> Failure {
        let path = Path::new(file);
        if !matches!(failure, Failure::Unreadable(_))
            || !path.is_absolute()
            || !host.is_missing(path)
        {
            return failure;
        }
        let real = real_path(path);
        let is_under_root =
            |it: &&Path| host.roots.iter().any(|root| it.starts_with(real_path(root)));
        // Hidden files that have content, as in a home folder, show that a folder is in use.
        let is_bare = |folder: &&Path| {
            let is_root = host.roots.iter().any(|root| *folder == real_path(root));
            let mut entries = fs::read_dir(folder).into_iter().flatten().flatten();
            let has_content =
                |it: fs::DirEntry| it.metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
            is_empty(folder) && (is_root || !entries.any(has_content))
        };
        let bare = || real.ancestors().take_while(is_under_root).find(is_bare);
        self.absent_storage(host, &[&real], &mounted())
            .or_else(|| bare().map(|folder| format!("the folder {} is empty", folder.display())))
            .map_or(failure, |why| Failure::Outage(format!("{file} is not there, and {why}")))
    }

    /// Tells an adopted file that has been deleted from one that may be back with its folder or its disk.
    pub fn tell_if_deleted(&self, host: &Host, file: &str, failure: Failure) -> Failure {
        let path = Path::new(file);
        let has_neighbours = || path.parent().is_some_and(|folder| !is_empty(folder));
        match self.excuse(host, file, failure.clone()) {
            Failure::Unreadable(why) if is_removed(path) && has_neighbours() => {
                Failure::Deleted(why)
            }
            _ => failure,
        }
    }

    /// Whether a mount or a root that should have this file is not there.
    pub fn lacks_storage_of(&self, host: &Host, file: &Path) -> bool {
        self.absent_storage(host, &[&real_path(file)], &mounted()).is_some()
    }

    /// Whether the very folder is there in which a file was listed. One that has taken its place is younger than
    /// that, and nothing has left a bare mount point since.
    pub fn has_folder_of(&self, host: &Host, listed: &PlainFile) -> bool {
        let folder = Path::new(&listed.path).with_file_name("");
        let (Ok(now), listed_ns @ Some(_)) = (folder.metadata(), listed.stamp.changed_ns()) else {
            return false;
        };
        FileId::of(None, &now).born_ns.is_some_and(|born_ns| Some(born_ns) <= listed_ns)
            && listed_ns < Stamp::of(&now).modified_ns()
            && self.absent_storage(host, &[&real_path(&folder)], &mounted()).is_none()
    }
}

fn roots(host: &Host) -> impl Iterator<Item = &Path> {
    host.roots.iter().map(PathBuf::as_path).filter(|root| !sluice_storage::is_s3(root))
}

/// Whether a folder is gone from one that is still there.
fn is_removed(folder: &Path) -> bool {
    matches!(folder.try_exists(), Ok(false)) && folder.parent().is_some_and(Path::exists)
}

/// The mount points in a table such as `/etc/fstab`, without those that are mounted only on demand, or
/// on themselves.
fn points(table: &Path) -> BTreeSet<PathBuf> {
    let point = |line: &str| {
        let fields = Vec::from_iter(line.split_whitespace());
        let [source, point, _, options, ..] = fields[..] else { return None };
        let is_wanted = !source.starts_with('#') && options.split(',').all(|it| it != "noauto");
        (is_wanted && point.starts_with('/') && !binds_to_itself(source, point, options))
            .then(|| unescape(point))
    };
    String::from_utf8_lossy(&fs::read(table).unwrap_or_default())
        .lines()
        .filter_map(point)
        .collect()
}

/// Other sources, such as the tag of a virtual machine's shared folder, may be named like their point.
fn binds_to_itself(source: &str, point: &str, options: &str) -> bool {
    Path::new(source) == Path::new(point)
        && options.split(',').any(|it| matches!(it, "bind" | "rbind"))
}

fn unescape(path: &str) -> PathBuf {
    path.replace("\\040", " ").into()
}

/// A line of `/proc/self/mountinfo`.
struct Mount<'a> {
    parent: &'a str,
    /// Its device, and its type, source and options.
    file_system: (&'a str, &'a str),
    /// The folder of that file system which it shows.
    shown: PathBuf,
    point: PathBuf,
}

impl Mount<'_> {
    /// The mount with its id.
    fn parse(line: &str) -> Option<(&str, Mount<'_>)> {
        let (own, shared) = line.split_once(" - ")?;
        let fields = Vec::from_iter(own.split(' '));
        let [id, parent, device, shown, point, ..] = fields[..] else { return None };
        let (shown, point) = (unescape(shown), unescape(point));
        Some((id, Mount { parent, file_system: (device, shared), shown, point }))
    }

    fn shows_what_it_covers(&self, parent: &Mount) -> bool {
        let covered = self.point.strip_prefix(&parent.point).map(|it| parent.shown.join(it));
        self.file_system == parent.file_system && covered.is_ok_and(|it| it == self.shown)
    }
}

/// Where something is mounted. A folder that is bound to itself does not count: systemd does that to
/// make it read-only or writable, even if it is a bare mount point.
pub fn mounted() -> BTreeSet<PathBuf> {
    let table = fs::read("/proc/self/mountinfo").unwrap_or_default();
    let table = String::from_utf8_lossy(&table);
    let mounts = BTreeMap::from_iter(table.lines().filter_map(Mount::parse));
    let is_real = |(id, mount): &(&&str, &Mount)| {
        let parent = mounts.get(mount.parent).filter(|_| mount.parent != **id);
        !parent.is_some_and(|parent| mount.shows_what_it_covers(parent))
    };
    mounts.iter().filter(is_real).map(|(_, mount)| mount.point.clone()).collect()
}

/// Where the settings in `etc` have something mounted at boot: by `fstab`, or by a unit of systemd that
/// is enabled.
fn wanted_points(etc: &Path) -> BTreeSet<PathBuf> {
    let inside =
        |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let is = |path: &Path, kinds: [&str; 2]| {
        path.extension().is_some_and(|it| kinds.iter().any(|kind| it == *kind))
    };
    let enabled = inside(etc.join("systemd/system")).filter(|it| is(it, ["wants", "requires"]));
    let units = enabled.flat_map(inside).filter(|it| is(it, ["mount", "automount"]));
    let place = |unit: String| {
        let value = |key| unit.lines().find_map(|it| it.trim().strip_prefix(key));
        let [source, options] = ["What=", "Options="].map(|key| value(key).unwrap_or_default());
        value("Where=").filter(|point| !binds_to_itself(source, point, options)).map(PathBuf::from)
    };
    units.flat_map(fs::read_to_string).filter_map(place).chain(points(&etc.join("fstab"))).collect()
}

/// Hidden files do not count, since a mount point often has one, such as `.keep`.
fn is_empty(folder: &Path) -> bool {
    let is_dot_file = |entry: fs::DirEntry| entry.file_name().as_encoded_bytes().starts_with(b".");
    fs::read_dir(folder).is_ok_and(|mut entries| entries.all(|entry| entry.is_ok_and(is_dot_file)))
}

/// A path without links, as far as it exists.
fn real_path(path: &Path) -> PathBuf {
    let resolve = |part: &Path| {
        let rest = path.strip_prefix(part).ok()?;
        Some(part.canonicalize().ok()?.iter().chain(rest).collect())
    };
    path.ancestors().find_map(resolve).unwrap_or(path.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_mounts_that_are_made_at_boot_are_read_from_fstab_and_from_enabled_units() {
        let top = tempfile::tempdir().unwrap();
        let top = top.path().canonicalize().unwrap();
        let at = top.display();
        let wanted = format!(
            "/dev/a {at}/bare\\040one xfs nofail 0 2\n/dev/b {at}/mounted/ xfs defaults\n\
             /dev/c {at}/spare xfs ro,noauto\n#/dev/d {at}/retired xfs defaults\n\
             /dev/e {at}/in-use xfs defaults\n/dev/f none swap sw\n\
             {at}/retired {at}/retired none bind\n"
        );
        fs::write(top.join("fstab"), wanted).unwrap();
        let bare = || {
            Vec::from_iter(&wanted_points(&top) - &[top.join("mounted"), top.join("in-use")].into())
        };
        assert_eq!(bare(), [top.join("bare one")]);

        let units = top.join("systemd/system");
        fs::create_dir_all(units.join("local-fs.target.wants")).unwrap();
        fs::write(units.join("spare.mount"), format!("[Mount]\nWhere={at}/spare\n")).unwrap();
        assert_eq!(bare(), [top.join("bare one")], "the unit is not enabled");
        std::os::unix::fs::symlink(
            "../spare.mount",
            units.join("local-fs.target.wants/spare.mount"),
        )
        .unwrap();
        assert_eq!(bare(), [top.join("bare one"), top.join("spare")]);

        let spare = format!("[Mount]\nWhat={at}/spare\nWhere={at}/spare\nOptions=bind\n");
        fs::write(units.join("spare.mount"), spare).unwrap();
        fs::write(top.join("fstab"), format!("{at}/retired {at}/retired virtiofs nofail\n"))
            .unwrap();
        assert_eq!(bare(), [top.join("retired")], "only a bind to itself is no mount");
    }
}
