//! The names that a BED file gives to positions, which are usually those of genes.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use sluice_pileups::selection::Region;
use std::collections::BTreeMap;
use std::ops::Range;

#[derive(Default, Serialize, Deserialize)]
pub struct RegionNames {
    /// On each contig, ascending ranges of positions from 0 that do not overlap, each with its place among the texts.
    ranges: BTreeMap<String, Vec<(Range<u32>, u32)>>,
    /// Where lines overlap, a text has all of their names, in ascending order and with commas.
    texts: Vec<String>,
}

impl RegionNames {
    /// Takes regions in any order. Those whose name is empty have none.
    pub fn of<'n>(
        named: impl Iterator<Item = (Region, &'n str)>,
        contigs: &[(&str, u64)],
    ) -> RegionNames {
        let edges = named.filter(|(_, name)| !name.is_empty()).flat_map(|(region, name)| {
            [(region.contig, region.start, 1, name), (region.contig, region.end, -1, name)]
        });
        let mut edges = Vec::from_iter(edges);
        edges.sort_unstable();
        let mut names = RegionNames::default();
        let mut numbers = FxHashMap::default();
        let mut open = BTreeMap::<&str, i32>::new();
        for (&(contig, start, change, name), next) in edges.iter().zip(edges.iter().skip(1)) {
            let lines = open.entry(name).or_default();
            *lines += change;
            if *lines == 0 {
                open.remove(name);
            }
            if !open.is_empty() && next.1 > start {
                let text = Vec::from_iter(open.keys().copied()).join(",");
                let number = *numbers.entry(text).or_insert_with_key(|text| {
                    names.texts.push(text.clone());
                    names.texts.len() as u32 - 1
                });
                let ranges = names.ranges.entry(contigs[contig as usize].0.into()).or_default();
                ranges.push((start..next.1, number));
            }
        }
        names
    }

    /// The names of a position that counts from 1.
    pub fn at(&self, contig: &str, position: u64) -> Option<&str> {
        let ranges = self.ranges.get(contig)?;
        let next = ranges.partition_point(|(range, _)| u64::from(range.end) < position);
        let (range, number) = ranges.get(next)?;
        let text = self.texts.get(*number as usize)?;
        (u64::from(range.start) < position).then_some(text)
    }
}
