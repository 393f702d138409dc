//! PLINK takes a man to be haploid on all of X. So the rows where he is diploid get its names for the pseudoautosomal
//! regions. It also needs each name's rows to be together.

use crate::output::Row;
use serde::{Deserialize, Serialize};
use sluice_pileups::selection::plain_name;

/// Where a row lies. The rows of X are written in this order.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub enum XPart {
    /// Men are diploid, before their longest haploid stretch.
    Par1,
    /// They are not, before that stretch.
    Tip,
    Haploid,
    /// They are diploid, after it.
    Par2,
    /// It is not on X, or the ploidy does not go by sex.
    #[default]
    Elsewhere,
}

impl XPart {
    pub fn of(row: &Row<'_>) -> XPart {
        let Some(table) = row.cells.ploidy().filter(|table| table.goes_by_sex()) else {
            return XPart::Elsewhere;
        };
        let haploid_start = match &*plain_name(row.contig) {
            "X" => table.start_of_haploid_males(row.contig),
            // That is PLINK's number for a human X, but an autosome of cattle and dogs.
            "23" => match table.start_of_haploid_males(row.contig) {
                None => return XPart::Elsewhere,
                start => start,
            },
            _ => return XPart::Elsewhere,
        };
        let is_early = haploid_start.is_none_or(|start| row.position < start);
        match (table.at(row.contig, row.position, "M"), is_early) {
            (2, true) => XPart::Par1,
            (2, false) => XPart::Par2,
            (_, true) => XPart::Tip,
            (_, false) => XPart::Haploid,
        }
    }

    /// What PLINK calls it, if not as the reference does.
    pub fn name(self) -> Option<&'static str> {
        match self {
            XPart::Par1 => Some("PAR1"),
            XPart::Par2 => Some("PAR2"),
            _ => None,
        }
    }

    /// Whether its rows must wait, if rows of the `next` part come after them.
    pub fn waits_for(self, next: XPart) -> bool {
        matches!(
            (self, next),
            (XPart::Tip, XPart::Tip | XPart::Par1) | (XPart::Par2, XPart::Par2 | XPart::Haploid)
        )
    }
}
