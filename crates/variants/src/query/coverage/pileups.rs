//! Reads the pileups of the windows that some regions touch.

use crate::summary::Pileups;
use rustc_hash::FxHashMap;
use sluice_mapreduce::cohort::{Subset, Version};
use sluice_mapreduce::{KeyRange, Records, Result};
use sluice_pileups::selection::Region;
use sluice_pileups::window::{Key, WIDTH, Window, undecodable};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

/// The place of each region that touches a window, and that region's offsets there.
type Overlaps = Arc<[(usize, Range<usize>)]>;

/// One sample's pileup of one window.
pub struct Held {
    pub window: Window,
    pub column: u32,
    pub pileup: Vec<u8>,
    pub overlaps: Overlaps,
}

/// The keys of those of a part's windows that some ascending regions touch. Neighbours are joined.
pub fn stretches_of(regions: &[Region], keys: &KeyRange) -> Vec<KeyRange> {
    let lowest = keys.start.as_deref().and_then(|key| Window::parse(key).ok());
    let mut stretches = Vec::<RangeInclusive<Window>>::new();
    for &Region { contig, start, end } in regions {
        let first = Window::of(contig, start);
        let first = lowest.map_or(first, |lowest| lowest.max(first));
        let last = Window::of(contig, end.saturating_sub(1));
        if first > last || !keys.contains(&first.key()) {
            continue;
        }
        let is_near = |end: &Window| first <= Window { index: end.index + 1, ..*end };
        match stretches.last_mut().filter(|before| is_near(before.end())) {
            Some(before) => *before = *before.start()..=last.max(*before.end()),
            None => stretches.push(first..=last),
        }
    }
    let keys_of = |windows: RangeInclusive<Window>| KeyRange {
        start: Some(windows.start().key().into()),
        end: keys.end.iter().cloned().chain([windows.end().place(0).into()]).min(),
    };
    stretches.into_iter().map(keys_of).collect()
}

/// Finds the regions that touch each of some ascending windows.
struct Sweep<'a> {
    regions: &'a [Region],
    /// How many begin in or before the last window.
    begun: usize,
    last: Option<Window>,
    overlaps: Overlaps,
}

impl Sweep<'_> {
    fn overlaps_of(&mut self, window: Window) -> Overlaps {
        if self.last.replace(window) != Some(window) {
            let has_begun = |region: &&Region| Window::of(region.contig, region.start) <= window;
            let first_new = self.begun;
            self.begun += self.regions[first_new..].iter().take_while(has_begun).count();
            let offset = |position: u32| {
                u64::from(position).saturating_sub(window.start()).min(WIDTH.into()) as usize
            };
            let overlap = |place: usize| {
                let Region { contig, start, end } = self.regions[place];
                let offsets = offset(start)..offset(end);
                (contig == window.contig && !offsets.is_empty()).then_some((place, offsets))
            };
            let open = self.overlaps.iter().map(|(place, _)| *place).chain(first_new..self.begun);
            self.overlaps = open.filter_map(overlap).collect();
        }
        self.overlaps.clone()
    }
}

/// Has the pileups of one share of the samples, by window.
pub struct Reader<'a> {
    version: &'a Version<'a>,
    share: &'a Subset,
    /// The records of the present stretch, and the stretches after it.
    records: Option<Box<dyn Records + Send + 'a>>,
    stretches: &'a [KeyRange],
    sweep: Sweep<'a>,
}

impl<'a> Reader<'a> {
    pub fn new(
        version: &'a Version<'a>,
        share: &'a Subset,
        stretches: &'a [KeyRange],
        regions: &'a [Region],
    ) -> Reader<'a> {
        let sweep = Sweep { regions, begun: 0, last: None, overlaps: Overlaps::default() };
        Reader { version, share, records: None, stretches, sweep }
    }

    pub fn has_ended(&self) -> bool {
        self.records.is_none() && self.stretches.is_empty()
    }

    pub fn next(&mut self, columns: &FxHashMap<&str, u32>) -> Result<Option<Held>> {
        loop {
            let Some(records) = &mut self.records else {
                let Some(keys) = self.stretches.split_off_first() else { return Ok(None) };
                self.records = Some(Box::new(self.version.records(&Pileups, self.share, keys)?));
                continue;
            };
            match records.next()? {
                Some((key, pileup)) if Key::is_pileup(key) => {
                    let (window, sample) = (Window::parse(key)?, Key::sample_of_pileup(key)?);
                    let column = *columns.get(sample).ok_or_else(undecodable)?;
                    let overlaps = self.sweep.overlaps_of(window);
                    return Ok(Some(Held { window, column, pileup: pileup.into(), overlaps }));
                }
                Some(_) => {}
                None => self.records = None,
            }
        }
    }
}
