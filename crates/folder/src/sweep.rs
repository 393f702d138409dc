//! Deletes what the cohort no longer needs. Apart from a writer's own leftovers, nothing else deletes anything.

use crate::Cohort;
use crate::changes::untold_labels;
use crate::log::{self, garbage_by};
use crate::manifest::{Holder, Manifest, VersionId};
use crate::pack::Pack;
use crate::place::{DATA, LOG};
use crate::register::Scope;
use serde::Serialize;
use sluice_mapreduce::{Failure, Result};

/// A ticket of another machine is closed after so long. If its holder is still alive, that only begins again.
const TICKET_LIFE_S: u64 = 24 * 3600;

/// What a sweep has done.
#[derive(Debug, Default, Serialize)]
pub struct Swept {
    /// How many objects it has deleted.
    pub deleted_objects: usize,
    /// The versions that can still be read.
    pub versions: Vec<VersionId>,
    /// Whether a withdrawn person is still there, since no update has taken them out.
    pub awaits_update: bool,
    /// Whether it has erased a name that the next changes would have told.
    pub has_untold_withdrawals: bool,
}

/// The warning for [`Swept::has_untold_withdrawals`].
pub fn untold_withdrawal(url: &str) -> String {
    format!(
        "no changes have told of a withdrawal, whose name is now erased; before the next `sluice cohort \
         update {url} -o DIR`, repeat that withdrawal"
    )
}

impl Holder {
    fn may_be_at_work(&self, here: &Holder) -> bool {
        let has_ended = self.machine == here.machine && self.has_ended();
        !has_ended && here.unix_s.saturating_sub(self.unix_s) < TICKET_LIFE_S
    }
}

impl Cohort {
    /// Gives up the versions with a withdrawn person, and all but the last so many if told to `keep` those. Then it
    /// deletes all garbage. It returns only once a listing has shown none.
    pub fn sweep(&self, keep: Option<usize>) -> Result<Swept> {
        let mut swept = Swept::default();
        self.check_log_is_whole()?;
        // This comes before any commit, for which the disk may be too full.
        swept.deleted_objects += self.delete_garbage(&self.snapshot()?.manifest)?;
        let here = Holder::this_process();
        log::commit(&self.place, |next| {
            let before = next.clone();
            next.tickets.retain(|_, holder| holder.may_be_at_work(&here));
            let readable = next
                .versions
                .iter()
                .filter(|(_, version)| version.has_sums() && !next.is_barred(version));
            let first_kept = keep
                .and_then(|count| readable.rev().nth(count.saturating_sub(1)))
                .map(|(id, _)| *id);
            next.keep_versions(|id, _| first_kept.is_none_or(|first| id >= first));
            next.prune();
            Ok(*next != before)
        })?;
        let untold = self.edit(&Scope::default(), |register, manifest| {
            let gone = register.names_to_forget();
            if manifest.is_erasing || gone.is_empty() {
                return Ok(None);
            }
            register.former_names.retain(|name, _| !gone.contains(name));
            register.closes_tickets = true;
            Ok(Some(!untold_labels(manifest, register, manifest.awaiting_changes()).is_empty()))
        })?;
        swept.has_untold_withdrawals = untold == Some(true);
        let manifest = self.snapshot()?.manifest;
        for _ in 0..crate::MAX_TRIES {
            let deleted = self.delete_garbage(&manifest)?;
            swept.deleted_objects += deleted;
            if deleted == 0 {
                self.place.delete_hidden(&garbage_by(&manifest))?;
                let readable = manifest
                    .versions
                    .iter()
                    .filter(|(_, version)| version.has_sums() && !manifest.is_barred(version));
                swept.versions = readable.map(|(id, _)| *id).collect();
                swept.awaits_update = manifest.is_erasing;
                return Ok(swept);
            }
        }
        Err(Failure::Retryable(format!(
            "{} still lists objects that were deleted",
            self.place.show(DATA)
        )))
    }

    /// Whether a sweep might erase anything of a withdrawn person. This needs no right to write.
    pub(crate) fn has_leftovers(&self) -> Result<bool> {
        self.retrying(|snapshot| {
            let register = snapshot.register(&Scope::default())?;
            let withdrawn = register.persons.withdrawn_names();
            let is_garbage = garbage_by(&snapshot.manifest);
            Ok(Some(
                !register.names_to_forget().is_empty()
                    || !withdrawn.is_empty()
                        && self.place.list(DATA, usize::MAX)?.iter().any(|name| is_garbage(name)),
            ))
        })
    }

    /// Deletes those segments of an `earlier` manifest's register that later ones have taken in. An export commits once
    /// for each batch, and would otherwise keep many copies of the register until its sweep.
    pub(crate) fn delete_merged_segments(&self, earlier: &Manifest) -> Result<()> {
        let latest = self.snapshot()?.manifest;
        let is_garbage = garbage_by(&latest);
        let packs = earlier.register.iter().flat_map(|segment| &segment.0);
        let keys = Vec::from_iter(packs.filter(|pack| is_garbage(&pack.name())).map(Pack::key));
        if keys.is_empty() {
            return Ok(());
        }
        self.place.sync(LOG)?;
        self.place.delete(&keys)
    }

    fn delete_garbage(&self, manifest: &Manifest) -> Result<usize> {
        let is_garbage = garbage_by(manifest);
        let names = self.place.list(DATA, usize::MAX)?;
        let keys = Vec::from_iter(
            names.iter().filter(|name| is_garbage(name)).map(|name| format!("{DATA}/{name}")),
        );
        if keys.is_empty() {
            return Ok(0);
        }
        // A copy that was taken while the cohort changed may have only the objects of another manifest.
        let present = std::collections::HashSet::<_>::from_iter(names);
        let latest = self.snapshot()?.manifest;
        let still_named = &manifest.irreplaceable_packs() & &latest.packs();
        if let Some(pack) = still_named.iter().find(|pack| !present.contains(&pack.name())) {
            let shown = self.place.show(&pack.key());
            return Err(Failure::Fatal(format!(
                "{shown} is missing, so nothing was deleted; put it back from a copy"
            )));
        }
        // After a loss of power, an earlier manifest must not be the latest again.
        self.place.sync(LOG)?;
        self.place.delete(&keys).map(|()| keys.len())
    }
}

#[cfg(test)]
#[test]
fn a_holder_has_ended_though_a_later_process_has_its_number() {
    let here = Holder::this_process();
    assert!(here.may_be_at_work(&here));
    let earlier = Holder { start: here.start - 1, ..here };
    assert!(!earlier.may_be_at_work(&here));
}
