//! Encodes one column of a row group, as a dictionary and pages of indexes into it. Every reader of
//! Parquet knows that encoding.
//!
//! The library would take each value by itself, though an allele's columns repeat for every sample. It
//! would also pack indexes into as few bits as hold them. Here they take whole bytes, so that zstd sees
//! how often each occurs. journal/bcf-and-parquet.md has what that gains. The library still writes all
//! headers, and the footer.

use bytes::Bytes;
use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::column::writer::ColumnCloseResult;
use parquet::data_type::ByteArray;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::statistics::Statistics;
use parquet::file::writer::{SerializedPageWriter, TrackedWrite};
use parquet::schema::types::ColumnDescPtr;
use rustc_hash::FxHashMap;
use sluice_mapreduce::Threshold;
use std::hash::Hash;
use std::io;
use zstd::bulk::Compressor;
use zstd::stream::raw::CParameter;

/// A page of numbers has about so many rows, since a reader holds one of each column.
const PAGE_ROWS: Threshold<usize> = Threshold::new(128 << 10, 8);
/// Longer texts are left out of the statistics, which all go into the footer.
const MAX_STATISTIC_BYTES: usize = 256;

pub type EncodedColumn = (Bytes, ColumnCloseResult);

/// Numbers and nulls, most of which take two bytes.
#[derive(Default)]
pub struct Numbers {
    codes: Vec<u16>,
    /// Those whose code is [`LARGE`].
    large: Vec<u64>,
}

const LARGE: u16 = u16::MAX - 1;
const NULL: u16 = u16::MAX;

impl Numbers {
    #[inline]
    pub fn extend(&mut self, numbers: impl Iterator<Item = u64> + Clone) {
        let known = self.codes.len();
        self.codes.extend(numbers.clone().map(|number| number.min(LARGE.into()) as u16));
        if self.codes[known..].contains(&LARGE) {
            self.large.extend(numbers.filter(|number| *number >= LARGE.into()));
        }
    }

    #[inline]
    pub fn extend_small(&mut self, numbers: impl Iterator<Item = Option<u8>>) {
        self.codes.extend(numbers.map(|number| number.map_or(NULL, u16::from)));
    }
}

/// What a column holds: integers or texts.
pub trait Value: Copy + Ord + Hash {
    fn append_plain(self, out: &mut Vec<u8>);

    fn statistics(extremes: Option<[Self; 2]>, nulls: u64) -> Statistics;
}

impl Value for u64 {
    fn append_plain(self, out: &mut Vec<u8>) {
        out.extend(self.to_le_bytes());
    }

    fn statistics(extremes: Option<[u64; 2]>, nulls: u64) -> Statistics {
        let [least, most] = [0, 1].map(|end| extremes.map(|both| both[end] as i64));
        Statistics::new(least, most, None, Some(nulls), false)
    }
}

impl Value for &[u8] {
    fn append_plain(self, out: &mut Vec<u8>) {
        out.extend((self.len() as u32).to_le_bytes());
        out.extend_from_slice(self);
    }

    fn statistics(extremes: Option<[Self; 2]>, nulls: u64) -> Statistics {
        let extremes =
            extremes.filter(|both| both.iter().all(|text| text.len() <= MAX_STATISTIC_BYTES));
        let [least, most] = [0, 1].map(|end| extremes.map(|both| ByteArray::from(both[end])));
        Statistics::new(least, most, None, Some(nulls), false)
    }
}

/// Numbers the values in the order in which they first come.
struct Dictionary<V> {
    values: Vec<V>,
    indexes: FxHashMap<V, u32>,
}

impl<V: Value> Dictionary<V> {
    fn new() -> Dictionary<V> {
        Dictionary { values: Vec::new(), indexes: FxHashMap::default() }
    }

    #[inline(never)]
    fn index_of(&mut self, value: V) -> u32 {
        *self.indexes.entry(value).or_insert_with(|| {
            self.values.push(value);
            self.values.len() as u32 - 1
        })
    }
}

/// The pages of one column.
pub struct Pages {
    column: ColumnDescPtr,
    zstd: Compressor<'static>,
    out: TrackedWrite<Vec<u8>>,
    /// Where the pages begin that follow any dictionary.
    data_offset: usize,
    plain_bytes: usize,
    rows: usize,
    nulls: usize,
}

impl Pages {
    pub fn new(column: ColumnDescPtr) -> io::Result<Pages> {
        let (zstd, out) = (Compressor::new(1)?, TrackedWrite::new(Vec::new()));
        Ok(Pages { column, zstd, out, data_offset: 0, plain_bytes: 0, rows: 0, nulls: 0 })
    }

    /// A column in which each of these values comes so many times in a row.
    pub fn runs<V: Value>(
        mut self,
        values: impl Iterator<Item = Option<V>>,
        times: usize,
    ) -> io::Result<EncodedColumn> {
        let mut dictionary = Dictionary::new();
        let indexes =
            Vec::from_iter(values.map(|value| value.map(|value| dictionary.index_of(value))));
        let width = self.write_dictionary(&dictionary.values)?;
        let (mut levels, mut runs) = (Vec::new(), vec![8 * width as u8]);
        for alike in indexes.chunk_by(|one, next| one.is_some() == next.is_some()) {
            append_varint((alike.len() * times) << 1, &mut levels);
            levels.push(alike[0].is_some().into());
        }
        for same in indexes.chunk_by(|one, next| one == next) {
            let Some(index) = same[0] else {
                self.nulls += same.len() * times;
                continue;
            };
            append_varint((same.len() * times) << 1, &mut runs);
            runs.extend(&index.to_le_bytes()[..width]);
        }
        self.write_data(Encoding::RLE_DICTIONARY, indexes.len() * times, &levels, runs)?;
        self.finish(&dictionary.values)
    }

    /// A column that goes through these names so many times, beside columns that take `other_bytes`.
    ///
    /// Indexes are quicker to read than names in full, but their first cycle does not compress. So they are
    /// used only where that is a small share of the row group.
    pub fn cycles(
        mut self,
        names: &[&str],
        times: usize,
        other_bytes: usize,
    ) -> io::Result<EncodedColumn> {
        const COMPRESSED_INDEX_BYTES: usize = 2;
        const MAX_PLAIN_BYTES: usize = 64 << 20;
        // They are one page, in which zstd must find each cycle in the one before.
        self.zstd.set_compression_level(3)?;
        self.zstd.set_parameter(CParameter::WindowLog(23))?;
        self.zstd.set_parameter(CParameter::HashLog((names.len().ilog2() + 4).clamp(12, 22)))?;
        let names = Vec::from_iter(names.iter().map(|name| name.as_bytes()));
        let (rows, cycle) = (names.len() * times, plain(&names));
        let indexes_matter = COMPRESSED_INDEX_BYTES * names.len() > other_bytes / 10;
        if indexes_matter && cycle.len() * times <= MAX_PLAIN_BYTES {
            self.write_data(Encoding::PLAIN, rows, &[], cycle.repeat(times))?;
        } else {
            let (width, mut cycle) = (self.write_dictionary(&names)?, Vec::new());
            append_indexes(&Vec::from_iter(0..names.len() as u32), width, &mut cycle);
            let mut indexes = vec![8 * width as u8];
            append_packed(rows, width, &mut indexes, |out| {
                (0..times).for_each(|_| out.extend(&cycle))
            });
            self.write_data(Encoding::RLE_DICTIONARY, rows, &[], indexes)?;
        }
        self.finish(&names)
    }

    /// A column of what these numbers stand for.
    pub fn numbers<'n, V: Value>(
        mut self,
        numbers: impl Iterator<Item = &'n Numbers>,
        meaning: impl Fn(u64) -> V,
    ) -> io::Result<EncodedColumn> {
        const ABSENT: u32 = u32::MAX;
        let (mut dictionary, mut indexes) = (Dictionary::new(), Vec::new());
        // Nearly all are found here, and need no hash.
        let mut of_small = [ABSENT; 1 << 12];
        for Numbers { codes, large } in numbers {
            let mut large = large.iter();
            indexes.extend(codes.iter().map(|&code| {
                match (of_small.get_mut(usize::from(code)), code) {
                    (Some(index), _) => {
                        if *index == ABSENT {
                            *index = dictionary.index_of(code.into());
                        }
                        *index
                    }
                    (None, NULL) => ABSENT,
                    (None, LARGE) => {
                        large.next().map_or(ABSENT, |number| dictionary.index_of(*number))
                    }
                    (None, _) => dictionary.index_of(code.into()),
                }
            }));
        }
        let values = Vec::from_iter(dictionary.values.into_iter().map(meaning));
        let width = self.write_dictionary(&values)?;
        // A short repeat is chance, and costs more as a match than as literals.
        self.zstd.set_parameter(CParameter::MinMatch(7))?;
        for page in indexes
            .chunks(indexes.len().div_ceil(indexes.len().div_ceil(PAGE_ROWS.get()).max(1)).max(1))
        {
            let (mut levels, mut encoded, kept) =
                (Vec::new(), vec![8 * width as u8], &mut Vec::new());
            let mut present = page;
            if page.contains(&ABSENT) {
                append_varint(page.len().div_ceil(8) << 1 | 1, &mut levels);
                let bit = |bits, index: &u32| bits << 1 | u8::from(*index != ABSENT);
                levels.extend(page.chunks(8).map(|eight| eight.iter().rfold(0, bit)));
                kept.extend(page.iter().filter(|index| **index != ABSENT));
                present = kept;
            } else {
                append_varint(page.len() << 1, &mut levels);
                levels.push(1);
            }
            self.nulls += page.len() - present.len();
            append_packed(present.len(), width, &mut encoded, |out| {
                append_indexes(present, width, out)
            });
            self.write_data(Encoding::RLE_DICTIONARY, page.len(), &levels, encoded)?;
        }
        self.finish(&values)
    }

    /// Returns how many bytes an index takes.
    fn write_dictionary(&mut self, values: &[impl Value]) -> io::Result<usize> {
        let (num_values, encoding) = (values.len() as u32, Encoding::PLAIN);
        self.write(&plain(values), |buf| Page::DictionaryPage {
            buf,
            num_values,
            encoding,
            is_sorted: false,
        })?;
        self.data_offset = self.out.bytes_written();
        Ok((values.len().max(2) - 1).ilog2() as usize / 8 + 1)
    }

    /// `levels` say which rows are not null.
    fn write_data(
        &mut self,
        encoding: Encoding,
        rows: usize,
        levels: &[u8],
        mut values: Vec<u8>,
    ) -> io::Result<()> {
        if self.column.max_def_level() > 0 {
            values = [plain(&[levels]), values].concat();
        }
        self.rows += rows;
        self.write(&values, |buf| Page::DataPage {
            buf,
            num_values: rows as u32,
            encoding,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        })
    }

    fn write(&mut self, plain: &[u8], page: impl FnOnce(Bytes) -> Page) -> io::Result<()> {
        let page = CompressedPage::new(page(self.zstd.compress(plain)?.into()), plain.len());
        self.plain_bytes +=
            SerializedPageWriter::new(&mut self.out).write_page(page)?.uncompressed_size;
        Ok(())
    }

    /// `values` are all that the column has.
    fn finish<V: Value>(self, values: &[V]) -> io::Result<EncodedColumn> {
        let extremes =
            values.iter().min().zip(values.iter().max()).map(|(least, most)| [*least, *most]);
        let (bytes, has_dictionary) = (self.out.into_inner()?, self.data_offset > 0);
        let mut encodings = vec![Encoding::PLAIN, Encoding::RLE];
        encodings.extend(has_dictionary.then_some(Encoding::RLE_DICTIONARY));
        let metadata = ColumnChunkMetaData::builder(self.column)
            .set_encodings(encodings)
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .set_num_values(self.rows as i64)
            .set_total_compressed_size(bytes.len() as i64)
            .set_total_uncompressed_size(self.plain_bytes as i64)
            .set_dictionary_page_offset(has_dictionary.then_some(0))
            .set_data_page_offset(self.data_offset as i64)
            .set_statistics(V::statistics(extremes, self.nulls as u64))
            .build()?;
        let about = ColumnCloseResult {
            bytes_written: bytes.len() as u64,
            rows_written: self.rows as u64,
            metadata,
            bloom_filter: None,
            column_index: None,
            offset_index: None,
        };
        Ok((bytes.into(), about))
    }
}

fn plain(values: &[impl Value]) -> Vec<u8> {
    let mut bytes = Vec::new();
    values.iter().for_each(|value| value.append_plain(&mut bytes));
    bytes
}

/// Appends a run of so many indexes that may differ, which `append` adds. They come in eights.
fn append_packed(count: usize, width: usize, out: &mut Vec<u8>, append: impl FnOnce(&mut Vec<u8>)) {
    if count > 0 {
        append_varint(count.div_ceil(8) << 1 | 1, out);
        let end = out.len() + count.next_multiple_of(8) * width;
        out.reserve_exact(end - out.len());
        append(out);
        out.resize(end, 0);
    }
}

fn append_indexes(indexes: &[u32], width: usize, out: &mut Vec<u8>) {
    match width {
        1 => out.extend(indexes.iter().map(|index| *index as u8)),
        2 => out.extend(indexes.iter().flat_map(|index| (*index as u16).to_le_bytes())),
        _ => indexes.iter().for_each(|index| out.extend(&index.to_le_bytes()[..width])),
    }
}

fn append_varint(number: usize, out: &mut Vec<u8>) {
    *out = postcard::to_extend(&number, std::mem::take(out)).expect("a vector can grow");
}
