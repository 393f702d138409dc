//! By which links the copies of a data set's files were adopted.
//!
//! A copy is listed under its real path, and has its link beside that. Releases before version 7 recorded no links. But
//! the audit log has the folders that were adopted, and a copy that lies in none of those was reached by a link in one.

use crate::protocol::{DataFile, PlainFile};
use crate::{Entry, MetaState};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::path::{Component, Path, PathBuf};

/// Such a link is looked for in so many folders at most. To search only some could find just a file that was replaced.
const MAX_FOLDERS: usize = 16;

pub struct Links {
    pub folders: BTreeSet<PathBuf>,
    /// The same, by their last components.
    pub by_name: BTreeMap<Option<OsString>, BTreeSet<PathBuf>>,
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
