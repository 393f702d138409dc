//! The packed form of a reference: a quarter of the size of its FASTA, and quick to read anywhere.
//!
//! The bases of all contigs, in upper case, form one sequence that is cut into blocks. A block that
//! holds only `ACGT` takes two bits a base. Any other is kept as text, so nothing but case is lost.
//!
//! ```text
//! block, checksum | block, checksum | ... | index, checksum | the index's length
//! ```
//!
//! The bytes depend only on the contigs' names and bases, so their hash identifies the reference
//! however its FASTA is compressed or its lines are broken.

use crate::count::lanes::Lanes;
use crate::count::with_lanes;
use crate::names::{NameIndex, Named};
use crate::simd::Simd;
use crate::storage::Storage;
use md5::{Digest, Md5};
use serde::{Deserialize, Serialize};
use std::io::{self, Write};
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Names this layout in the cache. Change it whenever the layout changes, or more files are refused.
pub const RECIPE: &str = "packed reference 2";

/// Byte `i` of a packed block holds the bases `i`, `i + PLANE`, `i + 2 * PLANE` and `i + 3 *
/// PLANE`. Neighbouring bases are then at the same bits of neighbouring bytes, which suits vectors.
const PLANE: usize = 4096;
const BLOCK_BASES: usize = 4 * PLANE;
const CHECKSUM_BYTES: usize = 8;
/// The bases in the order of their second and third bits, which tell them apart.
const BASES: [u8; 4] = *b"ACTG";
const READ_AHEAD_BLOCKS: u64 = 7;
const INDEX_SEED: u64 = u64::MAX;
const MAX_INDEX_BYTES: u64 = 1 << 30;

/// One sequence of the reference.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Contig {
    /// As the FASTA file spells it.
    pub name: String,
    /// In bases.
    pub length: u64,
    /// The checksum that a header's `M5` gives.
    pub md5: [u8; 16],
    /// How many bases the contigs before it have.
    pub(super) start: u64,
}

impl Named for Contig {
    fn name(&self) -> &[u8] {
        self.name.as_bytes()
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Index {
    contigs: Vec<Contig>,
    /// The blocks that are kept as text, ascending.
    text_blocks: Vec<u64>,
}

/// Writes a packed reference. The first error in writing is kept for [`Packer::finish`].
pub struct Packer<'a> {
    out: &'a mut dyn Write,
    written: io::Result<()>,
    index: Index,
    names: NameIndex,
    /// The blocks so far, and the letters of the next one.
    blocks: u64,
    letters: Vec<u8>,
    /// The current contig's checksum, and how many of `letters` have gone into a checksum.
    md5: Md5,
    hashed: usize,
}

impl<'a> Packer<'a> {
    pub fn new(out: &'a mut dyn Write) -> Packer<'a> {
        Packer {
            out,
            written: Ok(()),
            index: Index::default(),
            names: NameIndex::default(),
            blocks: 0,
            letters: Vec::with_capacity(BLOCK_BASES),
            md5: Md5::new(),
            hashed: 0,
        }
    }

    /// The contig that was begun last.
    pub fn contig(&self) -> Option<&Contig> {
        self.index.contigs.last()
    }

    pub fn has_failed(&self) -> bool {
        self.written.is_err()
    }

    /// Returns false if there is a contig of this name already.
    pub fn begin_contig(&mut self, name: &str) -> bool {
        if self.names.find(&self.index.contigs, name.as_bytes()).is_some() {
            return false;
        }
        let start = self.end_contig();
        self.index.contigs.push(Contig { name: name.into(), start, ..Contig::default() });
        self.names.add_last(&self.index.contigs);
        true
    }

    /// Adds letters to the current contig.
    pub fn add(&mut self, mut letters: &[u8]) {
        while let Some(fitting) = letters.split_off(..BLOCK_BASES - self.letters.len()) {
            self.letters.extend_from_slice(fitting);
            self.hash_letters();
            self.write_block();
        }
        self.letters.extend_from_slice(letters);
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.end_contig();
        self.letters.resize(BLOCK_BASES, BASES[0]);
        self.write_block();
        self.written?;
        let index = postcard::to_stdvec(&self.index).map_err(io::Error::other)?;
        write_checked(self.out, &index, INDEX_SEED)?;
        self.out.write_all(&(index.len() as u64).to_le_bytes())
    }

    /// Returns the number of bases so far.
    fn end_contig(&mut self) -> u64 {
        self.hash_letters();
        let end = self.blocks * BLOCK_BASES as u64 + self.letters.len() as u64;
        if let Some(contig) = self.index.contigs.last_mut() {
            (contig.length, contig.md5) = (end - contig.start, self.md5.finalize_reset().into());
        }
        end
    }

    fn hash_letters(&mut self) {
        self.letters[self.hashed..].make_ascii_uppercase();
        self.md5.update(&self.letters[self.hashed..]);
        self.hashed = self.letters.len();
    }

    fn write_block(&mut self) {
        let (mut packed, mut is_plain) = ([0; PLANE], true);
        for (plane, letters) in self.letters.chunks(PLANE).enumerate() {
            for (byte, letter) in packed.iter_mut().zip(letters) {
                *byte |= (letter >> 1 & 3) << (2 * plane);
                is_plain &= BASES.iter().fold(false, |is_base, base| is_base | (letter == base));
            }
        }
        if !is_plain {
            self.index.text_blocks.push(self.blocks);
        }
        if self.written.is_ok() {
            let block = if is_plain { &packed } else { &self.letters[..] };
            self.written = write_checked(self.out, block, self.blocks);
        }
        self.letters.clear();
        (self.blocks, self.hashed) = (self.blocks + 1, 0);
    }
}

/// Fills `out` with the bases that some bytes have in this plane, as `spelled` gives the [`BASES`].
#[inline(always)]
fn unpack(lanes: impl Lanes, bytes: &[u8], plane: usize, spelled: [u8; 4], out: &mut [u8]) {
    let (bytes, shift) = (&bytes[..out.len()], 2 * plane as u32);
    let Some((last, room)) = bytes.last_chunk().zip(out.last_chunk_mut()) else {
        let bases = bytes.iter().map(|byte| spelled[usize::from(byte >> shift & 3)]);
        return out.iter_mut().zip(bases).for_each(|(out, base)| *out = base);
    };
    *room = lanes.spell(last, shift, spelled);
    for (room, bytes) in out.as_chunks_mut().0.iter_mut().zip(bytes.as_chunks().0) {
        *room = lanes.spell(bytes, shift, spelled);
    }
}

fn write_checked(out: &mut dyn Write, bytes: &[u8], seed: u64) -> io::Result<()> {
    out.write_all(bytes)?;
    out.write_all(&xxh3_64_with_seed(bytes, seed).to_le_bytes())
}

/// Returns the content of what [`write_checked`] wrote.
fn verify(bytes: &[u8], seed: u64) -> io::Result<&[u8]> {
    let (content, checksum) = bytes.split_last_chunk().ok_or_else(damaged)?;
    let is_intact = u64::from_le_bytes(*checksum) == xxh3_64_with_seed(content, seed);
    is_intact.then_some(content).ok_or_else(damaged)
}

fn damaged() -> io::Error {
    io::Error::other("a checksum does not match")
}

/// An open packed reference.
pub struct Packed {
    pub storage: Storage,
    /// Where the blocks end.
    blocks_bytes: u64,
    index: Index,
}

/// The block that a reader used last, which it is likely to need again, and perhaps some after it.
#[derive(Default)]
pub struct LastBlock {
    /// The file's bytes from `offset` on.
    bytes: Vec<u8>,
    offset: u64,
    /// The block whose checksum was verified last, and where in `bytes` it lies.
    verified: Option<(u64, Range<usize>)>,
}

impl Packed {
    pub fn open(storage: Storage) -> io::Result<Packed> {
        let mut length = [0; 8];
        let end = storage.bytes()?.saturating_sub(length.len() as u64);
        storage.read_exact_at(&mut length, end)?;
        let length = u64::from_le_bytes(length).min(MAX_INDEX_BYTES);
        let offset = end.checked_sub(length + CHECKSUM_BYTES as u64).ok_or_else(damaged)?;
        let mut index = vec![0; (end - offset) as usize];
        storage.read_exact_at(&mut index, offset)?;
        let index = postcard::from_bytes(verify(&index, INDEX_SEED)?).map_err(io::Error::other)?;
        Ok(Packed { storage, blocks_bytes: offset, index })
    }

    pub fn contigs(&self) -> &[Contig] {
        &self.index.contigs
    }

    /// Fills `out` with the bases of a contig from `position` on, each as `spell` gives its letter.
    /// Past the contig's end they are N.
    #[inline]
    pub fn read(
        &self,
        last: &mut LastBlock,
        (contig, position): (u32, u64),
        out: &mut [u8],
        spell: impl Fn(u8) -> u8,
    ) -> io::Result<()> {
        let contig = &self.index.contigs[contig as usize];
        let inside = contig.length.saturating_sub(position).min(out.len() as u64);
        let (mut out, beyond) = out.split_at_mut(inside as usize);
        beyond.fill(spell(b'N'));
        let (mut at, spelled) = (contig.start + position, BASES.map(&spell));
        let simd = Simd::chosen();
        while !out.is_empty() {
            let block = self.block(last, at / BLOCK_BASES as u64)?;
            let (within, length) = (at as usize % BLOCK_BASES, out.len());
            let part;
            (part, out) = out.split_at_mut(length.min(PLANE - within % PLANE));
            at += part.len() as u64;
            if block.len() == BLOCK_BASES {
                part.iter_mut().zip(&block[within..]).for_each(|(out, it)| *out = spell(*it));
                continue;
            }
            let bytes = &block[within % PLANE..];
            with_lanes!(simd, |lanes| unpack(lanes, bytes, within / PLANE, spelled, part));
        }
        Ok(())
    }

    fn block<'l>(&self, last: &'l mut LastBlock, number: u64) -> io::Result<&'l [u8]> {
        let within = match last.verified.take() {
            Some((verified, within)) if verified == number => within,
            before => {
                let is_sequential = before.is_some_and(|(before, _)| before + 1 == number);
                self.load(last, number, if is_sequential { READ_AHEAD_BLOCKS } else { 0 })?
            }
        };
        last.verified = Some((number, within.clone()));
        Ok(&last.bytes[within])
    }

    /// Verifies a block, after reading it and so many more if need be. Returns where it lies.
    fn load(&self, last: &mut LastBlock, number: u64, ahead: u64) -> io::Result<Range<usize>> {
        let (start, end) = (self.offset_of(number), self.offset_of(number + 1));
        if start < last.offset || end > last.offset + last.bytes.len() as u64 {
            let until = self.offset_of(number + 1 + ahead).min(self.blocks_bytes).max(end);
            last.bytes.resize((until - start) as usize, 0);
            last.offset = start;
            self.storage
                .read_exact_at(&mut last.bytes, start)
                .inspect_err(|_| last.bytes.clear())?;
        }
        let from = (start - last.offset) as usize;
        let block = verify(&last.bytes[from..][..(end - start) as usize], number)?;
        Ok(from..from + block.len())
    }

    fn offset_of(&self, block: u64) -> u64 {
        let texts_before = self.index.text_blocks.partition_point(|text| *text < block);
        block * (PLANE + CHECKSUM_BYTES) as u64 + (texts_before * (BLOCK_BASES - PLANE)) as u64
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn any_range_of_any_contig_reads_back_in_upper_case(
        motifs in proptest::collection::vec(("[ACGTacgt]{1,40}", 0..1500usize, "[Nn*R]?"), 1..6),
        position in 0..40_000usize,
        length in 0..40_000usize,
    ) {
        let contigs = Vec::from_iter(motifs.iter().map(|(it, times, odd)| it.repeat(*times) + odd));
        let mut bytes = Vec::new();
        let mut packer = Packer::new(&mut bytes);
        for (number, letters) in contigs.iter().enumerate() {
            assert!(packer.begin_contig(&number.to_string()));
            letters.as_bytes().chunks(1 + length).for_each(|line| packer.add(line));
        }
        packer.finish().unwrap();

        let packed = Packed::open(Storage::Memory(bytes.into())).unwrap();
        let mut last = LastBlock::default();
        for (letters, number) in contigs.iter().map(|it| it.to_uppercase()).zip(0..) {
            assert_eq!(packed.contigs()[number as usize].md5[..], Md5::digest(&letters)[..]);
            let mut read = vec![0; length];
            packed.read(&mut last, (number, position as u64), &mut read, |letter| letter).unwrap();
            let expected = letters.bytes().chain(std::iter::repeat(b'N')).skip(position);
            assert!(expected.take(length).eq(read));
        }
    }
}
