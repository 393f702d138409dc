//! A withdrawal that would cost others their counts asks first. It tries the copies that the next update would make.

use crate::register::Register;
use crate::{Cohort, Snapshot};
use sluice_mapreduce::cohort::indivisible;
use sluice_mapreduce::{Failure, Result};
use sluice_protocol::{LEDGER, Members};
use std::collections::BTreeSet;

const MAX_NAMED_FILES: usize = 20;

impl Cohort {
    /// Refuses the withdrawal that has led to this whole register, if the others' records in the files that it has
    /// `kept` could not be copied.
    pub(crate) fn check_can_divide(&self, after: &Register, kept: &BTreeSet<String>) -> Result<()> {
        let members_of = |name: &String| {
            let spares = after.spares_of(name).iter().map(|spare| spare.member);
            Members::from_iter(spares.chain([after.files[name].member_id()]))
        };
        let shared = kept.iter().fold(Members::default(), |all, name| all.union(&members_of(name)));
        if shared.is_empty() {
            return Ok(());
        }
        let snapshot = &self.snapshot()?;
        let Snapshot { manifest, reader } = snapshot;
        // Another writer may have replaced one, and the withdrawal is then made again.
        let shared = shared.intersection(&manifest.stored());
        let job =
            self.open_job(snapshot, &snapshot.settings()?, after.rules(), after.description()?)?;
        let ledger = reader.join(LEDGER, manifest.layers_of(&shared))?;
        let summed = indivisible(&*job, ledger.part(), &shared)?;
        let files = Vec::from_iter(kept.iter().filter(|name| members_of(name).intersects(&summed)));
        let names = Vec::from_iter(files.iter().map(|name| name.as_str()).take(MAX_NAMED_FILES));
        let more = match files.len() - names.len() {
            0 if names.is_empty() => return Ok(()),
            0 => String::new(),
            count => format!(" and {count} more"),
        };
        Err(Failure::Input(format!(
            "nobody was withdrawn, since that would destroy other samples' pileups, which are stored only as one \
             sum with theirs: those of {}{more}; the next update then needs each such file, so add it again first, \
             or give --confirm",
            names.join(", ")
        )))
    }
}
