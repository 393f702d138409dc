//! One part's sums of depth, from the pileups of a version.

use super::gaps::{self, Covered};
use super::{Coverage, Found, Heading, Lines, MAX_THRESHOLDS, PartSums};
use crate::output::Columns;
use crate::query::piece::Piece;
use crate::query::{mistake, pack};
use crate::summary::{Pileups, Summary};
use rayon::iter::{IntoParallelRefIterator, ParallelIterator};
use rustc_hash::FxHashMap;
use sluice_mapreduce::cohort::{Subset, Version};
use sluice_mapreduce::{KeyRange, Records, Result};
use sluice_pileups::pileup::{self, Sign};
use sluice_pileups::selection::Region;
use sluice_pileups::window::{Key, WIDTH, Window, undecodable};
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::Range;
use std::sync::{Mutex, PoisonError};

/// A share of the samples reads so many bytes of pileups, which all threads then spell out, so many to a task.
const HELD_BYTES: usize = 4 << 20;
const TASK_BYTES: usize = 64 << 10;

/// For each window, the place of each region that touches it, and that region's offsets there.
pub type Overlaps = BTreeMap<Window, Vec<(usize, Range<usize>)>>;

/// One sample's pileup of one window.
pub struct Held {
    pub window: Window,
    column: usize,
    pub pileup: Vec<u8>,
}

/// Writes a part's answer, if it has any.
pub fn answer(piece: &Piece<'_>, asked: &Coverage, out: &mut dyn Write) -> io::Result<()> {
    let ((version, subset), targets) = (piece.pileups()?, &piece.plan.targets);
    if asked.thresholds.len() > MAX_THRESHOLDS {
        return Err(mistake("there are too many thresholds"));
    }
    let keys = Summary::open(version.summary()).map_err(io::Error::other)?.manifest.keys;
    let overlaps = overlaps(&targets.regions, &keys);
    if overlaps.is_empty() && piece.preamble.is_none() {
        return Ok(());
    }
    let (samples, _) = piece.columns()?;
    let (places, found) = (asked.places_of_lines(targets), Mutex::new(Found::default()));
    let lock = || found.lock().unwrap_or_else(PoisonError::into_inner);
    let take = |tasks: Vec<Vec<Held>>| {
        let regions_of = |one: &Held| overlaps[&one.window].iter().map(|(place, _)| places[*place]);
        let held = tasks.iter().flatten();
        let cells = held.flat_map(|one| regions_of(one).map(|place| (place, one.column)));
        if let Lines::Gaps(least) = asked.lines {
            let measured = tasks.par_iter().map(|some| gaps::measure(some, &overlaps, least));
            let measured = measured.collect::<Option<Vec<_>>>().ok_or_else(undecodable)?;
            let mut found = lock();
            for ((place, column), more) in cells.zip(measured.into_iter().flatten()) {
                let none = || vec![Covered::default(); samples.len()];
                found.covered.entry(place).or_insert_with(none)[column].append(more);
            }
            return Ok(());
        }
        let measured = tasks.par_iter().map(|some| measure(some, &overlaps, &asked.thresholds));
        let measured = measured.collect::<Option<Vec<_>>>().ok_or_else(undecodable)?;
        let (mut found, width) = (lock(), asked.width());
        for ((place, column), more) in
            cells.zip(measured.iter().flat_map(|some| some.chunks(width)))
        {
            let all = found.sums.entry(place).or_insert_with(|| vec![0; samples.len() * width]);
            all[column * width..].iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
        }
        Ok(())
    };
    if !overlaps.is_empty() {
        let columns = FxHashMap::from_iter(samples.iter().copied().zip(0..));
        let read = |share| read_pileups(asked, (version, share), &overlaps, &columns, take);
        let all = Columns::new(subset, samples.clone());
        all.shares(version)
            .and_then(|shares| shares.par_iter().try_for_each(read))
            .map_err(io::Error::other)?;
    }
    let found = std::mem::take(&mut *lock());
    let heading = piece.preamble.as_ref().map(|_| Heading {
        samples: samples.into_iter().map(String::from).collect(),
        targets: targets.clone(),
        is_regional: piece.plan.is_regional,
    });
    out.write_all(&pack(&PartSums { heading, found }))
}

fn overlaps(regions: &[Region], keys: &KeyRange) -> Overlaps {
    let lowest = keys.start.as_deref().and_then(|key| Window::parse(key).ok());
    let mut overlaps = Overlaps::new();
    for (place, &Region { contig, start, end }) in regions.iter().enumerate() {
        let first = Window::of(contig, start);
        let mut window = lowest.map_or(first, |lowest| lowest.max(first));
        while window.contig == contig && window.start() < end.into() && keys.contains(&window.key())
        {
            let offset = |position: u32| {
                u64::from(position).saturating_sub(window.start()).min(WIDTH.into()) as usize
            };
            overlaps.entry(window).or_default().push((place, offset(start.min(end))..offset(end)));
            window.index += 1;
        }
    }
    overlaps
}

/// Lets `take` have the pileups of some windows, a few megabytes at a time.
fn read_pileups(
    asked: &Coverage,
    (version, subset): (&Version<'_>, &Subset),
    overlaps: &Overlaps,
    columns: &FxHashMap<&str, usize>,
    take: impl Fn(Vec<Vec<Held>>) -> Result<()>,
) -> Result<()> {
    let (windows, width) = (Vec::from_iter(overlaps.keys()), asked.width());
    let (mut tasks, mut held, mut held_bytes) = (Vec::new(), Vec::new(), 0);
    for near in
        windows.chunk_by(|one, next| (one.contig, one.index + 1) == (next.contig, next.index))
    {
        let (start, end) = (near[0].key().to_vec(), near[near.len() - 1].place(0).to_vec());
        let mut records =
            version.records(&Pileups, subset, &KeyRange { start: Some(start), end: Some(end) })?;
        while let Some((key, pileup)) = records.next()? {
            if !Key::is_pileup(key) {
                continue;
            }
            let (window, sample) = (Window::parse(key)?, Key::sample_of_pileup(key)?);
            held.push(Held {
                window,
                column: *columns.get(sample).ok_or_else(undecodable)?,
                pileup: pileup.into(),
            });
            held_bytes += size_of::<Held>() + pileup.len() + 8 * width * overlaps[&window].len();
            if held_bytes >= TASK_BYTES {
                tasks.push(std::mem::take(&mut held));
                held_bytes = 0;
            }
            if tasks.len() >= HELD_BYTES / TASK_BYTES {
                take(std::mem::take(&mut tasks))?;
            }
        }
    }
    tasks.push(held);
    take(tasks)
}

/// The sums of each pileup in each region that touches its window.
fn measure(held: &[Held], overlaps: &Overlaps, thresholds: &[u64]) -> Option<Vec<u64>> {
    let (mut coverage, mut sums, mut short) = (pileup::Coverage::new(), Vec::new(), Vec::new());
    for Held { window, pileup, .. } in held {
        let depths = coverage.add(pileup, Sign::Plus)?;
        for (_, offsets) in &overlaps[window] {
            let depths = &depths[offsets.clone()];
            let sum: u64 = depths.iter().sum();
            sums.push(sum);
            // The processor compares four times as many at once if they are short.
            let is_short = depths.iter().fold(0, |bits, depth| bits | depth) <= u16::MAX.into();
            short.clear();
            short.extend(depths.iter().map(|depth| *depth as u16));
            sums.extend(thresholds.iter().map(|least| {
                match u16::try_from(*least) {
                    Ok(least) if is_short => short
                        .iter()
                        .map(|depth| u16::from(*depth >= least))
                        .fold(0, u16::wrapping_add)
                        .into(),
                    _ => depths.iter().filter(|depth| *depth >= least).count() as u64,
                }
            }));
        }
    }
    Some(sums)
}
