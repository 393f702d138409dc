//! What the files that are set aside mean for a version.
//!
//! The rule is [a cluster's](sluice_catalog::persons::Losses): a version does without a bad file only if that file's sample
//! loses nothing. Each version records which files it lacks, so that every answer from it names them.

use crate::changes::Since;
use crate::manifest::Version;
use crate::register::{Register, Scope};
use crate::{Cohort, Snapshot};
use sluice_mapreduce::{BadFiles, Failure, Result};
use sluice_protocol::{Lanes, Members, name_hash};

impl Snapshot<'_> {
    /// The files that are set aside, less any that are counted. Two commands at once may make a name both.
    pub(crate) fn set_aside(&self, register: &Register) -> Result<BadFiles> {
        let counted = self.entries(register.hashes_of_set_aside().map(|(hash, _)| hash))?;
        let counted = Vec::from_iter(counted.keys().map(|name| name_hash(name)));
        let lacking = register.hashes_of_set_aside().filter(|(hash, _)| !counted.contains(hash));
        Ok(register.name_set_aside(lacking.map(|(hash, _)| hash)))
    }

    /// Those that a version was made without.
    pub(crate) fn set_aside_by(&self, version: &Version) -> Result<BadFiles> {
        match &version.set_aside {
            Some(files) if files.is_empty() => Ok(BadFiles::default()),
            Some(files) => {
                Ok(self.register(&Scope::default())?.name_set_aside(files.iter().copied()))
            }
            None => {
                let register = self.register(&Scope::default())?;
                let is_of_now = version.as_of == register.revision;
                if is_of_now { self.set_aside(&register) } else { Ok(BadFiles::default()) }
            }
        }
    }
}

impl Cohort {
    /// Refuses a version in which the sample of a `bad` file lacks a lane that she has in the head, or in a version that
    /// the reader of its changes may have.
    pub(crate) fn check_nobody_loses(
        &self,
        snapshot: &Snapshot<'_>,
        bad: &BadFiles,
        since: Option<Since>,
    ) -> Result<()> {
        let manifest = &snapshot.manifest;
        let had = match since {
            // An erasure waits for no other file.
            None if manifest.is_erasing => return Ok(()),
            None | Some(Since::Start) => Vec::new(),
            Some(Since::Version(id)) => vec![id],
            Some(Since::LastDelivered) => manifest.deliveries_of(self.user).versions().collect(),
        };
        let had = had.iter().filter_map(|id| manifest.versions.get(id));
        let earlier = had.chain(manifest.head().map(|(_, head)| head));
        let counted = earlier.fold(Members::default(), |all, version| all.union(&version.members));
        let gone = counted.difference(&manifest.current);
        if bad.is_empty() || gone.is_empty() {
            return Ok(());
        }
        let register = snapshot.register(&Scope::whole())?;
        let lanes = gone.iter().filter_map(|id| register.former.get(&id));
        let lanes = lanes.fold(Lanes::default(), |all, member| all.union(&member.lanes));
        let files = register.all_files();
        let persons = &register.persons;
        let files = Vec::from_iter(&files);
        let losses = persons.losses(lanes, persons.present_lanes(), &files, persons.has_sheet());
        let mut set_aside = register.hashes_of_set_aside().filter(|(_, name)| bad.has(name));
        let is_indispensable = |(file, _): &(u64, &String)| {
            losses.concern(*file, register.samples_set_aside.get(file))
        };
        match set_aside.find(is_indispensable) {
            None => Ok(()),
            Some((_, name)) => Err(Failure::Input(format!(
                "no version was made, since {name} is set aside, and its sample may be one that has \
                 lost a counted file; add a sound copy, or take it out with `sluice cohort drop {} {name}`",
                self.url
            ))),
        }
    }
}
