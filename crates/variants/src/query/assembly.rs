//! Checks that a file of alleles is of the job's assembly. One of another would match nothing, which would pass for
//! "nobody has these".
//!
//! The first letter of `REF` is compared for a [`Sample`] of the whole file. The holders have the reference's letters at
//! their rows, and in a store's version wherever any read lies. The client's own copy is opened only if those are too few.

use super::allele_file::{Entry, letter_of};
use super::client::options_of;
use super::piece::{Piece, Run};
use super::{Query, Question, pack, read_packed};
use crate::summary::Summary;
use sluice_mapreduce::cohort::Version;
use sluice_mapreduce::{Failure, Holders, Reach, Result, StoredRecords};
use sluice_pileups::reference::Reference;
use sluice_pileups::selection::checksum;
use sluice_pileups::window::{WIDTH, Window, read_normalized};
use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::Path;

const MAX_SAMPLE: usize = 32;
/// Three letters of another assembly in four are wrong, so this many miss it once in 65,000 times.
const ENOUGH_LETTERS: usize = 8;

/// A contig's number, and a position on it that counts from 0.
pub type Place = (u32, u32);

/// Some of a file's alleles, whatever its order: those with the lowest hashes.
#[derive(Default)]
pub struct Sample(BTreeMap<u64, Entry>);

impl Sample {
    pub fn offer(&mut self, entry: Entry) {
        let hash = checksum(&(entry.place(), letter_of(entry.code)));
        let is_full = self.0.len() >= MAX_SAMPLE;
        if letter_of(entry.code) != b'N' && !(is_full && self.0.keys().next_back() < Some(&hash)) {
            self.0.insert(hash, entry);
        }
        if self.0.len() > MAX_SAMPLE {
            self.0.pop_last();
        }
    }

    /// Refuses its `file` if any `REF` is wrong, given the contigs' names and lengths.
    pub fn check(
        &self,
        holders: &mut dyn Holders,
        file: &Path,
        contigs: &[(&str, u64)],
    ) -> Result<()> {
        let refuse = |&Entry { contig, position, code }: &Entry, found: String| {
            Err(Failure::Input(format!(
                "{} has the REF {} at {}:{}, {found}; check its assembly, and that POS counts from 1",
                file.display(),
                letter_of(code) as char,
                contigs[contig as usize].0,
                u64::from(position) + 1
            )))
        };
        let is_beyond =
            |entry: &&Entry| u64::from(entry.position) >= contigs[entry.contig as usize].1;
        if let Some(entry) = self.0.values().find(is_beyond) {
            return refuse(entry, "which lies beyond that contig's end".into());
        }
        let mut places = Vec::from_iter(self.0.values().map(Entry::place));
        places.sort_unstable();
        places.dedup();
        let mut letters = ask_holders(holders, &places, contigs)?;
        let is_wrong = |letters: &BTreeMap<Place, u8>, entry: &Entry| {
            letters
                .get(&entry.place())
                .copied()
                .filter(|letter| ![b'N', letter_of(entry.code)].contains(letter))
        };
        if letters.len() < places.len().min(ENOUGH_LETTERS)
            && self.0.values().all(|entry| is_wrong(&letters, entry).is_none())
        {
            let options = options_of(holders)?;
            match Reference::of_user(&options.reference, options.prepared.0.reference) {
                Ok(reference) => letters = letters_in(&reference, &places)?,
                Err(failure) => holders.warn(&format!(
                    "{}: only the job's reference can tell whether this is of its assembly ({failure})",
                    file.display()
                )),
            }
        }
        match self.0.values().find_map(|entry| Some((entry, is_wrong(&letters, entry)?))) {
            Some((entry, letter)) => {
                refuse(entry, format!("where the reference has {}", letter as char))
            }
            None => Ok(()),
        }
    }
}

fn ask_holders(
    holders: &mut dyn Holders,
    places: &[Place],
    contigs: &[(&str, u64)],
) -> Result<BTreeMap<Place, u8>> {
    let mut letters = BTreeMap::new();
    if places.is_empty() {
        return Ok(letters);
    }
    let named = |&place: &Place| (place, contigs[place.0 as usize].0.to_owned());
    let region =
        |(place, contig): &(Place, String)| format!("{{{contig}}}:{0}-{0}", u64::from(place.1) + 1);
    let named = Vec::from_iter(places.iter().map(named));
    let regions = named.iter().map(region).collect();
    let query = Query { question: Question::Letters(named), regions, ..Query::default() };
    // Only a version shares a store with itself. An ordinary output's question must not fail with a store that is down,
    // or has moved on meanwhile.
    let is_in_store =
        matches!(holders.records(), StoredRecords::In(_)) && holders.also_hold(holders.job())?;
    let reach = if is_in_store { Reach::Records } else { Reach::Rows };
    for path in holders.ask(reach, query.selection())? {
        letters.extend(read_packed::<Vec<(Place, u8)>>(&path)?);
    }
    Ok(letters)
}

fn letters_in(reference: &Reference, places: &[Place]) -> Result<BTreeMap<Place, u8>> {
    let letter_at = |&(contig, position): &Place| {
        let mut letters = Vec::new();
        read_normalized(reference, contig, position.into()..u64::from(position) + 1, &mut letters)?;
        Ok(((contig, position), letters.first().copied().unwrap_or(b'N')))
    };
    places.iter().map(letter_at).collect()
}

/// Writes the letters that a part knows at some ascending places, each of which has its contig's name.
pub fn answer(piece: &Piece<'_>, asked: &[(Place, String)], out: &mut dyn Write) -> io::Result<()> {
    let (asked, mut letters) = (&asked[..asked.len().min(MAX_SAMPLE)], Vec::new());
    let of_run = |run: &Run<'_>| {
        let mut found = Vec::new();
        run.for_each_row(&mut |row| {
            let is_here = |(place, contig): &&(Place, String)| {
                contig == row.contig && u64::from(place.1) + 1 == row.position
            };
            found.extend(
                asked
                    .iter()
                    .find(is_here)
                    .zip(row.letters.first())
                    .map(|((place, _), letter)| (*place, *letter)),
            );
            Ok(())
        })?;
        Ok(found)
    };
    match piece.pileups() {
        Ok((version, _)) => letters = letters_in_sums(version, asked).map_err(io::Error::other)?,
        Err(_) => piece.fold(of_run, |found| {
            letters.extend(found);
            Ok(())
        })?,
    }
    if letters.is_empty() { Ok(()) } else { out.write_all(&pack(&letters)) }
}

fn letters_in_sums(version: &Version<'_>, asked: &[(Place, String)]) -> Result<Vec<(Place, u8)>> {
    let (summary, mut letters) = (Summary::open(version.summary())?, Vec::new());
    let mut table = summary.window_sums()?;
    let window_of = |((contig, position), _): &(Place, String)| Window::of(*contig, *position);
    for same in asked.chunk_by(|one, next| window_of(one) == window_of(next)) {
        let sums = table.take(window_of(&same[0]))?;
        let letter_at = |(place, _): &(Place, String)| {
            Some((*place, sums.letters((place.1 % WIDTH) as usize, 1)?[0]))
        };
        letters.extend(same.iter().filter_map(letter_at));
    }
    Ok(letters)
}
