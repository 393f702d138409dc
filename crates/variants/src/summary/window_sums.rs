//! The cohort's sums in one window, from which any allele there can be given a row.

use super::file::{Summary, Table};
use super::{SummedRow, Support, unreadable};
use crate::output::Info;
use sluice_mapreduce::Result;
use sluice_pileups::pileup::{Allele, Counts, SiteSums};
use sluice_pileups::window::{WIDTH, Window};

/// Reads the sums of ascending windows.
pub struct SumsReader<'a>(Table<'a>);

pub struct WindowSums {
    window: Window,
    /// The reference, unless no sample has any depth in the window.
    letters: Vec<u8>,
    positions: Vec<SiteSums>,
    /// By their offsets.
    alleles: Vec<(Allele, Support)>,
}

impl<'a> Summary<'a> {
    pub fn window_sums(&self) -> Result<SumsReader<'a>> {
        self.sums().map(SumsReader)
    }
}

impl SumsReader<'_> {
    pub fn take(&mut self, window: Window) -> Result<WindowSums> {
        let positions = vec![SiteSums::default(); WIDTH as usize];
        let mut sums = WindowSums { window, letters: Vec::new(), positions, alleles: Vec::new() };
        self.0.skip_to(window);
        if let Some(mut chunk) = self.0.next_of(window)? {
            chunk.positions(&mut sums.positions).ok_or_else(unreadable)?;
            sums.letters = chunk.reference().ok_or_else(unreadable)?;
        }
        while let Some(mut chunk) = self.0.next_of(window)? {
            while chunk.items_left() > 0 {
                sums.alleles.push(chunk.allele().ok_or_else(unreadable)?);
            }
        }
        Ok(sums)
    }
}

impl WindowSums {
    /// At most so many letters of the reference from an offset to the window's end, if the window has any read.
    pub fn letters(&self, offset: usize, most: usize) -> Option<&[u8]> {
        let letters = self.letters.get(offset..self.letters.len().min(offset + most))?;
        (!letters.is_empty()).then_some(letters)
    }

    /// The row of an allele, whose `REF` these letters begin with.
    pub fn row(&self, allele: Allele, letters: &[u8]) -> SummedRow {
        let first = self.alleles.partition_point(|(other, _)| other.offset < allele.offset);
        let here = self.alleles[first..].iter();
        let mut here = here.take_while(|(other, _)| other.offset == allele.offset);
        let found = here.find(|(other, _)| *other == allele).map(|(_, support)| *support);
        let Support { reads, share, .. } = found.unwrap_or_default();
        let SiteSums { samples, site } = self.positions[usize::from(allele.offset)];
        let info = Info { samples, sums: Counts::new(site, reads), share };
        let (inside, beyond) = allele.reference_lengths();
        let letters = letters[..letters.len().min(inside + beyond as usize)].into();
        SummedRow {
            window: self.window,
            allele,
            letters,
            annex: 0..0,
            info,
            id: Default::default(),
            calling: Default::default(),
        }
    }
}
