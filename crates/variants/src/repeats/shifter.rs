//! Moves an indel along the reference, as far as that gives the same sequence. `N` equals no base.

use sluice_mapreduce::Result;
use sluice_pileups::pileup::{Allele, Change};
use sluice_pileups::reference::Reference;
use sluice_pileups::window::{LetterReader, WIDTH, Window, WindowLetters};

pub struct Shifter<'a> {
    reader: LetterReader<'a>,
    /// The last two windows that were used, the latest first. A deletion's two ends may lie in different ones.
    recent: Vec<WindowLetters>,
}

impl<'a> Shifter<'a> {
    pub fn new(reference: &'a Reference) -> Shifter<'a> {
        Shifter { reader: LetterReader::new(reference), recent: Vec::new() }
    }

    /// At how many following positions an allele can be spelled too, up to `limit`. `anchor` counts from 0.
    pub fn steps(&mut self, contig: u32, anchor: u64, change: &Change, limit: u16) -> Result<u16> {
        for steps in 0..limit {
            let next = anchor + u64::from(steps) + 1;
            let due = match change {
                Change::Snv(_) => return Ok(0),
                Change::Insertion(letters) => letters[usize::from(steps) % letters.len()],
                Change::Deletion(length) => self.letter(contig, next + u64::from(*length))?,
            };
            if due == b'N' || due != self.letter(contig, next)? {
                return Ok(steps);
            }
        }
        Ok(limit)
    }

    /// The same without a limit, unless one of those positions lies in the next window.
    pub fn steps_within(&mut self, window: Window, allele: &Allele) -> Result<Option<u16>> {
        let anchor = window.start() + u64::from(allele.offset);
        let to_next_window = WIDTH as u16 - allele.offset;
        let steps = self.steps(window.contig, anchor, &allele.change, to_next_window)?;
        Ok((steps < to_next_window).then_some(steps))
    }

    /// An allele's leftmost spelling, which may be itself.
    pub fn leftmost(&mut self, window: Window, allele: &Allele) -> Result<(Window, Allele)> {
        let mut anchor = window.start() + u64::from(allele.offset);
        let mut change = allele.change.clone();
        while anchor > 0 {
            let last = match &change {
                Change::Snv(_) => break,
                Change::Insertion(letters) => letters[letters.len() - 1],
                Change::Deletion(length) => {
                    self.letter(window.contig, anchor + u64::from(*length))?
                }
            };
            if last == b'N' || last != self.letter(window.contig, anchor)? {
                break;
            }
            if let Change::Insertion(letters) = &mut change {
                letters.rotate_right(1);
            }
            anchor -= 1;
        }
        let offset = (anchor % u64::from(WIDTH)) as u16;
        Ok((Window::of(window.contig, anchor as u32), Allele { offset, change }))
    }

    /// The reference's letter at a position, which counts from 0.
    pub fn letter(&mut self, contig: u32, position: u64) -> Result<u8> {
        let window = Window { contig, index: (position / u64::from(WIDTH)) as u32 };
        match self.recent.iter().position(|known| known.window == window) {
            Some(place) => self.recent.swap(0, place),
            None => {
                self.recent.truncate(1);
                self.recent.insert(0, self.reader.read(window)?);
            }
        }
        Ok(self.recent[0].letters[(position - window.start()) as usize])
    }
}

/// How an indel is spelled so many positions further right in its repeat.
pub fn shifted_right(change: &Change, steps: u16) -> Change {
    let mut change = change.clone();
    if let Change::Insertion(letters) = &mut change {
        let turns = usize::from(steps) % letters.len();
        letters.rotate_left(turns);
    }
    change
}
