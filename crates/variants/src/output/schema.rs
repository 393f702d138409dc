//! What BCF and Parquet need to know of the header, which only an output's first part has.
//!
//! Most parts can tell all of it themselves. Nothing is then passed between them, so they can be rendered
//! while their job still runs.

use super::lines::Header;
use super::table::Table;
use super::vcf::{KEEP_IDS, definitions};
use crate::options::Format;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::Failure;
use std::collections::BTreeMap;
use std::io;

#[derive(Serialize, Deserialize)]
pub struct Schema {
    /// The names of the filters and fields, each once, in the order of the header. BCF numbers them so.
    keys: Vec<String>,
    /// For BCF, the contigs' places in the header.
    pub contigs: BTreeMap<String, u32>,
    /// For Parquet, whether the rows may have IDs.
    pub has_ids: bool,
    /// For Parquet, the samples of an output that is all text.
    pub samples: Vec<String>,
}

impl Schema {
    /// What the first part has to tell the others, if anything.
    pub fn read(first: &dyn Table, format: Format) -> io::Result<Vec<u8>> {
        let header = Header::read(first.text())?;
        let mut schema = Schema::with_keys_of(&header.preamble);
        let mut is_needed = first.is_all_text()
            || schema.keys != Schema::with_keys_of(&definitions(header.has_genotypes)).keys;
        if format == Format::Bcf {
            is_needed |= first.contig_numbers().is_none();
            schema.contigs = header.contigs().map(|(name, _)| name.into()).zip(0..).collect();
        } else {
            schema.has_ids =
                header.value_of("sluice_options").is_some_and(|all| all.contains(KEEP_IDS));
            is_needed |= schema.has_ids;
            schema.samples = if first.is_all_text() { header.samples } else { Vec::new() };
        }
        if is_needed {
            postcard::to_stdvec(&schema).map_err(io::Error::other)
        } else {
            Ok(Vec::new())
        }
    }

    /// A part's schema, given what the first part has `told`.
    pub fn of(table: &dyn Table, told: &[u8]) -> io::Result<Schema> {
        if !told.is_empty() {
            return postcard::from_bytes(told).map_err(io::Error::other);
        }
        let has_genotypes = table.columns()?.is_some_and(|(_, style)| style.genotypes.is_some());
        let contigs = table.contig_numbers().unwrap_or_default();
        Ok(Schema { contigs, ..Schema::with_keys_of(&definitions(has_genotypes)) })
    }

    /// It has the fields that these lines of a header define, and nothing else.
    pub fn with_keys_of(lines: &str) -> Schema {
        let mut keys = vec!["PASS".to_owned()];
        for key in lines.lines().filter_map(key_in) {
            if !keys.iter().any(|known| known == key) {
                keys.push(key.into());
            }
        }
        Schema { keys, contigs: BTreeMap::new(), has_ids: false, samples: Vec::new() }
    }

    /// A field's number, if the output has that field.
    pub fn number_of(&self, key: &str) -> Option<u64> {
        self.keys.iter().position(|known| known == key).map(|number| number as u64)
    }

    /// What ends the names of each group's [frequencies](super::frequencies).
    pub fn suffixes(&self) -> impl Iterator<Item = &str> {
        self.keys.iter().filter_map(|key| key.strip_prefix("AC"))
    }
}

/// The name of the filter or the field that a line of the header defines.
pub fn key_in(line: &str) -> Option<&str> {
    let leads = ["##FILTER=<ID=", "##INFO=<ID=", "##FORMAT=<ID="];
    let fields = leads.iter().find_map(|lead| line.strip_prefix(lead))?;
    fields.split_once(',').map(|(key, _)| key)
}

/// A schema comes by way of the client, and so may not be that of the rows.
pub fn not_the_jobs(what: &str) -> io::Error {
    io::Error::other(Failure::Input(format!("these are not the job's {what}")))
}
