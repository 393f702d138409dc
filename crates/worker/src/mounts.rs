//! Telling a folder that is not mounted from one that has no files.
//!
//! A file system that is not mounted leaves a missing or an empty folder, without any error. It can
//! be told if it is a root, if `/etc/fstab` names it, or if the catalog has files of this worker's in it.

use crate::lock;
use sluice_mapreduce::Host;
use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

/// The roots that have been seen to be mount points.
#[derive(Default)]
pub struct Mounts(Mutex<BTreeSet<PathBuf>>);

impl Mounts {
    pub fn of(host: &Host) -> Mounts {
        Mounts(Mutex::new(host.roots.iter().filter(|it| is_mount_point(it)).cloned().collect()))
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
        let [wanted, mounted] = ["/etc/fstab", "/proc/self/mounts"]
            .map(|it| fs::read_to_string(it).unwrap_or_default());
        let bare = bare_mount_points(&wanted, &mounted);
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
                Some(found) => point.starts_with(found),
                None => place.starts_with(point),
            };
            if let Some(point) = bare.iter().find(hides_files) {
                return Some(format!("{} is in /etc/fstab, but not mounted", point.display()));
            }
            if is_mount_point(root) {
                lock(&self.0).insert(root.clone());
            } else if lock(&self.0).contains(root) {
                return Some(format!("its root {shown} is no longer mounted"));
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
            .find(|it| is_empty(it))
            .map(|it| had_files(it, "empty"))
    }
}

/// The empty folders on which the table `wanted` mounts something at boot, and `mounted` has nothing.
fn bare_mount_points(wanted: &str, mounted: &str) -> Vec<PathBuf> {
    fn points(table: &str) -> impl Iterator<Item = PathBuf> {
        table.lines().filter_map(|line| {
            let fields = Vec::from_iter(line.split_whitespace());
            let [source, point, _, options, ..] = fields[..] else { return None };
            let is_wanted = !source.starts_with('#') && options.split(',').all(|it| it != "noauto");
            (is_wanted && point.starts_with('/')).then(|| point.replace("\\040", " ").into())
        })
    }
    // What is mounted is not looked at, since it may hang.
    let mounted = BTreeSet::from_iter(points(mounted));
    let is_unmounted = |point: &PathBuf| !mounted.is_empty() && !mounted.contains(point);
    let real = points(wanted).filter(is_unmounted).map(|point| real_path(&point));
    real.filter(|point| is_unmounted(point) && is_empty(point)).collect()
}

fn had_files(folder: &Path, state: &str) -> String {
    format!(
        "{} is {state}, although a data set has files there (if they were deleted, drop them from it)",
        folder.display()
    )
}

/// Hidden files do not count, since a mount point often has one, such as `.keep`.
fn is_empty(folder: &Path) -> bool {
    let is_hidden = |it: fs::DirEntry| it.file_name().as_encoded_bytes().starts_with(b".");
    fs::read_dir(folder).is_ok_and(|mut entries| entries.all(|it| it.is_ok_and(is_hidden)))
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
             /dev/e {at}/in-use xfs defaults\n/dev/f none swap sw\n"
        );
        let mounted = format!("/dev/b {at}/mounted xfs rw 0 0\n");
        assert_eq!(bare_mount_points(&wanted, &mounted), [top.join("bare one")]);
    }
}
