//! Converts the cohort stores.
//!
//! Earlier releases added up all reads of a column, and did not record which those were. So each store's options must tell.

use crate::conversion::Subject;
use crate::value::{Name, Result, Value};
use serde::Serialize;
use sluice_catalog::MetaState;
use sluice_catalog::cohort::{Index, StoreId, Summed, Sums, Units};
use sluice_protocol::{BlobId, Judged, MemberId, Members};
use sluice_v7 as v7;
use std::collections::BTreeMap;
use v7::protocol::NamedBy;

#[derive(Default, Serialize)]
struct MemberUnits {
    unusual: BTreeMap<MemberId, Units>,
    summed: Members,
}

/// Edits a struct or an enum of this name wherever it occurs, also in workers' files.
pub fn reshape(name: Name, new: &mut Value) -> Result<()> {
    match name {
        "Store" => {
            new.set("judged", &Judged::default())?;
            new.set("sums", &Vec::<Sums>::new())?;
            new.set("remakeable", &Vec::<sluice_protocol::JobId>::new())?;
            new.set("index", &Vec::<Index>::new())?;
            new.set("units", &MemberUnits::default())
        }
        "Version" => {
            new.set("judged", &Judged::default())?;
            new.set("under", &Vec::<BlobId>::new())
        }
        // Only `variants` had stores, and this is the floor of its default thresholds.
        "CohortSpec" => {
            new.set("descent", &sluice_protocol::Descent::default())?;
            new.set("index_floor", &Some(3u64))
        }
        _ => Ok(()),
    }
}

pub struct Stores<'a> {
    old: &'a v7::MetaState,
}

/// What the latest job that wrote to a store has said of its columns.
#[derive(PartialEq)]
enum Columns {
    ByHeaders,
    BySheet,
    PooledOrUnknown,
}

fn columns_of(store: &v7::cohort::Store) -> Columns {
    let program = &store.spec.program;
    // The options are JSON, unless they were too large for the catalog.
    let is_unpooled = program.options.contains(r#""pooled":false"#) || store.spec.stands_for_input;
    match program.labels.names {
        NamedBy::Sheet(_) => Columns::BySheet,
        _ if !is_unpooled => Columns::PooledOrUnknown,
        NamedBy::Files => Columns::ByHeaders,
        NamedBy::Unrecorded if program.options.contains(r#""sample_sheet":null"#) => {
            Columns::ByHeaders
        }
        NamedBy::Unrecorded => Columns::BySheet,
    }
}

impl<'a> Stores<'a> {
    pub fn new(old: &'a v7::MetaState) -> Stores<'a> {
        Stores { old }
    }

    fn how_summed(&self, store: &v7::cohort::Store) -> Option<Summed> {
        // Of two sheets, one may have joined people whom the other has put on record.
        let is_rival = |other: &v7::cohort::Store| {
            let names = other.spec.program.labels.names;
            other.id != store.id
                && other.dataset == store.dataset
                && columns_of(other) == Columns::BySheet
                && (names == NamedBy::Unrecorded || names != store.spec.program.labels.names)
        };
        match columns_of(store) {
            Columns::ByHeaders => None,
            Columns::BySheet if !self.old.stores.values().any(is_rival) => Some(Summed::ByPerson),
            Columns::BySheet | Columns::PooledOrUnknown => Some(Summed::Wholly),
        }
    }
}

impl Subject for Stores<'_> {
    fn finish(&self, new: &mut MetaState) -> Result<()> {
        for store in self.old.stores.values() {
            if let Some(how) = self.how_summed(store) {
                new.note_summed(StoreId(store.id.0), how);
            }
        }
        // Earlier releases stored the name of a withheld file, and the IDs of withheld read groups.
        new.conceal_withheld();
        // Their sums have every line of `--sexes`, and no record tells which had any.
        new.conceal_sums();
        Ok(())
    }
}
