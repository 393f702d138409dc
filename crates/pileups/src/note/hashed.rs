//! Recovers the lane map of a note that has only a hash of it, as versions 5 to 7 wrote them.
//!
//! Such a map added up all lanes of a sample. Its names came from a sheet or from the header, and those of withdrawn
//! samples may be pseudonyms. Each way is tried, and the hash proves which it was.

use super::{Head, Note};
use crate::input::{LaneMap, Owners, ReadGroup, group_of_lane, own_sample};
use crate::options::MapOptions;
use crate::selection::hash;
use sluice_mapreduce::ContentHash;
use sluice_mapreduce::pseudonyms::{is_pseudonym, masked_stem, pseudonym, pseudonym_of_hash};

impl MapOptions<'_> {
    /// See [`sluice_mapreduce::cohort::Summarizes::conceal`]. A note that has a lane map was masked when it was written.
    pub fn conceal(&self, file: &str, note: &[u8], labels: &[&str]) -> Option<Vec<u8>> {
        let (mut head, []) = Head::read(self, file, note)? else { return None };
        let owners = Owners::of(&self.choice.rules, file);
        let mut lanes = recover(&head, self, file, labels);
        // The name on reads that are still stored stays, since a readmission may want them again.
        let is_gone =
            |name: &str| is_pseudonym(name) || owners.is_withdrawn(name) && !labels.contains(&name);
        let is_telling = |(place, group): (usize, &ReadGroup)| {
            let own = own_sample(file, Some(group));
            match lanes.as_ref().map(|lanes| lanes.groups()[place].is_counted) {
                Some(true) => {
                    is_gone(own) && !(self.pileup.pooled && owners.withholds(Some(group), own))
                }
                Some(false) => true,
                None => is_gone(own),
            }
        };
        let telling = Vec::from_iter(head.read_groups.iter().enumerate().map(is_telling));
        if !telling.contains(&true) && !labels.is_empty() {
            return None;
        }
        for (group, is_telling) in head.read_groups.iter_mut().zip(telling) {
            group.mask_id();
            if is_telling && !group.sample.is_empty() {
                group.sample = pseudonym(&String::from_utf8_lossy(&group.sample)).into();
            }
        }
        let named = lanes.iter_mut().flat_map(|lanes| &mut lanes.lanes);
        for lane in named.filter(|_| !self.pileup.pooled) {
            if !lane.is_counted || is_gone(&lane.sample) {
                lane.sample = pseudonym(&lane.sample);
            } else if labels.is_empty() {
                lane.sample = masked_stem(&lane.sample);
            }
        }
        Some(match lanes {
            Some(lanes) => Note { head, lanes, contigs: None, regions: None }.into_bytes(),
            None => postcard::to_stdvec(&head).expect("a vector can grow"),
        })
    }
}

pub(super) fn recover(
    head: &Head,
    options: &MapOptions<'_>,
    file: &str,
    labels: &[&str],
) -> Option<LaneMap> {
    let named = |sheet| LaneMap::named(sheet, options.pileup.pooled, file, &head.read_groups).ok();
    let by_line_for_the_file = || {
        let [label] = labels else { return None };
        let mut map = named(None)?;
        map.lanes.iter_mut().for_each(|lane| lane.sample = label.to_string());
        Some(LaneMap { is_named_after_file: false, ..map })
    };
    let by_lines_for_the_groups = || {
        let mut map = by_line_for_the_file()?;
        map.lanes[0].sample = own_sample(file, None).into();
        Some(LaneMap { is_named_after_file: true, ..map })
    };
    let with_omissions = |map: LaneMap| with_omissions(map, head, options, file, labels);
    (named(options.sheet).and_then(with_omissions))
        .or_else(|| named(None).and_then(with_omissions))
        .or_else(|| by_line_for_the_file().and_then(with_omissions))
        .or_else(|| by_lines_for_the_groups().and_then(with_omissions))
}

/// Tries which lanes were left out of a map that has these names.
fn with_omissions(
    map: LaneMap,
    head: &Head,
    options: &MapOptions<'_>,
    file: &str,
    labels: &[&str],
) -> Option<LaneMap> {
    let is_it = |map: &LaneMap| hash_of_names(map, head.has_rest) == head.hash_of_names;
    if is_it(&map) {
        return Some(map);
    }
    let owners = Owners::of(&options.choice.rules, file);
    let mut as_now = map.clone();
    let mut as_labelled = map;
    for (number, lane) in as_now.lanes.iter_mut().enumerate() {
        let group = group_of_lane(&head.read_groups, number);
        let name = if options.pileup.pooled { own_sample(file, group) } else { &lane.sample };
        lane.is_counted = !owners.withholds(group, name) && options.choice.maps(&lane.sample);
    }
    as_labelled.lanes.iter_mut().for_each(|lane| lane.is_counted = labels.contains(&&*lane.sample));
    let with_other_rest = |map: &LaneMap| {
        let mut other = map.clone();
        other.lanes[0].is_counted ^= true;
        other
    };
    let others = [with_other_rest(&as_now), with_other_rest(&as_labelled)];
    let all = Vec::from_iter([as_now, as_labelled].into_iter().chain(others));
    let renamed = |map: &LaneMap, name: &dyn Fn(&str) -> String| {
        let mut map = map.clone();
        let left_out = map.lanes.iter_mut().filter(|lane| !lane.is_counted);
        left_out.for_each(|lane| lane.sample = name(&lane.sample));
        Some(map).filter(is_it)
    };
    // The line that gave the withdrawn sample its name may have left the sheet.
    let by_withdrawn = |map: &LaneMap| {
        let mut withdrawn = options.choice.rules.withdrawn.iter();
        let has_withheld = owners.has_rule() && map.omissions(head.has_rest).is_some();
        has_withheld
            .then(|| withdrawn.find_map(|hash| renamed(map, &|_| pseudonym_of_hash(*hash))))?
    };
    (all.iter().find_map(|map| renamed(map, &str::to_owned)))
        .or_else(|| all.iter().find_map(|map| renamed(map, &pseudonym)))
        .or_else(|| all.iter().find_map(by_withdrawn))
}

/// A hash of every name that can be in a run's keys, labels or fingerprints.
pub(super) fn hash_of_names(map: &LaneMap, has_rest: bool) -> ContentHash {
    let by_group = Vec::from_iter(map.groups().iter().map(|group| &group.sample));
    let rest = has_rest.then(|| &map.rest().sample);
    let names = hash(&(by_group, map.declared(), rest, map.named_after_file(has_rest)));
    map.omissions(has_rest).map_or(names, |omissions| hash(&(names, omissions)))
}
