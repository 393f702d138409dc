//! Telling a folder that is not mounted from one that has no files.
//!
//! A file system that is not mounted leaves a missing or an empty folder, without any error. It can
//! be told if it is a root, or if the catalog has files of this worker's in it.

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

fn had_files(folder: &Path, state: &str) -> String {
    format!(
        "{} is {state}, although a data set has files there (if they were deleted, drop them from it)",
        folder.display()
    )
}

fn is_empty(folder: &Path) -> bool {
    fs::read_dir(folder).is_ok_and(|mut entries| entries.next().is_none())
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
