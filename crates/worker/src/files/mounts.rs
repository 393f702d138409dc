//! Telling a folder that is not mounted from one that has no files.
//!
//! A file system that is not mounted leaves a missing or an empty folder, without any error. It can
//! be told if it is a root, if the machine is set up to mount it, if this worker has ever seen it
//! mounted, or if the catalog has files of this worker's in it. But the very folder in which those files
//! were listed is no bare mount point, and is believed when it is empty.

use crate::lock;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::Host;
use sluice_protocol::{Failure, FileId, FoundFile};
use sluice_store::Store;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::SystemTime;

/// Beyond so many, the folders in which the catalog has no files are forgotten.
const MAX_FOLDERS: usize = 20_000;
/// Beyond so many, the mount points that no longer exist are forgotten, such as those of containers.
const MAX_POINTS: usize = 1000;
/// A file of this name in a former mount point says that nothing is to be mounted there any more.
const GIVEN_UP: &str = ".sluice-not-mounted";

pub struct Mounts {
    /// The roots that this process has seen to be mount points.
    roots: Mutex<BTreeSet<PathBuf>>,
    /// The mount points of and under the roots, at the last look.
    present: Mutex<BTreeSet<PathBuf>>,
    memory: Mutex<Memory>,
    store: Store,
}

/// What outlives the process, since it is at a restart that mounts go missing.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Memory {
    /// The mount points of and under the roots that have been seen.
    points: BTreeSet<PathBuf>,
    /// The folders in or below which files were listed, as they were at the last such listing.
    folders: BTreeMap<PathBuf, Listed>,
    /// When each of the points was last found to have become mounted, in seconds and nanoseconds.
    mounted_at: BTreeMap<PathBuf, (i64, i64)>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Listed {
    /// Where its file system was mounted.
    point: PathBuf,
    identity: Identity,
    /// One of those files.
    file: PathBuf,
}

/// A folder's inode, and when that was made or else the number of its device.
type Identity = (u64, Result<i64, u64>);

fn identity(folder: &Path) -> Option<Identity> {
    let FileId { inode, born_ns, device, .. } = FileId::of(0, &folder.metadata().ok()?);
    Some((inode, born_ns.ok_or(device)))
}

impl Mounts {
    pub fn of(host: &Host, store: &Store) -> Mounts {
        let roots =
            Mutex::new(host.roots.iter().filter(|it| is_mount_point(it)).cloned().collect());
        let mut saved = fs::read(memory_path(store)).unwrap_or_default();
        // Earlier builds did not store the last field. This reads as an empty one.
        saved.push(0);
        let memory = Mutex::new(postcard::from_bytes(&saved).unwrap_or_default());
        let mounts = Mounts { roots, present: Mutex::default(), memory, store: store.clone() };
        mounts.remember(host, None, &[], &[]);
        mounts
    }

    /// Notes what is mounted, and the folders of the `files` that a listing has found below `top`.
    pub fn remember(&self, host: &Host, top: Option<&Path>, files: &[FoundFile], known: &[String]) {
        let (mounted, mut folders) = (mounted(), BTreeMap::new());
        for file in files.iter().map(|it| Path::new(&it.file.path)) {
            // A link may lead out of `top`.
            let above = file
                .ancestors()
                .skip(2)
                .take_while(|it| top.is_some_and(|top| it.starts_with(top)));
            for folder in file.parent().into_iter().chain(above) {
                folders.entry(folder).or_insert_with(|| {
                    let point = point_of(folder, &mounted)?.clone();
                    Some(Listed { point, identity: identity(folder)?, file: file.into() })
                });
            }
        }
        self.look(host);
        let known_before = lock(&self.memory).clone();
        let mut gone = &known_before.points - &mounted;
        gone.retain(|point| {
            known_before.is_given_up(point)
                || !point.exists() && point.parent().is_some_and(Path::exists)
        });

        let mut memory = lock(&self.memory);
        let before = memory.clone();
        memory.forget(&gone);
        if memory.folders.len() + folders.len() > MAX_FOLDERS {
            let needed = BTreeSet::from_iter(known.iter().flat_map(|it| Path::new(it).ancestors()));
            memory.folders.retain(|folder, _| needed.contains(folder.as_path()));
        }
        memory.folders.extend(folders.into_iter().filter_map(|(at, it)| Some((at.into(), it?))));
        if *memory != before {
            self.save(&memory);
        }
    }

    /// Notes what has been mounted since the last look.
    pub fn look(&self, host: &Host) {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let now = (now.as_secs() as i64, i64::from(now.subsec_nanos()));
        let points = of_roots(host, &mounted());
        let mut gone = &lock(&self.memory).points - &points;
        let are_too_many = gone.len() > MAX_POINTS;
        gone.retain(|point| are_too_many && !point.exists());

        let mut memory = lock(&self.memory);
        let before = std::mem::replace(&mut *lock(&self.present), points.clone());
        let is_new = |point: &PathBuf| !before.contains(point) || !memory.points.contains(point);
        let new = Vec::from_iter(points.into_iter().filter(is_new));
        if !new.is_empty() || !gone.is_empty() {
            memory.forget(&gone);
            memory.points.extend(new.iter().cloned());
            memory.mounted_at.extend(new.into_iter().map(|point| (point, now)));
            self.save(&memory);
        }
    }

    fn save(&self, memory: &Memory) {
        let write = || -> io::Result<()> {
            let mut draft = tempfile::NamedTempFile::new_in(self.store.scratch())?;
            draft.write_all(&postcard::to_extend(memory, Vec::new()).map_err(io::Error::other)?)?;
            // Mounts go missing at a boot, and so this must outlive a power cut.
            draft.as_file().sync_all()?;
            let path = memory_path(&self.store);
            draft.persist(&path)?;
            path.parent().map_or(Ok(()), |folder| fs::File::open(folder)?.sync_all())
        };
        if let Err(error) = write() {
            tracing::warn!(%error, "cannot store the list of mount points");
        }
    }

    /// Why a listing of `folder` may lack files, if it may. It has found the folder or not, and the
    /// catalog has files of this worker's in the `known` folders.
    pub fn doubt(
        &self,
        host: &Host,
        folder: &str,
        found: Option<&Path>,
        known: &[String],
    ) -> Option<String> {
        let known = || known.iter().map(Path::new);
        let (memory, mounted) = (lock(&self.memory).clone(), mounted());
        let wanted = wanted_points(Path::new("/etc"));
        let mut seen = &memory.points - &mounted;
        seen.retain(|point| !memory.is_given_up(point));
        let bare = bare_mount_points(wanted.iter().chain(&seen), &mounted);
        let roots = host.roots.iter().filter(|it| !sluice_storage::is_s3(it));
        for root in roots {
            let (path, real, shown) = (root.join(folder), real_path(root), root.display());
            let place = real_path(&path);
            let is_concerned = match found {
                Some(found) => found.starts_with(&real) || real.starts_with(found),
                None => path.starts_with(root) || place.starts_with(&real),
            };
            if !is_concerned || (found.is_none() && !host.is_shared(&place)) {
                continue;
            }
            let hides_files = |point: &&PathBuf| match found {
                // A listing passes over hidden folders, such as those of snapshots.
                Some(found) => {
                    point.strip_prefix(found).is_ok_and(|below| !below.iter().any(is_hidden))
                }
                None => place.starts_with(point),
            };
            if let Some(point) = bare.iter().find(hides_files) {
                return Some(format!(
                    "{} is a mount point, but nothing is mounted there (if nothing is to be, remove that folder)",
                    point.display()
                ));
            }
            let is_missing = |point: &&PathBuf| {
                (hides_files(point) || found.is_some_and(|found| found.starts_with(point)))
                    && point.is_dir()
                    && !is_mount_point(point)
            };
            // A program may have written into it, so it need not be empty.
            if let Some(point) = unmounted(wanted.iter(), &mounted).iter().find(is_missing) {
                return Some(format!(
                    "{} is to be mounted at boot, but is not (if nothing is to be, take it out of /etc/fstab, or disable its unit)",
                    point.display()
                ));
            }
            if let Some(point) = unmounted(seen.iter(), &mounted).iter().find(is_missing) {
                return Some(format!(
                    "{} is no longer mounted (if nothing is to be, run `touch {GIVEN_UP}` in it)",
                    point.display()
                ));
            }
            if is_mount_point(root) {
                lock(&self.roots).insert(root.clone());
            } else if lock(&self.roots).contains(root) {
                return Some(format!(
                    "its root {shown} is no longer mounted (if it is not to be, restart the worker)"
                ));
            } else if !root.exists() {
                return Some(format!("its root {shown} is missing"));
            }
            let lost = if is_empty(&real) { &real } else { &place };
            if found.is_none() && known().any(|it| it.starts_with(lost)) {
                return Some(had_files(&path, "missing"));
            }
        }
        let found = found?;
        let below = known().flat_map(|it| it.ancestors().take_while(|it| it.starts_with(found)));
        BTreeSet::from_iter(below)
            .into_iter()
            .find_map(|folder| memory.doubt(folder, known(), &mounted))
    }

    /// Why a listing of `folder` may lack files, if it has followed links to the `linked` folders or files.
    pub fn doubt_links(&self, host: &Host, folder: &str, linked: &[PathBuf]) -> Option<String> {
        let (seen, wanted) = (lock(&self.memory).points.clone(), wanted_points(Path::new("/etc")));
        let absent = unmounted(seen.union(&wanted), &mounted());
        let is_near =
            |to: &&PathBuf| absent.iter().any(|it| it.starts_with(to) || to.starts_with(it));
        linked.iter().filter(is_near).find_map(|to| self.doubt(host, folder, Some(to), &[]))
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
        self.doubt(host, file, None, &[])
            .or_else(|| bare().map(|folder| format!("the folder {} is empty", folder.display())))
            .map_or(failure, |why| Failure::Outage(format!("{file} is not there, and {why}")))
    }
}

impl Memory {
    fn forget(&mut self, points: &BTreeSet<PathBuf>) {
        self.points.retain(|point| !points.contains(point));
        self.mounted_at.retain(|point, _| !points.contains(point));
    }

    /// Whether the disk that was mounted at `point` is not to come back: someone has said so since it was
    /// last mounted. Files of the same names prove nothing, since they may be an older or a partial copy.
    fn is_given_up(&self, point: &Path) -> bool {
        let is_current = |mark: fs::Metadata| {
            self.mounted_at.get(point).is_none_or(|at| (mark.ctime(), mark.ctime_nsec()) > *at)
        };
        point.join(GIVEN_UP).metadata().is_ok_and(is_current)
    }

    /// Why a folder may lack files, if some of the `known` ones are in or below it.
    fn doubt<'a>(
        &self,
        folder: &Path,
        mut known: impl Iterator<Item = &'a Path>,
        mounted: &BTreeSet<PathBuf>,
    ) -> Option<String> {
        let then = self.folders.get(folder);
        // A program may have written into the bare mount point.
        if let Some(Listed { point, file, .. }) = then
            && !(mounted.is_empty() || mounted.contains(point) || file.exists())
        {
            return Some(had_files(point, "no longer mounted"));
        }
        let was_emptied = |then: &Listed| {
            let was_beside =
                |it: &Path| self.folders.get(it).is_some_and(|it| it.point == then.point);
            identity(folder) == Some(then.identity)
                && known.all(|it| !it.starts_with(folder) || was_beside(it))
        };
        (is_empty(folder) && !then.is_some_and(was_emptied)).then(|| had_files(folder, "empty"))
    }
}

fn memory_path(store: &Store) -> PathBuf {
    store.scratch().with_file_name("sluice-mounts")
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

/// A point above or below one of these places that has been mounted or unmounted since `before`.
pub fn changed_near(before: &BTreeSet<PathBuf>, places: &[PathBuf]) -> Option<PathBuf> {
    let is_near = |it: &PathBuf| places.iter().any(|to| it.starts_with(to) || to.starts_with(it));
    (before ^ &mounted()).into_iter().find(is_near)
}

/// Those of the `points` whose file systems have a root, or a folder under one.
fn of_roots(host: &Host, points: &BTreeSet<PathBuf>) -> BTreeSet<PathBuf> {
    let roots = host.roots.iter().filter(|it| !sluice_storage::is_s3(it));
    let roots = Vec::from_iter(roots.map(|it| real_path(it)));
    let under = points.iter().filter(|it| roots.iter().any(|root| it.starts_with(root)));
    under.chain(roots.iter().filter_map(|root| point_of(root, points))).cloned().collect()
}

/// Where the file system that has a folder is mounted.
fn point_of<'a>(folder: &Path, mounted: &'a BTreeSet<PathBuf>) -> Option<&'a PathBuf> {
    folder.ancestors().find_map(|it| mounted.get(it))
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

/// Those of these mount points that are empty, and not among the `mounted`.
fn bare_mount_points<'a>(
    points: impl Iterator<Item = &'a PathBuf>,
    mounted: &BTreeSet<PathBuf>,
) -> Vec<PathBuf> {
    unmounted(points, mounted).into_iter().filter(|point| is_empty(point)).collect()
}

/// The real paths of those that are not among the `mounted`. After a `chroot`, `/` may not be.
fn unmounted<'a>(
    points: impl Iterator<Item = &'a PathBuf>,
    mounted: &BTreeSet<PathBuf>,
) -> Vec<PathBuf> {
    // What is mounted is not looked at, since it may hang.
    let is_unmounted = |point: &PathBuf| !mounted.is_empty() && !mounted.contains(point);
    let real = points.filter(|it| is_unmounted(it)).map(|point| real_path(point));
    real.filter(|point| is_unmounted(point) && point.parent().is_some()).collect()
}

fn had_files(folder: &Path, state: &str) -> String {
    format!(
        "{} is {state}, although a data set has files there (if they were deleted, drop them from it)",
        folder.display()
    )
}

/// Hidden files do not count, since a mount point often has one, such as `.keep`.
fn is_empty(folder: &Path) -> bool {
    let is_hidden = |it: fs::DirEntry| is_hidden(&it.file_name());
    fs::read_dir(folder).is_ok_and(|mut entries| entries.all(|it| it.is_ok_and(is_hidden)))
}

fn is_hidden(name: &OsStr) -> bool {
    name.as_encoded_bytes().starts_with(b".")
}

fn is_mount_point(folder: &Path) -> bool {
    let device = |path: &Path| path.metadata().ok().map(|it| it.dev());
    device(folder).zip(device(&folder.join(".."))).is_some_and(|(own, parents)| own != parents)
}

/// A path without links, as far as it exists.
fn real_path(path: &Path) -> PathBuf {
    let resolve = |part: &Path| Some(part.canonicalize().ok()?.join(path.strip_prefix(part).ok()?));
    path.ancestors().find_map(resolve).unwrap_or(path.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_folder_is_a_bare_mount_point_if_it_should_have_been_mounted_at_boot() {
        let top = tempfile::tempdir().unwrap();
        let top = top.path().canonicalize().unwrap();
        for folder in ["bare one", "mounted", "spare", "retired", "in-use/run"] {
            fs::create_dir_all(top.join(folder)).unwrap();
        }
        let at = top.display();
        let wanted = format!(
            "/dev/a {at}/bare\\040one xfs nofail 0 2\n/dev/b {at}/mounted/ xfs defaults\n\
             /dev/c {at}/spare xfs ro,noauto\n#/dev/d {at}/retired xfs defaults\n\
             /dev/e {at}/in-use xfs defaults\n/dev/f none swap sw\n\
             {at}/retired {at}/retired none bind\n"
        );
        fs::write(top.join("fstab"), wanted).unwrap();
        let bare = || bare_mount_points(wanted_points(&top).iter(), &[top.join("mounted")].into());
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
