//! The staged plan, in which pileups stay on their workers.
//!
//! Few positions get a row, so nearly all that a pileup says is never used. Two exchanges send only
//! what is:
//!
//! - In stage 0, [`alleles`], workers send the alleles that each sample's reads show. The
//!   reducer adds up each sample's pieces, and broadcasts the alleles that may get a row.
//! - In stage 1, [`answers`], workers send each sample's counts at those alleles. The reducer adds
//!   them up and writes the rows.
//!
//! A job that builds on an earlier one's output, its [`base`], sends far less in both.
//!
//! If mates are counted once, no worker knows its counts before the [claims](sluice_pileups::mates) of
//! all have met. Stage 0 then finds nothing, and stage 1 is the one-round plan's shuffle.

mod allele_list;
mod alleles;
mod answers;
mod base;
mod broadcast;
mod range_coder;
mod site_counts;

use crate::job::Counting;
use crate::rows;
use sluice_mapreduce::{Append, ContentHash, PartitionContext, Records, Result, Staged, Staging};
use std::io::Write;

impl Staged for Counting {
    fn staging(&self) -> Staging {
        Staging::new(2, true)
    }

    fn series(&self) -> Option<ContentHash> {
        self.options.series()
    }

    fn trial_end(&self, group: &[u8]) -> Result<Option<Vec<u8>>> {
        self.options.given.as_ref().map_or(Ok(None), |sites| sites.trial_end(group))
    }

    fn map(
        &self,
        stage: u32,
        partition: &PartitionContext<'_>,
        records: &mut dyn Records,
        broadcast: &mut dyn Records,
        out: &mut dyn Append,
    ) -> Result<()> {
        match stage {
            0 if self.options.pileup.count_mates_once => Ok(()),
            _ if self.options.pileup.count_mates_once => {
                while let Some((key, value)) = records.next()? {
                    out.append(key, value)?;
                }
                Ok(())
            }
            0 => alleles::map(&self.options, self.reference()?, partition, records, out),
            _ => answers::map(&self.options, self.reference()?, partition, records, broadcast, out),
        }
    }

    fn reduce(
        &self,
        _stage: u32,
        partition: &PartitionContext<'_>,
        records: &mut dyn Records,
        _broadcast: &mut dyn Records,
        out: &mut dyn Append,
    ) -> Result<()> {
        if self.options.pileup.count_mates_once {
            // This asks every worker for all that it has.
            return out.append(b"all", &[]);
        }
        alleles::reduce(&self.options, self.reference()?, partition, records, out)
    }

    fn finish(
        &self,
        partition: &PartitionContext<'_>,
        records: &mut dyn Records,
        broadcast: &mut dyn Records,
        out: &mut dyn Write,
    ) -> Result<()> {
        if self.options.pileup.count_mates_once {
            return rows::reduce(&self.options, self.reference()?, partition, records, out);
        }
        answers::finish(&self.options, self.reference()?, partition, records, broadcast, out)
    }
}
