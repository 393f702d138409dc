//! The table that the client makes of the parts' sums.

use super::gaps::Covered;
use super::{Coverage, Found, Heading, Lines, Targets, add};
use crate::query::frame::{Frame, Kind, Value};
use sluice_pileups::selection::Region;
use std::collections::BTreeMap;

const PLACE: [(&str, Kind); 3] =
    [("chrom", Kind::Text), ("start", Kind::Integer), ("end", Kind::Integer)];
const NAME: (&str, Kind) = ("name", Kind::Text);
const SAMPLE: (&str, Kind) = ("sample", Kind::Text);

/// The regions that have one line for each sample.
#[derive(Default)]
struct Group {
    bases: u64,
    sums: Vec<u64>,
}

impl Coverage {
    pub(super) fn frames(&self, heading: &Heading, found: Found) -> Vec<Frame> {
        match self.lines {
            Lines::Gaps(_) => frames_of_gaps(heading, &found),
            _ => self.frames_of_sums(heading, found),
        }
    }

    fn frames_of_sums(
        &self,
        Heading { samples, targets, .. }: &Heading,
        mut found: Found,
    ) -> Vec<Frame> {
        let mut groups = BTreeMap::<usize, Group>::new();
        for (place, first) in self.places_of_lines(targets).into_iter().enumerate() {
            let Group { bases, sums } = groups.entry(first).or_default();
            *bases += u64::from(targets.regions[place].end - targets.regions[place].start);
            found.sums.remove(&place).inspect(|more| add(sums, more));
        }
        let [is_by_region, is_by_name] =
            [Lines::ByRegion, Lines::ByName].map(|lines| self.lines == lines);
        let mut columns =
            owned(PLACE.into_iter().filter(|_| is_by_region).chain(is_by_name.then_some(NAME)));
        columns.extend(owned([SAMPLE, ("bases", Kind::Integer), ("mean_depth", Kind::Float)]));
        columns
            .extend(self.thresholds.iter().map(|depth| (format!("share_{depth}x"), Kind::Float)));
        columns.extend(owned(targets.names.first().filter(|_| is_by_region).map(|_| NAME)));

        let nothing = &vec![0; samples.len() * self.width()];
        let lines = groups.iter().flat_map(|(&place, &Group { bases, ref sums })| {
            let sums = if sums.is_empty() { nothing } else { sums };
            samples.iter().zip(sums.chunks(self.width())).map(move |(sample, sums)| {
                // A window without reads has no pileup, but its positions reach a depth of 0 too.
                let reaching = self.thresholds.iter().zip(&sums[1..]);
                let reaching =
                    reaching.map(move |(least, sum)| if *least == 0 { bases } else { *sum });
                let means = [sums[0]].into_iter().chain(reaching);
                let means = means.map(move |sum| Value::Float(sum as f64 / bases as f64));
                let name = targets.name_at(place);
                let region = targets
                    .values_of(targets.regions[place])
                    .into_iter()
                    .filter(move |_| is_by_region);
                let lead = region.chain(name.filter(|_| is_by_name));
                let line = lead.chain([Value::Text(sample), Value::Integer(bases)]).chain(means);
                line.chain(name.filter(|_| is_by_region))
            })
        });
        Frame::series(&columns, lines)
    }
}

fn frames_of_gaps(Heading { samples, targets, .. }: &Heading, found: &Found) -> Vec<Frame> {
    let columns =
        owned(PLACE.into_iter().chain([SAMPLE]).chain(targets.names.first().map(|_| NAME)));
    let nothing = &vec![Covered::default(); samples.len()];
    let lines =
        targets.regions.iter().enumerate().flat_map(|(place, &Region { contig, start, end })| {
            let covered = samples.iter().zip(found.covered.get(&place).unwrap_or(nothing));
            covered.flat_map(move |(sample, covered)| {
                covered.gaps_in(start..end).map(move |gap| {
                    let region =
                        targets.values_of(Region { contig, start: gap.start, end: gap.end });
                    region.into_iter().chain([Value::Text(sample)]).chain(targets.name_at(place))
                })
            })
        });
    Frame::series(&columns, lines)
}

fn owned<'t>(columns: impl IntoIterator<Item = (&'t str, Kind)>) -> Vec<(String, Kind)> {
    columns.into_iter().map(|(title, kind)| (title.to_owned(), kind)).collect()
}

impl Targets {
    fn values_of(&self, Region { contig, start, end }: Region) -> [Value<'_>; 3] {
        [
            Value::Text(&self.contigs[&contig]),
            Value::Integer(start.into()),
            Value::Integer(end.into()),
        ]
    }

    /// A region's cell in the column of names, if there is one.
    fn name_at(&self, place: usize) -> Option<Value<'_>> {
        self.names
            .get(place)
            .map(|name| if name.is_empty() { Value::Missing } else { Value::Text(name) })
    }
}
