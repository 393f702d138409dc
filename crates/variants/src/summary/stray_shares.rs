//! What the reads for a listed indel's [other spellings](crate::repeats) add to its [share].
//!
//! That takes each sample's reads at all spellings at once, whereas the other sums are made allele by allele. So
//! it reads the records a second time.

use super::Support;
use super::tally::Term;
use crate::output::share;
use crate::repeats::{Repeats, Strays};
use crate::rows::{Batch, Carriers, Row, SpillBuffer};
use sluice_mapreduce::{Records, Result, Workspace};
use sluice_pileups::lookahead::Lookahead;
use sluice_pileups::pileup::Sign;
use sluice_pileups::window::WindowLetters;

/// The records of the samples that are to be put in, or of those that are to be taken out.
pub struct StrayShares<'a> {
    workspace: &'a Workspace,
    sign: Sign,
    records: Lookahead<'a>,
}

impl<'a> StrayShares<'a> {
    pub fn new(workspace: &'a Workspace, sign: Sign, records: &'a mut dyn Records) -> Self {
        StrayShares { workspace, sign, records: Lookahead::new(records) }
    }

    /// A term for each site of a window that has strays. The windows must ascend.
    pub fn terms(&mut self, letters: &WindowLetters, repeats: Repeats) -> Result<Vec<Term>> {
        if repeats.is_empty() {
            return Ok(Vec::new());
        }
        let window = letters.window;
        let mut strays = Strays::new(window, repeats);
        let mut pileups = SpillBuffer::new(self.workspace);
        self.records.skip_before(&window.key())?;
        while let Some((sample, value)) = self.records.next_pileup(window)? {
            strays.add_pileup(sample, value)?;
            pileups.push(sample, value)?;
        }
        let mut terms = Vec::new();
        strays.finish(self.workspace, &mut self.records, |strays, records| {
            let mut rows =
                Vec::from_iter(strays.sites().map(|site| Row::new(site.clone(), letters)));
            if rows.is_empty() {
                return Ok(());
            }
            rows.sort_unstable();
            let mut batch = Batch::default();
            for Row { allele, .. } in rows {
                let carriers = match allele.change.is_long() {
                    true => Carriers::take(window, &allele, records)?,
                    false => Carriers::default(),
                };
                terms.push(Term::new((allele.clone(), Support::default()), letters));
                batch.push(allele, carriers);
            }
            batch.count(&pileups, strays, |_, counts, _| {
                for (term, counts) in terms.iter_mut().zip(counts) {
                    let depth = counts.site.depth;
                    let more = share(counts.reads_in_any_spelling(), depth)
                        - share(counts.allele_reads(), depth);
                    term.support
                        .add(&Support { share: self.sign.times(more), ..Support::default() });
                }
                Ok(())
            })
        })?;
        Ok(terms)
    }
}
