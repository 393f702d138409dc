//! By which links the copies of a data set's files were adopted.
//!
//! A copy is listed under its real path, and has its link beside that. Releases before version 7 recorded no links. But
//! the audit log has the folders that were adopted, and a copy that lies in none of those was reached by a link in one.

use crate::{Entry, MetaState};
use sluice_protocol::{DataFile, PlainFile};
use std::collections::BTreeSet;
use std::path::{Component, Path, PathBuf};

/// Such a link is looked for in so many of the folders, beginning with the earliest.
const MAX_FOLDERS: usize = 16;

pub struct Links {
    earliest: Vec<PathBuf>,
    folders: BTreeSet<PathBuf>,
}

impl Links {
    pub fn new(meta: &MetaState, entry: &Entry) -> Links {
        let lazy = entry.adoption.iter().map(|adoption| adoption.folder.as_str());
        let mut links = Links { earliest: Vec::new(), folders: BTreeSet::new() };
        for folder in lazy.chain(meta.audit.adopted_folders(&entry.dataset.name)) {
            let steps = Path::new(folder).components().filter(|step| *step != Component::CurDir);
            let folder = PathBuf::from_iter(steps);
            if links.folders.insert(folder.clone()) && links.earliest.len() < MAX_FOLDERS {
                links.earliest.push(folder);
            }
        }
        links
    }

    /// The paths of which one has led to a copy. There are none if it was found under its own.
    pub fn to(&self, file: &DataFile, (worker, copy): &(String, PlainFile)) -> Vec<String> {
        if let Some(link) = file.link_to(worker) {
            vec![link]
        } else if copy.path.strip_suffix(&file.name).is_some_and(|folder| self.has(folder.as_ref()))
        {
            Vec::new()
        } else {
            self.earliest
                .iter()
                .map(|folder| folder.join(&file.name).to_string_lossy().into())
                .collect()
        }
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
    let earliest = vec![PathBuf::from("/data/reads/"), "late".into()];
    let links = Links { folders: earliest.iter().cloned().collect(), earliest };
    let to = |path: &str| {
        let copy = ("w".into(), PlainFile { path: path.into(), ..PlainFile::default() });
        links.to(
            &DataFile::new("x/a".into(), 1, None, sluice_protocol::Location::Adopted(vec![])),
            &copy,
        )
    };
    assert!(to("/data/reads/x/a").is_empty() && to("/root/late/x/a").is_empty());
    assert_eq!(to("/store/x/a"), ["/data/reads/x/a", "late/x/a"]);
}
