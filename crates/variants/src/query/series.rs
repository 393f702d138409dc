//! A part's answer as a series of values, each compressed by itself. So neither end has to hold them all.

use serde::Serialize;
use serde::de::DeserializeOwned;
use sluice_mapreduce::{PartBytes, PartFile, Result, disk};
use std::io::{self, Write};
use std::path::PathBuf;

/// Adds a value to a series.
pub fn write_item(value: &impl Serialize, out: &mut dyn Write) -> io::Result<()> {
    let packed = super::pack(value);
    out.write_all(&(packed.len() as u64).to_le_bytes())?;
    out.write_all(&packed)
}

pub fn items_of<T: DeserializeOwned>(series: PartBytes<'_>) -> impl Iterator<Item = io::Result<T>> {
    packed_items_of(series).map(|packed| unpack_item(&packed?))
}

/// The same, each for [`unpack_item`].
pub fn packed_items_of(series: PartBytes<'_>) -> impl Iterator<Item = io::Result<Vec<u8>>> {
    let mut next = 0;
    let read = move |start: u64, next: &mut u64| {
        let length = series.read(start..start + 8)?.try_into().map_or(0, u64::from_le_bytes);
        *next = length.saturating_add(start + 8);
        series.read(start + 8..*next)
    };
    std::iter::from_fn(move || (next < series.bytes).then(|| read(next, &mut next)))
}

pub fn unpack_item<T: DeserializeOwned>(packed: &[u8]) -> io::Result<T> {
    let bytes = zstd::zstd_safe::get_frame_content_size(packed).ok().flatten().unwrap_or(0);
    let plain = zstd::bulk::decompress(packed, bytes as usize)?;
    postcard::from_bytes(&plain).map_err(io::Error::other)
}

/// Visits the values of some parts' answers.
pub fn for_each_in<T: DeserializeOwned>(
    answers: &[PathBuf],
    mut visit: impl FnMut(T) -> Result<()>,
) -> Result<()> {
    for path in answers {
        let file = PartFile::open(path)?;
        items_of(file.bytes()).try_for_each(|item| visit(item.map_err(disk(path))?))?;
    }
    Ok(())
}

/// Lets a field be copied whole. serde would go through it byte by byte.
pub mod bytes {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Vec::from)
    }
}
