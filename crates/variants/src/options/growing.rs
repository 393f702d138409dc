//! The options of a cohort in a folder, whose sheet and sexes come with its files.

use super::Variants;
use sluice_mapreduce::{Description, Failure, JobFactory, Result};
use sluice_pileups::selection::SampleSheet;
use std::collections::BTreeMap;
use std::path::Path;

/// Each sample's sex, or its ploidy as a digit.
pub type Sexes = BTreeMap<String, String>;

impl Variants {
    pub(super) fn prepare_without_samples(&mut self) -> Result<Sexes> {
        let refuse = |why: &str| Err(Failure::Input(why.into()));
        if self.sample_sheet.is_some() {
            return refuse(
                "give --sample-sheet to `sluice cohort add`, with the files that it names",
            );
        } else if self.pileup.pooled {
            return refuse("a cohort keeps its samples apart; leave out --pooled");
        }
        // The sexes that are still to come are checked with each version.
        let allows_unknown_sexes = std::mem::replace(&mut self.allow_unknown_sexes, true);
        self.prepare()?;
        self.allow_unknown_sexes = allows_unknown_sexes;
        if !self.choice.takes_all() {
            return refuse("a cohort keeps all of its samples; choose some with `sluice fetch`");
        }
        self.sexes = None;
        let ploidy = self.style.0.genotypes.as_mut();
        Ok(ploidy.map(|ploidy| std::mem::take(ploidy.sexes_mut())).unwrap_or_default())
    }

    pub(super) fn read_sexes(&self, path: &Path) -> Result<Sexes> {
        let mut ploidy = self.style.0.genotypes.clone().ok_or_else(|| {
            Failure::Input("--sexes is for a cohort that was made with --genotypes".into())
        })?;
        ploidy.read_sexes(path)?;
        Ok(std::mem::take(ploidy.sexes_mut()))
    }

    pub(super) fn give_up_description(&mut self) -> Result<Description> {
        if self.pileup.pooled {
            return Err(Failure::Input(
                "a cohort keeps its samples apart, and this store was made with --pooled".into(),
            ));
        }
        let sheet = self.prepared.0.sheet.as_ref().map(SampleSheet::lines);
        let ploidy = self.style.0.genotypes.as_mut();
        let remarks = ploidy.map(|ploidy| std::mem::take(ploidy.sexes_mut())).unwrap_or_default();
        self.withhold_input();
        self.choice = Default::default();
        self.sexes = None;
        Ok(Description { sheet, remarks, refuses_unknown: false })
    }

    pub(super) fn take_description(
        &mut self,
        Description { sheet, remarks, refuses_unknown }: Description,
    ) {
        self.skip_unknown |= !refuses_unknown;
        self.choice.is_in_a_folder = true;
        self.prepared.0.sheet = sheet.map(SampleSheet::from);
        if let Some(ploidy) = &mut self.style.0.genotypes {
            let needs_all = ploidy.goes_by_sex() && !self.allow_unknown_sexes;
            self.sexes = (needs_all || !remarks.is_empty()).then(Default::default);
            *ploidy.sexes_mut() = remarks;
        }
    }
}
