//! What a cohort has, for its user.

use crate::Cohort;
use crate::manifest::VersionId;
use crate::register::Scope;
use serde::Serialize;
use std::collections::BTreeSet;

/// A cohort as it is now.
#[derive(Debug, Serialize)]
pub struct Listing {
    /// Tells it from all others but its copies.
    pub id: String,
    /// The versions that can be read, oldest first.
    pub versions: Vec<ListedVersion>,
    /// The last version whose changes were delivered to this user.
    pub delivered: Option<VersionId>,
    /// The files that the next version will have.
    pub files: Vec<ListedFile>,
    /// Their samples.
    pub samples: BTreeSet<String>,
    /// How many names are withdrawn.
    pub withdrawn_samples: usize,
    /// Whether the next update would make another version than the last.
    pub awaits_update: bool,
    /// How many batches it has.
    pub batches: usize,
    /// The size of all that it needs.
    pub bytes: u64,
}

/// One version.
#[derive(Debug, Serialize)]
pub struct ListedVersion {
    /// Its number.
    pub version: VersionId,
    /// When it was made.
    pub unix_s: u64,
    /// How many samples it has.
    pub samples: u64,
    /// How many files.
    pub files: usize,
}

/// One file.
#[derive(Debug, Serialize)]
pub struct ListedFile {
    /// What the cohort calls it.
    pub name: String,
    /// Its length.
    pub bytes: u64,
    /// Those that it is recorded to have, and that are not withdrawn.
    pub samples: BTreeSet<String>,
}

impl Cohort {
    /// Lists the versions and the files.
    pub fn list(&self) -> sluice_mapreduce::Result<Listing> {
        self.retrying(|snapshot| {
            let manifest = &snapshot.manifest;
            let register = snapshot.register(&Scope::whole())?;
            let mut versions = Vec::new();
            for (id, version) in &manifest.versions {
                if version.has_sums() && !manifest.is_barred(version) {
                    let (unix_s, samples) = (version.unix_s, version.samples);
                    versions.push(ListedVersion {
                        version: *id,
                        unix_s,
                        samples,
                        files: version.members.len(),
                    });
                }
            }
            let mut files = Vec::new();
            for (name, entry) in &register.files {
                let listed = register.persons.list(&entry.as_file(name));
                let mut samples = listed.samples;
                samples.extend(
                    listed.presumed.into_iter().filter(|sample| entry.columns.contains(sample)),
                );
                samples.retain(|sample| !register.is_withdrawn(sample));
                files.push(ListedFile { name: name.clone(), bytes: entry.bytes, samples });
            }
            let is_summed = manifest
                .head()
                .map_or(files.is_empty(), |(_, head)| head.members == manifest.current);
            Ok(Some(Listing {
                id: manifest.cohort.clone(),
                versions,
                delivered: manifest.deliveries_of(self.user).delivered,
                samples: files.iter().flat_map(|file| file.samples.iter().cloned()).collect(),
                files,
                withdrawn_samples: register.persons.withdrawn_names().len(),
                awaits_update: manifest.is_erasing || !is_summed,
                batches: manifest.batches.len(),
                bytes: manifest.packs().iter().map(|pack| pack.stored_bytes()).sum(),
            }))
        })
    }
}
