//! The form in which parts are committed. It takes about a third of the bytes of a compressed VCF,
//! and has all that is needed to render one: no reference and no options.
//!
//! ```text
//! part     = text, block…, manifest, the manifest's length, MAGIC
//! block    = annex, body, perhaps sums, perhaps IDs, perhaps strays
//! ```
//!
//! - The *text* is BGZF blocks of VCF, and goes into the file as it is. It is the header in the
//!   first part, and empty in the others.
//! - A [block] has a few hundred thousand cells, and can be read alone. Its *annex* has the
//!   letters by which deletions reach past their windows, which may be gigabytes. Its *IDs* are
//!   compressed lines, one for each row, and are left out if no row has one.
//! - Its [`block::Strays`] are what the genotypes of listed indels need beside the counts.
//! - The answer to a look-up may lack some samples. Its blocks then end with each row's [`block::Sums`].
//! - The [`Manifest`] names the samples, and says which positions each block covers.
//!
//! A part that does not end in [`MAGIC`] is all text. The first revision of the job committed such
//! parts.

mod block;
mod counts;
mod names;
mod reader;
mod writer;

pub use reader::{Part, PartRows};
pub use writer::{Writer, write_table};

use super::{CallFilter, Style};
use names::Names;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;

/// No BGZF block ends so, since its last four bytes are a length of at most 65,536.
const MAGIC: &[u8; 8] = sluice_mapreduce::COMPACT_PART_END;

/// It is stored as compressed JSON, so that later revisions can add to it.
#[derive(Default, Serialize, Deserialize)]
struct Manifest {
    samples: Names,
    style: Style,
    text_bytes: u64,
    blocks: Vec<BlockEntry>,
    /// See [`Table::contig_numbers`](super::table::Table::contig_numbers). Revisions up to 4 lack them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    contigs: Option<BTreeMap<String, u32>>,
    /// The [suffixes](super::Frequencies::suffixes) of its rows' frequencies.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    groups: Vec<String>,
    /// The calls that a look-up has asked for.
    #[serde(default, skip_serializing_if = "CallFilter::passes_all")]
    filter: CallFilter,
}

impl Manifest {
    /// Ends a part.
    fn write(&self, out: &mut dyn io::Write) -> io::Result<()> {
        let manifest = zstd::bulk::compress(&serde_json::to_vec(self)?, 0)?;
        let length = (manifest.len() as u64).to_le_bytes();
        out.write_all(&[&manifest[..], &length, MAGIC].concat())
    }
}

#[derive(Default, Serialize, Deserialize)]
struct BlockEntry {
    annex_bytes: u64,
    body_bytes: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    ids_bytes: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    strays_bytes: Option<u64>,
    spans: Vec<Span>,
}

impl BlockEntry {
    fn bytes(&self) -> u64 {
        self.bytes_before_strays() + self.strays_bytes.unwrap_or(0)
    }

    fn bytes_before_strays(&self) -> u64 {
        self.annex_bytes + self.body_bytes + self.ids_bytes.unwrap_or(0)
    }
}

/// A block's rows on one contig.
#[derive(Serialize, Deserialize)]
pub struct Span {
    pub contig: String,
    /// The positions of the first and the last, from 1.
    pub first: u64,
    pub last: u64,
    rows: usize,
}

/// A part is checked against its hash, so this means that it is of some other form.
fn damaged() -> io::Error {
    io::Error::other("this is not a part that this release of `variants` can read")
}
