//! A note has only [hashes](sluice_mapreduce::pseudonyms) of what tells of withheld reads. The `ID` of a read group
//! often begins with its sample's name, and so does a file's.

use super::{Head, Note};
use crate::input::{Owners, own_sample};
use crate::options::MapOptions;
use sluice_mapreduce::pseudonyms::{is_pseudonym, masked_stem, pseudonym};
use sluice_mapreduce::tails;

impl Note {
    /// Takes out every text that may be a withdrawn sample's name.
    pub(super) fn mask(&mut self, options: &MapOptions<'_>, file: &str) {
        let owners = Owners::of(&options.choice.rules, file);
        let mut withheld = 0;
        for (group, lane) in self.head.read_groups.iter_mut().zip(self.lanes.groups()) {
            // The job's sheet alone may have given it to a withdrawn sample.
            let is_withheld = owners.withholds(Some(group), &lane.sample)
                || !lane.is_counted && is_pseudonym(&lane.sample);
            if is_withheld || owners.is_withdrawn(own_sample(file, Some(group))) {
                group.mask_id();
                if !group.sample.is_empty() {
                    group.sample = pseudonym(&String::from_utf8_lossy(&group.sample)).into();
                }
                withheld += usize::from(!lane.is_counted);
            }
        }
        let is_for_nobody = withheld > 0 && withheld == self.head.read_groups.len();
        if is_for_nobody && !self.head.has_rest && self.lanes.rest().is_counted {
            self.lanes.lanes[0].sample = masked_stem(&self.lanes.rest().sample);
        }
    }
}

impl Head {
    /// Gives the masked read groups that the job's sheet names their `ID`s again.
    pub(super) fn reveal(&mut self, options: &MapOptions<'_>, file: &str) {
        let Some(sheet) = options.sheet else { return };
        for group in &mut self.read_groups {
            group.reveal_id(tails(file).chain([""]).flat_map(|tail| sheet.groups_of(tail)));
        }
    }
}
