//! Checks that files, as this machine sees them, hold what was written to them.
//!
//! Every byte has been read back and hashed before it is published. Where another machine has done that
//! for a piece, this one reads only the piece's two ends. It reads any other piece itself, and also one
//! whose ends differ.
//!
//! The first piece may have been written hours before the last. So once all are there, the workers read
//! those again that this machine has not. They share a large piece out, since the CRCs of its ranges add up to its own.

use crate::error::{Error, Result, at};
use crate::output::destination::LOST_WRITE;
use crate::output::export::Output;
use crate::{Client, blocking};
use rayon::prelude::*;
use sluice_protocol::{
    ContentHash, ContentHasher, Export, ExportStep, Exported, ReadBack, Rendering, Secret,
};
use sluice_storage::{Object, ObjectInfo, OpenGate, WrittenRange, crc_of_joined};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;

const STEP_BYTES: u64 = 32 << 20;

/// A range that was written in one go.
#[derive(Clone, Copy)]
pub(crate) struct Piece {
    pub expected: Rendering,
    /// What another machine has found there, if one has found it intact.
    pub read_back: Option<ReadBack>,
}

impl From<Rendering> for Piece {
    fn from(expected: Rendering) -> Piece {
        Piece { expected, read_back: None }
    }
}

/// A piece that a worker has found intact.
pub(crate) struct Vouched {
    pub part: u32,
    pub file: Secret,
    pub offset: u64,
    pub expected: Rendering,
    pub crc: u64,
}

impl Vouched {
    /// The steps that read it in ranges of up to so many bytes.
    fn steps(&self, range_bytes: u64) -> impl Iterator<Item = ExportStep> {
        (0..self.expected.bytes).step_by(range_bytes as usize).map(move |start| ExportStep::Sum {
            file: self.file.clone(),
            offset: self.offset + start,
            bytes: range_bytes.min(self.expected.bytes - start),
        })
    }

    /// Fails unless it is still intact, given what came of those steps. If they do not show that, this machine reads it.
    fn confirm(&self, range_bytes: u64, findings: &[Exported]) -> Result<()> {
        let crc = |(step, found): (ExportStep, &Exported)| match found {
            Exported::Checked(Some(found)) => Some((found.crc, step.bytes_read_back()?)),
            _ => None,
        };
        let crcs: Option<Vec<_>> = self.steps(range_bytes).zip(findings).map(crc).collect();
        if crcs.map(crc_of_joined) == Some(self.crc) {
            return Ok(());
        }
        let file = &File::open(&self.file.0).map_err(at(self.file.0.as_ref()))?;
        let found = read_whole(WrittenRange { file, start: self.offset, expected: self.expected })?;
        found.map(drop).ok_or_else(|| Error::Local(LOST_WRITE.into()))
    }
}

/// The pieces of an output that the workers are to read once more.
pub(crate) struct LastCheck {
    pub output: Output,
    pub pieces: Vec<Vouched>,
}

impl LastCheck {
    /// Fails unless all pieces are intact.
    pub async fn run(self, client: &mut Client) -> Result<()> {
        let lengths = self.pieces.iter().map(|piece| piece.expected.bytes);
        let range_bytes = Export::range_of_last_check(lengths.fold(0, u64::saturating_add));
        let mut steps = Vec::new();
        for piece in &self.pieces {
            steps.extend(piece.steps(range_bytes).map(|step| (piece.part, step)));
        }
        let mut findings = client.export(&self.output, Vec::new(), steps).await?.into_iter();
        let pieces = Vec::from_iter(self.pieces.into_iter().map(|piece| {
            let own = Vec::from_iter(findings.by_ref().take(piece.steps(range_bytes).count()));
            (piece, own)
        }));
        let confirm = move |(piece, own): (Vouched, Vec<_>)| piece.confirm(range_bytes, &own);
        blocking(move || pieces.into_par_iter().try_for_each(confirm)).await
    }
}

/// The CRC of a file. It fails unless the file is exactly these pieces.
pub(crate) fn check(path: &Path, pieces: &[Piece]) -> Result<u64> {
    crc_if_intact(path, pieces).map_err(at(path))?.ok_or_else(|| Error::Local(LOST_WRITE.into()))
}

/// Fails unless a file that was downloaded is still there, with this content.
pub(crate) fn check_download(path: &Path, content: Rendering) -> Result<()> {
    let why = "is gone or has changed since it was downloaded; try again";
    holds(path, content)
        .then_some(())
        .ok_or_else(|| Error::Local(format!("{} {why}", path.display())))
}

/// Passes a range of an object to `take`, and returns its hash.
pub(crate) fn read_in_steps(
    object: &ObjectInfo,
    range: Range<u64>,
    mut take: impl FnMut(&[u8]) -> Result<()>,
) -> Result<ContentHash> {
    let (source, mut hasher) = (Object::parse(&object.url)?, ContentHasher::default());
    for start in range.clone().step_by(STEP_BYTES as usize) {
        let step = start..range.end.min(start + STEP_BYTES);
        let content = source.read(Some(step), object.etag.clone())?;
        hasher.update(&content);
        take(&content)?;
    }
    Ok(hasher.finish())
}

/// Whether a file has exactly this content.
pub(crate) fn holds(path: &Path, content: Rendering) -> bool {
    matches!(crc_if_intact(path, &[content.into()]), Ok(Some(_)))
}

/// The CRC of a file, if it is exactly these pieces, one after another.
fn crc_if_intact(path: &Path, pieces: &[Piece]) -> io::Result<Option<u64>> {
    // Opening the file makes an NFS client ask the server for its length.
    let (file, for_ends) = (File::open(path)?, File::open(path)?);
    // The kernel would otherwise read far beyond each end.
    let _ = rustix::fs::fadvise(&for_ends, 0, None, rustix::fs::Advice::Random);
    let mut end = 0u64;
    let ranges = Vec::from_iter(pieces.iter().map(|&Piece { expected, .. }| {
        let start = end;
        end = end.saturating_add(expected.bytes);
        WrittenRange { file: &file, start, expected }
    }));
    if file.metadata()?.len() != end {
        return Ok(None);
    }
    let check = |(range, piece): (WrittenRange<'_>, &Piece)| {
        let ends = WrittenRange { file: &for_ends, ..range };
        let found = match piece.read_back {
            Some(theirs) if ends.has_ends_of(&theirs)? => Some(theirs),
            _ => read_whole(range).map_err(io::Error::other)?,
        };
        Ok(found.map(|found| (found.crc, range.expected.bytes)))
    };
    let crcs: io::Result<Option<Vec<_>>> = match pieces {
        [_] => ranges.into_iter().zip(pieces).map(check).collect(),
        _ => ranges.into_par_iter().zip(pieces).map(check).collect(),
    };
    Ok(crcs?.map(crc_of_joined))
}

fn read_whole(range: WrittenRange<'_>) -> sluice_mapreduce::Result<Option<ReadBack>> {
    let read = |buffer: &mut Vec<u8>, number| range.read(number, &OpenGate, buffer);
    // Starting a thread for every core takes longer than a small answer does.
    let stretches: sluice_mapreduce::Result<Option<Vec<_>>> = match range.stretches() {
        one if one.end <= 1 => one.map(|number| read(&mut Vec::new(), number)).collect(),
        all => all.into_par_iter().map_init(Vec::new, read).collect(),
    };
    Ok(stretches?.and_then(|stretches| range.judge(&stretches)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use sluice_storage::crc_of;

    const STRETCH: usize = 4 << 20;

    /// A file's content and its pieces, which another machine has read back from a file of its own.
    fn checked_elsewhere(contents: &[Vec<u8>]) -> (Vec<u8>, Vec<Piece>) {
        let piece = |content: &Vec<u8>| {
            let theirs = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&theirs, content).unwrap();
            let expected = Rendering::of(content);
            let range = WrittenRange { file: theirs.as_file(), start: 0, expected };
            Piece { expected, read_back: Some(range.check(&OpenGate, 1).unwrap().unwrap()) }
        };
        (contents.concat(), contents.iter().map(piece).collect())
    }

    fn patterned(bytes: usize) -> Vec<u8> {
        (0..bytes).map(|at| (at % 251) as u8).collect()
    }

    fn check(content: &[u8], pieces: &[Piece]) -> Option<u64> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, content).unwrap();
        crc_if_intact(file.path(), pieces).unwrap()
    }

    fn flipped(content: &[u8], at: usize) -> Vec<u8> {
        let mut damaged = content.to_vec();
        damaged[at] ^= 1;
        damaged
    }

    #[test]
    fn any_other_byte_or_length_is_found() {
        let contents = [3, 0, 2 * STRETCH + 70_000, STRETCH, 28].map(patterned);
        let pieces = contents.each_ref().map(|content| Rendering::of(content).into());
        let whole = contents.concat();
        assert_eq!(check(&whole, &pieces), Some(crc_of(&whole)));
        assert_eq!(
            check(&whole[1..], &pieces).or(check(&[&whole[..], &[0]].concat(), &pieces)),
            None
        );
        for at in [0, 3, 2 * STRETCH + 70_002, whole.len() - 1] {
            assert_eq!(check(&flipped(&whole, at), &pieces), None, "{at}");
        }
    }

    #[test]
    fn of_a_piece_that_another_has_checked_only_the_ends_are_read() {
        let (whole, mut pieces) = checked_elsewhere(&[3, 0, STRETCH + 5, 1000].map(patterned));
        assert_eq!(check(&flipped(&whole, 5000), &pieces), Some(crc_of(&whole)));
        for at in [2, 3, STRETCH + 7, STRETCH + 8] {
            assert_eq!(check(&flipped(&whole, at), &pieces), None, "{at}");
        }
        // This machine has the last word.
        pieces[2].read_back = Some(ReadBack { ends: ContentHash::default(), crc: 0 });
        assert_eq!(check(&whole, &pieces), Some(crc_of(&whole)));
    }

    #[test]
    fn the_ranges_of_a_piece_add_up_and_show_damage_to_any() {
        let (content, file) = (patterned(2500), tempfile::NamedTempFile::new().unwrap());
        let piece = Vouched {
            part: 0,
            file: Secret(file.path().display().to_string()),
            offset: 100,
            expected: Rendering::of(&content[100..]),
            crc: crc_of(&content[100..]),
        };
        let findings = |content: &[u8]| {
            std::fs::write(&file, content).unwrap();
            let sum =
                |step| sluice_storage::check(sluice_storage::Writer::CLIENT, &step, 1).unwrap();
            Vec::from_iter(piece.steps(1000).map(sum))
        };
        for at in [100, 1100, 2499] {
            assert!(piece.confirm(1000, &findings(&flipped(&content, at))).is_err(), "{at}");
        }
        let intact = findings(&content);
        // This machine then need not read it.
        std::fs::remove_file(&file).unwrap();
        assert!(intact.len() == 3 && piece.confirm(1000, &intact).is_ok());
    }

    #[test]
    fn a_hole_is_found_though_others_see_the_piece_and_it_ends_in_zeros() {
        let (whole, pieces) = checked_elsewhere(&[[vec![0; 99], vec![1], vec![0; 99]].concat()]);
        assert!(check(&whole, &pieces).is_some() && check(&[0; 199], &pieces).is_none());
    }
}
