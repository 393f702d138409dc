//! One mapper's cache of reference windows, in the four-bit codes that BAM uses for bases.

use super::Reference;
use super::packed::LastBlock;
use crate::window::{WIDTH, Window};
use sluice_mapreduce::Result;

/// Bytes before a page's first base, so that a comparison can begin one base early, on a whole byte
/// of a read.
pub const PAGE_LEAD: usize = 1;
const PAGE_TAIL: usize = 64;

/// A window's codes, one to a byte, with room for a comparison to run over either end.
pub type Page = [u8; PAGE_LEAD + WIDTH as usize + PAGE_TAIL];

const MIN_PAGES: usize = 4;
const MAX_PAGES: usize = 2048;
/// The cache grows whenever reads go back, unless they went forward over more pages than this. For
/// such sweeps, unpacking a page again is faster than fetching it from main memory.
const MAX_SWEEP: usize = 64;

const LETTERS: &[u8; 16] = b"=ACMGRSVTWYHKDBN";

const CODES: [u8; 256] = {
    let (mut codes, mut code) = ([15; 256], 0);
    while code < LETTERS.len() {
        codes[LETTERS[code] as usize] = code as u8;
        codes[LETTERS[code].to_ascii_lowercase() as usize] = code as u8;
        code += 1;
    }
    codes
};

/// The code of a letter in either case. What is not an IUPAC letter is N.
pub fn code(letter: u8) -> u8 {
    CODES[usize::from(letter)]
}

type Slot = (Window, Box<Page>);

/// A direct-mapped cache: neighbouring windows never evict each other, and a lookup is one
/// comparison.
///
/// Sorted reads need only a few pages at a time, and those few stay in the processor's cache. So it
/// grows only when a read goes back to a window that it no longer has.
pub struct PageCache<'a> {
    reference: &'a Reference,
    slots: Vec<Option<Slot>>,
    max_slots: usize,
    last_loaded: Option<Window>,
    /// How many pages have been loaded since one lay before the last.
    sweep: usize,
    last_block: LastBlock,
}

impl<'a> PageCache<'a> {
    pub fn new(reference: &'a Reference, memory_bytes: usize) -> PageCache<'a> {
        PageCache {
            reference,
            slots: vec![None; MIN_PAGES],
            max_slots: 1 << (memory_bytes / size_of::<Page>()).clamp(MIN_PAGES, MAX_PAGES).ilog2(),
            last_loaded: None,
            sweep: 0,
            last_block: LastBlock::default(),
        }
    }

    #[inline(always)]
    pub fn get(&mut self, window: Window) -> Result<&Page> {
        let slot =
            (window.contig as usize * 0x9e37 + window.index as usize) & (self.slots.len() - 1);
        if !matches!(&self.slots[slot], Some((held, _)) if *held == window) {
            self.load(slot, window)?;
        }
        Ok(&self.slots[slot].as_ref().expect("the page was loaded").1)
    }

    #[cold]
    fn load(&mut self, slot: usize, window: Window) -> Result<()> {
        self.sweep += 1;
        if self.last_loaded.replace(window) > Some(window)
            && std::mem::take(&mut self.sweep) <= MAX_SWEEP
        {
            self.slots.resize((2 * self.slots.len()).min(self.max_slots), None);
        }
        let mut page = self.slots[slot].take().map_or_else(|| Box::new([0; _]), |(_, page)| page);
        let (from, codes) =
            ((window.contig, window.start()), &mut page[PAGE_LEAD..][..WIDTH as usize]);
        self.reference.read_as(&mut self.last_block, from, codes, code)?;
        self.slots[slot] = Some((window, page));
        Ok(())
    }

    /// Appends the codes of `count` bases from `position` on.
    #[inline]
    pub fn append(
        &mut self,
        contig: u32,
        mut position: u64,
        mut count: usize,
        out: &mut Vec<u8>,
    ) -> Result<()> {
        loop {
            let window = Window { contig, index: (position / u64::from(WIDTH)) as u32 };
            let offset = (position % u64::from(WIDTH)) as usize;
            let (codes, known) = (&self.get(window)?[PAGE_LEAD + offset..], out.len());
            let length = count.min(WIDTH as usize - offset);
            // Copying a fixed length is faster, even if much of it is dropped again.
            if length <= PAGE_TAIL {
                out.extend_from_slice(&codes[..PAGE_TAIL]);
                out.truncate(known + length);
            } else {
                out.extend_from_slice(&codes[..length]);
            }
            if length == count {
                return Ok(());
            }
            (position, count) = (position + length as u64, count - length);
        }
    }
}
