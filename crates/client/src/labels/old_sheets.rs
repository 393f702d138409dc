//! Finds the lines of those whom version 6 has withdrawn from shared files.
//!
//! That version kept none, and the leader cannot read a sheet. So it refuses a job that would go by the headers, until
//! a client has looked into the options of the data set's outputs and stores.

use crate::error::{Error, Result};
use crate::{Client, Command};
use sluice_mapreduce::Registry;
use sluice_protocol::{
    Descendant, Descendants, HER_LINES_ARE_GONE, Input, JobSpec, JobStatus, NamedBy,
    OLD_WITHDRAWAL, Program, SheetLines, name_hash,
};
use std::collections::BTreeMap;
use std::sync::Arc;

pub(super) struct OldLines {
    /// For each withdrawn label, and each file that declares her among others. They are empty if no sheet has any.
    pub by_label_and_file: BTreeMap<(String, String), SheetLines>,
    /// Whether some options have a sheet, or cannot be read.
    pub may_have_sheet: bool,
}

/// The outputs that may have a sheet that counts. Those with the same one are together, and the newest come first.
fn outputs_by_sheet(all: &Descendants) -> Vec<Vec<&Descendant>> {
    let outputs = all.jobs.iter().rev().filter(|job| job.is_committed);
    let latest = all.latest_sheet.iter().filter(|sheet| matches!(sheet.names, NamedBy::Sheet(_)));
    let latest =
        latest.map(|sheet| outputs.clone().filter(|job| job.names == sheet.names).collect());
    let old = all.unrecorded.iter().map(|alike| {
        Vec::from_iter(outputs.clone().filter(|job| alike.jobs.binary_search(&job.job).is_ok()))
    });
    let mut groups = Vec::from_iter(latest.chain(old).filter(|alike| !alike.is_empty()));
    groups.sort_by_key(|alike| std::cmp::Reverse(alike[0].job));
    groups
}

impl Client {
    /// Like [`Client::submit_as`]. If the leader needs the lines of somebody whom version 6 has withdrawn, this looks them up.
    pub async fn submit_with_old_lines(
        &mut self,
        command: &Command,
        spec: &JobSpec,
        registry: &Registry,
    ) -> Result<JobStatus> {
        match self.submit_as(command, spec).await {
            Err(Error::Refused(refusal)) if refusal.reason.starts_with(OLD_WITHDRAWAL) => {}
            answer => return answer,
        }
        let mut spec = spec.clone();
        for input in &spec.inputs {
            let Input::Dataset(name) = input else { continue };
            let descendants = self.descendants(name, &Default::default()).await?;
            let found = self.old_lines(name, &descendants, registry).await?;
            let sent = &mut Arc::make_mut(&mut spec.program.labels).sheet_lines;
            for ((label, file), lines) in found.by_label_and_file {
                if !lines.is_empty() || !found.may_have_sheet {
                    sent.entry(name_hash(&file)).or_default().insert(name_hash(&label), lines);
                }
            }
        }
        self.submit_as(command, &spec).await
    }

    pub(super) async fn old_lines(
        &mut self,
        name: &str,
        descendants: &Descendants,
        registry: &Registry,
    ) -> Result<OldLines> {
        let mut found = OldLines { by_label_and_file: BTreeMap::new(), may_have_sheet: false };
        let (all, withdrawn) = (&mut found.by_label_and_file, &descendants.withdrawn);
        let (_, files) = self.named_files(name, None, withdrawn).await?;
        for file in files.iter().filter(|file| file.declared.len() > 1) {
            let absent = file.declared.iter().filter(|label| withdrawn.contains(&name_hash(label)));
            all.extend(absent.map(|label| ((label.clone(), file.name.clone()), SheetLines::new())));
        }
        if all.is_empty() {
            return Ok(found);
        }
        let mut programs = Vec::new();
        for alike in outputs_by_sheet(descendants) {
            match alike.iter().find(|job| job.is_readable) {
                _ if registry.labels_format(&alike[0].kind).is_none() => {}
                Some(output) => {
                    programs.extend(self.dataset(&format!("job-{}", output.job)).await?.1)
                }
                None => found.may_have_sheet = true,
            }
        }
        programs.extend(descendants.stored_options.iter().map(|(kind, options)| Program {
            attachments: vec![options.clone()],
            ..Program::new(kind, "")
        }));
        let names_her = |lines: &SheetLines| lines.values().any(|is_hers| *is_hers);
        for mut program in programs {
            match self.restore_options(&mut program, crate::private_folder()?.path()).await {
                Err(Error::Refused(refusal)) if !refusal.code.is_temporary() => {
                    found.may_have_sheet = true;
                    continue;
                }
                restored => restored?,
            }
            let Some(sheet) = registry.sheet(&program)? else { continue };
            found.may_have_sheet = true;
            // An older sheet may still have her lines, but it does not overrule a newer one.
            for ((label, file), lines) in all.iter_mut().filter(|(_, lines)| !names_her(lines)) {
                let newer = std::mem::replace(lines, sheet(label, file));
                lines.extend(newer);
                if !lines.is_empty() && !names_her(lines) {
                    lines.insert(HER_LINES_ARE_GONE, false);
                }
            }
            if all.values().all(names_her) {
                break;
            }
        }
        Ok(found)
    }
}
