//! Recovers the lane map of a [hashed](super::hashed) note from its member's own record, so that no sheet is needed.
//!
//! That record says to which sample each lane with reads has given them. Only the other lanes are open: each was empty, or
//! left out. One counts as empty only if the note's hash proves that.

use super::hashed::{hash_of_names, recover};
use super::{Head, Note};
use crate::input::{LaneMap, LaneUse, group_of_lane, own_sample};
use crate::options::MapOptions;
use sluice_mapreduce::FileReads;
use sluice_mapreduce::pseudonyms::{pseudonym, pseudonym_of_hash};

/// For a file of more lanes, the releases that wrote such notes did not record the reads of each.
const MAX_RECORDED_LANES: usize = 256;
/// So many hashes take some milliseconds.
const MAX_TRIALS: usize = 1 << 14;

impl MapOptions<'_> {
    /// See [`sluice_mapreduce::cohort::Summarizes::complete`].
    pub fn complete(
        &self,
        file: &str,
        note: &[u8],
        labels: &[&str],
        reads: &FileReads,
    ) -> Option<Vec<u8>> {
        let (head, []) = Head::read(self, file, note)? else { return None };
        let lane_count = head.read_groups.len() + 1;
        if lane_count > MAX_RECORDED_LANES || recover(&head, self, file, labels).is_some() {
            return None;
        }
        let mut recorded = vec![None; lane_count];
        for (sample, lanes) in &reads.lanes {
            let label = labels.iter().find(|label| *label == sample)?;
            for number in lanes.keys() {
                *recorded.get_mut(*number as usize)? = Some(*label);
            }
        }
        let evidence = Evidence { options: self, file, head: &head, labels, recorded };
        let lanes = evidence.proved_map().or_else(|| evidence.map_of_recorded_lanes())?;
        Some(Note { head, lanes, contigs: None, regions: None }.into_bytes())
    }
}

struct Evidence<'a> {
    options: &'a MapOptions<'a>,
    file: &'a str,
    head: &'a Head,
    labels: &'a [&'a str],
    /// The sample of each lane that has given reads.
    recorded: Vec<Option<&'a str>>,
}

fn counted(sample: &str) -> LaneUse {
    LaneUse { sample: sample.into(), unit: None, is_counted: true }
}

fn left_out(sample: String) -> LaneUse {
    LaneUse { sample, unit: None, is_counted: false }
}

impl Evidence<'_> {
    fn own_sample(&self, number: usize) -> &str {
        own_sample(self.file, group_of_lane(&self.head.read_groups, number))
    }

    /// What a lane may have been, the likeliest first.
    fn candidates(&self, number: usize) -> Vec<LaneUse> {
        if let Some(sample) = self.recorded[number] {
            return vec![counted(sample)];
        }
        let own = self.own_sample(number);
        let mut namesakes = (0..self.recorded.len()).filter(|other| self.own_sample(*other) == own);
        let mut names = Vec::from_iter(namesakes.find_map(|other| self.recorded[other]));
        let mut others = Vec::from_iter((number == 0 || self.labels.contains(&own)).then_some(own));
        others.extend(self.labels);
        for name in others {
            if !names.contains(&name) {
                names.push(name);
            }
        }
        let mut candidates = Vec::from_iter(names.into_iter().map(counted));
        candidates.extend([own.into(), pseudonym(own)].map(left_out));
        let withdrawn = self.options.choice.rules.withdrawn.iter().take(MAX_TRIALS);
        candidates.extend(withdrawn.map(|hash| left_out(pseudonym_of_hash(*hash))));
        candidates
    }

    fn proved_map(&self) -> Option<LaneMap> {
        let candidates = Vec::from_iter((0..self.recorded.len()).map(|lane| self.candidates(lane)));
        let count = candidates.iter().map(Vec::len).fold(1, usize::saturating_mul);
        (0..count.min(MAX_TRIALS)).find_map(|mut trial| {
            let pick = |of_lane: &Vec<LaneUse>| {
                let place = trial % of_lane.len();
                trial /= of_lane.len();
                of_lane[place].clone()
            };
            let lanes = Vec::from_iter(candidates.iter().map(pick));
            let has_name_of_file = lanes[0].sample == self.own_sample(0);
            let map = |is_named_after_file| LaneMap { lanes: lanes.clone(), is_named_after_file };
            [has_name_of_file, !has_name_of_file]
                .map(map)
                .into_iter()
                .find(|map| hash_of_names(map, self.head.has_rest) == self.head.hash_of_names)
        })
    }

    /// Takes every open lane for left out. That loses no record, and a job that wants such a lane reads the file.
    fn map_of_recorded_lanes(&self) -> Option<LaneMap> {
        let lane = |(number, recorded): (usize, &Option<&str>)| match recorded {
            Some(sample) => counted(sample),
            None if number == 0 && !self.head.has_rest => counted(self.own_sample(0)),
            None => left_out(pseudonym(self.own_sample(number))),
        };
        let lanes = Vec::from_iter(self.recorded.iter().enumerate().map(lane));
        let is_named_after_file = lanes[0].sample == self.own_sample(0);
        let has_all_labels = self.labels.iter().all(|label| self.recorded.contains(&Some(label)));
        has_all_labels.then_some(LaneMap { lanes, is_named_after_file })
    }
}
