//! By which links the copies of a data set's files were adopted.
//!
//! A copy is listed under its real path, and has its link beside that. Releases before version 7 recorded no links. But
//! the audit log has the folders that were adopted, and a copy that lies in none of those was reached by a link in one.

use crate::{Entry, MetaState};
use sluice_protocol::{DataFile, PlainFile};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::{Component, Path, PathBuf};

/// Such a link is looked for in so many folders at most. To search only some could find just a file that was replaced.
const MAX_FOLDERS: usize = 16;

pub struct Links {
    folders: BTreeSet<PathBuf>,
    /// The same, by their last components.
    by_name: BTreeMap<Option<OsString>, BTreeSet<PathBuf>>,
}

impl Links {
    pub fn new(meta: &MetaState, entry: &Entry) -> Links {
        let lazy = entry.adoption.iter().map(|adoption| adoption.folder.as_str());
        Links::in_folders(lazy.chain(meta.audit.adopted_folders(&entry.dataset.name)))
    }

    fn in_folders<'a>(folders: impl Iterator<Item = &'a str>) -> Links {
        let mut links = Links { folders: BTreeSet::new(), by_name: BTreeMap::new() };
        for folder in folders {
            let steps = Path::new(folder).components().filter(|step| *step != Component::CurDir);
            let folder = PathBuf::from_iter(steps);
            links
                .by_name
                .entry(folder.file_name().map(OsString::from))
                .or_default()
                .insert(folder.clone());
            links.folders.insert(folder);
        }
        links
    }

    /// The paths of which one has led to a copy. There are none if it was found under its own.
    pub fn to(&self, file: &DataFile, (worker, copy): &(String, PlainFile)) -> Vec<String> {
        let own = copy.path.strip_suffix(&file.name).map(Path::new);
        if let Some(link) = file.link_to(worker) {
            return vec![link];
        } else if own.is_some_and(|folder| self.has(folder)) {
            return Vec::new();
        }
        let namesakes =
            own.and_then(|folder| self.by_name.get(&folder.file_name().map(OsString::from)));
        let few = [&self.folders]
            .into_iter()
            .chain(namesakes)
            .find(|folders| folders.len() <= MAX_FOLDERS);
        few.into_iter()
            .flatten()
            .map(|folder| folder.join(&file.name).to_string_lossy().into())
            .collect()
    }

    /// A relative folder may lie below any root.
    fn has(&self, folder: &Path) -> bool {
        let ends = folder.ancestors().flat_map(|root| folder.strip_prefix(root));
        std::iter::once(folder).chain(ends).any(|end| self.folders.contains(end))
    }
}

#[cfg(test)]
#[test]
fn only_a_copy_outside_all_adopted_folders_has_an_unrecorded_link() {
    let nights = Vec::from_iter((0..20).map(|night| format!("/scratch/{night}")));
    let many = Links::in_folders(nights.iter().map(String::as_str));
    let few = Links::in_folders(["/data/reads/", "late"].into_iter());
    let to = |links: &Links, path: &str| {
        let copy = ("w".into(), PlainFile { path: path.into(), ..PlainFile::default() });
        links.to(
            &DataFile::new("x/a".into(), 1, None, sluice_protocol::Location::Adopted(vec![])),
            &copy,
        )
    };
    assert!(to(&few, "/data/reads/x/a").is_empty() && to(&few, "/root/late/x/a").is_empty());
    assert_eq!(to(&few, "/store/x/a"), ["/data/reads/x/a", "late/x/a"]);
    assert_eq!(to(&many, "/mnt/19/x/a"), ["/scratch/19/x/a"]);
    assert!(to(&many, "/store/x/a").is_empty());
}
