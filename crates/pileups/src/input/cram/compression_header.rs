//! A container's compression header: which encoding each series and each tag has.

use super::container::Cursor;
use super::encoding::Encoding;
use crate::reference::code;
use rustc_hash::FxHashMap;

/// The tags that counting needs.
const NEEDED_TAGS: [[u8; 3]; 2] = [*b"RGZ", *b"CGB"];

pub struct CompressionHeader {
    pub preserves_names: bool,
    /// Whether read names are decoded with the records. They are needed to find mates. If not, they
    /// can be decoded alone, from the blocks that [have them](CompressionHeader::has_names).
    pub reads_names: bool,
    pub positions_are_deltas: bool,
    /// Whether the reads are stored as differences from their own consensus, as with `embed_ref=2`. samtools
    /// then asks for no reference, and gives each read a tag `cF`.
    pub uses_consensus: bool,
    /// The code of the read's base, indexed by that of the reference's and the substitution code.
    pub substitution_matrix: [[u8; 4]; 16],
    /// The lists of tags that a record may have. A tag is its name and its type. Tags that counting
    /// does not need are left out, unless they or the read names share a block with what it needs.
    pub tag_dictionary: Vec<Vec<[u8; 3]>>,
    pub tags: FxHashMap<[u8; 3], Encoding>,
    /// The encoding of each data series, indexed by [`CompressionHeader::slot`].
    series: Vec<Encoding>,
    /// The IDs of the external blocks that the encodings use.
    pub blocks: Vec<i32>,
    /// How many of them, from the first on, the records need.
    needed_blocks: usize,
    /// How many series and tags take from each of them.
    users: Vec<usize>,
}

impl CompressionHeader {
    /// The slot of a series' name, which is two capitals. Other names share a slot that is never
    /// read.
    const fn slot(name: [u8; 2]) -> usize {
        match name {
            [first @ b'A'..=b'Z', second @ b'A'..=b'Z'] => {
                (first as usize % 32) * 32 + second as usize % 32
            }
            _ => 0,
        }
    }

    #[inline]
    pub fn series(&self, name: &[u8; 2]) -> &Encoding {
        &self.series[CompressionHeader::slot(*name)]
    }

    /// The index of the external block that holds a series as it is, and nothing else.
    pub fn own_block(&self, name: &[u8; 2]) -> Option<usize> {
        match *self.series(name) {
            Encoding::External(block) if self.users[block] == 1 => Some(block),
            _ => None,
        }
    }

    pub fn needs(&self, block: i32) -> bool {
        self.blocks[..self.needed_blocks].contains(&block)
    }

    /// Whether a block is needed only for the names.
    pub fn has_names(&self, block: i32) -> bool {
        self.blocks[self.needed_blocks..].contains(&block)
    }

    pub fn parse(bytes: &[u8], counts_mates_once: bool) -> Option<CompressionHeader> {
        let mut compression = CompressionHeader {
            preserves_names: true,
            reads_names: true,
            positions_are_deltas: true,
            uses_consensus: false,
            substitution_matrix: [[code(b'N'); 4]; 16],
            tag_dictionary: Vec::new(),
            tags: FxHashMap::default(),
            series: std::iter::repeat_with(Encoding::default).take(32 * 32).collect(),
            blocks: Vec::new(),
            needed_blocks: 0,
            users: Vec::new(),
        };
        let mut cursor = Cursor(bytes);
        let mut map = cursor.length_prefixed()?;
        for _ in 0..map.size()? {
            match map.bytes(2)? {
                b"RN" => compression.preserves_names = map.byte()? != 0,
                b"AP" => compression.positions_are_deltas = map.byte()? != 0,
                b"RR" => compression.uses_consensus = map.byte()? == 0,
                b"SM" => compression.substitution_matrix = substitution_matrix(map.bytes(5)?),
                b"TD" => {
                    let lists = map.length_prefixed()?.0.split(|byte| *byte == 0);
                    compression.tag_dictionary =
                        lists.map(|list| list.as_chunks().0.to_vec()).collect();
                }
                _ => _ = map.byte()?,
            }
        }
        compression.uses_consensus &=
            compression.tag_dictionary.iter().flatten().any(|tag| tag == b"cFC");
        let series = entries(&mut cursor, |map| Some(Key::Series([map.byte()?, map.byte()?])))?;
        let tags =
            entries(&mut cursor, |map| Some(Key::Tag(*map.itf8()?.to_be_bytes().last_chunk()?)))?;
        let is_extra = |key: &Key| {
            matches!(key, Key::Series([b'R', b'N']) if !counts_mates_once)
                || matches!(key, Key::Tag(tag) if !NEEDED_TAGS.contains(tag))
        };
        let (extras, needed): (Vec<_>, _) =
            series.into_iter().chain(tags).partition(|entry| is_extra(&entry.0));
        needed
            .into_iter()
            .try_for_each(|(key, encoding)| compression.insert(key, encoding).map(drop))?;
        let (needed_blocks, mut apart) = (compression.blocks.len(), true);
        // The names come before the tags, which must keep out of their blocks too.
        let mut blocks_with_names = needed_blocks;
        for (key, encoding) in extras {
            let is_names = matches!(key, Key::Series(_));
            apart &= compression.insert(key, encoding)?.avoids(blocks_with_names);
            if is_names {
                blocks_with_names = compression.blocks.len();
            }
        }
        compression.needed_blocks = if apart { needed_blocks } else { compression.blocks.len() };
        if apart {
            compression.reads_names = counts_mates_once;
            compression.blocks.truncate(blocks_with_names);
            for list in &mut compression.tag_dictionary {
                list.retain(|tag| NEEDED_TAGS.contains(tag));
            }
        }
        compression.users = vec![0; compression.blocks.len()];
        for encoding in compression.series.iter().chain(compression.tags.values()) {
            encoding.count_uses(&mut compression.users);
        }
        Some(compression)
    }

    fn insert(&mut self, key: Key, mut encoding: Cursor<'_>) -> Option<&Encoding> {
        let slot = match key {
            Key::Series(name) => &mut self.series[CompressionHeader::slot(name)],
            Key::Tag(tag) => self.tags.entry(tag).or_default(),
        };
        *slot = Encoding::parse(&mut encoding, &mut self.blocks, false)?;
        Some(slot)
    }
}

/// Each of the five `rows` orders the bases that can replace one of `ACGTN`. Any other base of the
/// reference counts as `N`.
fn substitution_matrix(rows: &[u8]) -> [[u8; 4]; 16] {
    let bases = b"ACGTN".map(code);
    std::array::from_fn(|own| {
        let row = bases.iter().position(|base| usize::from(*base) == own).unwrap_or(4);
        let mut substitutes = [code(b'N'); 4];
        for (other, shift) in bases.iter().filter(|other| **other != bases[row]).zip([6, 4, 2, 0]) {
            substitutes[usize::from(rows[row] >> shift & 3)] = *other;
        }
        substitutes
    })
}

/// What an encoding is for.
enum Key {
    Series([u8; 2]),
    Tag([u8; 3]),
}

/// Parses a map of encodings. Returns each key with a cursor at the start of its encoding.
fn entries<'a>(
    cursor: &mut Cursor<'a>,
    key: fn(&mut Cursor<'a>) -> Option<Key>,
) -> Option<Vec<(Key, Cursor<'a>)>> {
    let mut map = cursor.length_prefixed()?;
    let count = map.size()?;
    let entry = |_| {
        let entry = (key(&mut map)?, map);
        map.itf8().and_then(|_| map.length_prefixed()).map(|_| entry)
    };
    (0..count).map(entry).collect()
}
