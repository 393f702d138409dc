//! Reads all of a cohort, and names each object that is missing or damaged.

use crate::chain::{Stored, missing};
use crate::pack::{BLOCK_BYTES, Pack};
use crate::place::{DATA, LOG};
use crate::register::Scope;
use crate::{Cohort, Snapshot, log};
use serde::Serialize;
use sluice_mapreduce::{Failure, Result};
use sluice_storage::side_by_side;
use std::collections::BTreeSet;

const PIECE_BYTES: u64 = 1024 * BLOCK_BYTES;
/// One thread follows so many manifests.
const STRETCH: u64 = 16;
const REMEDY: &str = "it has only sums or an index, which `sluice cohort update --afresh` makes again for a new version";

/// What a sound cohort has.
#[derive(Debug, Serialize)]
pub struct Verified {
    /// How many manifests.
    pub manifests: u64,
    /// How many other objects.
    pub objects: usize,
    /// The size of those.
    pub bytes: u64,
}

impl Cohort {
    /// Fails if a manifest is missing that others, or an object, show to have been there.
    pub(crate) fn check_log_is_whole(&self) -> Result<()> {
        let names = self.place.list(DATA, usize::MAX)?;
        let packs = names.iter().filter(|name| name.ends_with(Pack::EXTENSION));
        let last_ticket = packs.filter_map(|name| log::ticket_in(name)).max();
        let last = self.snapshot()?.manifest.number.max(last_ticket.unwrap_or(0));
        let names = self.place.list(LOG, usize::MAX)?;
        let numbers = BTreeSet::from_iter(names.iter().filter_map(|name| log::number_in(name)));
        // The listing may lag.
        for number in (0..=last).filter(|number| !numbers.contains(number)) {
            self.place.read(&log::key_of(number))?.ok_or_else(|| missing(&self.place, number))?;
        }
        Ok(())
    }

    /// The faults of the manifests up to the `last`.
    fn faults_of_log(&self, last: u64, threads: usize) -> Result<Vec<Failure>> {
        let place = &self.place;
        let read = |number| Stored::read(place, number)?.ok_or_else(|| missing(place, number));
        let check_stretch = |first: u64| {
            let mut faults = Vec::new();
            let mut before = first.checked_sub(1).and_then(|number| read(number).ok());
            for number in first..=last.min(first + STRETCH - 1) {
                let stored = read(number).map_err(|fault| faults.push(fault)).ok();
                if let Some((stored, before)) = stored.as_ref().zip(before) {
                    faults.extend(stored.check_follows(&before, place).err());
                }
                before = stored;
            }
            Ok(faults)
        };
        let firsts = (0..=last).step_by(STRETCH as usize);
        Ok(side_by_side(threads, firsts, check_stretch)?.into_iter().flatten().collect())
    }

    /// Checks every manifest, and every byte that the latest one names.
    pub fn verify(&self) -> Result<Verified> {
        self.check_log_is_whole()?;
        self.retrying(|snapshot| {
            let Snapshot { manifest, reader } = snapshot;
            let threads = reader.threads_or(self.work.threads);
            let packs = Vec::from_iter(manifest.packs());
            let starts = |pack: &Pack| (0..pack.bytes).step_by(PIECE_BYTES as usize);
            let pieces =
                packs.iter().flat_map(|pack| starts(pack).map(move |start| (*pack, start)));
            let irreplaceable = manifest.irreplaceable_packs();
            let read_piece = |(pack, start): (&Pack, u64)| {
                let failure = reader.fetch(pack, start..pack.bytes.min(start + PIECE_BYTES)).err();
                Ok(failure.map(|failure| match irreplaceable.contains(pack) {
                    true => failure,
                    false => Failure::Fatal(format!("{failure}; {REMEDY}")),
                }))
            };
            let of_packs = side_by_side(threads, pieces, read_piece)?;
            let of_log = self.faults_of_log(manifest.number, threads)?;
            let problems = of_packs.into_iter().flatten().chain(of_log);
            let problems = BTreeSet::from_iter(problems.map(|failure| failure.to_string()));
            if !problems.is_empty() {
                return Err(Failure::Fatal(Vec::from_iter(problems).join("\n")));
            }
            self.check_files(snapshot, &snapshot.settings()?)?;
            let register = snapshot.register(&Scope::whole())?;
            let broken =
                |rule: &str| Failure::Fatal(format!("{} breaks the rule that {rule}", self.url));
            manifest.check_invariants().map_err(broken)?;
            register
                .persons
                .check_invariants(&register.all_files())
                .map_err(|rule| broken(&rule))?;
            if register.current() != manifest.current {
                return Err(broken("the current members are the files'"));
            }
            let bytes = packs.iter().map(|pack| pack.stored_bytes()).sum();
            Ok(Some(Verified { manifests: manifest.number + 1, objects: packs.len(), bytes }))
        })
    }
}
