//! Reads some rows of one window from all layers of the index of calls.

use super::code::{
    Copies, Entry, Head, decode_directory, for_each_call, for_each_stretch, take_counts,
};
use crate::output::AlleleCount;
use crate::ploidy::Ploidy;
use crate::summary::{SummedRow, unreadable};
use rayon::iter::{
    IndexedParallelIterator, IntoParallelIterator, IntoParallelRefIterator, ParallelIterator,
};
use rustc_hash::FxHashMap;
use sluice_mapreduce::cohort::{Index, IndexLayer, Version, sort_by_label};
use sluice_mapreduce::{PartBytes, Result};
use sluice_pileups::pileup::{Allele, Counts};
use sluice_pileups::window::{WIDTH, Window};
use std::ops::{Range, RangeInclusive};
use std::sync::OnceLock;

/// What the index has of one part of a version.
pub struct CallIndex<'a> {
    layers: Vec<Layer<'a>>,
    /// The samples that no layer has.
    rest: Vec<&'a str>,
    ploidy: Option<&'a Ploidy>,
    /// Every sex that a sample may have, in ascending order.
    sexes: Vec<&'a str>,
    /// Only an answer with a cell for every sample needs it.
    order: OnceLock<Order>,
}

/// Where the samples stand among all of the version's, by name.
struct Order {
    samples: usize,
    /// For each layer, the place of each sample that is read from it.
    places: Vec<Vec<Option<u32>>>,
}

struct Layer<'a> {
    stored: IndexLayer<'a>,
    /// Its place in [`CallIndex::layers`].
    number: usize,
    /// Each window, and where its near and its far block begin.
    directory: Vec<(Entry, [u64; 2])>,
    /// Each sample's place in [`CallIndex::sexes`].
    sexes: OnceLock<Vec<usize>>,
}

/// Some rows of one window.
pub struct WindowCalls<'i, 'a> {
    index: &'i CallIndex<'a>,
    rows: &'i [&'i SummedRow],
    /// For each row, the ploidy of each sex.
    ploidies: Vec<Vec<u8>>,
    layers: Vec<LayerWindow<'i, 'a>>,
    /// For each row, the layers that have cells for it, and the place of its head in each.
    heads: Vec<Vec<(u32, u32)>>,
}

/// For each row of a window, a bit for each sample that has any depth there.
pub struct Covered {
    words: usize,
    bits: Vec<u64>,
}

/// The layers that have left a window to the pileups, by their places.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Gaps(Vec<usize>);

struct LayerWindow<'i, 'a> {
    layer: &'i Layer<'a>,
    /// The rows that it has cells for, each with its head and the place of those in `near` or `common`.
    heads: Vec<(usize, Head, usize)>,
    near: Vec<u8>,
    /// They are read when they are first needed.
    common: (Range<u64>, OnceLock<Result<Vec<u8>>>),
    stretches: Range<u64>,
}

fn read(file: PartBytes<'_>, range: Range<u64>) -> Result<Vec<u8>> {
    file.read(range).map_err(|error| error.downcast().unwrap_or_else(|_| unreadable()))
}

/// The ploidy of all samples, if they have one.
fn shared(ploidies: &[u8]) -> Option<u8> {
    ploidies.first().copied().filter(|first| ploidies.iter().all(|other| other == first))
}

impl<'a> CallIndex<'a> {
    /// Opens the layers that serve a job which needs the cells with so many reads.
    pub fn open(
        version: &'a Version<'a>,
        min_reads: u64,
        ploidy: Option<&'a Ploidy>,
    ) -> Result<Self> {
        let Index { layers, rest } = version.index(min_reads)?;
        let layers = layers.into_par_iter().enumerate().map(Layer::open).collect::<Result<_>>()?;
        let sexes = ploidy.map(Ploidy::sexes).unwrap_or_default();
        Ok(CallIndex { layers, rest, ploidy, sexes, order: OnceLock::new() })
    }

    /// How many samples the version has.
    pub fn samples(&self) -> usize {
        self.order().samples
    }

    fn order(&self) -> &Order {
        self.order.get_or_init(|| {
            let mut all = Vec::from_iter(self.rest.iter().map(|name| (*name, None)));
            let mut places = Vec::with_capacity(self.layers.len());
            for Layer { stored, number, .. } in &self.layers {
                let served = stored
                    .labels()
                    .zip(0u32..)
                    .filter_map(|(name, sample)| Some((name?, Some((*number as u32, sample)))));
                all.extend(served);
                places.push(vec![None; stored.labels().len()]);
            }
            sort_by_label(&mut all, |(name, _)| *name);
            for ((_, source), place) in all.iter().zip(0..) {
                if let Some((layer, sample)) = source {
                    places[*layer as usize][*sample as usize] = Some(place);
                }
            }
            Order { samples: all.len(), places }
        })
    }

    pub fn is_empty(&self) -> bool {
        self.layers.is_empty()
    }

    pub fn gaps_at(&self, window: Window) -> Gaps {
        let has_gap = |layer: &usize| {
            self.layers[*layer].entry(window).is_some_and(|(entry, _)| entry.heads_bytes == 0)
        };
        Gaps((0..self.layers.len()).filter(has_gap).collect())
    }

    pub fn has_all_at(&self, window: Window) -> bool {
        self.rest.is_empty() && self.gaps_at(window).0.is_empty()
    }

    /// The samples that it lacks in a window with these gaps, in ascending order.
    pub fn lacking(&self, Gaps(layers): &Gaps) -> Vec<&'a str> {
        let names = layers.iter().flat_map(|layer| self.layers[*layer].stored.labels().flatten());
        let mut names = Vec::from_iter(names);
        names.extend(&self.rest);
        sort_by_label(&mut names, |name| *name);
        names
    }

    /// Finds one or more rows of one window of this contig, for the samples that it does not lack there.
    pub fn window<'i>(
        &'i self,
        contig: &str,
        rows: &'i [&'i SummedRow],
    ) -> Result<WindowCalls<'i, 'a>> {
        let entries =
            self.layers.iter().filter_map(|layer| Some((layer, layer.entry(rows[0].window)?)));
        let entries = Vec::from_iter(entries.filter(|(_, (entry, _))| entry.heads_bytes > 0));
        let numbers = FxHashMap::from_iter(rows.iter().map(|row| &row.allele).zip(0..));
        let offsets = rows.iter().map(|row| row.allele.offset);
        let offsets = offsets.clone().min().unwrap_or(0)..=offsets.max().unwrap_or(0);
        let open = |&(layer, entry): &(&'i Layer<'a>, _)| {
            LayerWindow::open(layer, entry, &numbers, &offsets)
        };
        let layers = entries.par_iter().map(open).collect::<Result<Vec<_>>>()?;
        let mut heads = vec![Vec::new(); rows.len()];
        for (layer, number) in layers.iter().zip(0..) {
            layer
                .heads
                .iter()
                .zip(0..)
                .for_each(|((row, ..), place)| heads[*row].push((number, place)));
        }
        let of_row = |row: &&SummedRow| {
            let at = |sex: &&str| self.ploidy.map(|ploidy| ploidy.at(contig, row.position(), sex));
            self.sexes.iter().filter_map(at).collect()
        };
        let ploidies = rows.iter().map(of_row).collect();
        Ok(WindowCalls { index: self, rows, ploidies, layers, heads })
    }

    fn sexes_in<'l>(&self, layer: &'l Layer<'a>) -> &'l [usize] {
        layer.sexes.get_or_init(|| {
            let place = |name: Option<&str>| {
                let sex = self.ploidy.zip(name).map_or("", |(ploidy, name)| ploidy.sex_of(name));
                self.sexes.partition_point(|other| *other < sex)
            };
            layer.stored.labels().map(place).collect()
        })
    }
}

impl<'a> Layer<'a> {
    fn open((number, stored): (usize, IndexLayer<'a>)) -> Result<Layer<'a>> {
        let body = stored.body();
        let end = body.bytes.checked_sub(8).ok_or_else(unreadable)?;
        let length = read(body, end..body.bytes)?.try_into().map_or(0, u64::from_le_bytes);
        let directory = read(body, end.saturating_sub(length)..end)?;
        let entries = decode_directory(&directory).ok_or_else(unreadable)?;
        let near_bytes = |entry: &Entry| u64::from(entry.heads_bytes) + u64::from(entry.rare_bytes);
        let (mut near, mut far) = (0, entries.iter().map(near_bytes).sum());
        let place = |entry: Entry| {
            let starts = [near, far];
            near += near_bytes(&entry);
            far += u64::from(entry.common_bytes) + u64::from(entry.stretches_bytes);
            (entry, starts)
        };
        let directory = entries.into_iter().map(place).collect();
        Ok(Layer { stored, number, directory, sexes: OnceLock::new() })
    }

    fn entry(&self, window: Window) -> Option<&(Entry, [u64; 2])> {
        let found = self.directory.binary_search_by_key(&window, |(entry, _)| entry.window);
        found.ok().map(|place| &self.directory[place])
    }
}

impl<'i, 'a> LayerWindow<'i, 'a> {
    fn open(
        layer: &'i Layer<'a>,
        (entry, [near, far]): &(Entry, [u64; 2]),
        numbers: &FxHashMap<&Allele, usize>,
        offsets: &RangeInclusive<u16>,
    ) -> Result<Self> {
        let near_bytes = u64::from(entry.heads_bytes) + u64::from(entry.rare_bytes);
        let near = read(layer.stored.body(), *near..near + near_bytes)?;
        let (count, mut unread): (usize, _) =
            postcard::take_from_bytes(&near).map_err(|_| unreadable())?;
        let (mut rare, mut common) = (entry.heads_bytes as usize, 0);
        let mut heads = Vec::with_capacity(count.min(numbers.len()));
        for _ in 0..count {
            let head: Head;
            (head, unread) = postcard::take_from_bytes(unread).map_err(|_| unreadable())?;
            // An exon is a small part of its window, and the heads ascend.
            if head.allele.offset > *offsets.end() {
                break;
            }
            let end = if head.is_rare() { &mut rare } else { &mut common };
            let start = *end;
            *end += head.bytes() as usize;
            if head.allele.offset >= *offsets.start()
                && let Some(row) = numbers.get(&head.allele)
            {
                heads.push((*row, head, start));
            }
        }
        let common = *far..far + u64::from(entry.common_bytes);
        let stretches = common.end..common.end + u64::from(entry.stretches_bytes);
        Ok(LayerWindow { layer, heads, near, common: (common, OnceLock::new()), stretches })
    }

    /// The calls and the counts of the allele whose head has this place.
    fn cells(&self, place: usize) -> Result<(&[u8], &[u8])> {
        let ((_, head, start), (range, common)) = (&self.heads[place], &self.common);
        let read_common = || read(self.layer.stored.body(), range.clone());
        let block = match head.is_rare() {
            true => &self.near,
            false => common.get_or_init(read_common).as_ref().map_err(Clone::clone)?,
        };
        let cells = block.get(*start..start + head.bytes() as usize).ok_or_else(unreadable)?;
        Ok(cells.split_at(head.calls_bytes as usize))
    }
}

impl<'a> WindowCalls<'_, 'a> {
    /// What the indexed samples add to each row's `AC`.
    pub fn copies(&self) -> Result<Vec<u32>> {
        let WindowCalls { index, rows, ploidies, layers, .. } = self;
        let of_layer = |window: &LayerWindow<'_, 'a>| {
            let (layer, mut found) = (window.layer, Vec::with_capacity(window.heads.len()));
            for place in 0..window.heads.len() {
                let (row, Head { copies, .. }, _) = window.heads[place];
                let (ploidies, mut sum) = (&ploidies[row], 0);
                match shared(ploidies) {
                    Some(ploidy) if layer.stored.is_whole() => sum = copies.at(ploidy),
                    shared => for_each_call(window.cells(place)?.0, |sample, copies| {
                        if layer.stored.serves(sample)? {
                            sum += copies
                                .at(shared
                                    .unwrap_or_else(|| ploidies[index.sexes_in(layer)[sample]]));
                        }
                        Some(())
                    })
                    .ok_or_else(unreadable)?,
                }
                found.push((row, sum));
            }
            Ok(found)
        };
        let mut sums = vec![0; rows.len()];
        if index.ploidy.is_some() {
            let found = layers.par_iter().map(of_layer).collect::<Result<Vec<_>>>()?;
            found.into_iter().flatten().for_each(|(row, copies)| sums[row] += copies);
        }
        Ok(sums)
    }

    /// Each row's `AN`, given what the samples that the index lacks add to it.
    pub fn called(&self, of_rest: impl Fn(usize) -> u32) -> Result<Vec<u32>> {
        let differs = |ploidies: &Vec<u8>| !ploidies.is_empty() && shared(ploidies).is_none();
        let covered = if self.ploidies.iter().any(differs) { self.covered()? } else { Vec::new() };
        let of_row =
            |(number, (row, ploidies)): (usize, (&&SummedRow, &Vec<u8>))| match shared(ploidies) {
                Some(ploidy) => u32::from(ploidy) * row.info.samples as u32,
                None => {
                    let offset = usize::from(row.allele.offset);
                    let by_sex = ploidies.iter().zip(&covered);
                    of_rest(number)
                        + by_sex
                            .map(|(ploidy, samples)| u32::from(*ploidy) * samples[offset])
                            .sum::<u32>()
                }
            };
        Ok(self.rows.iter().zip(&self.ploidies).enumerate().map(of_row).collect())
    }

    /// How many indexed samples of each sex have any depth at each position.
    fn covered(&self) -> Result<Vec<Vec<u32>>> {
        let mut steps = vec![vec![0u32; WIDTH as usize + 1]; self.index.sexes.len()];
        for LayerWindow { layer, stretches, .. } in &self.layers {
            let sexes = self.index.sexes_in(layer);
            let add = |sample: usize, Range { start, end }: Range<usize>| {
                if layer.stored.serves(sample)? {
                    let steps = &mut steps[sexes[sample]];
                    steps[start] = steps[start].wrapping_add(1);
                    steps[end] = steps[end].wrapping_sub(1);
                }
                Some(())
            };
            for_each_stretch(&read(layer.stored.body(), stretches.clone())?, add)
                .ok_or_else(unreadable)?;
        }
        for steps in &mut steps {
            (1..steps.len())
                .for_each(|offset| steps[offset] = steps[offset].wrapping_add(steps[offset - 1]));
        }
        Ok(steps)
    }

    /// Finds who has any depth in each row, given that their offsets do not fall.
    pub fn covered_samples(&self) -> Result<Covered> {
        let Order { samples, places } = self.index.order();
        let words = samples.div_ceil(64);
        let first_row =
            |offset| self.rows.partition_point(|row| usize::from(row.allele.offset) < offset);
        let first_rows = Vec::from_iter((0..=WIDTH as usize).map(first_row));
        // At first a bit says that a sample differs from the row before.
        let mut bits = vec![0u64; (self.rows.len() + 1) * words];
        for LayerWindow { layer, stretches, .. } in &self.layers {
            let add = |sample: usize, Range { start, end }: Range<usize>| {
                if let Some(place) = places[layer.number].get(sample)?.map(|place| place as usize) {
                    for edge in [start, end] {
                        bits[first_rows[edge] * words + place / 64] ^= 1 << (place % 64);
                    }
                }
                Some(())
            };
            for_each_stretch(&read(layer.stored.body(), stretches.clone())?, add)
                .ok_or_else(unreadable)?;
        }
        (words..bits.len()).for_each(|word| bits[word] ^= bits[word - words]);
        Ok(Covered { words, bits })
    }

    /// Replaces `dosages` with those of all samples in one row of a job that calls genotypes.
    pub fn read_dosages(&self, row: usize, covered: &Covered, dosages: &mut [u8]) -> Result<()> {
        let (index, ploidies) = (self.index, &self.ploidies[row]);
        let places = &index.order().places;
        dosages.fill(0);
        for (some, word) in dosages.chunks_mut(64).zip(&covered.bits[row * covered.words..]) {
            let mut bare = !word & u64::MAX >> (64 - some.len());
            while bare != 0 {
                some[bare.trailing_zeros() as usize] = AlleleCount::NO_DOSAGE;
                bare &= bare - 1;
            }
        }
        let of_all = shared(ploidies);
        let ploidy_of = |layer, sample: usize| {
            of_all.unwrap_or_else(|| ploidies[index.sexes_in(layer)[sample]])
        };
        for layer in index.layers.iter().filter(|_| ploidies.contains(&0)) {
            let places = places[layer.number].iter().enumerate();
            let lacking = places.filter(|(sample, _)| ploidy_of(layer, *sample) == 0);
            lacking
                .flat_map(|(_, place)| place)
                .for_each(|place| dosages[*place as usize] = AlleleCount::NO_DOSAGE);
        }
        for &(layer, head) in &self.heads[row] {
            let window = &self.layers[layer as usize];
            let add = |sample: usize, copies: Copies| {
                if let Some(place) = places[window.layer.number].get(sample)? {
                    let ploidy = ploidy_of(window.layer, sample);
                    let call = AlleleCount { copies: copies.at(ploidy), called: ploidy.into() };
                    if call.copies > 0 {
                        dosages[*place as usize] = call.dosage();
                    }
                }
                Some(())
            };
            for_each_call(window.cells(head as usize)?.0, add).ok_or_else(unreadable)?;
        }
        Ok(())
    }

    /// Visits the cells of a row, each with its sample.
    pub fn for_each_cell(&self, row: usize, mut visit: impl FnMut(&'a str, Counts)) -> Result<()> {
        for &(layer, head) in &self.heads[row] {
            let window = &self.layers[layer as usize];
            let (calls, mut counts) = window.cells(head as usize)?;
            let add = |sample: usize, _| {
                let counts = take_counts(&mut counts)?;
                if window.layer.stored.serves(sample)? {
                    visit(window.layer.stored.label(sample)?, counts);
                }
                Some(())
            };
            for_each_call(calls, add).ok_or_else(unreadable)?;
        }
        Ok(())
    }
}
