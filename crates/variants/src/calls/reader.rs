//! Reads some rows of one window from all layers of the index of calls.

use super::code::{Entry, Head, for_each_call, for_each_stretch, take_counts};
use crate::ploidy::Ploidy;
use crate::summary::{SummedRow, unreadable};
use rayon::iter::{
    IntoParallelIterator, IntoParallelRefIterator, IntoParallelRefMutIterator, ParallelIterator,
};
use rustc_hash::FxHashMap;
use sluice_mapreduce::cohort::{IndexLayer, Subset, Version};
use sluice_mapreduce::{PartBytes, Result};
use sluice_pileups::pileup::{Allele, Counts};
use sluice_pileups::window::{WIDTH, Window};
use std::ops::Range;
use std::sync::OnceLock;

/// What the index has of one part of a version.
pub struct CallIndex<'a> {
    layers: Vec<Layer<'a>>,
    /// The samples that it lacks.
    pub rest: Subset,
    ploidy: Option<&'a Ploidy>,
    /// Every sex that a sample may have, in ascending order.
    sexes: Vec<&'a str>,
}

struct Layer<'a> {
    stored: IndexLayer<'a>,
    /// Whether the version reads all of its samples from it.
    is_whole: bool,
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
}

struct LayerWindow<'i, 'a> {
    layer: &'i Layer<'a>,
    /// The rows that it has cells for, each with its head and the place of those in `near` or `common`.
    heads: Vec<(usize, Head, usize)>,
    near: Vec<u8>,
    /// They are read when they are first needed.
    common: (Range<u64>, Option<Vec<u8>>),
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
        let index = version.index(min_reads)?;
        let layers = index.layers.into_par_iter().map(Layer::open).collect::<Result<_>>()?;
        let sexes = ploidy.map(Ploidy::sexes).unwrap_or_default();
        Ok(CallIndex { layers, rest: index.rest, ploidy, sexes })
    }

    pub fn is_empty(&self) -> bool {
        self.layers.is_empty()
    }

    /// Finds some rows of one window of this contig, unless that was too large to be indexed.
    pub fn window<'i>(
        &'i self,
        contig: &str,
        rows: &'i [&'i SummedRow],
    ) -> Result<Option<WindowCalls<'i, 'a>>> {
        let Some(window) = rows.first().map(|row| row.window) else { return Ok(None) };
        let entries = self.layers.iter().filter_map(|layer| Some((layer, layer.entry(window)?)));
        let entries = Vec::from_iter(entries);
        if entries.iter().any(|(_, (entry, _))| entry.heads_bytes == 0) {
            return Ok(None);
        }
        let numbers = FxHashMap::from_iter(rows.iter().map(|row| &row.allele).zip(0..));
        let open = |&(layer, entry): &(&'i Layer<'a>, _)| LayerWindow::open(layer, entry, &numbers);
        let layers = entries.par_iter().map(open).collect::<Result<_>>()?;
        let of_row = |row: &&SummedRow| {
            let at = |sex: &&str| self.ploidy.map(|ploidy| ploidy.at(contig, row.position(), sex));
            self.sexes.iter().filter_map(at).collect()
        };
        Ok(Some(WindowCalls {
            index: self,
            rows,
            ploidies: rows.iter().map(of_row).collect(),
            layers,
        }))
    }

    fn sexes_in<'l>(&self, layer: &'l Layer<'a>) -> &'l [usize] {
        layer.sexes.get_or_init(|| {
            let place = |name: &Option<&str>| {
                let sex = self.ploidy.zip(*name).map_or("", |(ploidy, name)| ploidy.sex_of(name));
                self.sexes.partition_point(|other| *other < sex)
            };
            layer.stored.labels.iter().map(place).collect()
        })
    }
}

impl<'a> Layer<'a> {
    fn open(stored: IndexLayer<'a>) -> Result<Layer<'a>> {
        let body = stored.body();
        let end = body.bytes.checked_sub(8).ok_or_else(unreadable)?;
        let length = read(body, end..body.bytes)?.try_into().map_or(0, u64::from_le_bytes);
        let directory = read(body, end.saturating_sub(length)..end)?;
        let entries: Vec<Entry> = postcard::from_bytes(&directory).map_err(|_| unreadable())?;
        let near_bytes = |entry: &Entry| u64::from(entry.heads_bytes) + u64::from(entry.rare_bytes);
        let (mut near, mut far) = (0, entries.iter().map(near_bytes).sum());
        let place = |entry: Entry| {
            let starts = [near, far];
            near += near_bytes(&entry);
            far += u64::from(entry.common_bytes) + u64::from(entry.stretches_bytes);
            (entry, starts)
        };
        let directory = entries.into_iter().map(place).collect();
        let is_whole = stored.labels.iter().all(Option::is_some);
        Ok(Layer { stored, is_whole, directory, sexes: OnceLock::new() })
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
    ) -> Result<Self> {
        let near_bytes = u64::from(entry.heads_bytes) + u64::from(entry.rare_bytes);
        let near = read(layer.stored.body(), *near..near + near_bytes)?;
        let all: Vec<Head> = postcard::from_bytes(&near).map_err(|_| unreadable())?;
        let (mut rare, mut common, mut heads) = (entry.heads_bytes as usize, 0, Vec::new());
        for head in all {
            let end = if head.is_rare() { &mut rare } else { &mut common };
            let start = *end;
            *end += head.bytes() as usize;
            if let Some(row) = numbers.get(&head.allele) {
                heads.push((*row, head, start));
            }
        }
        let common = *far..far + u64::from(entry.common_bytes);
        let stretches = common.end..common.end + u64::from(entry.stretches_bytes);
        Ok(LayerWindow { layer, heads, near, common: (common, None), stretches })
    }

    /// The calls and the counts of the allele whose head has this place.
    fn cells(&mut self, place: usize) -> Result<(&[u8], &[u8])> {
        let (_, head, start) = &self.heads[place];
        let block = match &mut self.common {
            _ if head.is_rare() => &self.near,
            (_, Some(block)) => block,
            (range, block) => block.insert(read(self.layer.stored.body(), range.clone())?),
        };
        let cells = block.get(*start..start + head.bytes() as usize).ok_or_else(unreadable)?;
        Ok(cells.split_at(head.calls_bytes as usize))
    }
}

impl<'a> WindowCalls<'_, 'a> {
    /// What the indexed samples add to each row's `AC`.
    pub fn copies(&mut self) -> Result<Vec<u32>> {
        let WindowCalls { index, rows, ploidies, layers } = self;
        let of_layer = |window: &mut LayerWindow<'_, 'a>| {
            let (layer, mut found) = (window.layer, Vec::with_capacity(window.heads.len()));
            for place in 0..window.heads.len() {
                let (row, Head { copies, .. }, _) = window.heads[place];
                let (ploidies, mut sum) = (&ploidies[row], 0);
                match shared(ploidies) {
                    Some(ploidy) if layer.is_whole => sum = copies.at(ploidy),
                    shared => for_each_call(window.cells(place)?.0, |sample, copies| {
                        if layer.stored.labels.get(sample)?.is_some() {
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
            let found = layers.par_iter_mut().map(of_layer).collect::<Result<Vec<_>>>()?;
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
                if layer.stored.labels.get(sample)?.is_some() {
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

    /// The cells of the wanted rows, each with its row and its sample.
    pub fn cells(
        &mut self,
        is_wanted: &[bool],
    ) -> Result<impl Iterator<Item = (usize, &'a str, Counts)> + use<'a>> {
        let of_layer = |window: &mut LayerWindow<'_, 'a>| {
            let (samples, mut found) = (&window.layer.stored.labels, Vec::new());
            for place in 0..window.heads.len() {
                let row = window.heads[place].0;
                if is_wanted[row] {
                    let (calls, mut counts) = window.cells(place)?;
                    let add = |sample: usize, _| {
                        let counts = take_counts(&mut counts)?;
                        found.extend(samples.get(sample)?.map(|name| (row, name, counts)));
                        Some(())
                    };
                    for_each_call(calls, add).ok_or_else(unreadable)?;
                }
            }
            Ok(found)
        };
        let found = self.layers.par_iter_mut().map(of_layer).collect::<Result<Vec<_>>>()?;
        Ok(found.into_iter().flatten())
    }
}
