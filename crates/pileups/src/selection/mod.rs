//! The sample sheet, the chosen samples and the regions of a job, and how such text files are read. The
//! client parses them into the job's options, so workers need no access to them.

mod passed_over;
mod region_files;
mod region_strings;
mod regions;
mod sample_lists;
mod sample_sheet;
mod sorted_map;
mod subset;
mod table;

pub use passed_over::{OR_SKIP, PassedOver, no_region_left};
pub use region_files::CONTIG;
pub use region_strings::{parse_known_regions, parse_regions};
pub use regions::{Region, Regions, inline_region_files};
pub use sample_lists::{plinks_samples, read_names};
pub use sample_sheet::SampleSheet;
pub use subset::SampleChoice;
pub use table::{
    Column as TableColumn, Row as TableRow, Shape as TableShape, Table as UsersTable,
    at as at_line, is_in_order, letters as title_letters, marks_a_missing_value, read_table,
    read_wider_table,
};

use crate::bgzf::{UnzippedInParallel, is_named_as_gzip, lacks_end_marker};
use crate::zeros::refuse_zeros;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::de::{DeserializeOwned, Error as _};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sluice_mapreduce::{ContentHash, Failure, Result, open_argument};
use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use xxhash_rust::xxh3::xxh3_64;

/// Every worker holds the selection in memory, outside its budget.
const MAX_COMPRESSED_BYTES: usize = 16 << 20;
const MAX_RAW_BYTES: u64 = 128 << 20;

/// A value that is serialised as one compressed string, a small fraction of its size as JSON.
#[derive(Clone, Debug, Default)]
pub struct Compressed<T>(pub T);

impl<T: Serialize> Serialize for Compressed<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
        let raw = postcard::to_stdvec(&self.0).map_err(S::Error::custom)?;
        let compressed = zstd::bulk::compress(&raw, 0).map_err(S::Error::custom)?;
        if compressed.len() > MAX_COMPRESSED_BYTES || raw.len() as u64 > MAX_RAW_BYTES {
            return Err(S::Error::custom(
                "there are too many regions; divide them among several jobs",
            ));
        }
        serializer.serialize_str(&BASE64_STANDARD.encode(compressed))
    }
}

impl<'de, T: DeserializeOwned> Deserialize<'de> for Compressed<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
        let compressed =
            BASE64_STANDARD.decode(String::deserialize(deserializer)?).map_err(D::Error::custom)?;
        let mut raw = Vec::new();
        zstd::Decoder::with_buffer(&compressed[..])
            .and_then(|decoder| decoder.take(MAX_RAW_BYTES).read_to_end(&mut raw))
            .map_err(D::Error::custom)?;
        postcard::from_bytes(&raw).map(Compressed).map_err(D::Error::custom)
    }
}

/// A hash of regions, sites or names, which is the same however they were written down.
pub fn checksum(selection: &impl Serialize) -> u64 {
    xxh3_64(&postcard::to_stdvec(selection).expect("a vector can grow"))
}

/// The same as a key of what is kept, where a collision would give a wrong answer.
pub fn hash(value: &impl Serialize) -> ContentHash {
    ContentHash::of(&postcard::to_stdvec(value).expect("a vector can grow"))
}

/// What spreadsheets put before the text of a file.
pub const BYTE_ORDER_MARK: &str = "\u{feff}";

/// Opens a text file, gzipped or not. It may be `-`, for standard input.
pub fn open_text(path: &Path) -> Result<Box<dyn BufRead>> {
    let mut file = BufReader::new(open_argument(path).map_err(unreadable(path))?);
    match file.fill_buf().map_err(unreadable(path))? {
        [] if is_named_as_gzip(&path.to_string_lossy()) => {
            Err(unreadable(path)(lacks_end_marker()))
        }
        [0x1f, 0x8b, ..] => Ok(Box::new(BufReader::new(UnzippedInParallel::new(file)))),
        _ => Ok(Box::new(file)),
    }
}

/// Blames a file for an error in reading it.
pub fn unreadable(path: &Path) -> impl Fn(std::io::Error) -> Failure {
    move |error| Failure::Input(format!("{}: {error}; check the file", path.display()))
}

/// Calls `visit` with each line of a text file that is neither blank nor a `#` comment, and its number.
pub fn for_each_line(
    path: &Path,
    mut file: impl BufRead,
    mut visit: impl FnMut(&str, u64) -> Result<()>,
) -> Result<()> {
    let (mut number, mut text) = (0u64, String::new());
    while file.read_line(&mut text).map_err(unreadable(path))? > 0 {
        let lines = text.strip_suffix('\n').unwrap_or(&text);
        // Some spreadsheets end a line with a carriage return alone.
        for line in lines.strip_suffix('\r').unwrap_or(lines).split('\r') {
            number += 1;
            let line = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line);
            refuse_zeros(line.as_bytes())
                .map_err(|problem| table::at(path, number, &format!("{problem}; check it")))?;
            if !line.trim().is_empty() && !line.starts_with('#') {
                visit(line, number)?;
            }
        }
        text.clear();
    }
    Ok(())
}

/// One name for all spellings of a contig: in capitals, without "chr", and `X`, `Y` and `MT` for
/// their human accessions.
pub fn plain_name(contig: &str) -> String {
    let name = contig.to_ascii_uppercase();
    match name.strip_prefix("CHR").unwrap_or(&name) {
        "M" => "MT".into(),
        other => match other.split('.').next() {
            Some("NC_012920" | "J01415") => "MT".into(),
            Some("NC_000023" | "CM000685") => "X".into(),
            Some("NC_000024" | "CM000686") => "Y".into(),
            _ => other.into(),
        },
    }
}

/// What to say of a name that is no contig's.
pub fn unknown_contig(name: &str) -> String {
    format!("the reference has no contig {name}; spell the contigs as it does")
}

/// What to say of a region that begins beyond its contig, if it does. `start` counts from 0.
pub fn beyond_contig((name, length): (&str, u64), start: u64) -> Option<String> {
    (start >= length).then(|| {
        format!(
            "{name} has only {length} bases, and ends before {}; check the reference",
            start + 1
        )
    })
}
