//! Answers that are plain tables, and not rows of a VCF. The user gets them as text with tabs, or as Parquet.
//!
//! Such an answer is a series of *frames* that have the same columns. Only a few are held in memory at a time.

use super::series::{items_of, write_item};
use crate::output::{append_number, begin_parquet, tsv_cell, write_column};
use parquet::basic::{Repetition, Type as Physical};
use parquet::data_type::{ByteArray, ByteArrayType, DoubleType, Int64Type};
use rayon::iter::{IntoParallelRefIterator, ParallelIterator};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Answer, Layout, OutputFormat, PartBytes, Result, disk};
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

/// Frames of about so many bytes are turned into text side by side, unless they have fewer than the second figure.
const HELD_BYTES: usize = 32 << 20;
const MIN_SHARED_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    Text,
    Integer,
    Float,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Value<'a> {
    Text(&'a str),
    Integer(u64),
    Float(f64),
    /// A dot in text, and null in Parquet.
    Missing,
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
        const FRAME_BYTES: usize = 8 << 20;
        let empty = || Frame::new(columns.iter().cloned());
        let (mut frames, mut last) = (Vec::new(), empty());
        for row in rows {
            if last.values.len() >= FRAME_BYTES {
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
    pub fn push<'v>(&mut self, values: impl IntoIterator<Item = Value<'v>>) {
        for value in values {
            let encoded = std::mem::take(&mut self.values);
            self.values = postcard::to_extend(&value, encoded).expect("a vector can grow");
        }
    }

    /// Some values that many rows have, for [`Frame::push_encoded`].
    pub fn encode<'v>(values: impl IntoIterator<Item = Value<'v>>) -> Vec<u8> {
        let mut frame = Frame { columns: Vec::new(), values: Vec::new() };
        frame.push(values);
        frame.values
    }

    pub fn push_encoded(&mut self, values: &[u8]) {
        self.values.extend_from_slice(values);
    }

    /// Adds it to a series.
    pub fn write(&self, out: &mut dyn Write) -> io::Result<()> {
        write_item(self, out)
    }

    /// Its rows as lines with tabs.
    fn text(&self) -> io::Result<Vec<u8>> {
        let (mut rest, mut text) = (&self.values[..], Vec::with_capacity(2 * self.values.len()));
        // Spelling a fraction takes longest, and all of a row's carriers have the same frequency.
        let mut last = (0.0, "0".to_owned());
        while !rest.is_empty() {
            let start = text.len();
            for _ in 0..self.columns.len().max(1) {
                let value;
                (value, rest) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
                match value {
                    Value::Integer(number) => append_number(b'\t', number, &mut text),
                    Value::Text(cell) => append_cell(&tsv_cell(cell), &mut text),
                    Value::Missing => append_cell(".", &mut text),
                    Value::Float(number) => {
                        if last.0 != number {
                            last = (number, (number as f32).to_string());
                        }
                        append_cell(&last.1, &mut text);
                    }
                }
            }
            // Each cell has a tab before it.
            text.remove(start);
            text.push(b'\n');
        }
        Ok(text)
    }

    fn values(&self) -> io::Result<Vec<Value<'_>>> {
        let (mut rest, mut values) = (&self.values[..], Vec::new());
        while !rest.is_empty() {
            let value;
            (value, rest) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
            values.push(value);
        }
        Ok(values)
    }
}

fn append_cell(cell: &str, text: &mut Vec<u8>) {
    text.push(b'\t');
    text.extend_from_slice(cell.as_bytes());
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
        let mut frames = frames_of(series).peekable();
        if let Some(Ok(first)) = frames.peek() {
            let titles = first.columns.iter().map(|(title, _)| title_in_text(title));
            writeln!(out, "{}", Vec::from_iter(titles).join("\t"))?;
        }
        while frames.peek().is_some() {
            let (mut some, mut bytes) = (Vec::new(), 0);
            while let Some(frame) = frames.next_if(|_| bytes < HELD_BYTES).transpose()? {
                bytes += frame.values.len();
                some.push(frame);
            }
            // A short answer is not worth starting the threads.
            let texts: io::Result<Vec<_>> = match bytes < MIN_SHARED_BYTES {
                true => some.iter().map(Frame::text).collect(),
                false => some.par_iter().map(Frame::text).collect(),
            };
            texts?.iter().try_for_each(|text| out.write_all(text))?;
        }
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
        let values = frame.values()?;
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
