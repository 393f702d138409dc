//! Answers that are plain tables, and not rows of a VCF. The user gets them as text with tabs, or as Parquet.
//!
//! Such an answer is a series of *frames* that have the same columns. Only a few are held in memory at a time.

use super::series::{items_of, packed_items_of, unpack_item, write_item};
use crate::output::{append_number, begin_parquet, tsv_cell, write_column};
use parquet::basic::{Repetition, Type as Physical};
use parquet::data_type::{ByteArray, ByteArrayType, DoubleType, Int64Type};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Answer, Layout, OutputFormat, PartBytes, Result, Threshold, disk};
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::mpsc;

/// So many threads make text about as fast as one can write it.
const TEXT_THREADS: usize = 8;
/// A shorter series is not worth starting them.
const MIN_SHARED_BYTES: Threshold<u64> = Threshold::new(32 << 10, 1);

/// A value begins with one of these bytes. Any lower one is an integer by itself.
const INTEGER: u8 = 251;
const TEXT: u8 = 252;
const FLOAT: u8 = 253;
const MISSING: u8 = 254;
/// So many values are those of the row above.
const AS_ABOVE: u8 = 255;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    Text,
    Integer,
    Float,
}

#[derive(Clone, Copy)]
pub enum Value<'a> {
    Text(&'a str),
    Integer(u64),
    Float(f64),
    /// A dot in text, and null in Parquet.
    Missing,
}

/// What comes next in a frame. Text is not checked until it has to be.
#[derive(Clone, Copy)]
enum Coded<'a> {
    Text(&'a [u8]),
    Other(Value<'static>),
    AsAbove(usize),
}

impl<'a> Coded<'a> {
    #[inline]
    fn take(bytes: &mut &'a [u8]) -> Option<Coded<'a>> {
        Some(match *bytes.split_off_first()? {
            TEXT => {
                let length = take_integer(bytes)?;
                Coded::Text(bytes.split_off(..length as usize)?)
            }
            FLOAT => Coded::Other(Value::Float(f64::from_bits(take_integer(bytes)?))),
            MISSING => Coded::Other(Value::Missing),
            AS_ABOVE => Coded::AsAbove(take_integer(bytes)? as usize),
            first => Coded::Other(Value::Integer(rest_of_integer(first, bytes)?)),
        })
    }
}

#[inline]
fn put_integer(number: u64, out: &mut Vec<u8>) {
    if number < INTEGER.into() {
        return out.push(number as u8);
    }
    out.push(INTEGER);
    postcard::to_io(&number, out).expect("a vector can grow");
}

#[inline]
fn take_integer(bytes: &mut &[u8]) -> Option<u64> {
    rest_of_integer(*bytes.split_off_first()?, bytes)
}

#[inline]
fn rest_of_integer(first: u8, bytes: &mut &[u8]) -> Option<u64> {
    if first < INTEGER {
        return Some(first.into());
    }
    let number;
    (number, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(number)
}

fn damaged() -> io::Error {
    io::Error::other("a table is damaged")
}

/// Some rows of a table.
#[derive(Serialize, Deserialize)]
pub struct Frame {
    columns: Vec<(String, Kind)>,
    /// Each row's encoded values.
    #[serde(with = "super::series::bytes")]
    values: Vec<u8>,
}

impl Frame {
    /// The titles are those of Parquet.
    pub fn new(columns: impl IntoIterator<Item = (impl Into<String>, Kind)>) -> Frame {
        let columns = columns.into_iter().map(|(title, kind)| (title.into(), kind)).collect();
        Frame { columns, values: Vec::new() }
    }

    /// A whole table, in frames of a bounded size.
    pub fn series<'v>(
        columns: &[(String, Kind)],
        rows: impl Iterator<Item = impl IntoIterator<Item = Value<'v>>>,
    ) -> Vec<Frame> {
        const FRAME_BYTES: Threshold<usize> = Threshold::new(8 << 20, 64);
        let empty = || Frame::new(columns.iter().cloned());
        let (mut frames, mut last) = (Vec::new(), empty());
        for row in rows {
            if last.values.len() >= FRAME_BYTES.get() {
                frames.push(std::mem::replace(&mut last, empty()));
            }
            last.push(row);
        }
        frames.push(last);
        frames
    }

    pub fn is_empty(&self) -> bool {
        self.values.is_empty()
    }

    /// Adds some values. A row has one of each column's kind.
    #[inline]
    pub fn push<'v>(&mut self, values: impl IntoIterator<Item = Value<'v>>) {
        let out = &mut self.values;
        values.into_iter().for_each(|value| match value {
            Value::Integer(number) => put_integer(number, out),
            Value::Text(text) => {
                out.push(TEXT);
                put_integer(text.len() as u64, out);
                out.extend_from_slice(text.as_bytes());
            }
            Value::Float(number) => {
                out.push(FLOAT);
                put_integer(number.to_bits(), out);
            }
            Value::Missing => out.push(MISSING),
        });
    }

    /// Adds so many values that equal those above them, which were pushed or repeated together.
    #[inline]
    pub fn repeat(&mut self, count: usize) {
        if count > 0 {
            self.values.push(AS_ABOVE);
            put_integer(count as u64, &mut self.values);
        }
    }

    /// Adds it to a series.
    pub fn write(&self, out: &mut dyn Write) -> io::Result<()> {
        write_item(self, out)
    }

    /// Its rows as lines with tabs, each after the end of the line before it.
    fn text(&self) -> Option<Vec<u8>> {
        let (mut rest, mut text) = (&self.values[..], Vec::with_capacity(4 * self.values.len()));
        // Where each column's cell was last spelt out, with the tab or the end of a line that is before it.
        let (mut cells, mut column) = (vec![Range::default(); self.columns.len()], 0usize);
        while !rest.is_empty() {
            let (start, lead) = (text.len(), if column == 0 { b'\n' } else { b'\t' });
            let coded = Coded::take(&mut rest)?;
            match coded {
                Coded::AsAbove(count) => {
                    let above = cells.get(column..column.checked_add(count)?)?;
                    let span = above.first()?.start..above.last()?.end;
                    text.get(span.clone())?;
                    text.extend_from_within(span);
                }
                Coded::Text(cell) if is_plain(cell) => append_cell(lead, cell, &mut text),
                Coded::Text(cell) => {
                    append_cell(lead, tsv_cell(str::from_utf8(cell).ok()?).as_bytes(), &mut text)
                }
                Coded::Other(Value::Integer(number)) => append_number(lead, number, &mut text),
                Coded::Other(Value::Float(number)) => {
                    append_cell(lead, (number as f32).to_string().as_bytes(), &mut text)
                }
                Coded::Other(_) => append_cell(lead, b".", &mut text),
            }
            if let Coded::AsAbove(count) = coded {
                column += count;
            } else {
                *cells.get_mut(column)? = start..text.len();
                column += 1;
            }
            column *= usize::from(column < cells.len());
        }
        Some(text)
    }

    /// An empty one with all of its columns but the last.
    pub fn without_last_column(&self) -> Frame {
        Frame::new(self.columns[..self.columns.len().saturating_sub(1)].iter().cloned())
    }

    /// Each row's values.
    pub fn lines(&self) -> io::Result<Vec<Vec<Value<'_>>>> {
        let values = self.values().ok_or_else(damaged)?;
        Ok(values.chunks(self.columns.len().max(1)).map(Vec::from).collect())
    }

    fn values(&self) -> Option<Vec<Value<'_>>> {
        let (mut rest, mut values) = (&self.values[..], Vec::new());
        while !rest.is_empty() {
            match Coded::take(&mut rest)? {
                Coded::Text(text) => values.push(Value::Text(str::from_utf8(text).ok()?)),
                Coded::Other(value) => values.push(value),
                Coded::AsAbove(count) => {
                    let above = values.len().checked_sub(self.columns.len())?;
                    values.get(above..above.checked_add(count)?)?;
                    values.extend_from_within(above..above + count);
                }
            }
        }
        Some(values)
    }
}

/// Whether [`tsv_cell`] would surely leave it as it is.
#[inline]
fn is_plain(cell: &[u8]) -> bool {
    cell.first().is_some_and(u8::is_ascii_alphanumeric) && cell.iter().all(|byte| *byte > b'"')
}

#[inline]
fn append_cell(lead: u8, cell: &[u8], text: &mut Vec<u8>) {
    text.push(lead);
    text.extend_from_slice(cell);
}

/// Writes the text of some packed frames in order, while other threads make that of the next.
fn write_texts(
    mut packed: impl Iterator<Item = io::Result<Vec<u8>>>,
    threads: usize,
    out: &mut dyn Write,
) -> io::Result<()> {
    let text_of = |packed: Vec<u8>| unpack_item::<Frame>(&packed)?.text().ok_or_else(damaged);
    if threads == 0 {
        return packed.try_for_each(|frame| out.write_all(&text_of(frame?)?));
    }
    std::thread::scope(|scope| {
        let start = |_| {
            let ((frames, given), (made, texts)) = (mpsc::channel(), mpsc::channel());
            scope.spawn(move || given.into_iter().try_for_each(|frame| made.send(text_of(frame))));
            (frames, texts)
        };
        let helpers = Vec::from_iter((0..threads).map(start));
        let (mut dealt, mut written) = (0, 0);
        loop {
            while dealt < written + 2 * threads
                && let Some(frame) = packed.next()
            {
                helpers[dealt % threads].0.send(frame?).map_err(io::Error::other)?;
                dealt += 1;
            }
            if written == dealt {
                return Ok(());
            }
            out.write_all(&helpers[written % threads].1.recv().map_err(io::Error::other)??)?;
            written += 1;
        }
    })
}

fn frames_of(series: PartBytes<'_>) -> impl Iterator<Item = io::Result<Frame>> {
    items_of(series)
}

/// The file that a table becomes.
#[derive(Clone, Copy)]
pub enum TableFile {
    Text(&'static str),
    Parquet(&'static str),
}

impl TableFile {
    /// The answer that has these frames.
    pub fn of_frames(self, frames: &[Frame], scratch: &Path) -> Result<Answer> {
        let path = scratch.join("table");
        let mut file = File::create(&path).map_err(disk(&path))?;
        frames.iter().try_for_each(|frame| frame.write(&mut file)).map_err(disk(&path))?;
        Ok(Answer { format: Box::new(self), parts: vec![path] })
    }

    /// The answer that has the frames of these files, of which there is at least one.
    pub fn answer(self, series: &[PathBuf], scratch: &Path) -> Result<Answer> {
        let path = scratch.join("table");
        let mut all = File::create(&path).map_err(disk(&path))?;
        for frames in series {
            File::open(frames)
                .and_then(|mut file| io::copy(&mut file, &mut all))
                .map_err(disk(frames))?;
        }
        Ok(Answer { format: Box::new(self), parts: vec![path] })
    }
}

impl OutputFormat for TableFile {
    fn name(&self) -> String {
        let (TableFile::Text(name) | TableFile::Parquet(name)) = *self;
        name.into()
    }

    fn layout(&self) -> Layout {
        let (TableFile::Text(name) | TableFile::Parquet(name)) = *self;
        Layout::Joined { name, trailer: &[], index: "" }
    }

    fn write_part(
        &self,
        series: PartBytes<'_>,
        _header: &[u8],
        out: &mut (dyn Write + Send),
    ) -> io::Result<Vec<u8>> {
        match self {
            TableFile::Text(_) => self.print(series, out)?,
            TableFile::Parquet(_) => write_parquet(series, out)?,
        }
        Ok(Vec::new())
    }

    fn print(&self, series: PartBytes<'_>, out: &mut dyn Write) -> io::Result<()> {
        let Some(first) = frames_of(series).next().transpose()? else { return Ok(()) };
        let titles = first.columns.iter().map(|(title, _)| title_in_text(title));
        out.write_all(Vec::from_iter(titles).join("\t").as_bytes())?;
        let threads = if series.bytes < MIN_SHARED_BYTES.get() { 0 } else { TEXT_THREADS };
        write_texts(packed_items_of(series), threads, out)?;
        out.write_all(b"\n")?;
        out.flush()
    }
}

/// Text has a column's title as a VCF would. One with any capital is the name of a field already.
fn title_in_text(title: &str) -> String {
    match title {
        "genotype_quality" => "GQ".into(),
        field if field.contains(char::is_uppercase) => field.into(),
        other => other.to_uppercase(),
    }
}

/// Each frame that has rows becomes a row group.
fn write_parquet(series: PartBytes<'_>, out: &mut (dyn Write + Send)) -> io::Result<()> {
    let first =
        frames_of(series).next().ok_or_else(|| io::Error::other("a table has no titles"))?;
    let column = |(title, kind)| {
        let physical = match kind {
            Kind::Text => Physical::BYTE_ARRAY,
            Kind::Integer => Physical::INT64,
            Kind::Float => Physical::DOUBLE,
        };
        (title, physical, Repetition::OPTIONAL)
    };
    let mut file = begin_parquet("answer", first?.columns.into_iter().map(column).collect(), out)?;
    for frame in frames_of(series).filter(|frame| !frame.as_ref().is_ok_and(Frame::is_empty)) {
        let (frame, mut group) = (frame?, file.next_row_group()?);
        let values = frame.values().ok_or_else(damaged)?;
        for (place, (_, kind)) in frame.columns.iter().enumerate() {
            let values = values.iter().copied().skip(place).step_by(frame.columns.len());
            match kind {
                Kind::Text => write_column::<ByteArrayType>(
                    &mut group,
                    values.map(|value| {
                        if let Value::Text(text) = value {
                            Some(ByteArray::from(text))
                        } else {
                            None
                        }
                    }),
                ),
                Kind::Integer => write_column::<Int64Type>(
                    &mut group,
                    values.map(|value| {
                        if let Value::Integer(number) = value { Some(number as i64) } else { None }
                    }),
                ),
                Kind::Float => {
                    write_column::<DoubleType>(
                        &mut group,
                        values.map(|value| {
                            if let Value::Float(number) = value { Some(number) } else { None }
                        }),
                    )
                }
            }?;
        }
        group.close()?;
    }
    Ok(file.close().map(drop)?)
}
